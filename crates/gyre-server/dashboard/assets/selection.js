// The selected epoch and account. They live in the URL's fragment, so that a view can be shared.

import { createElement } from "./dom.js";

/** @typedef {{ epoch: string | null, account: string | null }} Selection A null epoch follows the latest. */

/** @returns {Selection} */
export function readSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { epoch: parameters.get("epoch"), account: parameters.get("account") };
}

/** Returns the fragment of the current selection with `change` applied. @param {Partial<Selection>} change */
function createFragment(change) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries({ ...readSelection(), ...change })) {
    if (value) parameters.set(name, value);
  }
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
  return createElement("a.id", account, { href: createFragment({ account }) });
}
