// The bearer token of a cluster with credentials.

import { getElement, setContent } from "./dom.js";

const STORAGE_KEY = "gyre-token";
const dialog = getElement("token-dialog", HTMLDialogElement);

/** @returns {Record<string, string>} */
export function getAuthorizationHeaders() {
  const token = sessionStorage.getItem(STORAGE_KEY);
  return token === null ? {} : { Authorization: `Bearer ${token}` };
}

/** Asks for a token after a 401 reply. The page reloads when the user enters one. */
export function requestToken() {
  if (dialog.open) return;
  if (sessionStorage.getItem(STORAGE_KEY) !== null) setContent("token-error", "The cluster rejected that token.");
  sessionStorage.removeItem(STORAGE_KEY);
  dialog.showModal();
}

export function bindTokenControls() {
  getElement("token-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(STORAGE_KEY, getElement("token-input", HTMLInputElement).value.trim());
    location.reload();
  });
  const signOutButton = getElement("sign-out", HTMLButtonElement);
  signOutButton.hidden = sessionStorage.getItem(STORAGE_KEY) === null;
  signOutButton.addEventListener("click", () => {
    sessionStorage.removeItem(STORAGE_KEY);
    location.reload();
  });
}
