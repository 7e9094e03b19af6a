// Describes operations, reasons and times in words.

/** @import {Operation} from "./api.js" */
import { ApiError } from "./api.js";
import { formatEarliestUtcDate, formatUtcDate } from "./clock.js";
import {
  DETAIL_SEPARATOR,
  formatDate,
  formatList,
  formatMessage,
  formatNumber,
  formatTime,
  hasMessage,
  isolateName,
  locale,
} from "./i18n.js";
import { cleanMessage, describeMessage } from "./node_messages.js";

export { describeMessage, isolateName };

/** Matches the results of `generateName`, which tell a reader nothing. */
const GENERATED_NAME_PATTERN = /^[0-9a-f]{16}$/;
const MAX_DESCRIBED_LINES = 3;
/** The node joins a clerk and the supervisor who has approved the entry in its `operator`. */
const APPROVAL_SEPARATOR = "; approved by ";
/** The paper number of each shipment code whose dispatch has been read. A receipt has only the code. @type {Map<string, string | undefined>} */
export const paperNumbers = new Map();

/** @param {string} reason @param {Record<string, any>} operation The rejected operation. @returns {string} */
export function describeReason(reason, operation = {}, message = reason) {
  const englishText = cleanMessage(message);
  const fallback = describeMessage(message, reason);
  const { type } = operation;
  if (reason === "lot_expired" || message.includes(" on hold, spelled ") || message.includes("; also refused: "))
    return fallback;
  if (/the code .*(; compare it with the waybill|has probably been received)/.test(englishText)) return fallback;
  if (reason === "not_found" && type === "shipment.receive" && /has been received or cancelled with/.test(englishText))
    return formatMessage("operations:thisWaybillIsAlreadyAcceptedOrCancelled");
  // Only the node's message names the line.
  if (
    (operation.lines || operation.entries || ["entry.reverse", "entry.amend", "lot.set"].includes(type)) &&
    message !== reason
  )
    return fallback;
  if (type === "batch") {
    // The node does not report which operation of a batch it rejected.
    const texts = operation.operations.map((/** @type {Operation} */ part) => describeReason(reason, part, message));
    return [...new Set(texts)].reduce((first, second) => formatMessage("operations:firstOrSecond", { first, second }));
  }
  if (reason === "already_exists" && type === "lot.set") return formatMessage("operations:lotHasAnotherExpiryDate");
  if (reason === "insufficient_stock" && type === "stock.count")
    return formatMessage("operations:balanceWouldBeBelowReservedQuantity");
  if (reason === "insufficient_stock" && operation.reservation && type !== "stock.reserve")
    return formatMessage("operations:thereIsNotEnoughLeftOfReservation");
  if (reason === "not_found" && type === "handoff.accept" && operation.from)
    return operation.observed_to
      ? formatMessage("operations:thisWaybillIsAlreadyAcceptedOrCancelledOrItsOffer")
      : formatMessage("operations:thisWaybillIsAlreadyAccepted");
  if (reason === "not_owner" && / is protected, .* its quantity is in doubt/.test(englishText))
    return formatMessage("operations:itemIsProtected");
  // Only the node's message says who has the goods, or whom the protection waits for.
  if (/ (is|has become) protected, and /.test(englishText)) return fallback;
  if (reason === "not_owner" && type === "stock.reserve")
    return formatMessage("operations:itemIsProtectedSoOnlySiteEscrowOwnerCanReserve");
  // Rules version 1 gives `malformed` for an `instance` that the view no longer has.
  const key = `reasons:${reason === "malformed" ? "not_found" : reason}`;
  return hasMessage(key) ? formatMessage(key) : fallback;
}

/** Returns undefined if there is none. @param {(string | false | undefined)[]} questions */
export function joinQuestions(...questions) {
  return questions.filter(Boolean).join(" ") || undefined;
}

/** @param {string[]} names */
function describeShareRequest(names) {
  const sites = [...new Set(names)].map(isolateName);
  return sites.length > 0
    ? formatMessage("operations:requestSharesAtSites", { sites: formatList(sites) })
    : formatMessage("operations:requestNoFurtherShares");
}

/** @param {{item?: string, lot?: string, [field: string]: unknown}} row */
export function describeItem({ item, lot }) {
  return lot
    ? formatMessage("operations:itemLot", { item: isolateName(item), lot: isolateName(lot) })
    : isolateName(item);
}

/** What the catalogue and the lot add to a row. @param {{item: string, name?: string | null, unit?: string | null, expires_on?: string | null, held?: boolean}} row */
export function describeProduct({ item, name, unit, expires_on: expiresOn, held }) {
  const expiry = expiresOn && describeExpiry(expiresOn);
  return [name !== item && name, unit, expiry, held && formatMessage("operations:onHold")]
    .flatMap((text) => (text ? isolateName(text) : []))
    .join(DETAIL_SEPARATOR);
}

/** @param {string} expiresOn */
function describeExpiry(expiresOn) {
  const date = formatDate(expiresOn);
  if (expiresOn < formatEarliestUtcDate()) return formatMessage("operations:expiredOnDate", { date });
  return expiresOn < formatUtcDate()
    ? formatMessage("operations:mayHaveExpiredOnDate", { date })
    : formatMessage("operations:expiresOnDate", { date });
}

/** @param {number} change */
export function describeChange(change) {
  return formatNumber(change, { signDisplay: "exceptZero" });
}

/** @param {unknown} error The failure of a request, or of reading a form. */
export function describeFailure(error) {
  if (error instanceof ApiError) return describeMessage(error.message, error.code);
  return error instanceof Error && error.name === "InputError"
    ? error.message
    : formatMessage("operations:nodeDidNotAnswer");
}

/** @param {string} operator */
export function describeOperator(operator) {
  const [clerk, supervisor] = operator.split(APPROVAL_SEPARATOR).map((name) => isolateName(name));
  return supervisor ? formatMessage("operations:clerkApprovedBySupervisor", { clerk, supervisor }) : clerk;
}

/** The notes and operators of an operation, or of a stock card's line. @param {Record<string, any>} source @returns {string} */
export function describeNotes({ note, operator, override_escrow: overridesEscrow, operations = [] }) {
  const texts = [
    note && isolateName(note),
    operator && formatMessage("operations:operator", { operator: describeOperator(operator) }),
    overridesEscrow && formatMessage("operations:overridesDeviceShare"),
  ];
  return [...new Set([...texts, ...operations.map(describeNotes)].filter(Boolean))].join(DETAIL_SEPARATOR);
}

/** @param {{item?: string, lot?: string, quantity?: number, [field: string]: unknown}} line */
export function describeGoods(line) {
  return formatMessage("common:quantityItem", { quantity: line.quantity, item: describeItem(line) });
}

/** Lists `texts`, which are the first ones of `totalCount`. @param {string[]} texts @param {number} totalCount */
export function describeFirstOf(texts, totalCount) {
  const list = formatList(texts);
  return totalCount > texts.length
    ? formatMessage("operations:listAndOtherCountMore", { list, otherCount: totalCount - texts.length })
    : list;
}

/** @param {{item: string, quantity?: number}[]} lines */
export function describeLines(lines = []) {
  return describeFirstOf(lines.slice(0, MAX_DESCRIBED_LINES).map(describeGoods), lines.length);
}

/** @param {string} from @param {string} to */
export function describeRoute(from, to) {
  return formatMessage("common:fromTo", { from: isolateName(from), to: isolateName(to) });
}

/** @param {string[]} texts */
export function joinClauses(texts) {
  return texts.join(formatMessage("common:clauseSeparator"));
}

/** @param {Operation} operation @returns {Record<string, string>} */
function describeEscrow(operation) {
  const goods = formatMessage("common:itemAtSite", {
    item: describeItem(operation),
    site: isolateName(operation.site ?? ""),
  });
  /** @type {{holder: string, quantity: number}[]} */
  const shares = operation.shares ?? [];
  /** @param {(share: {holder: string, quantity: number}) => string} describeShare */
  const describeShares = (describeShare) =>
    formatList(shares.map(({ holder, quantity }) => describeShare({ holder: isolateName(holder), quantity }))) ||
    formatMessage("operations:nothing");
  const member = isolateName(operation.member ?? "");
  return {
    "escrow.request": describeShareRequest([operation.own_site ?? [], operation.sites ?? []].flat()),
    "escrow.acknowledge": formatMessage("operations:acknowledgeProtectionOfItem", { item: describeItem(operation) }),
    "escrow.loss": formatMessage("operations:requestRecountOfEarlierProtectedDeliveries"),
    "escrow.recount": formatMessage("operations:requestRecountOfGoods", { goods }),
    "escrow.divide": formatMessage("operations:divideGoods", {
      goods,
      shares: describeShares(({ quantity, holder }) =>
        formatMessage("operations:quantityForHolder", { quantity, holder }),
      ),
    }),
    "escrow.grant": formatMessage("operations:passOnShareOfGoods", {
      goods,
      shares: describeShares(({ quantity, holder }) =>
        formatMessage("operations:quantityToHolder", { quantity, holder }),
      ),
    }),
    "escrow.return": formatMessage("operations:returnQuantityGoodsFromShareOfHolder", {
      quantity: operation.quantity,
      goods,
      holder: isolateName(operation.holder ?? ""),
    }),
    "escrow.demand":
      operation.quantity > 0
        ? formatMessage("operations:askForQuantityGoods", { quantity: operation.quantity, goods })
        : formatMessage("operations:stopAskingForGoods", { goods }),
    "escrow.offer":
      operation.deadline_ms > 0
        ? formatMessage("operations:offerShareOfGoodsToMember", { goods, member })
        : formatMessage("operations:stopOfferingShareOfTo", { goods, member }),
    "escrow.accept": formatMessage("operations:acceptSharesOfGoods", {
      goods,
      shares: describeShares(({ quantity, holder }) =>
        formatMessage("operations:quantityFromHolder", { quantity, holder }),
      ),
    }),
  };
}

/** @param {Operation} operation @returns {Record<string, string>} */
function describePolicies(operation) {
  const sites = operation.sites
    ? formatList(operation.sites.map((/** @type {string} */ site) => isolateName(site)))
    : formatMessage("operations:everySite");
  return {
    "item.set": operation.protected
      ? formatMessage("operations:setItemInCatalogueProtected", { item: describeItem(operation) })
      : formatMessage("operations:setItemInCatalogue", { item: describeItem(operation) }),
    "site.set": formatMessage("operations:setSite", { site: isolateName(operation.site ?? "") }),
    "escrow.transfer": formatMessage("operations:passProtectedStockToOwner", {
      owner: isolateName(operation.owner ?? ""),
    }),
    "lot.set": formatMessage("operations:setExpiryOfItemToDate", {
      item: describeItem(operation),
      date: formatDate(operation.expires_on),
    }),
    "lot.hold": formatMessage("operations:holdItemAsHold", {
      item: describeItem(operation),
      hold: isolateName(operation.hold),
    }),
    "lot.release": formatMessage("operations:releaseHold", { hold: isolateName(operation.hold) }),
    "member.set_sites": formatMessage("operations:allowMemberAtSites", {
      member: isolateName(operation.member),
      sites: sites || formatMessage("operations:noSite"),
    }),
    "stock.reconcile": formatMessage("operations:reconcileCountsWithConcurrentMovements"),
    "clock.verify": formatMessage("operations:verifyDeviceClock"),
    ...describeEscrow(operation),
    // These automatic entries lack the usual effect of their type.
    ...(operation.note?.startsWith("automatic acknowledgement of the protection") && {
      "item.set": formatMessage("operations:acknowledgeProtectionOfItem", { item: describeItem(operation) }),
    }),
    ...(operation.note?.startsWith("automatic request for the shares") && {
      "member.set_sites": describeShareRequest(operation.sites ?? []),
    }),
    ...(operation.note?.startsWith("automatic notice") && {
      "escrow.transfer": formatMessage("operations:requestRecountOfEarlierProtectedDeliveries"),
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
  const goods = describeGoods(operation);
  const taskName = GENERATED_NAME_PATTERN.test(operation.task)
    ? formatMessage("operations:whoseTitleThisDeviceLacks")
    : isolateName(operation.task);
  const task =
    operation.title === undefined ? taskName : formatMessage("common:title", { title: isolateName(operation.title) });
  // A subject's `quantity` is what was reserved at first.
  const remainingQuantity = subject?.type === "stock.reserve" ? subject.remaining_quantity : operation.quantity;
  const remainder =
    remainingQuantity === undefined
      ? formatMessage("operations:remainingItem", { item: describeItem(operation) })
      : describeGoods({ ...operation, quantity: remainingQuantity });
  const reservation = operation.item
    ? formatMessage("operations:ofRemainderAtSite", { remainder, site })
    : isolateName(operation.reservation);
  const code = operation.handoff ?? operation.shipment;
  const name = operation.waybill ?? paperNumbers.get(code) ?? code;
  const waybill =
    name && !GENERATED_NAME_PATTERN.test(name)
      ? formatMessage("operations:waybillName", { name: isolateName(name) })
      : "";
  const handoff = operation.item
    ? from
      ? formatMessage("operations:ofGoodsFromToWaybill", { goods, from, to, waybill })
      : formatMessage("operations:ofGoodsToWaybill", { goods, to, waybill })
    : isolateName(operation.handoff);
  const shipment = formatMessage("operations:linesFromToWaybill", {
    lines: describeLines(operation.lines),
    from,
    to,
    waybill,
  });
  const isClosure =
    type === "shipment.receive" &&
    site === to &&
    operation.lines?.every((/** @type {any} */ line) => line.quantity === 0);
  /** @type {Record<string, string>} */
  const descriptions = {
    ...describePolicies(operation),
    "stock.receive": formatMessage("operations:receiveGoodsAtSite", { goods, site }),
    "stock.issue": formatMessage("operations:issueGoodsAtSite", { goods, site }),
    "stock.move": formatMessage("operations:moveGoodsFromTo", { goods, from, to }),
    "stock.reserve": formatMessage("operations:reserveGoodsAtSite", { goods, site }),
    "stock.adjust": formatMessage("operations:adjustItemAtSiteByDelta", {
      item: describeItem(operation),
      site,
      delta: operation.delta,
    }),
    "stock.count": formatMessage("operations:countCountedItemAtSite", {
      counted: operation.counted,
      item: describeItem(operation),
      site,
    }),
    "stock.release": formatMessage("operations:releaseReservation", { reservation }),
    "task.create": formatMessage("operations:createTaskAtSite", { task, site }),
    "task.claim": formatMessage("operations:claimTask", { task }),
    "task.release": formatMessage("operations:releaseTask", { task }),
    "task.complete": formatMessage("operations:completeTask", { task }),
    "task.handoff": formatMessage("operations:passTaskTo", { task, to }),
    "handoff.offer": formatMessage("operations:sendGoodsFromToWaybill", { goods, from, to, waybill }),
    "handoff.accept": formatMessage("operations:acceptHandoff", { handoff }),
    "handoff.cancel": formatMessage("operations:cancelHandoff", { handoff }),
    "shipment.dispatch": formatMessage("operations:sendShipment", { shipment }),
    "shipment.receive": isClosure
      ? formatMessage("operations:closeAsShort", {
          lines: describeLines(
            operation.lines.map((/** @type {any} */ line) => ({ ...line, quantity: line.expected })),
          ),
          from,
          to,
          waybill,
        })
      : site === to
        ? formatMessage("operations:receiveShipment", { shipment })
        : formatMessage("operations:returnShipment", { shipment }),
    "shipment.join": formatMessage("operations:matchReceiptWithItsShipment", {
      receipt: isolateName(operation.receipt),
      waybill,
    }),
    "loss.acknowledge": formatMessage("operations:acknowledgeLossOfGoodsAtSite", { goods, site }),
    "conflict.resolve": formatMessage("operations:closeConflictWithoutChangeTarget", { target }),
    "conflict.correct": formatMessage("operations:recordMovementOfConflictTarget", { target }),
    "entry.reverse": formatMessage("operations:reverseEntryTarget", { target }),
    "entry.amend":
      operation.quantity === undefined
        ? formatMessage("operations:amendReceiptToExpectExpectedItem", {
            expected: operation.expected,
            item: describeItem(operation),
          })
        : formatMessage("operations:amendLineToGoodsTarget", { goods, target }),
    "order.create": formatMessage("operations:orderLinesFromForSite", {
      lines: describeLines(operation.lines),
      from,
      site,
    }),
    "order.approve": formatMessage("operations:approveOrderOfSite", {
      order: isolateName(operation.order ?? ""),
      site,
    }),
    "order.close": formatMessage("operations:closeOrderOfSite", {
      order: isolateName(operation.order ?? ""),
      site,
    }),
    "kv.put": formatMessage("operations:setKey", { key: isolateName(operation.key) }),
    "kv.patch": formatMessage("operations:changeKey", { key: isolateName(operation.key) }),
    "kv.delete": formatMessage("operations:deleteKey", { key: isolateName(operation.key) }),
    "kv.transact": formatMessage("operations:changeKeysInTransaction"),
  };
  if (type === "batch")
    return joinClauses(operation.operations.map((/** @type {Operation} */ part) => describeOperation(part, subjects)));
  return descriptions[type] ?? isolateName(JSON.stringify(source));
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
