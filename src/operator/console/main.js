// Routes between the pages, polls the gateway and keeps the header current.

import { createAlarmsPage, listAlarmEntries } from "./alarms_page.js";
import { formatCondition, getSeverity, summarizeAlarms } from "./alarms.js";
import { fetchJson, fetchStatus, getSelectedOrigin, NotFoundError, storeToken } from "./api.js";
import { createAuditPage } from "./audit_page.js";
import { destroyCharts } from "./chart.js";
import { createConnectionReadings, createFailoverNotices } from "./connection.js";
import { createBlock, createElement, patchChildren } from "./dom.js";
import { createFaultsPage } from "./faults_page.js";
import { formatName } from "./format.js";
import { createNetworkPage } from "./network_page.js";
import { createOverviewPage } from "./overview_page.js";
import { createRecordsPage } from "./records_page.js";
import { refreshSession } from "./session.js";
import { createStationsPage, showStations, updateStations } from "./stations.js";
import { createUnitPage } from "./unit_page.js";
import { createWaveformPage } from "./waveform_page.js";

/** @typedef {import("./types").Page} Page */

const POLL_INTERVAL_MS = 400;
const BANNER_ALARM_COUNT = 4;

/** @type {Map<string, {tab: string, createPage: (argument: string) => Page}>} */
const ROUTES = new Map([
  ["overview", { tab: "overview", createPage: createOverviewPage }],
  ["unit", { tab: "overview", createPage: createUnitPage }],
  ["network", { tab: "network", createPage: createNetworkPage }],
  ["alarms", { tab: "alarms", createPage: createAlarmsPage }],
  ["records", { tab: "records", createPage: createRecordsPage }],
  ["waveform", { tab: "records", createPage: createWaveformPage }],
  ["faults", { tab: "faults", createPage: createFaultsPage }],
  ["audit", { tab: "audit", createPage: createAuditPage }],
  ["stations", { tab: "", createPage: createStationsPage }],
]);

/** @type {Page | undefined} */
let currentPage;
/** The address has named no page. */
let isDefaultRoute = false;
/** @type {number | undefined} That of the last status; 0 before any return to a snapshot. */
let runNumber;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} className @param {string} title @param {string} detail */
function showBanner(className, title, detail) {
  const { station } = document.body.dataset;
  const heading = createElement("strong", {}, station ? `${station}: ${title}` : title);
  const banner = createElement("a", { class: className, href: "#/alarms" }, heading, detail);
  patchChildren(getElement("banner"), banner);
  document.body.classList.toggle("disconnected", className === "stale");
}

/** @param {import("./types").Alarms} alarms */
function showAlarmBanner(alarms) {
  const entries = listAlarmEntries(alarms);
  const conditions = entries
    .slice(0, BANNER_ALARM_COUNT)
    .map((entry) => `${entry.subject}: ${formatCondition(entry)}${entry.active ? "" : " (cleared)"}`);
  const { className, title } = summarizeAlarms(alarms, getSeverity(entries));
  showBanner(className, title, conditions.join(" · "));
}

/** @param {string} message @returns {Page} */
function createNotFoundPage(message) {
  const link = createElement("a", { href: "#/overview" }, "Go to the overview");
  const panel = createBlock(
    "panel stack",
    createElement("h1", {}, "Not found"),
    createElement("div", {}, message),
    link,
  );
  return { elements: [panel], update() {} };
}

/** Shows that the open page is out of date although the header is current. @param {string} message Empty if it is not. */
function showPageError(message) {
  const notices = message ? [createBlock("stale", `This page is not current. ${message}.`)] : [];
  patchChildren(getElement("page-error"), ...notices);
  getElement("page").classList.toggle("disconnected", message !== "");
}

/** A return to a snapshot undoes what the page's results describe. @param {import("./types").PlantStatus} status */
function discardEndedRun({ run }) {
  // A gateway on several hosts has not learned the run yet.
  if (run === null) return;
  const previousNumber = runNumber;
  runNumber = run?.number ?? 0;
  if (previousNumber === undefined || previousNumber === runNumber) return;
  for (const output of document.querySelectorAll("output")) output.dispatchEvent(new Event("run-end"));
}

/** Returns the status and the alarms, or null if no gateway gives them. */
async function refreshHeader() {
  const status = await fetchStatus();
  refreshSession();
  if (status) discardEndedRun(status);
  if (status) updateStations(status);
  if (status?.cascade && isDefaultRoute) location.replace("#/stations");
  /** @type {import("./types").Alarms | null} */
  const alarms = status && (await fetchJson("alarms?log=none").catch(() => null));
  if (status) patchChildren(getElement("connection"), ...createConnectionReadings(status));
  const notices = status && !status.stale ? createFailoverNotices(status, getSelectedOrigin()) : [];
  for (const [name, error] of [["history", status?.history_error], ["audit log", status?.audit_error]]) {
    const text = `The host's disk is full or failing, so a part of the ${name} is only in memory: ${error}`;
    if (error) notices.push(createBlock("warning", text));
  }
  patchChildren(getElement("failover"), ...notices);
  if (alarms && !(status?.stale && alarms.active_stale)) {
    showAlarmBanner(alarms);
  } else {
    const cause = alarms ? "No gateway has a current status of any unit" : "No gateway answers";
    showBanner("stale", "STALE DATA", `${cause}. Any values shown are the last received.`);
  }
  return status && alarms && { status, alarms };
}

/** @param {Page} page */
async function refreshPage(page) {
  const documents = await refreshHeader();
  try {
    if (documents && page === currentPage) await page.update(documents.status, documents.alarms);
    if (page === currentPage) showPageError("");
  } catch (error) {
    if (page !== currentPage) return;
    if (error instanceof NotFoundError) showPage(createNotFoundPage(error.message));
    else showPageError(/** @type {Error} */ (error).message);
  }
}

/** @param {Page} page */
async function showPage(page) {
  destroyCharts();
  showPageError("");
  currentPage = page;
  getElement("page").replaceChildren(...page.elements);
  while (page === currentPage) {
    await refreshPage(page);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function showRoute() {
  isDefaultRoute = !location.hash.includes("#/");
  if (location.hash.startsWith("#token=")) {
    // The other console's link adds its page.
    const [token, page = "overview"] = location.hash.slice("#token=".length).split("#/");
    storeToken(token);
    history.replaceState(null, "", `#/${page}`);
  }
  // Unlike decodeURIComponent(), this accepts a malformed escape.
  const path = new URLSearchParams(`path=${location.hash.replaceAll("&", "%26")}`).get("path") ?? "";
  const [, name, argument = ""] = path.split("/");
  const route = ROUTES.get(name || "overview");
  const links = [...new Set([...ROUTES.values()].map(({ tab }) => tab).filter(Boolean))].map((tab) =>
    createElement("a", { href: `#/${tab}`, ...(tab === route?.tab && { "aria-current": "page" }) }, formatName(tab)),
  );
  patchChildren(getElement("navigation"), ...links);
  showPage(route?.createPage(argument) ?? createNotFoundPage(`There is no page "${name}".`));
  showStations();
}

addEventListener("hashchange", showRoute);
showRoute();
