// The recent results of the subscription, in bounded memory.

/**
 * @typedef {object} Point
 * @property {number} time
 * @property {number} value
 * @property {number} segmentIndex Data is missing between two points that differ in it.
 */
/** @typedef {{ iteration: number, time: number }} Sample */
/** @typedef {{ rank: Sample[], communities: Sample[], sealTime?: number, completionTime?: number }} EpochProgress */

export const CHART_DURATION_MS = 60_000;
export const PROGRESS_EPOCH_COUNT = 16;
const RANK_HISTORY_LENGTH = 30;

/** Returns the time without a new value after which a series with `period` has stopped. @param {number} period */
function getStallTimeout(period) {
  return 2 * period + 3000;
}

export class Feed {
  /** @type {Summary | undefined} */
  latest;
  /** The peak age of the latest epoch in each second. @type {Point[]} */
  freshness = [];
  /** Events per second, by seal time. @type {Point[]} */
  throughput = [];
  /** @type {Map<number, EpochProgress>} */
  progress = new Map();
  /** The most recent lists of top ranks, oldest first. Undefined stands for missed epochs. @type {(Summary | RankEstimate | undefined)[]} */
  rankHistory = [];

  /** The newest estimate of each epoch after `latest`. @type {Map<number, RankEstimate>} */
  #rankEstimates = new Map();
  /** Whether `latest` came from the current subscription. */
  #isCurrent = false;
  #segmentIndex = 0;
  /** Each stall interrupts the throughput, but not the freshness. */
  #stallCount = 0;
  /** The time between the last two seals. */
  #sealInterval = Infinity;
  #latestArrivalTime = 0;
  #windowStart = 0;
  #windowEventCount = 0;

  /** @param {Summary | Estimate} result @param {number} now */
  addResult(result, now) {
    if (result.status === "provisional") this.#addEstimate(result, now);
    else {
      if (result.epoch > (this.latest?.epoch ?? -1)) this.#addSummary(result, now);
      this.#isCurrent = true;
    }
  }

  /** Notes that a subscription begins, so that the time without one is not taken for a delay. */
  markGap() {
    this.#isCurrent = false;
    this.#segmentIndex++;
  }

  /** Returns the newest estimate of the oldest epoch in flight. */
  getRankEstimate() {
    return this.#rankEstimates.get(Math.min(...this.#rankEstimates.keys()));
  }

  /** Returns the time since the latest complete epoch was sealed. @param {number} now */
  getFreshness(now) {
    return this.#isCurrent && this.latest ? Math.max(0, now - Date.parse(this.latest.sealed_at)) : undefined;
  }

  /** Returns the last event rate, unless it is too old to describe the present. @param {number} now */
  getThroughput(now) {
    const last = this.throughput.at(-1);
    const period = last ? last.time - (this.throughput.at(-2)?.time ?? last.time) : 0;
    return last && now - last.time < getStallTimeout(period) ? last.value : undefined;
  }

  /** Records the current freshness, which keeps growing while no epoch completes. @param {number} now */
  sampleFreshness(now) {
    const value = this.getFreshness(now);
    if (value === undefined) return;
    const last = this.freshness.at(-1);
    const segmentIndex = this.#segmentIndex;
    if (last?.segmentIndex === segmentIndex && now - last.time < 1000) last.value = Math.max(last.value, value);
    else appendPoint(this.freshness, { time: now, value, segmentIndex });
  }

  /** @param {Summary} summary @param {number} now */
  #addSummary(summary, now) {
    const sealTime = Date.parse(summary.sealed_at);
    // After a gap, neither the event count nor the time of completion is known.
    if (this.#isCurrent && summary.epoch - 1 === this.latest?.epoch) {
      this.sampleFreshness(now);
      Object.assign(this.#getProgress(summary.epoch), { sealTime, completionTime: Math.max(now, sealTime) });
      this.#addThroughput(summary.event_count, sealTime, sealTime - Date.parse(this.latest.sealed_at), now);
    } else this.#startWindow(sealTime);
    this.#latestArrivalTime = now;

    if (this.latest && summary.epoch > this.latest.epoch + 1) {
      this.#segmentIndex++;
      this.#addRanks(undefined);
    }
    this.latest = summary;
    this.#addRanks(summary);
    for (const epoch of this.#rankEstimates.keys()) {
      if (epoch <= summary.epoch) this.#rankEstimates.delete(epoch);
    }
    for (const epoch of this.progress.keys()) {
      if (epoch <= summary.epoch - PROGRESS_EPOCH_COUNT) this.progress.delete(epoch);
    }
  }

  /**
   * Counts the events of the next epoch, unless it was sealed during a stall of the seals or of the results.
   * @param {number} eventCount
   * @param {number} sealTime
   * @param {number} sealInterval The time since the previous seal.
   * @param {number} now
   */
  #addThroughput(eventCount, sealTime, sealInterval, now) {
    const stallTimeout = getStallTimeout(this.#sealInterval);
    const isResultLate = now - this.#latestArrivalTime > stallTimeout;
    this.#sealInterval = sealInterval;
    if (isResultLate || sealInterval > stallTimeout) {
      this.#stallCount++;
      this.#startWindow(isResultLate ? Math.max(now, sealTime) : sealTime);
    }
    const duration = sealTime - this.#windowStart;
    if (duration > 0) this.#windowEventCount += eventCount;
    if (duration < 1000) return;
    const value = (1000 * this.#windowEventCount) / duration;
    appendPoint(this.throughput, { time: sealTime, value, segmentIndex: this.#segmentIndex + this.#stallCount });
    this.#startWindow(sealTime);
  }

  /** @param {Estimate} estimate @param {number} now */
  #addEstimate(estimate, now) {
    // After a reconnection, a node that lags can still sample an epoch that is complete.
    if (estimate.epoch <= (this.latest?.epoch ?? -1)) return;
    const samples = this.#getProgress(estimate.epoch)[estimate.result];
    if (estimate.iteration <= (samples.at(-1)?.iteration ?? -1)) return;
    samples.push({ iteration: estimate.iteration, time: now });
    if (estimate.result !== "rank") return;
    this.#rankEstimates.set(estimate.epoch, estimate);
    if (estimate === this.getRankEstimate()) this.#addRanks(estimate);
  }

  /** @param {Summary | RankEstimate | undefined} result */
  #addRanks(result) {
    if (this.rankHistory.push(result) > RANK_HISTORY_LENGTH) this.rankHistory.shift();
  }

  /** @param {number} time */
  #startWindow(time) {
    this.#windowStart = time;
    this.#windowEventCount = 0;
  }

  /** @param {number} epoch */
  #getProgress(epoch) {
    const progress = this.progress.get(epoch) ?? { rank: [], communities: [] };
    this.progress.set(epoch, progress);
    return progress;
  }
}

/** @param {Point[]} points @param {Point} point */
function appendPoint(points, point) {
  points.push(point);
  while (points[0].time < point.time - CHART_DURATION_MS) points.shift();
}
