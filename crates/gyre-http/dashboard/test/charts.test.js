// The charts draw no line across missing data.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import { browser, completeEpoch, fetchJson, openDashboard, origin, registerFixture } from "./fixture.js";
import { SKIP_REASON, createPage, waitForText } from "./support.js";

/**
 * Opens a page that receives a summary for each of `epochs`, which are sealed at one per second.
 * @param {import("node:test").TestContext} test
 * @param {number[]} epochs
 * @param {number} [unrankedEpoch] An epoch whose `top_ranks` is empty.
 * @param {number} [delayedEpoch] An epoch that is sealed 20 s late, like all later ones.
 */
async function openWithMockedEpochs(test, epochs, unrankedEpoch, delayedEpoch = Infinity) {
  const page = await createPage(test, browser, origin);
  const summary = await fetchJson("epochs/0");
  const startTime = Date.now() - 10_000;
  const summaries = epochs.map((epoch) => ({
    ...summary,
    epoch,
    sealed_at: new Date(startTime + 1000 * epoch - (epoch < delayedEpoch ? 20_000 : 0)),
    top_ranks: epoch === unrankedEpoch ? [] : summary.top_ranks,
  }));
  const body = summaries.map((result) => `data: ${JSON.stringify(result)}\n\n`).join("");
  await page.route("**/v1/subscribe?*", (route) => route.fulfill({ body }));
  await page.goto("/");
  await waitForText(page, "#graph-label", new RegExp(`epoch ${epochs.at(-1)}$`));
  return page;
}

/** Counts the separate lines in the first account's trend. @param {import("playwright-core").Page} page */
async function countTrendSegments(page) {
  return (await page.locator(".sparkline > :first-child").first().getAttribute("d"))?.match(/M[^ML]+L/g)?.length;
}

describe("charts", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("interrupts the freshness during a pause", async (test) => {
    const page = await openDashboard(test);
    await page.locator("#freshness polyline").waitFor({ state: "attached" });
    await page.click("#pause");
    const { epoch } = await completeEpoch([]);
    await page.waitForTimeout(2000);
    await page.click("#pause");
    await waitForText(page, "#graph-label", new RegExp(`epoch ${epoch}$`));
    assert.equal(await page.locator("#freshness polyline").count(), 2);
  });

  it("interrupts the throughput and the trends only at missed epochs of a mocked stream", async (test) => {
    for (const { epochs, expectedCount } of [
      { epochs: [1, 2, 3, 7, 8, 9], expectedCount: 2 },
      { epochs: [1, 2, 3, 4, 5, 6], expectedCount: 1 },
    ]) {
      const page = await openWithMockedEpochs(test, epochs);
      assert.equal(await page.locator("#throughput polyline").count(), expectedCount);
      assert.equal(await countTrendSegments(page), expectedCount);
    }
  });

  it("interrupts the throughput while a mocked stream seals no epoch", async (test) => {
    const page = await openWithMockedEpochs(test, [1, 2, 3, 4, 5, 6], undefined, 4);
    assert.equal(await page.locator("#throughput polyline").count(), 2);
  });

  it("has no throughput for the seconds in which no epoch completes", async (test) => {
    const page = await openDashboard(test);
    // One epoch is sealed per second, and epochs 4 to 9 complete together with epoch 10.
    const points = await page.evaluate(`import("/assets/feed.js").then(({ Feed }) => {
      const feed = new Feed();
      for (let epoch = 1; epoch <= 12; epoch++) {
        const summary = { status: "complete", epoch, sealed_at: new Date(1000 * epoch).toISOString(), event_count: 5 };
        feed.addResult(summary, 1000 * (epoch < 4 ? epoch : Math.max(epoch, 10)));
      }
      return feed.throughput.map(({ time, value, segmentIndex }) => [time / 1000, value, segmentIndex].join(" "));
    })`);
    assert.deepEqual(points, ["2 5 0", "3 5 0", "11 5 1", "12 5 1"]);
  });

  it("interrupts the trend of an account that leaves the top ranks of a mocked stream", async (test) => {
    assert.equal(await countTrendSegments(await openWithMockedEpochs(test, [1, 2, 3, 4, 5], 3)), 2);
  });
});
