// The top ranks of a complete epoch, next to the estimates of an epoch in flight.

import { createSparkline } from "./charts.js";
import {
  createBadge,
  createElement,
  createOmissionHints,
  createPlaceholder,
  createResultLabel,
  createTable,
  getElement,
  getLockedRowIds,
  setContent,
} from "./dom.js";
import { formatRank } from "./format.js";
import { createAccountLink } from "./selection.js";

/** `top_k` may be 1,000, which is too many rows to redraw several times a second. */
export const MAX_RESULT_ROWS = 50;

/** @param {Summary | RankEstimate | undefined} result */
function indexRanks(result) {
  return new Map(result?.top_ranks.slice(0, MAX_RESULT_ROWS).map((row) => [row.account, row.rank]));
}

/**
 * @param {Summary | undefined} summary
 * @param {import("./feed.js").Feed | undefined} feed Absent for a past epoch.
 */
export function renderRanks(summary, feed) {
  const estimate = feed?.getRankEstimate();
  const [ranks, estimatedRanks] = [indexRanks(summary), indexRanks(estimate)];
  const rankedAccounts = [...ranks.keys()];
  const lockedAccounts = feed && getLockedRowIds("ranks");
  const accounts = lockedAccounts ?? [...new Set([...rankedAccounts, ...estimatedRanks.keys()])];
  getElement("ranks-lock", HTMLElement).hidden = !lockedAccounts;
  if (accounts.length === 0) {
    return setContent(
      "ranks",
      createPlaceholder(summary ? "No account has a rank. Add a seed with an add_seed event." : "No results."),
    );
  }
  const history = (feed?.rankHistory ?? []).map((result) => ({ status: result?.status, ranks: indexRanks(result) }));
  const maxRank = Math.max(...ranks.values());
  const rows = accounts.map((account) => {
    const [rank, estimatedRank] = [ranks.get(account), estimatedRanks.get(account)];
    const values = history.map(({ status, ranks }) => ({ status, value: ranks.get(account) }));
    return [
      createElement("span.hint", rank === undefined ? "" : String(rankedAccounts.indexOf(account) + 1)),
      createAccountLink(account),
      rank === undefined
        ? createElement("span.hint", "not in the list")
        : [formatRank(rank), createElement("span.bar", [], { "--length": `${(100 * rank) / maxRank}%` })],
      estimatedRank === undefined ? "" : formatEstimate(estimatedRank, rank),
      feed ? createSparkline(values) : "",
    ];
  });
  const estimateLabel = estimate ? createResultLabel(estimate) : createBadge("none", "no estimate in flight");
  const headings = [
    "",
    "Account",
    summary ? createResultLabel(summary) : "",
    feed ? estimateLabel : "",
    feed ? "Trend" : "",
  ];
  setContent("ranks", [createTable(headings, rows), ...createOmissionHints(summary?.top_ranks, MAX_RESULT_ROWS)]);
}

/** @param {number} estimatedRank @param {number | undefined} completeRank */
function formatEstimate(estimatedRank, completeRank) {
  const change = completeRank === undefined ? undefined : 100 * (estimatedRank / completeRank - 1);
  const note =
    change === undefined ? "new in the list" : `${change <= -0.0005 ? "−" : "+"}${Math.abs(change).toFixed(3)}%`;
  return [createElement("span.estimate", formatRank(estimatedRank)), createElement("span.hint", ` (${note})`)];
}
