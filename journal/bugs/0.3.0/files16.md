# files16: A code was unreadable beside parts of its neighbours

A model tester found it on 2dee6307.

- **How it showed.** No photograph of a long waybill's first code was read.
- **Cause.** The decoder tries one grouping per finder pattern, and took those of the neighbours.
- **Fix.** If nothing is read, up to four squares of three patterns are tried with the other patterns erased. This also reads waybills that
  are already printed. Ordering squares only by their distance from the center failed on a grid: squares of neighbours' patterns are as
  central. Those that enclose no other pattern come first.
- **Tests.** `photo.rs`: `a_code_is_read_beside_parts_of_adjacent_codes`. The images are synthetic.
