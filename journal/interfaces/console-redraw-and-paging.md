# Console: redraws, taps and paging

## Problem

In Chromium, with keystrokes 120 ms apart and taps 150 ms apart, release 0.1.0 saved the item `b` for `bandage`, and
released two reservations on one double tap. A double tap on Save also pressed the row's button under the dialog.
It kept the old elements, with their old handlers, if a redraw looked the same, and otherwise replaced all of them.
It read 50 latest rows and 200 confirmed rows, so the two lists could cover different keys.

## Options

The rejected options were judged by reasoning, and not built.

| Topic | Option | Result |
| --- | --- | --- |
| Redraw | A UI library | Needs a build step or a vendored copy. The keyed patch is about 35 lines. |
| Redraw | Patch in place, copy handlers, wait while a pointer is pressed | Chosen. |
| Taps | Confirm every action | Doubles the taps of routine work, and the second tap can land on Save. |
| Taps | Disable every button that has moved | Loses taps on a busy list. |
| Taps | Disable buttons for 700 ms after an own write; ask if another node's write moved the button | Chosen. |
| Two views | Read more confirmed rows | Any factor fails for some number of removed rows. |
| Two views | Read both from one cursor, and cut at the smaller last key | Chosen. Pages have no row limit. |
| Search | Filter in the browser | Downloads the whole list at each change of the view. |
| Search | A `search` parameter that scans on the node | Chosen. It needs no index, so rows and snapshots do not grow. |

## What failed

- The first check for a moved button used the element in the handler's closure. A patch copies the handler to the
  retained element, so the check never fired, and the test released the wrong row. It now uses `currentTarget`.
- Figures that could not wrap pushed the buttons off a 1,024-pixel screen beside a 16-digit balance.
- Adding `items` to the schema of "any JSON" did not satisfy `openapi-python-client`. The empty schema does. Inline
  operation schemas then gave duplicate class names, so each is now a named component.
