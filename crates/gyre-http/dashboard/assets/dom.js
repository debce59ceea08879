// Builds and updates elements. Strings only ever become text nodes or attribute values.

import { formatError } from "./format.js";

/** @typedef {Node | string} Child */

const SVG_TAGS = new Set(["svg", "circle", "title", "path", "polygon", "polyline"]);

let isTouchInput = false;
addEventListener("pointerover", (event) => (isTouchInput = event.pointerType === "touch"));

/**
 * Returns the element with `id`, which must be an instance of `type`.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`#${id} is not a ${type.name}`);
  return element;
}

/**
 * Creates an element. An attribute whose name starts with `--` sets that CSS property.
 * @param {string} selector A tag and its classes, such as `span.badge.complete`.
 * @param {Child | Child[]} children
 * @param {Record<string, string | number>} attributes
 */
export function createElement(selector, children = [], attributes = {}) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, String(value));
    else element.setAttribute(name, String(value));
  }
  element.append(...[children].flat());
  return element;
}

/**
 * Sets the content of the element with `id`. Existing nodes are reused, so that focus, text
 * selection and a click in progress survive frequent updates.
 * @param {string} id
 * @param {Child | Child[]} children
 */
export function setContent(id, children) {
  copyChildren(getElement(id, HTMLElement), createElement("div", children));
}

/** @param {Element} target @param {Element} source */
function copyChildren(target, source) {
  const oldChildren = [...target.childNodes];
  const newChildren = [...source.childNodes];
  newChildren.forEach((child, index) => {
    const oldChild = oldChildren.at(index);
    if (!oldChild) target.append(child);
    else if (oldChild.isEqualNode(child)) return;
    else if (isElement(oldChild) && isElement(child) && oldChild.tagName === child.tagName) {
      copyAttributes(oldChild, child);
      copyChildren(oldChild, child);
    } else oldChild.replaceWith(child);
  });
  for (const child of oldChildren.slice(newChildren.length)) child.remove();
}

/** @param {Node} node */
function isElement(node) {
  return node instanceof HTMLElement || node instanceof SVGElement;
}

/** @param {HTMLElement | SVGElement} target @param {Element} source */
function copyAttributes(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    // The content security policy forbids the style attribute, but not the style object.
    if (name === "style") target.style.cssText = value;
    else if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}

/** @param {string} tone A class that sets the color. @param {string} text */
export function createBadge(tone, text) {
  return createElement(`span.badge.${tone}`, text);
}

/** Creates the label that accompanies every result. @param {{ epoch: number } | EstimateLabel} result */
export function createResultLabel(result) {
  return "iteration" in result
    ? createBadge("provisional", `provisional · epoch ${result.epoch} · iteration ${result.iteration}`)
    : createBadge("complete", `complete · epoch ${result.epoch}`);
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createElement("p.placeholder", text);
}

/** Returns a hint that counts the `items` after the first `shownCount`, if there are any. @param {unknown[] | undefined} items @param {number} shownCount */
export function createOmissionHints(items, shownCount) {
  const omittedCount = (items?.length ?? 0) - shownCount;
  return omittedCount > 0 ? [createElement("span.hint", `…and ${omittedCount} more`)] : [];
}

/** @param {Child[]} headings @param {(Child | Child[])[][]} rows */
export function createTable(headings, rows) {
  const headingCells = headings.map((heading) => createElement("th", heading));
  const bodyRows = rows.map((cells) =>
    createElement(
      "tr",
      cells.map((cell, index) => createElement("td", cell, { "data-heading": headingCells[index].textContent ?? "" })),
    ),
  );
  return createElement("table", [
    createElement("thead", createElement("tr", headingCells)),
    createElement("tbody", bodyRows),
  ]);
}

/** Returns whether the pointer is over an element that matches `selector`. @param {string} selector */
export function isHovered(selector) {
  // On a touch screen, `:hover` persists after a tap.
  return !isTouchInput && document.querySelector(`${selector}:hover`) !== null;
}

/**
 * Returns the ids in the rows of the table in `containerId` while it has the pointer or the keyboard focus.
 * The caller must then keep these rows in this order, so that the user activates the intended link.
 * @param {string} containerId
 */
export function getLockedRowIds(containerId) {
  const container = getElement(containerId, HTMLElement);
  const isLocked = container.querySelector("a:focus-visible") !== null || isHovered(`#${containerId} tbody`);
  return isLocked ? [...container.querySelectorAll("a")].map((link) => link.text) : undefined;
}

/** Creates the entries of a description list. @param {Record<string, Child>} facts */
export function createFacts(facts) {
  return Object.entries(facts).map(([name, value]) =>
    createElement("div", [createElement("dt", name), createElement("dd", value)]),
  );
}

/** Creates an element that receives `content` or its error. @param {Promise<Element[]>} content */
export function createDeferredContent(content) {
  const element = createElement("div");
  content.then(
    (children) => element.append(...children),
    (error) => element.append(createElement("p.error", formatError(error))),
  );
  return element;
}
