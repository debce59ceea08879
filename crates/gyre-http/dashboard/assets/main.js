// Connects the API to the views.

import { ApiError, RETRY_DELAY_MS, RequestSlot, fetchJson, getNodeTime, sleep, subscribe } from "./api.js";
import { renderCommunities } from "./communities.js";
import { recordDelays, renderDelays } from "./delays.js";
import { bindDetailsForms, loadDetails, renderDetailsAge } from "./details.js";
import { getElement, setContent } from "./dom.js";
import { Feed } from "./feed.js";
import { formatError } from "./format.js";
import { renderFrontier } from "./frontier.js";
import { invalidateStatus, renderHealth } from "./health.js";
import { bindNodeControls, renderNodes } from "./nodes.js";
import { renderCharts, renderGraph } from "./overview.js";
import { renderRanks } from "./ranks.js";
import { renderNamedResults } from "./results.js";
import { bindSubjectLinks, readSelection } from "./selection.js";
import { Timeline } from "./timeline.js";
import { bindTokenControls } from "./token.js";
import { bindViewForm } from "./view-form.js";
import { bindViewControls, pollViews } from "./views.js";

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
/** The JSON of `status.deployment` when `job` was requested. */
let jobDeployment = "";
/** The last failure of each activity that has not succeeded since. @type {Map<Function, string>} */
const errors = new Map();
/** The latest summary as of the last frame, which a pause retains. @type {Summary | undefined} */
let liveSummary;
let isUnreachable = false;
let isPaused = false;
let isFrontierStale = false;
let wasFollowingLatest = true;

function renderResults() {
  if (!isPaused) liveSummary = feed.latest;
  const summary = timeline.isFollowingLatest ? liveSummary : timeline.summary;
  timeline.render(summary, status?.oldest_epoch ?? 0, feed.latest?.epoch ?? 0);
  renderNamedResults(summary);
  if (!job?.rank) return;
  // The pointer locks the order of the rows, which must not be those of a past epoch.
  if (timeline.isFollowingLatest && !wasFollowingLatest) for (const id of ["ranks", "communities"]) setContent(id, []);
  wasFollowingLatest = timeline.isFollowingLatest;
  renderDetailsAge(liveSummary?.epoch ?? 0);
  renderGraph(summary);
  renderRanks(summary, timeline.isFollowingLatest ? feed : undefined);
  renderCommunities(summary, timeline.isFollowingLatest);
}

function renderStatus() {
  const [error] = errors.values();
  const isOutdated = isUnreachable || errors.has(pollStatus);
  const shownStatus = status && isOutdated ? invalidateStatus(status, isUnreachable) : status;
  renderHealth(shownStatus, { isPaused, isUnreachable, error });
  if (shownStatus) renderNodes(shownStatus);
}

/** Records a reply to `activity`, and returns whether that ends a failure. @param {Function} activity */
function clearFailure(activity) {
  const hadFailure = errors.delete(activity) || isUnreachable;
  isUnreachable = false;
  return hadFailure;
}

/** @param {AbortSignal} signal */
async function pollStatus(signal) {
  /** @type {Status} */
  const reply = await fetchJson("status", signal);
  status = reply;
  recordDelays(reply, getNodeTime());
  renderDelays();
  isFrontierStale = true;
  clearFailure(pollStatus);
  renderStatus();
  await sleep(Math.max(MIN_STATUS_INTERVAL_MS, STATUS_INTERVAL_PER_NODE_MS * reply.nodes.length));
}

/**
 * Loads the job at the start and after each change of the deployment. Unlike the status, it may need a quorum.
 * @param {AbortSignal} signal
 */
async function pollJob(signal) {
  const deployment = JSON.stringify(status?.deployment ?? null);
  if (deployment === jobDeployment) return sleep(RESULTS_INTERVAL_MS);
  job = await fetchJson("job", signal);
  jobDeployment = deployment;
  document.body.classList.toggle("own-events", !job?.rank);
  isFrontierStale = true;
  if (clearFailure(pollJob)) renderStatus();
}

/** @param {AbortSignal} signal */
async function receiveResults(signal) {
  feed.markGap();
  await subscribe(provisionalCheckbox.checked, signal, (results) => {
    for (const result of results) feed.addResult(result, getNodeTime());
    isFrontierStale = true;
    if (clearFailure(receiveResults)) renderStatus();
  });
}

/** @param {(signal: AbortSignal) => Promise<void>} activity @param {AbortSignal} signal */
async function repeatUntilAborted(activity, signal) {
  while (!signal.aborted) {
    try {
      await activity(signal);
    } catch (error) {
      if (signal.aborted) return;
      isUnreachable = !(error instanceof ApiError);
      errors.set(activity, formatError(error));
      renderStatus();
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
  renderStatus();
  if (!isActive()) return;
  for (const activity of [pollStatus, pollJob, receiveResults]) void repeatUntilAborted(activity, signal);
}

/** Returns the epoch of the views. A slider that is being dragged selects none, because it could start a rebuild. */
function getViewEpoch() {
  const { epoch } = readSelection();
  if (!job?.rank) return undefined;
  if (epoch === null) return liveSummary?.epoch;
  return timeline.summary?.epoch === Number(epoch) ? Number(epoch) : undefined;
}

function loadSelection() {
  const { epoch, subject } = readSelection();
  const pausedEpoch = isPaused && liveSummary ? String(liveSummary.epoch) : null;
  void timeline.loadEpoch(epoch);
  void loadDetails({ epoch: epoch ?? pausedEpoch, subject });
}

bindTokenControls();
bindDetailsForms();
bindSubjectLinks();
bindViewForm();
bindViewControls();
bindNodeControls(renderStatus);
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
void pollViews(getViewEpoch);
