// The controls that select a past epoch, by slider, number or time.

import { ApiError, RequestSlot, getNodeTime, pollJson } from "./api.js";
import { getElement, setContent } from "./dom.js";
import { formatError, formatLocalTime } from "./format.js";
import { getEpochPath, readSelection, updateSelection } from "./selection.js";

const slider = getElement("epoch-slider", HTMLInputElement);
const epochInput = getElement("epoch-input", HTMLInputElement);
const timeInput = getElement("time-input", HTMLInputElement);
const latestButton = getElement("follow-latest", HTMLButtonElement);

function submitEpochInput() {
  const epoch = epochInput.value.trim() || null;
  if (epoch !== readSelection().epoch) updateSelection({ epoch });
}

export class Timeline {
  isFollowingLatest = true;
  /** The selected past epoch, or the epoch shown before while it loads. @type {Summary | undefined} */
  summary;

  #requests = new RequestSlot();
  #timeRequests = new RequestSlot();
  #onChange;
  #message = "";
  /** The time at which `#message` stops being true. */
  #messageExpiry = Infinity;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    // Dragging loads only summaries. The details, which may need a rebuild, wait for the release.
    slider.addEventListener("input", () => this.loadEpoch(slider.value));
    slider.addEventListener("change", () => updateSelection({ epoch: slider.value }));
    // A release at the starting position fires no `change`. Any other has fired it before the timeout.
    slider.addEventListener("pointerup", () => setTimeout(() => this.loadEpoch(readSelection().epoch)));
    epochInput.addEventListener("change", submitEpochInput);
    // The field of a live page already has the latest epoch, so entering that epoch fires no `change`.
    epochInput.addEventListener("keydown", ({ key }) => key === "Enter" && submitEpochInput());
    latestButton.addEventListener("click", () => updateSelection({ epoch: null }));
    timeInput.addEventListener("change", () => timeInput.value && this.#selectTime(timeInput.value));
  }

  /** @param {string | null} epoch Null follows the latest epoch. */
  async loadEpoch(epoch) {
    const signal = this.#requests.renew();
    this.#timeRequests.renew();
    this.isFollowingLatest = epoch === null;
    if (epoch === null) {
      // A field with the focus is not updated.
      for (const input of [epochInput, timeInput]) input.blur();
      return this.#showSummary(undefined);
    }
    epochInput.value = epoch;
    try {
      this.#showSummary(await pollJson(getEpochPath(epoch), signal, (cause) => this.#showSummary(undefined, cause)));
    } catch (error) {
      if (!signal.aborted) this.#showSummary(undefined, formatError(error));
    }
  }

  /** Selects the last epoch sealed by `localTime`. Without one, the selection stays. @param {string} localTime */
  async #selectTime(localTime) {
    const signal = this.#timeRequests.renew();
    const [time, label] = [Date.parse(localTime), localTime.replace("T", " ")];
    if (time > getNodeTime()) return this.#showMessage(`${label} is in the future.`, time);
    try {
      // The control has no fractions, so it stands for the end of its second.
      const path = `epochs?at=${new Date(time + 999).toISOString()}`;
      const { epoch } = await pollJson(path, signal, (cause) => this.#showMessage(cause));
      updateSelection({ epoch: String(epoch) });
    } catch (error) {
      const isTooEarly = error instanceof ApiError && error.code === "not_found";
      if (!signal.aborted) this.#showMessage(isTooEarly ? `${label} is before the oldest epoch.` : formatError(error));
    }
  }

  /** @param {Summary | undefined} summary */
  #showSummary(summary, message = "") {
    this.summary = summary;
    this.#showMessage(message);
  }

  /** @param {string} message */
  #showMessage(message, expiry = Infinity) {
    this.#message = message;
    this.#messageExpiry = expiry;
    this.#onChange();
  }

  /** @param {Summary | undefined} summary The one shown. @param {number} oldestEpoch @param {number} latestEpoch */
  render(summary, oldestEpoch, latestEpoch) {
    this.summary = summary;
    if (getNodeTime() >= this.#messageExpiry) this.#message = "";
    setContent("timeline-message", this.#message || []);
    latestButton.disabled = this.isFollowingLatest && !this.#message;
    if (!slider.matches(":active")) {
      slider.min = String(oldestEpoch);
      slider.max = String(latestEpoch);
      if (summary && (this.isFollowingLatest || document.activeElement !== slider))
        slider.value = String(summary.epoch);
    }
    if (!summary) return;
    if (this.isFollowingLatest && document.activeElement !== epochInput) epochInput.value = String(summary.epoch);
    if (document.activeElement !== timeInput) timeInput.value = formatLocalTime(summary.sealed_at);
  }
}
