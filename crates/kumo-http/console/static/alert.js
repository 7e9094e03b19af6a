// The alert for hubs that wait, after a power cut, until an admin vouches for their disks.

/** @import {Status} from "./api.js" */
import { postJson } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createButton, createElement, getElement } from "./dom.js";
import { patchChildren, suspendButtons } from "./redraw.js";
import { canAdminister } from "./signin.js";
import { describeFailure, isolateName } from "./text.js";

/** The node waits up to 10 s for the hubs. */
const RESUME_TIMEOUT_MS = 30_000;
let failure = "";
/** The hubs that the alert names. */
let shownNames = "";

/** @param {string[]} hubs */
async function resumeConfirmation(hubs) {
  failure = "";
  await postJson("/v1/confirmer/trust-hubs", { hubs }, undefined, RESUME_TIMEOUT_MS).catch((error) => {
    failure = `Confirmation has not resumed: ${describeFailure(error)}`;
  });
}

/** @param {Status} status */
export function showHubAlert(status) {
  const hubs = status.resumable_hubs;
  const container = getElement("hub-alert");
  const names = hubs.map((name) => isolateName(name)).join(", ");
  // A tap that was aimed at the page, or at an alert about other hubs, must not vouch for these.
  if (names !== shownNames) suspendButtons(container);
  shownNames = names;
  document.title = hubs.length > 0 ? "Confirmation has stopped · kumo" : "kumo";
  if (hubs.length === 0) {
    failure = "";
    return container.replaceChildren();
  }
  const advice = status.roles.includes("admin")
    ? `Only this device's owner can resume it. Sign out any clerk, and open ${OWNER_ACCESS}.`
    : "Ask an admin to open their console.";
  const action = canAdminister(status)
    ? createButton("No disk was restored or replaced: resume", () =>
        suspendButtons(container, resumeConfirmation(hubs)),
      )
    : createElement("p", {}, advice);
  patchChildren(container, [
    createElement("h2", {}, "Confirmation has stopped"),
    createElement(
      "p",
      {},
      `These hubs have rebooted, and cannot tell that from a restore: ${names}. Resuming on a restored disk can lose confirmed writes. New writes are still saved.`,
    ),
    action,
    createElement("p", {}, failure),
  ]);
}
