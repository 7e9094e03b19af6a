// Describes operations, reasons and times in words.

/** @import {Operation} from "./api.js" */

/** @type {Record<string, string>} */
const REASONS = {
  insufficient_stock: "there is not enough unreserved stock",
  not_found: "it no longer exists",
  not_owner: "it belongs to another member",
  already_exists: "that name is already in use",
  already_claimed: "the task is already claimed",
  concurrent_count: "someone else counted this stock meanwhile",
  excess_quantity: "the quantity is more than was sent",
  overflow: "the balance would be too large",
  writer_revoked: "the device is no longer a writer",
};

/** @param {string} reason */
export function describeReason(reason, fallback = reason) {
  return REASONS[reason] ?? fallback;
}

/** @param {{item?: string, lot?: string, [field: string]: unknown}} row */
export function describeItem({ item = "", lot }) {
  return lot ? `${item} (lot ${lot})` : item;
}

/** @param {Operation} operation @returns {string} */
export function describeOperation(operation) {
  const { type, site, from, to, task } = operation;
  const goods = `${operation.quantity} × ${describeItem(operation)}`;
  /** @type {Record<string, string>} */
  const descriptions = {
    "stock.receive": `Receive ${goods} at ${site}`,
    "stock.issue": `Issue ${goods} at ${site}`,
    "stock.move": `Move ${goods} from ${from} to ${to}`,
    "stock.reserve": `Reserve ${goods} at ${site}`,
    "stock.adjust": `Adjust ${describeItem(operation)} at ${site} by ${operation.delta}`,
    "stock.count": `Count ${operation.counted} × ${describeItem(operation)} at ${site}`,
    "stock.release": `Release reservation ${operation.reservation}`,
    "task.create": `Create task “${operation.title}” at ${site}`,
    "task.claim": `Claim task ${task}`,
    "task.release": `Release task ${task}`,
    "task.complete": `Complete task ${task}`,
    "task.handoff": `Pass task ${task} to ${to}`,
    "handoff.offer": `Send ${goods} from ${from} to ${to}`,
    "handoff.accept": `Accept handoff ${operation.handoff}`,
    "handoff.cancel": `Cancel handoff ${operation.handoff}`,
    "conflict.resolve": "Close the conflict",
  };
  if (type === "batch") return operation.operations.map(describeOperation).join("; ");
  return descriptions[type] ?? JSON.stringify(operation);
}

/** @param {number} seconds */
export function describeAge(seconds) {
  const format = new Intl.RelativeTimeFormat("en");
  if (seconds < 10) return "just now";
  if (seconds < 120) return format.format(-Math.floor(seconds), "second");
  if (seconds < 7200) return format.format(-Math.floor(seconds / 60), "minute");
  if (seconds < 172_800) return format.format(-Math.floor(seconds / 3600), "hour");
  return format.format(-Math.floor(seconds / 86_400), "day");
}
