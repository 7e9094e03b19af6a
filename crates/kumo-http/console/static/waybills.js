// Detects an early receipt and an open handoff that may be one shipment. The ledger matches only equal names.

/** @import {Handoff, Shipment} from "./api.js" */
import { getAllItems } from "./api.js";
import { describeItem, isolateName } from "./text.js";

const CODE_PATTERN = /^KS(-\w{4}){3}$/;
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

/** @param {Handoff} row */
function describeShipment(row) {
  const [waybill, from, to] = [row.handoff, row.from, row.to].map((name) => isolateName(name));
  return `Waybill ${waybill}, with ${row.quantity} × ${describeItem(row)} from ${from} to ${to},`;
}

/** @param {Shipment} shipment @returns {Handoff[]} */
export function listHandoffs({ shipment, from, to, lines }) {
  return lines.map((line) => ({ handoff: shipment, from, to, ...line }));
}

/** Returns a question if the goods of `handoffs` may already be in stock. @param {Handoff[]} handoffs */
export async function checkEarlyReceipts(...handoffs) {
  const isEarlierPart = (/** @type {Handoff} */ row) =>
    handoffs.some((line) => line.handoff === row.handoff && countDifferences(row, line) === 0);
  const receipt = (await getAllItems("/v1/early-receipts")).find(
    (row) => !isEarlierPart(row) && handoffs.some((handoff) => isStrayReceipt(row, handoff)),
  );
  if (!receipt) return undefined;
  return `${describeShipment(receipt)} is already accepted. If these are the same goods, this counts them twice, and the stock of the first acceptance needs a count.`;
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
