// The page that lists orders with their remainders, at the site that orders and at its supplier.

/** @import {PageRenderer} from "./pages.js" */
/** @import {JoinedRow} from "./views.js" */
import { getAllItems, postDraft } from "./api.js";
import { createPrintout } from "./deliveries.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createName,
  createRowBadge,
  createTable,
} from "./dom.js";
import { NOTE_FIELD } from "./fields.js";
import { openListDialog } from "./history.js";
import { formatMessage, formatNumber, formatTime } from "./i18n.js";
import { listOwnSites } from "./names.js";
import { createApproveButton, createOrderButton, createShipButton } from "./order_forms.js";
import { isolateName } from "./text.js";
import { readBothViews } from "./views.js";
import { createOperationButton } from "./writes.js";

/**
 * @typedef {{item: string, ordered: number, approved: number, dispatched: number, remaining: number}} OrderedLine
 * @typedef {{site: string, order: string, from: string | null, state: string, created_at: string | null, lines: OrderedLine[]}} Order
 */

export const MIN_RULES_VERSION = 7;
/** The dialog of an order has its further lines. */
const MAX_LISTED_LINE_COUNT = 4;

/** @param {Order} order */
function openPickList({ site, order }) {
  return openListDialog(
    formatMessage("orders:pickList"),
    formatMessage("orders:notAvailable"),
    async (container, signal) => {
      const { html } = await postDraft("pick-list", "", { site, order });
      const { page, printButton } = createPrintout(html, signal);
      container.append(createElement("div", { className: "fields" }, printButton), page);
    },
  );
}

/** @param {Order} order */
function openOrderLines({ site, order, lines }) {
  const title = formatMessage("orders:linesTitle", { order: isolateName(order), site: isolateName(site) });
  const headings = ["common:item", "orders:ordered", "orders:approved", "orders:dispatched", "orders:remaining"];
  const rows = lines.map(({ item, ordered, approved, dispatched, remaining }) => ({
    key: item,
    cells: [createName(item), ...[ordered, approved, dispatched, remaining].map((quantity) => formatNumber(quantity))],
  }));
  return openListDialog(title, "", async (container) =>
    container.append(
      createTable(
        headings.map((key) => formatMessage(key)),
        rows,
        "",
      ),
    ),
  );
}

/** @param {Order} order */
function createLinesCell({ lines }) {
  const describeLine = (/** @type {OrderedLine} */ { item, ordered, approved, dispatched, remaining }) =>
    addDetail(
      formatMessage("orders:lineRemainder", { item: isolateName(item), remaining }),
      formatMessage("orders:lineFigures", { ordered, approved, dispatched }),
    );
  const sortedLines = [...lines].sort((first, second) => Math.sign(second.remaining) - Math.sign(first.remaining));
  const quantity = lines.length - MAX_LISTED_LINE_COUNT;
  return createElement(
    "div",
    {},
    ...sortedLines.slice(0, MAX_LISTED_LINE_COUNT).map(describeLine),
    quantity > 0 ? formatMessage("orders:furtherLines", { quantity }) : "",
  );
}

/** @param {Order} order */
function createNameCells({ site, order, from, created_at: createdAt }) {
  const names = { site: isolateName(site), supplier: from ? isolateName(from) : formatMessage("common:unknown") };
  return [addDetail(createName(order), createdAt ? formatTime(createdAt) : ""), formatMessage("orders:route", names)];
}

/** @param {Order} order */
function createLinesButton(order) {
  return createButton(formatMessage("orders:lines"), () => openOrderLines(order));
}

/** @param {Order} order @param {string[]} ownSites */
function createOrderActions(order, ownSites) {
  const { site, from } = order;
  // A device of the site that orders does not approve or ship for its supplier.
  const isSupplier = from !== null && (ownSites.includes(from) || !ownSites.includes(site));
  const supplierButtons = isSupplier
    ? [
        createApproveButton(order),
        createButton(formatMessage("orders:pickList"), () => openPickList(order)),
        createShipButton(order, from, ownSites),
      ]
    : [];
  const closure = { type: "order.close", site, order: order.order };
  const title = formatMessage("orders:closureTitle", { order: isolateName(order.order), site: isolateName(site) });
  const closeButton = createOperationButton(formatMessage("orders:close"), closure, { title, fields: [NOTE_FIELD] });
  return createElement(
    "div",
    {},
    isSupplier ? createActions(...supplierButtons) : "",
    createActions(createLinesButton(order), from === null ? "" : closeButton),
  );
}

function listHeadings() {
  const keys = ["orders:order", "orders:sites", "orders:stateHeading", "orders:remaining"];
  return [...keys.map((key) => formatMessage(key)), ""];
}

/** @param {string} site */
function openEndedOrders(site) {
  return openListDialog(
    formatMessage("orders:ended"),
    formatMessage("orders:notAvailable"),
    async (container, signal) => {
      /** @type {Order[]} */
      const orders = await getAllItems("/v1/orders", { site, open: "false" }, signal);
      orders.sort((first, second) => (second.created_at ?? "").localeCompare(first.created_at ?? ""));
      const rows = orders.map((order) => ({
        key: [order.site, order.order],
        cells: [
          ...createNameCells(order),
          formatMessage(`orders:state.${order.state}`),
          createLinesCell(order),
          createLinesButton(order),
        ],
      }));
      container.append(createTable(listHeadings(), rows, formatMessage("orders:noEndedOrder")));
    },
  );
}

/** @param {JoinedRow<Order>} row @param {string[]} ownSites */
function createOrderRow(row, ownSites) {
  const { key, value, latest } = row;
  const state = formatMessage(`orders:state.${latest?.state ?? "ended"}`);
  const cells = [
    ...createNameCells(value),
    createElement("div", {}, `${state} `, createRowBadge(row)),
    latest ? createLinesCell(latest) : "",
    latest ? createOrderActions(latest, ownSites) : "",
  ];
  return { key, cells };
}

/** @type {PageRenderer} */
export async function renderOrders({ site, after, limit }, status) {
  if ((status.rules_version ?? 0) < MIN_RULES_VERSION)
    return { elements: [createElement("p", {}, formatMessage("orders:oldRules"))], next: null };
  const getKey = (/** @type {Order} */ order) => [order.site, order.order];
  const [ownSites, { rows, next }] = await Promise.all([
    listOwnSites(status),
    readBothViews("/v1/orders", { site, after, limit, open: "true" }, getKey),
  ]);
  const elements = [
    createActions(
      createOrderButton(formatMessage("orders:create"), ownSites),
      createButton(formatMessage("orders:ended"), () => openEndedOrders(site)),
    ),
    createTable(
      listHeadings(),
      rows.map((row) => createOrderRow(row, ownSites)),
      formatMessage("orders:noOpenOrder"),
    ),
  ];
  return { elements, next };
}
