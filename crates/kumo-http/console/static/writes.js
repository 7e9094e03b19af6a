// The dialog that writes an operation.

import { ApiError, generateName, generateShipmentCode } from "./api.js";
import { askApproval, needsApproval, sendWithApproval } from "./approvals.js";
import {
  createKey,
  discardAttempt,
  getCurrentNode,
  isFinalRefusal,
  isOfCurrentNode,
  isRefusal,
  isSameRequest,
  listAttempts,
  refreshCurrentNode,
  SupersededError,
  sendAttempt,
  UnknownResultError,
} from "./attempts.js";
import { getNodeTime, measureElapsedMs, readClocks } from "./clock.js";
import { findCountQuestion, isUndatedMovement, listOperations, MAX_UNDATED_AGE_MS } from "./counts.js";
import { createActions, createButton, createDialog, createElement, getElement } from "./dom.js";
import { createField, EXPIRY_FIELD, InputError, readFields, TIME_FIELD } from "./fields.js";
/** @import {Approval, Operation} from "./api.js" */
/** @import {Attempt, WriteKey, WriteRequest} from "./attempts.js" */
/** @import {ClockReading} from "./clock.js" */
/** @import {Field} from "./fields.js" */
import { formatList, formatMessage, formatNumber } from "./i18n.js";
import {
  describeSuggestion,
  hasCatalogue,
  isBarcode,
  isPlausibleName,
  refreshNames,
  resemblesBarcode,
  resolveItem,
  resolveSite,
  suggestNames,
} from "./names.js";
import { isDisplaced, patchChildren, redrawPage, suspendButtons } from "./redraw.js";
import {
  addResult,
  addUnseenResult,
  describeAttempt,
  dismissResults,
  listLateAttempts,
  listResults,
  markResultsDisplayed,
  removeLateAttempt,
  removeResults,
  removeSavedOnceResult,
  reportUnseenResults,
  setUnsentWrite,
} from "./results.js";
import { checkScannedQuantities } from "./sheet.js";
import { requireSignIn } from "./signin.js";
import { describeMessage, describeOperation, describeReason, isolateName } from "./text.js";

/**
 * @typedef {object} Write
 * @property {string} title Names the action and its row.
 * @property {Field[]} fields
 * @property {(values: Record<string, any>, generatedName: string) => WriteRequest} buildRequest
 * @property {(values: any) => Promise<string | undefined>} [findWarning] The user must confirm its result.
 * @property {string} [confirmationLabel] The label of the button that does so.
 * @property {(form: HTMLFormElement) => Editor} [createEditor]
 * @property {(values: Record<string, any>, inputTimes: InputTimes) => Promise<object>} [completeValues] Derives further values from the view.
 * @property {string[]} [expectedReasons] If the precheck refuses the write for one of these, it is saved anyway.
 * @property {() => Promise<string>} [generateName]
 * @property {(body: Record<string, any>) => unknown} [onSaved]
 * @typedef {{openedAt: ClockReading, [name: string]: ClockReading}} InputTimes When the dialog was opened, and each field last changed.
 * @typedef {{elements: Node[], readValues: () => object}} Editor The part of a form below its fields.
 */

const OVERRIDABLE_REASONS = ["insufficient_stock", "not_owner", "lot_held", "lot_expired"];

const OUTFLOW_PATTERN = /^(stock\.(issue|move|adjust)|handoff\.offer|shipment\.dispatch)$/;

/** Returns a question if a scanner may have typed a quantity of `body`. @param {Record<string, any>} body */
function checkQuantities(body) {
  const quantity = listOperations(body)
    .flatMap((operation) => operation.lines ?? operation)
    .map(({ quantity, counted, delta }) => quantity ?? counted ?? delta)
    .find((figure) => resemblesBarcode(figure));
  return (
    quantity && formatMessage("forms:quantityLooksLikeBarcode", { quantity: isolateName(String(Math.abs(quantity))) })
  );
}

export let refreshPage = async () => false;

/** @param {() => Promise<boolean>} listener Redraws the page after a write, and returns whether it could. */
export function setWriteListener(listener) {
  refreshPage = listener;
}

/** @param {Attempt} attempt */
async function retryAttempt(attempt) {
  try {
    await refreshCurrentNode();
    if ((await requireSignIn()) && isOfCurrentNode(attempt))
      await sendWithApproval(describeAttempt(attempt), (approval) =>
        sendAttempt({ ...attempt, dialogId: "" }, [], approval),
      );
  } catch (error) {
    if (error instanceof SupersededError) {
      addResult(formatMessage("common:notSaved", { write: describeAttempt(attempt) }));
    } else if (isRefusal(error) && isFinalRefusal(error)) {
      addResult(
        formatMessage("forms:notSavedWriteCause", {
          write: describeAttempt(attempt),
          cause: describeReason(error.code, attempt.body, error.message),
        }),
      );
    } else if (isRefusal(error)) {
      addResult(
        formatMessage("forms:retryOfWriteIsRefused", {
          write: describeAttempt(attempt),
          cause: describeMessage(error.message, error.code),
        }),
      );
    }
  }
  await showAttempts();
  await refreshPage();
}

/** @param {Attempt} attempt */
function describeAttemptOfOtherNode(attempt) {
  if (attempt.node?.public_key === getCurrentNode()?.public_key)
    return formatMessage("forms:resultUnknownAnotherPersonEnteredIt", { write: describeAttempt(attempt) });
  return formatMessage("forms:resultUnknownItWasSentToAnotherDevice", {
    write: describeAttempt(attempt),
    name: isolateName(attempt.node?.name ?? "") || formatMessage("forms:whichHasNoName"),
  });
}

/** Lists the writes whose result is unknown, and the results that no dialog has reported. */
export function showAttempts() {
  const container = getElement("attempts");
  const createLine = (
    /** @type {string} */ text,
    /** @type {string} */ label,
    /** @type {() => Promise<void>} */ action,
  ) =>
    createElement(
      "div",
      {},
      text,
      createButton(label, () => suspendButtons(container, action())),
    );
  if (document.hasFocus()) reportUnseenResults();
  return redrawPage(() => {
    const lines = (getCurrentNode() ? listAttempts() : []).map((attempt) =>
      isOfCurrentNode(attempt)
        ? createLine(
            formatMessage("forms:resultUnknown", { write: describeAttempt(attempt) }),
            formatMessage("forms:retry"),
            () => retryAttempt(attempt),
          )
        : createLine(describeAttemptOfOtherNode(attempt), formatMessage("forms:dismiss"), () => {
            discardAttempt(attempt);
            return showAttempts();
          }),
    );
    const results = listResults();
    const dismissDisplayedResults = () => {
      dismissResults(results);
      return showAttempts();
    };
    if (results.length > 0)
      lines.push(createLine(results.join(" "), formatMessage("forms:dismiss"), dismissDisplayedResults));
    const previousText = container.textContent;
    patchChildren(container, lines);
    // A tap that was aimed at "Retry", or at earlier results, must not dismiss a new one.
    if (results.some((message) => !previousText?.includes(message))) suspendButtons(container);
  });
}

class WriteDialog {
  #id = generateName();
  /** The attempts that ended without a definite result. All have one key. @type {Attempt[]} */
  #attempts = [];
  /** The attempts whose result was unknown when the dialog opened. The user may be entering one again. */
  #inheritedAttempts = listAttempts();
  /** Whether the user has closed the dialog since the last Save. */
  #isDismissed = false;
  /** Whether a Save has neither sent its request nor ended. */
  #isChecking = false;
  /** What the banner says if the dialog or the page is closed meanwhile. */
  #unsentMessage = "";
  /** @type {string | undefined} */
  #acceptedWarning;
  /** Whether the user insists on the present values, which the precheck has refused. */
  #skipsPrecheck = false;
  /** Whether the user takes protected stock beyond this device's share. */
  #overridesEscrow = false;
  #isAdditional = false;
  /** A supervisor's approval of the present values. @type {Approval | undefined} */
  #approval;
  /** The refusal that asks for it. @type {unknown} */
  #approvalCause;
  /** @type {InputTimes} */
  #inputTimes = { openedAt: readClocks() };
  /** When the present values were first submitted, if that Save could not send them after an earlier attempt. @type {ClockReading | undefined} */
  #unsentAt;
  /** The `before_count` that the user has chosen, or null if the user does not know. @type {string[] | null | undefined} */
  #beforeCount;
  /** @type {Attempt["derivation"]} */
  #derivation;
  /** The unknown names that the user has confirmed. @type {Set<string>} */
  #acceptedNames = new Set();
  #alert = createElement("div", { role: "alert" });
  #saveButton = createElement("button", { className: "primary" }, formatMessage("common:save"));
  #cancelButton = createButton(formatMessage("common:cancel"), () => this.#dialog.close());
  /** While this is the form's default button, Enter submits nothing. */
  #disabledDefaultButton = createElement("button", { hidden: true, disabled: true });
  #form = createElement("form");
  #dialog = createDialog(this.#form);
  #write;
  #editor;

  /** @param {Write} write */
  constructor(write) {
    const unsupportedFields = (getCurrentNode()?.rules_version ?? 0) >= 5 ? [] : [TIME_FIELD, EXPIRY_FIELD];
    this.#write = { ...write, fields: write.fields.filter((field) => !unsupportedFields.includes(field)) };
    const actions = createActions(this.#saveButton, this.#cancelButton);
    const fields = createElement("div", { className: "fields" }, ...this.#write.fields.map(createField));
    this.#form.append(createElement("h2", {}, write.title), fields);
    this.#editor = write.createEditor?.(this.#form);
    this.#form.append(
      ...(this.#editor?.elements ?? []),
      createElement("div", { className: "sticky" }, this.#alert, actions),
    );
    if (this.#editor) {
      this.#dialog.className = "wide";
      // A scanner's Enter must not save a half-filled form.
      this.#form.onkeydown = ({ key, target }) => key !== "Enter" || !(target instanceof HTMLInputElement);
      // A browser lets a page prevent only the first `cancel` in succession.
      this.#dialog.onkeydown = (event) => void (event.key === "Escape" && this.#keepFilledForm(event));
      this.#dialog.oncancel = (event) => this.#keepFilledForm(event);
    }
    this.#form.oninput = ({ target }) => {
      if (target instanceof HTMLInputElement) this.#inputTimes[target.name] = readClocks();
      this.#unsentAt = undefined;
      this.#dialog.ariaDisabled = null;
      this.#skipsPrecheck = false;
      this.#overridesEscrow = false;
      this.#isAdditional = false;
      this.#approval = undefined;
      this.#beforeCount = undefined;
      this.#disabledDefaultButton.remove();
      // A question is about the previous values.
      if (this.#attempts.length === 0 || this.#alert.querySelector("button")) this.#alert.replaceChildren();
    };
    this.#dialog.addEventListener("close", () => {
      this.#isDismissed = true;
      if (this.#isChecking && this.#attempts.length === 0) addResult(this.#unsentMessage);
      showAttempts();
    });
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.submitForm();
    };
    // Without the list there is no completion. A failure is reported when the name is checked.
    if (write.fields.some(({ nameKind }) => nameKind === "member")) refreshNames("member").catch(() => {});
  }

  /** A write that is being sent, or whose result is unknown, is in the banner. @param {Event} event */
  #keepFilledForm(event) {
    const hasInput = Object.keys(this.#inputTimes).length > 1;
    if (event.target instanceof HTMLInputElement && event.type === "cancel") return;
    if (!hasInput || this.#cancelButton.disabled || this.#attempts.length > 0) return;
    event.preventDefault();
    if (!this.#alert.hasChildNodes()) this.#alert.append(formatMessage("forms:pressCancelToDiscardThisForm"));
  }

  /** @param {(Node | string)[]} message */
  showDialog(...message) {
    this.#alert.replaceChildren(...message);
    // The user may have closed it with Escape during the request.
    if (!this.#dialog.isConnected) document.body.append(this.#dialog);
    openDialog(this.#dialog);
    if (message.length > 0) markResultsDisplayed(this.#id);
  }

  submitForm() {
    const setBusy = (/** @type {boolean} */ isBusy) => {
      this.#saveButton.disabled = isBusy;
      this.#cancelButton.disabled = isBusy;
      for (const input of this.#form.querySelectorAll("input")) input.readOnly = isBusy;
    };
    this.#isDismissed = false;
    this.#alert.replaceChildren();
    this.#setLabels(formatMessage("common:save"), formatMessage("common:cancel"));
    this.#disabledDefaultButton.remove();
    setBusy(true);
    suspendButtons(
      getElement("page"),
      this.#saveValues().finally(() => setBusy(false)),
    );
  }

  /** @returns {Promise<void>} */
  async #saveValues() {
    const values = readFields(this.#form, this.#write.fields);
    /** @type {Attempt | undefined} */
    let attempt;
    const clerk = getCurrentNode()?.clerk;
    this.#startChecking(values);
    try {
      if (!(await this.#checkNames(values))) return;
      await this.#completeValues(values);
      if (!this.#checkRoute(values) || !(await this.#checkWarning(values))) return;
      if (!(await this.#checkCounts(values))) return;
      if (!(await requireSignIn()) || !(await this.#checkNode()) || this.#isDismissed) return;
      // The checks depend on the earlier attempts of the clerk.
      if (clerk !== getCurrentNode()?.clerk) return await this.#saveValues();
      this.#isChecking = false;
      const unknownAttempts = [...this.#inheritedAttempts, ...listAttempts()].filter(isOfCurrentNode);
      const repeatedAttempt = this.#findRepeatedAttempt(values, unknownAttempts);
      const key =
        this.#attempts[0] ??
        repeatedAttempt ??
        unknownAttempts[0] ??
        (await createKey((name) => this.#buildRequest(values, name), await this.#write.generateName?.()));
      attempt = this.#buildAttempt(values, key);
      setUnsentWrite(this.#id);
      removeResults(this.#unsentMessage);
      await sendAttempt(attempt, [...this.#attempts, ...this.#inheritedAttempts], this.#approval);
      if (repeatedAttempt?.key !== attempt.key) removeSavedOnceResult(attempt);
      else if (this.#write.fields.length > 0 && !this.#isDismissed) return this.#offerSecondWrite(attempt);
    } catch (error) {
      const isExpected = isRefusal(error) && this.#write.expectedReasons?.includes(error.code);
      if (isExpected && !this.#skipsPrecheck && !this.#isDismissed) {
        this.#skipsPrecheck = true;
        return await this.#saveValues();
      }
      const message = this.#recordFailure(error, attempt);
      if (!this.#isDismissed || isRefusal(error) || error instanceof SupersededError)
        this.showDialog(message, this.#createOverride(error, attempt));
      return;
    } finally {
      // The dialog shows a question or an error instead of sending the write.
      if (this.#isChecking && this.#attempts.length === 0 && this.#dialog.open)
        addUnseenResult(this.#id, this.#unsentMessage);
      this.#isChecking = false;
      setUnsentWrite(this.#id);
      if (this.#isDismissed && !this.#dialog.open) reportUnseenResults(this.#id);
      showAttempts();
    }
    this.#dialog.remove();
    if (!this.#isDismissed) this.#write.onSaved?.(attempt.body);
    if (await refreshPage()) return markResultsDisplayed(this.#id);
    reportUnseenResults(this.#id);
    await showAttempts();
  }

  /** @param {Record<string, any>} values */
  #startChecking(values) {
    reportUnseenResults();
    // The dialog has been opened again, and its values may have changed.
    if (this.#unsentMessage) removeResults(this.#unsentMessage);
    const texts = Object.values(values).map((value) =>
      typeof value === "number" ? formatNumber(value) : isolateName(String(value)),
    );
    const subject = this.#write.title + (texts.length > 0 ? ` (${formatList(texts)})` : "");
    this.#unsentMessage = formatMessage("forms:notSavedItsDialogWasClosedBeforeWriteWasSent", { subject });
    this.#isChecking = true;
    if (this.#attempts.length === 0) setUnsentWrite(this.#id, this.#unsentMessage);
  }

  /** @param {Record<string, any>} values */
  async #completeValues(values) {
    const key = JSON.stringify(Object.assign(values, this.#editor?.readValues()));
    if (await isBarcode(values.quantity ?? values.counted))
      throw new InputError(formatMessage("forms:quantityIsItemBarcode"));
    await checkScannedQuantities(values.lines ?? []);
    // An interrupted attempt may have changed the view, and a retry must have its body.
    const otherAttempts = [...this.#inheritedAttempts, ...listAttempts(), ...listLateAttempts()];
    const attempts = [...this.#attempts, ...otherAttempts.filter(isOfCurrentNode)];
    const source = this.#write.completeValues && `${this.#write.title} ${key}`;
    const earlier = attempts.find(({ derivation }) => derivation?.source === source)?.derivation;
    this.#derivation = source
      ? (earlier ?? { source, values: await this.#write.completeValues?.(values, this.#inputTimes) })
      : undefined;
    Object.assign(values, this.#derivation?.values);
  }

  /** @param {Record<string, any>} values @param {string} generatedName */
  #buildRequest(values, generatedName) {
    const request = structuredClone(this.#write.buildRequest(values, generatedName));
    for (const operation of this.#overridesEscrow ? listOperations(request.body) : []) {
      if (OUTFLOW_PATTERN.test(operation.type)) operation.override_escrow = true;
    }
    for (const operation of this.#isAdditional ? listOperations(request.body) : []) {
      if (["shipment.receive", "handoff.accept"].includes(operation.type)) operation.additional = true;
    }
    for (const operation of this.#beforeCount ? listOperations(request.body).filter(isUndatedMovement) : [])
      operation.before_count = this.#beforeCount;
    return request;
  }

  /** @param {Record<string, any>} values @param {WriteKey} writeKey @returns {Attempt} */
  #buildAttempt(values, { key, issuedBody, generatedName = key, isNodeDown }) {
    const request = this.#buildRequest(values, generatedName);
    const ageMs = this.#unsentAt ? measureElapsedMs(this.#unsentAt) : 0;
    // Its retry may come much later, and must not change the body of a random key. A date would flag a prompt count.
    const needsDate = (isNodeDown && request.body.type !== "stock.count") || ageMs > MAX_UNDATED_AGE_MS;
    return {
      ...request,
      derivation: this.#derivation,
      key,
      issuedBody,
      generatedName,
      dialogId: this.#id,
      skipsPrecheck: this.#skipsPrecheck,
      node: getCurrentNode(),
      time: getNodeTime() - ageMs,
      isDated: needsDate && (getCurrentNode()?.rules_version ?? 0) >= 5,
    };
  }

  /** The form keeps its values while the supervisor enters a PIN. @param {unknown} refusal @param {Attempt} attempt */
  #createApprovalButton(refusal, attempt) {
    // A wrong PIN is not sent again, and does not say what needs the approval.
    if (!this.#approval) this.#approvalCause = refusal;
    this.#approval = undefined;
    const saveWithApproval = async () => {
      this.#approval = await askApproval(describeAttempt(attempt), this.#approvalCause);
      if (this.#approval) this.#form.requestSubmit();
    };
    return createActions(createButton(formatMessage("people:askSupervisor"), saveWithApproval, "primary"));
  }

  /** What really happened can be recorded although the ledger disagrees. @param {unknown} error @param {Attempt} [attempt] */
  #createOverride(error, attempt) {
    if (attempt && needsApproval(error)) return this.#createApprovalButton(error, attempt);
    if (attempt && isRefusal(error) && error.message.includes("`additional`") && !this.#isAdditional) {
      const saveAsAdditional = () => {
        this.#isAdditional = true;
        this.#form.requestSubmit();
      };
      return createActions(createButton(formatMessage("forms:theseAreFurtherGoods"), saveAsAdditional));
    }
    if (!(attempt && isRefusal(error) && OVERRIDABLE_REASONS.includes(error.code))) return "";
    const operations = listOperations(attempt.body);
    if (
      error.message.includes("override_escrow") &&
      !this.#overridesEscrow &&
      operations.some(({ type }) => OUTFLOW_PATTERN.test(type))
    ) {
      const exceedShare = () => {
        this.#overridesEscrow = true;
        this.#form.requestSubmit();
      };
      return createActions(createButton(formatMessage("forms:takeItAnyway"), exceedShare));
    }
    const isCount = operations[0].type === "stock.count" && (attempt.node?.rules_version ?? 0) >= 5;
    if (!isCount && !operations.some(({ type, completed }) => completed || type === "entry.amend")) return "";
    const saveAnyway = () => {
      this.#skipsPrecheck = true;
      this.#form.requestSubmit();
    };
    return createActions(
      createButton(
        isCount ? formatMessage("forms:countIsRight") : formatMessage("forms:goodsHaveAlreadyLeft"),
        saveAnyway,
      ),
    );
  }

  /** Returns the attempt of another dialog that `values` equal. @param {Record<string, any>} values @param {Attempt[]} unknownAttempts */
  #findRepeatedAttempt(values, unknownAttempts) {
    // A write without fields cannot apply twice in succession, so its repetition is intended.
    const lateAttempts = this.#write.fields.length > 0 ? listLateAttempts().filter(isOfCurrentNode) : [];
    return [...unknownAttempts, ...lateAttempts].find(
      (other) => other.dialogId !== this.#id && isSameRequest(other, this.#buildAttempt(values, other)),
    );
  }

  /** Makes the next Save a new write, which a repeated Enter must not trigger. @param {Attempt | undefined} savedAttempt */
  #startSecondWrite(savedAttempt) {
    this.#attempts = [];
    this.#unsentAt = undefined;
    this.#inheritedAttempts = [];
    this.#approval = undefined;
    if (savedAttempt) removeLateAttempt(savedAttempt);
    this.#form.prepend(this.#disabledDefaultButton);
    this.#form.querySelector("input")?.focus();
  }

  /** Returns whether the dialog's earlier attempts were sent to the member that answers now. */
  async #checkNode() {
    if (this.#attempts.length > 0 || listAttempts().length > 0) await refreshCurrentNode();
    const attempt = this.#attempts.find((other) => !isOfCurrentNode(other));
    if (attempt && !this.#isDismissed) this.showDialog(describeAttemptOfOtherNode(attempt));
    return !attempt;
  }

  /** Only the user knows whether `attempt` was a retry or a second, equal write. @param {Attempt} attempt */
  async #offerSecondWrite(attempt) {
    this.#startSecondWrite(attempt);
    this.#setLabels(formatMessage("forms:saveSecondOne"), formatMessage("common:close"), this.#cancelButton);
    this.showDialog(formatMessage("forms:thisEqualsInterruptedWrite", { write: describeAttempt(attempt) }));
    await refreshPage();
  }

  /** @param {string} saveLabel @param {string} cancelLabel */
  #setLabels(saveLabel, cancelLabel, primaryButton = this.#saveButton) {
    for (const button of [this.#saveButton, this.#cancelButton]) {
      button.classList.toggle("primary", button === primaryButton);
    }
    this.#saveButton.textContent = saveLabel;
    this.#cancelButton.textContent = cancelLabel;
  }

  /** Returns whether the goods, if any, go to another site. @param {Record<string, any>} values */
  #checkRoute(values) {
    const { from, to } = this.#write.buildRequest(values, "").body;
    if (from === undefined || from.normalize() !== to?.normalize()) return true;
    this.showDialog(formatMessage("forms:notSavedIsBothSourceAndDestination", { from: isolateName(from) }));
    return false;
  }

  /** Asks the user to confirm the write's warning, and returns whether there is no new one. @param {Record<string, any>} values */
  async #checkWarning(values) {
    // An interrupted attempt may have changed the view, and its retry saves nothing new.
    const attempts = [...this.#attempts, ...listAttempts()].filter(isOfCurrentNode);
    if (attempts.some((other) => isSameRequest(other, this.#buildAttempt(values, other)))) return true;
    const questions = [
      checkQuantities(this.#write.buildRequest(values, "").body),
      await this.#write.findWarning?.(values),
    ];
    const warning = questions.filter(Boolean).join(" ");
    if (warning === "" || warning === this.#acceptedWarning) return true;
    const acceptWarning = () => {
      this.#acceptedWarning = warning;
      this.#form.requestSubmit();
    };
    this.showDialog(
      createElement("p", {}, warning),
      createActions(
        createButton(this.#write.confirmationLabel ?? formatMessage("forms:continueAnyway"), acceptWarning),
      ),
    );
    return false;
  }

  /** Asks whether a recent count includes the goods, and returns whether no answer is missing. @param {Record<string, any>} values */
  async #checkCounts(values) {
    // A retry must keep its body.
    if (this.#beforeCount !== undefined || this.#attempts.length > 0) return true;
    const { body, row } = this.#write.buildRequest(values, "");
    const operations = listOperations(body);
    // A decision acts at the time of its target.
    const question = operations.some(({ id }) => id) ? undefined : await findCountQuestion(operations, row);
    if (!question) return true;
    const buttons = Object.entries(question.answers).map(([label, sites]) =>
      createButton(label, () => {
        this.#beforeCount = sites;
        this.#form.requestSubmit();
      }),
    );
    this.showDialog(createElement("p", {}, question.text), createActions(...buttons));
    return false;
  }

  /** Asks about the first unknown site, member or item, and returns whether there is none. @param {Record<string, any>} values */
  async #checkNames(values) {
    for (const { name, nameKind } of this.#write.fields) {
      if (nameKind === "item" && values[name]) values[name] = await resolveItem(values[name]);
      if (nameKind === "site" && values[name]) values[name] = await resolveSite(values[name]);
      const value = values[name];
      if (!nameKind || !value || this.#acceptedNames.has(value) || (await isPlausibleName(nameKind, value))) continue;
      const createChoice = (/** @type {string} */ label, /** @type {string} */ choice) =>
        createButton(label, () => {
          const input = /** @type {HTMLInputElement} */ (this.#form.elements.namedItem(name));
          input.value = choice;
          if (choice !== value) input.dispatchEvent(new Event("change"));
          this.#acceptedNames.add(choice);
          this.#form.requestSubmit();
        });
      const choices = suggestNames(nameKind, value).map((choice) =>
        createChoice(formatMessage("forms:useName", { name: describeSuggestion(nameKind, choice) }), choice),
      );
      const isRefused = await hasCatalogue(nameKind);
      const advice = isRefused
        ? formatMessage("forms:onlyAdminCanAddOneToCatalogue")
        : formatMessage("forms:isNameCorrect");
      this.showDialog(
        createElement("p", {}, formatMessage(`forms:unknown.${nameKind}`, { name: isolateName(value), advice })),
        createActions(...choices, isRefused ? "" : createChoice(formatMessage(`forms:new.${nameKind}`), value)),
      );
      return false;
    }
    return true;
  }

  /** Returns the message for `failure`. @param {unknown} failure @param {Attempt} [attempt] Absent if no write was sent. */
  #recordFailure(failure, attempt) {
    if (failure instanceof InputError) return formatMessage("forms:notSent", { cause: failure.message });
    const doubt = failure instanceof UnknownResultError ? failure : undefined;
    const error = doubt?.cause ?? failure;
    if (error instanceof SupersededError) {
      refreshPage();
      const saved = error.savedAttempt;
      if (saved?.dialogId === this.#id) {
        return formatMessage("forms:earlierAttemptWasSavedInstead", { write: describeAttempt(saved) });
      }
      this.#startSecondWrite(saved);
      const result = doubt?.message ?? formatMessage("forms:thisOneIsNotSaved");
      return saved
        ? formatMessage("forms:anotherWriteWasSavedWriteResult", { write: describeAttempt(saved), result })
        : formatMessage("forms:anotherWriteWasSaved", { result });
    }
    if (doubt && error instanceof ApiError) {
      this.#attempts.unshift(doubt.firstAttempt);
      return formatMessage("forms:retryIsRefused", {
        cause: describeReason(error.code, attempt?.body, error.message),
        message: doubt.message,
      });
    }
    if (isRefusal(error) && (this.#attempts.length === 0 || (attempt && isFinalRefusal(error)))) {
      return formatMessage("forms:notSaved", { cause: describeReason(error.code, attempt?.body, error.message) });
    }
    if (attempt) this.#attempts.push(attempt);
    else if (this.#attempts.length > 0) this.#unsentAt ??= readClocks();
    const cause =
      error instanceof ApiError
        ? formatMessage("forms:nodeReports", { cause: describeMessage(error.message, error.code) })
        : formatMessage("forms:nodeDidNotAnswer");
    if (this.#attempts.length === 0) return formatMessage("forms:writeIsNotSaved", { cause });
    return formatMessage("forms:writeMayOrMayNotBeSaved", { cause });
  }
}

/** Opens `dialog` so that a double tap neither reaches its buttons nor, on closing, the page's. @param {HTMLDialogElement} dialog */
export function openDialog(dialog) {
  suspendButtons(dialog);
  dialog.onclose = () => suspendButtons(getElement("page"));
  if (!dialog.open) dialog.showModal();
}

/** @param {Write} write */
export function openWriteDialog(write) {
  new WriteDialog(write).showDialog();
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
    else if (button && isDisplaced(button)) dialog.showDialog(formatMessage("forms:listHasJustChanged"));
    else dialog.submitForm();
  };
  return createButton(label, startWrite, className);
}

/**
 * A button that completes `template` with `fields`, and saves it. A movement also gets `TIME_FIELD`.
 *
 * @param {string} label
 * @param {Operation} template
 * @param {object} options
 * @param {Field[]} [options.fields]
 * @param {string} [options.title] The default is the operation's description.
 * @param {object} [options.row] The row that the operation acts on, for its description.
 * @param {string} [options.generatedField] A field that gets a random name if it is empty.
 * @param {string} [options.className]
 * @param {Write["findWarning"]} [options.findWarning]
 * @param {Write["onSaved"]} [options.onSaved]
 * @param {Write["completeValues"]} [options.completeValues]
 * @param {Write["expectedReasons"]} [options.expectedReasons]
 */
export function createOperationButton(
  label,
  template,
  { fields = [], title, row, generatedField, className, ...options },
) {
  /** @type {Write["buildRequest"]} */
  const buildRequest = (values, generatedName) => {
    const operation = { ...template, ...(generatedField && { [generatedField]: generatedName }), ...values };
    return { path: "/v1/operations", body: operation, description: describeOperation({ ...row, ...operation }), row };
  };
  return createWriteButton(
    label,
    {
      title: title ?? describeOperation({ ...row, ...template }),
      fields: isUndatedMovement(template) ? [...fields, TIME_FIELD] : fields,
      buildRequest,
      ...options,
      generateName: generatedField === "handoff" ? generateShipmentCode : undefined,
    },
    className,
  );
}
