// Builds elements. Strings always become text nodes, never markup.

/** @typedef {Node | string} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {string} className @param {Content[]} children */
export const createBlock = (className, ...children) => createElement("div", { class: className }, ...children);

/** @param {string} className @param {Content[]} children */
export const createSpan = (className, ...children) => createElement("span", { class: className }, ...children);

/** @param {string} text @param {HTMLElement} control */
export const createLabel = (text, control) => createElement("label", {}, text, control);

/**
 * Keeps the options after the first `fixedCount` equal to the units, which a restart of the plant can change.
 * @param {HTMLSelectElement} select @param {{name: string}[]} units @param {string} selectedName
 */
export function updateUnitOptions(select, units, selectedName, fixedCount = 0) {
  if (select.length === fixedCount + units.length) return;
  select.length = fixedCount;
  select.append(...units.map(({ name }) => new Option(name, name, false, name === selectedName)));
}

/** @param {string} title @param {Content[]} children */
export function createPanel(title, ...children) {
  return createElement("section", { class: "panel" }, createElement("h2", {}, title), ...children);
}

/** @param {string} label @param {Content} value @param {string} unit */
export function createReading(label, value, unit = "") {
  const description = createElement("dd", {}, value, createElement("small", {}, unit));
  return createElement("div", {}, createElement("dt", {}, label), description);
}

/** @param {Content[]} cells @param {string} className */
export function createRow(cells, className = "") {
  return createElement("tr", { class: className }, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {string[]} headings @param {HTMLElement[]} rows @param {string} emptyText */
export function createTable(headings, rows, emptyText = "") {
  if (rows.length === 0) return createElement("p", { class: "muted" }, emptyText);
  // A narrow screen shows each cell's heading beside it.
  for (const row of rows)
    for (const [index, cell] of [...row.children].entries()) cell.setAttribute("data-heading", headings[index]);
  const head = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const table = createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...rows));
  return createBlock("scroll", table);
}

/**
 * Makes the children of `parent` equal to `children` in place, so that an update disturbs no click, focus, selection
 * or scroll position. Event listeners are not copied.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, ...children) {
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current instanceof Element && child instanceof Element && current.tagName === child.tagName) {
      for (const name of current.getAttributeNames()) if (!child.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of child.attributes) current.setAttribute(name, value);
      patchChildren(current, ...child.childNodes);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  }
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}
