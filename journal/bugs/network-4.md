# network-4: A removed device never finished its upload on a slow uplink

- **Found by:** A model tester.
- **Symptom:** 4 of 32 writes arrived in 260 s at 128 kbit/s.
- **Cause:** The link of a non-member was closed after 60 s, and its partial message was dropped.
- **Fix:** Each further KiB of a bulk message renews the link's lifetime. The partial message is kept, and offered only
  to its sender.
- **Test:** kumo-sync `topology`: `the_link_of_an_unknown_key_lasts_only_while_it_delivers`. kumo-transport `loopback`:
  `message_of_a_removed_key_reports_progress_and_resumes_on_the_next_link`.
- **Cost:** An unknown key that keeps sending holds its link longer. The 25th link still displaces the most idle one.
  Partial messages take up to 20 MiB.
