// Drives the dashboard of a real cluster in headless Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import {
  browser,
  cluster,
  completeEpoch,
  expireEpoch,
  fetchJson,
  openDashboard,
  origin,
  registerFixture,
  startCluster,
} from "./fixture.js";
import { Cluster, GYRE_BINARY, SKIP_REASON, createPage, waitForText, waitUntil } from "./support.js";

const MAX_ID = "18446744073709551615";
const MARKUP_TOPICS = [
  "<img src=x onerror=document.title=1>",
  '"><script>document.title=1</script>',
  "&amp;",
  "W".repeat(256),
];

/** @param {import("playwright-core").Page} page */
async function waitUntilUnreachable(page) {
  await waitForText(page, "#alerts", /^Node 0 is unreachable. The data on this page is stale/);
  await waitForText(page, "#node-counts", /^1 unreachable(\s*\d (unknown|down))+$/);
  await waitForText(page, "#redundancy", /unknown/);
  const label = page.locator("#graph-label .badge");
  assert.match(await label.evaluate((badge) => getComputedStyle(badge, "::after").content), /stale/);
}

describe("dashboard", { skip: SKIP_REASON }, () => {
  registerFixture();

  it("follows new epochs and returns to past ones", async (test) => {
    const page = await openDashboard(test);
    await waitForText(page, "#ranks tbody tr:first-child", /45\.257%/);
    await waitForText(page, "#node-counts", /^3 up$/);
    const summary = await completeEpoch([
      { type: "unfollow", source: 1, target: 3 },
      { type: "follow", source: 3, target: 4 },
      { type: "message", source: 5, topics: ["rust", "café"] },
    ]);
    await waitForText(page, "#ranks", /complete · epoch 1[^]*31\.842%/);
    await waitForText(page, "#communities", /café\s+1\s+rust\s+1/);
    await waitForText(page, "#frontier", /1\s+complete, \d/);
    await waitForText(page, "#freshness .reading", /^[\d.]+ m?s$/);

    await page.fill("#account-input", " 5 ");
    await page.keyboard.press("Enter");
    await waitForText(page, "#details", /complete · epoch 1[^]*1,579,796[^]*Followers: 1\s+4\s+Following: 0/);
    await page.fill("#epoch-slider", "0");
    await waitForText(page, "#ranks", /complete · epoch 0[^]*45\.257%/);
    await waitForText(page, "#details", /complete · epoch 0[^]*Trending in community 4/);
    await page.reload();
    await waitForText(page, "#graph-label", /epoch 0$/);

    const tokyoTime = new Date(Date.parse(summary.sealed_at) + 9 * 3_600_000).toISOString().slice(0, 19);
    await page.fill("#time-input", tokyoTime.replace(/:00$/, ""));
    await waitForText(page, "#details", /complete · epoch 1/);
    await completeEpoch([]);
    await page.click("#follow-latest");
    await waitForText(page, "#graph-label", /epoch 2$/);
  });

  it("names the cause of an invalid epoch or account", async (test) => {
    const page = await openDashboard(test);
    await page.goto("/#epoch=999999");
    await waitForText(page, "#timeline-message", /^This epoch is not complete yet/);
    assert.equal(await page.inputValue("#epoch-input"), "999999");
    await waitForText(page, "#ranks", /No results/);
    await page.goto("/#account=../status");
    await waitForText(page, "#details", /account must be an unsigned 64-bit integer, got "..\/status"/);
  });

  it("keeps hostile topics as text and large ids exact", async (test) => {
    const page = await openDashboard(test);
    const follows = Array.from({ length: 20 }, (_, index) => ({ type: "follow", source: 100 + index, target: MAX_ID }));
    await completeEpoch([...follows, { type: "message", source: MAX_ID, topics: [...MARKUP_TOPICS, "a\u202eb\n"] }]);
    await page.getByRole("link", { name: "100", exact: true }).click();
    await page.locator("#details").getByRole("link", { name: MAX_ID }).click();
    await waitForText(page, "#details", /Followers: 20/);
    const expectedTopics = [...MARKUP_TOPICS, "a\\u{202e}b\\u{a}"].sort();
    for (const selector of ["#communities tbody tr:first-child bdi", "#details bdi"]) {
      await waitUntil(async () => assert.deepEqual(await page.locator(selector).allTextContents(), expectedTopics));
    }
    assert.equal(await page.locator("main img, main script").count(), 0);
    assert.equal(await page.title(), "Gyre");
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));

    await page.getByRole("button", { name: "More" }).click();
    await waitUntil(async () => assert.equal(new Set(await page.locator(".followers a").allTextContents()).size, 20));
    await assert.rejects(
      page.evaluate(() => (document.body.innerHTML = "<b></b>")),
      /TrustedHTML/,
    );
  });

  it("plots estimates, and shows no new epoch while paused", async (test) => {
    const page = await openDashboard(test);
    // Estimates are sampled, so one epoch may yield none.
    let account = 1000;
    await waitUntil(async () => {
      await completeEpoch(Array.from({ length: 200 }, () => ({ type: "follow", source: 1, target: account++ })));
      await page.waitForTimeout(400);
      assert.ok(await page.locator("#ranks path.provisional[d^=M]").count());
    });
    await waitForText(page, "#ranks thead", /no estimate in flight/);
    await page.click("#pause");
    const { epoch } = await completeEpoch([]);
    await page.waitForTimeout(1000);
    assert.doesNotMatch(await page.locator("#graph-label").innerText(), new RegExp(`epoch ${epoch}$`));
    await page.click("#pause");
    await waitForText(page, "#graph-label", new RegExp(`epoch ${epoch}$`));
  });

  it("computes throughput and the frontier from a mocked stream", async (test) => {
    const page = await createPage(test, browser, origin);
    const summary = await fetchJson("epochs/0");
    const startTime = Date.now();
    const estimate = { status: "provisional", epoch: 8, result: "rank", top_ranks: [{ account: "9", rank: 0.5 }] };
    const results = [
      ...[5, 6, 7].map((epoch) => ({
        ...summary,
        epoch,
        event_count: 600,
        sealed_at: new Date(startTime + 500 * epoch),
      })),
      { ...estimate, iteration: 17 },
      { ...estimate, epoch: 9, iteration: 2 },
      { ...estimate, result: "communities", iteration: 3 },
    ];
    const body = results.map((result) => `data: ${JSON.stringify(result)}\n\n`).join("");
    await page.route("**/v1/subscribe?*", (route) => route.fulfill({ body }));
    await page.goto("/");
    await waitForText(page, "#throughput", /peak 1,200/);
    await waitForText(page, "#frontier", /9\s+iteration 2 \/ –\s+8\s+iteration 17 \/ 3\s+7\s+complete/);
    await waitForText(page, "#ranks", /provisional · epoch 8 · iteration 17[^]*50\.000% \(new in the list\)/);
  });

  it("shows no estimate of a complete epoch from a mocked stream", async (test) => {
    const summary = { ...(await fetchJson("epochs/0")), epoch: 8 };
    const estimate = { status: "provisional", epoch: 8, iteration: 3, result: "rank", top_ranks: summary.top_ranks };
    for (const { results, expected } of [
      { results: [estimate, summary], expected: /epoch 8\s+no estimate in flight/ },
      { results: [summary, estimate], expected: /epoch 8\s+no estimate in flight/ },
      { results: [estimate, { ...estimate, epoch: 9 }, summary], expected: /epoch 8\s+provisional · epoch 9/ },
    ]) {
      const page = await createPage(test, browser, origin);
      const body = results.map((result) => `data: ${JSON.stringify(result)}\n\n`).join("");
      await page.route("**/v1/subscribe?*", (route) => route.fulfill({ body }));
      await page.goto("/");
      await waitForText(page, "#ranks thead", expected);
    }
  });

  it("waits for the rebuild of an old epoch", async (test) => {
    await expireEpoch(0);
    const page = await createPage(test, browser, origin);
    const notice = page.getByText(/^Rebuilding epoch 0 from the input log: (queued|reading|computing)/);
    await Promise.all([notice.waitFor(), page.goto("/#epoch=0&account=1")]);
    await waitForText(page, "#details", /12,572,804/);
  });

  it("lists the urgent nodes first in a mocked status of 1,000 nodes", async (test) => {
    const page = await createPage(test, browser, origin);
    /** @type {Status} */
    const status = await fetchJson("status");
    status.nodes = Array.from({ length: 1000 }, (_, id) => ({
      ...status.nodes[0],
      id,
      http_address: `host-${id}:7400`,
      workers: [id],
    }));
    status.nodes[700].state = "down";
    status.nodes[800].state = "slow";
    const cause = { worker: 700, operator: "rank", epoch: 12, iteration: 17, explanation: null };
    status.blocked_on = [
      ...status.nodes.slice(0, 100).map(({ id }) => ({ ...cause, node: id, reason: "computing", duration_ms: 100 })),
      { ...cause, node: 999, reason: "restoring", duration_ms: 2500 },
    ];
    await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
    await page.goto("/");
    await waitForText(page, "#node-counts", /^1 down\s*1 recovering\s*1 slow\s*100 blocking\s*897 up$/);
    await waitForText(
      page,
      "#alerts",
      /^Node 700 is down.\s+Epoch 12 has waited 2.5 s for node 999, worker 700, rank, iteration 17: restoring[^]*97 more$/,
    );
    const nodeIds = page.locator("#nodes td:first-child");
    assert.deepEqual((await nodeIds.allTextContents()).slice(0, 3), ["700", "999", "800"]);
    assert.equal(await nodeIds.count(), 12);
    assert.equal(await page.locator("#node-grid button").count(), 1000);
    await page.getByTitle("Node 512: up").click();
    assert.deepEqual(await nodeIds.allTextContents(), ["512"]);
    await page.fill("#node-filter", "HOST-42:");
    assert.deepEqual(await nodeIds.allTextContents(), ["42"]);
  });

  it("shows a deployment and the groups that lack instances in a mocked status", async (test) => {
    const page = await createPage(test, browser, origin);
    /** @type {Status} */
    const status = await fetchJson("status");
    status.worker_groups = [1, 2].map((copy_count, first_worker) => ({
      name: `rank-${first_worker}`,
      first_worker,
      worker_count: 1,
      copy_count,
    }));
    status.nodes = [{ ...status.nodes[0], state: "up", workers: [0, 1], worker_copies: [] }];
    status.deployment = { number: 1, phase: "catching_up", replayed_epoch: 7 };
    const job = { rank: { iterations: 8 } };
    await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
    await page.route("**/v1/job", (route) => route.fulfill({ json: job }));
    await page.goto("/");
    await waitForText(page, "#alerts", /Deployment 1 is catching up at epoch 7/);
    await waitForText(page, "#worker-groups tr:first-child .degraded", /^1 of 2$/);
    await waitForText(page, "#frontier", /iterations 0–8/);
    [status.deployment.phase, job.rank.iterations] = ["active", 9];
    await waitForText(page, "#frontier", /iterations 0–9/);
    // The job and the status are polled independently.
    await waitUntil(async () => assert.doesNotMatch(await page.innerText("#alerts"), /Deployment/));
  });

  it("marks the data as stale while its node is frozen", async (test) => {
    const page = await openDashboard(test);
    await waitForText(page, "#connection", /^connected/);
    const { nodes } = await fetchJson("status");
    process.kill(nodes[0].pid, "SIGSTOP");
    try {
      await waitUntilUnreachable(page);
      assert.equal(await page.getByText("Open node 1").getAttribute("href"), `//${nodes[1].http_address}/`);
    } finally {
      process.kill(nodes[0].pid, "SIGCONT");
    }
    await waitForText(page, "#redundancy", /full/);
    await page.locator("body:not(.stale)").waitFor();
  });

  it("reports a dead node, and reconnects after a restart", async (test) => {
    const page = await openDashboard(test);
    process.kill((await fetchJson("status")).nodes[2].pid, "SIGKILL");
    await waitForText(page, "#nodes tbody tr:first-child", /^2\s+down/);
    await waitForText(page, "#alerts", /Node 2 is down/);
    await waitForText(page, "#redundancy", /degraded/);
    await cluster.stop();
    await waitForText(page, "#connection", /^disconnected/);
    await waitUntilUnreachable(page);
    await startCluster();
    const { epoch } = await completeEpoch([]);
    await waitForText(page, "#graph-label", new RegExp(`epoch ${epoch}$`));
    await waitForText(page, "#connection", /^connected to node 0$/);
  });

  it("asks for a token on a cluster with credentials and zones", async (test) => {
    const secured = new Cluster();
    test.after(() => secured.remove());
    await secured.choosePort(1);
    writeFileSync(join(secured.directory, "hosts"), `127.0.0.1:${secured.port} zone=rack-1\n`);
    execFileSync(GYRE_BINARY, "init --hosts hosts --workers-per-node 1 --output bundle".split(" "), {
      cwd: secured.directory,
    });
    secured.start("node --bootstrap --bundle bundle --id 0 --data-dir data".split(" "));
    const page = await createPage(test, browser, `https://127.0.0.1:${secured.port}`);
    await waitUntil(() => page.goto("/"));

    await page.fill("#token-input", "incorrect");
    await page.keyboard.press("Enter");
    await waitForText(page, "#token-error", /rejected/);
    await page.getByLabel("Token").fill(readFileSync(join(secured.directory, "bundle/client/read.token"), "utf8"));
    await page.keyboard.press("Enter");
    await waitForText(page, "#graph-label", /complete · epoch/);
    await page.fill("#node-filter", "rack-1");
    await waitForText(page, "#nodes", /Zone[^]*rack-1/);
    await page.click("#sign-out");
    await page.locator("#token-dialog").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });
});
