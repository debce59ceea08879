// Browses accounts, communities and past epochs as an analyst does.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

import { completeEpoch, expireEpoch, openDashboard, registerFixture } from "./fixture.js";
import { SKIP_REASON, waitForText, waitUntil } from "./support.js";

/** @typedef {import("playwright-core").Page} BrowserPage */

const HUB = 10_000;
/** More than one page of the API. */
const FOLLOWERS = Array.from({ length: 1050 }, (_, index) => String(HUB + 1 + index));
const PAIRS = Array.from({ length: 30 }, (_, index) => 100 + 2 * index);
const LONG_TOPICS = ["a", "b"].map((suffix) => "international_".repeat(8) + suffix);

/** @param {number | string} source @param {number | string} target */
function createFollow(source, target) {
  return { type: "follow", source, target };
}

/** Clicks More until the list has `itemCount` links, and returns their texts. @param {BrowserPage} page @param {string} selector @param {number} itemCount */
async function expandList(page, selector, itemCount) {
  const links = page.locator(`${selector} a`);
  await links.first().waitFor();
  for (let shownCount; (shownCount = await links.count()) < itemCount;) {
    await page.click(`${selector} button`);
    await links.nth(shownCount).waitFor();
  }
  await page.locator(`${selector} button`).waitFor({ state: "hidden" });
  return (await links.allTextContents()).sort();
}

describe("browsing", { skip: SKIP_REASON }, () => {
  registerFixture();
  before(() =>
    completeEpoch([
      ...FOLLOWERS.map((follower) => createFollow(follower, HUB)),
      ...PAIRS.map((account) => createFollow(account, account + 1)),
      ...FOLLOWERS.map((source) => ({ type: "message", source, topics: LONG_TOPICS })),
    ]),
  );

  it("lists the members of a community, and communities beyond the largest", async (test) => {
    const page = await openDashboard(test);
    await page.click(`#communities a:text-is("${HUB}")`);
    assert.deepEqual(await expandList(page, ".members", 1051), [String(HUB), ...FOLLOWERS]);
    await page.fill("#max-size-input", "2");
    await page.keyboard.press("Enter");
    assert.deepEqual(
      await expandList(page, ".communities", 31),
      [...PAIRS, 4].map((id) => `${id} (2)`),
    );
    await page.getByRole("link", { name: "158 (2)" }).click();
    await page.click(".members a:text-is('159')");
    await waitForText(page, "#details", /Followers: 1\s+158/);
    await page.goto("/#sizes=9-2");
    await waitForText(page, "#details", /^sizes must be two integers in increasing order/);
  });

  it("does not present an unknown account as a result", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#account=987654");
    await waitForText(page, "#details", /Account 987654 has no edges or rank at this epoch/);
    assert.equal(await page.locator("#details .complete").count(), 0);
  });

  it("shows a future epoch once it is complete", async (test) => {
    const page = await openDashboard(test);
    const epoch = (await completeEpoch([])).epoch + 1;
    await page.goto(`/#epoch=${epoch}&account=1`);
    await waitForText(page, "#details", /^This epoch is not complete yet. It will appear once it is.$/);
    await completeEpoch([]);
    for (const selector of ["#details", "#graph-label"]) {
      await waitForText(page, selector, new RegExp(`^complete · epoch ${epoch}\\b`));
    }
    await waitForText(page, "#timeline-message", /^$/);
  });

  it("stays live after a time without an epoch is entered", async (test) => {
    const page = await openDashboard(test);
    await page.fill("#time-input", "2001-01-01T12:00");
    await waitForText(page, "#timeline-message", /^2001-01-01 12:00 is before the oldest epoch/);
    await page.fill("#time-input", "2999-01-01T12:00");
    await waitForText(page, "#timeline-message", /^2999-01-01 12:00 is in the future/);
    await waitForText(page, "#graph-label", new RegExp(`epoch ${(await completeEpoch([])).epoch}$`));
    await page.click("#follow-latest");
    await waitForText(page, "#timeline-message", /^$/);
  });

  it("repeats a look-up that failed", async (test) => {
    const page = await openDashboard(test);
    await page.route("**/accounts/1?*", (route) => route.abort());
    await page.goto("/#account=1");
    await waitForText(page, "#details", /does not answer/);
    await page.unroute("**/accounts/1?*");
    await waitForText(page, "#details", /Followers: 1/);
  });

  it("opens the epoch that a paused page shows", async (test) => {
    const page = await openDashboard(test);
    await page.click("#pause");
    const expectedLabel = await page.innerText("#communities-label");
    await completeEpoch([]);
    await page.locator("#communities a").first().click();
    assert.equal(await page.innerText("#details .badge"), expectedLabel);
  });

  for (const [index, action] of /** @type {const} */ (["hover", "focus"]).entries()) {
    for (const [tableIndex, table] of ["#communities", "#ranks"].entries()) {
      it(`keeps the rows of ${table} in position during ${action}`, async (test) => {
        const page = await openDashboard(test);
        const link = page.locator(`${table} a`).nth(1);
        await link[action]();
        const getState = async () => [
          await link.innerText(),
          await link.evaluate(
            (element) =>
              element.getBoundingClientRect().y - (element.closest("section")?.getBoundingClientRect().y ?? 0),
          ),
        ];
        const expectedState = await getState();
        // Each star of seeds is larger than the last, and its two hubs take the top ranks.
        const starIndex = 1 + 2 * index + tableIndex;
        const hub = 1000 * starIndex;
        const seeds = Array.from({ length: 10 * 2 ** starIndex }, (_, offset) => hub + 2 + offset);
        const { epoch } = await completeEpoch([
          createFollow(hub, hub + 1),
          createFollow(hub + 1, hub),
          ...seeds.flatMap((account) => [createFollow(account, hub), { type: "add_seed", source: account }]),
          { type: "message", source: HUB, topics: [String(hub).repeat(30)] },
        ]);
        await waitForText(page, "#graph-label", new RegExp(`epoch ${epoch}$`));
        assert.deepEqual(await getState(), expectedState);
        await page.locator("#pause")[action]();
        await waitUntil(async () => assert.notEqual(await link.innerText(), expectedState[0]));
      });
    }
  }

  it("moves the focus from More to the first new link", async (test) => {
    const page = await openDashboard(test);
    await page.goto(`/#account=${HUB}`);
    await page.getByRole("button", { name: "More" }).press("Enter");
    await page.locator(".followers a:nth-child(7):focus").waitFor();
  });

  for (const width of [1440, 390]) {
    it(`cuts no topic or number at ${width} px`, async (test) => {
      const page = await openDashboard(test);
      await page.setViewportSize({ width, height: 800 });
      await page.goto(`/#account=${HUB}`);
      await waitForText(page, "#details", /_b\s+1,050/);
      const clippedElements = await page
        .locator("html, section, .scroll, .topic, .topic bdi, .facts dd, #nodes")
        .evaluateAll((elements) =>
          elements
            .filter((element) => element.scrollWidth > element.clientWidth)
            .map((element) => element.outerHTML.slice(0, 60)),
        );
      assert.deepEqual(clippedElements, []);
    });
  }

  it("continues a list after its cursor has expired", async (test) => {
    const page = await openDashboard(test);
    await page.goto(`/#account=${HUB}`);
    await page.locator(".followers a").first().waitFor();
    await expireEpoch((await completeEpoch([])).epoch);
    const statuses = new Set();
    page.on("response", (response) => statuses.add(response.status()));
    assert.deepEqual(await expandList(page, ".followers", FOLLOWERS.length), FOLLOWERS);
    assert.ok(statuses.has(409));
  });

  it("requests one rebuild at a time while the slider is stepped", async (test) => {
    const page = await openDashboard(test);
    const requestedEpochs = new Set();
    let isRebuilt = false;
    await page.route("**/accounts/1?*", (route) => {
      const epoch = Number(/epochs\/(\d+)/.exec(route.request().url())?.[1]);
      requestedEpochs.add(epoch);
      const json = { status: "rebuilding", epoch, phase: "queued", replayed_epoch: null, replayed_bytes: 0 };
      return isRebuilt ? route.continue() : route.fulfill({ status: 202, json });
    });
    while ((await completeEpoch([])).epoch < 30);
    await page.goto("/#epoch=30&account=1");
    await waitForText(page, "#details", /^Rebuilding epoch 30/);
    await waitUntil(async () => assert.equal(await page.inputValue("#epoch-slider"), "30"));
    for (let stepIndex = 0; stepIndex < 25; stepIndex++) {
      // The first steps are slower than the debounce interval.
      await page.press("#epoch-slider", "ArrowLeft", { delay: stepIndex < 2 ? 700 : 0 });
    }
    await waitForText(page, "#graph-label", /epoch 5$/);
    isRebuilt = true;
    await waitForText(page, "#details", /^complete · epoch 5\b/);
    assert.deepEqual([...requestedEpochs], [30, 5]);
  });
});
