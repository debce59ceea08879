// The progress of recent epochs through the two loops: a row per epoch and a cell per iteration.

import { roundUpScale } from "./charts.js";
import { createElement, setContent } from "./dom.js";
import { PROGRESS_EPOCH_COUNT } from "./feed.js";
import { formatDuration } from "./format.js";

/** @typedef {import("./feed.js").EpochProgress} EpochProgress */
/** @typedef {import("./feed.js").Sample} Sample */

/** The rows above the latest complete epoch. A fixed number keeps the view from jumping. */
const PENDING_ROW_COUNT = 4;
const MIN_COMMUNITY_CELL_COUNT = 12;

/**
 * @param {import("./feed.js").Feed} feed
 * @param {number} openEpoch The open epoch of the last status, which may lag behind `feed`.
 * @param {number} rankIterationCount
 */
export function renderFrontier(feed, openEpoch, rankIterationCount) {
  const completeEpoch = feed.latest?.epoch ?? -1;
  const allProgress = [...feed.progress.values()];
  const timeScale = roundUpScale(Math.max(0, ...allProgress.map((progress) => getLag(progress) ?? 0)));
  const rankCellCount = rankIterationCount + 1;
  const communityCellCount = Math.max(
    MIN_COMMUNITY_CELL_COUNT,
    ...allProgress.map(({ communities }) => (communities.at(-1)?.iteration ?? 0) + 1),
  );

  const headings = [
    "Epoch",
    `Rank, iterations 0–${rankIterationCount}`,
    `Communities, 0–${communityCellCount - 1}`,
    "",
  ];
  const rows = [
    createElement(
      "div.frontier-row.hint",
      headings.map((text) => createElement("span", text)),
    ),
  ];
  const firstEpoch = completeEpoch + PENDING_ROW_COUNT;
  for (let epoch = firstEpoch; epoch > Math.max(-1, firstEpoch - PROGRESS_EPOCH_COUNT); epoch--) {
    const progress = feed.progress.get(epoch) ?? { rank: [], communities: [] };
    const { rank, communities, sealTime = 0, completionTime = 0 } = progress;
    const isComplete = epoch <= completeEpoch;
    const rankSamples = isComplete ? [...rank, { iteration: rankIterationCount, time: completionTime }] : rank;
    /** @param {Sample} sample */
    const getAge = (sample) => Math.min(1, Math.max(0, (sample.time - sealTime) / timeScale));
    const { tone, text } = describeEpoch(progress, isComplete, epoch < openEpoch);
    rows.push(
      createElement(`div.frontier-row.${tone}`, [
        createElement("span", String(epoch)),
        createTrack(rankSamples, rankCellCount, getAge),
        createTrack(communities, communityCellCount, getAge),
        createElement("span", text),
      ]),
    );
  }
  setContent("frontier", rows);
  setContent("frontier-scale", formatDuration(timeScale));
}

/** @param {EpochProgress} progress */
function getLag({ sealTime, completionTime }) {
  return sealTime === undefined || completionTime === undefined ? undefined : completionTime - sealTime;
}

/** @param {EpochProgress} progress @param {boolean} isComplete @param {boolean} isSealed */
function describeEpoch(progress, isComplete, isSealed) {
  const lag = getLag(progress);
  if (isComplete)
    return { tone: "complete", text: lag === undefined ? "complete" : `complete, ${formatDuration(lag)}` };
  const iterations = [progress.rank, progress.communities].map((samples) => samples.at(-1)?.iteration ?? "–");
  if (progress.rank.length + progress.communities.length > 0)
    return { tone: "provisional", text: `iteration ${iterations.join(" / ")}` };
  return { tone: "pending", text: isSealed ? "sealed" : "" };
}

/**
 * Creates one loop's cells. The iterations between two samples get the time of the later one.
 * @param {Sample[]} samples
 * @param {number} cellCount
 * @param {(sample: Sample) => number} getAge From 0 to 1.
 */
function createTrack(samples, cellCount, getAge) {
  const segments = samples.map((sample, index) =>
    createElement("span", [], {
      "--length": Math.max(0, sample.iteration - (samples[index - 1]?.iteration ?? -1)),
      "--age": `${Math.round(100 * getAge(sample))}%`,
    }),
  );
  return createElement("div.track", segments, { "--cells": cellCount });
}
