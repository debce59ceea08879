// The freshness, throughput and graph panels.

import { createTimeChart } from "./charts.js";
import { createFacts, createResultLabel, setContent } from "./dom.js";
import { formatDuration, formatLocalTime, formatShortCount } from "./format.js";

/** @param {import("./feed.js").Feed} feed @param {number} now */
export function renderCharts(feed, now) {
  setContent(
    "freshness",
    createTimeChart({
      tone: "complete",
      reading: feed.getFreshness(now),
      unit: "",
      points: feed.freshness,
      now,
      formatValue: formatDuration,
    }),
  );
  setContent(
    "throughput",
    createTimeChart({
      tone: "info",
      reading: feed.getThroughput(now),
      unit: "events/s",
      points: feed.throughput,
      now,
      formatValue: formatShortCount,
    }),
  );
}

/** @param {Summary | undefined} summary */
export function renderGraph(summary) {
  setContent("graph-label", summary ? createResultLabel(summary) : []);
  if (!summary) return setContent("graph", []);
  const [date, time] = formatLocalTime(summary.sealed_at).split("T");
  setContent(
    "graph",
    createFacts({
      Edges: formatShortCount(summary.edge_count),
      Accounts: formatShortCount(summary.account_count),
      Communities: formatShortCount(summary.community_count),
      "Events in epoch": formatShortCount(summary.event_count),
      "Sealed on": date,
      "Sealed at": time,
    }),
  );
}
