# operator-15: `kumo join` did not save the hubs' addresses

- **Found by:** A model tester.
- **Symptom:** The device reached no peer after the inviter stopped.
- **Cause:** The download ended before the address file was written.
- **Fix:** `join` waits until it has every hub's address, and until the file is written.
- **Test:** kumo-cli `interface`: `joined_device_reaches_another_hub_if_the_inviter_has_stopped`.
- **Cost:** Up to 5 s and four round trips if a hub has announced no address.
