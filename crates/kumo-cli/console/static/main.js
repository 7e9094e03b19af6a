// Polls the node's status, and redraws the selected page when the view changes.

/** @import {Status} from "./api.js" */
import { ApiError, getJson, saveToken } from "./api.js";
import { renderConflicts } from "./conflicts.js";
import { createActions, createButton, createElement, getElement, readForm } from "./dom.js";
import { renderHandoffs, renderReservations, renderStock, renderTasks } from "./pages.js";
import { describeAge } from "./text.js";
import { renderRecentWrites, WRITE_EVENT } from "./writes.js";

const POLL_INTERVAL_MS = 1000;
const PAGE_ROW_COUNT = 50;
const PAGES = [
  { name: "stock", label: "Stock", render: renderStock, hasItemFilter: true },
  { name: "reservations", label: "Reservations", render: renderReservations, hasItemFilter: true },
  { name: "handoffs", label: "Handoffs", render: renderHandoffs, hasItemFilter: true },
  { name: "tasks", label: "Tasks", render: renderTasks, hasItemFilter: false },
  { name: "conflicts", label: "Conflicts", render: renderConflicts, hasItemFilter: false },
];

let rowLimit = PAGE_ROW_COUNT;
/** Identifies what the page shows, so that an unchanged one is not fetched again. */
let renderedVersion = "";
/** Refreshes run one at a time, so that an old response never replaces a newer one. */
let lastRefresh = Promise.resolve();

/** Keeps the elements if nothing changed, so that a redraw does not swallow a tap. @param {string} id @param {Node[]} elements */
function updateChildren(id, elements) {
  const parent = getElement(id);
  const isUnchanged =
    elements.length === parent.childNodes.length &&
    elements.every((element, index) => element.isEqualNode(parent.childNodes.item(index)));
  if (!isUnchanged) parent.replaceChildren(...elements);
}

/** @param {string} text */
function showNotice(text) {
  Object.assign(getElement("notice"), { textContent: text, hidden: text === "" });
}

/** @param {Status} status */
function showStatus(status) {
  const seconds = status.seconds_since_hub_contact;
  const contact = seconds === null ? "No hub reached since start" : `Last reached a hub ${describeAge(seconds)}`;
  const count = status.own_unconfirmed_count;
  getElement("node-name").textContent = status.name;
  getElement("connection").textContent =
    `${contact} · ${count.toLocaleString()} unconfirmed ${count === 1 ? "write" : "writes"} of this device`;
  const catchUpText = status.state === "ready" ? "" : "This device is catching up, and shows figures once it has.";
  const waitText =
    status.confirmation_wait &&
    `Writes are saved here, and their confirmation is waiting: ${status.confirmation_wait}.`;
  showNotice([catchUpText, waitText, ...status.problems].filter(Boolean).join(" "));
}

/** @param {Status} status */
async function showPage(status) {
  const page = PAGES.find(({ name }) => location.hash === `#${name}`) ?? PAGES[0];
  const { site, item } = readForm(getElement("filter"));
  const version = JSON.stringify([page.name, site, item, rowLimit, status.length, status.confirmed_length]);
  if (version === renderedVersion) return;
  const [{ elements, hasMore }, writes, conflicts, sites] = await Promise.all([
    page.render({ site, item, limit: rowLimit, status }),
    renderRecentWrites(),
    getJson("/v1/conflicts", { limit: 99 }),
    getJson("/v1/sites"),
  ]);
  const conflictCount = conflicts.items.length > 0 ? ` (${conflicts.items.length}${conflicts.next ? "+" : ""})` : "";
  const createTab = (/** @type {typeof page} */ { name, label }) =>
    createElement(
      "a",
      { href: `#${name}`, ariaCurrent: name === page.name ? "page" : null },
      label,
      name === "conflicts" ? conflictCount : "",
    );
  const moreButton = createButton("Show more", () => selectRows(rowLimit * 4));
  updateChildren("tabs", PAGES.map(createTab));
  updateChildren(
    "sites",
    sites.items.map((/** @type {{site: string}} */ { site }) => createElement("option", { value: site })),
  );
  updateChildren("page", hasMore ? [...elements, createActions(moreButton)] : elements);
  updateChildren("writes", writes);
  getElement("item-filter").style.visibility = page.hasItemFilter ? "visible" : "hidden";
  renderedVersion = version;
}

async function refreshOnce() {
  try {
    /** @type {Status} */
    const status = await getJson("/v1/status");
    getElement("login").hidden = true;
    getElement("workspace").hidden = status.state !== "ready";
    showStatus(status);
    if (status.state === "ready") await showPage(status);
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) {
      getElement("login").hidden = false;
      getElement("workspace").hidden = true;
      showNotice("Enter this node's API token.");
    } else {
      showNotice(
        error instanceof ApiError ? error.message : "The kumo node does not answer. The figures may be out of date.",
      );
    }
  }
}

function refreshPage() {
  lastRefresh = lastRefresh.then(refreshOnce);
  return lastRefresh;
}

/** @param {number} limit */
function selectRows(limit) {
  rowLimit = limit;
  refreshPage();
}

/** Takes the token from a `kumo console` link, and removes it from the address bar. */
function consumeLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  saveToken(token);
  history.replaceState(null, "", location.pathname);
}

async function pollStatus() {
  await refreshPage();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  saveToken(readForm(getElement("login")).token);
  refreshPage();
};
getElement("filter").onsubmit = (event) => event.preventDefault();
getElement("filter").oninput = () => selectRows(PAGE_ROW_COUNT);
window.addEventListener("hashchange", () => {
  consumeLinkToken();
  selectRows(PAGE_ROW_COUNT);
});
window.addEventListener(WRITE_EVENT, refreshPage);
consumeLinkToken();
pollStatus();
