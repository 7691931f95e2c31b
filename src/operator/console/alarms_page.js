import { createBlock, createElement, createPanel, createRow, createSpan, createTable, patchChildren } from "./dom.js";
import { formatName, formatPlantTime } from "./format.js";

/** @typedef {import("./types").Alarm} Alarm */
/** @typedef {import("./types").ActiveAlarm} ActiveAlarm */

const HIGH_PRIORITY_ALARMS = ["node_dead", "bridge_holding", "voltage_measurement_lost", "disk_error"];
const MAX_UNGROUPED_PATH_COUNT = 4;
const MAX_LISTED_OBSERVER_COUNT = 3;

/** Returns the class of the highest priority among `alarms`. @param {Alarm[]} alarms */
export function getSeverity(alarms) {
  if (alarms.some(({ alarm }) => HIGH_PRIORITY_ALARMS.includes(alarm))) return "high";
  return alarms.length > 0 ? "warning" : "";
}

/** The shape repeats the colour. @param {Alarm[]} alarms @param {string} text */
export function createAlarmBadge(alarms, text) {
  const severity = getSeverity(alarms);
  return createSpan(`badge ${severity}`, `${severity === "high" ? "■" : "▲"} ${text}`);
}

/** Highest priority first, and then newest first. @param {ActiveAlarm[]} alarms */
export function sortAlarms(alarms) {
  const getRank = (/** @type {Alarm} */ alarm) => Number(getSeverity([alarm]) === "high");
  return [...alarms].sort((first, second) => getRank(second) - getRank(first) || second.since_ms - first.since_ms);
}

/**
 * One failed trunk or switch raises hundreds of path alarms. Replaces each such flood with its first entry.
 * @template {Alarm} Entry
 * @param {Entry[]} entries
 * @param {(entry: Entry) => unknown} getGroupKey Separates the groups within a LAN.
 */
export function groupPathAlarms(entries, getGroupKey = () => "") {
  /** @type {Map<unknown, Entry[]>} */
  const groups = new Map();
  const getKey = (/** @type {Entry} */ entry) => (entry.lan ? `${entry.lan} ${getGroupKey(entry)}` : entry);
  for (const entry of entries) groups.set(getKey(entry), [...(groups.get(getKey(entry)) ?? []), entry]);
  return entries.flatMap((entry) => {
    const group = groups.get(getKey(entry)) ?? [];
    if (group.length <= MAX_UNGROUPED_PATH_COUNT) return [entry];
    return entry === group[0] ? [{ ...entry, subject: `${group.length} nodes` }] : [];
  });
}

/** @param {Alarm} alarm */
export const formatCondition = (alarm) =>
  formatName(alarm.alarm) + (alarm.lan ? `, LAN ${alarm.lan.toUpperCase()}` : "");

/** @template {Alarm} Entry @param {Entry[]} alarms @param {string} unitName */
export const filterAlarms = (alarms, unitName) => alarms.filter(({ subject }) => subject.startsWith(`${unitName}.`));

/** @param {Alarm} alarm */
function createSubjectLink({ subject }) {
  return subject.includes(".") ? createElement("a", { href: `#/unit/${subject.split(".")[0]}` }, subject) : subject;
}

/** @param {ActiveAlarm} alarm */
function createActiveRow(alarm) {
  const { observers } = alarm;
  return createRow([
    createAlarmBadge([alarm], formatName(getSeverity([alarm]))),
    formatPlantTime(alarm.since_ms),
    createSubjectLink(alarm),
    formatCondition(alarm),
    observers.length > MAX_LISTED_OBSERVER_COUNT ? `${observers.length} nodes` : observers.join(", "),
  ]);
}

/** @param {import("./types").AlarmChange[]} log */
export function createAlarmLog(log) {
  const rows = groupPathAlarms(log, (entry) => [entry.active, Math.floor(entry.plant_ms / 1000)]).map((entry) => {
    const change = entry.active ? "Raised" : "Cleared";
    return createRow([formatPlantTime(entry.plant_ms), createSubjectLink(entry), formatCondition(entry), change]);
  });
  return createPanel("Alarm log", createTable(["Plant time", "Node", "Condition", "Change"], rows, "No changes."));
}

/** @returns {import("./types").Page} */
export function createAlarmsPage() {
  const root = createBlock("columns tall");
  return {
    elements: [root],
    update(_status, alarms) {
      const headings = ["Priority", "Since", "Node", "Condition", "Reported by"];
      const rows = groupPathAlarms(sortAlarms(alarms.active)).map(createActiveRow);
      const table = createTable(headings, rows, "No active alarms.");
      patchChildren(root, createPanel(`Active alarms (${alarms.active.length})`, table), createAlarmLog(alarms.log));
    },
  };
}
