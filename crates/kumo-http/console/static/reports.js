// The page of a site's report for a period.

/** @import {FleetMember, Status} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { ApiError, downloadFile, getAllItems, getJson } from "./api.js";
import { addDetail, createActions, createButton, createElement, createTable, getElement, readForm } from "./dom.js";
import { showPageFailure } from "./header.js";
import { isPlausibleName } from "./names.js";
import { describeAge, describeMessage, describeProduct, isolateName } from "./text.js";

const MAX_NAMED_WRITER_COUNT = 10;
const COLUMNS = {
  opening: "Opening",
  imported: "Imported",
  received: "Received",
  issued: "Issued",
  lost: "Lost",
  disposed: "Disposed",
  adjusted: "Adjusted",
  closing: "Closing",
  usable: "Usable now",
  days_of_cover: "Days of cover",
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
      seconds === null ? isolateName(name) : `${isolateName(name)} (last contact ${describeAge(seconds)})`,
    );
  const remainder = writers.length > names.length ? ` and ${writers.length - names.length} more` : "";
  return `Work of these devices may be missing: ${names.join(", ")}${remainder}.`;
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
  const hint = "If a hub is out of contact with the others, only a hub's console shows that.";
  return [
    ...(named.length > 0 ? [createElement("p", { className: "remark" }, describeMissingWork(named))] : []),
    ...(named.length < writers.length ? [createElement("p", {}, createElement("small", {}, hint))] : []),
  ];
}

/** The cursor is the index of the page's first item. @type {PageRenderer} */
export async function renderReport({ site, after, limit }, status) {
  const showText = (/** @type {string} */ text) => ({ elements: [createElement("p", {}, text)], next: null });
  if (site === "") return showText("Enter a site above to see its report.");
  const { first_day: firstDay, last_day: lastDay } = readForm(getElement("filter"));
  const query = { site, from: formatMidnight(firstDay, 0), to: formatMidnight(lastDay, 1) };
  if (firstDay && lastDay && firstDay > lastDay) return showText("The first day is after the last day.");
  let report;
  try {
    report = await getJson("/v1/reports/site", query);
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "pruned")) throw error;
    return showText(
      `This report needs a link to a hub. Offline, a device has the last 90 days of its own site. Cause: ${describeMessage(error.message).split(";")[0]}.`,
    );
  }
  if (report.items.length === 0 && !(await isPlausibleName("site", site))) {
    const entry = (await getAllItems("/v1/sites")).find(({ name }) => name?.toLowerCase() === site.toLowerCase());
    return showText(
      entry
        ? `Enter the code of ${isolateName(entry.name)}, which is “${isolateName(entry.site)}”.`
        : `This device knows no site named “${isolateName(site)}”.`,
    );
  }
  const [start, writers] = [Number(after), report.unsynchronized_writers];
  const columns = Object.entries(COLUMNS).filter(
    ([column]) =>
      !["imported", "disposed", "usable"].includes(column) ||
      report.items.some((/** @type {any} */ line) => line[column] !== (column === "usable" ? line.closing : 0)),
  );
  const headings = ["Item", ...columns.map(([, heading]) => heading)];
  const rows = report.items.slice(start, start + limit).map((/** @type {any} */ line) => ({
    key: line.item,
    cells: [
      addDetail(line.item, describeProduct(line)),
      ...columns.map(([column]) => line[column]?.toLocaleString() ?? ""),
    ],
  }));
  const downloadReport = () =>
    downloadFile(
      "/v1/reports/site",
      { ...query, csv: "true" },
      `${`report ${site} ${firstDay} ${lastDay}`.trim()}.csv`,
    ).catch(showPageFailure);
  const remarks = [
    report.open_conflict_count > 0 && `The figures omit the goods of open conflicts: ${report.open_conflict_count}.`,
    report.length > report.confirmed_length && "The figures may include tentative entries.",
  ].filter(Boolean);
  const chart =
    report.chart &&
    createElement("img", {
      src: `data:image/svg+xml,${encodeURIComponent(report.chart)}`,
      alt: "Days of cover of the items that run out first",
    });
  const elements = [
    createActions(
      createButton("Download CSV", downloadReport, "primary"),
      createElement(
        "small",
        {},
        `${firstDay ? "" : "The period is 30 days. "}Closing is the stock at the end of the last day.`,
      ),
    ),
    ...renderMissingWork(writers, status),
    createElement("p", { className: "remark", hidden: remarks.length === 0 }, remarks.join(" ")),
    ...(chart ? [chart] : []),
    Object.assign(createTable(headings, rows, "This site had no stock in the period."), {
      className: "report",
    }),
  ];
  return { elements, next: start + limit < report.items.length ? String(start + limit) : null };
}
