# A retry counted twice across the raise to rules 6

- **Found by:** `kumo check --upgrade-from` with release 0.4.0, `--confirmers 3 --camps 2 --devices 5 --backlog 150000 --rate 6000 --seconds 150 --seed 3`, which reported 146. That run was not repeated.
- **Symptom:** A node that had lost more than 256 client keys saved a retry. Both attempts applied, the rows were flagged, and nothing reversed either. Release 0.4.0 does the same.
- **Cause:** [The reversal](0.3.0/K13.md) needed a wide tag in both attempts. A first attempt before the raise has a narrow one. So has the retry of a node that is
  restored to before the raise, which explains the reported entries under rules 1.
- **Fix:** A reload pairs the writes that share the 32 bits of every tag. If either tag is narrow, the search also requires equal operations, and a sign that the later writer had lost keys.
  That is its count of observed requests, or a `possible_retry` flag on one of its rows.
- **What was considered:**

  | Option | Assessment |
  | --- | --- |
  | The tag and equal operations alone | 500,000 requests in 1,000 groups of equal movements have such a collision with a probability of 3%. Its reversal would set no flag. |
  | The disk's own records as the sign | They are exact, but a second loss takes them. The check's nodes had several. |
  | The observed count alone | It shows nothing once the node has saved 256 more keys than it lost. |
  | Counting the member's requests between both attempts | Exact, but it reads up to two weeks of history for each pair. |

- **Cost and limits:** A reload keeps 32 bytes for each request until it ends. A collision of equal movements is reversed wrongly if its row has that flag, which stays.
  If the count shows nothing and a clerk has counted the rows first, the stock is right, but the history keeps both attempts. A hub of release 0.4.0 finds no narrow pair.
- **Test:** `crates/kumo-cli/tests/interface/retries/narrow_reversals.rs`
