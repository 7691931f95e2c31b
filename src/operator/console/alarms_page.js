import { createAlarmLogPanel } from "./alarm_log.js";
import {
  createAlarmCells,
  createPriorityBadge,
  createRepeatNotes,
  createTimeCell,
  formatCondition,
  formatObservers,
  formatSubjects,
  sortAlarms,
} from "./alarms.js";
import { acknowledgeAlarms, getApiUrl } from "./api.js";
import { confirmWrite } from "./confirmation.js";
import { createBlock, createElement, createRow, createTable, patchChildren } from "./dom.js";
import { formatSentence } from "./format.js";

/** @typedef {import("./types").Alarm} Alarm */
/** @typedef {import("./types").Alarms} Alarms */
/**
 * A condition that is active or unacknowledged, or many of one kind. `since_ms` is null in an earlier run, and `count`
 * is that of the unacknowledged occurrences.
 * @typedef {Alarm & import("./alarms.js").GroupDetails & {active: boolean, since_ms: number | null,
 *   since_unix_ms: number, count: number, last_unix_ms: number, observers?: string[], switch?: string | null}} AlarmEntry
 */

const MAX_UNGROUPED_COUNT = 4;

/** @param {Alarm} alarm */
const formatConditionKey = (alarm) => `${alarm.subject} ${formatCondition(alarm)}`;

/** Counts each alarm that has a cause for that link. @param {Alarms} alarms @returns {AlarmEntry[]} */
function listConditions({ active, unacknowledged }) {
  /** @type {Map<string, Record<string, number>>} */
  const consequences = new Map();
  for (const { alarm, causes: links } of active) {
    for (const link of links) {
      const counts = consequences.get(link) ?? {};
      consequences.set(link, { ...counts, [alarm]: (counts[alarm] ?? 0) + 1 });
    }
  }
  const occurrences = new Map(unacknowledged.map((alarm) => [formatConditionKey(alarm), alarm]));
  const activeEntries = active
    .filter((alarm) => !alarm.cause || occurrences.has(formatConditionKey(alarm)))
    .map((alarm) => {
      // The document lists only the first of very many unacknowledged alarms.
      const { count = Number(!alarm.acknowledged), last_unix_ms = alarm.since_unix_ms } =
        occurrences.get(formatConditionKey(alarm)) ?? {};
      return { ...alarm, active: true, count, last_unix_ms, consequences: consequences.get(alarm.subject) };
    });
  const clearedEntries = unacknowledged
    .filter((alarm) => !alarm.active)
    .map((alarm) => ({ ...alarm, since_ms: alarm.earlier_run ? null : alarm.plant_ms, since_unix_ms: alarm.unix_ms }));
  return [...sortAlarms(activeEntries), ...sortAlarms(clearedEntries)];
}

/** @param {AlarmEntry[]} entries Newest first. @returns {AlarmEntry} */
function mergeEntries(entries) {
  const oldest = entries[entries.length - 1];
  const subjects = entries.map(({ subject }) => subject).sort();
  return {
    ...oldest,
    subject: oldest.switch ? `All links of the switch ${oldest.switch}` : formatSubjects(subjects),
    subjects,
    observers: undefined,
    count: entries.reduce((sum, { count }) => sum + count, 0),
    last_unix_ms: Math.max(...entries.map(({ last_unix_ms }) => last_unix_ms)),
  };
}

/** Returns the active alarms and then the others that are unacknowledged, with each flood as one. @param {Alarms} alarms */
export function listAlarmEntries(alarms) {
  const entries = listConditions(alarms);
  const getKind = (/** @type {AlarmEntry} */ entry) =>
    `${formatCondition(entry)} ${entry.priority} ${entry.active} ${entry.count > 0}`;
  /** @type {Map<string, AlarmEntry[]>} */
  const kinds = new Map(entries.map((entry) => [getKind(entry), []]));
  for (const entry of entries) kinds.get(getKind(entry))?.push(entry);
  return entries.flatMap((entry) => {
    const flood = kinds.get(getKind(entry)) ?? [];
    if (flood.length <= MAX_UNGROUPED_COUNT) return [entry];
    return entry === flood.at(-1) ? [mergeEntries(flood)] : [];
  });
}

/** The button keeps the request, so that it covers only what was shown at the click. @param {AlarmEntry} entry */
function createAcknowledgeButton(entry) {
  const { alarm, lan, detail, subject, subjects, active, last_unix_ms } = entry;
  const selection = { alarm, lan, detail, until_unix_ms: last_unix_ms, ...(subjects ? { active } : { subject }) };
  const attributes = { "data-selection": JSON.stringify(selection), "data-text": `${subject}: ${formatCondition(entry)}` };
  return createElement("button", attributes, "Acknowledge…");
}

/** @param {AlarmEntry} entry */
function createEntryRow(entry) {
  const { count, observers, subjects } = entry;
  const state = createBlock(
    "",
    entry.active ? "Active" : "Cleared",
    ...(count > (subjects?.length ?? 1) ? createRepeatNotes(count, entry.last_unix_ms) : []),
    ...(observers ? [createBlock("muted", `by ${formatObservers(observers[0], observers.length)}`)] : []),
  );
  const cells = [createPriorityBadge(entry), createTimeCell(entry.since_unix_ms, entry.since_ms), ...createAlarmCells(entry)];
  const action = count > 0 ? createAcknowledgeButton(entry) : createBlock("muted", "Acknowledged");
  return createRow([...cells, state, action], count > 0 ? "unacknowledged" : "");
}

/** @param {DOMStringMap} buttonData @param {number} runNumber @param {HTMLOutputElement} output */
async function acknowledgeSelection({ selection = "", text = "" }, runNumber, output) {
  if (!(await confirmWrite("Acknowledge?", text))) return;
  const reply = await acknowledgeAlarms({ ...JSON.parse(selection), run_number: runNumber });
  const error = reply ? reply.error : "No gateway answered. Acknowledge again what is still marked.";
  output.className = error ? "warning" : "";
  output.value = error ? formatSentence(error) : "";
}

/** @returns {import("./types").Page} */
export function createAlarmsPage() {
  const [title, table] = [createElement("h2"), createBlock("")];
  const allButton = createElement("button", { id: "acknowledge-all", class: "end", disabled: "" }, "Acknowledge all…");
  const output = createElement("output", { id: "acknowledge-result" });
  const heading = createBlock("row", title, allButton);
  const summary = createElement("section", { id: "alarm-summary", class: "panel" }, heading, output, table);
  const log = createAlarmLogPanel();
  const download = createElement("a", { target: "_blank" }, "Download every report");
  let runNumber = 0;
  summary.addEventListener("click", ({ target }) => {
    const { dataset } = /** @type {HTMLElement} */ (target);
    if (dataset.selection) acknowledgeSelection(dataset, runNumber, output);
  });
  return {
    elements: [createBlock("stack alarms", summary, log.element), createBlock("row", download)],
    async update(status, alarms) {
      runNumber = status.run?.number ?? 0;
      download.href = getApiUrl("alarms/events");
      const entries = listAlarmEntries(alarms);
      const count = alarms.unacknowledged_count;
      title.textContent = `Alarms: ${alarms.active.length} active, ${count} unacknowledged`;
      allButton.disabled = count === 0;
      const untilUnixMs = Math.max(...entries.map(({ last_unix_ms }) => last_unix_ms));
      allButton.dataset.selection = JSON.stringify({ until_unix_ms: untilUnixMs });
      allButton.dataset.text = `${count} unacknowledged alarm${count === 1 ? "" : "s"}. Later ones stay marked.`;
      const headings = ["Priority", "Since (UTC)", "Subject", "Condition", "State", ""];
      const emptyText = alarms.active_stale ? "The alarms are not known." : "No active alarms.";
      patchChildren(table, createTable(headings, entries.map(createEntryRow), emptyText));
      await log.update();
    },
  };
}
