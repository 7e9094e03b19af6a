// Builds elements. Text is only ever inserted as text, since any writer can choose it.

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<NoInfer<HTMLElementTagNameMap[Tag]>>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {HTMLElement} form @returns {Record<string, string>} */
export function readForm(form) {
  return Object.fromEntries([...form.querySelectorAll("input")].map((input) => [input.name, input.value.trim()]));
}

/** @param {string} label @param {() => unknown} onclick */
export function createButton(label, onclick, className = "") {
  return createElement("button", { type: "button", onclick, className }, label);
}

/** @param {Child[]} buttons */
export function createActions(...buttons) {
  return createElement("div", { className: "actions" }, ...buttons);
}

/** @param {string} kind confirmed, tentative, guaranteed or rejected */
export function createBadge(kind) {
  return createElement("span", { className: `badge ${kind}` }, kind);
}

/** A badge that says whether a row is the same in both views. @param {{latest: unknown, confirmed: unknown}} row */
export function createRowBadge({ latest, confirmed }) {
  return createBadge(JSON.stringify(latest) === JSON.stringify(confirmed) ? "confirmed" : "tentative");
}

/** A quantity with its badge, and its confirmed value if that differs. @param {number} value @param {number} confirmedValue */
export function createFigure(value, confirmedValue, kind = value === confirmedValue ? "confirmed" : "tentative") {
  const note = kind === "tentative" ? createElement("small", {}, `${confirmedValue.toLocaleString()} confirmed`) : "";
  return createElement("span", { className: "figure" }, `${value.toLocaleString()} `, createBadge(kind), note);
}

/** @param {string[]} headings @param {Child[][]} rows @param {string} emptyText */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", {}, emptyText);
  const createRow = (/** @type {"th" | "td"} */ tag, /** @type {Child[]} */ cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}
