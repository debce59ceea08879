// The panel that shows the selected subject, such as an account, a community or a group.

import { ACCOUNT_VIEW } from "./account.js";
import { RequestSlot, pollJson, sleep } from "./api.js";
import { COMMUNITY_LIST_VIEW, COMMUNITY_VIEW } from "./communities.js";
import { createElement, createPlaceholder, getElement, setContent } from "./dom.js";
import { formatError } from "./format.js";
import { GROUP_VIEW } from "./groups.js";
import { getEpochPath, readSelection, setDraftSubject, updateSelection } from "./selection.js";
import { CLOSEST_VIEW, PATH_VIEW } from "./traversals.js";

/** @typedef {import("./selection.js").Selection} Selection */
/**
 * @typedef {object} View
 * @property {string} title
 * @property {(value: string) => string} getPath Returns the first request below the epoch, or throws for an invalid `value`.
 * @property {(value: string) => RequestInit} [getRequest] Returns its method and body.
 * @property {(reply: any, context: ViewContext) => import("./dom.js").Child[]} createContent
 */
/** @typedef {{ value: string, isLatest: boolean, signal: AbortSignal }} ViewContext */

const EPOCH_DEBOUNCE_MS = 500;
const STALE_AGE_MS = 3000;
const MIN_VISIBLE_HEIGHT = 120;
const VIEWS = {
  account: ACCOUNT_VIEW,
  community: COMMUNITY_VIEW,
  sizes: COMMUNITY_LIST_VIEW,
  group: GROUP_VIEW,
  closest: CLOSEST_VIEW,
  path: PATH_VIEW,
};

const container = getElement("details", HTMLElement);
const accountInput = getElement("account-input", HTMLInputElement);
const sizeInputs = ["min-size-input", "max-size-input"].map((id) => getElement(id, HTMLInputElement));
const selections = new RequestSlot();
/** The first request of a view. It outlives its selection, so that the end of its rebuild is known. */
const firstRequests = new RequestSlot();

/** @type {Selection | undefined} */
let previousSelection;
let isRebuilding = false;
/** Present if the panel shows the epoch that was the latest at `loadTime`. @type {{ epoch: number, loadTime: number } | undefined} */
let liveDetails;

/** The panel is not refreshed, which would reset its lists, so it says when it is outdated. @param {number} latestEpoch */
export function renderDetailsAge(latestEpoch) {
  const { epoch, loadTime } = liveDetails ?? { epoch: Infinity, loadTime: 0 };
  container.classList.toggle("stale", epoch < latestEpoch && performance.now() - loadTime > STALE_AGE_MS);
}

/** Returns the typed account. The field is empty beside any other subject, which a submission then refreshes. @returns {Selection["subject"]} */
function readAccountForm() {
  const [value, { subject }] = [accountInput.value.trim(), readSelection()];
  return value || subject?.kind === "account" ? { kind: "account", value } : subject;
}

export function bindDetailsForms() {
  bindForm("account-form", readAccountForm);
  bindForm("sizes-form", () => ({ kind: "sizes", value: sizeInputs.map((input) => input.value.trim()).join("-") }));
}

/** @param {string} formId @param {() => Selection["subject"]} readSubject */
function bindForm(formId, readSubject) {
  const form = getElement(formId, HTMLFormElement);
  form.addEventListener("input", () => setDraftSubject(readSubject()));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    updateSelection({ subject: readSubject() });
  });
}

/** @param {Selection} selection */
export async function loadDetails(selection) {
  const { epoch, subject } = selection;
  const signal = selections.renew();
  const isSameSubject = JSON.stringify(subject) === JSON.stringify(previousSelection?.subject);
  const isEpochStep = isSameSubject && epoch !== null && epoch !== previousSelection?.epoch;
  previousSelection = selection;
  liveDetails = undefined;
  container.classList.remove("stale");
  fillForms(subject);
  // The link that was activated is about to be removed.
  if (container.contains(document.activeElement)) container.focus();
  container.replaceChildren(createPlaceholder(subject ? "Loading…" : "Enter an account id, or click any id."));
  if (!isSameSubject) showSubject(subject);

  // The cluster cannot cancel a rebuild, so steps through the history request one at a time.
  if (isEpochStep) {
    do await sleep(EPOCH_DEBOUNCE_MS);
    while (isRebuilding && !signal.aborted);
    if (signal.aborted) return;
  }
  const requestSignal = firstRequests.renew();
  isRebuilding = false;
  if (!subject) return;
  const { kind, value } = subject;
  try {
    const path = `${getEpochPath(epoch)}/${VIEWS[kind].getPath(value)}`;
    /** @param {string} message @param {boolean} isRebuild */
    const showRetry = (message, isRebuild) => {
      isRebuilding = isRebuild;
      const prefix = signal.aborted ? "The selected epoch waits for another. " : "";
      container.replaceChildren(createPlaceholder(prefix + message));
    };
    const reply = await pollJson(path, requestSignal, showRetry, VIEWS[kind].getRequest?.(value));
    signal.throwIfAborted();
    if (readSelection().epoch === null) liveDetails = { epoch: reply.epoch, loadTime: performance.now() };
    container.replaceChildren(...VIEWS[kind].createContent(reply, { value, isLatest: epoch === null, signal }));
  } catch (error) {
    if (!signal.aborted) container.replaceChildren(createElement("p.error", formatError(error)));
  } finally {
    if (!requestSignal.aborted) isRebuilding = false;
  }
}

/** Shows `subject` in the forms, so that no values appear under another id. @param {Selection["subject"]} subject */
function fillForms(subject) {
  setDraftSubject(undefined);
  accountInput.value = subject?.kind === "account" ? subject.value : "";
  if (subject?.kind === "sizes")
    sizeInputs.forEach((input, index) => (input.value = subject.value.split("-")[index] ?? ""));
}

/** Updates the title, and scrolls to the panel. @param {Selection["subject"]} subject */
function showSubject(subject) {
  setContent("details-title", VIEWS[subject?.kind ?? "account"].title);
  // Scrolling moves another link under the pointer, so a panel that is partly visible stays.
  const { top } = container.getBoundingClientRect();
  const isVisible = top >= 0 && top + MIN_VISIBLE_HEIGHT <= innerHeight;
  if (subject && !isVisible) getElement("details-panel", HTMLElement).scrollIntoView({ block: "nearest" });
}
