# console-back-and-forward: A browser test failed once, and the failure was not reproduced

"an interrupted write that is entered again after Back and Forward is saved once" failed once under load. Its output was not kept.

- **Attempt.** On 55247d0b, it passed 164 times with three or four runs on each core of a loaded machine.
- **A tap that the page discards.** Closing a dialog suspends the page's buttons, possibly after the test has found them enabled. In 716 cycles of Cancel and Issue under CPU load, no tap was lost.
- **A failed navigation, or stale storage.** 629 cycles of Back, Forward and a tap showed neither.
- **Open:** The cause is unknown, and neither the test nor the product was changed for it. Keep the output of the next failure.
