# K72: A wiped hub votes and reconciles only once it has the history

- **Found by:** A model, in the project's records of release 0.3.0.
- **No fix:** A hub that has lost its disk is one of the copies that each earlier certificate counts. If it voted without the history, a majority could go on while one disk has the only copy. The delay is the price of that rule, and the other hubs confirm meanwhile. A reconciliation needs the outcomes of the entries that it corrects.
- **Not attempted:** Shortening the 6 minutes at 64 million entries, and reading the archives off the core thread. Both are speed work, and neither changes an answer.
