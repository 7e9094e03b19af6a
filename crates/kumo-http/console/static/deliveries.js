// Closes a shipment as short, and lists and prints the shipments that have arrived.

/** @import {Operation, Shipment} from "./api.js" */
import { getJson, postDraft } from "./api.js";
import { printPage } from "./app.js";
import { getNodeTime } from "./clock.js";
import { addDetail, createButton, createElement, createName, createTable, createWarning, getElement } from "./dom.js";
import { InputError, NOTE_FIELD } from "./fields.js";
import { openListDialog } from "./history.js";
import { formatMessage, locale, translateElements } from "./i18n.js";
import {
  describeAge,
  describeFailure,
  describeFirstOf,
  describeItem,
  describeLines,
  describeOperation,
  describeOperator,
  describeRoute,
  describeTime,
  isolateName,
} from "./text.js";
import { createWriteButton } from "./writes.js";

/**
 * @typedef {{time: string, writer: string, operator: string | null, kind: string}} DeliveryEntry
 * @typedef {{item: string, lot: string, sent: number | null, received: number, returned: number, lost: number, in_transit: number}} DeliveryLine
 * @typedef {Omit<Shipment, "lines"> & {dispatches: DeliveryEntry[], receipts: DeliveryEntry[], lines: DeliveryLine[], has_both_ends: boolean}} Delivery
 * @typedef {{name: string, seconds_since_contact: number | null}} Writer
 */

const MAX_NAMED_WRITER_COUNT = 10;
const DAY_MS = 86_400_000;
const PAGE_LIMIT = 50;

/** Returns the body of the node's page `html`, and a button that prints it. @param {string} html @param {AbortSignal} signal That of its dialog. */
export function createPrintout(html, signal) {
  // The node has escaped every name. The policy forbids the page's inline style, so only its body is parsed.
  const [page] = new DOMParser().parseFromString(html.slice(html.indexOf("<body")), "text/html").body.children;
  translateElements(page);
  const printContent = () => {
    getElement("printout").replaceChildren(page.cloneNode(true));
    printPage();
  };
  signal.addEventListener("abort", () => getElement("printout").replaceChildren());
  return { page, printButton: createButton(formatMessage("common:print"), printContent, "primary") };
}

/** @param {string} [dispatchedOn] */
export function describeDispatchAge(dispatchedOn) {
  if (!dispatchedOn) return "";
  const dayCount = Math.floor((getNodeTime() - Date.parse(dispatchedOn)) / DAY_MS);
  return formatMessage("waybills:sentAge", {
    age: new Intl.RelativeTimeFormat(locale, { numeric: "auto" }).format(-Math.max(dayCount, 0), "day"),
  });
}

/** @param {Writer[]} writers */
function describeUnseenParts(writers) {
  const names = writers
    .slice(0, MAX_NAMED_WRITER_COUNT)
    .map(
      ({ name, seconds_since_contact: seconds }) =>
        `${isolateName(name)} (${seconds === null ? formatMessage("waybills:noContact") : formatMessage("waybills:lastContactAge", { age: describeAge(seconds) })})`,
    );
  return formatMessage("waybills:theseDevicesMayHaveReceivedParts", { names: describeFirstOf(names, writers.length) });
}

/** @param {string} shipment @param {{item: string, lot: string}} [goods] */
function createClosureEditor(shipment, goods) {
  const status = createElement("div", { role: "status" }, formatMessage("common:reading"));
  /** @type {Operation | undefined} */
  let closure;
  const showDraft = (/** @type {{operation: Operation, unsynchronized_writers: Writer[]}} */ draft) => {
    const { operation, unsynchronized_writers: writers } = draft;
    /** @type {{item: string, lot: string, expected: number}[]} */
    const lines = operation.lines.filter(
      (/** @type {any} */ { item, lot }) => !goods || (item === goods.item && lot === goods.lot),
    );
    if (lines.length === 0) throw new InputError(formatMessage("waybills:theseGoodsAreNoLongerInTransit"));
    closure = { ...operation, lines };
    const loss = describeLines(lines.map((line) => ({ ...line, quantity: line.expected })));
    const advice = operation.closes
      ? formatMessage("waybills:suchPartStillCountsWhenItMerges")
      : formatMessage("waybills:connectThemFirst");
    status.replaceChildren(
      createElement("p", {}, formatMessage("waybills:lossWillCountAsLost", { loss })),
      writers.length > 0 ? createElement("p", {}, `${describeUnseenParts(writers)} ${advice}`) : "",
    );
  };
  postDraft("closure", shipment)
    .then(showDraft)
    .catch((error) =>
      status.replaceChildren(
        createElement("span", { role: "alert" }, formatMessage("common:notRead", { cause: describeFailure(error) })),
      ),
    );
  const readValues = () => {
    if (!closure) throw new InputError(formatMessage("waybills:shipmentHasNotBeenRead"));
    return closure;
  };
  return { elements: [status], readValues };
}

/** @param {string} shipment @param {string} [waybill] @param {{item: string, lot: string}} [goods] With it, only that line is closed. */
export function createCloseButton(shipment, waybill, goods) {
  return createWriteButton(formatMessage("common:closeAsShort"), {
    title: formatMessage("waybills:closeWaybillAsShort", { waybill: isolateName(waybill ?? shipment) }),
    fields: [NOTE_FIELD],
    createEditor: () => createClosureEditor(shipment, goods),
    buildRequest: (body) => ({
      path: "/v1/operations",
      body,
      description: describeOperation(/** @type {Operation} */ (body)),
    }),
  });
}

/** @param {string} site @param {string} shipment */
function openDeliveryNote(site, shipment) {
  return openListDialog(
    formatMessage("waybills:deliveryNote"),
    formatMessage("waybills:deliveryNoteIsNotAvailable"),
    async (container, signal) => {
      const { html } = await getJson("/v1/delivery-note", { site, shipment }, signal);
      const { page, printButton } = createPrintout(html, signal);
      container.append(createElement("div", { className: "fields" }, printButton), page);
    },
  );
}

/** @param {DeliveryEntry} entry */
function describeAuthor({ writer, operator, kind }) {
  const name = operator ? describeOperator(operator) : isolateName(writer);
  if (kind === "closure") return formatMessage("waybills:closedAsShortByName", { name });
  return kind === "return" ? formatMessage("waybills:takenBackByName", { name }) : name;
}

/** @param {DeliveryEntry[]} entries */
function describeEntries(entries) {
  return createElement(
    "div",
    {},
    ...entries.map((entry) => addDetail(describeTime(entry.time), describeAuthor(entry))),
  );
}

/** @param {DeliveryLine} line */
function listDifferences(line) {
  const excess = line.received - (line.sent ?? line.received);
  return Object.entries({ lost: line.lost, excess, returned: line.returned, inTransit: line.in_transit })
    .filter(([, quantity]) => quantity > 0)
    .map(([kind, quantity]) =>
      createElement(
        "div",
        {},
        createWarning(formatMessage(`waybills:difference.${kind}`, { quantity })),
        ` ${describeItem(line)}`,
      ),
    );
}

/** @param {string} site @param {Delivery} delivery */
function createDeliveryRow(site, { shipment, waybill, from, to, dispatches, receipts, lines }) {
  const goods = describeLines(lines.map((line) => ({ ...line, quantity: line.received })));
  const cells = [
    addDetail(createName(waybill ?? shipment), describeRoute(from, to)),
    describeEntries(dispatches),
    describeEntries(receipts),
    createElement("div", {}, goods, ...lines.flatMap(listDifferences)),
    createButton(formatMessage("waybills:deliveryNote"), () => openDeliveryNote(site, shipment)),
  ];
  return { key: [shipment, from, to], cells };
}

/** Lists the shipments from and to `site`, from the last one that changed. @param {string} site */
export function openDeliveries(site) {
  return openListDialog(
    formatMessage("waybills:deliveriesFromAndToSite", { site: isolateName(site) }),
    formatMessage("waybills:deliveriesAreNotAvailable"),
    async (container, signal) => {
      /** @type {Delivery[]} */
      const deliveries = [];
      const showPage = async (after = "") => {
        const { items, next } = await getJson("/v1/deliveries", { site, after, limit: PAGE_LIMIT }, signal);
        deliveries.push(...items);
        const showNextPage = () => {
          moreButton.remove();
          return showPage(next).catch((error) =>
            container.append(
              createElement("p", { role: "alert" }, formatMessage("common:notRead", { cause: describeFailure(error) })),
              moreButton,
            ),
          );
        };
        const moreButton = createButton(formatMessage("waybills:showEarlierOnes"), showNextPage);
        container.replaceChildren(
          deliveries.every((delivery) => delivery.has_both_ends)
            ? ""
            : createElement("p", {}, formatMessage("waybills:noHubAnswered")),
          createTable(
            [
              formatMessage("common:waybill"),
              formatMessage("waybills:sent"),
              formatMessage("waybills:received"),
              formatMessage("common:arrived"),
              "",
            ],
            deliveries.map((delivery) => createDeliveryRow(site, delivery)),
            formatMessage("waybills:noShipmentHasLeftOrReached"),
          ),
          next ? moreButton : "",
        );
      };
      await showPage();
    },
  );
}
