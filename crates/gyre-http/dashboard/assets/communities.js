// The largest communities, the details of one, and the list of all by size.

import {
  createElement,
  createOmissionHints,
  createPlaceholder,
  createResultLabel,
  createTable,
  getElement,
  getLockedRowIds,
  setContent,
} from "./dom.js";
import { escapeControlCharacters, formatCount } from "./format.js";
import { createPagedList } from "./paging.js";
import { MAX_RESULT_ROWS } from "./ranks.js";
import { createAccountLink, createCommunityLink, validateInteger } from "./selection.js";

/** @typedef {import("./details.js").View} View */
/** @typedef {import("./details.js").ViewContext} ViewContext */

const MAX_TOPICS = 20;
const INITIAL_LIST_LENGTH = 24;

/** @type {View} */
export const COMMUNITY_VIEW = {
  title: "Community",
  getPath: (id) => `communities/${validateInteger("community", id)}`,
  createContent: createCommunityDetails,
};

/** @type {View} */
export const COMMUNITY_LIST_VIEW = {
  title: "Communities by size",
  getPath: getCommunityListPath,
  createContent: createCommunityList,
};

/** Topics are untrusted text. @param {Topic[]} topics @param {number} [height] A fixed height in pixels. */
export function createTopicList(topics, height) {
  const chips = topics
    .slice(0, MAX_TOPICS)
    .map(({ topic, count }) =>
      createElement("span.topic", [
        createElement("bdi", escapeControlCharacters(topic)),
        createElement("span", formatCount(count)),
      ]),
    );
  chips.push(...createOmissionHints(topics, MAX_TOPICS));
  return createElement("div.chips.topics", chips.length > 0 ? chips : createElement("span.hint", "–"), {
    "--height": height ? `${height}px` : "auto",
  });
}

/** @param {Summary | undefined} summary @param {boolean} isLatest */
export function renderCommunities(summary, isLatest) {
  setContent("communities-label", summary ? createResultLabel(summary) : []);
  const communities = new Map(summary?.top_communities.slice(0, MAX_RESULT_ROWS).map((row) => [row.community, row]));
  const lockedIds = isLatest ? getLockedRowIds("communities") : undefined;
  getElement("communities-lock", HTMLElement).hidden = !lockedIds;
  // A row whose topics wrap differently would move the rows below it.
  const lockedLists = lockedIds ? [...document.querySelectorAll("#communities .topics")] : [];
  const rows = (lockedIds ?? [...communities.keys()]).map((id, index) => {
    const community = communities.get(id);
    return [
      createCommunityLink(id),
      community ? formatCount(community.size) : "–",
      createTopicList(community?.trending ?? [], lockedLists.at(index)?.getBoundingClientRect().height),
    ];
  });
  const placeholder = createPlaceholder(summary ? "The graph has no edges." : "No results.");
  setContent("communities", [
    rows.length > 0 ? createTable(["Community", "Size", "Trending topics"], rows) : placeholder,
    ...createOmissionHints(summary?.top_communities, MAX_RESULT_ROWS),
  ]);
}

/** @param {Community & { epoch: number }} reply @param {ViewContext} context */
function createCommunityDetails({ epoch, community, size, trending }, { value, signal }) {
  // The API takes any member's id, and the community `value` may be part of another one at `epoch`.
  const notice = `This epoch has no community ${value}. Account ${value} is in community ${community}.`;
  return [
    createResultLabel({ epoch }),
    BigInt(value) === BigInt(community) ? "" : createElement("p.alert.info", notice),
    createElement("h3", ["Trending in community ", createElement("span.id", community)]),
    createTopicList(trending),
    createElement("h3", `Members: ${formatCount(size)}`),
    createPagedList({
      path: `epochs/${epoch}/communities/${community}/members`,
      field: "members",
      initialCount: INITIAL_LIST_LENGTH,
      createLink: createAccountLink,
      signal,
    }),
  ];
}

/** @param {string} sizes `MIN-MAX`, where either bound may be empty. */
function getCommunityListPath(sizes) {
  const [, minSize, maxSize] = /^(\d*)-(\d*)$/.exec(sizes) ?? [];
  if (minSize === undefined || (maxSize && Number(minSize) > Number(maxSize))) {
    throw new RangeError(`sizes must be two integers in increasing order, such as 5-100, got ${JSON.stringify(sizes)}`);
  }
  const maxSizeParameter = maxSize && `&max_size=${validateInteger("max_size", maxSize)}`;
  return `communities?min_size=${validateInteger("min_size", minSize || "1")}${maxSizeParameter}`;
}

/** @param {Page} firstPage @param {ViewContext} context */
function createCommunityList(firstPage, { value, signal }) {
  /** @param {Omit<Community, "trending">} row */
  function createLink({ community, size }) {
    const link = createCommunityLink(community);
    link.append(createElement("span.hint", ` (${formatCount(size)})`));
    return link;
  }
  const path = `epochs/${firstPage.epoch}/${getCommunityListPath(value)}`;
  return [
    createResultLabel(firstPage),
    createElement("h3", "Community (size)"),
    createPagedList({ path, field: "communities", firstPage, initialCount: INITIAL_LIST_LENGTH, createLink, signal }),
  ];
}
