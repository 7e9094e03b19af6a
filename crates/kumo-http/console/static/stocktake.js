// A site's stocktake, on the screen or from a file, with a review of its variances.

/** @import {Operation} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
/** @import {FigureSet} from "./figures.js" */
/** @import {SheetLine} from "./sheet.js" */
import { downloadFile, getJson, postDraft } from "./api.js";
import { getNodeTime } from "./clock.js";
import { addDetail, createActions, createButton, createElement, createTable } from "./dom.js";
import { InputError, NOTE_FIELD } from "./fields.js";
import { createFigureSet, discardFigures, readStoredLines, storeLine } from "./figures.js";
import { openFileDialog, renderWarnings } from "./files.js";
import { showPageFailure } from "./header.js";
import { openListDialog } from "./history.js";
import { isKnownName } from "./names.js";
import { checkScannedQuantities, QuantitySheet } from "./sheet.js";
import { describeChange, describeFailure, describeItem, describeProduct, describeTime, isolateName } from "./text.js";
import { openWriteDialog } from "./writes.js";

/**
 * @typedef {{item: string, lot: string, name: string | null, ledger: number, counted: number, variance: number, has_moved: boolean}} VarianceLine
 * @typedef {{site: string, operations: Operation[], lines: VarianceLine[], uncounted_row_count: number, warnings: string[]}} StocktakeDraft
 */

const MAX_REVIEW_ROW_COUNT = 1000;

/** @param {StocktakeDraft} draft */
function renderVariances(draft) {
  const lines = draft.lines.filter((line) => line.variance !== 0 || line.has_moved);
  lines.sort((first, second) => Math.abs(second.variance) - Math.abs(first.variance));
  const rows = lines.slice(0, MAX_REVIEW_ROW_COUNT).map((line) => ({
    key: [line.item, line.lot],
    cells: [
      addDetail(describeItem(line), describeProduct(line)),
      addDetail(line.ledger.toLocaleString(), line.has_moved ? "Later movements are kept." : ""),
      line.counted.toLocaleString(),
      createElement("strong", {}, describeChange(line.variance)),
    ],
  }));
  const varianceCount = lines.filter(({ variance }) => variance !== 0).length;
  const summary = `Counted lots: ${draft.lines.length}. With a variance: ${varianceCount}. Not counted, and unchanged: ${draft.uncounted_row_count}.`;
  return [
    ...renderWarnings(draft),
    createElement("p", {}, summary, lines.length > rows.length ? ` The ${rows.length} largest variances follow.` : ""),
    createTable(
      ["Item", "Ledger", "Counted", "Variance"],
      rows,
      draft.lines.length > 0 ? "No figure of these lots differs from the ledger." : "",
    ),
  ];
}

/** Each count is its own entry, so that a concurrent count of one lot rejects no other. @param {StocktakeDraft} draft @param {FigureSet} [figureSet] @param {() => void} [onSaved] */
function openReview(draft, figureSet, onSaved) {
  const readValues = () => {
    if (draft.operations.length === 0) throw new InputError("no count is left to save");
    return {};
  };
  openWriteDialog({
    title: `Review the stocktake of ${isolateName(draft.site)}`,
    fields: [NOTE_FIELD],
    createEditor: () => ({ elements: renderVariances(draft), readValues }),
    buildRequest: (values) => ({
      path: "/v1/operations",
      body: { entries: draft.operations.map((operation) => ({ ...values, ...operation })) },
      description: `Count ${draft.lines.length} ${draft.lines.length === 1 ? "lot" : "lots"} at ${isolateName(draft.site)}`,
      figureSet,
    }),
    onSaved,
  });
}

/** @param {QuantitySheet} sheet */
function formatCounts(sheet) {
  const lines = sheet.readQuantities();
  if (lines.length === 0) throw new InputError("no line has a quantity");
  return JSON.stringify(
    lines.map(({ item, lot, quantity, stamp, countedAt }) => ({
      item,
      lot,
      counted: quantity,
      stamp,
      counted_at: countedAt,
    })),
  );
}

/** @param {string} site */
function openSheet(site) {
  return openListDialog(
    `Stocktake of ${isolateName(site)}`,
    "The sheet is not available",
    async (container, signal) => {
      const { items } = await getJson("/v1/stocktake-sheet", { site }, signal);
      const sheet = new QuantitySheet({
        headings: ["Ledger", "Counted"],
        describeDifference: (difference) => (difference ? describeChange(difference) : ""),
        allowsNewLines: true,
        onInput: (line) => {
          // A figure that is entered again belongs to the present sheet.
          const row = items.find((/** @type {SheetLine} */ { item, lot }) => item === line.item && lot === line.lot);
          Object.assign(line, { stamp: row?.stamp, reference: row?.ledger ?? 0 });
          line.countedAt = new Date(getNodeTime()).toISOString();
        },
        onChange: (line) => storeLine(site, line),
      });
      const storedLines = readStoredLines(site);
      const lines = [
        ...items.map((/** @type {any} */ line) => ({ ...line, reference: line.ledger, text: "" })),
        ...storedLines,
      ];
      sheet.setLines([...new Map(lines.map((line) => [JSON.stringify([line.item, line.lot]), line])).values()]);
      const closeSheet = () => container.closest("dialog")?.close();
      const discardSheet = () => {
        discardFigures(createFigureSet(site, sheet.lines));
        closeSheet();
      };
      const alert = createElement("p", { role: "alert" });
      const reviewButton = createButton(
        "Review",
        async () => {
          reviewButton.disabled = true;
          try {
            alert.textContent = "";
            const [counts, figureSet] = [formatCounts(sheet), createFigureSet(site, sheet.lines)];
            await checkScannedQuantities(sheet.readQuantities());
            openReview(await postDraft("stocktake", counts, { site }), figureSet, closeSheet);
          } catch (error) {
            alert.textContent = `The review is not available: ${describeFailure(error)}.`;
          }
          reviewButton.disabled = false;
        },
        "primary",
      );
      const discardButton = createButton(
        "Discard the figures",
        () => confirm("Discard every figure on this sheet?") && discardSheet(),
      );
      const [startTime] = storedLines.map(({ countedAt }) => countedAt).sort();
      if (startTime)
        container.append(
          createElement(
            "p",
            { className: "remark" },
            `This continues the unsaved stocktake of ${describeTime(startTime)}.`,
          ),
        );
      container.append(
        sheet.element,
        createElement("div", { className: "actions sticky" }, reviewButton, discardButton, alert),
      );
    },
  );
}

function openStocktakeFile() {
  const hint = "Select a filled sheet, or any CSV or .xlsx file with the columns item, lot and counted.";
  return openFileDialog("Upload a stocktake", hint, "stocktake", (draft, closeDialog) => {
    closeDialog();
    openReview(draft);
    return [];
  });
}

/** @type {PageRenderer} */
export async function renderStocktake({ site }) {
  const uploadButton = createButton("Upload a filled sheet", openStocktakeFile);
  if (!isKnownName("site", site)) {
    return {
      elements: [createElement("p", {}, "Enter a site above to count it."), createActions(uploadButton)],
      next: null,
    };
  }
  const downloadSheet = () =>
    downloadFile("/v1/stocktake-sheet", { site, csv: "true" }, `stocktake ${site}.csv`).catch(showPageFailure);
  const elements = [
    createElement(
      "p",
      {},
      `Open or download the sheet of ${isolateName(site)} just before you count. You see the variances before anything is saved, and a lot without a figure stays as it is.`,
    ),
    createActions(
      createButton("Count on this screen", () => openSheet(site), "primary"),
      createButton("Download the sheet", downloadSheet),
      uploadButton,
    ),
  ];
  return { elements, next: null };
}
