// The page tells an operator what the status reports, and what it reported before.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { browser, cluster, fetchJson, openDashboard, origin, registerFixture } from "./fixture.js";
import { Cluster, GYRE_BINARY, SKIP_REASON, createPage, waitForText, waitUntil } from "./support.js";

/** @type {BlockedOn} */
const CAUSE = {
  node: 2,
  worker: null,
  operator: null,
  epoch: 12,
  iteration: null,
  reason: "slow_machine",
  explanation: null,
  duration_ms: 2500,
};

/** Opens a page that polls the returned, mutable `status`. @param {import("node:test").TestContext} test */
async function openWithMockedStatus(test) {
  const page = await createPage(test, browser, origin);
  /** @type {Status} */
  const status = { ...(await fetchJson("status")), blocked_on: [], capacity_issues: [], recommendations: [] };
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.clock.install();
  await page.goto("/");
  await waitForText(page, "#graph-label", /complete · epoch/);
  return { page, status };
}

describe("status", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("keeps the cause of a mocked delay after its end", async (test) => {
    const { page, status } = await openWithMockedStatus(test);
    status.blocked_on = [CAUSE];
    await waitForText(page, "#alerts", /^Epoch 12 has waited/);
    status.blocked_on = [{ ...CAUSE, epoch: 13, duration_ms: 900 }];
    await waitForText(page, "#alerts", /^Epoch 13 has waited 900 ms for node 2: slow machine$/);
    status.blocked_on = [];
    await page.locator("#alerts .blocking").waitFor({ state: "detached" });
    assert.match(
      await page.innerText("#alerts"),
      /^Ended \d+ s ago: epoch 12 waited at least 2.5 s for node 2: slow machine$/,
    );
    await page.clock.setSystemTime(Date.now() + 60_000);
    await waitForText(page, "#alerts", /^$/);
    assert.match(await page.locator("#delays tbody tr").innerText(), /2.5 s\s+12\s+node 2: slow machine$/);
    assert.ok(await page.isVisible("#delays"));
  });

  it("shows mocked capacity issues, recommendations and a snapshot failure as text", async (test) => {
    const { page, status } = await openWithMockedStatus(test);
    status.snapshot_failure = "<b>no memory</b>";
    status.capacity_issues = ["<i>group rank</i>"];
    status.recommendations = ["<img src=x>"];
    status.nodes[0].disk_usable_bytes = 3 * 2 ** 29;
    status.redundancy = "insufficient";
    await waitForText(page, "#redundancy", /insufficient/);
    assert.deepEqual(await page.locator("#alerts *").allInnerTexts(), [
      "The last snapshot failed, so pruning frees no input: <b>no memory</b>",
      "Capacity: <i>group rank</i>",
      "Recommendation: <img src=x>",
    ]);
    assert.match(await page.innerText("#nodes"), /\b1\.5 GiB/);
  });

  it("moves no link under the pointer for a mocked alert", async (test) => {
    const { page, status } = await openWithMockedStatus(test);
    const link = page.locator("#ranks a").nth(1);
    await link.hover();
    const expectedBox = await link.boundingBox();
    status.blocked_on = [CAUSE];
    await page.locator("#alerts .blocking").waitFor();
    assert.deepEqual(await link.boundingBox(), expectedBox);
    await page.hover("#pause");
    await waitUntil(async () => assert.notDeepEqual(await link.boundingBox(), expectedBox));
  });

  it("names the remedy for a cluster that awaits activation", async (test) => {
    const newCluster = new Cluster();
    test.after(() => newCluster.remove());
    await newCluster.choosePort(1);
    const options = { cwd: newCluster.directory };
    const url = `https://127.0.0.1:${newCluster.port}`;
    writeFileSync(join(newCluster.directory, "hosts"), `127.0.0.1:${newCluster.port}\n`);
    execFileSync(GYRE_BINARY, "init --hosts hosts --workers-per-node 1 --output bundle".split(" "), options);
    newCluster.start("node --bundle bundle --id 0 --data-dir data".split(" "));
    const page = await createPage(test, browser, url);
    await waitUntil(() => page.goto("/"));
    await page.fill("#token-input", readFileSync(join(newCluster.directory, "bundle/client/read.token"), "utf8"));
    await page.keyboard.press("Enter");
    await waitForText(page, "#redundancy", /redundancy/);
    assert.match(await page.innerText("#alerts"), /^Node 0: the cluster is waiting for activation.*`gyre activate`.*$/);
    assert.equal(await page.innerText("#connection"), "awaiting activation");

    const token = readFileSync(join(newCluster.directory, "bundle/client/admin.token"), "utf8").trim();
    execFileSync(GYRE_BINARY, `activate --url ${url} --ca bundle/client/ca.pem --token=${token}`.split(" "), options);
    await waitForText(page, "#connection", /^connected to node 0$/);
    await waitForText(page, "#graph-label", /complete · epoch/);
    assert.doesNotMatch(await page.innerText("body"), /activation/);
  });

  it("reports a mocked drained node as down if an epoch waits for it", async (test) => {
    const { page, status } = await openWithMockedStatus(test);
    Object.assign(status.nodes[2], { state: "down", is_drain_requested: true });
    status.blocked_on = [{ ...CAUSE, reason: "node_down" }];
    await waitForText(page, "#alerts", /^Node 2 is down/);
  });

  it("tells the stop and the restart of a drained node from a crash", async (test) => {
    execFileSync(GYRE_BINARY, ["drain", "2", "--url", origin]);
    const nodePage = await createPage(test, browser, `http://${(await fetchJson("status")).nodes[2].http_address}`);
    await nodePage.goto("/");
    await waitForText(nodePage, "#node-counts", /1 drained/);
    const { pid } = (await fetchJson("status")).nodes[2];
    const nodeArguments = readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").slice(1, -1);
    process.kill(pid, "SIGTERM");
    await waitUntil(async () => assert.equal((await fetchJson("status")).nodes[2].state, "down"));
    // This page has not seen the drain.
    const page = await openDashboard(test);
    await waitForText(page, "#redundancy", /redundancy/);
    assert.match(await page.innerText("#alerts"), /^Node 2 is stopped after a drain request/);
    assert.match(await page.innerText("#node-counts"), /1 stopped/);
    assert.equal(await page.locator(".down").count(), 0);
    await waitForText(nodePage, "#alerts", /^Node 2 is unreachable after a drain request/);

    // The page samples the status once per second, so this loop checks the replies in between.
    const restartedNode = spawn("setpriv", ["--pdeathsig=KILL", GYRE_BINARY, ...nodeArguments], {
      cwd: cluster.directory,
      stdio: ["pipe", "ignore", "ignore"],
    });
    test.after(() => restartedNode.kill("SIGKILL"));
    /** @type {Set<string>} */
    const conditions = new Set();
    await waitUntil(async () => {
      /** @type {Status} */
      const { nodes, blocked_on } = await fetchJson("status");
      const isStopped = nodes[2].is_drain_requested && blocked_on.every(({ node }) => node !== 2);
      conditions.add(nodes[2].state === "down" && isStopped ? "stopped" : nodes[2].state);
      assert.equal(nodes[2].state, "up");
    });
    assert.deepEqual([...conditions], ["stopped", "up"]);
    await waitForText(page, "#node-counts", /^3 up$/);
  });
});
