// The trend of control latency, and the intervals in which control messages were late or lost.

import { createBlock, createElement, createPanel, createRow, createTable, patchChildren } from "./dom.js";
import { formatCount, formatMicroseconds, formatPlantTime } from "./format.js";
import { createTrendChart, getIntervalTimeMs } from "./trend_chart.js";

/** @typedef {import("./types").Trend} Trend */
/** @typedef {{startMs: number, endMs: number, peak: number, condition: Condition}} Span */
/** @typedef {{title: string, column: string, isLatency?: boolean, severity: "high" | "warning"}} Condition */

/** @type {Condition[]} Later ones are drawn over earlier ones. */
const CONDITIONS = [
  { title: "Lost on LAN A", column: "lost_a_count", severity: "warning" },
  { title: "Lost on LAN B", column: "lost_b_count", severity: "warning" },
  { title: "Lost on both LANs", column: "lost_count", severity: "high" },
  { title: "Deadline missed", column: "latency_us", isLatency: true, severity: "high" },
];
const SHADES = { warning: "#f6dc9f", high: "#f0b0aa" };
const MIN_SHADE_WIDTH_PX = 3;

/** @param {Trend} trend @param {string} column */
const listMaxima = (trend, column) => trend.columns[column].map((extremes) => extremes && extremes[1]);

/** Returns each sequence of intervals in which `condition` occurred. @param {Trend} trend @param {Condition} condition @param {number} deadlineUs */
function findSpans(trend, condition, deadlineUs) {
  /** @type {Span[]} */
  const spans = [];
  for (const [index, value] of listMaxima(trend, condition.column).entries()) {
    if (value === null || value <= (condition.isLatency ? deadlineUs : 0)) continue;
    const [startMs, endMs] = [getIntervalTimeMs(trend, index), getIntervalTimeMs(trend, index + 1)];
    const previous = spans.at(-1);
    if (previous?.endMs === startMs) Object.assign(previous, { endMs, peak: Math.max(previous.peak, value) });
    else spans.push({ startMs, endMs, peak: value, condition });
  }
  return spans;
}

/** Removes the losses on one LAN that a loss on both covers. @param {Span[]} spans */
function removeImpliedSpans(spans) {
  const outages = spans.filter(({ condition }) => condition.column === "lost_count");
  return spans.filter(
    ({ startMs, endMs, condition }) =>
      condition.severity === "high" || !outages.some((outage) => outage.startMs <= startMs && endMs <= outage.endMs),
  );
}

/** @param {Span[]} spans @returns {import("dygraphs").dygraphs.Options["underlayCallback"]} */
function makeSpanPainter(spans) {
  return (context, area, graph) => {
    for (const { startMs, endMs, condition } of spans) {
      const [left, right] = [startMs, endMs].map((timeMs) => Number(graph.toDomXCoord(timeMs / 1000)));
      context.fillStyle = SHADES[condition.severity];
      context.fillRect(left, area.y, Math.max(right - left, MIN_SHADE_WIDTH_PX), area.h);
    }
  };
}

/** @param {Span} span */
function createSpanRow({ startMs, endMs, peak, condition }) {
  const text = condition.title + (condition.isLatency ? `: ${formatMicroseconds(peak)} µs` : "");
  return createRow([text, formatPlantTime(startMs), formatPlantTime(endMs)], condition.severity);
}

export function createLatencyTrend() {
  const chart = createTrendChart(
    "Worst control latency (µs, logarithmic)",
    ["LAN A", "LAN B", "Deadline", "First copy"],
    "network/trend",
    "run",
  );
  const caption = "The deadline applies to the first copy of each message. Red: late or lost on both LANs. Amber: lost on one. A gap: no sample or command arrived.";
  chart.element.append(createElement("p", { class: "muted" }, caption));
  const list = createBlock("short");
  list.id = "breaches";
  const resolution = createElement("p", { class: "muted" });
  return {
    element: createBlock(
      "columns sidebar wide",
      chart.element,
      createPanel("Late and lost messages in this span", list, resolution),
    ),

    /** @param {number} deadlineUs */
    async update(deadlineUs) {
      const trend = await chart.fetchTrend();
      const spans = removeImpliedSpans(CONDITIONS.flatMap((condition) => findSpans(trend, condition, deadlineUs)));
      const latencies = [listMaxima(trend, "latency_a_us"), listMaxima(trend, "latency_b_us")];
      // On a ring, each LAN is the slower one for some receiver.
      const firstCopies = listMaxima(trend, "latency_us");
      const plotted = [deadlineUs, ...[...latencies, firstCopies].flat().filter((value) => value !== null)];
      chart.drawSeries(trend, [...latencies, latencies[0].map(() => deadlineUs), firstCopies], {
        // On a linear scale, one long delay would hide the deadline and every lesser breach.
        logscale: true,
        valueRange: [Math.min(...plotted) / 2, 2 * Math.max(...plotted)],
        digitsAfterDecimal: 1,
        colors: ["#7d8790", "#2f6fa8", "#8a8468", "#1d242b"],
        series: { "First copy": { strokeWidth: 2 } },
        underlayCallback: makeSpanPainter(spans),
      });
      const rows = [...spans].reverse().sort((first, second) => second.endMs - first.endMs);
      patchChildren(list, createTable(["Condition", "Not before", "Not after"], rows.map(createSpanRow), "None."));
      resolution.textContent = `Times have a resolution of ${formatCount(trend.interval_ms)} ms. A row can stand for several shorter events.`;
    },
  };
}
