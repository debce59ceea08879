// The largest communities and their topics.

import { createElement, createPlaceholder, createResultLabel, createTable, setContent } from "./dom.js";
import { escapeControlCharacters, formatCount } from "./format.js";
import { MAX_RESULT_ROWS } from "./ranks.js";
import { createAccountLink } from "./selection.js";

const MAX_TOPICS = 20;

/** Topics are untrusted text. @param {Topic[]} topics */
export function createTopicList(topics) {
  const chips = topics.slice(0, MAX_TOPICS).map(({ topic, count }) => {
    const text = escapeControlCharacters(topic);
    return createElement("span.topic", [createElement("bdi", text), createElement("span", formatCount(count))], {
      title: text,
    });
  });
  return createElement("div.chips", chips.length > 0 ? chips : createElement("span.hint", "none"));
}

/** @param {Summary | undefined} summary */
export function renderCommunities(summary) {
  setContent("communities-label", summary ? createResultLabel(summary) : []);
  const rows = (summary?.top_communities ?? [])
    .slice(0, MAX_RESULT_ROWS)
    .map(({ community, size, trending }) => [
      createAccountLink(community),
      formatCount(size),
      createTopicList(trending),
    ]);
  const placeholder = createPlaceholder(summary ? "The graph has no edges." : "No results.");
  setContent(
    "communities",
    rows.length > 0 ? createTable(["Community", "Size", "Trending topics"], rows) : placeholder,
  );
}
