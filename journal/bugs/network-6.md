# network-6: A snapshot download restarted for ever on a slow or interrupted link

- **Found by:** A model tester.
- **Symptom:** A new device had no view after 260 s, at 28 kbit/s or with outages.
- **Cause:** Only a whole piece counted as progress, and each request changed the stream id inside the piece, so the
  transport could not resume it.
- **Fix:** Bytes of an incomplete message postpone the timeouts of snapshot, history and outcome requests. A stream that
  delivered no piece keeps its id on the next link. The variant with outages still failed after that: the hub's offer,
  delayed for relay selection, cancelled the resumed request. An offer no longer delays its current source.
- **Test:** kumo-sync: `bytes_of_an_incomplete_message_postpone_the_deadline_within_a_limit`,
  `a_delayed_offer_of_the_source_does_not_restart_its_request`. kumo-replica:
  `an_interrupted_first_piece_has_the_same_bytes_on_the_next_link`.
- **Cost:** On a link that is busy with other slow messages, a dropped request is repeated up to 10 minutes later.
