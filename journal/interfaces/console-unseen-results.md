# Console: results that nobody has seen

## Problem

A model tester paused a node, pressed Save, reloaded, and entered the issue again. It counted twice, in 3 of 3 tries if the new page arrived after the write's
response. A page runs until its successor arrives. The old one got the receipt, closed its dialog and deleted the stored attempt, so the new one had no banner.

The console took a displayed result for a seen one. The same cause hid a refusal or a question during a reload, a receipt in a hidden tab, and a receipt
whose page could not be redrawn. **Dismiss** also deleted results that had arrived after the banner was drawn, and could take the position of **Retry** just before a tap.

## Options

| Option | Result |
| --- | --- |
| Keep the attempt after `beforeunload` | Not built. A discarded tab or a killed browser sends no such event. |
| Count a result as seen after some seconds | Not built. The new page comes from the slow node, so it can take any time. |
| Keep the attempt as "Result unknown" until the next tap | Not built. After any reload, the next write would reuse the key, and get "Another write was saved". |
| **Store the known result until the next tap on the page that displayed it** | Chosen. Any other page moves it to the banner, where an equal write is saved as one. |

- **Cost.** A reload directly after a write shows "Saved once", and an equal write then asks whether it is a second one.
- **Limit.** The store is the browser's `localStorage`. Another browser does not have it, and a browser writes it to disk with a delay.
- **A wrong test.** The first version routed the page under the wrong path, so its reload was not delayed. It failed with the fix too, which showed that.
- **Tests.** `unseen_results.test.js`. Five of its six tests failed first; the sixth checks that an ordinary write leaves no banner.
