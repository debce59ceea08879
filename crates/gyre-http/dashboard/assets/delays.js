// The causes of delayed epochs. The status has only the current ones, so the page records them.

import { createElement, createTable, getElement, setContent } from "./dom.js";
import { formatDuration, formatLocalTime } from "./format.js";

/**
 * Consecutive waits for one node and reason.
 * @typedef {object} Delay
 * @property {BlockedOn} cause The longest wait.
 * @property {number} firstTime When a status first listed it.
 * @property {number} lastTime When a status last listed it.
 * @property {boolean} isCurrent Whether the last status lists it.
 */

/** How long an ended delay keeps its alert. A recurrence within this time continues the same delay. */
const ALERT_RETENTION_MS = 30_000;
const MAX_DELAYS = 50;
/** Keeps one status of a large cluster from evicting all earlier delays. */
const MAX_DELAYS_PER_STATUS = 4;

/** The most recently listed first. @type {Delay[]} */
let delays = [];

/** @param {Status} status */
export function findActivationWait(status) {
  return status.blocked_on.find(({ reason }) => reason === "awaiting_activation");
}

/** Returns the causes of delay, the longest first. A cluster that awaits activation has none. @param {Status} status */
export function listCauses(status) {
  if (findActivationWait(status)) return [];
  return status.blocked_on.toSorted((first, second) => second.duration_ms - first.duration_ms);
}

/** @param {BlockedOn} cause */
function getDelayKey({ node, reason }) {
  return `${node} ${reason}`;
}

/** @param {number} now */
function listRecentDelays(now) {
  return delays.filter((delay) => now - delay.lastTime < ALERT_RETENTION_MS);
}

/** @param {Status} status @param {number} now */
export function recordDelays(status, now) {
  const recentDelays = new Map(listRecentDelays(now).map((delay) => [getDelayKey(delay.cause), delay]));
  for (const delay of delays) delay.isCurrent = false;
  const causeGroups = [...Map.groupBy(listCauses(status), getDelayKey)].slice(0, MAX_DELAYS_PER_STATUS);
  const currentDelays = causeGroups.map(([key, [cause]]) => {
    const delay = recentDelays.get(key) ?? { cause, firstTime: now };
    if (cause.duration_ms > delay.cause.duration_ms) delay.cause = cause;
    return Object.assign(delay, { lastTime: now, isCurrent: true });
  });
  delays = [...new Set([...currentDelays, ...delays])].slice(0, MAX_DELAYS);
}

/** @param {BlockedOn} cause */
function describeCause({ node, worker, operator, iteration, reason, explanation }) {
  const location = [
    `node ${node}`,
    ...(worker === null ? [] : [`worker ${worker}`]),
    ...(operator === null ? [] : [operator]),
    ...(iteration === null ? [] : [`iteration ${iteration}`]),
  ];
  return `${location.join(", ")}: ${reason.replaceAll("_", " ")}${explanation ? ` (${explanation})` : ""}`;
}

/** @param {BlockedOn} cause */
export function describeCurrentDelay(cause) {
  return `Epoch ${cause.epoch} has waited ${formatDuration(cause.duration_ms)} for ${describeCause(cause)}`;
}

/** Returns one message about the longest delay that has ended recently, if there is one. @param {number} now */
export function describeEndedDelay(now) {
  const endedDelays = listRecentDelays(now).filter((delay) => !delay.isCurrent);
  const longestDelay = endedDelays.sort((first, second) => second.cause.duration_ms - first.cause.duration_ms).at(0);
  if (!longestDelay) return [];
  const { cause, lastTime } = longestDelay;
  const wait = `epoch ${cause.epoch} waited at least ${formatDuration(cause.duration_ms)}`;
  return [`Ended ${Math.round((now - lastTime) / 1000)} s ago: ${wait} for ${describeCause(cause)}`];
}

export function renderDelays() {
  getElement("delays-panel", HTMLElement).hidden = delays.length === 0;
  /** @param {number} time */
  const createTime = (time) => createElement("time", formatLocalTime(time).replace("T", " "));
  const rows = delays.map(({ cause, firstTime, lastTime }) => [
    createTime(firstTime),
    createTime(lastTime),
    formatDuration(cause.duration_ms),
    String(cause.epoch),
    describeCause(cause),
  ]);
  setContent("delays", createTable(["First seen", "Last seen", "Longest wait", "Epoch", "Cause"], rows));
}
