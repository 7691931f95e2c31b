// The header's account of the gateways.

import { createElement, createReading, createSpan } from "./dom.js";
import { formatNumber, formatPlantTime } from "./format.js";

/** @typedef {import("./types").PlantStatus} PlantStatus */

/** Links to the open page on the console of one gateway. @param {number} port @param {string} text */
const createConsoleLink = (port, text) =>
  createElement("a", { href: `http://${location.hostname}:${port}/${location.hash}` }, text);

/** @param {number} port */
const formatAddress = (port) => `${location.hostname}:${port}`;

/** @param {PlantStatus} status */
export function createConnectionReadings(status) {
  const links = status.http_ports.map((port) => createConsoleLink(port, formatAddress(port)));
  return [
    createReading("Plant time", formatPlantTime(status.plant_ms).slice(0, -2)),
    createReading("Speed", `${formatNumber(status.speed, 2)} ×`),
    createReading("Source", status.gateway),
    createReading("Consoles", createSpan("addresses", ...links)),
  ];
}

/**
 * Returns a notice if the page has failed over from the gateway of its own address, which a reload would need.
 * @param {PlantStatus} status @param {string} origin That of the gateway in use.
 */
export function createFailoverNotices(status, origin) {
  if (origin === location.origin) return [];
  const port = Number(new URL(origin).port);
  const text = `The gateway at ${location.host} gives no current data, so this page uses ${status.gateway}. Instead of reloading, open `;
  return [createElement("div", { class: "warning" }, text, createConsoleLink(port, `http://${formatAddress(port)}/`))];
}
