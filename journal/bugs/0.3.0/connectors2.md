# connectors2: a stocktake sheet counted twice, or not at all

A model tester found it on 2dee6307.

- **How it showed.** A second import reset added lots. With clocks that differed, a sheet added its variance twice or was skipped.
- **Cause.** Only stamped rows were checked, by two nodes' wall clocks.
- **Fix.** A stamp has the row's counter of counts. An added row is skipped if it has been counted, and either every stamped row
  is skipped or its count follows the sheet's time.
- **Tests.** The scripts `stocktake_added_row_counts_twice.py` and `stocktake_sheet_depends_on_clocks.py`, and those of files4 and
  files17.
