// An account's closest accounts, and the path between two accounts.

import { createElement, createPlaceholder, createResultLabel, createTable } from "./dom.js";
import { formatCount } from "./format.js";
import { createAccountLink, createSubjectLink, updateSelection, validateInteger } from "./selection.js";

/** @typedef {import("./details.js").View} View */
/** @typedef {import("./details.js").ViewContext} ViewContext */

const CLOSEST_ACCOUNT_COUNT = 50;
const NO_PATH_MESSAGE =
  "No path has at most 6 edges and avoids the accounts with over 1,000 followers and followed accounts in total.";

/** @type {View} */
export const CLOSEST_VIEW = {
  title: "Closest accounts",
  getPath: () => "rank",
  getRequest: (id) => ({
    method: "POST",
    body: JSON.stringify({ seeds: [validateInteger("account", id)], limit: CLOSEST_ACCOUNT_COUNT }),
  }),
  createContent: createClosestAccounts,
};

/** @type {View} */
export const PATH_VIEW = {
  title: "Path",
  getPath(ends) {
    const [, from = "", to = ""] = /^([^-]*)-(.*)$/.exec(ends) ?? [];
    return `path?from=${validateInteger("from", from)}&to=${validateInteger("to", to)}`;
  },
  createContent: createPath,
};

/** Creates the controls that lead from `account` to its closest accounts and to a path. @param {string} account */
export function createTraversalControls(account) {
  const attributes = { type: "text", inputmode: "numeric", size: 22, autocomplete: "off", required: "" };
  const input = createElement("input", [], attributes);
  const form = createElement("form.toolbar.traversals", [
    createSubjectLink("closest", account, "Closest accounts"),
    createElement("label", ["Path to ", input]),
    createElement("button", "Find"),
  ]);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const target = /** @type {HTMLInputElement} */ (input).value.trim();
    updateSelection({ subject: { kind: "path", value: `${account}-${target}` } });
  });
  return form;
}

/** @param {{ epoch: number, accounts: { account: string, rank_units: number, degree: number }[] }} reply @param {ViewContext} context */
function createClosestAccounts(reply, { value }) {
  const rows = reply.accounts.map((row) => [
    createAccountLink(row.account),
    formatCount(row.rank_units),
    formatCount(row.degree),
  ]);
  return [
    createResultLabel(reply),
    createElement("h3", ["By rank units per neighbor, from ", createAccountLink(value)]),
    createTable(["Account", "Rank units", "Neighbors"], rows),
  ];
}

/** @param {{ epoch: number, path: string[] | null }} reply @param {ViewContext} context */
function createPath({ epoch, path }, { value }) {
  const [from, to] = value.split("-");
  return [
    createResultLabel({ epoch }),
    createElement("h3", [
      "From ",
      createAccountLink(from),
      " to ",
      createAccountLink(to),
      ", along edges in either direction",
    ]),
    path ? createElement("div.chips.path", path.map(createAccountLink)) : createPlaceholder(NO_PATH_MESSAGE),
  ];
}
