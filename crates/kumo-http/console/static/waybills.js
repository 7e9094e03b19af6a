// Detects an early receipt and an open handoff that may be one shipment. The ledger matches only equal names.

import { getAllItems, getJson, readOperation } from "./api.js";
import { getCurrentNode } from "./attempts.js";
/** @import {Handoff, HistoryItem, Operation, Shipment} from "./api.js" */
/** @import {CardLine} from "./history.js" */
import { formatMessage } from "./i18n.js";
import { describeItem, describeLines, describeTime, isolateName, paperNumbers } from "./text.js";

const CODE_PATTERN = /^KS(-\w{4}){3}$/;
/** The view forgets the number of a received waybill, so this many of the device's last entries are searched. */
const SEARCHED_ENTRY_COUNT = 1000;
const SEARCH_TIMEOUT_MS = 2000;
/** An unlisted waybill is compared with this many of the last receipts of its item from its source. */
const COMPARED_RECEIPT_COUNT = 10;
export const RECEIPT_TYPES = ["handoff.accept", "shipment.receive"];
const CONTENT_FIELDS = /** @type {const} */ (["from", "to", "item", "lot"]);

/** Removes the alias number that a correction may append. @param {Handoff} row */
function getBaseName({ handoff }) {
  return handoff.replace(/~\d*$/, "");
}

/** Returns the letters and digits of `text`, in lower case. @param {string} text */
function foldText(text) {
  return text.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
}

/** Whether the rows share a name or a paper number. @param {Handoff} first @param {Handoff} second */
function hasSameNumber(first, second) {
  const listNumbers = (/** @type {Handoff} */ row) =>
    [getBaseName(row), ...(row.waybill ? [row.waybill] : [])].map(foldText);
  return listNumbers(first).some((number) => listNumbers(second).includes(number));
}

/** @param {Handoff} row @param {Shipment[]} shipments @returns {Handoff} */
export function addPaperNumber(row, shipments) {
  return { ...row, waybill: shipments.find(({ shipment }) => shipment === row.handoff)?.waybill };
}

/** @param {Handoff} first @param {Handoff} second */
function countDifferences(first, second) {
  return CONTENT_FIELDS.filter((name) => (first[name] ?? "") !== (second[name] ?? "")).length;
}

/** @param {Handoff} first @param {Handoff} second */
export function isSimilarShipment(first, second) {
  const differenceCount = CONTENT_FIELDS.filter(
    (name) => foldText(first[name] ?? "") !== foldText(second[name] ?? ""),
  ).length;
  // The quantities are not compared, since goods may be lost in transit.
  return differenceCount <= (hasSameNumber(first, second) ? 2 : 0);
}

/** Adds to each of the early `receipts` the names of the open shipments that have its number. @param {Handoff[]} receipts @returns {Promise<Handoff[]>} */
export async function addNamedShipments(receipts) {
  /** @type {Shipment[]} */
  const shipments = receipts.length > 0 ? await getAllItems("/v1/shipments") : [];
  const handoffs = shipments.flatMap(listHandoffs);
  return (await addDispatchNumbers(receipts, handoffs)).map((receipt) => ({
    ...receipt,
    namedShipments: handoffs
      .filter((row) => hasSameNumber(row, receipt) && isSimilarShipment(row, receipt))
      .map(({ handoff }) => handoff),
  }));
}

/** Adds the paper number of its own dispatch to each early receipt with a code whose goods equal a line of `handoffs`. @param {Handoff[]} receipts @param {Handoff[]} handoffs @returns {Promise<Handoff[]>} */
function addDispatchNumbers(receipts, handoffs) {
  const addNumber = async (/** @type {Handoff} */ receipt) =>
    CODE_PATTERN.test(receipt.handoff) &&
    handoffs.some((row) => row.waybill && row.handoff !== receipt.handoff && countDifferences(row, receipt) === 0)
      ? { ...receipt, waybill: await findPaperNumber(receipt.handoff, await readCard(receipt.from, receipt.item)) }
      : receipt;
  return Promise.all(receipts.map(addNumber));
}

/** The check digits of a code exclude a typo, so its receipt belongs to another shipment only if that repeats its paper number. @param {Handoff} receipt @param {Handoff} handoff */
export function isStrayReceipt(receipt, handoff) {
  const isReplaced = receipt.waybill && hasSameNumber(receipt, handoff);
  if (CODE_PATTERN.test(receipt.handoff) && receipt.handoff !== handoff.handoff && !isReplaced) return false;
  if (receipt.namedShipments?.length && !receipt.namedShipments.includes(handoff.handoff)) return false;
  return isSimilarShipment(receipt, handoff);
}

/** Whether `shipment.join` accepts the early `receipt` for `handoff`. @param {Handoff} receipt @param {Handoff} handoff */
export function canJoinReceipt(receipt, handoff) {
  return (
    isStrayReceipt(receipt, handoff) && countDifferences(receipt, handoff) === 0 && receipt.quantity <= handoff.quantity
  );
}

/** Whether the early `receipt` can be recorded again as that of `handoff`, although no join accepts it. @param {Handoff} receipt @param {Handoff} handoff */
export function canReplaceReceipt(receipt, handoff) {
  return (
    isStrayReceipt(receipt, handoff) &&
    !canJoinReceipt(receipt, handoff) &&
    foldText(receipt.item) === foldText(handoff.item) &&
    foldText(receipt.to) === foldText(handoff.to)
  );
}

/** @param {Handoff} row */
function describeShipment(row) {
  const [waybill, from, to] = [row.waybill ?? row.handoff, row.from, row.to].map((name) => isolateName(name));
  return formatMessage("waybills:waybillWithQuantityItem", {
    waybill,
    quantity: row.quantity,
    item: describeItem(row),
    from,
    to,
  });
}

/** @param {Shipment} shipment @returns {Handoff[]} */
export function listHandoffs({ shipment, waybill, from, to, lines }) {
  return lines.map((line) => ({ handoff: shipment, waybill, from, to, ...line }));
}

/** Returns a question if the goods of `handoffs` may already be in stock. @param {Handoff[]} handoffs @param {Handoff[]} printedLines The lines of their whole waybill. */
export async function checkEarlyReceipts(handoffs, printedLines = handoffs) {
  const isEarlierPart = (/** @type {Handoff} */ row) =>
    [...handoffs, ...printedLines].some((line) => line.handoff === row.handoff && countDifferences(row, line) === 0);
  const receipt = (await addDispatchNumbers(await getAllItems("/v1/early-receipts"), handoffs)).find(
    (row) => !isEarlierPart(row) && handoffs.some((handoff) => isStrayReceipt(row, handoff)),
  );
  if (!receipt) return undefined;
  return formatMessage("waybills:shipmentIsAlreadyAccepted", { shipment: describeShipment(receipt) });
}

/** Returns a question if `receipt` resembles an open handoff, and would close none. @param {Handoff} receipt */
export async function checkOpenHandoffs(receipt) {
  const [rows, shipments] = await Promise.all([getAllItems("/v1/handoffs"), getAllItems("/v1/shipments")]);
  const numberedShipments = shipments.filter(
    ({ waybill }) => waybill && foldText(waybill) === foldText(receipt.handoff),
  );
  const handoffs = rows
    .map((row) => addPaperNumber(row, numberedShipments))
    .filter((row) => isSimilarShipment(row, receipt));
  const hasMatch = handoffs.some(
    (row) => getBaseName(row) === getBaseName(receipt) && countDifferences(row, receipt) === 0,
  );
  if (handoffs.length === 0 || hasMatch) return undefined;
  return formatMessage("waybills:shipmentIsInList", { shipment: describeShipment(handoffs[0]) });
}

/** Returns no lines if the node lacks the card. @param {string} site @param {string} item @param {AbortSignal} [signal] @returns {Promise<CardLine[]>} */
function readCard(site, item, signal) {
  return getAllItems("/v1/stock-card", { site, item }, signal).catch(() => []);
}

/** Returns the lines of a card that are not reversed, or none if the device cannot read it. @param {string} site @param {string} item */
async function readCardLines(site, item) {
  const card = await readCard(site, item);
  const reversedIds = new Set(card.map(({ reverses }) => reverses));
  return card.filter(({ id, reverses, amends }) => !reverses && !amends && !reversedIds.has(id));
}

/** Returns the paper number of the dispatch `shipment`, if the device can read that entry. @param {string | undefined} shipment @param {CardLine[]} sourceCard @returns {Promise<string | undefined>} */
async function findPaperNumber(shipment, sourceCard) {
  const dispatch = sourceCard.filter((line) => line.type === "shipment.dispatch" && line.shipment === shipment).pop();
  return dispatch && (await readOperation(dispatch.id).catch(() => undefined))?.waybill;
}

/** Adds the codes of `lines` to `paperNumbers`, if the device can read their dispatches quickly. @param {{shipment?: string, from?: string | null, item?: string}[]} lines */
export async function loadPaperNumbers(lines) {
  const signal = AbortSignal.timeout(SEARCH_TIMEOUT_MS);
  /** @type {Map<string, CardLine[]>} */
  const cards = new Map();
  for (const { shipment = "", from, item } of lines) {
    if (!from || !item || !CODE_PATTERN.test(shipment) || paperNumbers.has(shipment) || signal.aborted) continue;
    const cardKey = JSON.stringify([from, item]);
    const card = cards.get(cardKey) ?? (await readCard(from, item, signal));
    cards.set(cardKey, card);
    if (card.some((line) => line.type === "shipment.dispatch" && line.shipment === shipment))
      paperNumbers.set(shipment, await findPaperNumber(shipment, card));
  }
}

/** Like `loadPaperNumbers`, for the receipts among `operations`. @param {Operation[]} operations */
export function loadReceiptNumbers(operations) {
  const receipts = operations
    .flatMap((operation) => operation.operations ?? operation)
    .filter(({ type }) => [...RECEIPT_TYPES, "handoff.cancel"].includes(type));
  return loadPaperNumbers(
    receipts.map((receipt) => ({
      shipment: receipt.shipment ?? receipt.handoff,
      from: receipt.from ?? receipt.observed_from,
      item: receipt.lines?.[0].item ?? receipt.item ?? receipt.observed_item,
    })),
  );
}

/** Returns a question if the goods of the unlisted `receipt` may have been received under their shipment's own name. @param {Handoff} receipt */
export async function checkEarlierReceipts(receipt) {
  const { from, to, item, lot = "", quantity } = receipt;
  const lines = (await readCardLines(to, item))
    .filter(
      (line) => RECEIPT_TYPES.includes(line.type) && line.other_site === from && line.shipment !== receipt.handoff,
    )
    .slice(-COMPARED_RECEIPT_COUNT);
  const sourceCard = lines.length > 0 ? await readCardLines(from, item) : [];
  for (const line of lines.reverse()) {
    const waybill = await findPaperNumber(line.shipment, sourceCard);
    const row = { handoff: line.shipment ?? "", waybill, from, to, item, lot: line.lot, quantity: line.change };
    // A scanned receipt has only the code, so its paper number is unknown until its dispatch arrives.
    const isUnnumbered = !waybill && CODE_PATTERN.test(row.handoff) && !CODE_PATTERN.test(receipt.handoff);
    if (
      hasSameNumber(row, receipt) ||
      (isUnnumbered && (line.change === quantity || foldText(line.lot) === foldText(lot)))
    )
      return formatMessage("waybills:shipmentWasReceivedOnTime", {
        shipment: describeShipment(row),
        time: describeTime(line.time),
      });
  }
  return undefined;
}

/** Returns a question if an open shipment from `from`, or a recent one of this device, has the paper number `waybill`. @param {{from: string, waybill?: string}} dispatch @param {string} [name] The dispatch's own name, whose reuse the precheck decides. */
export async function checkWaybillNumber({ from, waybill }, name) {
  if (!waybill) return undefined;
  const query = { writer: getCurrentNode()?.name ?? "", descending: "true", limit: SEARCHED_ENTRY_COUNT };
  const [shipments, history] = await Promise.all([
    getAllItems("/v1/shipments", { site: from }),
    getJson("/v1/history", query, AbortSignal.timeout(SEARCH_TIMEOUT_MS)).catch(() => ({ items: [] })),
  ]);
  const operations = history.items.flatMap(
    (/** @type {HistoryItem} */ entry) => (!entry.reason && entry.operation) || [],
  );
  const other = [...shipments, ...operations].find(
    (row) =>
      row.from === from &&
      row.shipment !== name &&
      [row.waybill, row.shipment].some((text) => text && foldText(text) === foldText(waybill)),
  );
  return (
    other &&
    formatMessage("waybills:isAlreadyNumberOfWaybillToWith", {
      waybill: isolateName(other.waybill ?? other.shipment),
      to: isolateName(other.to),
      lines: describeLines(other.lines),
    })
  );
}
