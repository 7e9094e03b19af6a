// The page of a site's report for a period.

import { ApiError, downloadFile, getAllItems, getJson } from "./api.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createName,
  createTable,
  getElement,
  readForm,
} from "./dom.js";
import { showPageFailure } from "./header.js";
/** @import {FleetMember, Status} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { direction, formatMessage, formatNumber } from "./i18n.js";
import { isPlausibleName } from "./names.js";
import { describeAge, describeFirstOf, describeMessage, describeProduct, isolateName } from "./text.js";

const MAX_NAMED_WRITER_COUNT = 10;
const COLUMNS = {
  opening: formatMessage("reports:opening"),
  imported: formatMessage("reports:imported"),
  received: formatMessage("reports:received"),
  issued: formatMessage("reports:issued"),
  lost: formatMessage("reports:lost"),
  disposed: formatMessage("reports:disposed"),
  adjusted: formatMessage("reports:adjusted"),
  closing: formatMessage("reports:closing"),
  usable: formatMessage("reports:usableNow"),
  days_of_cover: formatMessage("reports:daysOfCover"),
};

/** Returns the local midnight `dayOffset` days after `date`, or "" for no date. @param {string} date @param {number} dayOffset */
function formatMidnight(date, dayOffset) {
  const time = new Date(`${date}T00:00`);
  time.setDate(time.getDate() + dayOffset);
  return Number.isNaN(time.getTime()) ? "" : time.toISOString();
}

/** @param {FleetMember[]} writers */
function describeMissingWork(writers) {
  const names = writers
    .slice(0, MAX_NAMED_WRITER_COUNT)
    .map(({ name, seconds_since_contact: seconds }) =>
      seconds === null
        ? isolateName(name)
        : formatMessage("reports:nameLastContactAge", { name: isolateName(name), age: describeAge(seconds) }),
    );
  return formatMessage("reports:workOfTheseDevicesMayBeMissing", { names: describeFirstOf(names, writers.length) });
}

/**
 * A device that reaches a majority of the hubs has their work, although it has a link to one at most.
 *
 * @param {FleetMember[]} writers Those that are not in contact with this node.
 * @param {Status} status
 */
export function renderMissingWork(writers, status) {
  const isConnectedDevice = status.quorum && !status.roles.includes("confirmer");
  const named = writers.filter(({ roles, merge }) => !isConnectedDevice || merge || !roles.includes("confirmer"));
  const hint = formatMessage("reports:ifHubIsOutOfContact");
  return [
    ...(named.length > 0 ? [createElement("p", { className: "remark" }, describeMissingWork(named))] : []),
    ...(named.length < writers.length ? [createElement("p", {}, createElement("small", {}, hint))] : []),
  ];
}

/** Translates the title of the axis, and the numbers on it. @param {string} svg */
function translateChart(svg) {
  const chart = new DOMParser().parseFromString(svg, "image/svg+xml");
  for (const label of chart.querySelectorAll("text")) {
    const [, name, dayCount] = /^(?:(.*): )?(\d+)$/s.exec(label.textContent?.trim() ?? "") ?? [];
    const text = `${name ? `${isolateName(name)}: ` : ""}${formatNumber(Number(dayCount))}`;
    // An image does not inherit the direction of the page.
    if (dayCount) label.textContent = direction === "rtl" ? `\u2067${text}\u2069` : text;
    else if (label.textContent?.trim()) label.textContent = COLUMNS.days_of_cover;
  }
  return new XMLSerializer().serializeToString(chart);
}

/** The cursor is the index of the page's first item. @type {PageRenderer} */
export async function renderReport({ site, after, limit }, status) {
  const showText = (/** @type {string} */ text) => ({ elements: [createElement("p", {}, text)], next: null });
  if (site === "") return showText(formatMessage("reports:enterSiteAboveToSeeItsReport"));
  const { first_day: firstDay, last_day: lastDay } = readForm(getElement("filter"));
  const query = { site, from: formatMidnight(firstDay, 0), to: formatMidnight(lastDay, 1) };
  if (firstDay && lastDay && firstDay > lastDay) return showText(formatMessage("reports:firstDayIsAfterLastDay"));
  let report;
  try {
    report = await getJson("/v1/reports/site", query);
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "pruned")) throw error;
    return showText(
      formatMessage("reports:thisReportNeedsLinkToHub", {
        cause: describeMessage(error.message.split(";")[0], error.code),
      }),
    );
  }
  if (report.items.length === 0 && !(await isPlausibleName("site", site))) {
    const entry = (await getAllItems("/v1/sites")).find(({ name }) => name?.toLowerCase() === site.toLowerCase());
    return showText(
      entry
        ? formatMessage("reports:enterCodeOfName", { name: isolateName(entry.name), site: isolateName(entry.site) })
        : formatMessage("reports:thisDeviceKnowsNoSiteNamed", { site: isolateName(site) }),
    );
  }
  const [start, writers] = [Number(after), report.unsynchronized_writers];
  const columns = Object.entries(COLUMNS).filter(
    ([column]) =>
      !["imported", "disposed", "usable"].includes(column) ||
      report.items.some((/** @type {any} */ line) => line[column] !== (column === "usable" ? line.closing : 0)),
  );
  const headings = [formatMessage("common:item"), ...columns.map(([, heading]) => heading)];
  const rows = report.items.slice(start, start + limit).map((/** @type {any} */ line) => ({
    key: line.item,
    cells: [
      addDetail(createName(line.item), describeProduct(line)),
      ...columns.map(([column]) => (typeof line[column] === "number" ? formatNumber(line[column]) : "")),
    ],
  }));
  const downloadReport = () =>
    downloadFile(
      "/v1/reports/site",
      { ...query, csv: "true" },
      `${`report ${site} ${firstDay} ${lastDay}`.trim()}.csv`,
    ).catch(showPageFailure);
  const remarks = [
    report.open_conflict_count > 0 &&
      formatMessage("reports:figuresOmitGoodsOfOpenConflicts", { openConflictCount: report.open_conflict_count }),
    report.length > report.confirmed_length && formatMessage("reports:figuresMayIncludeTentativeEntries"),
  ].filter(Boolean);
  const chart =
    report.chart &&
    createElement("img", {
      src: `data:image/svg+xml,${encodeURIComponent(translateChart(report.chart))}`,
      alt: formatMessage("reports:daysOfCoverOfItemsThatRun"),
    });
  const elements = [
    createActions(
      createButton(formatMessage("reports:downloadCsv"), downloadReport, "primary"),
      createElement(
        "small",
        {},
        firstDay ? "" : `${formatMessage("reports:periodIs30Days")} `,
        formatMessage("reports:closingIsStockAtEndOfLast"),
      ),
    ),
    ...renderMissingWork(writers, status),
    createElement("p", { className: "remark", hidden: remarks.length === 0 }, remarks.join(" ")),
    ...(chart ? [chart] : []),
    Object.assign(createTable(headings, rows, formatMessage("reports:thisSiteHadNoStockInPeriod")), {
      className: "report",
    }),
  ];
  return { elements, next: start + limit < report.items.length ? String(start + limit) : null };
}
