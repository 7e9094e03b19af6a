// A table of lots with one quantity field each, for a dispatch, a receipt or a stocktake.

import { addDetail, createButton, createElement, readForm } from "./dom.js";
import { createField, InputError, ITEM_FIELD, LOT_FIELD } from "./fields.js";
import { formatMessage, formatNumber } from "./i18n.js";
import { isBarcode, isPlausibleName, isSameName, MIN_BARCODE_LENGTH, resolveItem } from "./names.js";
import { describeSeparator, parseQuantity } from "./numbers.js";
import { describeFailure, describeItem, describeProduct, isolateName } from "./text.js";

/**
 * @typedef {object} SheetLine
 * @property {string} item
 * @property {string} lot
 * @property {string} text The content of the quantity field.
 * @property {number} reference The quantity in the ledger or on the waybill.
 * @property {string | null} [name]
 * @property {string | null} [unit]
 * @property {string | null} [barcode]
 * @property {string | null} [expires_on]
 * @property {boolean} [held]
 * @property {string} [detail] A remark below the item.
 * @property {string} [stamp]
 * @property {string} [countedAt]
 * @typedef {object} SheetOptions
 * @property {[string, string]} headings Those of the reference and of the field.
 * @property {(difference: number) => string} describeDifference
 * @property {boolean} [allowsNewLines]
 * @property {(line: SheetLine) => void} [onInput] Completes a line whose figure the user has typed.
 * @property {(line: SheetLine) => void} [onChange] Follows `onInput`, and the restoration of a figure.
 */

const PAGE_LINE_COUNT = 200;

/** @param {string} text */
function foldText(text) {
  return text
    .normalize("NFKD")
    .replace(/\p{Diacritic}/gu, "")
    .toLowerCase();
}

/** Throws if a scanner has typed the quantity of one of `lines`. @param {{item: string, lot: string, quantity: number}[]} lines */
export async function checkScannedQuantities(lines) {
  for (const line of lines) {
    if (await isBarcode(line.quantity))
      throw new InputError(formatMessage("forms:quantityOfItemIsItemBarcode", { item: describeItem(line) }));
  }
}

export class QuantitySheet {
  #search = createElement("input", { type: "search", name: "sheet_search", autocomplete: "off" });
  #body = createElement("tbody");
  #summary = createElement("p", { role: "status" });
  #moreButton = createButton(formatMessage("forms:showMoreLines"), () =>
    this.#showLines(this.#body.childElementCount + PAGE_LINE_COUNT),
  );
  /** @type {SheetLine[]} */
  lines = [];
  #options;
  /** For each quantity field, restores its line as it was with the given text. @type {WeakMap<Element, (text: string) => void>} */
  #restorers = new WeakMap();

  /** @param {SheetOptions} options */
  constructor(options) {
    this.#options = options;
    const headings = [formatMessage("common:item"), ...options.headings, ""].map((heading) =>
      createElement("th", {}, heading),
    );
    this.element = createElement(
      "div",
      { className: "sheet" },
      createElement("label", {}, formatMessage("forms:findOrScanItem"), this.#search),
      this.#summary,
      createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...headings)), this.#body),
      this.#moreButton,
      options.allowsNewLines ? this.#createLineForm() : "",
    );
    this.#search.oninput = () => this.#showLines();
    this.element.onkeydown = (event) => this.#handleEnter(event);
  }

  /** @param {SheetLine[]} lines */
  setLines(lines) {
    this.lines = lines;
    this.#showLines();
  }

  /** Returns the lines whose field is not empty. */
  readQuantities() {
    const pendingItem = readForm(this.element).new_item?.trim();
    if (pendingItem)
      throw new InputError(formatMessage("forms:pendingItemIsNotAdded", { pendingItem: isolateName(pendingItem) }));
    return this.lines
      .filter(({ text }) => text !== "")
      .map((line) => {
        const quantity = parseQuantity(line.text);
        if (!Number.isSafeInteger(quantity))
          throw new InputError(
            formatMessage("forms:forIsNotWholeNumber", { text: isolateName(line.text), item: describeItem(line) }),
          );
        return { ...line, quantity };
      });
  }

  #showLines(lineCount = PAGE_LINE_COUNT) {
    const text = this.#search.value.trim();
    const words = foldText(text).split(/\s+/);
    const isMatch = (/** @type {SheetLine} */ { item, lot, name, barcode }) => {
      const lineText = foldText([item, lot, name, barcode].join(" "));
      return words.every((word) => lineText.includes(word));
    };
    const scannedLines = this.lines.filter(({ barcode }) => barcode === text);
    const lines = scannedLines.length > 0 ? scannedLines : this.lines.filter(isMatch);
    this.#body.replaceChildren(...lines.slice(0, lineCount).map((line) => this.#createRow(line)));
    this.#moreButton.hidden = lines.length <= lineCount;
    this.#updateSummary();
  }

  #updateSummary() {
    const filledCount = this.lines.filter(({ text }) => text !== "").length;
    const remark =
      this.lines.length > 0 && this.#body.childElementCount === 0
        ? ` ${formatMessage("forms:noLineMatchesSearch")}`
        : "";
    this.#summary.textContent = formatMessage("forms:filledCountOfLineCountLines", {
      filledCount,
      lineCount: this.lines.length,
      remark,
    });
  }

  /** @param {SheetLine} line */
  #createRow(line) {
    const ariaLabel = `${this.#options.headings[1]}: ${describeItem(line)}`;
    const input = createElement("input", { value: line.text, inputMode: "numeric", autocomplete: "off", ariaLabel });
    const [reference, remark] = [createElement("span"), createElement("td")];
    const updateRemark = () => {
      reference.textContent = formatNumber(line.reference);
      const difference = parseQuantity(line.text) - line.reference;
      remark.textContent =
        line.text &&
        (Number.isNaN(difference)
          ? describeSeparator(line.text) || formatMessage("forms:notWholeNumber")
          : this.#options.describeDifference(difference));
    };
    /** The states of `line` since its field got the focus. A scanner's keystrokes must not change the time of a figure. */
    let states = [{ ...line }];
    const reportChange = () => {
      this.#options.onChange?.(line);
      updateRemark();
      this.#updateSummary();
    };
    input.onfocus = () => input.select();
    input.oninput = () => {
      line.text = input.value.trim();
      this.#options.onInput?.(line);
      states.push({ ...line });
      reportChange();
    };
    this.#restorers.set(input, (text) => {
      Object.assign(line, text ? (states.filter((state) => state.text === text).pop() ?? { text }) : states[0]);
      input.value = line.text;
      reportChange();
    });
    updateRemark();
    const cells = [
      addDetail(addDetail(describeItem(line), describeProduct(line)), line.detail ?? ""),
      reference,
      input,
    ];
    const row = createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)), remark);
    row.addEventListener("focusin", () => {
      states = [{ ...line }];
    });
    return row;
  }

  /** A scanner ends its input with Enter, which therefore moves the focus instead of saving. @param {KeyboardEvent} event */
  #handleEnter(event) {
    let input = event.target;
    if (event.key !== "Enter" || !(input instanceof HTMLInputElement)) return;
    event.preventDefault();
    if (this.#body.contains(input) && this.#moveBarcodeToSearch(input)) input = this.#search;
    /** @type {EventTarget[]} */
    const inputs = [...this.element.querySelectorAll("input")];
    const nextInput = /** @type {HTMLInputElement | undefined} */ (
      inputs[inputs.indexOf(/** @type {EventTarget} */ (input)) + 1]
    );
    if (nextInput && nextInput.name !== "new_item") return nextInput.focus();
    if (input !== this.#search) this.#search.value = "";
    this.#search.select();
    this.#search.focus();
    this.#showLines();
  }

  /** Returns whether a barcode was scanned into the quantity field `input`. @param {HTMLInputElement} input */
  #moveBarcodeToSearch(input) {
    const barcode = this.lines.find(
      (line) => line.barcode && line.barcode.length >= MIN_BARCODE_LENGTH && input.value.endsWith(line.barcode),
    )?.barcode;
    if (!barcode) return false;
    this.#restorers.get(input)?.(input.value.slice(0, -barcode.length).trim());
    this.#search.value = barcode;
    this.#showLines();
    return true;
  }

  #createLineForm() {
    const labels = [
      { ...ITEM_FIELD, name: "new_item", label: formatMessage("forms:itemThatIsNotListed"), isOptional: true },
      { ...LOT_FIELD, name: "new_lot" },
    ].map(createField);
    const [itemInput, lotInput] = labels.map((label) => /** @type {HTMLInputElement} */ (label.control));
    const alert = createElement("p", { role: "alert" });
    const addLine = async () => {
      const [item, lot] = [await resolveItem(itemInput.value.trim()), lotInput.value.trim()];
      if (!this.lines.some((line) => line.item === item) && !(item && (await isPlausibleName("item", item))))
        throw new InputError(formatMessage("forms:thisDeviceKnowsNoItemNamed", { item: isolateName(item) }));
      const line = this.lines.find((other) => other.item === item && isSameName(other.lot, lot)) ?? {
        item,
        lot,
        text: "",
        reference: 0,
      };
      for (const input of [itemInput, lotInput, this.#search]) input.value = "";
      this.setLines([line, ...this.lines.filter((other) => other !== line)]);
      this.#body.querySelector("input")?.focus();
      return "";
    };
    const button = createButton(formatMessage("forms:addLine"), async () => {
      alert.textContent = await addLine().catch((error) =>
        formatMessage("forms:notAdded", { cause: describeFailure(error) }),
      );
    });
    return createElement("div", { className: "fields" }, ...labels, button, alert);
  }
}
