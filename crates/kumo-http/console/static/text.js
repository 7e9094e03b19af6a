// Describes operations, reasons and times in words.

/** @import {Operation} from "./api.js" */

const BIDIRECTIONAL_PATTERN = /[\u0590-\u08ff\ufb1d-\ufefc\u{1e800}-\u{1efff}\p{Bidi_Control}]/u;

/** @type {Record<string, string>} */
const REASONS = {
  insufficient_stock: "there is not enough unreserved stock",
  not_found: "it no longer exists",
  // Rules version 1 gives this reason for an `instance` that the view no longer has.
  malformed: "it no longer exists",
  not_owner: "it belongs to another member",
  already_exists: "that name is already in use",
  already_claimed: "the task is already claimed",
  concurrent_count: "someone else counted this stock meanwhile",
  excess_quantity: "the quantity is more than was sent",
  overflow: "the balance would be too large",
  writer_revoked: "the device is no longer a writer",
};

/** @param {string} reason @param {Record<string, any>} operation The rejected operation. @returns {string} */
export function describeReason(reason, operation = {}, fallback = reason) {
  const { type } = operation;
  if (type === "batch") {
    // The node does not report which operation of a batch it rejected.
    const texts = operation.operations.map((/** @type {Operation} */ part) => describeReason(reason, part, fallback));
    return [...new Set(texts)].join(", or ");
  }
  if (reason === "insufficient_stock" && type === "stock.count")
    return "the balance would be below the reserved quantity, or below 0";
  if (reason === "insufficient_stock" && operation.reservation && type !== "stock.reserve")
    return "there is not enough left of the reservation";
  if (reason === "not_found" && type === "handoff.accept" && operation.from) {
    return `this waybill is already accepted${operation.observed_to ? " or cancelled, or its offer was rejected" : ""}`;
  }
  return REASONS[reason] ?? fallback;
}

/** Prevents right-to-left text in a name from reordering the words around it. @param {string} name */
export function isolateName(name = "") {
  if (!BIDIRECTIONAL_PATTERN.test(name)) return name;
  return `\u2068${name.replace(/[\u2066-\u2069]/g, "")}\u2069`;
}

/** @param {{item?: string, lot?: string, [field: string]: unknown}} row */
export function describeItem({ item, lot }) {
  return lot ? `${isolateName(item)} (lot ${isolateName(lot)})` : isolateName(item);
}

/** The notes and operators of an operation, or of a stock card's line. @param {Record<string, any>} source @returns {string} */
export function describeNotes({ note, operator, operations = [] }) {
  const texts = [note && isolateName(note), operator && `Operator: ${isolateName(operator)}`];
  return [...new Set([...texts, ...operations.map(describeNotes)].filter(Boolean))].join(" · ");
}

/** `source` may also have the fields of the row that it acts on. @param {Operation} source @returns {string} */
export function describeOperation(source) {
  // The node records the goods of an acceptance or a cancellation in `observed_*` fields.
  const observed = ["from", "to", "item", "lot", "quantity"].map((name) => [name, source[`observed_${name}`]]);
  const operation = { ...Object.fromEntries(observed), ...source };
  const { type } = operation;
  const [site, from, to] = [operation.site, operation.from, operation.to].map((name) => isolateName(name ?? ""));
  const goods = `${operation.quantity} × ${describeItem(operation)}`;
  const task = operation.title === undefined ? operation.task : `“${isolateName(operation.title)}”`;
  const reservation = operation.item ? `of ${goods} at ${site}` : operation.reservation;
  const handoff = operation.item ? `of ${goods}${from && ` from ${from}`} to ${to}` : operation.handoff;
  /** @type {Record<string, string>} */
  const descriptions = {
    "stock.receive": `Receive ${goods} at ${site}`,
    "stock.issue": `Issue ${goods} at ${site}`,
    "stock.move": `Move ${goods} from ${from} to ${to}`,
    "stock.reserve": `Reserve ${goods} at ${site}`,
    "stock.adjust": `Adjust ${describeItem(operation)} at ${site} by ${operation.delta}`,
    "stock.count": `Count ${operation.counted} × ${describeItem(operation)} at ${site}`,
    "stock.release": `Release reservation ${reservation}`,
    "task.create": `Create task ${task} at ${site}`,
    "task.claim": `Claim task ${task}`,
    "task.release": `Release task ${task}`,
    "task.complete": `Complete task ${task}`,
    "task.handoff": `Pass task ${task} to ${to}`,
    "handoff.offer": `Send ${goods} from ${from} to ${to}`,
    "handoff.accept": `Accept handoff ${handoff}`,
    "handoff.cancel": `Cancel handoff ${handoff}`,
    "conflict.resolve": "Close a conflict without a change",
    "conflict.correct": "Record the movement of a conflict",
    "kv.put": `Set the key ${isolateName(operation.key)}`,
    "kv.delete": `Delete the key ${isolateName(operation.key)}`,
    "kv.transact": "Change keys in a transaction",
  };
  if (type === "batch") return operation.operations.map(describeOperation).join("; ");
  return descriptions[type] ?? JSON.stringify(source);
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

/** @param {number | string} time Milliseconds since the epoch, or an ISO 8601 string. */
export function describeTime(time) {
  return new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
}

/** Parses decimal digits of any script. Returns NaN for other text. @param {string} text */
export function parseQuantity(text) {
  if (!/^\p{Nd}+$/u.test(text)) return Number.NaN;
  // Unicode encodes each script's digits as ten consecutive code points, in ascending order.
  const parseDigit = (/** @type {string} */ digit) => {
    let precedingCount = 0;
    while (/\p{Nd}/u.test(String.fromCodePoint((digit.codePointAt(0) ?? 0) - precedingCount - 1))) precedingCount++;
    return precedingCount % 10;
  };
  return Number([...text].map(parseDigit).join(""));
}
