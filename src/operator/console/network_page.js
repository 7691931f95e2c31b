import { fetchJson } from "./api.js";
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
import { formatCount, formatMicroseconds, formatName, formatNumber } from "./format.js";
import { createLatencyTrend } from "./latency_trend.js";

const TRAFFIC_CLASSES = ["control", "setpoint", "status", "discovery", "record"];
const HIGH_LOAD_RATIO = 0.9;
const MAX_NAMED_LINK_COUNT = 12;
const DELIVERY_CAPTION =
  "Latency, late and lost cover the network only, from the moment of sending. They leave out what a slow or paused node sends late or never, and losses to or from a crashed or isolated node. These can still raise a deadline alarm.";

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
      port.down ? createSpan("badge warning", "▲ Down") : bar,
      formatNumber(port.down ? 0 : load, 1),
      port.recent_drop_count > 0
        ? createSpan("badge warning", `▲ ${port.drop_count}, rising`)
        : String(port.drop_count),
    ],
    port.down || port.recent_drop_count > 0 || load > HIGH_LOAD_RATIO * port.rate_mbit_s ? "warning" : "",
  );
}

/** @param {import("./types").Deliveries} deliveries */
function createDeliveryReadings(deliveries) {
  const { recent_control_latency_us: latencyUs, recent_expected_count, recent_lost_count } = deliveries;
  // Rounding up keeps a single loss from reading as 0.
  const lostPct = Math.ceil((1000 * recent_lost_count) / recent_expected_count) / 10;
  return [
    latencyUs === null
      ? createReading("Latency now", "No delivery")
      : createReading("Latency now", formatMicroseconds(latencyUs), "µs"),
    createReading("Lost now", formatNumber(lostPct, 1), "%"),
    createReading("Worst of the run", formatMicroseconds(deliveries.max_control_latency_us), "µs"),
  ];
}

/** @param {import("./types").Deliveries} deliveries @param {number} deadlineUs */
const isFailing = (deliveries, deadlineUs) =>
  deliveries.recent_lost_count > 0 || (deliveries.recent_control_latency_us ?? Infinity) > deadlineUs;

/** @param {import("./types").Network} network @param {import("./types").ActiveAlarm[]} alarms */
function createDeliverySummary({ first_copy, deadline_us, interval_ms }, alarms) {
  const alarmCount = alarms.filter(({ alarm }) => alarm === "deadline_missed").length;
  const readings = createElement(
    "dl",
    {},
    ...createDeliveryReadings(first_copy),
    createReading("Deadline", formatMicroseconds(deadline_us), "µs"),
    createReading("Late in the run", formatCount(first_copy.late_count)),
    createReading("Lost in the run", formatCount(first_copy.lost_count)),
    createReading("Deadline alarms", formatCount(alarmCount)),
  );
  const title = `Control messages, by the first copy on either LAN. "Now" is the last ${formatNumber(interval_ms, 0)} ms`;
  const panel = createPanel(title, readings, createElement("p", { class: "muted" }, DELIVERY_CAPTION));
  panel.classList.toggle("high", isFailing(first_copy, deadline_us));
  return panel;
}

/** @param {import("./types").Lan} lan @param {number} deadlineUs */
function createLanSummary(lan, deadlineUs) {
  const linkCount = createReading("Links down", String(lan.down_link_count));
  const readings = createElement("dl", {}, ...createDeliveryReadings(lan), linkCount);
  const panel = createPanel(`LAN ${lan.name.toUpperCase()}`, readings);
  const names = lan.down_links.slice(0, MAX_NAMED_LINK_COUNT);
  const rest = lan.down_link_count > names.length ? ` and ${lan.down_link_count - names.length} more` : "";
  if (names.length > 0) panel.append(createElement("p", {}, createElement("b", {}, "Down: "), names.join(", ") + rest));
  panel.classList.toggle("warning", names.length > 0 || isFailing(lan, deadlineUs));
  return panel;
}

/** @param {import("./types").Lan} lan */
function createPortPanel(lan) {
  // Ports that are down or drop frames come first. Coarse steps keep similar loads from changing their order at every sample.
  const getRank = (/** @type {import("./types").Port} */ port) =>
    (port.down ? 200 : 0) +
    (port.recent_drop_count > 0 ? 100 : 0) +
    Math.round((20 * getTotalLoad(port)) / port.rate_mbit_s);
  const rows = [...lan.ports].sort((first, second) => getRank(second) - getRank(first)).map(createPortRow);
  const keys = TRAFFIC_CLASSES.map((name) =>
    createElement("span", { class: "key", "data-class": name }, formatName(name)),
  );
  const table = createTable(["Port", "Share of the link rate", "Mbit/s", "Dropped frames"], rows);
  const omission = lan.port_count > rows.length ? ` (the first ${rows.length} of ${lan.port_count} ports)` : "";
  return createPanel(
    `Link load on LAN ${lan.name.toUpperCase()}${omission}`,
    createBlock("stack", createSpan("row muted", ...keys), table),
  );
}

/** @returns {import("./types").Page} */
export function createNetworkPage() {
  const [total, summaries, ports] = [createBlock(""), createBlock("columns"), createBlock("columns")];
  [total.id, summaries.id] = ["deliveries", "lans"];
  const trend = createLatencyTrend();
  return {
    elements: [total, summaries, trend.element, ports],
    async update(_status, alarms) {
      /** @type {import("./types").Network} */
      const network = await fetchJson("network");
      patchChildren(total, createDeliverySummary(network, alarms.active));
      patchChildren(summaries, ...network.lans.map((lan) => createLanSummary(lan, network.deadline_us)));
      patchChildren(ports, ...network.lans.map(createPortPanel));
      await trend.update(network.deadline_us);
    },
  };
}
