// Requests to the node that served the page.

import { getAuthorizationHeaders, requestToken } from "./token.js";

const REQUEST_TIMEOUT_MS = 15_000;

/** The node sends a heartbeat every second, so this much silence means a broken connection. */
const SILENCE_TIMEOUT_MS = 8000;

let clockOffset = 0;

/** Returns the node's wall clock in milliseconds, even if the browser's clock is wrong. */
export function getNodeTime() {
  return Date.now() + clockOffset;
}

/**
 * Moves `clockOffset` into the interval that the `Date` header of `response` implies.
 * @param {Response} response
 * @param {number} startTime When the request was sent.
 */
function adjustClockOffset(response, startTime) {
  const second = Date.parse(response.headers.get("Date") ?? "");
  if (Number.isNaN(second)) return;
  // The header is rounded down to a second, and the server reuses its value for up to another.
  clockOffset = Math.min(Math.max(clockOffset, second - Date.now()), second + 2000 - startTime);
}

/** Resolves after `milliseconds`. @param {number} milliseconds @returns {Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Throws the API's message for an error reply. @param {string} path @param {AbortSignal} signal */
async function sendRequest(path, signal) {
  const startTime = Date.now();
  const response = await fetch(`v1/${path}`, { signal, headers: getAuthorizationHeaders(), cache: "no-store" });
  adjustClockOffset(response, startTime);
  if (response.ok) return response;
  if (response.status === 401) requestToken();
  const reply = await response.json().catch(() => null);
  throw new Error(reply?.error?.message ?? `HTTP status ${response.status}`);
}

/**
 * Gets the JSON at `path` below `/v1/`, and polls while the node rebuilds the epoch.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {(rebuild: Rebuild) => void} [onRebuild] Receives the body of each 202 reply.
 * @returns {Promise<any>}
 */
export async function fetchJson(path, signal, onRebuild) {
  for (;;) {
    const response = await sendRequest(path, AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]));
    const reply = await response.json();
    signal.throwIfAborted();
    if (response.status !== 202) return reply;
    onRebuild?.(reply);
    await sleep(1000 * (Number(response.headers.get("Retry-After")) || 1));
  }
}

/**
 * Passes each result to `onResult`, from the latest complete epoch on, until the stream fails.
 * `EventSource` is not an option, because it cannot send a token.
 * @param {boolean} provisional
 * @param {AbortSignal} signal
 * @param {(result: Summary | Estimate) => void} onResult
 * @returns {Promise<never>}
 */
export async function subscribe(provisional, signal, onResult) {
  const connection = new AbortController();
  const startTimer = () => setTimeout(() => connection.abort(new Error("the node is silent")), SILENCE_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const path = `subscribe?allow_stale=true&provisional=${provisional}`;
    const response = await sendRequest(path, AbortSignal.any([signal, connection.signal]));
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let partialLine = ""; ;) {
      const chunk = (await reader?.read())?.value;
      if (chunk === undefined) throw new Error("the node closed the subscription");
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + chunk).split("\n");
      partialLine = lines.pop() ?? "";
      // The data of each event is one line of JSON that identifies its own type.
      for (const line of lines.filter((line) => line.startsWith("data:"))) {
        const data = JSON.parse(line.slice("data:".length));
        if (data.error) throw new Error(data.error.message);
        onResult(data);
      }
    }
  } finally {
    clearTimeout(timer);
    connection.abort();
  }
}

/** Cancels the previous request of one view whenever the next one starts. */
export class RequestSlot {
  #controller = new AbortController();

  /** Aborts the last signal and returns a new one. */
  renew() {
    this.#controller.abort();
    this.#controller = new AbortController();
    return this.#controller.signal;
  }
}
