// The selected epoch and subject. They live in the URL's fragment, so that a view can be shared.

import { createElement } from "./dom.js";

const SUBJECT_KINDS = /** @type {const} */ (["account", "community", "sizes", "group", "closest", "path"]);

/**
 * @typedef {object} Selection
 * @property {string | null} epoch Null follows the latest.
 * @property {{ kind: typeof SUBJECT_KINDS[number], value: string }} [subject] What the details panel shows.
 */

/** @type {Selection["subject"]} */
let draftSubject;

/** Sets a `subject` that is entered but not submitted. The next `updateSelection` submits it. @param {Selection["subject"]} subject */
export function setDraftSubject(subject) {
  draftSubject = subject;
}

/** @returns {Selection} */
export function readSelection(fragment = location.hash) {
  const parameters = new URLSearchParams(fragment.slice(1));
  const subjects = SUBJECT_KINDS.map((kind) => ({ kind, value: parameters.get(kind) ?? "" }));
  return { epoch: parameters.get("epoch"), subject: subjects.find(({ value }) => value) };
}

/** Returns the fragment of the current selection with `change` applied. @param {Partial<Selection>} change */
function createFragment(change) {
  const { epoch, subject } = { ...readSelection(), ...change };
  const parameters = new URLSearchParams();
  if (epoch) parameters.set("epoch", epoch);
  if (subject?.value) parameters.set(subject.kind, subject.value);
  return `#${parameters}`;
}

/** Applies `change`, and reloads the views even if the selection stays the same. @param {Partial<Selection>} change */
export function updateSelection(change) {
  const fragment = createFragment({ subject: draftSubject ?? readSelection().subject, ...change });
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Returns `text`, or throws unless it is a u64. @param {string} name @param {string} text */
export function validateInteger(name, text) {
  if (/^\d+$/.test(text) && BigInt(text) < 2n ** 64n) return text;
  throw new RangeError(`${name} must be an unsigned 64-bit integer, got ${JSON.stringify(text)}`);
}

/** Returns the API path of the summary of `epoch`. @param {string | null} epoch */
export function getEpochPath(epoch) {
  return `epochs/${epoch === null ? "latest" : validateInteger("epoch", epoch)}`;
}

/** @param {typeof SUBJECT_KINDS[number]} kind @param {string} value */
export function createSubjectLink(kind, value, text = value) {
  return createElement("a.id", text, { href: createFragment({ subject: { kind, value } }) });
}

/** @param {string} account */
export function createAccountLink(account) {
  return createSubjectLink("account", account);
}

/** @param {string} community */
export function createCommunityLink(community) {
  return createSubjectLink("community", community);
}

/** Returns the subject of the link that contains the target of `event`, if any. @param {Event} event */
function getLinkSubject({ target }) {
  const link = target instanceof Element ? target.closest("a.id") : null;
  return link instanceof HTMLAnchorElement ? readSelection(link.hash).subject : undefined;
}

/**
 * Makes a click select the subject that the link had at `pointerdown`, at the epoch that is selected or typed.
 * The link's `href` may have another subject by then, because rows are reused, or an outdated epoch.
 */
export function bindSubjectLinks() {
  /** @type {Selection["subject"]} */
  let pressedSubject;
  addEventListener("pointerdown", (event) => (pressedSubject = getLinkSubject(event)));
  addEventListener("mousedown", (event) => {
    // A blur would submit a typed epoch, which can move or remove the link before `click`.
    if (pressedSubject && document.activeElement instanceof HTMLInputElement) event.preventDefault();
  });
  addEventListener("click", (event) => {
    const isKeyboardClick = event.detail === 0;
    const subject = isKeyboardClick ? getLinkSubject(event) : getLinkSubject(event) && pressedSubject;
    if (!subject || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
    event.preventDefault();
    const previousFragment = location.hash;
    setDraftSubject(subject);
    // The blur of a typed epoch submits it together with the draft.
    if (document.activeElement instanceof HTMLInputElement) document.activeElement.blur();
    if (location.hash === previousFragment) updateSelection({ subject });
  });
}
