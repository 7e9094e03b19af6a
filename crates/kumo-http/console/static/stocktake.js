// A site's stocktake, on the screen or from a file, with a review of its variances.

import { downloadFile, getJson, postDraft } from "./api.js";
import { getNodeTime } from "./clock.js";
import { addDetail, createActions, createButton, createElement, createTable } from "./dom.js";
import { InputError, NOTE_FIELD } from "./fields.js";
import { createFigureSet, discardFigures, readStoredLines, storeLine } from "./figures.js";
import { openFileDialog, renderWarnings } from "./files.js";
import { showPageFailure } from "./header.js";
import { openListDialog } from "./history.js";
/** @import {Operation} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
/** @import {FigureSet} from "./figures.js" */
/** @import {SheetLine} from "./sheet.js" */
import { formatMessage, formatNumber } from "./i18n.js";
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
      addDetail(formatNumber(line.ledger), line.has_moved ? formatMessage("stocktake:laterMovementsAreKept") : ""),
      formatNumber(line.counted),
      createElement("strong", {}, describeChange(line.variance)),
    ],
  }));
  const varianceCount = lines.filter(({ variance }) => variance !== 0).length;
  const summary = formatMessage("stocktake:countedLots", {
    count: draft.lines.length,
    varianceCount,
    uncountedRowCount: draft.uncounted_row_count,
  });
  return [
    ...renderWarnings(draft),
    createElement(
      "p",
      {},
      summary,
      lines.length > rows.length
        ? ` ${formatMessage("stocktake:countLargestVariancesFollow", { count: rows.length })}`
        : "",
    ),
    createTable(
      [
        formatMessage("common:item"),
        formatMessage("common:ledger"),
        formatMessage("stocktake:counted"),
        formatMessage("stocktake:variance"),
      ],
      rows,
      draft.lines.length > 0 ? formatMessage("stocktake:noFigureOfTheseLotsDiffers") : "",
    ),
  ];
}

/** Each count is its own entry, so that a concurrent count of one lot rejects no other. @param {StocktakeDraft} draft @param {FigureSet} [figureSet] @param {() => void} [onSaved] */
function openReview(draft, figureSet, onSaved) {
  const readValues = () => {
    if (draft.operations.length === 0) throw new InputError(formatMessage("stocktake:noCountIsLeftToSave"));
    return {};
  };
  openWriteDialog({
    title: formatMessage("stocktake:reviewStocktakeOfSite", { site: isolateName(draft.site) }),
    fields: [NOTE_FIELD],
    createEditor: () => ({ elements: renderVariances(draft), readValues }),
    buildRequest: (values) => ({
      path: "/v1/operations",
      body: { entries: draft.operations.map((operation) => ({ ...values, ...operation })) },
      description: formatMessage("stocktake:countLots", { count: draft.lines.length, site: isolateName(draft.site) }),
      figureSet,
    }),
    onSaved,
  });
}

/** @param {QuantitySheet} sheet */
function formatCounts(sheet) {
  const lines = sheet.readQuantities();
  if (lines.length === 0) throw new InputError(formatMessage("common:noLineHasQuantity"));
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
export function openSheet(site) {
  return openListDialog(
    formatMessage("stocktake:stocktakeOfSite", { site: isolateName(site) }),
    formatMessage("stocktake:sheetIsNotAvailable"),
    async (container, signal) => {
      const { items } = await getJson("/v1/stocktake-sheet", { site }, signal);
      const sheet = new QuantitySheet({
        headings: [formatMessage("common:ledger"), formatMessage("stocktake:counted")],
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
        formatMessage("stocktake:review"),
        async () => {
          reviewButton.disabled = true;
          try {
            alert.textContent = "";
            const [counts, figureSet] = [formatCounts(sheet), createFigureSet(site, sheet.lines)];
            await checkScannedQuantities(sheet.readQuantities());
            openReview(await postDraft("stocktake", counts, { site }), figureSet, closeSheet);
          } catch (error) {
            alert.textContent = formatMessage("stocktake:reviewIsNotAvailable", { cause: describeFailure(error) });
          }
          reviewButton.disabled = false;
        },
        "primary",
      );
      const discardButton = createButton(
        formatMessage("stocktake:discardFigures"),
        () => confirm(formatMessage("stocktake:discardEveryFigureOnThisSheet")) && discardSheet(),
      );
      const [startTime] = storedLines.map(({ countedAt }) => countedAt).sort();
      if (startTime)
        container.append(
          createElement(
            "p",
            { className: "remark" },
            formatMessage("stocktake:thisContinuesUnsavedStocktakeOfTime", { time: describeTime(startTime) }),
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
  const hint = formatMessage("stocktake:selectFilledSheetOrAnyCsv");
  return openFileDialog(formatMessage("stocktake:uploadStocktake"), hint, "stocktake", (draft, closeDialog) => {
    closeDialog();
    openReview(draft);
    return [];
  });
}

/** @type {PageRenderer} */
export async function renderStocktake({ site }) {
  const uploadButton = createButton(formatMessage("stocktake:uploadFilledSheet"), openStocktakeFile);
  if (!isKnownName("site", site)) {
    return {
      elements: [
        createElement("p", {}, formatMessage("stocktake:enterSiteAboveToCountIt")),
        createActions(uploadButton),
      ],
      next: null,
    };
  }
  const downloadSheet = () =>
    downloadFile("/v1/stocktake-sheet", { site, csv: "true" }, `stocktake ${site}.csv`).catch(showPageFailure);
  const elements = [
    createElement("p", {}, formatMessage("stocktake:openOrDownloadSheetOfJustBefore", { site: isolateName(site) })),
    createActions(
      createButton(formatMessage("stocktake:countOnThisScreen"), () => openSheet(site), "primary"),
      createButton(formatMessage("stocktake:downloadSheet"), downloadSheet),
      uploadButton,
    ),
  ];
  return { elements, next: null };
}
