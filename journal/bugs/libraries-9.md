# libraries-9: a client that is still sending loses the error

- **Found by** a model tester.
- **Symptom:** Python reported a broken pipe instead of 401 or 413.
- **Cause:** closing a socket with unread data resets it.
- **Fix:** after its last response, a connection discards input until the client closes it, pauses for 30 s, or has sent
  for 10 minutes. The limit of 20 s on connections without the token still applies.
- **Test:** `a_client_that_sends_its_whole_body_first_receives_the_error`.
- **Cost:** such a connection stays open for that time.
