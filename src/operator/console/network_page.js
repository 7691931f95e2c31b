import { fetchJson } from "./api.js";
import { appendTrendRow, createChart } from "./chart.js";
import {
  createBlock,
  createElement,
  createPanel,
  createReading,
  createRow,
  createSpan,
  createTable,
  patchChildren,
} from "./dom.js";
import { formatName, formatNumber } from "./format.js";

const TRAFFIC_CLASSES = ["control", "setpoint", "status", "discovery", "record"];
const HIGH_LOAD_RATIO = 0.9;

/** @type {import("./chart.js").ChartRow[]} */
const latencyTrend = [];

/** @param {import("./types").Port} port */
const getTotalLoad = (port) => Object.values(port.load_mbit_s).reduce((sum, load) => sum + load);

/** @param {import("./types").Port} port */
function createPortRow(port) {
  const segments = TRAFFIC_CLASSES.map((name) =>
    createElement("span", {
      "data-class": name,
      style: `width: ${(100 * port.load_mbit_s[name]) / port.rate_mbit_s}%`,
    }),
  );
  const title = TRAFFIC_CLASSES.map((name) => `${formatName(name)}: ${port.load_mbit_s[name]} Mbit/s`).join("\n");
  const load = getTotalLoad(port);
  const bar = createElement("div", { class: "load", title }, ...segments);
  return createRow(
    [
      port.name.replace(">", " → "),
      bar,
      formatNumber(load, 1),
      port.recent_drop_count > 0
        ? createSpan("badge warning", `▲ ${port.drop_count}, rising`)
        : String(port.drop_count),
    ],
    port.recent_drop_count > 0 || load > HIGH_LOAD_RATIO * port.rate_mbit_s ? "warning" : "",
  );
}

/** @param {import("./types").Lan} lan @param {number} deadlineUs @param {import("./types").Alarm[]} alarms */
function createLanSummary(lan, deadlineUs, alarms) {
  const pathCount = alarms.filter((alarm) => alarm.lan === lan.name).length;
  const latencyUs = lan.recent_control_latency_us;
  const readings = createElement(
    "dl",
    {},
    createReading(
      "Control latency now",
      latencyUs === null ? "No traffic" : `≤ ${Math.ceil(latencyUs)}`,
      latencyUs === null ? "" : "µs",
    ),
    createReading("Maximum of the run", formatNumber(Math.ceil(lan.max_control_latency_us), 0), "µs"),
    createReading("Deadline", formatNumber(deadlineUs, 0), "µs"),
    createReading("Paths down", String(pathCount)),
  );
  const panel = createPanel(`LAN ${lan.name.toUpperCase()}`, readings);
  panel.classList.toggle("warning", pathCount > 0 || (latencyUs ?? Infinity) > deadlineUs);
  return panel;
}

/** @param {import("./types").Lan} lan */
function createPortPanel(lan) {
  // Ports that drop frames come first. Coarse steps keep similar loads from changing their order at every sample.
  const getRank = (/** @type {import("./types").Port} */ port) =>
    (port.recent_drop_count > 0 ? 100 : 0) + Math.round((20 * getTotalLoad(port)) / port.rate_mbit_s);
  const rows = [...lan.ports].sort((first, second) => getRank(second) - getRank(first)).map(createPortRow);
  const keys = TRAFFIC_CLASSES.map((name) =>
    createElement("span", { class: "key", "data-class": name }, formatName(name)),
  );
  const table = createTable(["Port", "Share of the link rate", "Mbit/s", "Dropped frames"], rows);
  return createPanel(
    `Link load on LAN ${lan.name.toUpperCase()}`,
    createBlock("stack", createSpan("row muted", ...keys), table),
  );
}

/** @returns {import("./types").Page} */
export function createNetworkPage() {
  const [summaries, ports] = [createBlock("columns"), createBlock("columns")];
  const chart = createChart("Worst control latency against the deadline (µs)", [
    "Plant time (s)",
    "LAN A",
    "LAN B",
    "Deadline",
  ]);
  return {
    elements: [summaries, chart.element, ports],
    async update(_status, alarms) {
      /** @type {import("./types").Network} */
      const { lans, deadline_us, plant_ms } = await fetchJson("network");
      patchChildren(summaries, ...lans.map((lan) => createLanSummary(lan, deadline_us, alarms.active)));
      patchChildren(ports, ...lans.map(createPortPanel));
      appendTrendRow(latencyTrend, plant_ms, [...lans.map((lan) => lan.recent_control_latency_us), deadline_us]);
      chart.drawRows(latencyTrend, { includeZero: true, series: { Deadline: { strokePattern: [6, 4] } } });
    },
  };
}
