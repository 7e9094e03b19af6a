// Detects an early receipt and an open handoff that may be one shipment. The ledger matches only equal names.

/** @import {Handoff, HistoryItem, Shipment} from "./api.js" */
import { getAllItems, getJson } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import { describeItem, describeLines, isolateName } from "./text.js";

const CODE_PATTERN = /^KS(-\w{4}){3}$/;
/** The view forgets the number of a received waybill, so this many of the device's last entries are searched. */
const SEARCHED_ENTRY_COUNT = 1000;
const SEARCH_TIMEOUT_MS = 2000;
const CONTENT_FIELDS = /** @type {const} */ (["from", "to", "item", "lot"]);

/** Removes the alias number that a correction may append. @param {Handoff} row */
function getBaseName({ handoff }) {
  return handoff.replace(/~\d*$/, "");
}

/** Returns the letters and digits of `text`, in lower case. @param {string} text */
function foldText(text) {
  return text.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
}

/** @param {Handoff} row */
function foldName(row) {
  return foldText(getBaseName(row));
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
  return differenceCount <= (foldName(first) === foldName(second) ? 2 : 0);
}

/** The check digits of a code exclude a typo, so its receipt belongs to no other shipment. @param {Handoff} receipt @param {Handoff} handoff */
export function isStrayReceipt(receipt, handoff) {
  if (CODE_PATTERN.test(receipt.handoff) && receipt.handoff !== handoff.handoff) return false;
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
  const [waybill, from, to] = [row.handoff, row.from, row.to].map((name) => isolateName(name));
  return `Waybill ${waybill}, with ${row.quantity} × ${describeItem(row)} from ${from} to ${to},`;
}

/** @param {Shipment} shipment @returns {Handoff[]} */
export function listHandoffs({ shipment, from, to, lines }) {
  return lines.map((line) => ({ handoff: shipment, from, to, ...line }));
}

/** Returns a question if the goods of `handoffs` may already be in stock. @param {Handoff[]} handoffs @param {Handoff[]} printedLines The lines of their whole waybill. */
export async function checkEarlyReceipts(handoffs, printedLines = handoffs) {
  const isEarlierPart = (/** @type {Handoff} */ row) =>
    [...handoffs, ...printedLines].some((line) => line.handoff === row.handoff && countDifferences(row, line) === 0);
  const receipt = (await getAllItems("/v1/early-receipts")).find(
    (row) => !isEarlierPart(row) && handoffs.some((handoff) => isStrayReceipt(row, handoff)),
  );
  if (!receipt) return undefined;
  return `${describeShipment(receipt)} is already accepted. If these are the same goods, this counts them twice, so cancel and press its Match button instead, if it has one.`;
}

/** Returns a question if `receipt` resembles an open handoff, and would close none. @param {Handoff} receipt */
export async function checkOpenHandoffs(receipt) {
  const handoffs = (await getAllItems("/v1/handoffs")).filter((row) => isSimilarShipment(row, receipt));
  const hasMatch = handoffs.some(
    (row) => getBaseName(row) === getBaseName(receipt) && countDifferences(row, receipt) === 0,
  );
  if (handoffs.length === 0 || hasMatch) return undefined;
  return `${describeShipment(handoffs[0])} is in the list. If these are the same goods, cancel and accept that handoff, or they count twice.`;
}

/** Returns a question if an open shipment from `from`, or a recent one of this device, has the paper number `waybill`. @param {{from: string, waybill?: string}} dispatch */
export async function checkWaybillNumber({ from, waybill }) {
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
      row.from === from && [row.waybill, row.shipment].some((name) => name && foldText(name) === foldText(waybill)),
  );
  return (
    other &&
    `${isolateName(other.waybill ?? other.shipment)} is already the number of a waybill to ${isolateName(other.to)}, with ${describeLines(other.lines)}. If this is the same paper, cancel, or its goods leave twice.`
  );
}
