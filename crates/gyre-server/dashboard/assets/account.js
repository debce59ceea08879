// The account look-up. All complete values come from one epoch.

import { RequestSlot, fetchJson } from "./api.js";
import { createTopicList } from "./communities.js";
import { createElement, createFacts, createPlaceholder, createResultLabel, getElement } from "./dom.js";
import { formatCount, formatError, formatRank } from "./format.js";
import { createAccountLink, getEpochPath, updateSelection, validateInteger } from "./selection.js";

const FIRST_PAGE_LENGTH = 6;
const PAGE_LENGTH = 100;

const container = getElement("account", HTMLElement);
const input = getElement("account-input", HTMLInputElement);
const requests = new RequestSlot();

export function bindAccountForm() {
  getElement("account-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    updateSelection({ account: input.value.trim() });
  });
}

/** @param {import("./selection.js").Selection} selection */
export async function loadAccount({ epoch, account: id }) {
  const signal = requests.renew();
  if (id && id !== input.value) getElement("account-panel", HTMLElement).scrollIntoView({ block: "nearest" });
  input.value = id ?? "";
  container.replaceChildren(createPlaceholder(id ? "Loading…" : "Enter an account id, or click one."));
  if (!id) return;
  try {
    const path = `${getEpochPath(epoch)}/accounts/${validateInteger("account", id)}?allow_stale=true`;
    /** @type {Account} */
    const account = await fetchJson(path, signal, (reply) => container.replaceChildren(createRebuildNotice(reply)));
    /** @type {Community} */
    const community = await fetchJson(`epochs/${account.epoch}/communities/${id}`, signal);
    const estimates = createElement("div");
    container.replaceChildren(
      createResultLabel(account),
      createElement(
        "dl.facts",
        createFacts({
          Rank: formatRank(account.rank),
          "Rank units": formatCount(account.rank_units),
          "Community size": formatCount(account.community_size),
        }),
      ),
      estimates,
      createElement("h3", ["Trending in community ", createAccountLink(account.community)]),
      createTopicList(community.trending),
      createElement("h3", `Followers: ${formatCount(account.in_degree)}`),
      createNeighborList(account, "followers", signal),
      createElement("h3", `Following: ${formatCount(account.out_degree)}`),
      createNeighborList(account, "following", signal),
    );
    if (epoch === null) estimates.append(...(await fetchEstimates(id, signal)));
  } catch (error) {
    if (!signal.aborted) container.replaceChildren(createElement("p.error", formatError(error)));
  }
}

/** @param {Rebuild} rebuild */
function createRebuildNotice({ epoch, phase, replayed_epoch, replayed_bytes }) {
  const position = replayed_epoch === null ? "" : `, replayed to epoch ${replayed_epoch}`;
  const volume = `, ${Math.round(replayed_bytes / 2 ** 20)} MiB read`;
  return createPlaceholder(`Rebuilding epoch ${epoch} from the input log: ${phase}${volume}${position}`);
}

/** Returns a row per loop in flight. Estimates are optional, so a failure gives none. @param {string} id @param {AbortSignal} signal */
async function fetchEstimates(id, signal) {
  /** @type {{ results: AccountEstimate[] }} */
  const { results } = await fetchJson(`provisional/accounts/${id}`, signal).catch(() => ({ results: [] }));
  return results.map((estimate) => {
    const text =
      estimate.result === "rank" ? `${formatCount(estimate.rank_units)} rank units` : `community ${estimate.community}`;
    return createElement("p.account-estimate", [
      createResultLabel(estimate),
      " ",
      createElement("span.estimate", text),
    ]);
  });
}

/**
 * Creates a list that loads its first page at once, and each further page on request.
 * @param {Account} account
 * @param {"followers" | "following"} direction
 * @param {AbortSignal} signal
 */
function createNeighborList({ epoch, account }, direction, signal) {
  const button = createElement("button", "More", { hidden: "" });
  const message = createElement("span.error");
  const parameters = new URLSearchParams({ limit: String(FIRST_PAGE_LENGTH) });
  async function loadPage() {
    button.setAttribute("hidden", "");
    message.replaceChildren();
    try {
      const page = await fetchJson(`epochs/${epoch}/accounts/${account}/${direction}?${parameters}`, signal);
      button.before(...page[direction].map(createAccountLink));
      if (page.next_after === null) return;
      parameters.set("after", page.next_after);
      parameters.set("limit", String(PAGE_LENGTH));
    } catch (error) {
      message.replaceChildren(formatError(error));
    }
    button.removeAttribute("hidden");
  }
  button.addEventListener("click", loadPage);
  void loadPage();
  return createElement(`div.chips.${direction}`, [button, message]);
}
