// The selected epoch and subject. They live in the URL's fragment, so that a view can be shared.

import { createElement } from "./dom.js";

const SUBJECT_KINDS = /** @type {const} */ (["account", "community", "sizes"]);

/**
 * @typedef {object} Selection
 * @property {string | null} epoch Null follows the latest.
 * @property {{ kind: typeof SUBJECT_KINDS[number], value: string }} [subject] What the details panel shows.
 */

/** @returns {Selection} */
export function readSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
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
  history.pushState(null, "", createFragment(change));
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

/** @param {string} account */
export function createAccountLink(account) {
  return createElement("a.id", account, { href: createFragment({ subject: { kind: "account", value: account } }) });
}

/** @param {string} community */
export function createCommunityLink(community) {
  return createElement("a.id", community, {
    href: createFragment({ subject: { kind: "community", value: community } }),
  });
}
