// Reads the numbers that a user types, in the digits of any script.

import { formatMessage, locale } from "./i18n.js";

/** Separates thousands in some languages and decimals in others, so the same keys mean 1,500 or 1.5. */
const AMBIGUOUS_SEPARATOR_PATTERN = /[.,\u060c\u066b]/;
/** Groups of three, with Arabic's thousands separator. A space is one only where the locale writes numbers so. */
const GROUPED_NUMBER_PATTERN = /\s/.test(new Intl.NumberFormat(locale).format(1e6))
  ? /^[1-9]\d{0,2}([\s\u066c]\d{3})+$/
  : /^[1-9]\d{0,2}(\u066c\d{3})+$/;

/** Replaces each decimal digit by its ASCII equivalent. @param {string} text */
export function normalizeDigits(text) {
  // Unicode encodes each script's digits as ten consecutive code points, in ascending order.
  return text.replace(/\p{Nd}/gu, (digit) => {
    let precedingCount = 0;
    while (/\p{Nd}/u.test(String.fromCodePoint((digit.codePointAt(0) ?? 0) - precedingCount - 1))) precedingCount++;
    return String(precedingCount % 10);
  });
}

/** Returns NaN unless `text` is a whole number with only one reading. @param {string} text */
export function parseQuantity(text) {
  // Text that is copied from a right-to-left page has directional marks.
  const digits = normalizeDigits(text).replace(/[\u061c\u200e\u200f]/g, "");
  return /^\d+$/.test(digits) || GROUPED_NUMBER_PATTERN.test(digits) ? Number(digits.replace(/\D/g, "")) : Number.NaN;
}

/** Returns advice if `text` has a point or a comma, and otherwise "". @param {string} text */
export function describeSeparator(text) {
  return AMBIGUOUS_SEPARATOR_PATTERN.test(text) ? formatMessage("forms:ambiguousSeparator") : "";
}
