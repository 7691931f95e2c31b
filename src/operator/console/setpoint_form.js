import { writeSetpoint } from "./api.js";
import { confirmWrite } from "./confirmation.js";
import { createElement, createLabel, createPanel, createSpan } from "./dom.js";
import { formatName, formatNumber } from "./format.js";

/** @param {string} unitName */
export function createSetpointForm(unitName) {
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
  const output = createElement("output", { id: "setpoint-result" });
  const form = createElement(
    "form",
    { class: "stack" },
    createLabel("Mode", mode),
    createLabel("New value (pu)", value),
  );
  form.append(limits, submit, output);
  let currentText = "";

  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const valuePu = Number(value.value.replace(",", "."));
    const newText = `${formatName(mode.value)} ${valuePu} pu`;
    if (!(await confirmWrite(`Change the setpoint of ${unitName}?`, `${currentText} → ${newText}`))) return;
    submit.disabled = true;
    output.className = "";
    output.value = "Waiting for the controllers…";
    const reply = await writeSetpoint(unitName, mode.value, valuePu);
    submit.disabled = false;
    if (reply.result === "acknowledged") {
      output.value = `Acknowledged: ${newText}`;
    } else {
      output.className = reply.result === "unknown" ? "high" : "warning";
      output.value = `${formatName(reply.result ?? "refused")}${reply.reason ? ` (${reply.reason})` : ""}: ${reply.error}`;
    }
  });

  return {
    element: createPanel("Setpoint", form),

    /** @param {import("./types").UnitStatus} unit */
    update({ setpoint, setpoint_limits }) {
      if (!setpoint) return;
      if (mode.length === 0) {
        mode.append(...Object.keys(setpoint_limits).map((name) => new Option(formatName(name), name)));
        mode.value = setpoint.mode;
      }
      currentText = `${formatName(setpoint.mode)} ${formatNumber(setpoint.value_pu, 4)} pu`;
      limits.textContent = `Allowed: ${setpoint_limits[mode.value]}`;
    },
  };
}
