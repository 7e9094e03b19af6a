// Builds elements. Text is only ever inserted as text, since any writer can choose it.

import { formatMessage, formatNumber } from "./i18n.js";

/** @typedef {Node | string} Child */

/** The cells that are wider in the narrow layout, by their heading. */
const COLUMN_WIDTHS = new Map([
  ["", "row"],
  [formatMessage("common:entry"), "row"],
  [formatMessage("stock:task"), "row"],
  [formatMessage("forms:write"), "row"],
  [formatMessage("common:item"), "item"],
  [formatMessage("common:barcode"), "barcode"],
]);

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

/** Sets the identity by which a redraw keeps `element`. @template {HTMLElement} T @param {T} element @param {unknown} key */
export function setKey(element, key) {
  element.dataset.key = JSON.stringify(key);
  return element;
}

/** @param {HTMLElement} form @returns {Record<string, string>} */
export function readForm(form) {
  return Object.fromEntries([...form.querySelectorAll("input")].map((input) => [input.name, input.value]));
}

/** @param {string} label @param {(event: Event) => unknown} onclick */
export function createButton(label, onclick, className = "") {
  return setKey(createElement("button", { type: "button", onclick, className }, label), label);
}

/** Adds a closed dialog to the page. Closing it removes it. @param {Child[]} children */
export function createDialog(...children) {
  const dialog = createElement("dialog", {}, ...children);
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  return dialog;
}

/** `content` with a line of secondary text below it. @param {Child} content @param {string} detail */
export function addDetail(content, detail) {
  return createElement("div", {}, content, detail ? createElement("small", {}, detail) : "");
}

/** A name or code that a user has chosen, isolated from the direction of the text around it. @param {string} name */
export function createName(name) {
  return name && createElement("bdi", {}, name);
}

/** @param {Child[]} buttons */
export function createActions(...buttons) {
  return createElement("div", { className: "actions" }, ...buttons);
}

/** @param {string} kind confirmed, decided, tentative, guaranteed or rejected */
export function createBadge(kind) {
  return createElement("span", { className: `badge ${kind}` }, formatMessage(`common:state.${kind}`));
}

/** A badge for a figure that needs a person's attention. @param {string} text */
export function createWarning(text) {
  return createElement("strong", { className: "badge warning" }, text);
}

/** A badge that says whether a row is the same in both views. @param {{latest: unknown, confirmed: unknown}} row */
export function createRowBadge({ latest, confirmed }) {
  return createBadge(JSON.stringify(latest) === JSON.stringify(confirmed) ? "confirmed" : "tentative");
}

/** A quantity with its badge, and its confirmed value if that differs. @param {number} value @param {number} confirmedValue */
export function createFigure(value, confirmedValue, kind = value === confirmedValue ? "confirmed" : "tentative") {
  const note =
    kind === "tentative" ? createElement("small", {}, formatMessage("common:confirmedValue", { confirmedValue })) : "";
  return createElement("span", { className: "figure" }, `${formatNumber(value)} `, createBadge(kind), note);
}

/**
 * A cell under an empty heading holds the row's buttons.
 *
 * @param {string[]} headings
 * @param {{key: unknown, cells: Child[]}[]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", {}, emptyText);
  const createCell = (/** @type {Child} */ content, /** @type {number} */ index) => {
    const cell = createElement("td", {}, content);
    // The narrow layout shows the heading in each cell.
    cell.dataset.heading = headings[index];
    if (COLUMN_WIDTHS.has(headings[index])) cell.dataset.width = COLUMN_WIDTHS.get(headings[index]);
    return cell;
  };
  const headingRow = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const bodyRows = rows.map(({ key, cells }) => setKey(createElement("tr", {}, ...cells.map(createCell)), key));
  const sections = [createElement("thead", {}, headingRow), createElement("tbody", {}, ...bodyRows)];
  return setKey(createElement("table", {}, ...sections), headings);
}
