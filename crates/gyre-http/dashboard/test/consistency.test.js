// Every value on the page belongs to the account, epoch and cluster that its labels name.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { browser, cluster, completeEpoch, openDashboard, origin, registerFixture, startCluster } from "./fixture.js";
import { SKIP_REASON, createPage, waitForText, waitUntil } from "./support.js";

describe("consistency", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("shows no account's values under another id", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#account=1");
    await waitForText(page, "#details", /12,572,804/);
    await page.fill("#account-input", "2");
    await page.goto("/#epoch=0&account=1");
    await waitUntil(async () => assert.equal(await page.inputValue("#account-input"), "1"));
  });

  it("shows the latest epoch throughout after going back", async (test) => {
    const { epoch } = await completeEpoch([{ type: "follow", source: 3, target: 4 }]);
    const page = await openDashboard(test);
    await page.fill("#epoch-input", "0");
    await page.keyboard.press("Enter");
    const links = page.locator("#communities a");
    await waitUntil(async () => assert.deepEqual(await links.allTextContents(), ["1", "4"]));
    await page.hover("#communities tbody tr");
    await page.goBack();
    await waitForText(page, "#communities-label", new RegExp(`epoch ${epoch}$`));
    assert.deepEqual([await page.inputValue("#epoch-input"), await links.allTextContents()], [String(epoch), ["1"]]);
  });

  it("keeps the selection if the slider returns to its start", async (test) => {
    await completeEpoch([]);
    const page = await openDashboard(test);
    const box = await page.locator("#epoch-slider").boundingBox();
    assert.ok(box);
    const [endX, y] = [box.x + box.width - 4, box.y + box.height / 2];
    await page.mouse.move(endX, y);
    await page.mouse.down();
    await page.mouse.move(box.x, y);
    await waitForText(page, "#graph-label", /epoch 0$/);
    await page.mouse.move(endX, y);
    await page.mouse.up();
    const { epoch } = await completeEpoch([]);
    await waitForText(page, "#graph-label", new RegExp(`epoch ${epoch}$`));
  });

  it("marks the details of a superseded latest epoch as stale", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#account=1");
    await waitForText(page, "#details", /complete · epoch/);
    await completeEpoch([]);
    const label = page.locator("#details .badge.complete");
    const getSuffix = () => label.evaluate((badge) => getComputedStyle(badge, "::after").content);
    await waitUntil(async () => assert.match(await getSuffix(), /stale/));
  });

  it("keeps the labels of the ranks in view on a narrow screen", async (test) => {
    await completeEpoch(Array.from({ length: 20 }, (_, index) => ({ type: "follow", source: 1, target: 10 + index })));
    const page = await openDashboard(test);
    await page.setViewportSize({ width: 390, height: 800 });
    const [scrollTop, headerOffset] = await page.locator("#ranks").evaluate((ranks) => {
      ranks.style.height = "150px";
      ranks.scrollTop = 100;
      const headerTop = ranks.querySelector("th:nth-child(4)")?.getBoundingClientRect().top ?? NaN;
      return [ranks.scrollTop, headerTop - ranks.getBoundingClientRect().top];
    });
    assert.equal(scrollTop, 100);
    assert.ok(headerOffset >= 0, `the label is ${-headerOffset} px above the panel`);
  });

  it("corrects a clock that is off by less than a second", async (test) => {
    for (const clockError of [800, -700]) {
      const page = await createPage(test, browser, origin);
      const nodeTime = Date.parse("2027-01-31T12:00:00.900Z");
      await page.clock.setFixedTime(nodeTime + clockError);
      const headers = { Date: new Date(nodeTime).toUTCString(), "Gyre-Time-Ms": String(nodeTime) };
      await page.route("**/v1/**", (route) => route.fulfill({ status: 503, headers }));
      await page.goto("/");
      await waitForText(page, "#connection", /disconnected/);
      assert.equal(await page.evaluate('import("/assets/api.js").then((api) => api.getNodeTime())'), nodeTime);
    }
  });

  it("drops the results of a cluster that has been replaced", async (test) => {
    await completeEpoch([]);
    const page = await openDashboard(test);
    await cluster.stop();
    rmSync(join(cluster.directory, "gyre-data"), { recursive: true });
    await startCluster();
    await waitForText(page, "#graph-label", /epoch 0$/);
  });
});
