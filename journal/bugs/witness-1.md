# witness-1: after a wipe, the retry of a rejected write is evaluated again

- **Found by** a model tester, in a recorded check. The first attempt was confirmed as rejected, with no conflict. Its retry applied, and flagged the row.
- **Cause.** The rules do that on purpose: a `duplicate` says that the goods are recorded, and that attempt recorded none. The goods count once.
  Two pages said that every such retry is a `duplicate`. No release has promised that.
- **Change.** Those pages only.
