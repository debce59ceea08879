// The details of an account. All complete values come from one epoch.

import { fetchJson, pollJson } from "./api.js";
import { createTopicList } from "./communities.js";
import {
  createBadge,
  createDeferredContent,
  createElement,
  createFacts,
  createPlaceholder,
  createResultLabel,
} from "./dom.js";
import { formatCount, formatRank } from "./format.js";
import { createPagedList } from "./paging.js";
import { createAccountLink, createCommunityLink, validateInteger } from "./selection.js";
import { createTraversalControls } from "./traversals.js";

const INITIAL_NEIGHBOR_COUNT = 6;

/** @type {import("./details.js").View} */
export const ACCOUNT_VIEW = {
  title: "Account",
  getPath: (id) => `accounts/${validateInteger("account", id)}`,
  createContent: createAccountDetails,
};

/** @param {Account} account @param {import("./details.js").ViewContext} context */
function createAccountDetails(account, { isLatest, signal }) {
  if (account.in_degree + account.out_degree + account.rank_units === 0) {
    return [
      createBadge("none", `epoch ${account.epoch}`),
      createPlaceholder(`Account ${account.account} has no edges or rank at this epoch.`),
      createElement("h3", "Trending in its own messages"),
      createDeferredContent(fetchTopics(account, signal)),
    ];
  }
  return [
    createResultLabel(account),
    createElement(
      "dl.facts",
      createFacts({
        Rank: formatRank(account.rank),
        "Rank units": formatCount(account.rank_units),
        "Community size": formatCount(account.community_size),
      }),
    ),
    isLatest ? createDeferredContent(fetchEstimates(account.account, signal)) : "",
    createElement("h3", ["Trending in community ", createCommunityLink(account.community)]),
    createDeferredContent(fetchTopics(account, signal)),
    createElement("h3", `Followers: ${formatCount(account.in_degree)}`),
    createNeighborList(account, "followers", signal),
    createElement("h3", `Following: ${formatCount(account.out_degree)}`),
    createNeighborList(account, "following", signal),
    createTraversalControls(account.account),
  ];
}

/** @param {Account} account @param {AbortSignal} signal */
async function fetchTopics({ epoch, account }, signal) {
  /** @type {Community} */
  const community = await pollJson(`epochs/${epoch}/communities/${account}`, signal);
  return [createTopicList(community.trending)];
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

/** @param {Account} account @param {"followers" | "following"} field @param {AbortSignal} signal */
function createNeighborList({ epoch, account }, field, signal) {
  const path = `epochs/${epoch}/accounts/${account}/${field}`;
  return createPagedList({ path, field, initialCount: INITIAL_NEIGHBOR_COUNT, createLink: createAccountLink, signal });
}
