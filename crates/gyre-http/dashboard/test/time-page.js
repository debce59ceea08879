// Times the dashboard of a running cluster with a live load: node test/time-page.js http://127.0.0.1:7400

import { launchBrowser } from "./support.js";

const REPETITION_COUNT = 5;

const browser = await launchBrowser();
/** @type {Record<string, number[]>} */
const durations = {};

/** @param {string} label @param {() => Promise<unknown>} action */
async function timeAction(label, action) {
  const start = performance.now();
  await action();
  (durations[label] ??= []).push(performance.now() - start);
}

for (let repetition = 0; repetition < REPETITION_COUNT; repetition++) {
  const page = await browser.newPage({ baseURL: process.argv[2] });
  /** @param {string} selector @param {string} text */
  const waitForText = (selector, text) =>
    page.waitForFunction(
      ([selector, text]) => document.querySelector(selector)?.textContent?.includes(text),
      [selector, text],
    );
  await timeAction("Open the page", async () => {
    await page.goto("/");
    await waitForText("#graph-label", "complete");
  });
  const summary = await (await page.request.get("/v1/epochs/latest")).json();
  await page.fill("#account-input", summary.top_ranks[0].account);
  await timeAction("Look up an account", async () => {
    await page.keyboard.press("Enter");
    await waitForText("#details", "Followers");
  });
  await timeAction("Select a recent epoch", async () => {
    await page.fill("#epoch-slider", String(summary.epoch - 20));
    await waitForText("#details", `epoch ${(summary.epoch - 20).toLocaleString("en-US")}`);
  });
  await page.close();
}
await browser.close();
for (const [label, values] of Object.entries(durations)) {
  const median = values.toSorted((left, right) => left - right)[REPETITION_COUNT >> 1];
  console.log(`${label}: ${median.toFixed(0)} ms`);
}
