// Starts a browser and `gyre` processes for the tests.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { basename, delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

const TIMEOUT_MS = 60_000;
const PEER_PORT_OFFSET = 1000;

export const GYRE_BINARY = process.env.GYRE_BINARY ?? join(import.meta.dirname, "../../../../target/debug/gyre");

/** Replaces the files that are embedded in the binary, so that an edit needs no build. */
const ASSET_DIRECTORY = process.env.GYRE_TEST_ASSET_DIRECTORY;

const browserPath =
  process.env.GYRE_TEST_BROWSER ??
  (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)))
    .find(existsSync);

/** The `skip` option of a suite. */
export const SKIP_REASON = browserPath ? false : "no browser: put chromium on PATH, or set GYRE_TEST_BROWSER";

export function launchBrowser() {
  const args = ["--disable-gpu", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
  return chromium.launch({ executablePath: browserPath, args });
}

/** Polls `check` until it stops throwing. @param {() => Promise<unknown>} check */
export async function waitUntil(check) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}

/** @param {import("playwright-core").Page} page @param {string} selector @param {RegExp} expected */
export function waitForText(page, selector, expected) {
  return waitUntil(async () => assert.match(await page.locator(selector).innerText(), expected));
}

/**
 * Creates a page that fails `test` on a script error, a policy violation or a request to another origin.
 * @param {import("node:test").TestContext} test
 * @param {import("playwright-core").Browser} browser
 * @param {string} origin
 */
export async function createPage(test, browser, origin) {
  const page = await browser.newPage({
    baseURL: origin,
    viewport: { width: 1440, height: 1000 },
    timezoneId: "Asia/Tokyo",
    ignoreHTTPSErrors: true,
  });
  if (ASSET_DIRECTORY) {
    await page.route(
      ({ pathname }) => pathname === "/" || pathname.startsWith("/assets/"),
      async (route) => {
        const fileName = basename(new URL(route.request().url()).pathname) || "index.html";
        await route.fulfill({ response: await route.fetch(), path: join(ASSET_DIRECTORY, fileName) });
      },
    );
  }
  /** @type {string[]} */
  const violations = [];
  page.on("pageerror", (error) => violations.push(String(error)));
  page.on("request", (request) => request.url().startsWith(`${origin}/`) || violations.push(request.url()));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && violations.push(message.text()));
  test.after(async () => {
    await page.close();
    assert.deepEqual(violations, []);
  });
  return page;
}

/** @param {number} port @returns {Promise<boolean>} */
function isPortFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** A `gyre` process with a temporary directory and free ports. */
export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "gyre-dashboard-"));
  port = 0;
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;

  /** Chooses `port`, below the ports of other test suites. @param {number} nodeCount */
  async choosePort(nodeCount) {
    assert.ok(existsSync(GYRE_BINARY), `${GYRE_BINARY} does not exist: run cargo build, or set GYRE_BINARY`);
    for (;;) {
      this.port = randomInt(20_000, 26_990);
      const ports = Array.from({ length: nodeCount }, (_, index) => this.port + index).flatMap((port) => [
        port,
        port + PEER_PORT_OFFSET,
      ]);
      if ((await Promise.all(ports.map(isPortFree))).every(Boolean)) return;
    }
  }

  /** @param {string[]} commandArguments */
  start(commandArguments, binary = GYRE_BINARY) {
    // The signal stops the process if the tests are killed.
    this.#process = spawn("setpriv", ["--pdeathsig=KILL", binary, ...commandArguments], {
      cwd: this.directory,
      env: { ...process.env, GYRE_LOG: "error" },
      stdio: ["ignore", "ignore", "inherit"],
    });
  }

  async stop() {
    if (this.#process?.kill()) await once(this.#process, "exit");
  }

  async remove() {
    await this.stop();
    rmSync(this.directory, { recursive: true });
  }
}
