// The header and the notice, which show the node's status.

/** @import {Status} from "./api.js" */
import { showHubAlert } from "./alert.js";
import { ApiError, hasToken } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { getElement } from "./dom.js";
import { renderMerges } from "./fleet.js";
import { patchChildren } from "./redraw.js";
import { describeAge, describeMessage, localizeTimes } from "./text.js";

const MIN_SHOWN_LAG_ENTRIES = 1000;

/** @type {string[]} */
let statusNotices = [];
let pageNotice = "";
/** @type {Date | undefined} */
let lastResponseTime;

function updateNotice() {
  const text = localizeTimes([...statusNotices, pageNotice].filter(Boolean).join(" "));
  setText("notice", text);
  getElement("notice").hidden = text === "";
}

/** Skips an unchanged text, which a screen reader would announce again. @param {string} id @param {string} text */
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** A smaller lag passes within seconds, and would only make the header flicker. @param {Status} status */
function describeLag({ lag_entry_count: count, decided_entry_count: decidedCount, reported_holds: holds }) {
  const isShown = count >= MIN_SHOWN_LAG_ENTRIES || (count > 0 && decidedCount + holds.length > 0);
  return isShown ? ` · Figures are ${count.toLocaleString()} ${count === 1 ? "entry" : "entries"} behind the hubs` : "";
}

/** @param {Status} status */
export function showStatus(status) {
  lastResponseTime = new Date();
  const seconds = status.seconds_since_hub_contact;
  const contact = seconds === null ? "No hub reached since start" : `Last reached a hub ${describeAge(seconds)}`;
  const count = status.own_unconfirmed_count;
  getElement("login").hidden = true;
  getElement("workspace").hidden = status.state !== "ready";
  setText("node-name", status.name ?? "");
  setText(
    "connection",
    `${contact} · ${count.toLocaleString()} unconfirmed ${count === 1 ? "write" : "writes"} of this device${describeLag(status)}`,
  );
  patchChildren(getElement("merges"), renderMerges(status.merges));
  showHubAlert(status);
  const wait = status.confirmation_wait;
  statusNotices = [
    status.state === "ready" ? "" : "This device is catching up, and shows figures once it has.",
    wait ? `Writes are saved here, and their confirmation is waiting: ${wait}.` : "",
    ...status.problems,
    ...status.notices,
    ...status.warnings.map((warning) => `Warning: ${warning}.`),
  ];
  updateNotice();
}

/** Replaces the last status, which may no longer be true. @param {unknown} error The failure of the status request. */
export function showStatusFailure(error) {
  const needsToken = error instanceof ApiError && error.status === 401;
  if (needsToken) {
    getElement("login").hidden = false;
    getElement("workspace").hidden = true;
    setText(
      "login-error",
      hasToken() ? `This token is wrong: the node refused it. To get one, open ${OWNER_ACCESS}.` : "",
    );
    statusNotices = ["Enter this node's API token."];
  } else {
    const cause = error instanceof ApiError ? error.message : "The kumo node does not answer";
    statusNotices = [`${cause}. The figures may be out of date.`];
  }
  getElement("merges").replaceChildren();
  pageNotice = "";
  const since = lastResponseTime ? ` since ${lastResponseTime.toLocaleString()}` : "";
  setText("connection", needsToken ? "" : `No status from this node${since}`);
  updateNotice();
}

/** @param {unknown} error The failure to read the selected page, or null after a success. */
export function showPageFailure(error) {
  const cause = error instanceof Error ? describeMessage(error.message) : "";
  pageNotice = error ? `This page could not be updated, and may be out of date: ${cause}` : "";
  updateNotice();
}
