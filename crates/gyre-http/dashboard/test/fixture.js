// The browser and the three-node cluster that the tests of one file share.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before } from "node:test";

import { Cluster, createPage, launchBrowser, waitForText, waitUntil } from "./support.js";

/** @type {import("playwright-core").Browser} */
export let browser;
/** @type {Cluster} */
export let cluster;
export let origin = "";

/** @param {string} path @param {RequestInit} [options] */
export async function fetchJson(path, options) {
  const response = await fetch(`${origin}/v1/${path}`, options);
  assert.equal(response.status, 200, path);
  return response.json();
}

/** Saves `events` in an epoch of their own, and returns its summary. @param {object[]} events @returns {Promise<Summary>} */
export async function completeEpoch(events) {
  await fetchJson("events", { method: "POST", body: events.map((event) => JSON.stringify(event)).join("\n") });
  const { epoch } = await fetchJson("epochs/seal", { method: "POST" });
  return fetchJson(`epochs/${epoch}?wait_ms=60000`);
}

export async function startCluster() {
  cluster.start(`up --workers-per-node 1 --port ${cluster.port} --job job.toml --edges edges --seeds seeds`.split(" "));
  await waitUntil(async () => assert.equal((await fetchJson("status")).redundancy, "full"));
  await fetchJson("epochs/0?wait_ms=60000");
}

/** Opens a page that has received its first summary. @param {import("node:test").TestContext} test */
export async function openDashboard(test) {
  const page = await createPage(test, browser, origin);
  await page.goto("/");
  await waitForText(page, "#graph-label", /complete · epoch/);
  return page;
}

/** Seals epochs until the workers no longer retain `epoch`. @param {number} epoch */
export async function expireEpoch(epoch) {
  while ((await fetchJson("epochs/seal", { method: "POST" })).epoch < epoch + 400);
  await completeEpoch([]);
}

/** Starts the browser and the cluster before the enclosing suite, and stops them after it. */
export function registerFixture() {
  before(async () => {
    browser = await launchBrowser();
    cluster = new Cluster();
    await cluster.choosePort(3);
    origin = `http://127.0.0.1:${cluster.port}`;
    // The worked example of docs/results.md.
    writeFileSync(join(cluster.directory, "job.toml"), "[epochs]\ninterval_ms = 0\n");
    writeFileSync(join(cluster.directory, "edges"), "1 2\n2 3\n3 1\n1 3\n4 5\n");
    writeFileSync(join(cluster.directory, "seeds"), "1\n");
    await startCluster();
  });

  after(async () => {
    await browser.close();
    await cluster.remove();
  });
}
