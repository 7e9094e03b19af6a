// The page that sends, prints and receives waybills of many lines.

/** @import {Handoff, Operation, Shipment, Stock} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { generateShipmentCode, getAllItems, getJson } from "./api.js";
import { createCloseButton, createPrintout, describeDispatchAge, openDeliveries } from "./deliveries.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createRowBadge,
  createTable,
  createWarning,
} from "./dom.js";
import { InputError, NOTE_FIELD, SITE_FIELD, TIME_FIELD } from "./fields.js";
import { openListDialog } from "./history.js";
import { createReplacementButton } from "./matches.js";
import { listOwnSites } from "./names.js";
import { createReceiveButton } from "./receiving.js";
import { QuantitySheet } from "./sheet.js";
import { describeFailure, describeLines, describeOperation, isolateName } from "./text.js";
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
function openWaybill(shipment) {
  return openListDialog(
    "Give this waybill to the driver",
    "The waybill is not available",
    async (container, signal) => {
      const { html, codes } = await getJson("/v1/waybill", { shipment }, signal);
      const { page, printButton } = createPrintout(html, signal);
      const codeInput = createElement("input", {
        name: "codes",
        readOnly: true,
        value: codes.join(" "),
        onfocus: () => codeInput.select(),
      });
      const codeLabel = createElement("label", {}, "Without a printer, send this text in a message", codeInput);
      container.append(createElement("div", { className: "fields" }, printButton, codeLabel), page);
    },
  );
}

/** The sheet has the stock of the form's source, with each item's lots in the order of their expiry. @param {HTMLFormElement} form */
function createDispatchEditor(form) {
  const sheet = new QuantitySheet({
    headings: ["On hand", "Send"],
    describeDifference: (difference) => (difference > 0 ? "more than on hand" : ""),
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
    alert.textContent = await loadStock().catch((error) => `The stock is not available: ${describeFailure(error)}.`);
  };
  sourceInput.onchange = showStock;
  showStock();
  const readValues = () => {
    const lines = sheet.readQuantities().filter(({ quantity }) => quantity > 0);
    if (lines.length === 0) throw new InputError("no line has a quantity");
    return { lines: lines.map(({ item, lot, quantity }) => ({ item, lot, quantity })) };
  };
  return { elements: [alert, sheet.element], readValues };
}

/** @param {string[]} ownSites */
function createSendButton(ownSites) {
  return createWriteButton(
    "Send a waybill",
    {
      title: "Send a waybill",
      fields: [
        { ...SITE_FIELD, name: "from", label: "From site" },
        { name: "to", label: "To site", nameKind: "site" },
        { name: "waybill", label: "Waybill number", isOptional: true },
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
      createReceiveButton("Receive", ownSites, shipment),
      createButton("Waybill", () => openWaybill(shipment)),
      createCloseButton(shipment, row.waybill),
      createOperationButton("Return", cancellation, {
        fields: [NOTE_FIELD],
        findWarning: () => checkEarlyReceipts(listHandoffs(row)),
      }),
    ),
    ...replacementButtons,
    ...strayNames.map((receipt) =>
      createOperationButton(
        `Match with ${isolateName(receipt)}`,
        { type: "shipment.join", shipment, receipt },
        {
          title: `Match the receipt ${isolateName(receipt)} with waybill ${isolateName(row.waybill ?? shipment)}, which has ${describeLines(row.lines)}. This cannot be reversed.`,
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
      addDetail(waybill ?? shipment, waybill ? shipment : ""),
      addDetail(`${isolateName(from)} to ${isolateName(to)}`, describeDispatchAge(dispatchedOn)),
      createElement(
        "div",
        {},
        `${row.latest ? "" : "Received or returned: "}${describeLines(lines)} `,
        createRowBadge(row),
        strayNames.length + replacementButtons.length > 0 ? createWarning("may be received already") : "",
      ),
      row.latest ? createShipmentActions(row.latest, strayNames, replacementButtons, ownSites) : "",
    ];
    return { key: row.key, cells };
  });
  const receiptRows = [...receipts]
    .filter(([, [{ from, to }]]) => ["", from, to].includes(query.site))
    .map(([name, lines]) => ({
      key: name,
      cells: [name, `${isolateName(lines[0].from)} to ${isolateName(lines[0].to)}`, describeLines(lines)],
    }));
  const elements = [
    createActions(
      createSendButton(ownSites),
      createReceiveButton("Receive a waybill", ownSites),
      ...(query.site ? [query.site] : ownSites.slice(0, MAX_DELIVERY_BUTTON_COUNT)).map((site) =>
        createButton(`Deliveries of ${isolateName(site)}`, () => openDeliveries(site)),
      ),
    ),
    createTable(["Waybill", "Route", "In transit", ""], tableRows, "No shipment in transit matches."),
  ];
  if (receiptRows.length > 0) {
    elements.push(
      createElement("h2", {}, "Received, but not recorded as sent"),
      createElement(
        "p",
        {},
        "The sender's entry may not have arrived yet. If the sender has amended it, amend that line on the sender's stock card once more, to the same quantity.",
      ),
      createTable(["Waybill", "Route", "Expected"], receiptRows, ""),
    );
  }
  return { elements, next };
}
