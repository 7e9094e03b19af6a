// Reverses or amends an entry from its line on a stock card.

import { getAllItems, postDraft, readOperation } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import { isCountLine } from "./card_order.js";
import { createActions } from "./dom.js";
import { NOTE_FIELD, QUANTITY_FIELD } from "./fields.js";
/** @import {CardLine} from "./history.js" */
/** @import {Handoff, Operation, Stock} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { findCatalogueItem } from "./names.js";
import { describeGoods, describeOperation, describeTime, isolateName } from "./text.js";
import { createWriteButton } from "./writes.js";

const MOVEMENT_PATTERN = /^(stock\.(receive|issue|move|adjust)|handoff\..*|shipment\.(dispatch|receive))$/;
const REASON_FIELD = { ...NOTE_FIELD, label: formatMessage("history:reason") };
/** @type {import("./fields.js").Field} */
const PARTIAL_FIELD = {
  name: "partial",
  label: formatMessage("history:differenceReturnsToTransit"),
  isOptional: true,
  type: "checkbox",
};

/**
 * @typedef {{site: string, item: string, lines: CardLine[]}} Card
 * @typedef {{site: string, item: string, lot: string, quantity: number}} Inflow
 */

/** Returns the goods that `operation` adds to stock rows. @param {Operation} operation @returns {Inflow[]} */
function listInflows(operation) {
  const { type, site, to, delta } = operation;
  if (type === "batch") return operation.operations.flatMap(listInflows);
  const isAtSite = ["stock.receive", "shipment.receive"].includes(type) || delta > 0;
  if (!isAtSite && type !== "stock.move") return [];
  return (operation.lines ?? [operation]).map((/** @type {any} */ { item, lot = "", quantity = delta }) => ({
    site: isAtSite ? site : to,
    item,
    lot,
    quantity,
  }));
}

/** Returns a question if a row has less than it loses with `inflows`. @param {Inflow[]} inflows @param {string} time That of their entry. @param {Card} card */
async function checkShortfall(inflows, time, card) {
  const item = inflows.length === 1 ? inflows[0].item : "";
  const sites = [...new Set(inflows.map(({ site }) => site))];
  /** @type {Stock[]} */
  const rows = (
    await Promise.all(sites.map((site) => getAllItems("/v1/stock", { site, item, instances: "true" })))
  ).flat();
  for (const inflow of inflows) {
    const row = rows.find(({ site, item, lot }) => site === inflow.site && item === inflow.item && lot === inflow.lot);
    // An empty row is not listed, so only the card has its counts.
    const ownLines = inflow.site === card.site && inflow.item === card.item ? card.lines : [];
    const countTimes = ownLines.filter((line) => line.lot === inflow.lot && isCountLine(line)).map((line) => line.time);
    if ([...countTimes, row?.counted_at ?? ""].some((text) => Date.parse(text) >= Date.parse(time))) continue;
    const [onHand, reserved] = [row?.quantity ?? 0, row?.reserved ?? 0];
    const [site, goods] = [isolateName(inflow.site), describeGoods({ ...inflow, quantity: onHand })];
    if (inflow.quantity > onHand)
      return formatMessage("history:hasOnlySoThisLeavesShortfallOf", {
        site,
        goods,
        shortfall: inflow.quantity - onHand + (row?.shortfall ?? 0),
      });
    if (inflow.quantity > onHand - reserved)
      return formatMessage("history:siteHasOnlyGoods", { site, goods, reserved });
  }
  return undefined;
}

/** Returns a question if `quantity` of `line` were drawn on a reservation that does not get them back. @param {Operation} operation @param {CardLine} line @param {Card} card @param {number} quantity */
async function checkReservation(operation, line, { site, item }, quantity) {
  const { reservation } =
    (operation.operations ?? [operation]).find(
      (/** @type {Operation} */ part) => part.reservation && part.item === item && (part.lot ?? "") === line.lot,
    ) ?? {};
  if (!reservation || line.change >= 0 || quantity <= 0) return undefined;
  const isRestored =
    (getCurrentNode()?.rules_version ?? 0) >= 6 &&
    !(await findCatalogueItem(item))?.protected &&
    (await getAllItems("/v1/reservations", { site, item })).some((row) => row.reservation === reservation);
  return isRestored ? undefined : formatMessage("history:quantityComeBackAsUnreservedStock", { quantity });
}

/** Returns a question if `operation` is a dispatch whose goods are no longer all in transit. @param {Operation} operation */
async function checkReceivedDispatch(operation) {
  const { type, from, to } = operation;
  if (!["shipment.dispatch", "handoff.offer"].includes(type)) return undefined;
  /** @type {Handoff[]} */
  const rows = (await getAllItems("/v1/handoffs", { site: from })).filter(
    (row) => row.handoff === (operation.shipment ?? operation.handoff) && row.to === to,
  );
  const isInTransit = (/** @type {Handoff} */ { item, lot = "", quantity }) =>
    rows.some((row) => row.item === item && row.lot === lot && row.quantity >= quantity);
  if ((operation.lines ?? [operation]).every(isInTransit)) return undefined;
  return formatMessage("history:theseGoodsAreNotAllInTransit", { to: isolateName(to) });
}

/**
 * Returns a question about the side effects of a correction of `line`.
 *
 * @param {CardLine} line
 * @param {Card} card
 * @param {number} [amendedQuantity] Without it, the whole entry is reversed.
 */
async function checkCorrection(line, card, amendedQuantity) {
  const { type, lot, change, other_site: otherSite } = line;
  const [operation, isReversal] = [await readOperation(line.id), amendedQuantity === undefined];
  const quantity = Math.abs(change) - (amendedQuantity ?? 0);
  const site = change > 0 ? card.site : type === "stock.move" && otherSite;
  const otherInflows = (isReversal ? listInflows(operation) : []).filter(
    (inflow) => inflow.site !== site || inflow.item !== card.item || inflow.lot !== lot,
  );
  const inflows = [...(site && quantity > 0 ? [{ site, item: card.item, lot, quantity }] : []), ...otherInflows];
  const parts = operation.lines ?? operation.observed_lots ?? operation.operations ?? [];
  const questions = [
    isReversal &&
      parts.length > 1 &&
      formatMessage("history:thisReversesEveryMovementOfEntry", { operation: describeOperation(operation) }),
    isReversal && (await checkReceivedDispatch(operation)),
    await checkShortfall(inflows, line.time, card),
    await checkReservation(operation, line, card, quantity),
  ];
  return questions.filter(Boolean).join(" ") || undefined;
}

/** @param {CardLine} line @param {Card} card @param {() => unknown} onSaved */
export function createMistakeActions(line, card, onSaved) {
  const [{ id, type, lot, change, time }, { site, item }] = [line, card];
  if (!MOVEMENT_PATTERN.test(type)) return "";
  const subject = formatMessage("history:goodsOfTime", {
    goods: describeGoods({ item, lot, quantity: Math.abs(change) }),
    time: describeTime(time),
  });
  const amendButton = createWriteButton(formatMessage("history:amend"), {
    title: formatMessage("history:amendEntryForSubject", { subject }),
    fields: [
      { ...QUANTITY_FIELD, label: formatMessage("history:rightQuantity"), minimum: 0 },
      REASON_FIELD,
      ...(type === "shipment.receive" ? [PARTIAL_FIELD] : []),
    ],
    completeValues: async ({ quantity, partial }) => ({
      batch: (await postDraft("amendment", JSON.stringify({ id, site, item, lot, quantity, partial }))).operation,
    }),
    buildRequest: ({ batch, quantity, note }) => ({
      path: "/v1/operations",
      body: { ...batch, note },
      description: formatMessage("history:amendSubjectToQuantity", { subject, quantity }),
    }),
    findWarning: ({ quantity }) => checkCorrection(line, card, quantity),
    onSaved,
  });
  const description = formatMessage("history:reverseEntryForSubject", { subject });
  const reverseButton = createWriteButton(formatMessage("history:reverse"), {
    title: description,
    fields: [REASON_FIELD],
    buildRequest: (values) => ({ path: "/v1/operations", body: { type: "entry.reverse", id, ...values }, description }),
    findWarning: () => checkCorrection(line, card),
    onSaved,
  });
  return createActions(amendButton, reverseButton);
}
