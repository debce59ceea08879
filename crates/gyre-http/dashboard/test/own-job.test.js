// Opens the dashboard of a job with its own events.

import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { it } from "node:test";

import { Cluster, GYRE_BINARY, SKIP_REASON, createPage, launchBrowser, waitForText, waitUntil } from "./support.js";

it("shows the named results instead of the social panels", { skip: SKIP_REASON }, async (test) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  await cluster.choosePort(1);
  const origin = `http://127.0.0.1:${cluster.port}`;
  const page = await createPage(test, browser, origin);
  test.after(() => Promise.all([browser.close(), cluster.remove()]));
  cluster.start(`up --nodes 1 --port ${cluster.port}`.split(" "), join(dirname(GYRE_BINARY), "faulty-job"));
  await waitUntil(async () => assert.ok((await fetch(`${origin}/readyz`)).ok));
  await fetch(`${origin}/v1/events`, { method: "POST", body: JSON.stringify({ type: "set", key: "a", value: 1 }) });

  await page.goto("/");
  await waitForText(page, "#results", /values\s+1\s+[0-9a-f]{16}/);
  await waitForText(page, "#connection", /connected to node 0/);
  assert.equal(await page.locator("#ranks").isVisible(), false);
});
