// Lists that the API returns in pages.

import { ApiError, addParameter, pollJson } from "./api.js";
import { createElement } from "./dom.js";
import { formatError } from "./format.js";

/** The API's pages are ten times as long, so most clicks need no request, which could start a rebuild. */
export const ITEMS_PER_CLICK = 100;

/**
 * Creates a list that shows `initialCount` items at once, and further ones on request.
 * @template Item
 * @param {object} list
 * @param {string} list.path The request for the first page, at a numbered epoch.
 * @param {string} list.field The field of a page that holds its items.
 * @param {Page} [list.firstPage] The reply to `path`, if the caller has it.
 * @param {number} list.initialCount
 * @param {(item: Item) => HTMLElement | SVGElement} list.createLink
 * @param {AbortSignal} list.signal
 */
export function createPagedList({ path, field, firstPage, initialCount, createLink, signal }) {
  const button = createElement("button", "More", { hidden: "" });
  const message = createElement("span.hint", [], { role: "status" });
  /** The received items in order, by their JSON. @type {Map<string, Item>} */
  const items = new Map();
  /** @type {string | null} */
  let nextPath = path;
  let shownCount = 0;

  /** @param {Page} page */
  function addPage(page) {
    for (const item of /** @type {Item[]} */ (page[field])) items.set(JSON.stringify(item), item);
    nextPath = page.next_after === null ? null : addParameter(path, "after", page.next_after);
  }

  /** Fetches pages until `items` has `itemCount` entries or the list ends. @param {number} itemCount */
  async function fetchItems(itemCount) {
    while (nextPath !== null && items.size < itemCount) {
      try {
        addPage(await pollJson(nextPath, signal, (text) => message.replaceChildren(text)));
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "conflict" && nextPath !== path)) throw error;
        // The cursor has expired. The copy of the epoch that now answers has the same items in another order.
        nextPath = path;
      }
    }
  }

  /** @param {number} itemCount */
  async function showItems(itemCount) {
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    message.replaceChildren("Loading…");
    try {
      await fetchItems(shownCount + itemCount);
      const links = [...items.values()].slice(shownCount, shownCount + itemCount).map(createLink);
      shownCount += links.length;
      button.before(...links);
      if (document.activeElement === button) links.at(0)?.focus();
      button.toggleAttribute("hidden", nextPath === null && shownCount === items.size);
      message.replaceChildren(shownCount === 0 ? "none" : "");
    } catch (error) {
      button.removeAttribute("hidden");
      message.replaceChildren(createElement("span.error", formatError(error)));
    }
    button.ariaDisabled = null;
  }

  if (firstPage) addPage(firstPage);
  button.addEventListener("click", () => showItems(ITEMS_PER_CLICK));
  void showItems(initialCount);
  return createElement(`div.chips.${field}`, [button, message]);
}
