// The panel that lists the views and their groups, largest first.

import { ApiError, addParameter, fetchJson, isTransientError, sleep } from "./api.js";
import {
  createBadge,
  createElement,
  createPlaceholder,
  createResultLabel,
  createTable,
  getElement,
  getLockedRowIds,
  setContent,
} from "./dom.js";
import { formatCount, formatError, formatRebuild } from "./format.js";
import { ITEMS_PER_CLICK } from "./paging.js";
import { createSubjectLink, readSelection } from "./selection.js";
import { deleteView, editView } from "./view-form.js";

/** @typedef {ViewState & { groups: Group[] }} LoadedView */

const REFRESH_INTERVAL_MS = 500;
const INITIAL_GROUP_COUNT = 10;
const MAX_PAGE_LENGTH = 10_000;
const GROUP_HEADINGS = ["Group", "Size", "Internal edges", "Inbound edges", "Outbound edges"];

/** The number of groups to list, for each view whose list the user has extended. @type {Map<string, number>} */
const groupLimits = new Map();
/** The last result, if it belongs to the selected epoch. @type {{ epoch: number, views: LoadedView[] } | undefined} */
let loadedResult;
/** The views and rows on the page. They differ from `loadedResult` while the order is locked. @type {LoadedView[]} */
let shownViews = [];
/** The epoch that needs no further request, because it is loaded or has failed permanently. @type {number | undefined} */
let settledEpoch;
/** Counts the changes of the selection and of `groupLimits`, each of which outdates the requests in progress. */
let requestVersion = 0;

function invalidateRequests() {
  settledEpoch = undefined;
  requestVersion++;
}

export function bindViewControls() {
  getElement("views", HTMLElement).addEventListener("click", ({ target }) => {
    const { view: name, action } = target instanceof HTMLButtonElement ? target.dataset : {};
    const view = shownViews.find((shownView) => shownView.name === name);
    if (!view) return;
    if (action === "edit") editView(view);
    else if (action === "delete") deleteView(view.name);
    else {
      groupLimits.set(view.name, view.groups.length + ITEMS_PER_CLICK);
      invalidateRequests();
    }
  });
  let selectedEpoch = readSelection().epoch;
  addEventListener("hashchange", () => {
    if (readSelection().epoch === selectedEpoch) return;
    selectedEpoch = readSelection().epoch;
    invalidateRequests();
    showPlaceholder("No results.");
  });
}

/**
 * Creates the rows of `shownView` with the values of `view`, or with dashes where that lacks them.
 * @param {LoadedView} shownView
 * @param {LoadedView | undefined} view
 */
function createView(shownView, view) {
  const { name, where, min_size, max_degree_sum, overflow, group_count, account_count } = view ?? shownView;
  const groups = new Map(view?.groups.map((row) => [row.group, row]));
  const rows = shownView.groups.map(({ group }) => {
    const row = groups.get(group);
    const counts = row && [row.size, row.internal_edges, row.inbound_edges, row.outbound_edges].map(formatCount);
    return [createSubjectLink("group", `${name}/${group}`, group), ...(counts ?? ["–", "–", "–", "–"])];
  });
  const totals = view ? `groups: ${formatCount(group_count)}, accounts: ${formatCount(account_count)}` : "deleted";
  const placeholder = overflow
    ? `The matching accounts have more than ${formatCount(max_degree_sum)} edge ends. Narrow the condition.`
    : `No group has ${formatCount(min_size)} or more accounts.`;
  /** @param {string} label */
  const createButton = (label) =>
    createElement("button", label, { "data-view": name, "data-action": label.toLowerCase() });
  const omittedCount = shownView.group_count - rows.length;
  return createElement("div.view", [
    createElement("div.toolbar", [
      createElement("h3", name),
      createElement("code", where),
      overflow ? createBadge("provisional", "overflow") : createElement("span.hint", totals),
      createElement("span.spacer"),
      createButton("Edit"),
      createButton("Delete"),
    ]),
    rows.length > 0 ? createTable(GROUP_HEADINGS, rows) : createPlaceholder(placeholder),
    omittedCount > 0
      ? createElement("div.toolbar", [
          createButton("More"),
          createElement("span.hint", `${formatCount(omittedCount)} further groups`),
        ])
      : "",
  ]);
}

function renderViews() {
  if (!loadedResult) return;
  const { epoch, views } = loadedResult;
  const isLocked = readSelection().epoch === null && getLockedRowIds("views") !== undefined;
  getElement("views-lock", HTMLElement).hidden = !isLocked;
  if (!isLocked) shownViews = views;
  const viewsByName = new Map(views.map((view) => [view.name, view]));
  const elements = shownViews.map((shownView) => createView(shownView, viewsByName.get(shownView.name)));
  setContent("views-label", createResultLabel({ epoch }));
  setContent("views", elements.length > 0 ? elements : createPlaceholder("No view is defined at this epoch."));
}

/** @param {string} text */
function showPlaceholder(text) {
  loadedResult = undefined;
  getElement("views-lock", HTMLElement).hidden = true;
  setContent("views-label", []);
  setContent("views", createPlaceholder(text));
}

/** Ends a load whose epoch is being rebuilt. Its message has the progress. */
class RebuildInProgress extends Error {}

/** @param {string} path */
async function fetchResult(path) {
  const reply = await fetchJson(addParameter(path, "allow_stale", "true"), new AbortController().signal);
  if (reply.status === "rebuilding") throw new RebuildInProgress(formatRebuild(reply));
  return reply;
}

/** @param {number} epoch @param {ViewState} view @returns {Promise<LoadedView>} */
async function fetchGroups(epoch, view) {
  const groupCount = Math.min(view.group_count, groupLimits.get(view.name) ?? INITIAL_GROUP_COUNT);
  /** @type {Group[]} */
  const groups = [];
  for (let cursor = ""; cursor !== null && groups.length < groupCount;) {
    const path = `epochs/${epoch}/views/${view.name}?limit=${Math.min(groupCount - groups.length, MAX_PAGE_LENGTH)}`;
    const page = await fetchResult(cursor ? addParameter(path, "after", cursor) : path);
    groups.push(...page.groups);
    cursor = page.next_after;
  }
  return { ...view, groups };
}

/** @param {unknown} error @param {number} epoch */
function describeLoadFailure(error, epoch) {
  if (error instanceof RebuildInProgress || !isTransientError(error)) return formatError(error);
  const subject = error instanceof ApiError ? `The cluster cannot read epoch ${epoch} now` : "The node does not answer";
  return `${subject}. Retrying…`;
}

/** Loads the views of `epoch`, and returns whether that is being rebuilt. @param {number} epoch @param {boolean} isSelected */
async function loadViews(epoch, isSelected) {
  const version = requestVersion;
  try {
    /** @type {{ views: ViewState[] }} */
    const reply = await fetchResult(`epochs/${epoch}/views`);
    if (!isSelected) return false;
    const views = await Promise.all(reply.views.map((view) => fetchGroups(epoch, view)));
    if (version === requestVersion) [loadedResult, settledEpoch] = [{ epoch, views }, epoch];
    return false;
  } catch (error) {
    if (version === requestVersion) {
      showPlaceholder((isSelected ? "" : "The selected epoch waits for another. ") + describeLoadFailure(error, epoch));
      if (!isTransientError(error)) settledEpoch = epoch;
    }
    return error instanceof RebuildInProgress;
  }
}

/**
 * Keeps the panel at the epoch of the page, also during a pause. It sends no request while that epoch stays the same.
 * @param {() => number | undefined} getShownEpoch
 */
export async function pollViews(getShownEpoch) {
  /** @type {number | undefined} */
  let rebuiltEpoch;
  for (; ; await sleep(REFRESH_INTERVAL_MS)) {
    const shownEpoch = getShownEpoch();
    // A hidden page finishes its load, because the epoch may need a rebuild later, but it does not retry.
    if (shownEpoch !== undefined && shownEpoch !== settledEpoch && (loadedResult || !document.hidden)) {
      // The cluster cannot cancel a rebuild, so a past epoch waits for the previous one.
      /** @type {number} */
      const epoch = (readSelection().epoch === null ? undefined : rebuiltEpoch) ?? shownEpoch;
      rebuiltEpoch = (await loadViews(epoch, epoch === shownEpoch)) ? epoch : undefined;
    }
    renderViews();
  }
}
