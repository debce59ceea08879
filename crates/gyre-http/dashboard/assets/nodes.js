// The cluster's members and worker groups.

import { createBadge, createElement, createTable, getElement, setContent } from "./dom.js";
import { formatCount, formatIds } from "./format.js";
import { createAlerts, isStoppedAfterDrain } from "./health.js";

const MAX_TABLE_ROWS = 12;
const RECOVERY_REASONS = new Set(["restoring", "replaying"]);

/** The conditions of a node, most urgent first. */
const CONDITIONS = [
  "unreachable",
  "unknown",
  "down",
  "recovering",
  "slow",
  "blocking",
  "draining",
  "drained",
  "stopped",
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
  if (isStoppedAfterDrain(node, causes)) return "stopped";
  if (node.state !== "up") return node.state;
  if (causes.some(({ reason }) => RECOVERY_REASONS.has(reason))) return "recovering";
  if (causes.length > 0) return "blocking";
  return node.role === "mixed" ? "up" : node.role;
}

/** @param {BlockedOn[]} causes */
function formatReasons(causes) {
  return [...new Set(causes.map(({ reason }) => reason.replaceAll("_", " ")))].join(", ") || "–";
}

/** @param {WorkerGroup} group @param {Status} status */
function describeGroup({ name, first_worker, worker_count, copy_count }, status) {
  const lastWorker = first_worker + worker_count - 1;
  /** @param {number | null} worker */
  const isMember = (worker) => worker !== null && worker >= first_worker && worker <= lastWorker;
  const instanceNodes = status.nodes
    .filter((node) => node.state !== "down")
    .flatMap((node) => [...node.workers, ...node.worker_copies].filter(isMember).map(() => node.id));
  const causes = status.blocked_on.filter(({ worker }) => isMember(worker));
  const instanceCount = `${status.redundancy === "unknown" ? "?" : instanceNodes.length} of ${worker_count * copy_count}`;
  const isDegraded = instanceNodes.length < worker_count * copy_count;
  const cells = [
    name,
    worker_count === 1 ? String(first_worker) : `${first_worker}–${lastWorker}`,
    isDegraded ? createBadge("degraded", instanceCount) : instanceCount,
    formatIds([...new Set(instanceNodes)]),
    formatReasons(causes),
  ];
  return { cells, urgency: Number(isDegraded) + Number(causes.length > 0) };
}

/** Lists the worker groups, urgent ones first, unless there is only one, with one copy. @param {Status} status */
function renderWorkerGroups(status) {
  const groups = status.worker_groups;
  const isShown = groups.length > 1 || groups.some((group) => group.copy_count > 1);
  const rows = groups
    .map((group) => describeGroup(group, status))
    .sort((first, second) => second.urgency - first.urgency)
    .map(({ cells }) => cells);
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
      ? node.id === Number(filter) || node.http_address.endsWith(`:${filter}`)
      : `${node.http_address} ${node.zone ?? ""} ${condition}`.toLowerCase().includes(filter),
  );
  const hasZones = status.nodes.some((node) => node.zone);
  const rows = matches
    .slice(0, MAX_TABLE_ROWS)
    .map(({ node, causes, condition }) => [
      String(node.id),
      createBadge(condition, condition),
      createElement("span.id", node.http_address),
      ...(hasZones ? [node.zone ?? "–"] : []),
      formatIds(node.workers),
      formatIds(node.worker_copies),
      formatIds(node.partitions) + (node.is_metadata_replica ? " + metadata" : ""),
      node.restored_bytes === 0 ? "–" : `${(node.restored_bytes / 2 ** 20).toFixed(1)} MiB`,
      node.disk_usable_bytes === null ? "–" : `${(node.disk_usable_bytes / 2 ** 30).toFixed(1)} GiB`,
      formatReasons(causes),
      node.version ?? "–",
    ]);
  const headings = [
    "Node",
    "State",
    "Address",
    ...(hasZones ? ["Zone"] : []),
    "Workers",
    "Copies",
    "Log replicas",
    "Restored",
    "Usable disk",
    "Delay",
    "Version",
  ];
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
