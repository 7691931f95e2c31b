import { fetchJson, postJson } from "./api.js";
import { confirmWrite } from "./confirmation.js";
import { createBlock, createElement, createLabel, createPanel, createRow, createTable, patchChildren } from "./dom.js";
import { formatName, formatPlantTime } from "./format.js";

/** @typedef {{type: string, target?: string, duration_ms?: number, [key: string]: unknown}} FaultEvent */

/**
 * The faults of the reference mission, and a few more. UNIT stands for the selected unit.
 * @type {Record<string, FaultEvent>}
 */
const FAULTS = {
  "Pause a controller": { type: "pause", target: "UNIT.c2", duration_ms: 50 },
  "Crash a controller and erase its disk": { type: "crash", target: "UNIT.c1", disk: "empty", duration_ms: 1000 },
  "Isolate a controller": { type: "isolate", target: "UNIT.c3", duration_ms: 200 },
  "Crash two controllers": { type: "crash", target: "UNIT.c[12]", duration_ms: 500 },
  "Crash a sensor and erase its disk": { type: "crash", target: "UNIT.s4", disk: "empty", duration_ms: 200 },
  "Trigger a record": { type: "trigger_record", target: "UNIT" },
  "Pause a controller of every unit": { type: "pause", target: "u*.c4", duration_ms: 50 },
  "Short-circuit the grid": { type: "grid_fault", reactance_pu: 0.1, duration_ms: 100 },
  "Disconnect the trunk of LAN A": { type: "link_down", target: "a.hall/up", duration_ms: 400 },
  "Reboot the room switch of LAN B": { type: "switch_reboot", target: "b.room", duration_ms: 400 },
  "Crash a gateway": { type: "crash", target: "gateway1", duration_ms: 2000 },
};

/** @param {string} title @param {FaultEvent} event @param {HTMLOutputElement} output */
async function injectFault(title, event, output) {
  const description = `${formatName(event.type)} ${event.target ?? ""}${event.duration_ms ? ` for ${event.duration_ms} ms` : ""}`;
  if (!(await confirmWrite(`${title}?`, description))) return;
  // A fault has no request id, so it is never repeated through the other gateway.
  const reply = (await postJson("faults", event)) ?? {
    error: "The gateway did not answer; the fault may have started.",
  };
  output.className = reply.error ? "warning" : "";
  output.value = reply.error ?? `Injected at ${formatPlantTime(reply.faults[0].start_ms)}: ${description}`;
}

/** @param {string} title @param {FaultEvent} template @param {string} unitName @param {HTMLOutputElement} output */
function createFaultRow(title, template, unitName, output) {
  const target = template.target?.replace("UNIT", unitName);
  const duration = createElement("input", {
    type: "number",
    min: "1",
    required: "",
    "aria-label": `${title}: duration`,
  });
  duration.valueAsNumber = template.duration_ms ?? 1;
  const button = createElement("button", { "aria-label": title }, "Inject…");
  button.addEventListener("click", () => {
    const event = { ...template, target, duration_ms: template.duration_ms && duration.valueAsNumber };
    if (duration.reportValidity()) injectFault(title, event, output);
  });
  return createRow([title, target ?? "grid", template.duration_ms ? duration : "", button]);
}

/** @param {string} unitName Empty for the first unit. @returns {import("./types").Page} */
export function createFaultsPage(unitName) {
  const unit = createElement("select");
  const output = createElement("output", { id: "fault-result" });
  const active = createBlock("stack");
  unit.addEventListener("change", () => location.assign(`#/faults/${unit.value}`));
  const rows = Object.entries(FAULTS).map(([title, event]) => createFaultRow(title, event, unitName || "u01", output));
  const table = createTable(["Fault", "Target", "Duration (plant ms)", ""], rows);
  const controls = createBlock("stack", createBlock("row", createLabel("Unit", unit)), table, output);
  return {
    elements: [createBlock("columns", createPanel("Inject a fault into the simulation", controls), active)],
    async update(status) {
      if (unit.length === 0)
        unit.append(...status.units.map(({ name }) => new Option(name, name, false, name === unitName)));
      /** @type {import("./types").Faults} */
      const { faults, total_count } = await fetchJson("faults");
      const faultRows = faults.map(({ type, target, start_ms, end_ms }) =>
        createRow([
          formatName(type),
          target || "grid",
          formatPlantTime(start_ms),
          end_ms === null ? "Never" : formatPlantTime(end_ms),
        ]),
      );
      const faultTable = createTable(
        ["Fault", "Target", "Start", "End"],
        faultRows,
        "No fault is active or scheduled.",
      );
      patchChildren(active, createPanel(`Active and scheduled faults (${total_count})`, faultTable));
    },
  };
}
