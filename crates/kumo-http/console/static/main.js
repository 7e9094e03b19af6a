// Polls the node's status, and redraws the selected page when the view changes.

/** @import {Status} from "./api.js" */
import { getJson, saveToken, saveTokenIfAccepted } from "./api.js";
import { recordStatus } from "./attempts.js";
import { renderCatalogue } from "./catalogue.js";
import { formatEarliestUtcDate, formatUtcDate } from "./clock.js";
import { renderConflicts } from "./conflicts.js";
import { createActions, createButton, createElement, getElement, readForm, setKey } from "./dom.js";
import { renderFleet } from "./fleet.js";
import { showPageFailure, showStatus, showStatusFailure } from "./header.js";
import { renderHistory } from "./history.js";
import { renderHome } from "./home.js";
import { applyLanguage, formatMessage, formatNumber } from "./i18n.js";
import { renderLots } from "./lots.js";
import { isKnownName, listOwnSites, refreshNames, suggestNames, trimName } from "./names.js";
import { renderNetwork } from "./network.js";
import { renderOrders } from "./orders.js";
import { renderHandoffs, renderLosses, renderRecounts, renderReservations, renderStock, renderTasks } from "./pages.js";
import { renderPeople } from "./people.js";
import { renderRecentWrites } from "./receipts.js";
import { patchChildren, redrawPage, suspendButtons } from "./redraw.js";
import { renderReport } from "./reports.js";
import { reportUnseenResults, reportUnsentWrites } from "./results.js";
import { renderShipments } from "./shipments.js";
import { getAccounts, refreshAccounts } from "./signin.js";
import { renderStocktake } from "./stocktake.js";
import { isolateName } from "./text.js";
import { setWriteListener, showAttempts } from "./writes.js";

const POLL_INTERVAL_MS = 1000;
/** The last status is withdrawn when the next response takes longer than this. */
const STALE_STATUS_TIMEOUT_MS = 2000;
const FLEET_REFRESH_INTERVAL_MS = 2500;
const NETWORK_REFRESH_INTERVAL_MS = 15_000;
/** A report searches history, so it does not follow every entry. */
const REPORT_REFRESH_INTERVAL_MS = 10_000;
const PAGE_ROW_COUNT = 50;
/** The first is the default. */
const PAGES = [
  { name: "home", label: formatMessage("home:home"), render: renderHome, searchLabel: null },
  {
    name: "stock",
    label: formatMessage("shell:stock"),
    render: renderStock,
    searchLabel: formatMessage("common:item"),
  },
  {
    name: "waybills",
    label: formatMessage("shell:waybills"),
    render: renderShipments,
    searchLabel: formatMessage("shell:itemOrWaybill"),
  },
  { name: "orders", label: formatMessage("orders:title"), render: renderOrders, searchLabel: null },
  { name: "stocktake", label: formatMessage("shell:stocktake"), render: renderStocktake, searchLabel: null },
  { name: "lots", label: formatMessage("shell:lots"), render: renderLots, searchLabel: formatMessage("common:item") },
  {
    name: "reservations",
    label: formatMessage("shell:reservations"),
    render: renderReservations,
    searchLabel: formatMessage("shell:itemOrHolder"),
  },
  {
    name: "handoffs",
    label: formatMessage("shell:handoffs"),
    render: renderHandoffs,
    searchLabel: formatMessage("shell:itemOrWaybill"),
  },
  {
    name: "tasks",
    label: formatMessage("shell:tasks"),
    render: renderTasks,
    searchLabel: formatMessage("shell:titleOrOwner"),
  },
  {
    name: "conflicts",
    label: formatMessage("shell:conflicts"),
    render: renderConflicts,
    searchLabel: formatMessage("shell:itemTitleOrDevice"),
    showsAllSites: true,
  },
  {
    name: "recounts",
    label: formatMessage("shell:recounts"),
    render: renderRecounts,
    searchLabel: formatMessage("common:item"),
  },
  {
    name: "losses",
    label: formatMessage("shell:losses"),
    render: renderLosses,
    searchLabel: formatMessage("common:item"),
    showsAllSites: true,
  },
  {
    name: "network",
    label: formatMessage("network:tab"),
    render: renderNetwork,
    searchLabel: formatMessage("common:item"),
    showsAllSites: true,
    refreshIntervalMs: NETWORK_REFRESH_INTERVAL_MS,
  },
  { name: "reports", label: formatMessage("shell:reports"), render: renderReport, searchLabel: null },
  {
    name: "catalogue",
    label: formatMessage("shell:catalogue"),
    render: renderCatalogue,
    searchLabel: formatMessage("common:item"),
    hidesSite: true,
  },
  {
    name: "history",
    label: formatMessage("shell:history"),
    render: renderHistory,
    searchLabel: formatMessage("common:device"),
    hidesSite: true,
  },
  {
    name: "fleet",
    label: formatMessage("shell:fleet"),
    render: renderFleet,
    refreshIntervalMs: FLEET_REFRESH_INTERVAL_MS,
    searchLabel: formatMessage("shell:nameOrRole"),
    showsAllSites: true,
  },
  { name: "people", label: formatMessage("shell:people"), render: renderPeople, searchLabel: null, hidesSite: true },
];

/** The `after` cursors of the list's pages, from the second one to the selected one. @type {string[]} */
let cursors = [];
/** The last response to the status request, or null if it failed. @type {Status | null} */
let status = null;
/** Identify what the page shows, so that an unchanged one is not fetched again. */
let rendered = { selection: "", viewVersion: "", time: 0 };
/** A retry changes the recent writes without changing the view. */
let writeCount = 0;
/** The device's own site, or "" if it has none. It is undefined until the node has answered. @type {string | undefined} */
let ownSite;
/** Until the user selects a site, each page has its default. */
let isSiteSelected = false;
/** The token of a link, until the node has accepted or refused it. @type {string | null} */
let linkToken = null;

/**
 * Returns a function that runs `task` one call at a time, so that an old response never replaces a
 * newer one. Calls that wait are merged into one.
 *
 * @param {() => Promise<void>} task
 */
function serializeCalls(task) {
  let lastRun = Promise.resolve();
  let isQueued = false;
  return () => {
    if (isQueued) return lastRun;
    isQueued = true;
    lastRun = lastRun.then(() => {
      isQueued = false;
      return task();
    });
    return lastRun;
  };
}

/** @param {string} name */
function getFilterInput(name) {
  return /** @type {HTMLInputElement} */ (getElement("filter").querySelector(`[name=${name}]`));
}

function getSelection() {
  const page = PAGES.find(({ name }) => location.hash === `#${name}`) ?? PAGES[0];
  const { site, item, ...period } = readForm(getElement("filter"));
  const query = { site: trimName("site", site), search: item, after: cursors.at(-1) ?? "", limit: PAGE_ROW_COUNT };
  return { page, query, selection: JSON.stringify([page.name, query, period]) };
}

/** @param {string[]} selectedCursors */
function selectRows(selectedCursors) {
  cursors = selectedCursors;
  return refreshPage();
}

/** @param {string} label @param {string[]} selectedCursors */
function createPagingButton(label, selectedCursors) {
  return createButton(label, () =>
    suspendButtons(
      getElement("page"),
      selectRows(selectedCursors).then(() => scrollTo(0, 0)),
    ),
  );
}

/** The buttons for adjacent pages, and for sites that are similar to an unknown one. @param {string} site @param {string | null} next */
function createListNavigation(site, next) {
  const createSiteButton = (/** @type {string} */ name) =>
    createButton(formatMessage("shell:showSite", { name: isolateName(name) }), () => {
      getFilterInput("site").value = name;
      isSiteSelected = true;
      suspendButtons(getElement("page"), selectRows([]));
    });
  const actions = createActions(
    cursors.length > 0 ? createPagingButton(formatMessage("shell:previousPage"), cursors.slice(0, -1)) : "",
    next === null ? "" : createPagingButton(formatMessage("shell:nextPage"), [...cursors, next]),
    ...(isKnownName("site", site) ? [] : suggestNames("site", site).map(createSiteButton)),
  );
  return setKey(actions, "navigation");
}

/** Returns the suffix of a tab's label for the list `path`. @param {string} path */
async function describeRowCount(path, query = {}) {
  const { items, next } = await getJson(path, { ...query, limit: 99 });
  return items.length > 0 ? ` (${formatNumber(items.length)}${next ? "+" : ""})` : "";
}

/** @param {string} selectedName */
async function renderTabs(selectedName) {
  /** @type {Record<string, string>} */
  const counts = {
    conflicts: await describeRowCount("/v1/conflicts"),
    recounts: await describeRowCount("/v1/stock", { needs_recount: "true" }),
  };
  // The home screen links to the other pages, and to those with work that waits.
  const tabs =
    selectedName === "home"
      ? [
          PAGES[0],
          { name: "stock", label: formatMessage("home:allPages") },
          ...PAGES.filter(({ name }) => counts[name]),
        ]
      : PAGES;
  return tabs.map(({ name, label }) =>
    createElement(
      "a",
      { href: `#${name}`, ariaCurrent: name === selectedName ? "page" : null },
      label + (counts[name] ?? ""),
    ),
  );
}

/** The device's own site counts only if it has stock or is in the catalogue. @param {Status} firstStatus */
async function loadOwnSite(firstStatus) {
  const [sites] = await Promise.all([listOwnSites(firstStatus), refreshNames("site")]);
  ownSite = sites.find((site) => isKnownName("site", site)) ?? "";
}

const refreshPage = serializeCalls(async () => {
  if (status?.state === "ready" && ownSite === undefined) await loadOwnSite(status).catch(showPageFailure);
  if (status?.state !== "ready") return;
  if (!isSiteSelected) getFilterInput("site").value = getSelection().page.showsAllSites ? "" : (ownSite ?? "");
  const { page, query, selection } = getSelection();
  // A reorder can change rows without changing either length.
  const viewVersion = JSON.stringify([
    status.length,
    status.confirmed_length,
    status.entries_applied,
    status.decided_entry_count,
    status.reported_holds,
    status.roles,
    status.quorum,
    getAccounts(),
    writeCount,
    formatEarliestUtcDate(),
    formatUtcDate(),
  ]);
  // Contacts change independently of the view.
  const isCurrent =
    page.refreshIntervalMs !== undefined
      ? performance.now() < rendered.time + page.refreshIntervalMs
      : viewVersion === rendered.viewVersion ||
        (page.name === "reports" && performance.now() < rendered.time + REPORT_REFRESH_INTERVAL_MS);
  if (selection === rendered.selection && isCurrent) return;
  try {
    const [{ elements, next }, writes, tabs] = await Promise.all([
      page.render(query, status),
      renderRecentWrites(),
      renderTabs(page.name),
      viewVersion === rendered.viewVersion || refreshNames("site"),
    ]);
    const updatePage = () => {
      if (selection !== getSelection().selection) return;
      showPageFailure(null);
      const hasPeriod = page.name === "reports";
      const visibility = {
        site: !page.hidesSite,
        item: page.searchLabel !== null,
        first_day: hasPeriod,
        last_day: hasPeriod,
        days: page.name === "network",
        lead_days: page.name === "network",
      };
      for (const [name, isVisible] of Object.entries(visibility))
        getFilterInput(name).parentElement?.toggleAttribute("hidden", !isVisible);
      getFilterInput("item").placeholder =
        page.name === "history" ? formatMessage("shell:allDevices") : formatMessage("shell:partName");
      getElement("search-label").textContent = page.searchLabel;
      patchChildren(getElement("tabs"), tabs);
      patchChildren(getElement("page"), [...elements, createListNavigation(page.hidesSite ? "" : query.site, next)]);
      patchChildren(getElement("writes"), writes);
      rendered = { selection, viewVersion, time: performance.now() };
    };
    await redrawPage(updatePage, selection !== rendered.selection);
  } catch (error) {
    rendered.viewVersion = "";
    await redrawPage(() => showPageFailure(error));
  }
});

const refreshStatus = serializeCalls(async () => {
  const requestedAt = Date.now();
  const staleTimer = setTimeout(() => redrawPage(() => showStatusFailure(null)), STALE_STATUS_TIMEOUT_MS);
  try {
    /** @type {[Status, unknown]} */
    const [response] = await adoptLinkToken()
      .then(() => Promise.all([getJson("/v1/status"), refreshAccounts()]))
      .finally(() => clearTimeout(staleTimer));
    status = response;
    if (recordStatus(response, requestedAt)) showAttempts();
    await redrawPage(() => showStatus(response));
  } catch (error) {
    status = null;
    await redrawPage(() => showStatusFailure(error));
  }
});

function refreshAll() {
  return refreshStatus().then(refreshPage);
}

/** Takes the token from a `kumo console` link, and removes it from the address bar. */
function consumeLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  linkToken = token;
  history.replaceState(null, "", location.pathname);
}

/** A link from the browser's history may have ended, and must not replace a valid token. */
async function adoptLinkToken() {
  const token = linkToken;
  if (token === null) return;
  await saveTokenIfAccepted(token);
  if (linkToken === token) linkToken = null;
}

/** Does not wait for the page, so that a slow list never delays the status. */
async function pollStatus() {
  await refreshStatus();
  refreshPage();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

applyLanguage(/** @type {HTMLSelectElement} */ (getElement("language")));
getFilterInput("site").placeholder = formatMessage("shell:allSites");
getElement("login").onsubmit = (event) => {
  event.preventDefault();
  saveToken(readForm(getElement("login")).token);
  refreshAll();
};
getElement("filter").onsubmit = (event) => event.preventDefault();
getElement("filter").oninput = ({ target }) => {
  isSiteSelected ||= target === getFilterInput("site");
  selectRows([]);
};
window.addEventListener("hashchange", () => {
  consumeLinkToken();
  // A search from another page would make this one look empty.
  getFilterInput("item").value = "";
  cursors = [];
  refreshAll();
});
for (const type of ["focus", "pageshow", "storage"]) window.addEventListener(type, showAttempts);
setWriteListener(async () => {
  writeCount++;
  await refreshAll();
  return status?.state === "ready" && rendered.viewVersion !== "";
});
reportUnsentWrites();
reportUnseenResults();
consumeLinkToken();
pollStatus();
