// The page of this device's clerks and tokens.

import { deleteResource, generateName, postJson, putJson, saveToken } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createBackupKeyButton } from "./backup_key.js";
import { createActions, createButton, createElement, createName, createTable } from "./dom.js";
import { createEnrolButton } from "./enrolment.js";
import { createField, InputError, QUANTITY_FIELD, readFields } from "./fields.js";
import { openListDialog } from "./history.js";
/** @import {Field} from "./fields.js" */
/** @import {PageRenderer} from "./pages.js" */
import { formatMessage } from "./i18n.js";
import { createInvitation } from "./invitations.js";
import { normalizeDigits } from "./numbers.js";
import { getAccounts, listClerks, refreshAccounts } from "./signin.js";
import { describeFailure, isolateName } from "./text.js";
import { refreshPage } from "./writes.js";

const SCOPE_LABELS = {
  owner: formatMessage("people:owner"),
  clerk: formatMessage("people:clerkWithPin"),
  supervisor: formatMessage("people:supervisor"),
  read: formatMessage("people:readOnlyToken"),
  shared: formatMessage("people:sharedBrowser"),
};
const NAME_FIELD = { name: "name", label: formatMessage("common:name") };

/**
 * @param {string} label
 * @param {string} hint
 * @param {Field[]} fields
 * @param {(values: Record<string, string>) => Promise<string | HTMLElement>} changeAccount Returns the result for the user.
 */
function createAccountButton(label, hint, fields, changeAccount) {
  return createButton(label, () =>
    openListDialog(label, "", async (container) => {
      const [alert, saveButton] = [
        createElement("p", { role: "alert" }),
        createElement("button", { className: "primary" }, formatMessage("common:save")),
      ];
      const form = createElement(
        "form",
        {},
        createElement("p", {}, hint),
        ...fields.map(createField),
        alert,
        createActions(saveButton),
      );
      form.onsubmit = async (event) => {
        event.preventDefault();
        saveButton.disabled = true;
        try {
          const result = await changeAccount(readFields(form, fields));
          form.replaceWith(typeof result === "string" ? createElement("p", { role: "status" }, result) : result);
          await refreshPage();
        } catch (error) {
          alert.textContent = formatMessage("people:changeFailed", { cause: describeFailure(error) });
          saveButton.disabled = false;
        }
      };
      container.append(form);
    }),
  );
}

function createInviteButton() {
  return createAccountButton(
    formatMessage("people:inviteDevice"),
    formatMessage("people:deviceJoinsAsWriterOfThatSite"),
    [NAME_FIELD, { name: "device_site", label: formatMessage("people:siteOfDevice"), nameKind: "site" }],
    createInvitation,
  );
}

/** @param {string} label @param {string} hint @param {"clerk" | "supervisor"} scope */
function createPersonButton(label, hint, scope) {
  /** @type {Field} */
  const pinField = { name: "pin", label: formatMessage("people:pinOf4OrMoreDigits"), type: "password" };
  return createAccountButton(label, hint, [NAME_FIELD, pinField], async ({ name, pin }) => {
    await postJson("/v1/accounts", { name, pin: normalizeDigits(pin ?? ""), scope });
    return formatMessage(`people:added.${scope}`);
  });
}

/** @param {boolean} isAdmin */
function createOwnerButtons(isAdmin) {
  return createActions(
    createPersonButton(
      formatMessage("people:addClerk"),
      formatMessage("people:historyNamesClerkWhoIsSignedIn"),
      "clerk",
    ),
    createPersonButton(formatMessage("people:addSupervisor"), formatMessage("people:supervisorHint"), "supervisor"),
    createAccountButton(
      formatMessage("people:setLimit"),
      formatMessage("people:limitHint"),
      [{ ...QUANTITY_FIELD, minimum: 0, value: getAccounts().writeOffLimit }],
      (values) => putJson("/v1/write-off-limit", values).then(() => formatMessage("people:limitSaved")),
    ),
    createAccountButton(
      formatMessage("people:addReadOnlyToken"),
      formatMessage("people:programOrBrowserWithThisTokenCan"),
      [NAME_FIELD],
      (values) =>
        postJson("/v1/accounts", { ...values, scope: "read" }).then(({ token }) =>
          formatMessage("people:copyTokenNow", { token: isolateName(token) }),
        ),
    ),
    createAccountButton(
      formatMessage("people:requirePinInThisBrowser"),
      formatMessage("people:thisBrowserForgetsOwnerTokenEveryEarlier", { ownerAccess: OWNER_ACCESS }),
      [],
      async () => {
        await refreshAccounts();
        if (listClerks().length === 0) throw new InputError(formatMessage("people:nobodyCouldWriteInThisBrowser"));
        saveToken((await postJson("/v1/accounts", { name: `browser-${generateName()}`, scope: "shared" })).token);
        return formatMessage("people:thisBrowserNowNeedsPinToWrite");
      },
    ),
    isAdmin ? createInviteButton() : "",
    isAdmin ? createEnrolButton() : "",
    createBackupKeyButton(),
  );
}

/** @type {PageRenderer} */
export async function renderPeople(_query, status) {
  const { items, current, writeOffLimit } = getAccounts();
  const isOwner = current?.scope === "owner";
  const rows = items.map(({ name, scope }) => {
    const removeButton = createAccountButton(
      formatMessage("people:remove"),
      formatMessage("people:nameLosesAccessToThisDevice", { name: isolateName(name) }),
      [],
      () =>
        deleteResource(`/v1/accounts/${encodeURIComponent(name)}`).then(() => formatMessage("people:accountIsRemoved")),
    );
    return { key: name, cells: [createName(name), SCOPE_LABELS[scope], isOwner ? removeButton : ""] };
  });
  const elements = [
    isOwner
      ? createOwnerButtons(status.roles.includes("admin"))
      : createElement("p", {}, formatMessage("people:toChangeThisListSignOut", { ownerAccess: OWNER_ACCESS })),
    createTable(
      [formatMessage("common:name"), formatMessage("people:account"), ""],
      rows,
      formatMessage("people:thisDeviceHasNoClerksOrTokens"),
    ),
    createElement("p", {}, formatMessage("people:limit", { quantity: writeOffLimit })),
  ];
  return { elements, next: null };
}
