# A rejected join hides a movement from a count (fixed)

The goods model found it with seed 40070432, once in 200,000 histories.

- **Cause.** A `shipment.join` incremented `reports` only if it applied, since its bytes name no row. A count had seen it applied. The merge rejected it, and
  added one concurrent move, so the counter matched. The count then set the balance as exact: 7 with no flag, for a shelf of 8.
- **Fix.** A join changes no balance, so it is no report.
- **Not examined.** Two other increments depend on the state: a handoff's end without its line, and a void that is too large to embed its target.
  No history has shown a wrong row for either.
