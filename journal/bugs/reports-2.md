# reports-2: a gateway's login page counted as success

- **Found by:** A model tester.
- **Symptom:** `import stock` reported saved rows, and `bundle export` stored HTML.
- **Cause:** The client followed redirects, and several commands never read the body.
- **Fix:** The client refuses HTML, and redirects that change the method. Imports and `choose-chain` require their
  receipts or summary.
- **Test:** `a_replaced_or_truncated_response_fails_and_keeps_the_backup`.
- **Cost:** A proxy that answers 301 or 302 needs its target as `--api-url`.
