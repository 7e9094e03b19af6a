// The dialog that writes an operation.

/** @import {Operation, Receipt} from "./api.js" */
/** @import {Field} from "./fields.js" */
import { ApiError, generateName, postJson } from "./api.js";
import { createActions, createButton, createDialog, createElement, getElement } from "./dom.js";
import { createField, readFields } from "./fields.js";
import { isNameInUse, refreshNames, suggestNames } from "./names.js";
import { recordWrite } from "./receipts.js";
import { isDisplaced, suspendButtons } from "./redraw.js";
import { describeOperation, describeReason, isolateName } from "./text.js";

/**
 * @typedef {object} Write
 * @property {string} title Names the action and its row.
 * @property {Field[]} fields
 * @property {(values: Record<string, any>, idempotencyKey: string) => Promise<void>} save
 */

let refreshPage = async () => {};

/** @param {() => Promise<void>} listener Redraws the page after a write. */
export function setWriteListener(listener) {
  refreshPage = listener;
}

class WriteDialog {
  #idempotencyKey = generateName();
  /** The unknown names that the user has confirmed. @type {Set<string>} */
  #acceptedNames = new Set();
  /** Whether a request has ended without a definite result. */
  #isResultUnknown = false;
  #alert = createElement("div", { role: "alert" });
  #saveButton = createElement("button", { className: "primary" }, "Save");
  #cancelButton = createButton("Cancel", () => this.#dialog.close());
  #form = createElement("form");
  #dialog = createDialog(this.#form);
  #write;

  /** @param {Write} write */
  constructor(write) {
    this.#write = write;
    const actions = createActions(this.#saveButton, this.#cancelButton);
    this.#form.append(createElement("h2", {}, write.title), ...write.fields.map(createField), this.#alert, actions);
    this.#form.oninput = () => {
      this.#dialog.ariaDisabled = null;
      if (!this.#isResultUnknown) this.#alert.replaceChildren();
    };
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.submitForm();
    };
    // Without the list there is no completion. A failure is reported when the name is checked.
    if (write.fields.some(({ nameKind }) => nameKind === "member")) refreshNames("member").catch(() => {});
  }

  /** @param {(Node | string)[]} message */
  showDialog(...message) {
    this.#alert.replaceChildren(...message);
    // The user may have closed it with Escape during the request.
    if (!this.#dialog.isConnected) document.body.append(this.#dialog);
    openDialog(this.#dialog);
  }

  submitForm() {
    const setBusy = (/** @type {boolean} */ isBusy) => {
      this.#saveButton.disabled = isBusy;
      this.#cancelButton.disabled = isBusy;
    };
    setBusy(true);
    suspendButtons(
      getElement("page"),
      this.#saveValues().finally(() => setBusy(false)),
    );
  }

  async #saveValues() {
    const values = readFields(this.#form, this.#write.fields);
    try {
      if (!(await this.#checkNames(values))) return;
      await this.#write.save(values, this.#idempotencyKey);
    } catch (error) {
      return this.showDialog(this.#describeFailure(error));
    }
    this.#dialog.remove();
    await refreshPage();
  }

  /** Asks about the first unknown site or member, and returns whether there is none. @param {Record<string, any>} values */
  async #checkNames(values) {
    for (const { name, nameKind } of this.#write.fields) {
      const value = values[name];
      if (!nameKind || !value || this.#acceptedNames.has(value) || (await isNameInUse(nameKind, value))) continue;
      const createChoice = (/** @type {string} */ label, /** @type {string} */ choice) =>
        createButton(label, () => {
          /** @type {HTMLInputElement} */ (this.#form.elements.namedItem(name)).value = choice;
          this.#acceptedNames.add(choice);
          this.#alert.replaceChildren();
          this.#form.requestSubmit();
        });
      const choices = suggestNames(nameKind, value).map((choice) =>
        createChoice(`Use “${isolateName(choice)}”`, choice),
      );
      this.showDialog(
        createElement("p", {}, `This device knows no ${nameKind} named “${isolateName(value)}”. Is the name correct?`),
        createActions(...choices, createChoice(`Yes, it is a new ${nameKind}`, value)),
      );
      return false;
    }
    return true;
  }

  /** @param {unknown} error */
  #describeFailure(error) {
    if (error instanceof ApiError && error.status < 500) {
      if (error.code === "idempotency_mismatch") return "The first attempt was saved. Cancel, and check the figures.";
      // A 409 follows the lookup of the idempotency key, so no earlier attempt was saved either.
      if (!this.#isResultUnknown || error.status === 409) {
        return `Not saved: ${describeReason(error.code, error.message)}.`;
      }
    }
    this.#isResultUnknown = true;
    const cause = error instanceof ApiError ? `The node reports: ${error.message}` : "The node did not answer";
    return `${cause}. The write may or may not be saved. Press Save again; it will not be saved twice.`;
  }
}

/** Opens `dialog` so that a double tap neither reaches its buttons nor, on closing, the page's. @param {HTMLDialogElement} dialog */
export function openDialog(dialog) {
  suspendButtons(dialog);
  dialog.onclose = () => suspendButtons(getElement("page"));
  if (!dialog.open) dialog.showModal();
}

/**
 * A button that opens the dialog of `write`. Without fields it saves at once, unless the button has
 * just moved.
 *
 * @param {string} label
 * @param {Write} write
 */
export function createWriteButton(label, write, className = "") {
  const startWrite = (/** @type {Event} */ { currentTarget: button }) => {
    const dialog = new WriteDialog(write);
    if (write.fields.length > 0) dialog.showDialog();
    else if (button && isDisplaced(button))
      dialog.showDialog("The list has just changed. Check that this is the intended row.");
    else dialog.submitForm();
  };
  return createButton(label, startWrite, className);
}

/**
 * A button that completes `template` with `fields`, and saves it.
 *
 * @param {string} label
 * @param {Operation} template
 * @param {object} options
 * @param {Field[]} [options.fields]
 * @param {string} [options.title] The default is the operation's description.
 * @param {object} [options.row] The row that the operation acts on, for its description.
 * @param {string} [options.generatedField] A field that gets a random name if it is empty.
 * @param {string} [options.className]
 */
export function createOperationButton(label, template, { fields = [], title, row, generatedField, className }) {
  /** @type {Write["save"]} */
  const save = async (values, idempotencyKey) => {
    // The key is random and constant across retries, as the name must be.
    const operation = { ...template, ...(generatedField && { [generatedField]: idempotencyKey }), ...values };
    /** @type {Receipt} */
    const receipt = await postJson("/v1/operations", operation, idempotencyKey);
    recordWrite(describeOperation({ ...row, ...operation }), receipt);
  };
  return createWriteButton(
    label,
    { title: title ?? describeOperation({ ...row, ...template }), fields, save },
    className,
  );
}
