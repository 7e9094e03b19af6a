// The alert for hubs that wait, after a power cut, until an admin vouches for their disks.

import { postJson } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createButton, createElement, getElement } from "./dom.js";
/** @import {Status} from "./api.js" */
import { formatList, formatMessage } from "./i18n.js";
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
    failure = formatMessage("shell:confirmationHasNotResumed", { cause: describeFailure(error) });
  });
}

/** @param {Status} status */
export function showHubAlert(status) {
  const hubs = status.resumable_hubs;
  const container = getElement("hub-alert");
  const names = formatList(hubs.map((name) => isolateName(name)));
  // A tap that was aimed at the page, or at an alert about other hubs, must not vouch for these.
  if (names !== shownNames) suspendButtons(container);
  shownNames = names;
  document.title = hubs.length > 0 ? formatMessage("shell:confirmationHasStoppedKumo") : "kumo";
  if (hubs.length === 0) {
    failure = "";
    return container.replaceChildren();
  }
  const advice = status.roles.includes("admin")
    ? formatMessage("shell:onlyThisDeviceOwnerCanResumeIt", { ownerAccess: OWNER_ACCESS })
    : formatMessage("shell:askAdminToOpenTheirConsole");
  const action = canAdminister(status)
    ? createButton(formatMessage("shell:noDiskWasRestoredOrReplaced"), () =>
        suspendButtons(container, resumeConfirmation(hubs)),
      )
    : createElement("p", {}, advice);
  patchChildren(container, [
    createElement("h2", {}, formatMessage("shell:confirmationHasStopped")),
    createElement("p", {}, formatMessage("shell:theseHubsHaveRebooted", { names })),
    action,
    createElement("p", {}, failure),
  ]);
}
