import { createElement, createLabel } from "./dom.js";
import { formatQuantity, getRegulatedQuantity, QUANTITIES } from "./quantities.js";
import { createTrendChart } from "./trend_chart.js";

/** Keeps noise from filling the chart. In pu, or in radians of the power factor's angle. */
const MARGIN = 0.005;

/**
 * Returns one setpoint for each interval: of two, the one that the previous interval did not end with.
 * @param {import("./types").Extremes[]} column
 */
function listSetpoints(column) {
  /** @type {number | null} */
  let previous = null;
  return column.map((extremes) => (previous = extremes && extremes[extremes[0] === previous ? 1 : 0]));
}

/** The trend of the quantity that the unit regulates, or of another that the operator selects. @param {string} unitName */
export function createUnitTrend(unitName) {
  const options = Object.entries(QUANTITIES).map(
    ([name, { title }]) => new Option(name === "power_factor" ? title : `${title} (pu)`, name),
  );
  const select = createElement("select", { id: "trend-quantity" }, ...options);
  const seriesNames = ["Upper extreme", "Lower extreme", "Setpoint"];
  const chart = createTrendChart(
    "Trend",
    seriesNames,
    `units/${unitName}/trend`,
    "minute",
    createLabel("Show", select),
  );
  let regulatedQuantity = "";
  return {
    element: chart.element,

    /** @param {import("./types").UnitSummary} unit */
    async update(unit) {
      if (regulatedQuantity !== getRegulatedQuantity(unit))
        select.value = regulatedQuantity = getRegulatedQuantity(unit);
      const trend = await chart.fetchTrend();
      const quantity = select.value;
      const [values, setpoints] = QUANTITIES[quantity].columns.map((name) => trend.columns[name]);
      const series = [
        values.map((extremes) => extremes && extremes[1]),
        values.map((extremes) => extremes && extremes[0]),
        listSetpoints(setpoints),
      ];
      const plotted = series.flat().filter((value) => value !== null);
      const [min, max] = plotted.length > 0 ? [Math.min(...plotted), Math.max(...plotted)] : [0, 1];
      const margin = Math.max(MARGIN, 0.05 * (max - min));
      const isAngle = quantity === "power_factor";
      const formatValue = (/** @type {number | Date} */ plottedValue) => {
        const value = Number(plottedValue);
        if (!isAngle) return formatQuantity(quantity, value, 4)[0];
        return formatQuantity(quantity, (value < 0 ? -1 : 1) * Math.abs(Math.cos(value)), 4).join(" ");
      };
      chart.drawSeries(trend, series, {
        valueRange: [min - margin, max + margin],
        colors: ["#1d242b", "#7d8892", "#2f7fd0"],
        axes: {
          y: { axisLabelFormatter: formatValue, valueFormatter: formatValue, axisLabelWidth: isAngle ? 76 : 50 },
        },
      });
    },
  };
}
