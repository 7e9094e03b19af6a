# file-leads: Further ways to misread a file

Model testers listed these as leads on 2dee6307 and 55247d0b.

- **How it showed.** Each was read with no error: a row of height 0; a quantity shown in thousands or percent; a text formula without a
  result; `Quantity` instead of `Counted Qty` as the count; a lot column such as `Lot/Serial Number`; `8.7e+12`, a ditto mark or `Page 1 of
  1` as a name; the Buddhist year 2570. Two rows of one lot in a packing list made a line that no amendment could name, and a scanner's
  `]Q1` made a code unknown.
- **Cause.** Each check knew only the forms that an earlier find had used.
- **Fix.** The first three and the last two kinds of cell are refused. Column names match by their words. Repeated rows are added up, and
  the prefix is dropped. The export also escapes a lot that looks like a timestamp.
- **Tests.** `workbook/tests.rs`, `import/tests.rs` and `packing_lists.rs`. Each new test failed first.
- **Cost and limits.** The Nepali year 2084 is also a plausible Gregorian date, and is accepted.
