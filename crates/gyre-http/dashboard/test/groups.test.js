// Opens the dashboard of a cluster with worker groups.

import assert from "node:assert/strict";
import { it } from "node:test";

import { Cluster, SKIP_REASON, createPage, launchBrowser, waitForText, waitUntil } from "./support.js";

it("lists the worker groups with their instances", { skip: SKIP_REASON }, async (test) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  await cluster.choosePort(3);
  const origin = `http://127.0.0.1:${cluster.port}`;
  const page = await createPage(test, browser, origin);
  test.after(() => Promise.all([browser.close(), cluster.remove()]));
  const groups = "--group base=2 --group rank=2x1 --group communities=1 --copies 2";
  cluster.start(`up --nodes 3 --port ${cluster.port} ${groups}`.split(" "));
  await waitUntil(async () => assert.ok((await fetch(`${origin}/readyz`)).ok));

  await page.goto("/");
  await waitForText(page, "#worker-groups", /base\s+0–1\s+4 of 4/);
  await waitForText(page, "#worker-groups", /rank-1\s+3\s+2 of 2\s+\d, \d\s/);
  await waitForText(page, "#worker-groups", /communities\s+4\s+2 of 2/);
});
