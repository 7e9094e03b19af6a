# escrow-2: `/v1/events?view=confirmed` skipped positions

- **Found by** a model tester, on real processes. 0dcaae3 has it too.
- **Cause.** `start` had the confirmed view's length, and the events continued the latest view. No event announced the entries between.
- **Fix.** `start` always describes the latest view.
- **Test.** `a_stream_starts_at_the_latest_view_whatever_view_it_names`.
- **Cost.** None.
