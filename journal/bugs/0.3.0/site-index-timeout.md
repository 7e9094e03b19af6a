# site-index-timeout: A thin link never delivered a site's cards

A model tester listed it as a lead on 2dee6307, and a model developer reproduced it.

- **How it showed.** At 10 kbit/s, a tablet had stored no page after 515 kB.
- **Cause.** A page takes up to 210 s, and the timeout was 120 s.
- **Fix.** The timeout is 600 s. That alone left the test failing: the pause that frees the link came before the page was stored. It now follows that.
- **Tests.** `thin_link_never_downloads_site_index.py`, which failed first.
- **Cost and limits.** A lost request can delay the download by 600 s.
- **The script later failed on a right product.** The only page arrived after 152 s, and was installed between two polls. It now also accepts the installed index.
