# A new device behind a 0.1.0 relay stays `catching_up`

- **Found by** a model tester, once. It repeats whenever the relay has started after a raise of the rules. 0dcaae3 has it too.
- **Cause:** a first view needs the checkpoint count of a ready peer, and a relay that is too old for the rules never becomes ready.
  The stall lasts until the device reaches another peer.
- **Fix:** the device asks a hub for its count, by an outcome request, since 0.1.0 forwards no query.
- **Rejected:** using the relay's count after a timeout. The relay may be in the middle of a slow download.
- **Test:** `a_new_device_gets_a_view_behind_a_relay_that_is_too_old_to_have_one`.
- **Cost:** the first view takes 3 s, and needs an upgraded hub. Behind a relay that is downloading, each device sends one small request per 3 s
  until it has an answer.
