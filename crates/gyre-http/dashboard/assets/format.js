// Converts values to display text.

const MAX_LISTED_IDS = 8;
const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });
const RANK_FORMAT = new Intl.NumberFormat("en", {
  style: "percent",
  minimumSignificantDigits: 5,
  maximumSignificantDigits: 5,
});

/** Marks a `count` that JSON parsing may have rounded. @param {number} count */
export function formatCount(count) {
  return (count > Number.MAX_SAFE_INTEGER ? "≈" : "") + COUNT_FORMAT.format(count);
}

/** Abbreviates a `count` of more than seven digits. @param {number} count */
export function formatShortCount(count) {
  return count < 1e7 ? formatCount(count) : COMPACT_FORMAT.format(count);
}

/** @param {number} rank */
export function formatRank(rank) {
  return rank === 0 ? "0" : RANK_FORMAT.format(rank);
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${Math.round(milliseconds)} ms`;
  if (milliseconds < 120_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  return `${formatCount(milliseconds / 60_000)} min`;
}

/** Returns `time` in the local zone, as `2027-01-31T12:00:00`. @param {string | number} time */
export function formatLocalTime(time) {
  const date = new Date(time);
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** Makes the characters visible that could hide or reorder text. @param {string} text */
export function escapeControlCharacters(text) {
  return text.replace(
    /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}\u00ad\u200b\u2060\ufeff]/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}

/** @param {number[]} ids */
export function formatIds(ids) {
  const omittedCount = ids.length - MAX_LISTED_IDS;
  return ids.slice(0, MAX_LISTED_IDS).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "") || "–";
}

/** @param {Rebuild} rebuild */
export function formatRebuild({ epoch, phase, replayed_epoch, replayed_bytes, step_count }) {
  const position = replayed_epoch === null ? "" : `, replayed to epoch ${replayed_epoch}`;
  const volume = `, ${Math.round(replayed_bytes / 2 ** 20)} MiB read`;
  const step = step_count > 0 ? `, step ${step_count}` : "";
  return `Rebuilding epoch ${epoch} from the input log: ${phase}${volume}${position}${step}`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
