// The header and the notice, which show the node's status.

/** @import {Status} from "./api.js" */
import { showHubAlert } from "./alert.js";
import { ApiError, hasToken } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { getElement } from "./dom.js";
import { renderMerges } from "./fleet.js";
import { DETAIL_SEPARATOR, formatMessage, formatTime } from "./i18n.js";
import { translateMessage } from "./node_messages.js";
import { patchChildren } from "./redraw.js";
import { describeAge, describeFailure } from "./text.js";

const MIN_SHOWN_LAG_ENTRIES = 1000;

/** @type {string[]} */
let statusNotices = [];
let pageNotice = "";
/** @type {Date | undefined} */
let lastResponseTime;

function updateNotice() {
  const text = [...statusNotices, pageNotice].filter(Boolean).join(" ");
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
  return isShown ? formatMessage("shell:lag", { count }) : "";
}

/** @param {Status} status */
export function showStatus(status) {
  lastResponseTime = new Date();
  const seconds = status.seconds_since_hub_contact;
  const contact =
    seconds === null
      ? formatMessage("shell:noHubReachedSinceStart")
      : formatMessage("shell:lastReachedHubAge", { age: describeAge(seconds) });
  const count = status.own_unconfirmed_count;
  getElement("login").hidden = true;
  getElement("workspace").hidden = status.state !== "ready";
  setText("node-name", status.name ?? "");
  setText(
    "connection",
    [contact, formatMessage("shell:unconfirmedWrites", { count }), describeLag(status)]
      .filter(Boolean)
      .join(DETAIL_SEPARATOR),
  );
  patchChildren(getElement("merges"), renderMerges(status.merges));
  showHubAlert(status);
  const wait = status.confirmation_wait;
  statusNotices = [
    status.state === "ready" ? "" : formatMessage("shell:thisDeviceIsCatchingUp"),
    wait ? formatMessage("shell:writesAreSavedHere", { cause: translateMessage(wait) }) : "",
    ...[...status.problems, ...status.notices].map((text) => translateMessage(text)),
    ...status.warnings.map((warning) => formatMessage("shell:warning", { warning: translateMessage(warning) })),
  ];
  updateNotice();
}

/** Replaces the last status, which may no longer be true. @param {unknown} error The failure of the status request. */
export function showStatusFailure(error) {
  const needsToken = error instanceof ApiError && error.status === 401;
  if (needsToken) {
    getElement("login").hidden = false;
    getElement("workspace").hidden = true;
    setText("login-error", hasToken() ? formatMessage("shell:thisTokenIsWrong", { ownerAccess: OWNER_ACCESS }) : "");
    statusNotices = [formatMessage("shell:enterThisNodeApiToken")];
  } else {
    const cause =
      error instanceof ApiError
        ? translateMessage(error.message, error.code)
        : formatMessage("shell:kumoNodeDoesNotAnswer");
    statusNotices = [formatMessage("shell:figuresMayBeOutOfDate", { cause })];
  }
  getElement("merges").replaceChildren();
  pageNotice = "";
  const text = lastResponseTime
    ? formatMessage("shell:noStatusFromThisNodeSince", { time: formatTime(lastResponseTime.getTime()) })
    : formatMessage("shell:noStatusFromThisNode");
  setText("connection", needsToken ? "" : text);
  updateNotice();
}

/** @param {unknown} error The failure to read the selected page, or null after a success. */
export function showPageFailure(error) {
  pageNotice = error ? formatMessage("shell:thisPageCouldNotBeUpdated", { cause: describeFailure(error) }) : "";
  updateNotice();
}
