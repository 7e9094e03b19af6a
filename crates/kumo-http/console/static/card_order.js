// Orders a stock card so that each count follows the movements that it includes.
//
// The node lists lines in the order of the merge, and gives a count its variance against the shelf. The balance of a
// count's line then lacks the included movements that merged later.

/** @import {CardLine} from "./history.js" */

/** @param {CardLine} line */
export function isCountLine({ counted, reverses }) {
  return counted !== undefined && !reverses;
}

/** @param {CardLine[]} lines */
function sumChanges(lines) {
  return lines.reduce((sum, { change }) => sum + change, 0);
}

/** @param {CardLine[]} lines */
function updateBalances(lines) {
  const lotBalances = new Map();
  let balance = 0;
  for (const line of lines) {
    balance += line.change;
    lotBalances.set(line.lot, (lotBalances.get(line.lot) ?? 0) + line.change);
    Object.assign(line, { balance, lot_balance: lotBalances.get(line.lot) });
  }
}

/**
 * Moves lines across a count by their times, if that gives its line the counted balance. It updates the balances.
 *
 * @param {CardLine[]} cardLines A whole card, oldest first.
 */
export function orderCardLines(cardLines) {
  let lines = cardLines;
  const times = new Map(lines.map(({ id, time }) => [id, time]));
  for (const count of cardLines.filter(isCountLine)) {
    if (count.lot_balance === count.counted) continue;
    const isMovable = (/** @type {CardLine} */ line) => line.lot === count.lot && line.time && !isCountLine(line);
    // An amendment or a reversal acts at the time of its target. Times have the same format, so they compare as text.
    const getTargetTime = (/** @type {CardLine} */ line) => times.get(line.amends ?? line.reverses ?? "");
    const index = lines.indexOf(count);
    const [earlierLines, laterLines] = [lines.slice(0, index), lines.slice(index + 1)];
    const excluded = earlierLines.filter((line) => isMovable(line) && (getTargetTime(line) ?? line.time) > count.time);
    const included = laterLines.filter(
      (line) => isMovable(line) && (line.time < count.time || (getTargetTime(line) ?? "~") <= count.time),
    );
    if (count.lot_balance + sumChanges(included) - sumChanges(excluded) !== count.counted) continue;
    const movedLines = new Set([...included, ...excluded]);
    const isUnmoved = (/** @type {CardLine} */ line) => !movedLines.has(line);
    lines = [...earlierLines.filter(isUnmoved), ...included, count, ...excluded, ...laterLines.filter(isUnmoved)];
    updateBalances(lines);
  }
  return lines;
}
