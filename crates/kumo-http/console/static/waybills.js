// Detects an early receipt and an open handoff that may be one shipment. The ledger matches only equal names.

/** @import {Handoff} from "./api.js" */
import { getAllItems } from "./api.js";
import { describeItem, isolateName } from "./text.js";

const CONTENT_FIELDS = /** @type {const} */ (["from", "to", "item", "lot"]);

/** Removes the alias number that a correction may append. @param {Handoff} row */
function getBaseName({ handoff }) {
  return handoff.replace(/~\d*$/, "");
}

/** Returns the letters and digits of the waybill, in lower case. @param {Handoff} row */
function foldName(row) {
  return getBaseName(row)
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]/gu, "");
}

/** @param {Handoff} first @param {Handoff} second */
function countDifferences(first, second) {
  return CONTENT_FIELDS.filter((name) => (first[name] ?? "") !== (second[name] ?? "")).length;
}

/** @param {Handoff} first @param {Handoff} second */
export function isSimilarShipment(first, second) {
  const differenceCount = countDifferences(first, second);
  // The quantities are not compared, since goods may be lost in transit.
  return differenceCount <= (foldName(first) === foldName(second) ? 2 : 0);
}

/** Whether `shipment.join` accepts the early `receipt` for `handoff`. @param {Handoff} receipt @param {Handoff} handoff */
export function canJoinReceipt(receipt, handoff) {
  return countDifferences(receipt, handoff) === 0 && receipt.quantity <= handoff.quantity;
}

/** @param {Handoff} row */
function describeShipment(row) {
  const [waybill, from, to] = [row.handoff, row.from, row.to].map((name) => isolateName(name));
  return `Waybill ${waybill}, with ${row.quantity} × ${describeItem(row)} from ${from} to ${to},`;
}

/** Returns a question if the goods of `handoff` may already be in stock. @param {Handoff} handoff */
export async function checkEarlyReceipts(handoff) {
  const receipt = (await getAllItems("/v1/early-receipts")).find((row) => isSimilarShipment(row, handoff));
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
