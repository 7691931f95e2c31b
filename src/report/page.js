// Draws the charts and sorts the tables of a page that HtmlPage wrote.

/**
 * @typedef {{name: string, isDashed: boolean, isLimit: boolean, values: (number | null)[]}} Series
 * @typedef {{start: number, end: number, severity: "normal" | "warning" | "alarm"}} Band
 * @typedef {{xLabel: string, yLabel: string, xValues: number[], series: Series[], bands: Band[]}} Chart
 * @typedef {{toDomXCoord: (value: number) => number}} Graph
 */

/** @type {new (element: Element, rows: (number | null)[][], options: object) => Graph} */
const GraphClass = Reflect.get(window, "Dygraph");

const SERIES_COLORS = ["#1f4e79", "#5aa0a8", "#7d858c", "#8a6fa8", "#6b8e4e", "#2b2f33", "#a08060", "#7f9fd0"];
const BAND_COLORS = { normal: "#5b667026", warning: "#d99a1c40", alarm: "#b3261e33" };
const LIMIT_COLOR = "#b3261e";
const MAX_MARKED_POINT_COUNT = 200;
/** Fits between the margins of A4 and Letter paper. */
const PRINT_WIDTH_PX = 690;
/** A table's font size on paper over that on the screen, as in page.css. */
const PRINT_FONT_RATIO = 10 / 14;

/** @param {Element} figure */
function drawChart(figure) {
  const plot = figure.querySelector(".plot");
  // dygraphs needs the element's size, so a collapsed chart is drawn when it is opened.
  if (!plot || plot.hasChildNodes() || figure.closest("details:not([open])")) return;
  /** @type {Chart} */
  const chart = JSON.parse(figure.querySelector("script")?.textContent ?? "");
  const rows = chart.xValues.map((x, index) => [x, ...chart.series.map((series) => series.values[index])]);
  new GraphClass(plot, rows, {
    labels: [chart.xLabel, ...chart.series.map((series) => series.name)],
    series: Object.fromEntries(
      chart.series.map((series) => [
        series.name,
        {
          strokePattern: series.isDashed ? [5, 4] : null,
          ...(series.isLimit && { color: LIMIT_COLOR, strokeWidth: 2, drawPoints: false }),
        },
      ]),
    ),
    colors: SERIES_COLORS,
    xlabel: chart.xLabel,
    ylabel: chart.yLabel,
    legend: "always",
    labelsDiv: figure.querySelector(".legend"),
    digitsAfterDecimal: 6,
    maxNumberWidth: 12,
    strokeWidth: 1.5,
    drawPoints: rows.length <= MAX_MARKED_POINT_COUNT,
    pointSize: 2,
    gridLineColor: "#d4d8dc",
    axes: { y: { axisLabelWidth: 72 } },
    rightGap: 24,
    /** @type {(context: CanvasRenderingContext2D, area: {y: number, h: number}, graph: Graph) => void} */
    underlayCallback: (context, area, graph) => {
      for (const band of chart.bands) {
        const left = graph.toDomXCoord(band.start);
        context.fillStyle = BAND_COLORS[band.severity];
        context.fillRect(left, area.y, Math.max(graph.toDomXCoord(band.end) - left, 2), area.h);
      }
    },
  });
}

// A canvas keeps the width that it was drawn at, so the paper would cut it off. It is scaled, because Chromium prints a
// canvas blank if it is drawn again at this point.
function scaleChartsForPaper() {
  for (const canvas of document.querySelectorAll("canvas")) {
    const scale = Math.min(1, PRINT_WIDTH_PX / parseFloat(canvas.style.width));
    canvas.closest("figure")?.style.setProperty("--print-scale", String(scale));
  }
}

// A table of 8 or more columns can be wider than the paper even if every cell wraps, and paper does not scroll.
function scaleTablesForPaper() {
  for (const table of document.querySelectorAll("table")) {
    if (!table.querySelector("th:nth-child(8)")) continue;
    table.style.width = "min-content";
    const scale = Math.min(1, PRINT_WIDTH_PX / (PRINT_FONT_RATIO * table.offsetWidth));
    table.style.width = "";
    table.style.setProperty("--print-scale", String(scale));
  }
}

/** Returns the number with which a cell begins. Cells without one sort after all others. @param {string} text */
function parseNumber(text) {
  const value = parseFloat(text.replaceAll(",", ""));
  return Number.isNaN(value) ? Infinity : value;
}

/** @param {HTMLTableCellElement} heading */
function sortTable(heading) {
  const table = heading.closest("table");
  if (!table) return;
  const sign = heading.getAttribute("aria-sort") === "descending" ? 1 : -1;
  table.querySelectorAll("th").forEach((other) => other.removeAttribute("aria-sort"));
  heading.setAttribute("aria-sort", sign > 0 ? "ascending" : "descending");
  const rows = Array.from(table.tBodies[0].rows).sort((first, second) => {
    const [left, right] = [first, second].map((row) => row.cells[heading.cellIndex].textContent ?? "");
    return sign * (parseNumber(left) - parseNumber(right) || left.localeCompare(right));
  });
  rows.forEach((row) => table.tBodies[0].append(row));
}

function drawVisibleCharts() {
  document.querySelectorAll("figure").forEach(drawChart);
}

window.addEventListener("beforeprint", scaleChartsForPaper);
window.addEventListener("beforeprint", scaleTablesForPaper);
document.addEventListener("toggle", drawVisibleCharts, true);
document.querySelectorAll("th").forEach((heading) => heading.addEventListener("click", () => sortTable(heading)));
drawVisibleCharts();

export {};
