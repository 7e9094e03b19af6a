// The dialogs that create, approve and ship an order.

/** @import {CatalogueItem, Operation} from "./api.js" */
/** @import {Order} from "./orders.js" */
/** @import {SheetLine} from "./sheet.js" */
import { generateShipmentCode, getAllItems, getJson, postDraft } from "./api.js";
import { createElement } from "./dom.js";
import { InputError, NOTE_FIELD, SITE_FIELD, TIME_FIELD } from "./fields.js";
import { formatList, formatMessage } from "./i18n.js";
import { parseQuantity } from "./numbers.js";
import { QuantitySheet } from "./sheet.js";
import { openWaybill } from "./shipments.js";
import { describeFailure, describeOperation, isolateName, joinQuestions } from "./text.js";
import { checkWaybillNumber } from "./waybills.js";
import { createWriteButton } from "./writes.js";

/** @typedef {{item: string, needed: number, usable: number, in_transit: number, on_order: number, suggested: number}} SuggestedLine */

const DEFAULT_COVER_DAYS = 30;
const MAX_COVER_DAYS = 65_535;

/** @param {Operation} body */
function buildRequest(body) {
  return { path: "/v1/operations", body, description: describeOperation(body) };
}

/** Returns the sum of `lines` for each item. @param {{item: string, quantity: number}[]} lines */
function sumByItem(lines) {
  /** @type {Map<string, number>} */
  const sums = new Map();
  for (const { item, quantity } of lines) sums.set(item, (sums.get(item) ?? 0) + quantity);
  return sums;
}

/** Adds the catalogue's name, unit and barcode to each of `lines`. @param {SheetLine[]} lines @returns {Promise<SheetLine[]>} */
async function addCatalogueFields(lines) {
  /** @type {CatalogueItem[]} */
  const catalogue = await getAllItems("/v1/items");
  const entries = new Map(catalogue.map((entry) => [entry.item, entry]));
  return lines.map((line) => ({ ...entries.get(line.item), ...line }));
}

/** Shows in `status` the text that `load` returns, or its failure. @param {HTMLElement} status @param {() => Promise<string>} load */
async function showResult(status, load) {
  status.textContent = formatMessage("orders:loading");
  status.textContent = await load().catch((error) =>
    formatMessage("orders:notLoaded", { cause: describeFailure(error) }),
  );
}

/** @param {QuantitySheet} sheet */
function readPositiveLines(sheet) {
  const lines = sheet.readQuantities().filter(({ quantity }) => quantity > 0);
  if (lines.length === 0) throw new InputError(formatMessage("orders:noQuantity"));
  return lines.map(({ item, lot, quantity }) => ({ item, lot, quantity }));
}

/** @param {SuggestedLine} line @returns {SheetLine} */
function convertSuggestion({ item, needed, usable, in_transit: inTransit, on_order: onOrder, suggested }) {
  const detail = formatMessage("orders:suggestionFigures", { needed, usable, inTransit, onOrder });
  return { item, lot: "", reference: suggested, text: suggested > 0 ? String(suggested) : "", detail };
}

/** Proposes the supplier of the site's last listed order. @param {HTMLInputElement} input @param {string} site */
async function proposeSupplier(input, site) {
  /** @type {Order[]} */
  const orders = await getAllItems("/v1/orders", { site });
  const ownOrders = orders.filter((order) => order.site === site && order.from);
  ownOrders.sort((first, second) => (first.created_at ?? "").localeCompare(second.created_at ?? ""));
  if (document.activeElement !== input) input.value ||= ownOrders.at(-1)?.from ?? "";
}

/** @param {HTMLFormElement} form @param {string[]} ownSites */
function createOrderEditor(form, ownSites) {
  const [siteInput, supplierInput, daysInput] = ["site", "from", "days"].map(
    (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name)),
  );
  /** A new suggestion keeps the figures that the user has typed. @type {WeakSet<SheetLine>} */
  const typedLines = new WeakSet();
  const sheet = new QuantitySheet({
    headings: [formatMessage("orders:suggested"), formatMessage("orders:quantity")],
    describeDifference: () => "",
    allowsNewLines: true,
    onInput: (line) => typedLines.add(line),
  });
  sheet.element.querySelector("[name=new_lot]")?.parentElement?.toggleAttribute("hidden", true);
  const status = createElement("p", { role: "status" });
  const readQuery = () => ({
    site: siteInput.value.trim(),
    days: Math.min(parseQuantity(daysInput.value.trim()), MAX_COVER_DAYS),
  });
  const loadSuggestion = async () => {
    const query = readQuery();
    if (!query.site || !(query.days > 0)) return "";
    const [{ items }] = await Promise.all([
      getJson("/v1/order-suggestion", query),
      proposeSupplier(supplierInput, query.site),
    ]);
    const lines = await addCatalogueFields(items.map(convertSuggestion));
    if (JSON.stringify(query) !== JSON.stringify(readQuery())) return status.textContent ?? "";
    const keptLines = new Map(sheet.lines.filter((line) => typedLines.has(line)).map((line) => [line.item, line]));
    const mergedLines = lines.map((line) => {
      const keptLine = keptLines.get(line.item);
      keptLines.delete(line.item);
      return keptLine ? Object.assign(keptLine, line, { text: keptLine.text }) : line;
    });
    sheet.setLines([...keptLines.values(), ...mergedLines]);
    return formatMessage(items.length > 0 ? "orders:suggestionHint" : "orders:noSuggestion");
  };
  siteInput.value ||= ownSites[0] ?? "";
  for (const input of [siteInput, daysInput]) input.onchange = () => showResult(status, loadSuggestion);
  showResult(status, loadSuggestion);
  const readValues = () => ({
    lines: [...sumByItem(readPositiveLines(sheet))].map(([item, quantity]) => ({ item, quantity })),
  });
  return { elements: [status, sheet.element], readValues };
}

/** @param {string} label @param {string[]} ownSites */
export function createOrderButton(label, ownSites) {
  return createWriteButton(
    label,
    {
      title: formatMessage("orders:create"),
      fields: [
        SITE_FIELD,
        { name: "from", label: formatMessage("orders:supplier"), nameKind: "site" },
        { name: "days", label: formatMessage("orders:coverDays"), minimum: 1, value: DEFAULT_COVER_DAYS },
        { name: "order", label: formatMessage("orders:number"), isOptional: true },
        NOTE_FIELD,
      ],
      createEditor: (form) => createOrderEditor(form, ownSites),
      generateName: generateShipmentCode,
      buildRequest: ({ days: _, ...values }, order) => buildRequest({ type: "order.create", order, ...values }),
    },
    "primary",
  );
}

/** @param {Order} order */
function createApprovalEditor(order) {
  const sheet = new QuantitySheet({
    headings: [formatMessage("orders:ordered"), formatMessage("orders:approved")],
    describeDifference: (difference) => (difference > 0 ? formatMessage("orders:moreThanOrdered") : ""),
  });
  const status = createElement("p", { role: "status" });
  const loadLines = async () => {
    const { missing } = await postDraft("pick-list", "", { site: order.site, order: order.order });
    const lines = order.lines.filter(({ ordered }) => ordered > 0);
    const convertLine = (/** @type {Order["lines"][number]} */ { item, ordered, approved }) => ({
      item,
      lot: "",
      reference: ordered,
      text: String(approved),
      detail: Object.hasOwn(missing, item) ? formatMessage("orders:shortage", { quantity: missing[item] }) : "",
    });
    sheet.setLines(await addCatalogueFields(lines.map(convertLine)));
    return formatMessage("orders:approvalHint");
  };
  showResult(status, loadLines);
  const readValues = () => {
    const lines = sheet.readQuantities().map(({ item, quantity }) => ({ item, quantity }));
    if (lines.length === 0 || lines.length < sheet.lines.length)
      throw new InputError(formatMessage("orders:emptyApproval"));
    return { lines };
  };
  return { elements: [status, sheet.element], readValues };
}

/** @param {Order} order */
export function createApproveButton(order) {
  const names = { order: isolateName(order.order), site: isolateName(order.site) };
  return createWriteButton(formatMessage("orders:approve"), {
    title: formatMessage("orders:approvalTitle", names),
    fields: [NOTE_FIELD],
    createEditor: () => createApprovalEditor(order),
    buildRequest: (values) => buildRequest({ type: "order.approve", site: order.site, order: order.order, ...values }),
  });
}

/** @param {Order} order */
function createShipmentEditor(order) {
  const sheet = new QuantitySheet({
    headings: [formatMessage("orders:pick"), formatMessage("orders:picked")],
    describeDifference: (difference) =>
      difference < 0 ? formatMessage("orders:staysOnOrder", { quantity: -difference }) : "",
    allowsNewLines: true,
  });
  const status = createElement("p", { role: "status" });
  const loadLines = async () => {
    const { operation, missing } = await postDraft("pick-list", "", { site: order.site, order: order.order });
    /** @type {{item: string, lot: string, quantity: number}[]} */
    const picks = operation?.lines ?? [];
    const lines = picks.map(({ item, lot, quantity }) => ({ item, lot, reference: quantity, text: String(quantity) }));
    sheet.setLines(await addCatalogueFields(lines));
    const items = formatList(Object.keys(missing).map((item) => isolateName(item)));
    return `${formatMessage("orders:shipmentHint")} ${items && formatMessage("orders:missingItems", { items })}`;
  };
  showResult(status, loadLines);
  return { elements: [status, sheet.element], readValues: () => ({ lines: readPositiveLines(sheet) }) };
}

/** Returns a question if `lines` exceed what remains of `order` now. @param {Order} order @param {{item: string, quantity: number}[]} lines */
async function checkRemainder({ site, order }, lines) {
  /** @type {Order[]} */
  const orders = await getAllItems("/v1/orders", { site });
  const orderedLines = orders.find((other) => other.site === site && other.order === order)?.lines ?? [];
  const excessItems = [...sumByItem(lines)]
    .filter(([item, quantity]) => quantity > (orderedLines.find((line) => line.item === item)?.remaining ?? 0))
    .map(([item]) => isolateName(item));
  return excessItems.length > 0 ? formatMessage("orders:excessItems", { items: formatList(excessItems) }) : undefined;
}

/** @param {Order} order @param {string} from @param {string[]} ownSites */
export function createShipButton(order, from, ownSites) {
  const names = { order: isolateName(order.order), site: isolateName(order.site) };
  const template = { from, to: order.site, order: order.order, ...(ownSites.includes(from) && { completed: true }) };
  return createWriteButton(formatMessage("orders:ship"), {
    title: formatMessage("orders:shipmentTitle", names),
    fields: [
      { name: "waybill", label: formatMessage("orders:waybillNumber"), isOptional: true },
      NOTE_FIELD,
      TIME_FIELD,
    ],
    createEditor: () => createShipmentEditor(order),
    generateName: generateShipmentCode,
    findWarning: async ({ waybill, lines }) =>
      joinQuestions(await checkRemainder(order, lines), await checkWaybillNumber({ from, waybill })),
    buildRequest: (values, shipment) => buildRequest({ type: "shipment.dispatch", shipment, ...template, ...values }),
    onSaved: ({ shipment }) => openWaybill(shipment),
  });
}
