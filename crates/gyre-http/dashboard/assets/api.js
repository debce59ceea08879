// Requests to the node that served the page.

import { formatRebuild } from "./format.js";
import { getAuthorizationHeaders, requestToken } from "./token.js";

const REQUEST_TIMEOUT_MS = 15_000;

/** The node sends a heartbeat every second, so this much silence means a broken connection. */
const SILENCE_TIMEOUT_MS = 3000;

export const RETRY_DELAY_MS = 1000;

const TRANSIENT_ERROR_CODES = new Set(["epoch_not_complete", "overloaded", "unavailable"]);

/** Replace the API's messages, whose remedies are for programs. */
const ERROR_MESSAGES = new Map([
  ["epoch_not_complete", "This epoch is not complete yet. It will appear once it is."],
  ["epoch_pruned", "This epoch was pruned. Select a later one."],
]);

/** A failure that the node reported. Any other failure of a request means that the node did not answer. */
export class ApiError extends Error {
  /** @param {{ code?: string, message: string }} error */
  constructor({ code = "unavailable", message }) {
    super(ERROR_MESSAGES.get(code) ?? message);
    this.code = code;
  }
}

/** Returns whether a request that has failed with `error` may succeed later. @param {unknown} error */
export function isTransientError(error) {
  return !(error instanceof ApiError) || TRANSIENT_ERROR_CODES.has(error.code);
}

let clockOffset = 0;

/** Returns the node's wall clock in milliseconds, even if the browser's clock is wrong. */
export function getNodeTime() {
  return Date.now() + clockOffset;
}

/**
 * Moves `clockOffset` into the interval that the `Gyre-Time-Ms` header of `response` implies.
 * @param {Response} response
 * @param {number} startTime When the request was sent.
 */
function adjustClockOffset(response, startTime) {
  const nodeTime = Number(response.headers.get("Gyre-Time-Ms") ?? NaN);
  if (Number.isNaN(nodeTime)) return;
  clockOffset = Math.min(Math.max(clockOffset, nodeTime - Date.now()), nodeTime - startTime);
}

/** @type {string | null} */
let historyId = null;

/** Reloads the page if `response` is from another cluster than the results on it. @param {Response} response */
function checkHistoryId(response) {
  const id = response.headers.get("Gyre-History-Id");
  historyId ??= id;
  if (id === null || id === historyId) return;
  location.reload();
  throw new ApiError({ message: `history ${id} has replaced history ${historyId}` });
}

/** Resolves after `milliseconds`. @param {number} milliseconds @returns {Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Throws an `ApiError` for an error reply. @param {string} path @param {AbortSignal} signal @param {RequestInit} [request] */
async function sendRequest(path, signal, request) {
  const startTime = Date.now();
  const response = await fetch(`v1/${path}`, {
    ...request,
    signal,
    headers: getAuthorizationHeaders(),
    cache: "no-store",
  });
  adjustClockOffset(response, startTime);
  checkHistoryId(response);
  if (response.ok) return response;
  if (response.status === 401) requestToken();
  const reply = await response.json().catch(() => null);
  throw new ApiError(reply?.error ?? { message: `HTTP status ${response.status}` });
}

/** @param {string} path @param {string} name @param {string} value */
export function addParameter(path, name, value) {
  return `${path}${path.includes("?") ? "&" : "?"}${name}=${encodeURIComponent(value)}`;
}

/**
 * Gets the JSON at `path` below `/v1/`.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {RequestInit} [request] The method and the body, unless it is a GET request.
 * @returns {Promise<any>}
 */
export async function fetchJson(path, signal, request) {
  const response = await sendRequest(path, AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]), request);
  const reply = await response.json();
  signal.throwIfAborted();
  return reply;
}

/**
 * Gets the result of an epoch at `path`, and repeats the request during a rebuild or a transient failure.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {(message: string, isRebuild: boolean) => void} [onRetry] Receives the cause of each repetition.
 * @param {RequestInit} [request]
 * @returns {Promise<any>}
 */
export async function pollJson(path, signal, onRetry, request) {
  for (;;) {
    try {
      const reply = await fetchJson(addParameter(path, "allow_stale", "true"), signal, request);
      if (reply.status !== "rebuilding") return reply;
      onRetry?.(formatRebuild(reply), true);
    } catch (error) {
      signal.throwIfAborted();
      if (!isTransientError(error)) throw error;
      onRetry?.(error instanceof ApiError ? error.message : "The node does not answer. Retrying…", false);
    }
    do await sleep(RETRY_DELAY_MS);
    while (document.hidden);
  }
}

/**
 * Passes results to `onResults`, from the latest complete epoch on, until the stream fails.
 * `EventSource` is not an option, because it cannot send a token.
 * @param {boolean} provisional
 * @param {AbortSignal} signal
 * @param {(results: (Summary | Estimate)[]) => void} onResults Receives an empty list for a heartbeat.
 * @returns {Promise<never>}
 */
export async function subscribe(provisional, signal, onResults) {
  const connection = new AbortController();
  const startTimer = () => setTimeout(() => connection.abort(new Error("the node is silent")), SILENCE_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const path = `subscribe?allow_stale=true&provisional=${provisional}`;
    const response = await sendRequest(path, AbortSignal.any([signal, connection.signal]));
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let partialLine = ""; ;) {
      const chunk = (await reader?.read())?.value;
      if (chunk === undefined) throw new ApiError({ message: "the node closed the subscription" });
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + chunk).split("\n");
      partialLine = lines.pop() ?? "";
      // The data of each event is one line of JSON that identifies its own type.
      const events = lines
        .filter((line) => line.startsWith("data:"))
        .map((line) => JSON.parse(line.slice("data:".length)));
      onResults(events.filter((event) => !event.error));
      if (events.at(-1)?.error) throw new ApiError(events.at(-1).error);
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
