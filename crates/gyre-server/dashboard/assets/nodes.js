// The cluster's members, and the failures or stragglers that delay completion.

import { createBadge, createElement, createTable, getElement, setContent } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const MAX_TABLE_ROWS = 12;
const MAX_ALERTS = 4;
const MAX_LISTED_IDS = 8;
const RECOVERY_REASONS = new Set(["restoring", "replaying"]);

/** The conditions of a node, most urgent first. */
const CONDITIONS = [
  "down",
  "recovering",
  "slow",
  "blocking",
  "draining",
  "drained",
  "removed",
  "up",
  "compute",
  "storage",
  "spare",
];

const filterInput = getElement("node-filter", HTMLInputElement);

/** @param {() => void} onFilterChange */
export function bindNodeControls(onFilterChange) {
  filterInput.addEventListener("input", onFilterChange);
  getElement("node-grid", HTMLElement).addEventListener("click", ({ target }) => {
    filterInput.value = target instanceof HTMLButtonElement ? target.value : "";
    onFilterChange();
  });
}

/** Refines the state of a node that is up. @param {NodeStatus} node @param {BlockedOn[]} causes */
function getCondition(node, causes) {
  if (node.state !== "up") return node.state;
  if (causes.some(({ reason }) => RECOVERY_REASONS.has(reason))) return "recovering";
  if (causes.length > 0) return "blocking";
  return node.role === "mixed" ? "up" : node.role;
}

/** @param {number[]} ids */
function formatIds(ids) {
  const omittedCount = ids.length - MAX_LISTED_IDS;
  return ids.slice(0, MAX_LISTED_IDS).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "") || "–";
}

/** @param {BlockedOn[]} causes */
function formatReasons(causes) {
  return [...new Set(causes.map(({ reason }) => reason.replaceAll("_", " ")))].join(", ") || "–";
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
function createAlerts(tone, messages) {
  const omittedCount = messages.length - MAX_ALERTS;
  const texts =
    omittedCount > 0 ? [...messages.slice(0, MAX_ALERTS), `…and ${formatCount(omittedCount)} more`] : messages;
  return texts.map((text) => createElement(`p.alert.${tone}`, text));
}

/** Shows `status` at the top of the page. @param {Status} status */
export function renderHealth(status) {
  setContent("redundancy", createBadge(status.redundancy, `redundancy: ${status.redundancy}`));
  const causes = status.blocked_on.toSorted((first, second) => second.duration_ms - first.duration_ms);
  const isLoading = status.complete_epoch === null && status.open_epoch === 0;
  setContent("alerts", [
    ...createAlerts(
      "down",
      status.has_quorum ? [] : [`Node ${status.node} cannot reach a quorum. This page may be out of date.`],
    ),
    ...createAlerts(
      "info",
      isLoading ? ["Epoch 0 is open for the initial load. Results appear once it is sealed."] : [],
    ),
    ...createAlerts("blocking", causes.map(describeCause)),
  ]);
}

/** @param {WorkerGroup} group @param {Status} status */
function describeGroup({ name, first_worker, worker_count, copy_count }, status) {
  const lastWorker = first_worker + worker_count - 1;
  /** @param {number | null} worker */
  const isMember = (worker) => worker !== null && worker >= first_worker && worker <= lastWorker;
  const instanceNodes = status.nodes
    .filter((node) => node.state !== "down")
    .flatMap((node) => [...node.workers, ...node.worker_copies].filter(isMember).map(() => node.id));
  return [
    name,
    worker_count === 1 ? String(first_worker) : `${first_worker}–${lastWorker}`,
    `${instanceNodes.length} of ${worker_count * copy_count}`,
    formatIds([...new Set(instanceNodes)]),
    formatReasons(status.blocked_on.filter(({ worker }) => isMember(worker))),
  ];
}

/** Lists the worker groups, unless there is only one, with one copy. @param {Status} status */
function renderWorkerGroups(status) {
  const groups = status.worker_groups;
  const isShown = groups.length > 1 || groups.some((group) => group.copy_count > 1);
  const rows = groups.map((group) => describeGroup(group, status));
  setContent("worker-groups", isShown ? createTable(["Group", "Workers", "Instances", "Nodes", "Delay"], rows) : []);
}

/** Draws a cell for every node, and a table row for the most urgent ones that match the filter. @param {Status} status */
export function renderNodes(status) {
  renderWorkerGroups(status);
  const causesByNode = Map.groupBy(status.blocked_on, (cause) => cause.node);
  const entries = status.nodes.map((node) => {
    const causes = causesByNode.get(node.id) ?? [];
    return { node, causes, condition: getCondition(node, causes) };
  });
  setContent(
    "node-grid",
    entries.map(({ node, condition }) =>
      createElement(`button.${condition}`, [], {
        value: node.id,
        title: `Node ${node.id}: ${condition}`,
        tabindex: -1,
      }),
    ),
  );

  entries.sort((first, second) => CONDITIONS.indexOf(first.condition) - CONDITIONS.indexOf(second.condition));
  const groups = [...Map.groupBy(entries, (entry) => entry.condition)];
  setContent(
    "node-counts",
    groups.map(([condition, group]) => createBadge(condition, `${formatCount(group.length)} ${condition}`)),
  );

  const filter = filterInput.value.trim().toLowerCase();
  const matches = entries.filter(({ node, condition }) =>
    /^\d+$/.test(filter)
      ? node.id === Number(filter)
      : `${node.http_address} ${condition}`.toLowerCase().includes(filter),
  );
  const rows = matches
    .slice(0, MAX_TABLE_ROWS)
    .map(({ node, causes, condition }) => [
      String(node.id),
      createBadge(condition, condition),
      createElement("span.id", node.http_address),
      formatIds(node.workers),
      formatIds(node.worker_copies),
      formatIds(node.partitions) + (node.is_metadata_replica ? " + metadata" : ""),
      node.restored_bytes === 0 ? "–" : `${(node.restored_bytes / 2 ** 20).toFixed(1)} MiB`,
      formatReasons(causes),
      node.version ?? "–",
    ]);
  const headings = ["Node", "State", "Address", "Workers", "Copies", "Log replicas", "Restored", "Delay", "Version"];
  setContent("nodes", [
    ...createAlerts("degraded", status.redundancy_issues),
    createTable(headings, rows),
    createElement(
      "p.hint",
      rows.length < entries.length
        ? `Showing ${rows.length} of ${formatCount(entries.length)} nodes, the most urgent first.`
        : [],
    ),
  ]);
}
