// The page shows the subject and the epoch that the user has typed or clicked.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

import { completeEpoch, fetchJson, openDashboard, registerFixture } from "./fixture.js";
import { SKIP_REASON, waitForText, waitUntil } from "./support.js";

/** @typedef {import("playwright-core").Page} BrowserPage */

/** Longer than the page's interval between two renderings of the results. */
const RENDER_DELAY_MS = 800;

/** Opens the page at `fragment`, and waits for the details. @param {import("node:test").TestContext} test @param {string} fragment */
async function openSelection(test, fragment) {
  const page = await openDashboard(test);
  await waitForText(page, "#graph-label", /epoch 1$/);
  await page.goto(`/#${fragment}`);
  await waitForText(page, "#details", /^complete/);
  return page;
}

/** @param {BrowserPage} page @param {string} expected */
async function assertSelection(page, expected) {
  await waitForText(page, "#details", /^complete/);
  assert.equal(await page.evaluate(() => location.hash), `#${expected}`);
}

/** Delays the summary of epoch 0 until the returned function is called. @param {BrowserPage} page */
async function delaySummary(page) {
  let isReleased = false;
  await page.route(/\/v1\/epochs\/0\?/, async (route) => {
    await waitUntil(async () => assert.ok(isReleased));
    await route.continue();
  });
  return async () => {
    isReleased = true;
    await waitForText(page, "#communities-label", /epoch 0$/);
  };
}

describe("selection", { skip: SKIP_REASON }, () => {
  registerFixture();
  // The communities by size are 1 and 4 at epoch 0, and 0 (with account 4) and 1 at epoch 1.
  before(() => completeEpoch([0, 6, 7].map((source) => ({ type: "follow", source, target: 4 }))));

  for (const control of ["#epoch-input", "#epoch-slider"]) {
    it(`submits a typed account with the epoch of ${control}`, async (test) => {
      const page = await openSelection(test, "account=1");
      await page.fill("#account-input", "5");
      await page.fill(control, "0");
      await page.locator(control).blur();
      await assertSelection(page, "epoch=0&account=5");
      assert.equal(await page.inputValue("#account-input"), "5");
      await waitForText(page, "#details", /epoch 0[^]*Followers: 1\s+4\s+Following: 0/);
    });
  }

  it("submits a typed account with a time", async (test) => {
    const page = await openSelection(test, "account=1");
    const tokyoTime = new Date(Date.parse((await fetchJson("epochs/1")).sealed_at) + 9 * 3_600_000);
    await page.fill("#account-input", "5");
    await page.fill("#time-input", tokyoTime.toISOString().slice(0, 19).replace(/:00$/, ""));
    await page.waitForURL(/epoch=/);
    await assertSelection(page, "epoch=1&account=5");
  });

  it("submits typed sizes with Latest", async (test) => {
    const page = await openSelection(test, "epoch=0&sizes=1-");
    await page.fill("#min-size-input", "4");
    await page.click("#follow-latest");
    await assertSelection(page, "sizes=4-");
  });

  for (const { link, subject } of [
    { link: "#communities a:text-is('1')", subject: "community=1" },
    { link: ".followers a:text-is('4')", subject: "account=4" },
  ]) {
    for (const delay of [0, RENDER_DELAY_MS]) {
      it(`opens ${subject} at a typed epoch after a click of ${delay} ms`, async (test) => {
        const page = await openSelection(test, "account=5");
        await page.fill("#epoch-input", "0");
        await page.click(link, { delay });
        await assertSelection(page, `epoch=0&${subject}`);
      });
    }
  }

  it("opens the pressed community if a summary replaces its row during the click", async (test) => {
    const page = await openSelection(test, "account=5");
    const releaseSummary = await delaySummary(page);
    await page.fill("#epoch-input", "0");
    await page.keyboard.press("Enter");
    await page.hover("#communities a:text-is('1')");
    await page.mouse.down();
    await releaseSummary();
    await page.mouse.up();
    await assertSelection(page, "epoch=0&community=1");
  });

  it("opens a link with the keyboard", async (test) => {
    const page = await openSelection(test, "epoch=0&account=5");
    await page.press(".followers a", "Enter");
    await assertSelection(page, "epoch=0&account=4");
  });

  it("keeps a typed epoch in its field while the summary loads", async (test) => {
    const page = await openSelection(test, "account=5");
    const releaseSummary = await delaySummary(page);
    await page.fill("#epoch-input", "0");
    await page.focus("#account-input");
    await page.waitForTimeout(RENDER_DELAY_MS);
    const fieldValue = await page.inputValue("#epoch-input");
    await releaseSummary();
    assert.equal(fieldValue, "0");
  });

  it("selects a typed epoch that equals the latest", async (test) => {
    const page = await openSelection(test, "account=5");
    await page.fill("#epoch-input", "1");
    await page.keyboard.press("Enter");
    await assertSelection(page, "epoch=1&account=5");
  });

  it("says that the selected community is part of another at the epoch", async (test) => {
    const page = await openSelection(test, "epoch=0&community=4");
    assert.equal(await page.locator("#details .alert").count(), 0);
    await page.click("#follow-latest");
    await assertSelection(page, "community=4");
    assert.match(await page.innerText("#details"), /no community 4\. Account 4 is in community 0\./);
  });
});
