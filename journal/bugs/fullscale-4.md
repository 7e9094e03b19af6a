# fullscale-4: a newly promoted hub answers 410 (open)

- **Found by** a model tester. It lasts 10 to 30 ms, and showed up to 1.4 s after a promotion on a busy machine. The hub has the data.
- The cause was not traced. No fix was tried, and there is no test.
