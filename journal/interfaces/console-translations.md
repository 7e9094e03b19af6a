# Console: translations

The console had about 650 English strings in its scripts, many of them joined from fragments. It has no build step and no dependencies, and must run in Chromium 105.
The options below were compared by reasoning, and only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| Format | ICU MessageFormat or Fluent need a library, and so a build or a vendored copy. | JSON with `{name}`, and one object of forms for a plural. `Intl` does the rest. |
| Files | One per language conflicts whenever two people add a page. One request per area slows each start. | One per language and area. The binary joins them at compile time. |
| Changing the language | Redrawing needs every constant to become a function. | The page reloads, and a top-level `await` loads the messages before any module uses them. |
| Names | Messages as DOM nodes allow `bdi`, but titles, labels and stored results are plain text. | `bdi` for a name alone, and the Unicode isolates within a message. Isolating every value automatically would strip the isolates of a nested message. |
| The node's refusals | Structured errors would change about 100 places in the ledger and the API. The code alone loses the quantities and who holds the goods. | The console matches each clause against an English pattern. A test finds each pattern's text in the sources, and a clause without a pattern is shown in English after a summary. |
| Printed pages | Translating in Rust would repeat the plurals and formats. | The node marks text, numbers and dates, and the console replaces them. |

A locale-aware parser would read `1,500` as 1500 in English and 1.5 in French, on one shared tablet. So every point and comma is refused, in every language.

What went wrong on the way:

- The narrow layout selected cells by their English heading, and would have lost its column widths in any other language.
- The question about a quantity that looks like a barcode showed it with thousands separators, which hid the resemblance. An existing test caught that.
