import { createBlock, createPanel } from "./dom.js";

/** @typedef {(number | null)[]} ChartRow The x value, and then one value for each series. */

const MAX_TREND_ROW_COUNT = 600;

/** @type {Dygraph[]} */
const graphs = [];

export function destroyCharts() {
  for (const graph of graphs.splice(0)) graph.destroy();
}

/** Appends to a bounded trend. @param {ChartRow[]} rows @param {number} timeMs @param {(number | null)[]} values */
export function appendTrendRow(rows, timeMs, values) {
  // Plant time restarts with each run.
  while ((rows.at(-1)?.[0] ?? -Infinity) >= timeMs / 1000) rows.pop();
  rows.push([timeMs / 1000, ...values]);
  if (rows.length > MAX_TREND_ROW_COUNT) rows.shift();
}

/** @param {string} title @param {string[]} labels The x axis, and then each series. */
export function createChart(title, labels) {
  const legend = createBlock("legend");
  const plot = createBlock("plot");
  /** @type {Dygraph | undefined} */
  let graph;
  return {
    element: createPanel(title, legend, plot),

    /**
     * Requires that `element` is in the document.
     * @param {ChartRow[]} rows @param {import("dygraphs").dygraphs.Options} options
     */
    drawRows(rows, options = {}) {
      const data = /** @type {number[][]} */ (rows);
      if (graph) {
        graph.updateOptions({ ...options, file: data });
        return graph;
      }
      graph = new Dygraph(plot, data, {
        labels,
        xlabel: labels[0],
        labelsDiv: legend,
        legend: "always",
        colors: ["#1d242b", "#2f6fa8", "#8894a0"],
        gridLineColor: "#b9c0c7",
        axisLineColor: "#98a2ab",
        strokeWidth: 1.5,
        digitsAfterDecimal: 4,
        ...options,
      });
      graphs.push(graph);
      return graph;
    },
  };
}
