// The panel that defines views and lists their largest groups.

import { ApiError, fetchJson, sleep } from "./api.js";
import {
  createBadge,
  createElement,
  createPlaceholder,
  createResultLabel,
  createTable,
  getElement,
  setContent,
} from "./dom.js";
import { formatCount, formatError, formatRebuild } from "./format.js";
import { createSubjectLink, readSelection } from "./selection.js";

const REFRESH_INTERVAL_MS = 500;
const MAX_GROUP_ROWS = 10;

const [nameInput, whereInput, minSizeInput, maxDegreeSumInput] = ["name", "where", "min-size", "max-degree-sum"].map(
  (field) => getElement(`view-${field}-input`, HTMLInputElement),
);

/** The views on the page. @type {ViewState[]} */
let shownViews = [];

/** @param {string} name @param {RequestInit} request @param {string} outcome */
async function changeView(name, request, outcome) {
  try {
    const { signal } = new AbortController();
    const { fence } = await fetchJson("view-fence", signal);
    const { epoch } = await fetchJson(`views/${encodeURIComponent(name)}?fence=${fence}`, signal, request);
    setContent("view-message", createElement("span.hint", `View ${name} is ${outcome} from epoch ${epoch}.`));
  } catch (error) {
    const isForbidden = error instanceof ApiError && error.code === "forbidden";
    const text = isForbidden ? "Changing a view needs client/admin.token. Sign out, and paste it." : formatError(error);
    setContent("view-message", createElement("span.error", text));
    const position = Number(/at position (\d+)/.exec(text)?.[1]);
    if (!position) return;
    whereInput.focus();
    whereInput.setSelectionRange(position - 1, position);
  }
}

export function bindViewControls() {
  getElement("view-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    const [min_size, max_degree_sum] = [minSizeInput, maxDegreeSumInput].map((input) =>
      input.value ? input.valueAsNumber : undefined,
    );
    const body = JSON.stringify({ where: whereInput.value, min_size, max_degree_sum });
    void changeView(nameInput.value.trim(), { method: "PUT", body }, "defined");
  });
  getElement("views", HTMLElement).addEventListener("click", ({ target }) => {
    const { view: name, action } = target instanceof HTMLButtonElement ? target.dataset : {};
    const view = shownViews.find((shownView) => shownView.name === name);
    if (!view) return;
    if (action === "edit") {
      [nameInput.value, whereInput.value] = [view.name, view.where];
      [minSizeInput.valueAsNumber, maxDegreeSumInput.valueAsNumber] = [view.min_size, view.max_degree_sum];
      whereInput.focus();
    } else if (confirm(`Delete the view ${view.name}?`)) void changeView(view.name, { method: "DELETE" }, "deleted");
  });
}

/** @param {ViewState} view @param {Group[]} groups */
function createView(view, groups) {
  const counts = `groups: ${formatCount(view.group_count)}, accounts: ${formatCount(view.account_count)}`;
  const rows = groups.map((row) => [
    createSubjectLink("group", `${view.name}/${row.group}`, row.group),
    ...[row.size, row.internal_edges, row.inbound_edges, row.outbound_edges].map(formatCount),
  ]);
  const placeholder = view.overflow
    ? `The matching accounts have more than ${formatCount(view.max_degree_sum)} edge ends. Narrow the condition.`
    : `No group has ${formatCount(view.min_size)} or more accounts.`;
  return createElement("div.view", [
    createElement("div.toolbar", [
      createElement("h3", view.name),
      createElement("code", view.where),
      view.overflow ? createBadge("provisional", "overflow") : createElement("span.hint", counts),
      createElement("span.spacer"),
      createElement("button", "Edit", { "data-view": view.name, "data-action": "edit" }),
      createElement("button", "Delete", { "data-view": view.name, "data-action": "delete" }),
    ]),
    rows.length > 0
      ? createTable(["Group", "Size", "Internal edges", "Inbound edges", "Outbound edges"], rows)
      : createPlaceholder(placeholder),
  ]);
}

/** @param {string} text */
function showPlaceholder(text) {
  setContent("views-label", []);
  setContent("views", createPlaceholder(text));
}

/** Shows the views of `epoch`, and returns false while it is being rebuilt. @param {number} epoch @param {AbortSignal} signal */
async function loadViews(epoch, signal) {
  const reply = await fetchJson(`epochs/${epoch}/views?allow_stale=true`, signal);
  if (reply.status === "rebuilding") {
    showPlaceholder(formatRebuild(reply));
    return false;
  }
  /** @param {ViewState} view */
  async function loadView(view) {
    const path = `epochs/${epoch}/views/${view.name}?limit=${MAX_GROUP_ROWS}&allow_stale=true`;
    return createView(view, view.group_count > 0 ? (await fetchJson(path, signal)).groups : []);
  }
  const elements = await Promise.all(reply.views.map(loadView));
  shownViews = reply.views;
  setContent("views-label", createResultLabel({ epoch }));
  setContent("views", elements.length > 0 ? elements : createPlaceholder("No view is defined at this epoch."));
  return true;
}

/**
 * Keeps the panel at the epoch of the page, until `signal` aborts.
 * @param {() => number | undefined} getShownEpoch
 * @param {AbortSignal} signal
 */
export async function pollViews(getShownEpoch, signal) {
  /** @type {number | undefined} */
  let loadedEpoch, rebuiltEpoch;
  for (; !signal.aborted; await sleep(REFRESH_INTERVAL_MS)) {
    // The cluster cannot cancel a rebuild, so a past epoch waits for the previous one.
    /** @type {number | undefined} */
    const epoch = (readSelection().epoch === null ? undefined : rebuiltEpoch) ?? getShownEpoch();
    if (epoch === undefined || epoch === loadedEpoch) continue;
    [loadedEpoch, rebuiltEpoch] = [undefined, undefined];
    try {
      if (await loadViews(epoch, signal)) loadedEpoch = epoch;
      else rebuiltEpoch = epoch;
    } catch (error) {
      if (!signal.aborted) showPlaceholder(formatError(error));
    }
  }
}
