// The page that sends, prints and receives waybills of many lines.

import { generateShipmentCode, getAllItems, getJson } from "./api.js";
import { createCloseButton, createPrintout, describeDispatchAge, openDeliveries } from "./deliveries.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createName,
  createRowBadge,
  createTable,
  createWarning,
} from "./dom.js";
import { renderEqualParts } from "./equal_parts.js";
import { InputError, NOTE_FIELD, SITE_FIELD, TIME_FIELD } from "./fields.js";
import { openListDialog } from "./history.js";
/** @import {Handoff, Operation, Shipment, Stock} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { formatMessage } from "./i18n.js";
import { createReplacementButton } from "./matches.js";
import { listOwnSites } from "./names.js";
import { createReceiveButton } from "./receiving.js";
import { QuantitySheet } from "./sheet.js";
import { describeFailure, describeLines, describeOperation, describeRoute, isolateName } from "./text.js";
import { readBothViews } from "./views.js";
import {
  addNamedShipments,
  canJoinReceipt,
  canReplaceReceipt,
  checkEarlyReceipts,
  checkWaybillNumber,
  listHandoffs,
} from "./waybills.js";
import { createOperationButton, createWriteButton } from "./writes.js";

/** The page's site filter reaches the deliveries of any further site. */
const MAX_DELIVERY_BUTTON_COUNT = 3;

/** @param {string} shipment */
export function openWaybill(shipment) {
  return openListDialog(
    formatMessage("waybills:giveThisWaybillToDriver"),
    formatMessage("waybills:waybillIsNotAvailable"),
    async (container, signal) => {
      const { html, codes } = await getJson("/v1/waybill", { shipment }, signal);
      const { page, printButton } = createPrintout(html, signal);
      const codeInput = createElement("input", {
        name: "codes",
        readOnly: true,
        dir: "ltr",
        value: codes.join(" "),
        onfocus: () => codeInput.select(),
      });
      const codeLabel = createElement(
        "label",
        {},
        formatMessage("waybills:withoutPrinterSendThisTextInMessage"),
        codeInput,
      );
      container.append(createElement("div", { className: "fields" }, printButton, codeLabel), page);
    },
  );
}

/** The sheet has the stock of the form's source, with each item's lots in the order of their expiry. @param {HTMLFormElement} form */
function createDispatchEditor(form) {
  const sheet = new QuantitySheet({
    headings: [formatMessage("common:onHand"), formatMessage("waybills:send")],
    describeDifference: (difference) => (difference > 0 ? formatMessage("waybills:moreThanOnHand") : ""),
  });
  const sourceInput = /** @type {HTMLInputElement} */ (form.elements.namedItem("from"));
  const alert = createElement("p", { role: "alert" });
  const loadStock = async () => {
    const site = sourceInput.value;
    sheet.setLines([]);
    /** @type {Stock[]} */
    const rows = site.trim() ? await getAllItems("/v1/stock", { site }) : [];
    const getExpiry = (/** @type {Stock} */ row) => row.expires_on ?? "9999";
    rows.sort(
      (first, second) => first.item.localeCompare(second.item) || getExpiry(first).localeCompare(getExpiry(second)),
    );
    if (site === sourceInput.value) sheet.setLines(rows.map((row) => ({ ...row, reference: row.quantity, text: "" })));
    return "";
  };
  const showStock = async () => {
    alert.textContent = await loadStock().catch((error) =>
      formatMessage("waybills:stockIsNotAvailable", { cause: describeFailure(error) }),
    );
  };
  sourceInput.onchange = showStock;
  showStock();
  const readValues = () => {
    const lines = sheet.readQuantities().filter(({ quantity }) => quantity > 0);
    if (lines.length === 0) throw new InputError(formatMessage("common:noLineHasQuantity"));
    return { lines: lines.map(({ item, lot, quantity }) => ({ item, lot, quantity })) };
  };
  return { elements: [alert, sheet.element], readValues };
}

/** @param {string[]} ownSites */
function createSendButton(ownSites) {
  return createWriteButton(
    formatMessage("waybills:sendWaybill"),
    {
      title: formatMessage("waybills:sendWaybill"),
      fields: [
        { ...SITE_FIELD, name: "from", label: formatMessage("common:fromSite") },
        { name: "to", label: formatMessage("common:toSite"), nameKind: "site" },
        { name: "waybill", label: formatMessage("waybills:waybillNumber"), isOptional: true },
        { name: "order", label: formatMessage("orders:number"), isOptional: true },
        NOTE_FIELD,
        TIME_FIELD,
      ],
      createEditor: createDispatchEditor,
      generateName: generateShipmentCode,
      findWarning: checkWaybillNumber,
      buildRequest: (values, shipment) => {
        const body = {
          type: "shipment.dispatch",
          shipment,
          ...values,
          ...(ownSites.includes(values.from) && { completed: true }),
        };
        return { path: "/v1/operations", body, description: describeOperation(body) };
      },
      onSaved: ({ shipment }) => openWaybill(shipment),
    },
    "primary",
  );
}

/** Returns the names of the early receipts all of whose lines `shipment` has in transit. @param {Shipment} shipment @param {Map<string, Handoff[]>} receipts */
function findStrayReceipts(shipment, receipts) {
  const handoffs = listHandoffs(shipment);
  const isCovered = (/** @type {Handoff} */ receipt) => handoffs.some((handoff) => canJoinReceipt(receipt, handoff));
  return [...receipts].filter(([, lines]) => lines.every(isCovered)).map(([name]) => name);
}

/** Offers each early receipt of one line that resembles exactly one line of `shipment`. @param {Shipment} shipment @param {Map<string, Handoff[]>} receipts */
function createReplacementButtons(shipment, receipts) {
  const handoffs = listHandoffs(shipment);
  return [...receipts.values()].flatMap(([receipt, ...otherLines]) => {
    const candidates = handoffs.filter((handoff) => canReplaceReceipt(receipt, handoff));
    const isJoinable = handoffs.some((handoff) => canJoinReceipt(receipt, handoff));
    return otherLines.length === 0 && candidates.length === 1 && !isJoinable
      ? createReplacementButton(receipt, candidates[0], "match", shipment.waybill)
      : [];
  });
}

/** @param {Shipment} row @param {string[]} strayNames @param {Node[]} replacementButtons @param {string[]} ownSites */
function createShipmentActions(row, strayNames, replacementButtons, ownSites) {
  const { shipment, from, to } = row;
  /** @type {Operation} */
  const cancellation = {
    type: "shipment.receive",
    shipment,
    from,
    to,
    site: from,
    lines: row.lines.map((line) => ({ ...line, expected: line.quantity })),
  };
  return createElement(
    "div",
    {},
    createActions(
      createReceiveButton(formatMessage("waybills:receive"), ownSites, shipment),
      createButton(formatMessage("common:waybill"), () => openWaybill(shipment)),
      createCloseButton(shipment, row.waybill),
      createOperationButton(formatMessage("waybills:return"), cancellation, {
        fields: [NOTE_FIELD],
        findWarning: () => checkEarlyReceipts(listHandoffs(row)),
      }),
    ),
    ...replacementButtons,
    ...strayNames.map((receipt) =>
      createOperationButton(
        formatMessage("common:matchWithReceipt", { receipt: isolateName(receipt) }),
        { type: "shipment.join", shipment, receipt },
        {
          title: formatMessage("waybills:matchReceiptWithWaybill", {
            receipt: isolateName(receipt),
            waybill: isolateName(row.waybill ?? shipment),
            lines: describeLines(row.lines),
          }),
          fields: [NOTE_FIELD],
          className: "match",
        },
      ),
    ),
  );
}

/** @type {PageRenderer} */
export async function renderShipments(query, status) {
  const ownSites = await listOwnSites(status);
  const { rows, next } = await readBothViews(
    "/v1/shipments",
    query,
    (/** @type {Shipment} */ row) => [row.shipment],
    (row) => [row.from, row.to],
  );
  /** @type {Map<string, Handoff[]>} */
  const receipts = new Map();
  for (const line of await addNamedShipments(await getAllItems("/v1/early-receipts")))
    receipts.set(line.handoff, [...(receipts.get(line.handoff) ?? []), line]);
  const tableRows = rows.map((row) => {
    const { shipment, waybill, from, to, lines, dispatched_on: dispatchedOn } = row.value;
    const strayNames = row.latest ? findStrayReceipts(row.latest, receipts) : [];
    const replacementButtons =
      row.latest && (status.rules_version ?? 0) >= 5 ? createReplacementButtons(row.latest, receipts) : [];
    const cells = [
      addDetail(createName(waybill ?? shipment), waybill ? isolateName(shipment) : ""),
      addDetail(describeRoute(from, to), describeDispatchAge(dispatchedOn)),
      createElement(
        "div",
        {},
        row.latest
          ? describeLines(lines)
          : formatMessage("waybills:receivedOrReturned", { lines: describeLines(lines) }),
        " ",
        createRowBadge(row),
        strayNames.length + replacementButtons.length > 0
          ? createWarning(formatMessage("waybills:mayBeReceivedAlready"))
          : "",
      ),
      row.latest ? createShipmentActions(row.latest, strayNames, replacementButtons, ownSites) : "",
    ];
    return { key: row.key, cells };
  });
  const receiptRows = [...receipts]
    .filter(([, [{ from, to }]]) => ["", from, to].includes(query.site))
    .map(([name, lines]) => ({
      key: name,
      cells: [createName(name), describeRoute(lines[0].from, lines[0].to), describeLines(lines)],
    }));
  const elements = [
    ...(await renderEqualParts(query.site)),
    createActions(
      createSendButton(ownSites),
      createReceiveButton(formatMessage("common:receiveWaybill"), ownSites),
      ...(query.site ? [query.site] : ownSites.slice(0, MAX_DELIVERY_BUTTON_COUNT)).map((site) =>
        createButton(formatMessage("waybills:deliveriesOfSite", { site: isolateName(site) }), () =>
          openDeliveries(site),
        ),
      ),
    ),
    createTable(
      [formatMessage("common:waybill"), formatMessage("waybills:route"), formatMessage("common:inTransit"), ""],
      tableRows,
      formatMessage("waybills:noShipmentInTransitMatches"),
    ),
  ];
  if (receiptRows.length > 0) {
    elements.push(
      createElement("h2", {}, formatMessage("waybills:receivedButNotRecordedAsSent")),
      createElement("p", {}, formatMessage("waybills:senderEntryMayNotHaveArrivedYet")),
      createTable(
        [formatMessage("common:waybill"), formatMessage("waybills:route"), formatMessage("common:expected")],
        receiptRows,
        "",
      ),
    );
  }
  return { elements, next };
}
