# K80, D23: a device could not amend or reverse an entry that it had pruned

A model tester found it on 2dee6307.

- **How it showed.** The entry was on the device's card, and its amendment was refused.
- **Cause.** A decision embeds its target, which the node read only from its own history.
- **Fix.** Before such a write or draft, the node fetches the target from a hub, which also checks for forgotten decisions. The node first removes any target that a client has supplied.
- **Cost.** One round trip per 64 pruned targets. A hub of 0.3.0 does not answer.
- **Limit.** Without a hub, the write is still refused. The site index has only the lines of one site, and an amendment or reversal must embed the whole entry.
- **Test.** `a_device_amends_and_reverses_pruned_entries_while_it_reaches_a_hub`.
