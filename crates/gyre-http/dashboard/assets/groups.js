// The details of a view's group: its edges, topics and members.

import { pollJson } from "./api.js";
import { createTopicList } from "./communities.js";
import { createDeferredContent, createElement, createFacts, createResultLabel } from "./dom.js";
import { formatCount } from "./format.js";
import { createPagedList } from "./paging.js";
import { createAccountLink, validateInteger } from "./selection.js";

const INITIAL_LIST_LENGTH = 24;

/** Each drawn member costs a request. */
const MAX_DRAWN_MEMBERS = 48;

/** @type {import("./details.js").View} */
export const GROUP_VIEW = { title: "Group", getPath: getGroupPath, createContent: createGroupDetails };

/** @param {string} value `VIEW/ID`, with the id of any member. */
function getGroupPath(value) {
  const [view, id = ""] = value.split("/");
  return `views/${encodeURIComponent(view)}/groups/${validateInteger("group", id)}`;
}

/** @param {GroupDetails} group @param {import("./details.js").ViewContext} context */
function createGroupDetails(group, { value, signal }) {
  const path = `epochs/${group.epoch}/${getGroupPath(value)}/members`;
  const facts = {
    "Internal edges": formatCount(group.internal_edges),
    "Inbound edges": formatCount(group.inbound_edges),
    "Outbound edges": formatCount(group.outbound_edges),
  };
  return [
    createResultLabel(group),
    createElement("h3", ["Group ", createElement("span.id", group.group), ` of view ${value.split("/")[0]}`]),
    createElement("dl.facts", createFacts(facts)),
    createElement("h3", "Topics, by the members who used them"),
    createTopicList(group.trending.map(({ topic, author_count }) => ({ topic, count: author_count }))),
    createElement("h3", `Members: ${formatCount(group.size)}`),
    createPagedList({
      path,
      field: "members",
      initialCount: INITIAL_LIST_LENGTH,
      createLink: createAccountLink,
      signal,
    }),
    createDeferredContent(fetchDrawing(group, path, signal)),
  ];
}

/** Draws the first members on a circle, with the edges between them. @param {GroupDetails} group @param {string} path @param {AbortSignal} signal */
async function fetchDrawing({ epoch, size }, path, signal) {
  /** @type {{ members: string[] }} */
  const { members } = await pollJson(`${path}?limit=${MAX_DRAWN_MEMBERS}`, signal);
  /** @type {{ following: string[], next_after: string | null }[]} */
  const pages = await Promise.all(members.map((id) => pollJson(`epochs/${epoch}/accounts/${id}/following`, signal)));
  const points = members.map((_, index) => {
    const angle = (2 * Math.PI * index) / members.length;
    return [Math.sin(angle), -Math.cos(angle)].map((coordinate) => (50 + 47 * coordinate).toFixed(1));
  });
  const lines = pages.flatMap(({ following }, source) =>
    following.flatMap((id) => (members.includes(id) ? `M${points[source]}L${points[members.indexOf(id)]}` : [])),
  );
  const dots = points.map(([cx, cy], index) =>
    createElement("circle", createElement("title", members[index]), { cx, cy, r: 1.5 }),
  );
  const isPartial = pages.some((page) => page.next_after !== null);
  const subject = members.length < size ? `the ${members.length} members with the smallest ids` : "the members";
  const caption = `${isPartial ? "At least " : ""}${formatCount(lines.length)} edges between ${subject}`;
  const attributes = { viewBox: "0 0 100 100", role: "img", "aria-label": caption };
  return [
    createElement("h3", caption),
    createElement("svg.drawing", [createElement("path", [], { d: lines.join("") }), ...dots], attributes),
  ];
}
