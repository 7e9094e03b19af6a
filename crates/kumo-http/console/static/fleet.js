// The fleet page, and the progress of merges.

import { getAllItems } from "./api.js";
import { addDetail, createElement, createName, createTable, createWarning } from "./dom.js";
import { renderHealth } from "./health.js";
/** @import {FleetMember, Merge, SiteMerge, Status, Transfer} from "./api.js" */
import { formatDate, formatList, formatMessage, formatNumber } from "./i18n.js";
import { describeAge, describeTime, isolateName } from "./text.js";

/** The header shows this many merges. The fleet page has the others. */
const MAX_SHOWN_MERGES = 2;

/** @param {number | null} seconds */
function describeTimeLeft(seconds) {
  if (seconds === null) return formatMessage("fleet:timeLeftUnknown");
  if (seconds < 120) return formatMessage("fleet:aboutLeft", { seconds });
  if (seconds < 7200) return formatMessage("fleet:aboutMinLeft", { minutes: Math.round(seconds / 60) });
  return formatMessage("fleet:aboutHLeft", { hours: Math.round(seconds / 3600) });
}

/** @param {string} direction @param {Transfer | null} transfer */
function createTransferBar(direction, transfer) {
  if (transfer === null) return "";
  const { completed_count: value, total_count: max, unit } = transfer;
  const text = formatMessage(`fleet:transfer.${unit}`, { direction, value, max });
  return createElement("label", {}, text, createElement("progress", { max, value }));
}

/** @param {string} title @param {Merge} merge */
function createMergeSummary(title, merge) {
  return createElement(
    "div",
    { className: "merge" },
    createElement(
      "strong",
      {},
      formatMessage("fleet:titleTimeleft", { title, timeLeft: describeTimeLeft(merge.seconds_left) }),
    ),
    createTransferBar(formatMessage("fleet:upload"), merge.upload),
    createTransferBar(formatMessage("fleet:download"), merge.download),
  );
}

/** @param {SiteMerge[]} merges */
export function renderMerges(merges) {
  return merges.slice(0, MAX_SHOWN_MERGES).map((merge) =>
    createMergeSummary(
      formatMessage("fleet:mergeSite", {
        site: isolateName(merge.site ?? merge.name ?? "") || formatMessage("fleet:device"),
      }),
      merge,
    ),
  );
}

/** @param {FleetMember} member @param {Status} status */
function describeContact({ name, roles, connected, last_contact_ms: time, seconds_since_contact: seconds }, status) {
  if (connected) return formatMessage("fleet:contact");
  const isOnDevice = !status.roles.includes("confirmer");
  if (isOnDevice && status.quorum && roles.includes("confirmer")) {
    return name === status.leader
      ? addDetail(formatMessage("fleet:contact"), formatMessage("fleet:throughOtherNodes"))
      : addDetail(formatMessage("fleet:noDirectLink"), formatMessage("fleet:majorityHubsReachable"));
  }
  if (time === null || seconds === null)
    return isOnDevice ? formatMessage("fleet:noDirectLink") : formatMessage("common:unknown");
  return addDetail(createWarning(formatMessage("fleet:lostAge", { age: describeAge(seconds) })), describeTime(time));
}

/** @param {number} byteCount */
function describeMegabytes(byteCount) {
  return formatMessage("fleet:mbSize", { size: formatNumber(byteCount / 1e6, { maximumSignificantDigits: 3 }) });
}

/** The site's name, and the bytes of its uplink on the last two days that it has reported. @param {FleetMember} member */
function describeSite({ site, uplink }) {
  if (!uplink) return createName(site ?? "");
  const days = uplink.days.filter((day) => day.byte_count > 0);
  const parts = days.map((day) =>
    formatMessage("fleet:sizeOnDate", { size: describeMegabytes(day.byte_count), date: formatDate(day.date) }),
  );
  if (uplink.budget_bytes_per_day !== null)
    parts.push(formatMessage("fleet:budgetDay", { size: describeMegabytes(uplink.budget_bytes_per_day) }));
  return addDetail(createName(site ?? ""), parts.join(" "));
}

/** Lost hubs sort first, then merges, lost devices, connected members and unknown ones. @param {FleetMember} member */
function getSortRank({ connected, last_contact_ms: time, merge, roles }) {
  if (connected) return merge ? 1 : 3;
  if (time === null) return 4;
  return roles.includes("confirmer") ? 0 : 2;
}

/** Its cursor is an index into the sorted rows. @type {import("./pages.js").PageRenderer} */
export async function renderFleet({ site, search, after, limit }, status) {
  const showsHealth = status.roles.includes("confirmer") && !site && !search && !after;
  /** @type {[FleetMember[], HTMLElement | null]} */
  const [members, health] = await Promise.all([
    getAllItems("/v1/fleet", { site, search }),
    showsHealth ? renderHealth() : null,
  ]);
  members.sort((first, second) => getSortRank(first) - getSortRank(second));
  const end = Number(after) + limit;
  const rows = members.slice(Number(after), end).map((member) => ({
    key: member.name,
    cells: [
      addDetail(createName(member.name), formatList(member.roles.map((role) => formatMessage(`fleet:role.${role}`)))),
      describeSite(member),
      member.needs_upgrade
        ? addDetail(formatMessage("fleet:needsUpgrade"), member.version ?? "")
        : (member.version ?? ""),
      describeContact(member, status),
      member.unconfirmed_count === null ? "" : formatNumber(member.unconfirmed_count),
      member.merge ? createMergeSummary(formatMessage("fleet:merging"), member.merge) : "",
    ],
  }));
  const connectedCount = members.filter((member) => member.connected).length;
  const scope = status.roles.includes("confirmer")
    ? formatMessage("fleet:memberOutContactMay")
    : formatMessage("fleet:deviceKnowsOnlyOwn");
  const summary = formatMessage("fleet:contactConnectedCount", { connectedCount, count: members.length, scope });
  const headings = [
    formatMessage("fleet:member"),
    formatMessage("common:site"),
    formatMessage("fleet:version"),
    formatMessage("common:lastContact"),
    formatMessage("fleet:unconfirmed"),
    "",
  ];
  return {
    elements: [
      ...(health ? [health] : []),
      createElement("p", {}, summary),
      createTable(headings, rows, formatMessage("fleet:noMemberMatches")),
    ],
    next: end < members.length ? String(end) : null,
  };
}
