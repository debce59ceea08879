// Connects the API to the views.

import { bindAccountForm, loadAccount } from "./account.js";
import { RequestSlot, fetchJson, getNodeTime, sleep, subscribe } from "./api.js";
import { renderCommunities } from "./communities.js";
import { createBadge, getElement, setContent } from "./dom.js";
import { Feed } from "./feed.js";
import { formatError } from "./format.js";
import { renderFrontier } from "./frontier.js";
import { bindNodeControls, renderHealth, renderNodes } from "./nodes.js";
import { renderCharts, renderGraph } from "./overview.js";
import { renderRanks } from "./ranks.js";
import { renderNamedResults } from "./results.js";
import { readSelection } from "./selection.js";
import { Timeline } from "./timeline.js";
import { bindTokenControls } from "./token.js";

const RETRY_DELAY_MS = 1000;
const MIN_STATUS_INTERVAL_MS = 1000;
const STATUS_INTERVAL_PER_NODE_MS = 3;
/** Neither is a multiple of the default epoch interval, so that frames show different phases of an epoch. */
const FRONTIER_INTERVAL_MS = 83;
const RESULTS_INTERVAL_MS = 370;

const pauseButton = getElement("pause", HTMLButtonElement);
const provisionalCheckbox = getElement("provisional", HTMLInputElement);
const feed = new Feed();
const timeline = new Timeline(renderResults);
const connection = new RequestSlot();

/** @type {Status | undefined} */
let status;
/** @type {Job | undefined} */
let job;
/** The last failure of each activity that has not succeeded since. @type {Map<Function, string>} */
const errors = new Map();
let isPaused = false;
let isFrontierStale = false;

function renderResults() {
  const summary = timeline.isFollowingLatest ? feed.latest : timeline.summary;
  timeline.render(summary, status?.oldest_epoch ?? 0, feed.latest?.epoch ?? 0);
  renderNamedResults(summary);
  if (!job?.rank) return;
  renderGraph(summary);
  renderRanks(summary, timeline.isFollowingLatest ? feed : undefined);
  renderCommunities(summary);
}

function renderConnection() {
  const [error] = errors.values();
  if (isPaused) setContent("connection", createBadge("info", "paused"));
  else if (error) setContent("connection", createBadge("down", `disconnected: ${error}`));
  else setContent("connection", status ? createBadge("up", `connected to node ${status.node}`) : "");
}

/** @param {AbortSignal} signal */
async function pollStatus(signal) {
  job ??= await fetchJson("job", signal);
  document.body.classList.toggle("own-events", !job?.rank);
  /** @type {Status} */
  const reply = await fetchJson("status", signal);
  status = reply;
  isFrontierStale = true;
  errors.delete(pollStatus);
  renderConnection();
  renderHealth(reply);
  renderNodes(reply);
  await sleep(Math.max(MIN_STATUS_INTERVAL_MS, STATUS_INTERVAL_PER_NODE_MS * reply.nodes.length));
}

/** @param {AbortSignal} signal */
async function receiveResults(signal) {
  feed.markGap();
  await subscribe(provisionalCheckbox.checked, signal, (result) => {
    feed.addResult(result, getNodeTime());
    isFrontierStale = true;
    if (errors.delete(receiveResults)) renderConnection();
  });
}

/** @param {(signal: AbortSignal) => Promise<void>} activity @param {AbortSignal} signal */
async function repeatUntilAborted(activity, signal) {
  while (!signal.aborted) {
    try {
      await activity(signal);
    } catch (error) {
      if (signal.aborted) return;
      errors.set(activity, formatError(error));
      renderConnection();
      await sleep(RETRY_DELAY_MS);
    }
  }
}

function isActive() {
  return !isPaused && !document.hidden;
}

/** Restarts the requests. A paused or hidden page sends none, so it costs the cluster nothing. */
function reconnect() {
  const signal = connection.renew();
  pauseButton.textContent = isPaused ? "Resume" : "Pause";
  renderConnection();
  if (!isActive()) return;
  void repeatUntilAborted(pollStatus, signal);
  void repeatUntilAborted(receiveResults, signal);
}

function loadSelection() {
  const selection = readSelection();
  void timeline.loadEpoch(selection.epoch);
  void loadAccount(selection);
}

bindTokenControls();
bindAccountForm();
bindNodeControls(() => status && renderNodes(status));
pauseButton.addEventListener("click", () => {
  isPaused = !isPaused;
  reconnect();
});
provisionalCheckbox.addEventListener("change", reconnect);
document.addEventListener("visibilitychange", reconnect);
addEventListener("hashchange", loadSelection);
setInterval(() => {
  if (!isActive() || !isFrontierStale || !job?.rank) return;
  isFrontierStale = false;
  renderFrontier(feed, status?.open_epoch ?? 0, job.rank.iterations);
}, FRONTIER_INTERVAL_MS);
setInterval(() => {
  if (!isActive()) return;
  feed.sampleFreshness(getNodeTime());
  renderCharts(feed, getNodeTime());
  renderResults();
}, RESULTS_INTERVAL_MS);
loadSelection();
reconnect();
