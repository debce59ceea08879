// The named results of a user's job.

import { createResultLabel, createTable, getElement, setContent } from "./dom.js";
import { formatCount } from "./format.js";

/** @param {Summary | undefined} summary */
export function renderNamedResults(summary) {
  getElement("results-panel", HTMLElement).hidden = !summary?.results;
  if (!summary?.results) return;
  setContent("results-label", createResultLabel(summary));
  const rows = Object.entries(summary.results).map(([name, { row_count, digest }]) => [
    name,
    formatCount(row_count),
    digest,
  ]);
  setContent("results", createTable(["Result", "Rows", "Digest"], rows));
}
