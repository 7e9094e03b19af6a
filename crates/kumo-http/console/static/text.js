// Describes operations, reasons and times in words.

/** @import {Operation} from "./api.js" */
import { ApiError } from "./api.js";
import { formatEarliestUtcDate, formatUtcDate } from "./clock.js";
import { direction, formatMessage, formatTime, locale } from "./i18n.js";

const BIDIRECTIONAL_PATTERN = /[\u0590-\u08ff\ufb1d-\ufefc\u{1e800}-\u{1efff}\p{Bidi_Control}]/u;
/** Matches the results of `generateName`, which tell a reader nothing. */
const GENERATED_NAME_PATTERN = /^[0-9a-f]{16}$/;
const MAX_DESCRIBED_LINES = 3;
/** The paper number of each shipment code whose dispatch has been read. A receipt has only the code. @type {Map<string, string | undefined>} */
export const paperNumbers = new Map();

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
  lot_held: "the lot is on hold until an admin releases it",
  site_not_allowed: "the device may not change the stock of that site; an admin can allow or record it",
  overflow: "the balance would be too large",
  retry_undecidable: "it may repeat an earlier write, so check the history",
  writer_revoked: "the device is no longer a writer",
  waived: "a copy turned up after the write was given up as lost, so it may have been entered again",
};

/** Replaces the UTC times in a `message` of the node by local ones. @param {string} message */
export function localizeTimes(message) {
  return message.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (time) => describeTime(time));
}

/** Removes from a `message` of the node what is meant for programs. The caller says whether a write is saved. @param {string} message */
export function describeMessage(message) {
  const describeList = (/** @type {string} */ list) => list.slice(1, -1).replace(/"((?:[^"\\]|\\.)*)"/g, "“$1”");
  return localizeTimes(message)
    .replace("nothing was saved: ", "")
    .replace(/; [^;]*`precheck=false`[^;]*/, "")
    .replace(/, or set `(additional|override_escrow)`[^;]*/g, "")
    .replace(/ (with|for) `(stock\.count|(item|site|lot)\.set|member\.set_sites)`(, which ensures a share)?/g, "")
    .replace("give `occurred_at`", "give the time")
    .replace(/`stock\.adjust` disposes of it/g, "dispose of it on the Lots page")
    .replace(/\[("(?:[^"\\]|\\.)*"(, )?)+\]/g, describeList)
    .replace(/`([^`]*)`/g, "“$1”");
}

/** @param {string} reason @param {Record<string, any>} operation The rejected operation. @returns {string} */
export function describeReason(reason, operation = {}, message = reason) {
  const fallback = describeMessage(message);
  const { type } = operation;
  if (reason === "lot_expired" || message.includes(" on hold, spelled ") || message.includes("; also refused: "))
    return fallback;
  if (/the code .*(; compare it with the waybill|has probably been received)/.test(fallback)) return fallback;
  if (reason === "not_found" && type === "shipment.receive" && /has been received or cancelled with/.test(fallback))
    return "this waybill is already accepted or cancelled with these goods";
  // Only the node's message names the line.
  if (
    (operation.lines || operation.entries || ["entry.reverse", "entry.amend", "lot.set"].includes(type)) &&
    fallback !== reason
  )
    return fallback;
  if (type === "batch") {
    // The node does not report which operation of a batch it rejected.
    const texts = operation.operations.map((/** @type {Operation} */ part) => describeReason(reason, part, fallback));
    return [...new Set(texts)].join(", or ");
  }
  if (reason === "already_exists" && type === "lot.set")
    return "the lot has another expiry date, which an admin can change";
  if (reason === "insufficient_stock" && type === "stock.count")
    return "the balance would be below the reserved quantity, or below 0";
  if (reason === "insufficient_stock" && operation.reservation && type !== "stock.reserve")
    return "there is not enough left of the reservation";
  if (reason === "not_found" && type === "handoff.accept" && operation.from) {
    return `this waybill is already accepted${operation.observed_to ? " or cancelled, or its offer was rejected" : ""}`;
  }
  if (reason === "not_owner" && / is protected, .* its quantity is in doubt/.test(fallback))
    return "the item is protected, and its quantity is in doubt; count it first";
  // Only the node's message says who has the goods, or whom the protection waits for.
  if (/ (is|has become) protected, and /.test(fallback)) return fallback;
  if (reason === "not_owner" && type === "stock.reserve")
    return "the item is protected, so only the site's escrow owner can reserve it";
  return REASONS[reason] ?? fallback;
}

/** Returns undefined if there is none. @param {(string | false | undefined)[]} questions */
export function joinQuestions(...questions) {
  return questions.filter(Boolean).join(" ") || undefined;
}

/** @param {string[]} names */
function describeShareRequest(names) {
  const sites = [...new Set(names)].map(isolateName);
  return sites.length > 0 ? `Request shares at ${sites.join(", ")}` : "Request no further shares";
}

/** Like `createName`, within a message: the name and the words around it cannot reorder each other. @param {string} name */
export function isolateName(name = "") {
  if (!name || (direction === "ltr" && !BIDIRECTIONAL_PATTERN.test(name))) return name;
  return `\u2068${name.replace(/[\u2066-\u2069]/g, "")}\u2069`;
}

/** @param {{item?: string, lot?: string, [field: string]: unknown}} row */
export function describeItem({ item, lot }) {
  return lot ? `${isolateName(item)} (lot ${isolateName(lot)})` : isolateName(item);
}

/** What the catalogue and the lot add to a row. @param {{item: string, name?: string | null, unit?: string | null, expires_on?: string | null, held?: boolean}} row */
export function describeProduct({ item, name, unit, expires_on: expiresOn, held }) {
  const expiry = expiresOn && describeExpiry(expiresOn);
  return [name !== item && name, unit, expiry, held && "On hold"]
    .flatMap((text) => (text ? isolateName(text) : []))
    .join(" · ");
}

/** @param {string} expiresOn */
function describeExpiry(expiresOn) {
  if (expiresOn < formatEarliestUtcDate()) return `Expired on ${expiresOn}`;
  return `${expiresOn < formatUtcDate() ? "May have expired" : "Expires"} on ${expiresOn}`;
}

/** @param {number} change */
export function describeChange(change) {
  return change.toLocaleString([], { signDisplay: "exceptZero" });
}

/** @param {unknown} error The failure of a request, or of reading a form. */
export function describeFailure(error) {
  if (error instanceof ApiError) return describeMessage(error.message);
  return error instanceof Error && error.name === "InputError" ? error.message : "the node did not answer";
}

/** The notes and operators of an operation, or of a stock card's line. @param {Record<string, any>} source @returns {string} */
export function describeNotes({ note, operator, override_escrow: overridesEscrow, operations = [] }) {
  const texts = [
    note && isolateName(note),
    operator && `Operator: ${isolateName(operator)}`,
    overridesEscrow && "Overrides the device's share",
  ];
  return [...new Set([...texts, ...operations.map(describeNotes)].filter(Boolean))].join(" · ");
}

/** @param {{item: string, quantity?: number}[]} lines */
export function describeLines(lines = []) {
  const texts = lines.slice(0, MAX_DESCRIBED_LINES).map((line) => `${line.quantity} × ${describeItem(line)}`);
  return texts.join(", ") + (lines.length > texts.length ? ` and ${lines.length - texts.length} more` : "");
}

/** @param {Operation} operation @returns {Record<string, string>} */
function describeEscrow(operation) {
  const goods = `${describeItem(operation)} at ${isolateName(operation.site ?? "")}`;
  /** @type {{holder: string, quantity: number}[]} */
  const shares = operation.shares ?? [];
  /** @param {string} preposition */
  const describeShares = (preposition) =>
    shares.map(({ holder, quantity }) => `${quantity} ${preposition} ${isolateName(holder)}`).join(", ") || "nothing";
  const member = isolateName(operation.member ?? "");
  return {
    "escrow.request": describeShareRequest([operation.own_site ?? [], operation.sites ?? []].flat()),
    "escrow.acknowledge": `Acknowledge the protection of ${describeItem(operation)}`,
    "escrow.loss": "Request a recount of earlier protected deliveries",
    "escrow.recount": `Request a recount of ${goods}`,
    "escrow.divide": `Divide ${goods}: ${describeShares("for")}`,
    "escrow.grant": `Pass on a share of ${goods}: ${describeShares("to")}`,
    "escrow.return": `Return ${operation.quantity} × ${goods} from the share of ${isolateName(operation.holder ?? "")}`,
    "escrow.demand": operation.quantity > 0 ? `Ask for ${operation.quantity} × ${goods}` : `Stop asking for ${goods}`,
    "escrow.offer": `${operation.deadline_ms > 0 ? "Offer" : "Stop offering"} a share of ${goods} to ${member}`,
    "escrow.accept": `Accept shares of ${goods}: ${describeShares("from")}`,
  };
}

/** @param {Operation} operation @returns {Record<string, string>} */
function describePolicies(operation) {
  const sites = operation.sites?.map((/** @type {string} */ site) => isolateName(site)).join(", ") ?? "every site";
  return {
    "item.set": `Set the item ${describeItem(operation)} in the catalogue${operation.protected ? ", protected" : ""}`,
    "site.set": `Set the site ${isolateName(operation.site ?? "")}`,
    "escrow.transfer": `Pass the protected stock to ${isolateName(operation.owner ?? "")}`,
    "lot.set": `Set the expiry of ${describeItem(operation)} to ${operation.expires_on}`,
    "lot.hold": `Hold ${describeItem(operation)} as ${isolateName(operation.hold)}`,
    "lot.release": `Release the hold ${isolateName(operation.hold)}`,
    "member.set_sites": `Allow ${isolateName(operation.member)} at ${sites || "no site"}`,
    "stock.reconcile": "Reconcile counts with concurrent movements",
    "clock.verify": "Verify the device's clock",
    ...describeEscrow(operation),
    // These automatic entries lack the usual effect of their type.
    ...(operation.note?.startsWith("automatic acknowledgement of the protection") && {
      "item.set": `Acknowledge the protection of ${describeItem(operation)}`,
    }),
    ...(operation.note?.startsWith("automatic request for the shares") && {
      "member.set_sites": describeShareRequest(operation.sites ?? []),
    }),
    ...(operation.note?.startsWith("automatic notice") && {
      "escrow.transfer": "Request a recount of earlier protected deliveries",
    }),
  };
}

/**
 * @param {Operation} source It may also have the fields of the row that it acts on.
 * @param {Record<string, Operation>} subjects The earlier operations that it refers to, by name or id.
 * @returns {string}
 */
export function describeOperation(source, subjects = {}) {
  const subjectName = source.id ?? source.task ?? source.reservation;
  const subject = Object.hasOwn(subjects, subjectName) ? subjects[subjectName] : undefined;
  const targets = source.observed_operations ?? (source.id && subject ? [subject] : []);
  const target = targets.length > 0 ? `: ${describeOperation({ type: "batch", operations: targets })}` : "";
  // The node records the goods of an acceptance or a cancellation in `observed_*` fields.
  const observed = ["from", "to", "item", "lot", "quantity"].map((name) => [name, source[`observed_${name}`]]);
  const operation = { ...Object.fromEntries(observed), ...subject, ...source };
  const { type } = operation;
  const [site, from, to] = [operation.site, operation.from, operation.to].map((name) => isolateName(name ?? ""));
  const goods = `${operation.quantity} × ${describeItem(operation)}`;
  const taskName = GENERATED_NAME_PATTERN.test(operation.task) ? "whose title this device lacks" : operation.task;
  const task = operation.title === undefined ? taskName : `“${isolateName(operation.title)}”`;
  // A subject's `quantity` is what was reserved at first.
  const remainingQuantity = subject?.type === "stock.reserve" ? subject.remaining_quantity : operation.quantity;
  const remainder = remainingQuantity === undefined ? "the remaining" : `${remainingQuantity} ×`;
  const reservation = operation.item ? `of ${remainder} ${describeItem(operation)} at ${site}` : operation.reservation;
  const code = operation.handoff ?? operation.shipment;
  const name = operation.waybill ?? paperNumbers.get(code) ?? code;
  const waybill = name && !GENERATED_NAME_PATTERN.test(name) ? `, waybill ${isolateName(name)}` : "";
  const handoff = operation.item ? `of ${goods}${from && ` from ${from}`} to ${to}${waybill}` : operation.handoff;
  const shipment = `${describeLines(operation.lines)} from ${from} to ${to}${waybill}`;
  const isClosure =
    type === "shipment.receive" &&
    site === to &&
    operation.lines?.every((/** @type {any} */ line) => line.quantity === 0);
  /** @type {Record<string, string>} */
  const descriptions = {
    ...describePolicies(operation),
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
    "handoff.offer": `Send ${goods} from ${from} to ${to}${waybill}`,
    "handoff.accept": `Accept handoff ${handoff}`,
    "handoff.cancel": `Cancel handoff ${handoff}`,
    "shipment.dispatch": `Send ${shipment}`,
    "shipment.receive": isClosure
      ? `Close as short: ${describeLines(operation.lines.map((/** @type {any} */ line) => ({ ...line, quantity: line.expected })))} from ${from} to ${to}${waybill}`
      : `${site === to ? "Receive" : "Return"} ${shipment}`,
    "shipment.join": `Match the receipt ${isolateName(operation.receipt)} with its shipment${waybill}`,
    "loss.acknowledge": `Acknowledge the loss of ${goods} at ${site}`,
    "conflict.resolve": `Close a conflict without a change${target}`,
    "conflict.correct": `Record the movement of a conflict${target}`,
    "entry.reverse": `Reverse an entry${target}`,
    "entry.amend":
      operation.quantity === undefined
        ? `Amend a receipt to expect ${operation.expected} × ${describeItem(operation)}`
        : `Amend a line to ${goods}${target}`,
    "order.create": `Order ${describeLines(operation.lines)} from ${from} for ${site}`,
    "order.approve": `Approve the order ${isolateName(operation.order ?? "")} of ${site}`,
    "order.close": `Close the order ${isolateName(operation.order ?? "")} of ${site}`,
    "kv.put": `Set the key ${isolateName(operation.key)}`,
    "kv.patch": `Change the key ${isolateName(operation.key)}`,
    "kv.delete": `Delete the key ${isolateName(operation.key)}`,
    "kv.transact": "Change keys in a transaction",
  };
  if (type === "batch")
    return operation.operations.map((/** @type {Operation} */ part) => describeOperation(part, subjects)).join("; ");
  return descriptions[type] ?? JSON.stringify(source);
}

/** @param {number} seconds */
export function describeAge(seconds) {
  const format = new Intl.RelativeTimeFormat(locale);
  if (seconds < 10) return formatMessage("common:justNow");
  if (seconds < 120) return format.format(-Math.floor(seconds), "second");
  if (seconds < 7200) return format.format(-Math.floor(seconds / 60), "minute");
  if (seconds < 172_800) return format.format(-Math.floor(seconds / 3600), "hour");
  return format.format(-Math.floor(seconds / 86_400), "day");
}

/** @param {number | string} time Milliseconds since the epoch, or an ISO 8601 string. */
export function describeTime(time) {
  return formatTime(time);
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
