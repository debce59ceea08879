// An analyst defines a view, opens a group, and goes from a member to other accounts.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import { completeEpoch, fetchJson, openDashboard, registerFixture } from "./fixture.js";
import { SKIP_REASON, waitForText } from "./support.js";

/** @param {number} source @param {number} target */
function createFollow(source, target) {
  return { type: "follow", source, target };
}

describe("views", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("selects the invalid character of a condition", async (test) => {
    const page = await openDashboard(test);
    await page.fill("#view-name-input", "halves");
    await page.fill("#view-where-input", "in_degree / 2 > 1");
    await page.click("#view-form button");
    await waitForText(page, "#view-message", /position 11/);
    assert.equal(await page.evaluate(() => String(getSelection())), "/");
  });

  it("shows a group as it forms, and leads to its members, their closest accounts and a path", async (test) => {
    const page = await openDashboard(test);
    await waitForText(page, "#views", /No view is defined/);
    await page.fill("#view-name-input", "rings");
    await page.fill("#view-where-input", "in_degree >= 1 and rank_units = 0");
    await page.fill("#view-min-size-input", "3");
    await page.click("#view-form button");
    await waitForText(page, "#view-message", /defined from epoch 1/);
    await completeEpoch([createFollow(10, 11), createFollow(11, 10)]);
    await waitForText(page, "#views", /No group has 3 or more accounts/);
    const message = { type: "message", source: 12, topics: ["<b>spam</b>"] };
    await completeEpoch([createFollow(11, 12), createFollow(12, 1), message]);
    await waitForText(page, "#views tbody", /^10\s+3\s+3\s+0\s+1$/);

    await page.click("#views tbody a");
    await waitForText(page, "#details", /<b>spam<\/b>\s*1[^]*Members: 3[^]*3 edges between the members/);
    assert.equal(await page.locator("#details .drawing circle").count(), 3);
    await page.click("#details .members a >> text=12");
    await page.click("#details >> text=Closest accounts");
    await waitForText(page, "#details tbody", /^12\s[^]*\n11\s/);
    await page.goBack();
    await page.fill("#details .traversals input", "2");
    await page.click("#details .traversals button");
    await waitForText(page, "#details .path", /^12\s*1\s*2$/);

    await page.goto("/#epoch=1");
    await waitForText(page, "#views", /No group has 3 or more accounts/);
  });

  it("edits a view until it overflows, and deletes it", async (test) => {
    await fetchJson("views/all", { method: "PUT", body: JSON.stringify({ where: "1 = 1" }) });
    await completeEpoch([]);
    const page = await openDashboard(test);
    await page.click("[data-view=all][data-action=edit]");
    await page.fill("#view-max-degree-sum-input", "1");
    await page.click("#view-form button");
    await waitForText(page, "#view-message", /all is defined/);
    await completeEpoch([]);
    await waitForText(page, "#views", /overflow[^]*Narrow the condition/);
    page.on("dialog", (dialog) => dialog.accept());
    await page.click("[data-view=all][data-action=delete]");
    await waitForText(page, "#view-message", /all is deleted/);
    assert.ok((await fetchJson("views")).views.every((/** @type {ViewState} */ view) => view.name !== "all"));
  });
});
