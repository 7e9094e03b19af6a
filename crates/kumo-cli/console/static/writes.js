// The dialog that writes an operation, and the list of this tab's recent writes.

/** @import {Operation, Receipt} from "./api.js" */
import { ApiError, generateName, getJson, postOperation } from "./api.js";
import { createActions, createBadge, createButton, createElement, createTable, readForm } from "./dom.js";
import { describeOperation, describeReason } from "./text.js";

/** @typedef {{name: string, label: string, value?: string | number, isOptional?: boolean, minimum?: number}} Field */

const MAX_RECENT_WRITES = 5;
const STORAGE_KEY = "kumo.writes";
/** Dispatched on `window` after each saved write. */
export const WRITE_EVENT = "kumo-write";

/** @type {{description: string, receipt: Receipt}[]} */
const recentWrites = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** @type {Field} */
export const QUANTITY_FIELD = { name: "quantity", label: "Quantity", minimum: 1 };
/** @type {Field} */
export const NOTE_FIELD = { name: "note", label: "Note", isOptional: true };

/** @param {Field} field */
function createField({ name, label, value = "", isOptional = false, minimum }) {
  const input = createElement("input", { name, value: String(value), required: !isOptional, autocomplete: "off" });
  if (minimum !== undefined) Object.assign(input, { type: "number", min: minimum, inputMode: "numeric" });
  if (label.toLowerCase().endsWith("site")) input.setAttribute("list", "sites");
  return createElement("label", {}, isOptional ? `${label} (optional)` : label, input);
}

/** @param {unknown} error */
function describeFailure(error) {
  if (!(error instanceof ApiError) || error.code === "stopping") {
    return "The node did not answer. Press Save again; it will not be saved twice.";
  }
  if (error.code === "idempotency_mismatch") return "The first attempt was saved. Cancel, and check the figures.";
  return `Not saved: ${describeReason(error.code, error.message)}.`;
}

/**
 * Opens a dialog that completes `template` with `fields` and saves it. Without fields, it saves at
 * once, and the dialog appears only if that fails.
 *
 * @param {string} title
 * @param {Operation} template
 * @param {Field[]} fields
 */
export function startWrite(title, template, fields = []) {
  const idempotencyKey = generateName();
  const alert = createElement("p", { role: "alert" });
  const saveButton = createElement("button", { className: "primary" }, "Save");
  const actions = createActions(
    saveButton,
    createButton("Cancel", () => dialog.remove()),
  );
  const form = createElement("form", {}, createElement("h2", {}, title), ...fields.map(createField), alert, actions);
  const dialog = createElement("dialog", { onclose: () => dialog.remove() }, form);
  const saveOperation = async () => {
    const values = readForm(form);
    const operation = { ...template };
    for (const { name, minimum } of fields.filter(({ name }) => values[name] !== "")) {
      operation[name] = minimum === undefined ? values[name] : Number(values[name]);
    }
    saveButton.disabled = true;
    try {
      recordWrite(describeOperation(operation), await postOperation(operation, idempotencyKey));
      dialog.remove();
    } catch (error) {
      alert.textContent = describeFailure(error);
      saveButton.disabled = false;
      dialog.showModal();
    }
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    saveOperation();
  };
  document.body.append(dialog);
  if (fields.length > 0) dialog.showModal();
  else saveOperation();
}

/** A button that calls {@link startWrite}. @param {string} label @param {Operation} template @param {Field[]} fields */
export function createWriteButton(label, template, fields = [], title = label, className = "") {
  const button = createButton(label, () => startWrite(title, template, fields), className);
  // A redraw compares elements, so buttons for different operations must differ.
  button.dataset.operation = JSON.stringify(template);
  return button;
}

/** @param {string} description @param {Receipt} receipt */
function recordWrite(description, receipt) {
  recentWrites.unshift({ description, receipt });
  recentWrites.splice(MAX_RECENT_WRITES);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(recentWrites));
  window.dispatchEvent(new Event(WRITE_EVENT));
}

/** Refreshes the receipts that are still tentative, and returns the list. */
export async function renderRecentWrites() {
  for (const write of recentWrites.filter(({ receipt }) => receipt.status !== "confirmed")) {
    // After a restore from backup, the node may not have the entry yet.
    write.receipt = await getJson(`/v1/operations/${write.receipt.id}`).catch(() => write.receipt);
  }
  const rows = recentWrites.map(({ description, receipt }) => [
    description,
    createBadge(receipt.guaranteed && receipt.status !== "confirmed" ? "guaranteed" : receipt.status),
    receipt.reason
      ? createElement("span", {}, createBadge("rejected"), ` ${describeReason(receipt.reason)}`)
      : "applied",
  ]);
  return rows.length > 0
    ? [createElement("h2", {}, "Your recent writes"), createTable(["Write", "State", "Outcome"], rows, "")]
    : [];
}
