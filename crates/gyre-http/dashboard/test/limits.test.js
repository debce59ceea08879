// The page says what it omits, refuses or waits for.

import { describe, it } from "node:test";

import { browser, fetchJson, openDashboard, origin, registerFixture } from "./fixture.js";
import { SKIP_REASON, createPage, waitForText } from "./support.js";

describe("limits", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("counts the omitted entries of a mocked summary", async (test) => {
    const page = await createPage(test, browser, origin);
    const ids = Array.from({ length: 60 }, (_, index) => String(index + 1));
    const trending = ids.map((id) => ({ topic: `topic-${id}`, count: 1 }));
    const summary = {
      ...(await fetchJson("epochs/0")),
      epoch: 8,
      top_ranks: ids.map((account) => ({ account, rank: 0.01 })),
      top_communities: ids.slice(0, 55).map((community) => ({ community, size: 2, trending })),
    };
    await page.route("**/v1/subscribe?*", (route) => route.fulfill({ body: `data: ${JSON.stringify(summary)}\n\n` }));
    await page.goto("/");
    await waitForText(page, "#ranks", /and 10 more$/);
    await waitForText(page, "#communities", /topic-20\s+1\s+…and 40 more\s+…and 5 more$/);
  });

  it("finds a node by its port", async (test) => {
    const page = await openDashboard(test);
    await page.fill("#node-filter", "99");
    await waitForText(page, "#nodes", /Showing 0 of/);
    await page.fill("#node-filter", new URL(origin).port);
    await waitForText(page, "#nodes", /127\.0\.0\.1/);
  });

  it("names a size that is out of range", async (test) => {
    const page = await openDashboard(test);
    await page.fill("#min-size-input", "9".repeat(23));
    await page.keyboard.press("Enter");
    await waitForText(page, "#details", /min_size must be an unsigned 64-bit integer/);
  });

  it("says that the selected epoch waits for the mocked rebuild of another", async (test) => {
    const page = await openDashboard(test);
    const json = { status: "rebuilding", epoch: 0, phase: "queued", replayed_epoch: null, replayed_bytes: 0 };
    await page.route("**/v1/epochs/0/accounts/1*", (route) => route.fulfill({ status: 202, json }));
    await page.goto("/#epoch=0&account=1");
    await waitForText(page, "#details", /Rebuilding epoch 0/);
    await page.goto("/#epoch=1&account=1");
    await waitForText(page, "#details", /The selected epoch waits for another\. Rebuilding epoch 0/);
  });
});
