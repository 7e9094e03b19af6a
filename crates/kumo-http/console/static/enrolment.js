// Enrols the devices of a camp from a file, and prints their invitations.

/** @import {Operation} from "./api.js" */
import { postJson } from "./api.js";
import { createPrintout } from "./deliveries.js";
import { createActions, createButton, createElement, createName, createTable } from "./dom.js";
import { openFileDialog } from "./files.js";
import { openListDialog } from "./history.js";
import { formatList, formatMessage } from "./i18n.js";
import { isolateName } from "./text.js";

/** @typedef {{operations: Operation[], devices: {name: string, role: string, sites: string[]}[], enrolled_devices: string[]}} EnrolmentDraft */

const LIFETIME_SECONDS = 7 * 86_400;
const SHEET_TIMEOUT_MS = 300_000;

/** A repetition needs no idempotency key: it sets the same sites, and each name joins once. @param {EnrolmentDraft} draft */
function openSheet({ operations, devices }) {
  return openListDialog(
    formatMessage("enrolment:title"),
    formatMessage("enrolment:failure"),
    async (container, signal) => {
      if (operations.length > 0) await postJson("/v1/operations", { entries: operations });
      if (devices.length === 0)
        return container.append(createElement("p", { role: "status" }, formatMessage("enrolment:sitesSaved")));
      const request = { devices, lifetime_seconds: LIFETIME_SECONDS };
      const { html } = await postJson("/v1/invitation-sheets", request, undefined, SHEET_TIMEOUT_MS);
      const { page, printButton } = createPrintout(html, signal);
      container.append(createElement("div", { className: "fields" }, printButton), page);
    },
  );
}

/** @param {EnrolmentDraft} draft @param {() => void} closeDialog */
function renderDraft(draft, closeDialog) {
  const { operations, devices, enrolled_devices: enrolledDevices } = draft;
  const listNames = (/** @type {string[]} */ names) => formatList(names.map((name) => isolateName(name)));
  const counts = { newCount: devices.length, enrolledCount: enrolledDevices.length };
  const sites = listNames(operations.map(({ site }) => site));
  const summary = `${formatMessage("enrolment:summary", counts)} ${sites && formatMessage("enrolment:changedSites", { sites })}`;
  const saveDraft = () => {
    closeDialog();
    return openSheet(draft);
  };
  const rows = devices.map(({ name, role, sites }) => ({
    key: name,
    cells: [createName(name), listNames(sites), formatMessage(`enrolment:role.${role}`)],
  }));
  const headings = ["common:device", "common:site", "enrolment:roleHeading"].map((key) => formatMessage(key));
  return [
    createElement("p", { role: "status" }, summary),
    createActions(
      operations.length + devices.length > 0 ? createButton(formatMessage("enrolment:save"), saveDraft, "primary") : "",
    ),
    createTable(headings, rows, ""),
  ];
}

export function createEnrolButton() {
  const title = formatMessage("enrolment:title");
  return createButton(title, () => openFileDialog(title, formatMessage("enrolment:hint"), "enrolment", renderDraft));
}
