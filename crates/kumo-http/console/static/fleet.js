// The fleet page, and the progress of merges.

/** @import {FleetMember, Merge, SiteMerge, Status, Transfer} from "./api.js" */
import { getAllItems } from "./api.js";
import { addDetail, createElement, createTable, createWarning } from "./dom.js";
import { describeAge, describeTime, isolateName } from "./text.js";

/** The header shows this many merges. The fleet page has the others. */
const MAX_SHOWN_MERGES = 2;

/** @param {number | null} seconds */
function describeTimeLeft(seconds) {
  if (seconds === null) return "time left unknown";
  if (seconds < 120) return `about ${seconds} s left`;
  if (seconds < 7200) return `about ${Math.round(seconds / 60)} min left`;
  return `about ${Math.round(seconds / 3600).toLocaleString()} h left`;
}

/** @param {string} direction @param {Transfer | null} transfer */
function createTransferBar(direction, transfer) {
  if (transfer === null) return "";
  const { completed_count: value, total_count: max, unit } = transfer;
  const text = `${direction}: ${value.toLocaleString()} of ${max.toLocaleString()} ${unit.replace("_", " ")}`;
  return createElement("label", {}, text, createElement("progress", { max, value }));
}

/** @param {string} title @param {Merge} merge */
function createMergeSummary(title, merge) {
  return createElement(
    "div",
    { className: "merge" },
    createElement("strong", {}, `${title}, ${describeTimeLeft(merge.seconds_left)}`),
    createTransferBar("Upload", merge.upload),
    createTransferBar("Download", merge.download),
  );
}

/** @param {SiteMerge[]} merges */
export function renderMerges(merges) {
  return merges
    .slice(0, MAX_SHOWN_MERGES)
    .map((merge) => createMergeSummary(`Merge of ${isolateName(merge.site ?? merge.name ?? "this device")}`, merge));
}

/** @param {FleetMember} member @param {Status} status */
function describeContact({ name, roles, connected, last_contact_ms: time, seconds_since_contact: seconds }, status) {
  if (connected) return "In contact";
  const isOnDevice = !status.roles.includes("confirmer");
  if (isOnDevice && status.quorum && roles.includes("confirmer")) {
    return name === status.leader
      ? addDetail("In contact", "Through other nodes.")
      : addDetail("No direct link", "A majority of the hubs is reachable.");
  }
  if (time === null || seconds === null) return isOnDevice ? "No direct link" : "Unknown";
  return addDetail(createWarning(`Lost ${describeAge(seconds)}`), describeTime(time));
}

/** @param {number} byteCount */
function describeMegabytes(byteCount) {
  return `${(byteCount / 1e6).toLocaleString(undefined, { maximumSignificantDigits: 3 })} MB`;
}

/** The site's name, and the bytes of its uplink on the last two days that it has reported. @param {FleetMember} member */
function describeSite({ site, uplink }) {
  if (!uplink) return site ?? "";
  const days = uplink.days.filter((day) => day.byte_count > 0);
  const parts = days.map((day) => `${describeMegabytes(day.byte_count)} on ${day.date}.`);
  if (uplink.budget_bytes_per_day !== null)
    parts.push(`Budget: ${describeMegabytes(uplink.budget_bytes_per_day)} a day.`);
  return addDetail(site ?? "", parts.join(" "));
}

/** Lost hubs sort first, then merges, lost devices, connected members and unknown ones. @param {FleetMember} member */
function getSortRank({ connected, last_contact_ms: time, merge, roles }) {
  if (connected) return merge ? 1 : 3;
  if (time === null) return 4;
  return roles.includes("confirmer") ? 0 : 2;
}

/** Its cursor is an index into the sorted rows. @type {import("./pages.js").PageRenderer} */
export async function renderFleet({ site, search, after, limit }, status) {
  /** @type {FleetMember[]} */
  const members = await getAllItems("/v1/fleet", { site, search });
  members.sort((first, second) => getSortRank(first) - getSortRank(second));
  const end = Number(after) + limit;
  const rows = members.slice(Number(after), end).map((member) => ({
    key: member.name,
    cells: [
      addDetail(member.name, member.roles.join(", ")),
      describeSite(member),
      member.needs_upgrade ? addDetail("Needs an upgrade", member.version ?? "") : (member.version ?? ""),
      describeContact(member, status),
      member.unconfirmed_count?.toLocaleString() ?? "",
      member.merge ? createMergeSummary("Merging", member.merge) : "",
    ],
  }));
  const connectedCount = members.filter((member) => member.connected).length;
  const scope = status.roles.includes("confirmer")
    ? "A member that is out of contact may have more unconfirmed writes."
    : "A device knows only of its own links. The console of a hub shows the whole fleet.";
  const summary = `${connectedCount.toLocaleString()} of ${members.length.toLocaleString()} in contact. ${scope}`;
  const headings = ["Member", "Site", "Version", "Last contact", "Unconfirmed", ""];
  return {
    elements: [createElement("p", {}, summary), createTable(headings, rows, "No member matches.")],
    next: end < members.length ? String(end) : null,
  };
}
