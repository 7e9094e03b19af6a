// The dialog that has the node read a CSV file or a workbook, and the imports that use it.

import { postDraft, postJson } from "./api.js";
import { sendWithApproval } from "./approvals.js";
import { isRefusal } from "./attempts.js";
import { createActions, createButton, createElement, createTable } from "./dom.js";
import { createField, readFields } from "./fields.js";
import { openListDialog } from "./history.js";
/** @import {Operation} from "./api.js" */
/** @import {Field} from "./fields.js" */
import { formatMessage } from "./i18n.js";
import { requireSignIn } from "./signin.js";
import { describeFailure, describeMessage, describeOperation } from "./text.js";
import { refreshPage } from "./writes.js";

/** @typedef {{operations: Operation[], row_numbers: number[], row_count: number, skipped_row_count: number}} ImportDraft */

const IMPORT_TIMEOUT_MS = 300_000;
const PREVIEW_ROW_COUNT = 20;
/** Each is shown once the node's message asks for the command's flag of the same name. @type {Field[]} */
const OPTION_FIELDS = [
  { name: "site", label: formatMessage("common:site"), nameKind: "site" },
  { name: "counted_at", label: formatMessage("catalogue:timeOfCount"), type: "datetime-local" },
  { name: "sheet", label: formatMessage("catalogue:worksheet") },
  { name: "date_order", label: formatMessage("catalogue:dateOrder") },
  { name: "decimal_separator", label: formatMessage("catalogue:decimalSeparator") },
  { name: "encoding", label: formatMessage("catalogue:encoding") },
];

/**
 * @param {string} title
 * @param {string} hint Describes the file's columns.
 * @param {string} route The route of the draft.
 * @param {(draft: any, closeDialog: () => void) => Node[]} renderDraft
 */
export function openFileDialog(title, hint, route, renderDraft) {
  return openListDialog(title, "", async (container) => {
    const fileInput = createElement("input", { type: "file", ariaLabel: formatMessage("catalogue:csvOrXlsxFile") });
    const labels = OPTION_FIELDS.map((field) => Object.assign(createField(field), { hidden: true }));
    const checkButton = createElement("button", { hidden: true }, formatMessage("catalogue:checkAgain"));
    const form = createElement(
      "form",
      { noValidate: true },
      createElement("p", {}, hint),
      fileInput,
      ...labels,
      checkButton,
    );
    const showFailure = (/** @type {unknown} */ error) => {
      let message = describeFailure(error);
      for (const [index, { name, label }] of OPTION_FIELDS.entries()) {
        const flag = `--${name.replace("_", "-")}`;
        labels[index].hidden &&= !message.includes(flag);
        message = message.replaceAll(`pass ${flag}`, `fill in ${flag}`).replaceAll(flag, `“${label}”`);
      }
      checkButton.hidden = false;
      return createElement("p", { role: "alert" }, formatMessage("catalogue:fileIsNotRead", { cause: message }));
    };
    const checkFile = async () => {
      if (!fileInput.files?.length) return;
      // A late response to an earlier file fills an element that is no longer shown.
      const result = createElement("div", {}, formatMessage("common:reading"));
      container.lastElementChild?.replaceWith(result);
      try {
        const draft = await postDraft(route, fileInput.files[0], readFields(form, OPTION_FIELDS));
        checkButton.hidden = true;
        result.replaceChildren(
          ...renderWarnings(draft),
          ...renderDraft(draft, () => container.closest("dialog")?.close()),
        );
      } catch (error) {
        result.replaceChildren(showFailure(error));
      }
    };
    fileInput.onchange = checkFile;
    // The same file can then be selected again after a correction.
    fileInput.onclick = () => {
      fileInput.value = "";
    };
    form.oninput = () => {
      container.lastElementChild?.replaceWith(createElement("div"));
      checkButton.hidden = false;
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      checkFile();
    };
    container.append(form, createElement("div"));
  });
}

/** @param {{warnings: string[]}} draft */
export function renderWarnings({ warnings }) {
  return warnings.map((warning) =>
    createElement("p", { className: "remark" }, formatMessage("common:noteCause", { cause: describeMessage(warning) })),
  );
}

/** Returns the result for the user. An import needs no idempotency key, since it adds nothing twice. @param {ImportDraft} draft */
async function saveImport({ operations, row_numbers: rowNumbers }) {
  try {
    await sendWithApproval(formatMessage("catalogue:import"), (approval) =>
      postJson("/v1/operations?bulk=true", { entries: operations }, undefined, IMPORT_TIMEOUT_MS, approval),
    );
    await refreshPage();
    return formatMessage("catalogue:fileIsImported");
  } catch (error) {
    if (!isRefusal(error)) return formatMessage("catalogue:resultIsUnknown", { cause: describeFailure(error) });
    const message = error.message.replace(/^line \d+/, error.line ? `row ${rowNumbers[error.line - 1]}` : "");
    return formatMessage("catalogue:nothingIsImported", { cause: describeMessage(message, error.code) });
  }
}

/** @param {ImportDraft} draft */
function renderImport(draft) {
  const { operations, row_numbers: rowNumbers, row_count: rowCount, skipped_row_count: skippedCount } = draft;
  const summary = createElement(
    "p",
    { role: "status" },
    formatMessage("catalogue:newOrChangedRows", { changedCount: rowCount - skippedCount, skippedCount }),
  );
  const button = createButton(
    formatMessage("catalogue:import"),
    async () => {
      if (!(await requireSignIn())) return;
      button.remove();
      summary.textContent = formatMessage("catalogue:importing");
      summary.textContent = await saveImport(draft);
    },
    "primary",
  );
  const indexes = [...operations.keys()].sort((first, second) => rowNumbers[first] - rowNumbers[second]);
  const rows = indexes.slice(0, PREVIEW_ROW_COUNT).map((index) => ({
    key: index,
    cells: [
      formatMessage("catalogue:row", {
        row: rowNumbers[index],
        operation: describeOperation(operations[index].operations?.at(-1) ?? operations[index]),
      }),
    ],
  }));
  return operations.length === 0
    ? [summary]
    : [summary, createActions(button), createTable([formatMessage("catalogue:firstChanges")], rows, "")];
}

/** @param {string} label @param {"items" | "sites" | "stock"} kind @param {string} columns */
export function createImportButton(label, kind, columns) {
  return createButton(label, () =>
    openFileDialog(
      label,
      formatMessage("catalogue:selectCsvOrXlsxFileWithColumns", { columns }),
      `import/${kind}`,
      renderImport,
    ),
  );
}
