# raise-9: behind a 0.1.0 relay, `rules upgrade` blames the hubs

- **Found by** a model tester.
- **Cause:** such a relay forwards no query to a hub.
- **Fix:** the error also says to upgrade the relay. There is no test, since only text changed.
