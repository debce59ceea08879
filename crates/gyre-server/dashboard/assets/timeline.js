// The controls that select a past epoch, by slider, number or time.

import { RequestSlot, fetchJson } from "./api.js";
import { getElement, setContent } from "./dom.js";
import { formatError, formatLocalTime } from "./format.js";
import { getEpochPath, updateSelection } from "./selection.js";

const slider = getElement("epoch-slider", HTMLInputElement);
const epochInput = getElement("epoch-input", HTMLInputElement);
const timeInput = getElement("time-input", HTMLInputElement);
const latestButton = getElement("follow-latest", HTMLButtonElement);

export class Timeline {
  isFollowingLatest = true;
  /** The selected past epoch. @type {Summary | undefined} */
  summary;

  #requests = new RequestSlot();
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    // Dragging loads only summaries. The account, which may need a rebuild, waits for the release.
    slider.addEventListener("input", () => this.loadEpoch(slider.value));
    slider.addEventListener("change", () => updateSelection({ epoch: slider.value }));
    epochInput.addEventListener("change", () => updateSelection({ epoch: epochInput.value.trim() }));
    latestButton.addEventListener("click", () => updateSelection({ epoch: null }));
    timeInput.addEventListener("change", async () => {
      if (!timeInput.value) return;
      // The control has no fractions, so it stands for the end of its second.
      const time = new Date(new Date(timeInput.value).getTime() + 999).toISOString();
      const summary = await this.#loadSummary(() => `epochs?at=${encodeURIComponent(time)}&allow_stale=true`);
      if (summary) updateSelection({ epoch: String(summary.epoch) });
    });
  }

  /** @param {string | null} epoch Null follows the latest epoch. */
  async loadEpoch(epoch) {
    if (epoch !== null) return void (await this.#loadSummary(() => `${getEpochPath(epoch)}?allow_stale=true`));
    this.#requests.renew();
    this.isFollowingLatest = true;
    setContent("timeline-message", []);
    this.#onChange();
  }

  /** Shows the summary or the error. @param {() => string} getPath May throw for invalid input. */
  async #loadSummary(getPath) {
    const signal = this.#requests.renew();
    this.isFollowingLatest = false;
    try {
      this.summary = await fetchJson(getPath(), signal);
      setContent("timeline-message", []);
    } catch (error) {
      if (signal.aborted) return undefined;
      this.summary = undefined;
      setContent("timeline-message", formatError(error));
    }
    this.#onChange();
    return this.summary;
  }

  /** @param {Summary | undefined} summary The one shown. @param {number} oldestEpoch @param {number} latestEpoch */
  render(summary, oldestEpoch, latestEpoch) {
    latestButton.disabled = this.isFollowingLatest;
    if (!slider.matches(":active")) {
      slider.min = String(oldestEpoch);
      slider.max = String(latestEpoch);
      if (summary && (this.isFollowingLatest || document.activeElement !== slider))
        slider.value = String(summary.epoch);
    }
    if (!summary) return;
    if (document.activeElement !== epochInput) epochInput.value = String(summary.epoch);
    if (document.activeElement !== timeInput) timeInput.value = formatLocalTime(summary.sealed_at);
  }
}
