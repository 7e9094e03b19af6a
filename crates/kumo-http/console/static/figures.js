// Stores the figures of a stocktake until they are saved, since it takes hours.
//
// Other tabs write the same key, so each change starts from the stored lines.

/** @import {SheetLine} from "./sheet.js" */

/** @typedef {{site: string, figures: string[]}} FigureSet Identifies figures of the sheet of `site`. */

const KEY_PREFIX = "kumo.stocktake.";

/** @param {string} site @returns {SheetLine[]} */
export function readStoredLines(site) {
  return JSON.parse(localStorage.getItem(KEY_PREFIX + site) ?? "[]");
}

/** @param {string} site @param {SheetLine[]} lines */
function storeLines(site, lines) {
  if (lines.length > 0) localStorage.setItem(KEY_PREFIX + site, JSON.stringify(lines));
  else localStorage.removeItem(KEY_PREFIX + site);
}

/** @param {string} site @param {SheetLine} line */
export function storeLine(site, line) {
  const otherLines = readStoredLines(site).filter(({ item, lot }) => item !== line.item || lot !== line.lot);
  storeLines(site, line.text === "" ? otherLines : [...otherLines, line]);
}

/** @param {SheetLine} line */
function formatFigure({ item, lot, text }) {
  return JSON.stringify([item, lot, text]);
}

/** @param {string} site @param {SheetLine[]} lines @returns {FigureSet} */
export function createFigureSet(site, lines) {
  return { site, figures: lines.filter(({ text }) => text !== "").map(formatFigure) };
}

/** @param {FigureSet} figureSet */
export function discardFigures({ site, figures }) {
  const discardedFigures = new Set(figures);
  storeLines(
    site,
    readStoredLines(site).filter((line) => !discardedFigures.has(formatFigure(line))),
  );
}
