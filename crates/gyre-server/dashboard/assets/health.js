// The top of the page: the connection, and the failures or stragglers that delay completion.

import { createBadge, createElement, setContent } from "./dom.js";
import { formatCount, formatDuration, formatIds } from "./format.js";

const MAX_ALERTS = 4;
const MAX_NODE_LINKS = 3;
const INACTIVE_STATES = new Set(["down", "removed"]);

/** @typedef {{ isPaused: boolean, isUnreachable: boolean, error: string | undefined }} Connection */

/**
 * Returns `status` without its claims of good health, for when it cannot be refreshed.
 * @param {Status} status
 * @param {boolean} isUnreachable Whether the node that sent `status` has stopped answering.
 * @returns {Status}
 */
export function invalidateStatus(status, isUnreachable) {
  /** @param {NodeStatus} node */
  function getState({ id, state }) {
    if (isUnreachable && id === status.node) return "unreachable";
    return INACTIVE_STATES.has(state) ? state : "unknown";
  }
  const nodes = status.nodes.map((node) => ({ ...node, state: getState(node) }));
  return { ...status, nodes, redundancy: "unknown", redundancy_issues: [], blocked_on: [] };
}

/** @param {BlockedOn} cause */
function describeCause({ node, worker, operator, epoch, iteration, reason, explanation, duration_ms }) {
  const location = [
    `node ${node}`,
    ...(worker === null ? [] : [`worker ${worker}`]),
    ...(operator === null ? [] : [operator]),
    ...(iteration === null ? [] : [`iteration ${iteration}`]),
  ];
  const text = `Epoch ${epoch} has waited ${formatDuration(duration_ms)} for ${location.join(", ")}: ${reason.replaceAll("_", " ")}`;
  return explanation ? `${text} (${explanation})` : text;
}

/** @param {string} tone @param {string[]} messages */
export function createAlerts(tone, messages) {
  const omittedCount = messages.length - MAX_ALERTS;
  const texts =
    omittedCount > 0 ? [...messages.slice(0, MAX_ALERTS), `…and ${formatCount(omittedCount)} more`] : messages;
  return texts.map((text) => createElement(`p.alert.${tone}`, text));
}

/** Links to the same view on other nodes. @param {Status} status */
function createNodeLinks(status) {
  const otherNodes = status.nodes.filter(({ id, state }) => id !== status.node && !INACTIVE_STATES.has(state));
  return otherNodes
    .slice(0, MAX_NODE_LINKS)
    .map((node) => createElement("a", `Open node ${node.id}`, { href: `//${node.http_address}/${location.hash}` }));
}

/** Returns why the page is out of date, if it is. @param {Status | undefined} status @param {Connection} connection */
function describeStaleness(status, { isUnreachable, error }) {
  const node = status ? `Node ${status.node}` : "The node";
  if (isUnreachable) return `${node} is unreachable`;
  if (error) return `${node} failed a request: ${error}`;
  return status?.has_quorum === false ? `${node} cannot reach a quorum` : undefined;
}

/** Returns one message while a deployment is in progress. @param {Status} status */
function describeDeployment({ deployment }) {
  if (!deployment || ["active", "aborted"].includes(deployment.phase)) return [];
  const position = deployment.replayed_epoch === null ? "" : ` at epoch ${deployment.replayed_epoch}`;
  return [`Deployment ${deployment.number} is ${deployment.phase.replace("_", " ")}${position}.`];
}

/** @param {Status} status */
function createClusterAlerts(status) {
  const downIds = status.nodes.filter((node) => node.state === "down").map((node) => node.id);
  const downMessage = downIds.length === 1 ? `Node ${downIds[0]} is down.` : `Nodes ${formatIds(downIds)} are down.`;
  const causes = status.blocked_on.toSorted((first, second) => second.duration_ms - first.duration_ms);
  const isLoading = status.complete_epoch === null && status.open_epoch === 0;
  return [
    ...createAlerts("down", downIds.length > 0 ? [downMessage] : []),
    ...createAlerts(
      "info",
      isLoading ? ["Epoch 0 is open for the initial load. Results appear once it is sealed."] : [],
    ),
    ...createAlerts("info", describeDeployment(status)),
    ...createAlerts("blocking", causes.map(describeCause)),
  ];
}

/** @param {Status | undefined} status @param {Connection} connection */
export function renderHealth(status, connection) {
  if (connection.isPaused) setContent("connection", createBadge("info", "paused"));
  else if (connection.error) setContent("connection", createBadge("down", "disconnected"));
  else setContent("connection", status ? createBadge("up", `connected to node ${status.node}`) : []);
  setContent("redundancy", status ? createBadge(status.redundancy, `redundancy: ${status.redundancy}`) : []);

  const staleness = describeStaleness(status, connection);
  document.body.classList.toggle("stale", staleness !== undefined);
  const alerts = status ? createClusterAlerts(status) : [];
  if (staleness) {
    const links = status ? createNodeLinks(status) : [];
    alerts.unshift(createElement("p.alert.down", [`${staleness}. The data on this page is stale.`, ...links]));
  }
  setContent("alerts", alerts);
}
