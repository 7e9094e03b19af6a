# restart1: a restarted node answered nothing for up to 28 s on a busy machine

A model found it with `kumo check`, on seeds 9207 and 7301, while the machine had 4 to 10 runnable threads per core. P5 allows 15 s.

- **Cause:** a start replays up to 300,000 entries on the view's thread, whose niceness of 10 gives it a tenth of another thread's time. That priority
  is meant to favour local requests, but they all wait for the first view.
- **Fix:** the thread lowers its priority once the first view is published.
- **Test:** `fault_tests/limits/first_view_has_low_priority.py` reads the priorities, since a test must not time the product.
- **Cost and limits:** that replay competes with other programs. It still takes longer on a busy machine, and the gain was not timed under an equal load.
