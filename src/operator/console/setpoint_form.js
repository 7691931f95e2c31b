import { writeSetpoint } from "./api.js";
import { confirmWrite } from "./confirmation.js";
import { createBlock, createElement, createLabel, createSpan } from "./dom.js";
import { formatName } from "./format.js";
import { formatSetpoint } from "./quantities.js";

/** @typedef {{mode: string, value_pu: number}} Request */
/**
 * @typedef {object} FormState
 * @property {import("./types").Setpoint | null} setpoint
 * @property {Request | null} stepBase What a step changes; null while that is unknown.
 * @property {string} offHint What the mode "off" does.
 * @property {string} offNote Why that mode would not take effect at once, or "".
 * @property {number} [stationVersion] For the station: the version that a request id names.
 */

/** @type {Record<string, number>} By mode, the size of one step. */
const STEPS = { voltage: 0.002, bus_voltage: 0.002, field_current: 0.01, reactive_power: 0.01, power_factor: 0.002 };
/** Every interface refuses a smaller magnitude other than 0. */
const MIN_MAGNITUDE = 1e-6;

/** @type {Record<string, string>} The cause of each reason of the API. */
const CAUSES = {
  no_quorum: "Fewer than three of the unit's four controllers answer.",
  overloaded: "Too many setpoints are waiting for this unit.",
  request_id_expired: "It was not repeated, because that could replace a newer setpoint.",
  not_participating: "Every unit is off or regulates its field current.",
  partial: "Only some units have taken it.",
  timeout: "The controllers did not answer in time.",
};

/** @param {import("./types").SetpointReply} reply @param {string} allowedText */
function describeFailure({ result, reason = "", error = "" }, allowedText) {
  // The browser does not tell a refused connection from a lost response.
  if (reason === "no_response") {
    return "Unknown: no gateway answered. The plant is stopped or unreachable, and the setpoint takes effect only if a gateway received it. Check the setpoint before you send it again.";
  }
  if (result === "unknown") {
    return `Unknown: the setpoint may still take effect. ${CAUSES[reason] ?? ""} Check the setpoint before you send it again.`;
  }
  if (!result) return `Refused: ${error}`;
  const cause = reason === "invalid_value" ? `The value must be ${allowedText}.` : (CAUSES[reason] ?? "");
  return `Refused: the setpoint is unchanged. ${cause}`;
}

/** Returns the request with one step more or less excitation. @param {Request} request @param {1 | -1} direction */
function addStep({ mode, value_pu }, direction) {
  const step = direction * STEPS[mode];
  const round = (/** @type {number} */ value) => Number(value.toFixed(6));
  if (mode !== "power_factor") return { mode, value_pu: round(value_pu + step) };
  // More excitation moves a leading power factor towards 1, and a lagging one away from it.
  const lag = round(Math.sign(value_pu) - value_pu + step);
  return { mode, value_pu: round((lag < 0 ? -1 : 1) - lag) };
}

/** Returns "" if the plant accepts `request`. @param {Request} request @param {import("./types").SetpointLimits} limits */
function describeInvalidValue({ mode, value_pu }, { setpoint_ranges, setpoint_limits }) {
  const ranges = setpoint_ranges[mode];
  const isTiny = value_pu !== 0 && Math.abs(value_pu) < MIN_MAGNITUDE;
  if (ranges.length === 0 || (!isTiny && ranges.some(([low, high]) => low <= value_pu && value_pu <= high))) return "";
  return `The value must be ${setpoint_limits[mode]}${isTiny ? ", but no magnitude between 0 and 1e-06" : ""}.`;
}

/** @param {string} subject A unit's name, or "the station". @param {string} path That of its setpoint in the API. */
export function createSetpointForm(subject, path, className = "stack") {
  const mode = createElement("select", { id: "setpoint-mode", required: "" });
  // A number input would silently drop a decimal comma.
  const value = createElement("input", {
    id: "setpoint-value",
    inputmode: "decimal",
    pattern: "\\s*[+\\-]?(\\d+[.,]?\\d*|[.,]\\d+)\\s*",
    title: "A decimal number, such as 1.005",
    autocomplete: "off",
    required: "",
  });
  const limits = createSpan("muted");
  const submit = createElement("button", { id: "setpoint-submit", class: "primary" }, "Send setpoint…");
  const lower = createElement("button", { id: "setpoint-lower", type: "button", disabled: "" }, "▼ Lower…");
  const raise = createElement("button", { id: "setpoint-raise", type: "button", disabled: "" }, "▲ Raise…");
  const output = createElement("output", { id: "setpoint-result" });
  const valueTitle = createSpan("");
  // Another client can change the setpoint while the confirmation shows it.
  const currentSetpoint = createSpan("", "Unknown");
  const valueLabel = createElement("label", {}, valueTitle, value);
  const controls = [createBlock("row", lower, raise), createLabel("Mode", mode), valueLabel, limits, submit, output];
  const form = createElement("form", { class: className }, ...controls);
  /** @type {FormState & import("./types").SetpointLimits} */
  let state;
  let isWriting = false;
  /** @type {import("./types").Setpoint | null} The one that `output` shows as acknowledged. */
  let acknowledged = null;

  function showControls() {
    const isPowerFactor = mode.value === "power_factor";
    valueLabel.hidden = value.disabled = mode.value === "off";
    valueTitle.textContent = isPowerFactor ? "New value (positive lags, negative leads)" : "New value (pu)";
    limits.textContent = value.disabled ? state.offHint : `Allowed: ${state.setpoint_limits[mode.value]}`;
    // A unit in joint control follows the station's steps.
    const stepMode = state.stepBase?.mode ?? "";
    lower.disabled = raise.disabled = isWriting || !(stepMode in STEPS && stepMode in state.setpoint_limits);
    submit.disabled = isWriting;
  }

  /** @param {string} text @param {string} severity */
  function showResult(text, severity = "") {
    acknowledged = null;
    output.className = severity;
    output.value = text;
  }
  output.addEventListener("run-end", () => showResult(""));

  /** @param {Request} request */
  async function sendSetpoint(request, isStep = false) {
    const oldText = currentSetpoint.textContent;
    const problem = describeInvalidValue(request, state);
    if (problem) return showResult(`Not sent. ${problem}`, "warning");
    const note = request.mode === "off" ? state.offNote : "";
    const newText = `${formatSetpoint(request)}. ${note}`.trim();
    const description = createSpan("", currentSetpoint, ` → ${newText}`);
    if (!(await confirmWrite(`Change the setpoint of ${subject}?`, description))) return;
    if (isStep && currentSetpoint.textContent !== oldText)
      return showResult("Not sent. The setpoint has changed meanwhile, so this would not be one step.", "warning");
    isWriting = true;
    showControls();
    showResult("Waiting for the controllers…");
    const version = state.stationVersion ?? state.setpoint?.version ?? 0;
    const reply = await writeSetpoint(path, request.mode, request.value_pu, version);
    isWriting = false;
    showControls();
    if (reply.result !== "acknowledged") {
      const severity = reply.result === "unknown" ? "high" : "warning";
      return showResult(describeFailure(reply, state.setpoint_limits[request.mode]), severity);
    }
    showResult(`Acknowledged: ${newText}`, note ? "warning" : "");
    const versions = Object.values(reply.units ?? {}).map((unit) => unit.version);
    acknowledged = { ...request, version: reply.version ?? Math.max(...versions) };
  }

  mode.addEventListener("change", () => {
    // A number that was meant for one quantity must not be sent for another.
    value.value = "";
    showControls();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sendSetpoint({ mode: mode.value, value_pu: value.disabled ? 0 : Number(value.value.replace(",", ".")) });
  });
  lower.addEventListener("click", () => state.stepBase && sendSetpoint(addStep(state.stepBase, -1), true));
  raise.addEventListener("click", () => state.stepBase && sendSetpoint(addStep(state.stepBase, 1), true));

  return {
    element: form,

    /** @param {typeof state} newState */
    update(newState) {
      state = newState;
      const { setpoint, setpoint_limits } = state;
      const text = setpoint ? formatSetpoint(setpoint) : "Unknown";
      currentSetpoint.textContent = text;
      if (acknowledged && setpoint && setpoint.version > acknowledged.version && text !== formatSetpoint(acknowledged))
        showResult(`Replaced: another client has changed your setpoint, ${formatSetpoint(acknowledged)}.`, "warning");
      if (mode.length === 0) {
        mode.append(...Object.keys(setpoint_limits).map((name) => new Option(formatName(name), name)));
        const initialMode = state.stationVersion === undefined ? setpoint?.mode : state.stepBase?.mode;
        // The modes of joint control are set for the whole station.
        mode.value = [initialMode, "voltage", "bus_voltage"].find((name) => name && name in setpoint_limits) ?? "";
      }
      showControls();
    },
  };
}
