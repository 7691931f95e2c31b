import { createAlarmBadge, filterAlarms, getSeverity } from "./alarms_page.js";
import { createBlock, createElement, createReading, createSpan, patchChildren } from "./dom.js";
import { formatName, formatNumber } from "./format.js";

/** @typedef {import("./types").PlantStatus} PlantStatus */
/** @typedef {import("./types").UnitSummary} UnitSummary */

const VOLTAGE_BAND_PCT = 1;

/** Returns null unless the unit regulates a known voltage. @param {UnitSummary} unit */
function getDeviationPct({ setpoint, measurement }) {
  if (setpoint?.mode !== "voltage" || typeof measurement?.voltage_pu !== "number") return null;
  return 100 * (measurement.voltage_pu / setpoint.value_pu - 1);
}

/** Returns the unit's abnormal states, most important first. @param {UnitSummary} unit @param {import("./types").Alarm[]} alarms */
export function createUnitBadges(unit, alarms) {
  if (unit.stale) return [createSpan("badge stale", "STALE")];
  const states = [
    ...unit.limiters,
    ...(unit.measurement?.breaker_closed ? [] : ["breaker_open"]),
    ...(Math.abs(getDeviationPct(unit) ?? 0) > VOLTAGE_BAND_PCT ? ["deviation"] : []),
  ];
  const badges = states.map((state) => createSpan("badge warning", formatName(state)));
  if (alarms.length > 0)
    badges.unshift(createAlarmBadge(alarms, `${alarms.length} alarm${alarms.length > 1 ? "s" : ""}`));
  return badges;
}

/** @param {UnitSummary} unit @param {PlantStatus} status @returns {[string, number, number][]} */
function listNodeCounts(unit, status) {
  return [
    ["C", unit.driving_controller_count, status.controllers_per_unit],
    ["S", unit.valid_sensor_count, status.sensors_per_unit],
    ["B", unit.firing_bridge_count, status.bridges_per_unit],
  ];
}

/** The band covers the middle half of the bar. @param {number | null} deviationPct */
function createDeviationBar(deviationPct) {
  if (deviationPct === null) return createBlock("deviation");
  const positionPct = Math.min(100, Math.max(0, 50 + (25 * deviationPct) / VOLTAGE_BAND_PCT));
  return createBlock("deviation", createElement("span", { style: `left: ${positionPct.toFixed(0)}%` }));
}

/** @param {UnitSummary} unit @param {PlantStatus} status @param {import("./types").Alarm[]} alarms */
function createUnitTile(unit, status, alarms) {
  const { measurement, setpoint } = unit;
  const state = createUnitBadges(unit, alarms)[0] ?? createSpan("muted", formatName(setpoint?.mode ?? ""));
  const counts = listNodeCounts(unit, status).map(([role, count, total]) =>
    createElement(count < total ? "b" : "span", { class: count < total ? "" : "muted" }, `${role} ${count}/${total}`),
  );
  return createElement(
    "a",
    { class: `panel unit ${unit.stale ? "stale" : getSeverity(alarms)}`, href: `#/unit/${unit.name}` },
    createBlock("", createElement("strong", {}, unit.name), state),
    createBlock(
      "",
      createSpan("value", formatNumber(measurement?.voltage_pu)),
      createSpan("setpoint", `SP ${formatNumber(setpoint?.value_pu)}`),
    ),
    createDeviationBar(getDeviationPct(unit)),
    createBlock(
      "muted",
      createSpan("", `P ${formatNumber(measurement?.active_power_pu, 2)}`),
      createSpan("", `Q ${formatNumber(measurement?.reactive_power_pu, 2)}`),
      createSpan("", `Ifd ${formatNumber(measurement?.field_current_pu, 2)}`),
    ),
    createBlock("", ...counts),
  );
}

/** @param {PlantStatus} status */
function createPlantReadings(status) {
  /** @param {string} label @param {(unit: UnitSummary) => boolean | undefined} isCounted */
  const countUnits = (label, isCounted) => {
    const count = status.units.filter((unit) => !unit.stale && isCounted(unit)).length;
    return createReading(label, String(count), `of ${status.units.length}`);
  };
  /** @param {string} label @param {number} roleIndex */
  const countNodes = (label, roleIndex) => {
    const counts = status.units.map((unit) => listNodeCounts(unit, status)[roleIndex]);
    return createReading(
      label,
      String(counts.reduce((sum, [, count]) => sum + count, 0)),
      `of ${counts.length * counts[0][2]}`,
    );
  };
  const currentCount = status.station_nodes.filter((node) => !node.stale).length;
  return [
    countUnits("Units on line", (unit) => unit.measurement?.breaker_closed),
    countUnits("Units with full redundancy", (unit) =>
      listNodeCounts(unit, status).every(([, count, total]) => count === total),
    ),
    ...["Controllers driving (C)", "Sensors valid (S)", "Bridges firing (B)"].map(countNodes),
    createReading("Gateways and archives", String(currentCount), `of ${status.station_nodes.length}`),
  ];
}

/** @returns {import("./types").Page} */
export function createOverviewPage() {
  const readings = createElement("dl");
  const tiles = createBlock("units");
  const caption = `Terminal voltage and setpoint (SP) in pu. The band of each bar is ±${VOLTAGE_BAND_PCT}% of the setpoint, before droop.`;
  return {
    elements: [createBlock("panel", readings), tiles, createBlock("muted", caption)],
    update(status, alarms) {
      patchChildren(readings, ...createPlantReadings(status));
      patchChildren(
        tiles,
        ...status.units.map((unit) => createUnitTile(unit, status, filterAlarms(alarms.active, unit.name))),
      );
    },
  };
}
