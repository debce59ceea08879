// The Views panel shows every group of the selected epoch, and its form loses no definition.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

import { completeEpoch, fetchJson, openDashboard, registerFixture } from "./fixture.js";
import { SKIP_REASON, waitForText, waitUntil } from "./support.js";

/** @typedef {import("playwright-core").Page} BrowserPage */

const CONDITION = "rank_units = 0";
const GROUP_IDS = Array.from({ length: 18 }, (_, index) => 100 + 10 * index);

/** Returns the events that add `followerCount` followers to `target`. @param {number} target @param {number} followerCount */
function createFollowers(target, followerCount) {
  return Array.from({ length: followerCount }, (_, index) => ({ type: "follow", source: target + 1 + index, target }));
}

/** @param {import("node:test").TestContext} test */
async function openViews(test) {
  const page = await openDashboard(test);
  await waitForText(page, "#views", /groups: 18/);
  return page;
}

/** @param {BrowserPage} page @param {string} epoch */
async function enterEpoch(page, epoch) {
  await page.fill("#epoch-input", epoch);
  await page.keyboard.press("Enter");
}

/** @param {BrowserPage} page */
async function listGroupIds(page) {
  return (await page.locator("#views tbody a").allInnerTexts()).map(Number);
}

describe("view panel", { skip: SKIP_REASON }, () => {
  registerFixture();
  // The view has 19 groups at epoch 1, of which the largest is deleted in epoch 2.
  before(async () => {
    await fetchJson("views/rings", { method: "PUT", body: JSON.stringify({ where: CONDITION, min_size: 3 }) });
    await completeEpoch([...GROUP_IDS.flatMap((id) => createFollowers(id, 2)), ...createFollowers(900, 5)]);
    await completeEpoch([{ type: "delete_account", source: 900 }]);
  });

  it("follows a typed epoch during a pause", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#epoch=1");
    await waitForText(page, "#views tbody", /^900\s/);
    await page.click("#pause");
    await enterEpoch(page, "2");
    await waitForText(page, "#views-label", /epoch 2$/);
    assert.deepEqual(await listGroupIds(page), GROUP_IDS.slice(0, 10));
  });

  for (const epoch of ["abc", "99999"]) {
    it(`shows no groups for the epoch ${epoch}`, async (test) => {
      const page = await openViews(test);
      await enterEpoch(page, epoch);
      await waitForText(page, "#timeline-message", /epoch/);
      assert.equal(await page.innerText("#views"), "No results.");
      assert.equal(await page.innerText("#views-label"), "");
      await page.click("#follow-latest");
      await waitForText(page, "#views", /groups: 18/);
    });
  }

  it("lists the further groups on request, also in later epochs", async (test) => {
    const page = await openViews(test);
    assert.match(await page.innerText("#views"), /8 further groups$/);
    await page.click("#views [data-action=more]");
    await waitUntil(async () => assert.deepEqual(await listGroupIds(page), GROUP_IDS));
    const { epoch } = await completeEpoch([]);
    await waitForText(page, "#views-label", new RegExp(`epoch ${epoch}$`));
    assert.deepEqual(await listGroupIds(page), GROUP_IDS);
    assert.equal(await page.locator("#views [data-action=more]").count(), 0);
  });

  it("keeps the order of the rows under the pointer, and updates their values", async (test) => {
    const page = await openViews(test);
    await page.hover("#views a:text-is('100')");
    const { epoch } = await completeEpoch(createFollowers(120, 4));
    await waitForText(page, "#views-label", new RegExp(`epoch ${epoch}$`));
    assert.match(await page.innerText("#views tbody"), /^100\s+3\s[^]*\n120\s+5\s/);
    assert.ok(await page.isVisible("#views-lock"));
    await page.mouse.down();
    await page.mouse.up();
    await waitForText(page, "#details", /Group 100 of view rings/);
    await page.hover("#pause");
    await waitForText(page, "#views tbody", /^120\s+5\s/);
  });

  it("asks before it replaces a view, and keeps the value of a blank field", async (test) => {
    const page = await openViews(test);
    const getDefinition = async () => (await fetchJson("views")).views[0];
    const oldDefinition = await getDefinition();
    await page.fill("#view-name-input", "rings");
    await page.fill("#view-where-input", "rank_units < 1");
    const [dialog] = await Promise.all([
      page.waitForEvent("dialog").then(async (dialog) => (await dialog.dismiss(), dialog)),
      page.click("#view-form button"),
    ]);
    assert.match(dialog.message(), /Now: rank_units = 0 \(min size 3.*\nNew: rank_units < 1 \(min size 3/);
    await waitForText(page, "#view-message", /rings is unchanged/);
    assert.deepEqual(await getDefinition(), oldDefinition);

    page.once("dialog", (dialog) => dialog.accept());
    await page.click("#view-form button");
    await waitForText(page, "#view-message", /rings is defined/);
    assert.deepEqual(await getDefinition(), { ...oldDefinition, where: "rank_units < 1" });
  });

  it("explains mocked failures, and recovers from them", async (test) => {
    const page = await openViews(test);
    const error = { code: "unavailable", message: "worker 0 is restoring; retry after 200 ms" };
    const rebuild = { status: "rebuilding", epoch: 1, phase: "replaying", replayed_epoch: null, replayed_bytes: 0 };
    const groupPath = "**/views/rings?*";
    await page.route(groupPath, (route) => route.abort());
    await enterEpoch(page, "1");
    await waitForText(page, "#views", /^The node does not answer\. Retrying…$/);
    await page.route(groupPath, (route) => route.fulfill({ status: 503, json: { error } }));
    await waitForText(page, "#views", /^The cluster cannot read epoch 1 now\. Retrying…$/);
    await page.route(groupPath, (route) => route.fulfill({ status: 202, json: rebuild }));
    await waitForText(page, "#views", /^Rebuilding epoch 1/);
    await page.unroute(groupPath);
    await waitForText(page, "#views", /groups: 19/);
  });

  it("explains a mocked proxy's error for a change", async (test) => {
    const page = await openViews(test);
    await page.route("**/v1/view-fence", (route) => route.fulfill({ status: 502, body: "Bad Gateway" }));
    page.once("dialog", (dialog) => dialog.accept());
    await page.click("#views [data-action=delete]");
    await waitForText(page, "#view-message", /^The cluster has not confirmed the change/);
  });

  for (const subject of ["closest=100", "path=101-102", "group=rings%2F100", "community=100"]) {
    it(`refreshes ${subject} with Look up`, async (test) => {
      const page = await openDashboard(test);
      await page.goto(`/#${subject}`);
      await waitForText(page, "#details", /^complete/);
      const { epoch } = await completeEpoch([]);
      await page.click("#account-form button");
      await waitForText(page, "#details", new RegExp(`^complete · epoch ${epoch}\\b`));
      assert.equal(await page.evaluate(() => location.hash), `#${subject}`);
    });
  }

  it("names the limits of a search that finds no path", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#path=100-110");
    await waitForText(page, "#details", /at most 6 edges.*over 1,000 followers and followed accounts/);
  });

  it("labels each value of the groups and the closest accounts on a narrow screen", async (test) => {
    const page = await openViews(test);
    await page.setViewportSize({ width: 390, height: 800 });
    await page.goto("/#closest=100");
    for (const { id, heading } of [
      { id: "views", heading: "Outbound edges" },
      { id: "details", heading: "Neighbors" },
    ]) {
      const cell = page.locator(`#${id} td:last-child`).first();
      assert.equal(await cell.evaluate((element) => getComputedStyle(element, "::before").content), `"${heading} "`);
    }
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });
});
