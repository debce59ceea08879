// The top of the page: the connection and the alerts.

import { getNodeTime } from "./api.js";
import { describeCurrentDelay, describeEndedDelay, findActivationWait, listCauses } from "./delays.js";
import { createBadge, createElement, getElement, isHovered, setContent } from "./dom.js";
import { formatCount, formatIds } from "./format.js";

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

/** Returns whether `node` is down after a drain request, and delays no epoch. @param {NodeStatus} node @param {BlockedOn[]} causes */
export function isStoppedAfterDrain({ id, state, is_drain_requested }, causes) {
  return state === "down" && is_drain_requested && !causes.some((cause) => cause.node === id);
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
  const isDrainRequested = status?.nodes.find(({ id }) => id === status.node)?.is_drain_requested;
  if (isUnreachable) return `${node} is unreachable${isDrainRequested ? " after a drain request" : ""}`;
  if (error) return `${node} failed a request: ${error}`;
  return status?.has_quorum === false ? `${node} cannot reach a quorum` : undefined;
}

/** Returns one message while a deployment is in progress. @param {Status} status */
function describeDeployment({ deployment }) {
  if (!deployment || ["active", "aborted"].includes(deployment.phase)) return [];
  const position = deployment.replayed_epoch === null ? "" : ` at epoch ${deployment.replayed_epoch}`;
  return [`Deployment ${deployment.number} is ${deployment.phase.replace("_", " ")}${position}.`];
}

/** Returns one message unless `nodes` is empty. @param {NodeStatus[]} nodes @param {string} condition */
function describeNodes(nodes, condition) {
  const ids = formatIds(nodes.map((node) => node.id));
  if (nodes.length === 0) return [];
  return [nodes.length === 1 ? `Node ${ids} is ${condition}.` : `Nodes ${ids} are ${condition}.`];
}

/** @param {Status} status */
function createClusterAlerts(status) {
  const { nodes, blocked_on, snapshot_failure, erasure_issue } = status;
  const stoppedNodes = nodes.filter((node) => isStoppedAfterDrain(node, blocked_on));
  const failedNodes = nodes.filter((node) => node.state === "down" && !isStoppedAfterDrain(node, blocked_on));
  const isLoading = status.has_quorum && status.complete_epoch === null && status.open_epoch === 0;
  const snapshotMessage = `The last snapshot failed, so pruning frees no input: ${snapshot_failure}`;
  const capacityMessages = status.capacity_issues.map((issue) => `Capacity: ${issue}`);
  return [
    ...createAlerts("down", describeNodes(failedNodes, "down")),
    ...createAlerts("info", describeNodes(stoppedNodes, "stopped after a drain request")),
    ...createAlerts(
      "info",
      isLoading ? ["Epoch 0 is open for the initial load. Results appear once it is sealed."] : [],
    ),
    ...createAlerts("info", describeDeployment(status)),
    ...createAlerts("blocking", listCauses(status).map(describeCurrentDelay)),
    ...createAlerts("ended", describeEndedDelay(getNodeTime())),
    ...createAlerts("degraded", snapshot_failure ? [snapshotMessage] : []),
    ...createAlerts("degraded", erasure_issue ? [`The erasure of deleted accounts is overdue: ${erasure_issue}`] : []),
    ...createAlerts("degraded", capacityMessages),
    ...createAlerts(
      "info",
      status.recommendations.map((recommendation) => `Recommendation: ${recommendation}`),
    ),
  ];
}

/** @param {Element[]} alerts */
function renderAlerts(alerts) {
  // A change of height would move another link under the pointer, so additional alerts overlap the charts instead.
  const container = getElement("alerts", HTMLElement);
  container.style.height = isHovered(":is(.scroll, #views)") ? `${container.getBoundingClientRect().height}px` : "";
  setContent("alerts", alerts);
}

/** @param {Status | undefined} status @param {Connection} connection */
export function renderHealth(status, connection) {
  const activation = status && findActivationWait(status);
  if (connection.isPaused) setContent("connection", createBadge("info", "paused"));
  else if (activation) setContent("connection", createBadge("blocking", "awaiting activation"));
  else if (connection.error) setContent("connection", createBadge("down", "disconnected"));
  else setContent("connection", status ? createBadge("up", `connected to node ${status.node}`) : []);
  setContent("redundancy", status ? createBadge(status.redundancy, `redundancy: ${status.redundancy}`) : []);

  const staleness = describeStaleness(status, connection);
  document.body.classList.toggle("stale", staleness !== undefined);
  // The missing quorum and the failed requests are consequences of this wait.
  if (activation)
    return renderAlerts(createAlerts("blocking", [`Node ${activation.node}: ${activation.explanation}.`]));
  const alerts = status ? createClusterAlerts(status) : [];
  if (staleness) {
    const links = status ? createNodeLinks(status) : [];
    alerts.unshift(createElement("p.alert.down", [`${staleness}. The data on this page is stale.`, ...links]));
  }
  renderAlerts(alerts);
}
