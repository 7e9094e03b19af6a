# half-close: a client that closed its sending side got no response

- **Found by** a model tester.
- **Cause:** hyper took the end of the input for a disconnection. Its option `half_close` alone would stop the cancellation
  of searches whose client has gone.
- **Fix:** once the input of a pending request has ended, `ClientStream` sends the response's first bytes early. Only a closed
  socket makes that fail.
- **A regression of that fix:** the check reads one byte ahead, and the next read returned only that byte. Any upload that
  lasted over 50 ms fell to about 250 kB/s. A test with a 48 MB body timed out. A read now continues after that byte.
- **Tests:** `a_client_that_half_closes_receives_its_response`, `a_disconnection_cancels_the_request` and
  `a_delayed_body_is_read_in_large_chunks`.
- **Cost:** a closed event stream is noticed at its next writes, within about 30 s.
