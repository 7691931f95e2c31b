// The HTTP API, with failover between the gateways.

import { formatSentence } from "./format.js";

/** @typedef {import("./types").PlantStatus} PlantStatus */

const STATUS_TIMEOUT_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const SETPOINT_ATTEMPT_COUNT = 3;

let origins = [location.origin];
let selectedOrigin = location.origin;
let nextProbeTimeMs = 0;

/** The address names a page, unit or record that does not exist. */
export class NotFoundError extends Error {}

/** @param {PlantStatus} status @param {string} unitName */
export function requireUnit({ units }, unitName) {
  if (units.some(({ name }) => name === unitName)) return;
  throw new NotFoundError(`There is no unit "${unitName}". The units are ${units[0].name} to ${units.at(-1)?.name}.`);
}

/** Printable ASCII. With other characters the browser would fail to send the request at all. */
export const isValidToken = (/** @type {string} */ token) => /^[!-~]+$/.test(token.trim());

export const getToken = () => sessionStorage.getItem("token") ?? "";

export const hasToken = () => isValidToken(getToken());

export const removeToken = () => sessionStorage.removeItem("token");

/** @param {string} token */
export const storeToken = (token) => sessionStorage.setItem("token", token.trim());

/** Returns HOST:PORT of each gateway. @param {PlantStatus} status */
export const listGatewayAddresses = (status) =>
  status.http_ports.map((port, index) => `${status.http_addresses?.[index] ?? location.hostname}:${port}`);

export const getSelectedOrigin = () => selectedOrigin;

/** Returns null on any failure. @param {string} origin @param {string} path */
async function fetchGatewayDocument(origin, path) {
  try {
    const response = await fetch(`${origin}/api/v1/${path}`, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

/** @param {string} origin @returns {Promise<PlantStatus | null>} */
const fetchGatewayStatus = (origin) => fetchGatewayDocument(origin, "status");

/** Returns 0 if everything is current. A stale unit weighs more than stale alarms. @param {PlantStatus} status */
function computeStaleness({ units, station_nodes, gateway, stale, alarms_stale }) {
  const staleness = 2 * units.filter((unit) => unit.stale).length + Number(alarms_stale);
  if (!stale || !alarms_stale) return staleness;
  // If everything is stale at both gateways, one of them can still receive the alarms of some nodes.
  const hasUnitNode = units.some(
    (unit) => unit.driving_controller_count + unit.valid_sensor_count + unit.firing_bridge_count > 0,
  );
  const hasStationNode = station_nodes.some((node) => node.name !== gateway && !node.stale);
  return staleness + 2 * Number(!hasUnitNode) + Number(!hasStationNode);
}

/**
 * Returns the first origin of another gateway that answers, with its status, or null. With a tunnel a gateway has
 * several origins, which share its port.
 * @param {string} currentOrigin
 */
function findOtherGateway(currentOrigin) {
  const candidates = origins.filter((origin) => new URL(origin).port !== new URL(currentOrigin).port);
  const probes = candidates.map(async (origin) => {
    const status = await fetchGatewayStatus(origin);
    if (!status) throw new Error(`${origin} did not answer`);
    return { origin, status };
  });
  return Promise.any(probes).catch(() => null);
}

/**
 * Selects the other gateway if it is less stale than the selected one, or as current and the page's own. No poll waits
 * for this, as a paused one never answers.
 * @param {PlantStatus} status That of the selected gateway.
 */
async function probeOtherGateway(status) {
  const isOwn = selectedOrigin === location.origin;
  const staleness = computeStaleness(status);
  if ((isOwn && staleness === 0) || performance.now() < nextProbeTimeMs) return;
  nextProbeTimeMs = performance.now() + STATUS_TIMEOUT_MS;
  const other = await findOtherGateway(selectedOrigin);
  if (!other || other.status.stale) return;
  const isOtherOwn = new URL(other.origin).port === location.port;
  if (computeStaleness(other.status) < staleness + Number(isOtherOwn))
    selectedOrigin = isOtherOwn ? location.origin : other.origin;
}

/**
 * Selects a gateway that answers, preferring one that hears the units, and then the page's own. Returns null if none
 * answers.
 */
export async function fetchStatus() {
  /** @type {PlantStatus | null} */
  let status = null;
  for (const origin of new Set([selectedOrigin, ...origins])) {
    const reply = await fetchGatewayStatus(origin);
    if (!reply || (status && reply.stale && computeStaleness(reply) >= computeStaleness(status))) continue;
    status = reply;
    selectedOrigin = origin;
    // Through a tunnel with another port number, the plant's ports mean nothing on this host.
    if (status.http_ports.includes(Number(location.port || 80))) {
      origins = listGatewayAddresses(status).map((address) => new URL(`http://${address}`).origin);
      // A tunnel of all HTTP ports gives every gateway the page's own host name.
      if (/^(localhost$|127\.)/.test(location.hostname)) {
        origins.push(...status.http_ports.map((port) => new URL(`http://${location.hostname}:${port}`).origin));
      }
    }
    if (!status.stale) break;
  }
  if (status) probeOtherGateway(status);
  return status;
}

/**
 * Returns the status and the alarms of any station, from the first of `candidates` that is current, or else the least
 * stale. Returns null if none answers.
 * @param {string[]} candidates The origins of its gateways.
 */
export async function fetchStationDocuments(candidates) {
  /** @type {{origin: string, documents: {status: PlantStatus, alarms: import("./types").Alarms}} | null} */
  let best = null;
  for (const origin of new Set(candidates)) {
    const status = await fetchGatewayStatus(origin);
    if (!status || (best && computeStaleness(status) >= computeStaleness(best.documents.status))) continue;
    const alarms = await fetchGatewayDocument(origin, "alarms?log=none");
    if (alarms) best = { origin, documents: { status, alarms } };
    if (alarms && computeStaleness(status) === 0) break;
  }
  return best;
}

/** @param {string} path Relative to /api/v1/. */
export const getApiUrl = (path) => `${selectedOrigin}/api/v1/${path}`;

const getAuthorization = () => ({ Authorization: `Bearer ${getToken()}` });

/** The error of a refused token has the `cause` 401. @param {string} path */
export async function fetchResource(path, timeoutMs = REQUEST_TIMEOUT_MS, needsToken = false) {
  const options = { headers: needsToken ? getAuthorization() : {}, signal: AbortSignal.timeout(timeoutMs) };
  const response = await fetch(getApiUrl(path), options).catch(() => {
    throw new Error("The gateway did not answer");
  });
  if (response.ok) return response;
  if (response.status === 401) throw new Error("The access token is wrong or has been revoked", { cause: 401 });
  const message = formatSentence((await response.json()).error);
  throw response.status === 404 ? new NotFoundError(`${message}.`) : new Error(message);
}

/** @param {string} path */
export const fetchJson = async (path) => (await fetchResource(path, STATUS_TIMEOUT_MS)).json();

/**
 * Returns the response's document, which has `error` unless the write succeeded, or null if there is no response.
 * @param {string} path @param {object} body @param {string} origin
 */
export async function postJson(path, body, origin = selectedOrigin) {
  try {
    const response = await fetch(`${origin}/api/v1/${path}`, {
      method: "POST",
      headers: { ...getAuthorization(), "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status !== 401) return await response.json();
    removeToken();
    return { error: "The access token is wrong, so nothing was changed. Try again, and enter this plant's token." };
  } catch {
    return null;
  }
}

/**
 * Returns as postJson() does. Without a response, it tries the other gateway, because a repetition changes nothing.
 * @param {{until_unix_ms: number}} selection
 */
export async function acknowledgeAlarms(selection) {
  const origin = selectedOrigin;
  const reply = await postJson("alarms/acknowledge", selection, origin);
  return reply ?? postJson("alarms/acknowledge", selection, (await findOtherGateway(origin))?.origin ?? origin);
}

/**
 * While the result is unknown, repeats the request with the same id through the other gateway, if that answers.
 * @param {string} path That of a unit's or the station's setpoint. @param {string} mode @param {number} valuePu
 * @param {number} version The current version, by which a gateway recognises an attempt that arrives too late.
 * @returns {Promise<import("./types").SetpointReply>}
 */
export async function writeSetpoint(path, mode, valuePu, version) {
  const requestId = `px-${version}-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  let origin = selectedOrigin;
  /** @type {(string | undefined)[]} */
  const reasons = [];
  let hasReply = false;
  // No other client has requestId, and an attempt with one of these reasons wrote nothing.
  const isUnwritten = () => reasons.every((reason) => reason === "no_quorum" || reason === "overloaded");
  for (let attempt = 0; attempt < SETPOINT_ATTEMPT_COUNT; attempt++) {
    if (attempt > 0) origin = (await findOtherGateway(origin))?.origin ?? origin;
    const reply = await postJson(
      path,
      { mode, value_pu: valuePu, request_id: requestId, attempt: isUnwritten() ? "first" : "retry" },
      origin,
    );
    if (reply && (attempt === 0 ? reply.result !== "unknown" : reply.result === "acknowledged")) return reply;
    if (reply?.reason === "request_id_expired") return reply;
    reasons.push(reply?.reason);
    hasReply ||= reply !== null;
  }
  if (isUnwritten()) return { result: "refused", reason: reasons[0] };
  return { result: "unknown", reason: hasReply ? reasons.find(Boolean) : "no_response" };
}
