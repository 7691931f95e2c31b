import { fetchJson, postJson, requireUnit } from "./api.js";
import { confirmWrite } from "./confirmation.js";
import {
  createBlock,
  createElement,
  createLabel,
  createPanel,
  createRow,
  createTable,
  patchChildren,
  updateUnitOptions,
} from "./dom.js";
import { formatCount, formatName, formatPlantTime, formatSentence } from "./format.js";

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
  "Ground one phase of the grid": { type: "grid_fault", kind: "line_to_ground", reactance_pu: 0.01, duration_ms: 100 },
  "Disconnect the trunk of LAN A": { type: "link_down", target: "a.hall/up", duration_ms: 400 },
  "Reboot the room switch of LAN B": { type: "switch_reboot", target: "b.room", duration_ms: 400 },
  "Lose the time source": { type: "grandmaster_loss", drift_ppm: 1, duration_ms: 10000 },
  "Crash a gateway": { type: "crash", target: "gateway1", duration_ms: 2000 },
};

/** @type {Record<string, string>} The event types whose names do not say what happens. */
const FAULT_NAMES = {
  grid_fault: "Short circuit",
  trigger_record: "Record trigger",
  isolate: "Isolation",
  babble: "Flood of frames",
  slow: "Slow outputs",
};

/** @param {string} type */
const formatFaultType = (type) => FAULT_NAMES[type] ?? formatName(type);

/** @param {{type: string, target?: string}} fault */
const getFaultTarget = ({ type, target }) => target || (type === "grandmaster_loss" ? "clocks" : "grid");

/** @param {{type: string, target?: string}} fault */
const describeFault = (fault) =>
  `${formatFaultType(fault.type)} at ${getFaultTarget(fault).replace(/^(grid|clocks)$/, "the $1")}`;

/**
 * A fault has no request id, so a request is never repeated through the other gateway.
 * @param {string} path @param {object} body @param {HTMLOutputElement} output
 * @param {(reply: import("./types").Faults) => string} describeReply
 */
async function sendFaultRequest(path, body, output, describeReply) {
  const reply = (await postJson(path, body)) ?? {
    error: "The gateway did not answer. Check the list of faults before you try again.",
  };
  output.className = reply.error ? "warning" : "";
  output.value = reply.error ? formatSentence(reply.error) : describeReply(reply);
  output.scrollIntoView({ block: "nearest" });
}

/** @param {string} title @param {FaultEvent} event @param {HTMLOutputElement} output */
async function injectFault(title, event, output) {
  const description = describeFault(event) + (event.duration_ms ? ` for ${formatCount(event.duration_ms)} ms` : "");
  if (!(await confirmWrite(`${title}?`, description))) return;
  await sendFaultRequest(
    "faults",
    event,
    output,
    ({ faults }) => `Injected at ${formatPlantTime(faults[0].start_ms)}: ${description}`,
  );
}

/** @param {import("./types").Faults} listing @param {number} id @param {HTMLOutputElement} output */
async function cancelFaults(listing, id, output) {
  const faults = listing.faults.filter((fault) => fault.id === id);
  const description =
    describeFault(faults[0]) + (faults.length > 1 ? ", and the others that were injected with it" : "");
  if (!(await confirmWrite("Cancel this fault?", description))) return;
  // Ids restart at 1 in each run, and the plant can restart while the dialog is open.
  await sendFaultRequest(`faults/${id}/cancel`, { first_cycle: listing.first_cycle }, output, (reply) =>
    reply.faults.some((fault) => fault.ends_after_start)
      ? `Too close to be withdrawn, so it starts and ends at once: ${description}`
      : `Cancelled: ${description}`,
  );
}

/** @param {import("./types").Fault} fault */
function createActiveFaultRow({ id, type, target, start_ms, end_ms }) {
  return createRow([
    formatFaultType(type),
    target || "grid",
    formatPlantTime(start_ms),
    end_ms === null ? "Never" : formatPlantTime(end_ms),
    id === null ? "" : createElement("button", { "data-fault": String(id) }, "Cancel…"),
  ]);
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
  return createRow([title, getFaultTarget({ ...template, target }), template.duration_ms ? duration : "", button]);
}

/** @param {string} unitName Empty for the first unit. @returns {import("./types").Page} */
export function createFaultsPage(unitName) {
  const unit = createElement("select");
  const output = createElement("output", { id: "fault-result" });
  const clearResult = () => (output.value = output.className = "");
  output.addEventListener("run-end", clearResult);
  const active = createBlock("stack");
  unit.addEventListener("change", () => location.assign(`#/faults/${unit.value}`));
  const rows = Object.entries(FAULTS).map(([title, event]) => createFaultRow(title, event, unitName || "u01", output));
  const table = createTable(["Fault", "Target", "Duration (plant ms)", ""], rows);
  const controls = createBlock("stack", createBlock("row", createLabel("Unit", unit)), table, output);
  /** @type {import("./types").Faults} */
  let listing = { faults: [], total_count: 0, first_cycle: 0 };
  active.addEventListener("click", ({ target }) => {
    const id = /** @type {HTMLElement} */ (target).dataset.fault;
    if (id) cancelFaults(listing, Number(id), output);
  });
  return {
    elements: [createBlock("columns", createPanel("Inject a fault into the simulation", controls), active)],
    async update(status) {
      if (unitName) requireUnit(status, unitName);
      updateUnitOptions(unit, status.units, unitName);
      const previousFirstCycle = listing.first_cycle;
      listing = await fetchJson("faults");
      // The result of a request is about its run.
      if (previousFirstCycle !== 0 && previousFirstCycle !== listing.first_cycle) clearResult();
      const { faults, total_count } = listing;
      const headings = ["Fault", "Target", "Start", "End", ""];
      const faultTable = createTable(headings, faults.map(createActiveFaultRow), "No fault is active or scheduled.");
      const count = total_count > faults.length ? `the first ${faults.length} of ${total_count}` : total_count;
      patchChildren(active, createPanel(`Active and scheduled faults (${count})`, faultTable));
    },
  };
}
