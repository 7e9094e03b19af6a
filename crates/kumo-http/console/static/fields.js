// The input fields of a write dialog.

import { getLatestTime } from "./clock.js";
import { createElement, getElement, readForm } from "./dom.js";
/** @import {NameKind} from "./names.js" */
import { formatMessage } from "./i18n.js";
import { completeItemName, trimName } from "./names.js";
import { describeSeparator, parseQuantity } from "./numbers.js";

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {string | number} [value]
 * @property {boolean} [isOptional]
 * @property {boolean} [hasFocus] When its dialog opens, so that a scanner types into it.
 * @property {"checkbox" | "date" | "datetime-local" | "password"} [type]
 * @property {number} [minimum] Makes it an integer field.
 * @property {NameKind} [nameKind] The value is completed from, and checked against, the known names.
 * @property {"site"} [filterName] The filter whose text, when the dialog opens, is the initial value.
 */

const MAX_CLOCK_DIFFERENCE_MS = 3 * 60_000;

/** @type {Field} */
export const QUANTITY_FIELD = { name: "quantity", label: formatMessage("common:quantity"), minimum: 1 };
/** @type {Field} */
export const NOTE_FIELD = { name: "note", label: formatMessage("common:note"), isOptional: true };
/** @type {Field} */
export const SITE_FIELD = { name: "site", label: formatMessage("common:site"), nameKind: "site", filterName: "site" };
/** @type {Field} */
export const ITEM_FIELD = { name: "item", label: formatMessage("common:item"), nameKind: "item" };
/** @type {Field} */
export const LOT_FIELD = { name: "lot", label: formatMessage("common:lot"), isOptional: true };

/** @type {Field} */
export const EXPIRY_FIELD = {
  name: "expires_on",
  label: formatMessage("common:expiresOn"),
  isOptional: true,
  type: "date",
};
/** @type {Field} */
export const TIME_FIELD = {
  name: "occurred_at",
  label: formatMessage("forms:timeIfEarlierThanNow"),
  isOptional: true,
  type: "datetime-local",
};

/** A form's content cannot be sent. The message is for the user. */
export class InputError extends Error {
  name = "InputError";
}

/** A scanner ends its input with Enter, which must not save the form. @param {KeyboardEvent} event */
function focusNextInput(event) {
  if (event.key !== "Enter" || !(event.target instanceof HTMLInputElement)) return;
  event.preventDefault();
  const inputs = [...(event.target.closest("dialog")?.querySelectorAll("input") ?? [])];
  inputs[inputs.indexOf(event.target) + 1]?.focus();
}

/** @param {Field} field */
export function createField({
  name,
  label,
  value = "",
  isOptional = false,
  hasFocus = false,
  minimum,
  nameKind,
  filterName,
  type,
}) {
  const initialValue = filterName ? readForm(getElement("filter"))[filterName] : String(value);
  const input = createElement("input", { name, value: initialValue, required: !isOptional, autocomplete: "off" });
  input.autofocus = hasFocus;
  if (minimum !== undefined) {
    input.inputMode = "numeric";
    input.oninput = () => {
      const quantity = parseQuantity(input.value.trim());
      const isValid = Number.isSafeInteger(quantity) && quantity >= minimum;
      input.setCustomValidity(
        isValid
          ? ""
          : describeSeparator(input.value) || formatMessage("forms:enterWholeNumberFromMinimum", { minimum }),
      );
    };
  }
  if (type) input.type = type;
  // A name or a note keeps its own direction.
  else if (minimum === undefined) input.dir = "auto";
  if (type === "checkbox") return createElement("label", { className: "choice" }, input, label);
  if (type === "datetime-local") {
    input.oninput = () => {
      const isValid =
        input.value === "" || new Date(input.value).getTime() <= getLatestTime() + MAX_CLOCK_DIFFERENCE_MS;
      input.setCustomValidity(isValid ? "" : formatMessage("forms:enterTimeThatIsNotInFuture"));
    };
  }
  if (nameKind === "item" || name === "barcode") input.onkeydown = focusNextInput;
  if (nameKind === "item") completeItemName(input);
  if (nameKind) input.setAttribute("list", `${nameKind}-names`);
  return createElement("label", {}, isOptional ? formatMessage("forms:labelOptional", { label }) : label, input);
}

/** Returns the values of the fields that are not empty. @param {HTMLElement} form @param {Field[]} fields */
export function readFields(form, fields) {
  const texts = readForm(form);
  /** @type {Record<string, any>} */
  const values = {};
  for (const { name, minimum, nameKind, type } of fields) {
    if (type === "checkbox") {
      if (form.querySelector(`[name=${name}]:checked`)) values[name] = true;
      continue;
    }
    const text = trimName(nameKind, texts[name]);
    if (text === "") continue;
    if (type === "datetime-local") values[name] = new Date(text).toISOString();
    else values[name] = minimum === undefined ? text : parseQuantity(text);
  }
  return values;
}
