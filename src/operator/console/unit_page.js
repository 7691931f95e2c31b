import {
  createAlarmBadge,
  createAlarmLog,
  filterAlarms,
  formatCondition,
  getSeverity,
  sortAlarms,
} from "./alarms_page.js";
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
import { createUnitBadges } from "./overview_page.js";
import { createSetpointForm } from "./setpoint_form.js";

/** @typedef {import("./types").ActiveAlarm} ActiveAlarm */
/** @typedef {import("./types").NodeStatus} NodeStatus */
/** @typedef {Record<string, (node: NodeStatus) => string>} Columns */

/** Keeps sensor noise from filling the chart. */
const TREND_MARGIN_PU = 0.005;

/** @type {Columns} */
const CONTROLLER_COLUMNS = {
  "Command (cos α)": (node) => formatNumber(node.command, 4),
  "Setpoint (pu)": (node) => formatNumber(node.setpoint?.value_pu, 4),
  "Voting peers": (node) => formatNumber(node.peer_count, 0),
};
/** @type {Columns} */
const SENSOR_COLUMNS = {
  "Voltage (pu)": (node) => formatNumber(node.voltage_pu, 4),
  "P (pu)": (node) => formatNumber(node.active_power_pu),
  "Q (pu)": (node) => formatNumber(node.reactive_power_pu),
};
/** @type {Columns} */
const BRIDGE_COLUMNS = {
  "Command (cos α)": (node) => formatNumber(node.command, 4),
  "Current (pu)": (node) => formatNumber(node.current_pu),
  "Controllers heard": (node) => formatNumber(node.controller_count, 0),
};

/** @type {Record<string, import("./chart.js").ChartRow[]>} */
const trends = {};

/** Extends every unit's trend, whichever page is open. @param {import("./types").PlantStatus} status */
export function recordUnitTrends(status) {
  for (const { name, stale, measurement, setpoint } of status.units) {
    const values = [measurement?.voltage_pu ?? null, setpoint?.mode === "voltage" ? setpoint.value_pu : null];
    appendTrendRow((trends[name] ??= []), status.plant_ms, stale ? [null, null] : values);
  }
}

/** @param {NodeStatus} node @param {ActiveAlarm[]} alarms */
function createStateCell(node, alarms) {
  const age = node.age_ms === null ? "" : ` ${formatNumber(node.age_ms / 1000, 1)} s`;
  const state = formatName(node.state ?? "sampling") + (node.hold_reason ? `: ${formatName(node.hold_reason)}` : "");
  const badge = alarms.length > 0 ? createAlarmBadge(alarms, formatCondition(sortAlarms(alarms)[0])) : "";
  return createSpan("", node.stale ? createSpan("badge stale", `STALE${age}`) : state, " ", badge);
}

/** @param {string} title @param {NodeStatus[]} nodes @param {Columns} columns @param {ActiveAlarm[]} unitAlarms */
function createNodePanel(title, nodes, columns, unitAlarms) {
  const rows = nodes.map((node) => {
    const alarms = unitAlarms.filter(({ subject }) => subject === node.name);
    const severity = getSeverity(alarms) || (node.state === "joining" || node.state === "holding" ? "warning" : "");
    const cells = Object.values(columns).map((formatCell) => formatCell(node));
    return createRow([node.name, createStateCell(node, alarms), ...cells], node.stale ? "stale" : severity);
  });
  return createPanel(title, createBlock("nodes", createTable(["Node", "State", ...Object.keys(columns)], rows)));
}

/** @param {import("./types").UnitSummary} unit */
function createUnitReadings({ measurement, setpoint }) {
  return createElement(
    "dl",
    {},
    createReading("Terminal voltage", formatNumber(measurement?.voltage_pu, 4), "pu"),
    createReading("Setpoint", createSpan("setpoint", formatNumber(setpoint?.value_pu, 4)), "pu"),
    createReading("Mode", formatName(setpoint?.mode ?? "–")),
    createReading("Active power", formatNumber(measurement?.active_power_pu), "pu"),
    createReading("Reactive power", formatNumber(measurement?.reactive_power_pu), "pu"),
    createReading("Field current", formatNumber(measurement?.field_current_pu), "pu"),
    createReading("Field voltage", formatNumber(measurement?.field_voltage_pu, 2), "pu"),
  );
}

/** @param {string} unitName @returns {import("./types").Page} */
export function createUnitPage(unitName) {
  const [heading, readings, tables] = [createBlock("row"), createBlock(""), createBlock("columns")];
  const chart = createChart("Terminal voltage (pu)", ["Plant time (s)", "Voltage", "Setpoint"]);
  const form = createSetpointForm(unitName);
  return {
    elements: [heading, readings, createBlock("columns sidebar", chart.element, form.element), tables],
    async update(_status, plantAlarms) {
      /** @type {import("./types").UnitStatus} */
      const unit = await fetchJson(`units/${unitName}`);
      const alarms = filterAlarms(plantAlarms.active, unitName);
      patchChildren(
        heading,
        createElement("h1", {}, `Unit ${unitName}`),
        createBlock("row", ...createUnitBadges(unit, alarms)),
        createElement("a", { class: "button end", href: `#/records/${unitName}` }, "Unit records"),
        createElement("a", { class: "button", href: `#/faults/${unitName}` }, "Inject a fault"),
      );
      patchChildren(readings, createBlock(unit.stale ? "panel stale" : "panel", createUnitReadings(unit)));
      patchChildren(
        tables,
        createBlock(
          "stack",
          createNodePanel("Controllers", unit.controllers, CONTROLLER_COLUMNS, alarms),
          createNodePanel("Sensors", unit.sensors, SENSOR_COLUMNS, alarms),
        ),
        createBlock(
          "stack",
          createNodePanel("Bridges", unit.bridges, BRIDGE_COLUMNS, alarms),
          createAlarmLog(filterAlarms(plantAlarms.log, unitName)),
        ),
      );
      form.update(unit);
      const values = trends[unit.name].flatMap((row) => row.slice(1)).filter((value) => value !== null);
      chart.drawRows(trends[unit.name], {
        valueRange:
          values.length > 0 ? [Math.min(...values) - TREND_MARGIN_PU, Math.max(...values) + TREND_MARGIN_PU] : null,
        series: { Setpoint: { stepPlot: true, strokePattern: [6, 4] } },
      });
    },
  };
}
