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
  const shapes = [...Map.groupBy(visiblePoints, (point) => point.segmentIndex).values()].flatMap((segment) => {
    const xs = segment.map((point) => ((100 * (point.time - startTime)) / CHART_DURATION_MS).toFixed(2));
    const vertices = segment.map((point, index) => `${xs[index]},${100 - (100 * point.value) / scale}`);
    return [
      createElement("polygon", [], { points: `${xs[0]},100 ${vertices.join(" ")} ${xs.at(-1)},100` }),
      // The repeated vertex makes a segment of one point visible.
      createElement("polyline", [], { points: [vertices[0], ...vertices].join(" ") }),
    ];
  });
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
 * An undefined value interrupts the line.
 * @param {{ value: number | undefined, status: string | undefined }[]} values
 */
export function createSparkline(values) {
  const numbers = values.flatMap(({ value }) => value ?? []);
  const minimum = Math.min(...numbers);
  const range = Math.max(...numbers) - minimum;
  const points = values.flatMap(({ value, status }, index) => {
    if (value === undefined) return [];
    const y = range === 0 ? 50 : 100 - (100 * (value - minimum)) / range;
    const vertex = `${((98 * (index + 1)) / values.length).toFixed(1)},${y.toFixed(1)}`;
    return { status, vertex, isConnected: values[index - 1]?.value !== undefined };
  });
  const line = points.map(({ vertex, isConnected }) => (isConnected ? "L" : "M") + vertex).join("");
  const dots = ["provisional", "complete"].map((status) => {
    const statusPoints = points.filter((point) => point.status === status);
    return createElement(`path.${status}`, [], { d: statusPoints.map(({ vertex }) => `M${vertex}h0`).join("") });
  });
  return createElement("svg.sparkline", [createElement("path.line", [], { d: line }), ...dots], VIEW_BOX);
}
