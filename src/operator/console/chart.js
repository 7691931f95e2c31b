import { createBlock, createElement } from "./dom.js";

/** @typedef {(number | null)[]} ChartRow The x value, and then one value for each series. */

/** @type {Dygraph[]} Those of the open page. */
export const graphs = [];

export function destroyCharts() {
  for (const graph of graphs.splice(0)) graph.destroy();
}

/**
 * @param {string} title @param {string[]} labels The x axis, and then each series.
 * @param {HTMLElement[]} controls Shown beside the title.
 */
export function createChart(title, labels, ...controls) {
  const heading = createElement("h2", {}, title);
  const legend = createBlock("legend");
  const plot = createBlock("plot");
  /** @type {Dygraph | undefined} */
  let graph;
  return {
    element: createBlock("panel chart", createBlock("row", heading, ...controls), legend, plot),

    /** @param {string} text */
    setTitle(text) {
      heading.textContent = text;
    },

    /** @param {ChartRow[]} rows @param {import("dygraphs").dygraphs.Options} options */
    drawRows(rows, options = {}) {
      const data = /** @type {number[][]} */ (rows);
      // A response can arrive after its page has been left.
      if (!plot.isConnected) return undefined;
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
        // The default spacing leaves a low chart with a single label.
        axes: { ...options.axes, y: { pixelsPerLabel: 20, ...options.axes?.y } },
      });
      graphs.push(graph);
      return graph;
    },
  };
}
