// Charts of the trends that the server keeps.

import { fetchJson } from "./api.js";
import { createChart } from "./chart.js";
import { createElement, createLabel } from "./dom.js";
import { formatPlantTime } from "./format.js";

/** @typedef {import("./types").Trend} Trend */
/** @typedef {import("./chart.js").ChartRow} ChartRow */

const WINDOW_TITLES = { minute: "Last minute", ten_minutes: "Last 10 minutes", run: "Whole run" };

/** @param {Trend} trend @param {number} index Returns the start of that interval. */
export const getIntervalTimeMs = (trend, index) => trend.start_ms + index * trend.interval_ms;

/**
 * @param {string} title @param {string[]} seriesNames @param {string} path Of the trend, relative to /api/v1/.
 * @param {keyof WINDOW_TITLES} initialWindow @param {HTMLElement[]} controls
 */
export function createTrendChart(title, seriesNames, path, initialWindow, ...controls) {
  const windows = Object.entries(WINDOW_TITLES).map(([name, text]) => new Option(text, name));
  const select = createElement("select", { id: "trend-window" }, ...windows);
  select.value = initialWindow;
  const chart = createChart(title, ["Plant time", ...seriesNames], ...controls, createLabel("Span", select));
  /** @type {Dygraph | undefined} */
  let graph;
  chart.element.addEventListener("change", () => graph?.resetZoom());
  return {
    element: chart.element,

    /** @returns {Promise<Trend>} */
    fetchTrend: () => fetchJson(`${path}?window=${select.value}`),

    /**
     * Draws each value across its interval. A null is a gap.
     * @param {Trend} trend @param {(number | null)[][]} series One value for each interval of `trend`.
     * @param {import("dygraphs").dygraphs.Options} options
     */
    drawSeries(trend, series, options) {
      const rows = Array.from({ length: series[0].length + 1 }, (_, index) => [
        getIntervalTimeMs(trend, index) / 1000,
        ...series.map((values) => values[index] ?? null),
      ]);
      const formatTime = (/** @type {number | Date} */ timeS) =>
        formatPlantTime(Math.round(1000 * Number(timeS))).replace(/\.?0+$(?<=\.\d+)/, "");
      const x = { axisLabelFormatter: formatTime, valueFormatter: formatTime, axisLabelWidth: 70, pixelsPerLabel: 80 };
      graph = chart.drawRows(rows, { stepPlot: true, pointSize: 0, ...options, axes: { ...options.axes, x } });
    },
  };
}
