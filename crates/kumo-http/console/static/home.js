// A clerk's home screen: the four daily jobs.

/** @import {Shipment} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { getJson } from "./api.js";
import { describeDispatchAge } from "./deliveries.js";
import { addDetail, createActions, createButton, createElement, createName, createTable } from "./dom.js";
import { renderEqualParts } from "./equal_parts.js";
import { openListDialog } from "./history.js";
import { formatMessage } from "./i18n.js";
import { isKnownName, listOwnSites } from "./names.js";
import { createOrderButton } from "./order_forms.js";
import { MIN_RULES_VERSION as MIN_ORDER_RULES_VERSION } from "./orders.js";
import { createIssueButton, createReceiveStockButton } from "./pages.js";
import { createReceiveButton } from "./receiving.js";
import { canAdminister } from "./signin.js";
import { openSheet } from "./stocktake.js";
import { describeLines, describeRoute } from "./text.js";

/** The Waybills page has any further ones. */
const MAX_SHIPMENT_COUNT = 200;

/** Makes `element` the large button of a job. @param {"issue" | "receive" | "count" | "order"} job @param {HTMLElement} element */
function createTile(job, element) {
  const label = formatMessage(`home:job.${job}`);
  element.replaceChildren(
    createElement("strong", {}, label),
    createElement("small", {}, formatMessage(`home:hint.${job}`)),
  );
  return Object.assign(element, { className: `job ${job}`, ariaLabel: label });
}

/** Offers a scan, the shipments that are in transit to `site`, and goods without a waybill. @param {string} site @param {string[]} ownSites @param {boolean} isAdmin */
function openReceiving(site, ownSites, isAdmin) {
  return openListDialog(
    formatMessage("home:job.receive"),
    formatMessage("home:shipmentsUnavailable"),
    async (container, signal) => {
      // Each button opens its own dialog.
      container.onclick = ({ target }) => target instanceof HTMLButtonElement && container.closest("dialog")?.close();
      const buttons = [
        createReceiveButton(formatMessage("home:scanWaybill"), ownSites),
        createReceiveStockButton(isAdmin, formatMessage("home:receiveWithoutWaybill"), ""),
      ];
      container.append(createElement("div", { className: "actions large" }, ...buttons));
      /** @type {Shipment[]} */
      const shipments = (await getJson("/v1/shipments", { site, limit: MAX_SHIPMENT_COUNT }, signal)).items;
      const rows = shipments
        .filter(({ to }) => site === "" || to === site)
        .map(({ shipment, waybill, from, to, lines, dispatched_on: dispatchedOn }) => ({
          key: [shipment, from, to],
          cells: [
            createName(waybill ?? shipment),
            addDetail(describeRoute(from, to), describeDispatchAge(dispatchedOn)),
            describeLines(lines),
            createActions(createReceiveButton(formatMessage("waybills:receive"), ownSites, shipment)),
          ],
        }));
      const headings = [
        formatMessage("common:waybill"),
        formatMessage("waybills:route"),
        formatMessage("common:inTransit"),
        "",
      ];
      container.append(createTable(headings, rows, formatMessage("home:noShipment")));
    },
  );
}

/** @type {PageRenderer} */
export async function renderHome({ site }, status) {
  const ownSites = await listOwnSites(status);
  const tiles = [
    createTile("issue", createIssueButton(ownSites)),
    createTile(
      "receive",
      createButton("receive", () => openReceiving(site, ownSites, canAdminister(status))),
    ),
    // The Stocktake page asks for a site.
    createTile(
      "count",
      isKnownName("site", site)
        ? createButton("count", () => openSheet(site))
        : createElement("a", { href: "#stocktake" }),
    ),
    // The Orders page explains earlier rules.
    createTile(
      "order",
      (status.rules_version ?? 0) >= MIN_ORDER_RULES_VERSION
        ? createOrderButton("order", ownSites)
        : createElement("a", { href: "#orders" }),
    ),
  ];
  return {
    elements: [createElement("div", { className: "jobs" }, ...tiles), ...(await renderEqualParts(site))],
    next: null,
  };
}
