// The network page: what runs out and what expires unused at all sites. The node computes every figure.

/** @import {Child} from "./dom.js" */
import { downloadFile, getJson } from "./api.js";
import {
  addDetail,
  createButton,
  createElement,
  createName,
  createTable,
  createWarning,
  getElement,
  readForm,
  setKey,
} from "./dom.js";
import { showPageFailure } from "./header.js";
import { formatDate, formatMessage, formatNumber, locale } from "./i18n.js";
import { describeAge, describeProduct, isolateName } from "./text.js";
import { createTiles } from "./tiles.js";

const LIST_ROW_COUNT = 15;
const MAX_LIST_LENGTH = 10_000;
const DAY_MS = 86_400_000;
/** The shades of the chart, besides that of an empty cell. */
const SHADE_COUNT = 4;
const shortDateFormat = new Intl.DateTimeFormat(locale, {
  day: "numeric",
  month: "short",
  calendar: "gregory",
  timeZone: "UTC",
});

/** @param {any} site */
function hasCurrentFigures(site) {
  return site.writer_count > 0 && site.silent_writer_count === 0 && site.missing_entry_count === 0;
}

/** Says how old the figures of `site` are. @param {any} site @returns {Child} */
function describeFigures(site) {
  if (hasCurrentFigures(site)) return formatMessage("network:current");
  const { seconds_since_contact: seconds, silent_writer_count: silentCount, writer_count: writerCount } = site;
  if (seconds === null) {
    const time = site.last_movement_at;
    return time
      ? formatMessage("network:lastMovement", { time: formatDate(time.slice(0, 10)) })
      : formatMessage("network:noMovement");
  }
  if (silentCount === writerCount)
    return createWarning(formatMessage("network:lastContact", { age: describeAge(seconds) }));
  if (silentCount > 0) return formatMessage("network:silentWriters", { silentCount, writerCount });
  return formatMessage("network:missingEntries", { entryCount: site.missing_entry_count });
}

/** @param {string} site */
function selectSite(site) {
  const input = /** @type {HTMLInputElement} */ (getElement("filter").querySelector("[name=site]"));
  input.value = site;
  input.dispatchEvent(new Event("input", { bubbles: true }));
}

/** A heat map of the number of items that run out, by site and week. @param {any} forecast */
function createChart({ sites, today }) {
  const listCounts = (/** @type {any} */ site) => [site.already_out_count, ...site.weekly_counts];
  const maxCount = sites
    .flatMap(listCounts)
    .reduce((/** @type {number} */ x, /** @type {number} */ y) => Math.max(x, y), 1);
  const createCount = (/** @type {number} */ count) => {
    const className = `shade-${Math.ceil((SHADE_COUNT * count) / maxCount)}`;
    return createElement("td", { className }, count > 0 ? formatNumber(count) : "");
  };
  const weeks = sites[0].weekly_counts.map((/** @type {number} */ _, /** @type {number} */ index) =>
    formatMessage("network:weekFrom", { date: shortDateFormat.format(Date.parse(today) + 7 * index * DAY_MS) }),
  );
  const headings = [
    formatMessage("common:site"),
    formatMessage("network:outNow"),
    ...weeks,
    formatMessage("network:figures"),
  ];
  const createRow = (/** @type {any} */ site) => {
    const button = createButton(isolateName(site.name ?? site.site), () => selectSite(site.site));
    const cells = [
      createElement("th", { scope: "row" }, button),
      ...listCounts(site).map(createCount),
      createElement("td", {}, describeFigures(site)),
    ];
    return setKey(createElement("tr", {}, ...cells), site.site);
  };
  const headingRow = createElement("tr", {}, ...headings.map((text) => createElement("th", { scope: "col" }, text)));
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, headingRow),
    createElement("tbody", {}, ...sites.map(createRow)),
  );
  return createElement("div", { className: "heat-map", tabIndex: 0 }, table);
}

/** @param {any} line */
function describeItem({ item, name, unit }) {
  return addDetail(createName(item), describeProduct({ item, name, unit }));
}

/** @param {string} date */
function createDate(date) {
  return createElement("time", { dateTime: date }, formatDate(date));
}

/** @param {any} line */
function describeStockOut(line) {
  const date = line.days_left === 0 ? createWarning(formatMessage("network:today")) : createDate(line.runs_out_on);
  const describeExclusion = (/** @type {"overdue" | "unfilled" | "committed"} */ field) =>
    line[field] > 0 ? formatMessage(`network:excluded.${field}`, { quantity: line[field] }) : "";
  return [
    describeItem(line),
    date,
    formatNumber(line.shortage),
    formatNumber(line.daily_issues, { maximumSignificantDigits: 3 }),
    addDetail(formatNumber(line.usable), describeExclusion("committed")),
    addDetail(formatNumber(line.in_transit), describeExclusion("overdue")),
    addDetail(formatNumber(line.on_order), describeExclusion("unfilled")),
  ];
}

/** @param {any} line @param {(site: string) => Child} describeSite */
function describeExpiringLot(line, describeSite) {
  const source = line.source === "stock" ? "" : formatMessage(`network:source.${line.source}`);
  return [
    describeItem(line),
    addDetail(createName(line.lot), source),
    createDate(line.expires_on),
    formatMessage("network:unusedOf", { unused: line.unused, quantity: line.quantity }),
    line.recipient === null
      ? formatMessage("network:noRecipient")
      : addDetail(
          describeSite(line.recipient),
          formatMessage("network:couldUse", { quantity: line.recipient_quantity }),
        ),
  ];
}

/** @param {any} line @param {(site: string) => Child} describeSite */
function describeOverdueShipment(line, describeSite) {
  return [
    describeSite(line.from),
    addDetail(createName(line.waybill ?? line.shipment), line.waybill ? isolateName(line.shipment) : ""),
    createDate(line.dispatched_on),
    formatNumber(line.days_overdue),
    formatNumber(line.item_count),
  ];
}

/** Each list's rows start with a site. */
const LISTS = [
  {
    name: "stock_outs",
    countField: "stock_out_count",
    columns: ["site", "item", "runsOut", "shortage", "dailyIssues", "usable", "inTransit", "onOrder"],
    describeLine: describeStockOut,
  },
  {
    name: "expiring",
    countField: "expiring_count",
    columns: ["site", "item", "lot", "expires", "unused", "recipient"],
    describeLine: describeExpiringLot,
  },
  {
    name: "overdue",
    countField: "overdue_count",
    columns: ["to", "from", "waybill", "dispatched", "daysOverdue", "itemCount"],
    describeLine: describeOverdueShipment,
  },
];

/** @param {string} name A list of the route. @param {Record<string, string>} query @param {string} today @param {Child} content */
function createSection(name, query, today, content) {
  const downloadList = () =>
    downloadFile("/v1/network", { ...query, csv: name }, `${name} ${today}.csv`).catch(showPageFailure);
  const heading = createElement(
    "div",
    { className: "section-heading" },
    createElement("h2", {}, formatMessage(`network:title.${name}`)),
    createButton(formatMessage("network:downloadCsv"), downloadList),
  );
  return setKey(createElement("section", { id: `network-${name}` }, heading, content), name);
}

/** @param {any} forecast */
function createTotals(forecast) {
  const { sites } = forecast;
  const countSites = (/** @type {(site: any) => boolean} */ isSelected) => sites.filter(isSelected).length;
  const describeSiteCount = (/** @type {string} */ field) =>
    formatMessage("network:siteCount", { siteCount: countSites((site) => site[field] > 0), total: sites.length });
  const oldCount = countSites((site) => !hasCurrentFigures(site));
  return createTiles([
    ...LISTS.map(({ name, countField }) => ({
      label: formatMessage(`network:title.${name}`),
      value: formatNumber(forecast[countField]),
      detail: describeSiteCount(countField),
      isAlert: forecast[countField] > 0,
    })),
    { label: formatMessage("network:oldFigures"), value: formatNumber(oldCount), isAlert: oldCount > 0 },
  ]);
}

/** The cursor is the index of the first line of each list. @type {import("./pages.js").PageRenderer} */
export async function renderNetwork({ site, search, after }, status) {
  const showText = (/** @type {string} */ text) => ({ elements: [createElement("p", {}, text)], next: null });
  if (!status.roles.includes("confirmer")) return showText(formatMessage("network:needsHub"));
  const { days, lead_days } = readForm(getElement("filter"));
  const [query, start] = [{ site, search, days, lead_days }, Number(after)];
  const end = start + LIST_ROW_COUNT;
  const forecast = await getJson("/v1/network", { ...query, limit: end });
  if (forecast.sites.length === 0) return showText(formatMessage("network:noSite"));

  const sites = new Map(forecast.sites.map((/** @type {any} */ line) => [line.site, line]));
  const describeSite = (/** @type {string} */ code) => createName(sites.get(code)?.name ?? code);
  const describeOwnSite = (/** @type {string} */ code) => {
    const line = sites.get(code);
    const age = line && !hasCurrentFigures(line) ? createElement("small", {}, describeFigures(line)) : "";
    return createElement("div", {}, describeSite(code), age);
  };
  const sections = LISTS.filter(({ countField }) => start === 0 || start < forecast[countField]).map((list) => {
    const rows = forecast[list.name].slice(start).map((/** @type {any} */ line, /** @type {number} */ index) => ({
      key: index,
      cells: [describeOwnSite(line.site ?? line.to), ...list.describeLine(line, describeSite)],
    }));
    const headings = list.columns.map((column) => formatMessage(`network:column.${column}`));
    const table = createTable(headings, rows, formatMessage("network:none"));
    return createSection(list.name, query, forecast.today, table);
  });
  const assumptions = formatMessage("network:assumptions", { lastDay: formatDate(forecast.last_day) });
  const elements = [
    createTotals(forecast),
    ...(start === 0 ? [createSection("sites", query, forecast.today, createChart(forecast))] : []),
    ...sections,
    createElement("p", {}, createElement("small", {}, assumptions)),
  ];
  const hasMore = end < MAX_LIST_LENGTH && LISTS.some(({ countField }) => end < forecast[countField]);
  return { elements, next: hasMore ? String(end) : null };
}
