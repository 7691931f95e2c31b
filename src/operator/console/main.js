// Routes between the pages, polls the gateway and keeps the header current.

import { createAlarmsPage, formatCondition, getSeverity, groupActiveAlarms } from "./alarms_page.js";
import { fetchJson, fetchStatus, storeToken } from "./api.js";
import { destroyCharts } from "./chart.js";
import { createElement, createReading, patchChildren } from "./dom.js";
import { createFaultsPage } from "./faults_page.js";
import { formatName, formatNumber, formatPlantTime } from "./format.js";
import { createNetworkPage } from "./network_page.js";
import { createOverviewPage } from "./overview_page.js";
import { createRecordsPage } from "./records_page.js";
import { createUnitPage, recordUnitTrends } from "./unit_page.js";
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
]);

/** @type {Page | undefined} */
let currentPage;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} className @param {string} title @param {string} detail */
function showBanner(className, title, detail) {
  const banner = createElement("a", { class: className, href: "#/alarms" }, createElement("strong", {}, title), detail);
  patchChildren(getElement("banner"), banner);
  document.body.classList.toggle("disconnected", className === "stale");
}

/** @param {import("./types").ActiveAlarm[]} alarms */
function showAlarmBanner(alarms) {
  const conditions = groupActiveAlarms(alarms)
    .slice(0, BANNER_ALARM_COUNT)
    .map((alarm) => `${alarm.subject}: ${formatCondition(alarm)}`);
  const title = `${alarms.length || "No"} active alarm${alarms.length === 1 ? "" : "s"}`;
  showBanner(getSeverity(alarms) || "muted", title, conditions.join(" · "));
}

/** @param {Page} page */
async function refreshPage(page) {
  const status = await fetchStatus();
  if (!status) throw new Error("No gateway answers");
  recordUnitTrends(status);
  patchChildren(
    getElement("connection"),
    createReading("Plant time", formatPlantTime(status.plant_ms).slice(0, -2)),
    createReading("Speed", `${formatNumber(status.speed, 2)} ×`),
    createReading("Source", status.gateway),
  );
  /** @type {import("./types").Alarms} */
  const alarms = await fetchJson("alarms");
  await page.update(status, alarms);
  if (status.stale) throw new Error("No gateway has a current status of any unit");
  showAlarmBanner(alarms.active);
}

/** @param {Page} page */
async function pollPage(page) {
  while (page === currentPage) {
    await refreshPage(page).catch((error) => {
      if (page === currentPage)
        showBanner("stale", "STALE DATA", `${error.message}. Any values shown are the last received.`);
    });
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function showRoute() {
  if (location.hash.startsWith("#token=")) {
    storeToken(location.hash.slice("#token=".length));
    history.replaceState(null, "", "#/overview");
  }
  const [, name, argument = ""] = location.hash.split("/");
  const route = ROUTES.get(name) ?? { tab: "overview", createPage: createOverviewPage };
  const links = [...new Set([...ROUTES.values()].map(({ tab }) => tab))].map((tab) =>
    createElement("a", { href: `#/${tab}`, ...(tab === route.tab && { "aria-current": "page" }) }, formatName(tab)),
  );
  patchChildren(getElement("navigation"), ...links);
  destroyCharts();
  currentPage = route.createPage(argument);
  getElement("page").replaceChildren(...currentPage.elements);
  pollPage(currentPage);
}

addEventListener("hashchange", showRoute);
showRoute();
