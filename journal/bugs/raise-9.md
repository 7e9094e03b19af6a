# raise-9: behind a 0.1.0 relay, `rules upgrade` blames the hubs

- **Found by** a model tester.
- **Cause:** such a relay forwards no query to a hub.
- **Fix:** the error also says to upgrade the relay.
- **Test:** `an_unanswered_query_of_the_releases_names_the_relay`.
- **Cost:** the raise still needs an admin that is not behind such a relay.
