# stores-3: a row with a trailing comma is refused as ambiguous (not changed)

- **Found by** a model tester. `north,rice,40,A1,25 kg bags,` under five columns is refused, and both releases import it.
- **Cause.** The fix of [convoys-4](convoys-4.md). The row has one cell too many, and also reads as the lot `A1,25 kg bags` with an empty note.
- **Why it stays.** Only the meaning of the words tells the two apart. The message names both readings and the repair, and nothing is saved.
