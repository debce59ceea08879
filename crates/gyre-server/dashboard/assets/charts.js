// SVG charts. Their coordinates run from 0 to 100 and stretch to the element's size.

import { createElement } from "./dom.js";
import { CHART_DURATION_MS } from "./feed.js";

const VIEW_BOX = { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" };

/** Returns the smallest of 1, 2, 5, 10, 20, ... that is at least `value`. @param {number} value */
export function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Creates a current reading above an area chart that ends at `now`.
 * @param {{ tone: string, reading: number | undefined, unit: string, points: import("./feed.js").Point[],
 *   now: number, formatValue: (value: number) => string }} chart
 */
export function createTimeChart({ tone, reading, unit, points, now, formatValue }) {
  const startTime = now - CHART_DURATION_MS;
  const visiblePoints = points.filter((point) => point.time >= startTime);
  const peak = Math.max(0, ...visiblePoints.map((point) => point.value));
  const scale = roundUpScale(peak);
  const xs = visiblePoints.map((point) => ((100 * (point.time - startTime)) / CHART_DURATION_MS).toFixed(2));
  const line = visiblePoints.map((point, index) => `${xs[index]},${100 - (100 * point.value) / scale}`).join(" ");
  const shapes = line
    ? [
        createElement("polygon", [], { points: `${xs[0]},100 ${line} ${xs.at(-1)},100` }),
        createElement("polyline", [], { points: line }),
      ]
    : [];
  const readingText = createElement("span.reading", reading === undefined ? "–" : formatValue(reading));
  return [
    createElement("div.reading-row", [
      createElement("span", [readingText, createElement("span.hint", unit)]),
      createElement("span.hint", `peak ${formatValue(peak)}`),
    ]),
    createElement(`svg.chart.${tone}`, shapes, VIEW_BOX),
    createElement("div.axis.hint", [
      createElement("span", `${CHART_DURATION_MS / 1000} s ago`),
      createElement("span", "now"),
    ]),
  ];
}

/**
 * Creates a line through `values`, scaled to their range, with a dot in the color of each status.
 * @param {{ value: number, status: string }[]} values
 */
export function createSparkline(values) {
  const minimum = Math.min(...values.map(({ value }) => value));
  const range = Math.max(...values.map(({ value }) => value)) - minimum;
  const points = values.map(({ value }, index) => {
    const y = range === 0 ? 50 : 100 - (100 * (value - minimum)) / range;
    return `${((98 * (index + 1)) / values.length).toFixed(1)},${y.toFixed(1)}`;
  });
  const dots = ["provisional", "complete"].map((status) => {
    const statusPoints = points.filter((_, index) => values[index].status === status);
    return createElement(`path.${status}`, [], { d: statusPoints.map((point) => `M${point}h0`).join("") });
  });
  return createElement(
    "svg.sparkline",
    [createElement("polyline", [], { points: points.join(" ") }), ...dots],
    VIEW_BOX,
  );
}
