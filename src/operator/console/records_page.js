import { fetchJson, getApiUrl } from "./api.js";
import { createBlock, createElement, createLabel, createRow, createSpan, createTable, patchChildren } from "./dom.js";
import { formatName } from "./format.js";

const PAGE_SIZE = 240;

/** @param {string} recordName @param {string} className */
export function createDownloadLinks(recordName, className = "") {
  return ["cfg", "dat"].map((extension) =>
    createElement(
      "a",
      { class: className, href: getApiUrl(`records/${recordName}.${extension}`) },
      `Download .${extension}`,
    ),
  );
}

/** @param {import("./types").RecordSummary} record */
function createRecordRow(record) {
  const links = [
    createElement("a", { href: `#/waveform/${record.name}` }, "View"),
    ...createDownloadLinks(record.name),
  ];
  const cells = [
    new Date(record.trigger_unix_ms).toISOString().replace("T", " ").replace("Z", ""),
    record.node,
    formatName(record.state) + (record.reason ? `: ${formatName(record.reason)}` : ""),
    String(record.sample_count),
    record.state === "complete" ? createSpan("", ...links) : "",
  ];
  return createRow(cells, record.state === "lost" ? "warning" : "");
}

/** @param {string} unitName Empty for all units. @returns {import("./types").Page} */
export function createRecordsPage(unitName) {
  const unit = createElement("select", {}, new Option("All", ""));
  const [newer, older] = [createElement("button", {}, "Newer"), createElement("button", {}, "Older")];
  const [range, table] = [createSpan("muted end"), createBlock("panel tall")];
  let offset = 0;
  unit.addEventListener("change", () => location.assign(`#/records/${unit.value}`));
  newer.addEventListener("click", () => (offset = Math.max(0, offset - PAGE_SIZE)));
  older.addEventListener("click", () => (offset += PAGE_SIZE));
  const heading = createElement("h1", {}, "Disturbance records");
  return {
    elements: [createBlock("row", heading, createLabel("Unit", unit), range, newer, older), table],
    async update(status) {
      if (unit.length === 1)
        unit.append(...status.units.map(({ name }) => new Option(name, name, false, name === unitName)));
      /** @type {{records: import("./types").RecordSummary[], total_count: number}} */
      const { records, total_count } = await fetchJson(
        `records?offset=${offset}&limit=${PAGE_SIZE}${unitName && `&unit=${unitName}`}`,
      );
      range.textContent = records.length > 0 ? `${offset + 1} to ${offset + records.length} of ${total_count}` : "";
      newer.disabled = offset === 0;
      older.disabled = offset + PAGE_SIZE >= total_count;
      const headings = ["Trigger (UTC)", "Sensor", "State", "Samples", "COMTRADE"];
      const emptyText = "No records. A voltage excursion or a manual trigger, on the Faults page, creates them.";
      patchChildren(table, createTable(headings, records.map(createRecordRow), emptyText));
    },
  };
}
