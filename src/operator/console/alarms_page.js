import { getApiUrl } from "./api.js";
import { createBlock, createElement, createPanel, createRow, createSpan, createTable, patchChildren } from "./dom.js";
import { formatName, formatPlantTime } from "./format.js";

/** @typedef {import("./types").Alarm} Alarm */
/** @typedef {import("./types").ActiveAlarm} ActiveAlarm */
/** @typedef {import("./types").AlarmChange} AlarmChange */
/** @typedef {{members?: string[], consequences?: Record<string, number>}} GroupDetails */

/** Most important first. */
const HIGH_PRIORITY_ALARMS = [
  "unit_tripped",
  "lost_synchronism",
  "voltage_out_of_band",
  "setpoint_required",
  "deadline_missed",
  "bridge_holding",
  "voltage_measurement_lost",
  "node_dead",
  "store_damaged",
  "disk_error",
];
const MAX_UNGROUPED_COUNT = 4;
const MAX_LISTED_MEMBER_COUNT = 9;
/** Changes of one kind that follow each other within this are one flood. */
const MAX_FLOOD_GAP_MS = 10;

/** Returns 0 for the most important. A cause ranks as high as its consequences. @param {Alarm & GroupDetails} entry */
function getRank({ alarm, consequences = {} }) {
  const rank = HIGH_PRIORITY_ALARMS.findIndex((name) => name === alarm || name in consequences);
  return rank < 0 ? HIGH_PRIORITY_ALARMS.length : rank;
}

/** Returns the class of the highest priority among `alarms`. @param {Alarm[]} alarms */
export function getSeverity(alarms) {
  if (alarms.some((alarm) => getRank(alarm) < HIGH_PRIORITY_ALARMS.length)) return "high";
  return alarms.length > 0 ? "warning" : "";
}

/** The shape repeats the colour. @param {Alarm[]} alarms @param {string} text */
export function createAlarmBadge(alarms, text) {
  const severity = getSeverity(alarms);
  return createSpan(`badge ${severity}`, `${severity === "high" ? "■" : "▲"} ${text}`);
}

/** Most important first, and then newest first. @template {ActiveAlarm} Entry @param {Entry[]} alarms */
export function sortAlarms(alarms) {
  return [...alarms].sort((first, second) => getRank(first) - getRank(second) || second.since_ms - first.since_ms);
}

/** @param {Alarm} alarm */
export function formatCondition({ alarm, lan, detail }) {
  const qualifier = lan ? `LAN ${lan.toUpperCase()}` : detail?.replaceAll("_", " ");
  return formatName(alarm) + (qualifier ? `, ${qualifier}` : "");
}

/** Returns the unit that a node or link belongs to, or that `subject` is. @param {string} subject */
const findUnitName = (subject) => subject.match(/\bu\d+\b/)?.[0];

/** @template {Alarm} Entry @param {Entry[]} alarms @param {string} unitName */
export const filterAlarms = (alarms, unitName) => alarms.filter(({ subject }) => findUnitName(subject) === unitName);

/** @param {string} subject @param {number} count */
function formatSubjectCount(subject, count) {
  if (subject.includes("/")) return `${count} links`;
  return `${count} ${findUnitName(subject) === subject ? "units" : "nodes"}`;
}

/**
 * Replaces each flood by its last element, the oldest, with the subjects of all as `members`.
 * @template {Alarm} Entry
 * @param {Entry[]} entries Those of one kind are newest first.
 * @param {(entry: Entry) => string} getKind
 * @param {(newer: Entry, older: Entry) => boolean} isSameFlood
 * @returns {(Entry & GroupDetails)[]}
 */
function groupFloods(entries, getKind, isSameFlood) {
  /** @type {Map<string, Entry[]>} */
  const openFloods = new Map();
  const floods = entries.map((entry) => {
    const openFlood = openFloods.get(getKind(entry));
    const flood = openFlood && isSameFlood(openFlood[openFlood.length - 1], entry) ? openFlood : [];
    flood.push(entry);
    openFloods.set(getKind(entry), flood);
    return flood;
  });
  return entries.flatMap((entry, index) => {
    const flood = floods[index];
    if (flood.length <= MAX_UNGROUPED_COUNT) return [entry];
    if (entry !== flood[flood.length - 1]) return [];
    const members = [...new Set(flood.map(({ subject }) => subject))].sort();
    return [{ ...entry, subject: formatSubjectCount(entry.subject, members.length), members }];
  });
}

/** Sorts the alarms, and folds each flood into its cause or into one entry. @param {ActiveAlarm[]} alarms */
export function groupActiveAlarms(alarms) {
  /** @type {Map<string, Record<string, number>>} */
  const consequences = new Map();
  for (const { alarm, causes: links } of alarms) {
    for (const link of links) {
      const counts = consequences.get(link) ?? {};
      consequences.set(link, { ...counts, [alarm]: (counts[alarm] ?? 0) + 1 });
    }
  }
  const causes = alarms.filter(({ cause }) => !cause);
  const entries = sortAlarms(causes.map((alarm) => ({ ...alarm, consequences: consequences.get(alarm.subject) })));
  return groupFloods(entries, formatCondition, () => true).map((entry) =>
    entry.members && entry.switch ? { ...entry, subject: `All links of the switch ${entry.switch}` } : entry,
  );
}

/** @param {string} subject */
function createSubjectLink(subject) {
  const unitName = findUnitName(subject);
  return unitName ? createElement("a", { href: `#/unit/${unitName}` }, subject) : subject;
}

/** The tooltip has all of a long list. @param {string[]} members */
function createMemberList(members) {
  const text = members.slice(0, MAX_LISTED_MEMBER_COUNT).join(" ");
  const attributes = { class: "muted", title: members.join(" ") };
  return createElement("div", attributes, members.length > MAX_LISTED_MEMBER_COUNT ? `${text} …` : text);
}

/** Returns the cells for the subject and the condition. @param {Alarm & GroupDetails} alarm */
function createAlarmCells(alarm) {
  const consequences = Object.entries(alarm.consequences ?? {}).map(([name, count]) =>
    createBlock("muted", `Caused: ${formatName(name)} for ${count} node${count === 1 ? "" : "s"}`),
  );
  const details = alarm.members ? [createMemberList(alarm.members)] : consequences;
  return [createSubjectLink(alarm.subject), createBlock("", formatCondition(alarm), ...details)];
}

/** @param {string} firstObserver @param {number} count */
const formatObservers = (firstObserver, count) => firstObserver + (count > 1 ? ` and ${count - 1} more` : "");

/** @param {ActiveAlarm & GroupDetails} alarm */
function createActiveRow(alarm) {
  return createRow([
    createAlarmBadge([alarm], formatName(getSeverity([alarm]))),
    formatPlantTime(alarm.since_ms),
    ...createAlarmCells(alarm),
    alarm.members ? "" : formatObservers(alarm.observers[0], alarm.observers.length),
  ]);
}

/** The plant time of an earlier run would read as one of this run. @param {AlarmChange} change */
function formatChangeTime(change) {
  if (!change.earlier_run) return formatPlantTime(change.plant_ms);
  return `Earlier run, ${new Date(change.unix_ms).toISOString().replace("T", " ").replace("Z", " UTC")}`;
}

/** @param {AlarmChange[]} log @param {boolean} isStale */
export function createAlarmLog(log, isStale) {
  const changes = groupFloods(
    log,
    (change) => `${formatCondition(change)} ${change.active}`,
    (newer, older) => newer.unix_ms - older.unix_ms <= MAX_FLOOD_GAP_MS,
  );
  const rows = changes.map((change) =>
    createRow([
      formatChangeTime(change),
      ...createAlarmCells(change),
      change.active ? "Raised" : "Cleared",
      change.members ? "" : formatObservers(change.observer, change.observer_count),
    ]),
  );
  const headings = ["Plant time", "Subject", "Condition", "Change", "Reported by"];
  return createPanel(isStale ? "Alarm log (may be incomplete)" : "Alarm log", createTable(headings, rows, "No changes."));
}

/** @returns {import("./types").Page} */
export function createAlarmsPage() {
  const root = createBlock("columns tall");
  const download = createElement("a", { target: "_blank" }, "Download every report");
  return {
    elements: [root, createBlock("row", download)],
    update(_status, alarms) {
      download.href = getApiUrl("alarms/events");
      const headings = ["Priority", "Since", "Subject", "Condition", "Reported by"];
      const rows = groupActiveAlarms(alarms.active).map(createActiveRow);
      const table = createTable(headings, rows, alarms.active_stale ? "The alarms are not known." : "No active alarms.");
      patchChildren(root, createPanel(`Active alarms (${alarms.active.length})`, table), createAlarmLog(alarms.log, alarms.stale));
    },
  };
}
