// The dialog that receives a waybill from its QR codes, or a shipment that the device knows.

import { postDraft } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { InputError, NOTE_FIELD, TIME_FIELD } from "./fields.js";
/** @import {CatalogueItem, Operation, Shipment} from "./api.js" */
import { formatList, formatMessage, formatNumber } from "./i18n.js";
import { checkLotSpellings } from "./lots.js";
import { isKnownName } from "./names.js";
import { QuantitySheet } from "./sheet.js";
import {
  describeFailure,
  describeItem,
  describeMessage,
  describeOperation,
  isolateName,
  joinQuestions,
} from "./text.js";
import { checkEarlyReceipts, listHandoffs } from "./waybills.js";
import { createWriteButton } from "./writes.js";

/** @typedef {{operation: Operation | null, expiry_operations: Operation[], missing_code_numbers: number[], waybill: string | null, items: CatalogueItem[], printed_lines: Shipment["lines"], warnings: string[]}} ReceiptDraft */

/** The sizes at which a photograph is tried. The node takes at most 2^22 pixels. */
const PHOTO_PIXEL_COUNTS = [2e6, 4e6, 1e6, 3e6];
/** Matches text that ends with a whole code, for a scanner that sends no Enter. */
const WHOLE_CODE_PATTERN = /^\s*KUMO1.*9\s*$/is;

/** Returns the text of the QR codes in `photo`. @param {Blob} photo */
export async function readPhoto(photo) {
  const image = await createImageBitmap(photo).catch(() =>
    Promise.reject(new InputError(formatMessage("waybills:fileIsNoImage"))),
  );
  for (const pixelCount of PHOTO_PIXEL_COUNTS) {
    const scale = Math.sqrt(pixelCount / (image.width * image.height));
    const [width, height] = [image.width, image.height].map((side) => Math.ceil(side * scale));
    const context = /** @type {CanvasRenderingContext2D} */ (
      createElement("canvas", { width, height }).getContext("2d")
    );
    context.imageSmoothingQuality = "high";
    context.drawImage(image, 0, 0, width, height);
    const { data } = context.getImageData(0, 0, width, height);
    const greenChannel = new Uint8Array(width * height).map((_, index) => data[4 * index + 1]);
    const { codes } = await postDraft("qr-codes", greenChannel, { width });
    if (codes.length > 0) return codes.join(" ");
  }
  throw new InputError(formatMessage("waybills:photographHasNoReadableCode"));
}

class ReceiptEditor {
  #sheet = new QuantitySheet({
    headings: [formatMessage("common:expected"), formatMessage("common:arrived")],
    describeDifference: (difference) =>
      difference < 0
        ? formatMessage("waybills:quantityStayInTransit", { quantity: -difference })
        : difference > 0
          ? formatMessage("waybills:difference.excess", { quantity: difference })
          : "",
    allowsNewLines: true,
  });
  #codeInput = createElement("input", {
    name: "code",
    autofocus: true,
    autocomplete: "off",
    spellcheck: false,
    dir: "ltr",
  });
  #photoInput = createElement("input", { type: "file", accept: "image/*", hidden: true });
  #scanner = createElement(
    "div",
    { className: "fields" },
    createElement("label", {}, formatMessage("waybills:scanOrPasteWaybillCode"), this.#codeInput),
    createButton(formatMessage("waybills:useCamera"), () => this.#photoInput.click()),
    this.#photoInput,
  );
  #status = createElement("p", { role: "status" });
  #content = createElement(
    "div",
    { hidden: true },
    createElement("p", {}, formatMessage("waybills:enterOnlyWhatHasArrivedHere")),
    this.#sheet.element,
  );
  elements = [this.#scanner, this.#status, this.#content];
  /** The codes that the node has accepted so far. */
  #codes = "";
  /** Scans are read one at a time, since each adds to the earlier ones. */
  #lastScan = Promise.resolve();
  /** @type {Operation | null} */
  #operation = null;
  /** @type {Operation[]} */
  #expiryOperations = [];
  /** @type {Shipment["lines"]} */
  #printedLines = [];
  /** @type {string | undefined} */
  #waybill;

  /** @param {string} [shipment] */
  constructor(shipment) {
    const takeText = () => {
      const text = this.#codeInput.value.trim();
      this.#codeInput.value = "";
      if (text) this.#queueScan(async () => text);
    };
    this.#codeInput.oninput = () => WHOLE_CODE_PATTERN.test(this.#codeInput.value) && takeText();
    this.#codeInput.onkeydown = ({ key }) => {
      if (key === "Enter") takeText();
    };
    this.#photoInput.setAttribute("capture", "environment");
    this.#photoInput.onchange = () => {
      for (const photo of this.#photoInput.files ?? []) this.#queueScan(() => readPhoto(photo));
      this.#photoInput.value = "";
    };
    if (shipment) this.#queueScan(async () => shipment);
  }

  /** @param {() => Promise<string>} readText */
  #queueScan(readText) {
    this.#status.textContent = formatMessage("common:reading");
    this.#lastScan = this.#lastScan
      .then(async () => {
        const codes = `${this.#codes} ${await readText()}`;
        this.#showDraft(await postDraft("receipt", codes));
        this.#codes = codes;
      })
      .catch((error) => {
        this.#status.replaceChildren(
          createElement("span", { role: "alert" }, formatMessage("common:notRead", { cause: describeFailure(error) })),
        );
      });
  }

  /** @param {ReceiptDraft} draft */
  #showDraft({
    operation,
    expiry_operations: expiryOperations,
    missing_code_numbers: missingNumbers,
    printed_lines: printedLines,
    waybill,
    items,
    warnings,
  }) {
    this.#operation = operation;
    this.#expiryOperations = expiryOperations;
    this.#printedLines = printedLines;
    this.#waybill = waybill ?? undefined;
    if (!operation)
      return this.#status.replaceChildren(
        formatMessage("waybills:waybillHasMoreCodes", {
          numbers: formatList(missingNumbers.map((number) => formatNumber(number))),
        }),
      );
    const [label, from, to] = [waybill ?? operation.shipment, operation.from, operation.to].map((name) =>
      isolateName(name),
    );
    this.#status.replaceChildren(
      createElement("strong", {}, formatMessage("waybills:waybillFromTo", { waybill: label, from, to }), " "),
      ...warnings.map((warning) => formatMessage("common:noteCause", { cause: describeMessage(warning) })),
    );
    this.#sheet.setLines(
      operation.lines.map((/** @type {any} */ { item, lot, expected }) => ({
        ...items.find((entry) => entry.item === item),
        item,
        lot,
        reference: expected,
        text: String(expected),
      })),
    );
    this.#scanner.hidden = true;
    this.#content.hidden = false;
  }

  readValues() {
    if (!this.#operation) throw new InputError(formatMessage("waybills:scanWaybillFirst"));
    const emptyLine = this.#sheet.lines.find(({ text, reference }) => text === "" && reference > 0);
    if (emptyLine) throw new InputError(formatMessage("waybills:itemHasNoQuantity", { item: describeItem(emptyLine) }));
    const sentQuantities = new Map(
      this.#operation.lines.map((/** @type {any} */ { item, lot, sent }) => [JSON.stringify([item, lot]), sent]),
    );
    const lines = this.#sheet
      .readQuantities()
      .map(({ item, lot, reference, quantity }) => ({
        item,
        lot,
        expected: Math.min(reference, quantity),
        quantity,
        sent: sentQuantities.get(JSON.stringify([item, lot])),
      }))
      .filter(({ quantity }) => quantity > 0);
    if (lines.length === 0)
      throw new InputError(formatMessage("waybills:nothingHasArrivedIfNothingWillPressCloseAsShort"));
    return {
      ...this.#operation,
      lines,
      expiryOperations: this.#expiryOperations,
      printedLines: this.#printedLines,
      paperNumber: this.#waybill,
    };
  }
}

/** Returns a question if `receipt` is probably a mistake. @param {any} receipt @param {string[]} ownSites */
async function checkReceipt(receipt, ownSites) {
  const isOtherSite = ownSites.some((site) => isKnownName("site", site)) && !ownSites.includes(receipt.to);
  const excessLine = receipt.lines.find(
    (/** @type {any} */ { expected, quantity }) => expected > 0 && quantity > 2 * expected,
  );
  const shipment = { ...receipt, waybill: receipt.paperNumber };
  const addedLines = receipt.lines.filter((/** @type {any} */ { expected }) => expected === 0);
  return joinQuestions(
    isOtherSite && formatMessage("waybills:goodsWillBeAddedTo", { to: isolateName(receipt.to) }),
    excessLine &&
      formatMessage("waybills:isFarMoreThanThatWereSent", {
        quantity: excessLine.quantity,
        item: describeItem(excessLine),
        expected: excessLine.expected,
      }),
    await checkEarlyReceipts(listHandoffs(shipment), listHandoffs({ ...shipment, lines: receipt.printedLines })),
    await checkLotSpellings(addedLines),
  );
}

/** @param {string} label @param {string[]} ownSites @param {string} [shipment] Without it, the dialog asks for the codes. */
export function createReceiveButton(label, ownSites, shipment) {
  return createWriteButton(
    label,
    {
      title: formatMessage("common:receiveWaybill"),
      fields: [NOTE_FIELD, TIME_FIELD],
      createEditor: () => new ReceiptEditor(shipment),
      buildRequest: ({ expiryOperations, printedLines: _, paperNumber: _paperNumber, ...receipt }) => ({
        path: "/v1/operations",
        body: expiryOperations.length > 0 ? { entries: [receipt, ...expiryOperations] } : receipt,
        description: describeOperation(/** @type {Operation} */ (receipt)),
      }),
      findWarning: (receipt) => checkReceipt(receipt, ownSites),
    },
    shipment ? "" : "primary",
  );
}
