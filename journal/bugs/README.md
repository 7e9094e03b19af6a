# Bugs found up to release 0.3.0

- [backups-1: an import stored an abandoned chain as history](backups-1.md)
- [backups-2: a moved hub could not merge its former chain after a removal](backups-2.md)
- [backups-3: a backup with entries after a lost one failed to import](backups-3.md)
- [backups-4: `choose-chain` voided a confirmed membership change](backups-4.md)
- [backups-5: `choose-chain` dropped a readmission whose name was reused](backups-5.md)
- [backups-6: `choose-chain` ordered a write before an entry that it had seen](backups-6.md)
- [backups-7: a bundle without a checkpoint carried a write to the other chain](backups-7.md)
- [backups-8: a gateway's JSON counted as success](backups-8.md)
- [backups-9: moved hubs could not merge their former chain after a promotion](backups-9.md)
- [A truck's device reported confirmed entries as blocked](blocked-during-merge.md)
- [bounds-1: an upgrade expires new idempotency keys](bounds-1.md)
- [bounds-2: `kumo join` fails at a round trip of 2.5 s](bounds-2.md)
- [bounds-3: competitors are empty after 32 MiB of entries](bounds-3.md)
- [bounds-4: a lagging admin completes a withdrawn promotion](bounds-4.md)
- [bounds-5: a hub that missed an announcement waives an interrupted upload](bounds-5.md)
- [bounds-6: one batch of deletions takes gigabytes](bounds-6.md)
- [breaker-1: the retry of a saved acceptance was refused as a repeated delivery](breaker-1.md)
- [breaker-2: a wiped hub refused the chosen chain](breaker-2.md)
- [breaker-3: one damaged checkpoint disabled the search for a repeated delivery](breaker-3.md)
- [breaker-4: returned writes stay hidden if damage took all of a node's staged ones](breaker-4.md)
- [browser-1: A second, equal issue was silently taken for a retry](browser-1.md)
- [browser-2: A saved write was reported as not saved](browser-2.md)
- [browser-3: A waybill with an old spelling was accepted twice](browser-3.md)
- [browser-4: The correction of a pruned conflict hid competitors](browser-4.md)
- [browser-5: A mistyped waybill with a loss counted twice without a question](browser-5.md)
- [browser-6: A card's first pages ignored a shared import marker](browser-6.md)
- [browser-7: The acceptance of a cancelled handoff was no competitor](browser-7.md)
- [browser-8: Rows that were opened and closed offline vanished](browser-8.md)
- [browser-9: A hub of the previous release broke a device's history](browser-9.md)
- [browser-10: A pruned device served an old hub's wrong card](browser-10.md)
- [camps-1: a lagging device downloaded and discarded the same entries repeatedly](camps-1.md)
- [camps-2: the advice of `recovery_pending` did not work under an old leader](camps-2.md)
- [`kumo check` no longer tested the refusal of an offline hub](check-offline-hub.md)
- [choices-1: hubs that were restored after `recover follow` confirmed without `trust-disk`](choices-1.md)
- [choices-3: a restored only hub did not dial the device that `--peer` names](choices-3.md)
- [choices-4: a repeated acceptance of a delivery of rules 2 counted twice](choices-4.md)
- [clients-1: a sweep of idempotency keys writes a WAL frame that cannot be read](clients-1.md)
- [clients-2: The stock card disagreed with the stock at a site with over 256 rows](clients-2.md)
- [clients-3: A pruned device said that a conflict had no competitors](clients-3.md)
- [clients-4: a resumed event stream replaces confirmed positions](clients-4.md)
- [clients-5: ditto marks join two rows of an import](clients-5.md)
- [clients-6: Silent DNS blocked an offline device's API](clients-6.md)
- [clients-7: event streams bypass the memory limit](clients-7.md)
- [clients-8: a busy hub looks absent](clients-8.md)
- [clients-9: `write --json` drops `possibly_saved`](clients-9.md)
- [clients-10: Concurrent resolves of one group gave 409 `not_found`](clients-10.md)
- [clients-11: a wrong clock expires new idempotency keys](clients-11.md)
- [clients-12: Only one early receipt of each waybill name was listed](clients-12.md)
- [clients-13: Stock card lines named the wrong site, and lost notes](clients-13.md)
- [clients-14: idle API connections stopped all writes](clients-14.md)
- [clients-15: commands wait forever for a paused node](clients-15.md)
- [clients-16: rows above the header are dropped](clients-16.md)
- [clients-17: an import by 0.1.0 counts again](clients-17.md)
- [clients-18: Stock card lines named the wrong site, and lost notes](clients-18.md)
- [clients-19: `status --wait` ignores checkpoints in transit](clients-19.md)
- [clients-20: an interrupted list prints invalid JSON](clients-20.md)
- [clones-1: a restart or restore revives a withdrawn promotion](clones-1.md)
- [clones-2: an approval that took effect counts again](clones-2.md)
- [clones-3: a lagging device ends a restored device's wait](clones-3.md)
- [clones-4: a restored device stops waiting during a download](clones-4.md)
- [clones-5: a snapshot hides a fork](clones-5.md)
- [closing-1: a power loss on btrfs counts as a restore](closing-1.md)
- [commands-1: a note with a line break refuses a valid export](commands-1.md)
- [commands-2: a lot with an apostrophe is imported twice across releases](commands-2.md)
- [commands-3: ditto marks join rows that lack a required cell](commands-3.md)
- [commands-4: a split quantity among shorter rows is saved](commands-4.md)
- [commands-5: a title with `Dec 2026` refuses the file](commands-5.md)
- [commands-6: an interrupted summary leaves a wrong entry at a confirmed position](commands-6.md)
- [commands-7: a list is cut off if its reader pauses for 10 minutes](commands-7.md)
- [consensus-1: a lagging member is promoted at once](consensus-1.md)
- [consensus-1b: two lagging members are promoted, and one lost disk loses entries](consensus-1b.md)
- [consensus-2: A hub that was removed while it was down cut its camps off](consensus-2.md)
- [consensus-3: a confirmed role change changes nothing](consensus-3.md)
- [consensus-4: a delayed removal removes the replacement](consensus-4.md)
- [consensus-5: a revoked invitation enrols an admin](consensus-5.md)
- [consensus-6: a delayed change demotes a hub](consensus-6.md)
- [consensus-7: a withdrawn promotion completes](consensus-7.md)
- [consensus-8: A removed tablet never uploaded to a hub that replaced those it knew](consensus-8.md)
- [consensus-9: a wiped hub is `current` before it has history](consensus-9.md)
- [consensus-10: A write stalled while the status said that confirmation works](consensus-10.md)
- [consensus-11: a large checkpoint header livelocks the elections](consensus-11.md)
- [consensus-12: A device did not dial hubs that had been down for long](consensus-12.md)
- [console-1: A dialog that was closed during a slow save issued goods twice](console-1.md)
- [console-2: A count missed movements that cancel out](console-2.md)
- [console-3: Conflict buttons acted on conflicts that the page had not shown](console-3.md)
- [console-4: A correction that only opens a handoff was not offered](console-4.md)
- [console-5: Messages about interrupted writes were false](console-5.md)
- [console-6: The winner of a conflict was not shown](console-6.md)
- [console-7: An open task was shown as completed](console-7.md)
- [console-8: An unlisted waybill without its lot was counted twice](console-8.md)
- [console-9: A write had other values than its dialog showed](console-9.md)
- [console-10: History of one device was oldest first](console-10.md)
- [console-11: An emptied new row vanished, and estimates had no tentative mark](console-11.md)
- [console-12: Refusals gave false reasons](console-12.md)
- [console-13: History dropped its newest entries](console-13.md)
- [console-double-save: a write counted twice under the banner "Saved once"](console-double-save.md)
- [The console's merge test failed now and then](console-merge-test.md)
- [contract-1: a reboot between `init` and the first `serve` leaves no view](contract-1.md)
- [contract-2: a waybill that is accepted again counts twice](contract-2.md)
- [contract-3: `trust-disk` succeeds on a demoted hub](contract-3.md)
- [contract-4: a count that has seen the previous one is `concurrent_count`](contract-4.md)
- [contract-5: `kumo write --file` refuses a file that 0dcaae3 saves](contract-5.md)
- [contract-6: a title with a year or a page number refuses the file](contract-6.md)
- [The decoding limit of a message does not cover hubs](contract-g22.md)
- [A command ignores its timeout while the node is silent](contract-timeout.md)
- [Contradictions in the documents: resent counts, demotion and refused hubs](contradictions.md)
- [convoys-1: a refused acceptance flags the wrong route of a reused name](convoys-1.md)
- [convoys-2: an offer of another route hides a refused acceptance](convoys-2.md)
- [convoys-3: a refused retry reports a confirmed issue as "Not saved"](convoys-3.md)
- [convoys-4: shifted rows with more cells than the header are imported](convoys-4.md)
- [convoys-5: the retry of an interrupted group action is a 200 that closes nothing](convoys-5.md)
- [convoys-6: late offers of refused acceptances by name end the doubt](convoys-6.md)
- [copies-1: hubs whose earlier data was renamed back confirmed without `trust-disk`](copies-1.md)
- [copies-2: a hub that was stopped under load and then copied reported lost data](copies-2.md)
- [crew-1: after a wipe, the console reports a confirmed issue as "Not saved"](crew-1.md)
- [crew-2: Retry counts twice if another member answers at the address](crew-2.md)
- [crew-3: a stock card keeps every closed handoff in memory](crew-3.md)
- [crew-4: with its clock behind, an offline device reached a hub "now"](crew-4.md)
- [crew-5: unambiguous CSV files are refused](crew-5.md)
- [crew-6: two connected crews that enter the same count subtract twice](crew-6.md)
- [A delivery counts twice after the raise to rules 5](delivery-repeated-after-raise.md)
- [depots-1: two trucks count once after a doubt has ended](depots-1.md)
- [depots-2: a duplicate erases a true loss](depots-2.md)
- [depots-3: a corrected offer takes another truck's delivery](depots-3.md)
- [depots-4: a late offer ends the doubt that its own acceptance caused](depots-4.md)
- [depots-5: a refused offer and acceptance leave the destination unflagged](depots-5.md)
- [depots-6: a legacy correction leaves a handoff that creates goods](depots-6.md)
- [depots-7: counts do not end the doubt after a refused acceptance by name (open)](depots-7.md)
- [disasters-1: a pruned relay stalled a 0.1.0 device on a slow link](disasters-1.md)
- [disasters-2: a pruned device imported the other chain's bundle](disasters-2.md)
- [disasters-3: a merge undid an admin's later role assignment](disasters-3.md)
- [disasters-4: moving the unmerged bundle lifted the guard](disasters-4.md)
- [disasters-5: a moved hub wrote ahead of another node's entry](disasters-5.md)
- [disks-1: a failed first start after an upgrade forgot that release 0.1.0 wrote the data](disks-1.md)
- [A retry counts twice once views have forgotten its key (fixed)](duplicate-applied-later.md)
- [A removed node showed a final receipt before it applied its revocation](early-final-receipt.md)
- [embedding-1: `kumo join` applies the ledger's rules to another application's database](embedding-1.md)
- [embedding-2: a guarantee ignores the prepared bytes](embedding-2.md)
- [embedding-3: appends to one row stop a hub](embedding-3.md)
- [embedding-4: a correction batch creates stock at a site with over 256 rows](embedding-4.md)
- [embedding-5: A node with older rules hid its own saved writes](embedding-5.md)
- [embedding-6: an unsupported rules version is confirmed](embedding-6.md)
- [embedding-7: The stock card ignored a deleted import marker](embedding-7.md)
- [embedding-8: A correction was never a competitor](embedding-8.md)
- [embedding-9: failed starts erase the knowledge of lost data](embedding-9.md)
- [escrow-1: an inviter of an earlier release enrols an admin with a revoked token](escrow-1.md)
- [escrow-2: `/v1/events?view=confirmed` skipped positions](escrow-2.md)
- [Two spenders after a change of the escrow owner (fixed)](escrow-handover.md)
- [faults-1: with a durable marker, a power loss looks like a restore](faults-1.md)
- [faults-2: a device repaired one snapshot chunk every 2 s](faults-2.md)
- [faults-3: an image made after `kumo init` confirms a second chain](faults-3.md)
- [faults-4: the rules are raised while a hub runs 0.1.0](faults-4.md)
- [faults-5: a linked hub with a full disk is reported as unreachable](faults-5.md)
- [fleets-1: a founder's image from before its first start confirms a second history](fleets-1.md)
- [fleets-2: a bundle without legacy rows outvotes the bundle that has them](fleets-2.md)
- [fleets-3: a later bundle replaces the legacy rows of an earlier one](fleets-3.md)
- [fleets-4: a waybill that was delivered under rules 1 counts twice after the raise](fleets-4.md)
- [fleets-5: a stock row above the header is ignored as a title](fleets-5.md)
- [Three fork bugs from simulator seeds](fork-seeds.md)
- [fullscale-1: a dead hub was listed as connected](fullscale-1.md)
- [fullscale-2: packet loss after a QUIC handshake aborts a node](fullscale-2.md)
- [fullscale-3: a hub on a slow uplink uploads its backlog to every hub](fullscale-3.md)
- [fullscale-4: a newly promoted hub answers 410 (fixed)](fullscale-4.md)
- [gaps-1: the only admin can neither waive nor remove](gaps-1.md)
- [gaps-2: the removal that a waiver demands rejects the waiting writes](gaps-2.md)
- [gaps-3: a closure discards the intact writes of a restored node](gaps-3.md)
- [gaps-4: recovered writes follow later writes of their node](gaps-4.md)
- [gaps-5: the recovery rejects later counts](gaps-5.md)
- [gaps-6: a restore copies recovered writes again](gaps-6.md)
- [gaps-7: a restored device has no receipts behind an older relay](gaps-7.md)
- [gaps-8: after a restore, the retry of a recovered write never succeeds](gaps-8.md)
- [gaps-9: a snapshot hides a fork whose losing branch is on a neighbour](gaps-9.md)
- [goods-1: a repair batch with a count drops its movement](goods-1.md)
- [goods-2: a resolved acceptance that is entered again counts twice](goods-2.md)
- [goods-3: a retry ends another handoff of its name](goods-3.md)
- [goods-4: an alias is accepted twice](goods-4.md)
- [goods-5: an unchecked issue is shown as guaranteed, and then rejected](goods-5.md)
- [goods-6: a movement that was saved with `precheck=false` disappears](goods-6.md)
- [goods-7: a second acceptance with a mistyped source or lot counts twice](goods-7.md)
- [goods-8: a removed writer's deferred flag is never set](goods-8.md)
- [goods-9: a repair batch's acceptance ends the discarded offer](goods-9.md)
- [goods-10: correcting the acceptance of a resolved offer credits twice](goods-10.md)
- [goods-11: an early receipt does not flag a row that was empty at the raise](goods-11.md)
- [goods-12: an import that is concurrent with a receipt is not flagged](goods-12.md)
- [goods-13: an earlier count erases a corrected acceptance of version 1](goods-13.md)
- [goods-14: an acceptance of version 1 ends a later handoff of its name (open)](goods-14.md)
- [goods-15: a cancelled and accepted handoff leaves its source wrong and unnamed](goods-15.md)
- [goods-16: the order of two legacy corrections decides the loss](goods-16.md)
- [goods-model-seeds: violations of the goods model under version 3](goods-model-seeds.md)
- [half-close: a client that closed its sending side got no response](half-close.md)
- [holders-1: a preview leader confirms the raise to rules 2 after most hubs are upgraded](holders-1.md)
- [holders-2: a refused waiver advises a removal first](holders-2.md)
- [holders-3: `--destroyed` waives entries that an intact relay has announced](holders-3.md)
- [holders-4: a backup made straight after the upgrade lacks the choice of legacy rows](holders-4.md)
- [inputs-1: a stock card is a 500 after another item used its waybill name](inputs-1.md)
- [inputs-2: a stock card keeps every closed handoff in memory](inputs-2.md)
- [inputs-3: the card index takes gigabytes](inputs-3.md)
- [inputs-4: a forged acceptance is a conflict that nothing can close](inputs-4.md)
- [inputs-5: one page of conflicts has 1.2 GiB](inputs-5.md)
- [inputs-6: a large conflict group is a 413](inputs-6.md)
- [inputs-7: a group with 1,010 trips of one waybill cannot be corrected](inputs-7.md)
- [intake-1: a damaged relay stopped its camp from exchanging writes](intake-1.md)
- [intake-2: the guard of a finished merge later refused all writes](intake-2.md)
- [intake-3: a removed device showed a confirmed, applied issue as rejected](intake-3.md)
- [intake-4: a wiped hub installed the abandoned chain's snapshot despite its choice record](intake-4.md)
- [K1: a database outgrows its plan, and restored images confirm a second history](k1.md)
- [k2: a power loss and a flipped history bit dropped acknowledged writes](k2.md)
- [k3: a lost end of the WAL went unreported](k3.md)
- [K4: a fork below the confirmed length is never proven](k4.md)
- [K5: intact writes behind a destroyed one are never ordered](k5.md)
- [K6: damage after the one scrub is never found](k6.md)
- [K7: a hub is promoted while the holder of the history is unlinked or cannot read it](k7.md)
- [K8: A removed node that lost its checkpoints and its receiver records never uploaded](k8.md)
- [K9: restored images of most hubs confirm over confirmed checkpoints](k9.md)
- [K10: a hub that is reverted with its memory votes as `current`](k10.md)
- [k11: cached pages counted as durable after a failed fsync](k11.md)
- [k12: `kumo init` synced only two of the directory levels that it created](k12.md)
- [k13: limits of merging two chains](k13.md)
- [K14: a retry after a wipe or a restore counts twice](k14.md)
- [K14: a retry after a wipe counts twice under older rules and in other applications](k14-older-rules.md)
- [K15: a node that lost data writes before it catches up](k15.md)
- [K16: a guaranteed issue is rejected (partly fixed)](k16.md)
- [k17: a waiver is advised, or made by a timer, for entries that still exist](k17.md)
- [K18: entries that follow a losing branch leave the view](k18.md)
- [K19: a waybill is credited twice, or a reused one is refused](k19.md)
- [K20: an operation acts on another instance of its name](k20.md)
- [K21: an upgraded database stays on wrong rules](k21.md)
- [K22: a retry of `kumo write` counts twice](k22.md)
- [K23: a conflict rejects other lots of a long import](k23.md)
- [k24: a write of the lost chain reached the other chain by itself](k24.md)
- [K25: an export counts a move twice or not at all](k25-list-pages.md)
- [K25: a restart drops a pending promotion](k25-pending-promotion.md)
- [K25: a removed device shows rejected writes as applied](k25-removed-device.md)
- [K26: colour codes become part of a name](k26-colour-codes.md)
- [K26: digests can be made to collide, and only the writer cleans names](k26-digests-and-names.md)
- [K27: a read of truncated history gets 503 long after the damage](k27.md)
- [k28: damage stopped writes until a restart, or left an offline device with no view](k28.md)
- [K29: an intact majority waits for an operator after a reboot (open)](k29.md)
- [K30: A node did not start without the IP of its listen address](k30.md)
- [K31: no receipt for an own write that a snapshot skipped (fixed where a reachable node has the answer)](k31.md)
- [K32: Copies of a device starved each other, and a device stayed with a relay of another chain](k32.md)
- [K33: unexplained delays of merges, relays and views (no change)](k33.md)
- [K34: state that grows without a bound (open)](k34.md)
- [K35: a checkpoint with very many membership changes stops nodes for good](k35.md)
- [K36: a stolen key's false report blocks the election of rebooted hubs](k36.md)
- [K37: one writer's entries take the time of all others](k37-cpu.md)
- [K37: one message from a non-member takes 92 MiB](k37-memory.md)
- [K37: an offline node still sends entries to a removed one (open)](k37-offline-peers.md)
- [K37: a removed key can set recount flags (open)](k37-recount-flags.md)
- [K38: durability and access lists are untested on Windows and macOS (open)](k38.md)
- [K39: A hub's new IP was found over a minute after a LAN outage](k39.md)
- [A device with a lagging view pruned late](lagging-view-prunes-late.md)
- [last-history-holder: the last holder of the history can be removed](last-history-holder.md)
- [lastfixes-2: a hub's restart makes the wrong one of two bundles final](lastfixes-2.md)
- [lastfixes-3: reads see a part of a long NDJSON request during a merge (open)](lastfixes-3.md)
- [lastfixes-4: a late offer sets no flag if its early receipt precedes the rules upgrade](lastfixes-4.md)
- [lastfixes-5: a lagging device downloaded and discarded one run of every log](lastfixes-5.md)
- [late-promotion: a promotion is confirmed after its candidate has fallen behind](late-promotion.md)
- [ledger-1: a correction rejects a guaranteed issue](ledger-1.md)
- [ledger-2: a waybill that is cancelled and offered again debits its source twice](ledger-2.md)
- [ledger-3: a count misses a concurrent movement](ledger-3.md)
- [ledger-4: The stock card disagreed with the stock at a site with over 256 rows](ledger-4.md)
- [ledger-5: a removed tablet's count disappears with no flag](ledger-5.md)
- [ledger-6: a conflict that was closed as not moved takes effect later](ledger-6.md)
- [ledger-7: a movement in a rejected resolving batch disappears](ledger-7.md)
- [ledger-8: an acceptance that is corrected before a removed writer's offer credits nothing](ledger-8.md)
- [ledger-9: a returned load is booked as lost](ledger-9.md)
- [ledger-10: Only one early receipt of each waybill name was listed](ledger-10.md)
- [ledger-11: correcting a conflict of version 1 gives wrong stock](ledger-11.md)
- [ledger-12: a group's correction drops a removed tablet's delivery](ledger-12.md)
- [ledger-13: a shortfall cancels an unrelated delivery](ledger-13.md)
- [ledger-14: Stock card lines named the wrong site, and lost notes](ledger-14.md)
- [ledger-15: A pruned device said that a conflict had no competitors](ledger-15.md)
- [ledger-16: A count's dialog missed movements that cancel out](ledger-16.md)
- [ledger-17: A correction that only opens a handoff was not offered](ledger-17.md)
- [ledger-18: waybill names that differ only after `~` are one](ledger-18.md)
- [ledger-19: every corrected inflow repays one shortfall](ledger-19.md)
- [ledger-20: a reoffered waybill is accepted twice](ledger-20.md)
- [ledger-21: correcting a duplicate acceptance delivers a later shipment](ledger-21.md)
- [ledger-22: an inflow that precedes a correction hides its shortfall](ledger-22.md)
- [ledger-23: a concurrent release makes a correction batch create stock](ledger-23.md)
- [ledger-24: Spellings that 0.1.0 stored were resolved wrongly](ledger-24.md)
- [ledger-25: a saved count below the reserved quantity leaves no flag](ledger-25.md)
- [ledgercheck-1: a repaired history stays in `problems`](ledgercheck-1.md)
- [ledgercheck-2: a backlog's `conflict.resolve` becomes a conflict (partly fixed)](ledgercheck-2.md)
- [ledgercheck-3: a backlog's unchecked claim or acceptance is `not_found`](ledgercheck-3.md)
- [Acknowledging lost writes also discards the legacy rows](legacy-rows-acknowledgment.md)
- [A bundle without legacy rows ends a restored hub's wait for them](legacy-rows-empty-export.md)
- [libraries-1: one QUIC packet aborts a hub](libraries-1.md)
- [libraries-2: one signed value makes reads abort the node](libraries-2.md)
- [libraries-3: a slow, steady reader was disconnected](libraries-3.md)
- [libraries-4: Devices that started without a carrier did not find each other](libraries-4.md)
- [libraries-5: Replugging the adapter ended discovery](libraries-5.md)
- [libraries-6: A QUIC transfer stalled for 30 s after a change of address](libraries-6.md)
- [libraries-7: `unmerged-*.kumo` was readable by all users](libraries-7.md)
- [libraries-8: a waiver of an unknown log succeeds on an admin's device](libraries-8.md)
- [libraries-9: a client that is still sending loses the error](libraries-9.md)
- [lifecycle-1: an image from before the first start votes as a new key](lifecycle-1.md)
- [lifecycle-2: a hub votes after its marker's medium is unmounted](lifecycle-2.md)
- [lifecycle-3: A blocked disk on a hub or relay cut a camp off](lifecycle-3.md)
- [lifecycle-4: a restart right after the first bundle import leaves no view](lifecycle-4.md)
- [lifecycle-5: a crash in `recover follow` loses the idempotency keys](lifecycle-5.md)
- [lifecycle-6: `recover follow` erases the report of lost writes](lifecycle-6.md)
- [lifecycle-7: a merge gives the admin role back to a demoted member](lifecycle-7.md)
- [lifecycle-8: failed starts make a damaged hub count as intact](lifecycle-8.md)
- [lifecycle-9: `join` and `recover follow` hang on a full disk](lifecycle-9.md)
- [lifecycle-10: repeating `member remove` removes another member](lifecycle-10.md)
- [lifecycle-11: an interrupted `kumo init` could not be repeated](lifecycle-11.md)
- [limits-1: a message of checkpoints ignores the size of their membership changes](limits-1.md)
- [limits-2: one entry's rows have no size limit (partly fixed)](limits-2.md)
- [links-1: A node with a blocked disk blamed the network](links-1.md)
- [links-2: A slow disk made a node drop its only link](links-2.md)
- [links-3: Without a quorum, the rotation among hubs restarted a slow upload](links-3.md)
- [links-4: A removed hub passed the membership proof](links-4.md)
- [manual-1: `trust-disk` confirms over checkpoints that the hub is downloading](manual-1.md)
- [manual-2: moving the hubs discarded the shared history](manual-2.md)
- [manual-3: the manual's alias hides the growth record from `recover follow`](manual-3.md)
- [manual-4: an upgrade step stops a 0.1.0 admin](manual-4.md)
- [manual-5: a moved hub's new write was ordered before its earlier one](manual-5.md)
- [manual-6: the recipe for lost writes counts intact ones twice](manual-6.md)
- [manual-7: the advice after two takeovers was circular](manual-7.md)
- [manual-8: the command that status suggests takes roles away](manual-8.md)
- [manual-9: `follow` discarded the learned addresses](manual-9.md)
- [manual-10: a wiped hub took an abandoned chain](manual-10.md)
- [manual-11: a hub with a gap could not merge its writes after it moved](manual-11.md)
- [manual-12: a device stayed with a relay of another chain](manual-12.md)
- [merges-1: an import failed as `invalid_bundle` after it stored the writes](merges-1.md)
- [merges-2: a merge stopped at a role change](merges-2.md)
- [merges-3: a removed hub passed the membership proof just after a partition](merges-3.md)
- [merges-4: a gateway's JSON with `id` and `status` counted as success](merges-4.md)
- [A retry counted twice across the raise to rules 6](narrow-retries.md)
- [network-1: valid writes put nodes into a crash loop](network-1.md)
- [network-2: a revoked invitation enrols its holder](network-2.md)
- [network-3: Two nodes that exchanged their addresses never linked](network-3.md)
- [network-4: A removed device never finished its upload on a slow uplink](network-4.md)
- [network-5: An offline camp never synced with a newly enrolled device on a slow link](network-5.md)
- [network-6: A snapshot download restarted for ever on a slow or interrupted link](network-6.md)
- [network-7: A node with a full disk separated healthy sites](network-7.md)
- [network-8: A short return of the uplink stopped a transfer between devices](network-8.md)
- [network-9: There was no fallback to TCP if UDP was dropped after the handshake](network-9.md)
- [network-10: In a large fleet, two sites had no address of each other](network-10.md)
- [A new device behind a 0.1.0 relay stays `catching_up`](old-relay-stall.md)
- [Three failing simulator seeds (open)](open-seeds.md)
- [operator-1: `recover follow` voted, and deleted the votes](operator-1.md)
- [operator-2: a restore by `rsync` is not recognized](operator-2.md)
- [operator-3: wiping hubs one at a time destroys the history](operator-3.md)
- [operator-4: a hub without history replaced its backup](operator-4.md)
- [operator-5: an import skipped missing history](operator-5.md)
- [operator-6: the bundle of another chain was "imported"](operator-6.md)
- [operator-7: an early truncation did not block `trust-disk`](operator-7.md)
- [operator-8: hubs stored and offered a snapshot of the lost chain](operator-8.md)
- [operator-9: a second chain was not reported with a pruned device](operator-9.md)
- [operator-10: `choose-chain` dropped a removal, or removed a namesake](operator-10.md)
- [operator-11: `recover follow` discarded pruned writes](operator-11.md)
- [operator-12: `choose-chain` dropped a readmission](operator-12.md)
- [operator-13: A wiped device behind an old relay never got a view](operator-13.md)
- [operator-14: an export ended at a read error](operator-14.md)
- [operator-15: `kumo join` did not save the hubs' addresses](operator-15.md)
- [operator-16: a used invitation enrols a second key](operator-16.md)
- [operator-17: a new node did not report a takeover](operator-17.md)
- [operator-18: a device reported `two certificates conflict` for ever](operator-18.md)
- [operator-19: a removed member with an extra space in its name cannot be readmitted](operator-19.md)
- [operator-20: hubs forget approvals of an admin when they restart](operator-20.md)
- [operator-21: `recover follow` discarded a write after damaged checkpoints](operator-21.md)
- [operator-22: `recover follow` hung on a hub with a growth record](operator-22.md)
- [operator-23: devices of the former chain halted moved hubs](operator-23.md)
- [operator-24: A device behind a relay reported no hub contact without a quorum](operator-24.md)
- [outages-1: a power loss empties the address file](outages-1.md)
- [outages-2: an address that is learned on a full disk is never saved](outages-2.md)
- [outages-3: hubs with full disks called each other unreachable](outages-3.md)
- [outages-4: a disk that filled at the last step of a fast-forward left no view after a restart](outages-4.md)
- [outcomes-1: a hub of an abandoned chain could supply outcomes](outcomes-1.md)
- [A blocking sync that overlapped a group commit](overlapping-syncs.md)
- [packs-1: an advised command misspelled a name](packs-1.md)
- [packs-2: a decimal comma before an unlisted unit is saved](packs-2.md)
- [packs-3: a repaired checkpoint is reported damaged again after a restart](packs-3.md)
- [pallets-1: a keyed retry applies after the recount that its rejected attempt requested, and the goods count twice](pallets-1.md)
- [pallets-2: closing a leftover handoff creates goods if its end was rejected without a conflict](pallets-2.md)
- [pallets-3: a counted early receipt silently ends the next offer of equal quantity](pallets-3.md)
- [pallets-4: a cancellation and a near match flag the source in only one order](pallets-4.md)
- [pallets-5: late offers drop two receipts, and the second leftover handoff creates goods](pallets-5.md)
- [pallets-6: the keyed retry of a decision is `not_found` instead of `duplicate`](pallets-6.md)
- [pallets-7: one late offer flags the next trip of every other item of its name](pallets-7.md)
- [parts-1: with a slow clock, a write waits for a whole merge of large entries](parts-1.md)
- [parts-2: reads see half of an NDJSON request during a merge](parts-2.md)
- [A count that misses a movement, and has no flag (fixed)](position-dependent-reports.md)
- [promises-1: hubs advise a waiver during partitions](promises-1.md)
- [promises-2: the fleet table reports a lost contact late](promises-2.md)
- [promises-3: a linked majority shows no leader for 37 s](promises-3.md)
- [promises-4: the repair of a split view makes recent history `pruned`](promises-4.md)
- [The promotion mark takes a request of 20,000 members over the limit](promotion-mark-limit.md)
- [pruning-1: after a fast-forward, the `reorder` event starts too late](pruning-1.md)
- [pruning-2: a fast-forward changes an outcome with no event](pruning-2.md)
- [pruning-3: short contacts never complete a download](pruning-3.md)
- [pruning-4: a concurrent import makes an intact bundle invalid](pruning-4.md)
- [pruning-5: a `pruned` error names a position that is pruned too](pruning-5.md)
- [quorum-1: a plan in `kumo.toml` gets no growth record](quorum-1.md)
- [quorum-2: a hub restored from an image is `current` without history](quorum-2.md)
- [quorum-3: the rebuild splits a tablet's view from the certified one](quorum-3.md)
- [quorum-4: the upgrade changes an outcome on which all nodes agreed](quorum-4.md)
- [quorum-5: a wipe erases the knowledge of the durable marker](quorum-5.md)
- [quorum-6: the scrub misses a deleted history file](quorum-6.md)
- [quorum-7: history before a common gap was never copied](quorum-7.md)
- [quorum-8: a hub of an outgrown plan cannot be replaced](quorum-8.md)
- [quorum-9: an admin on an earlier release promotes past the plan](quorum-9.md)
- [quorum-echo: nodes report a quorum after the majority is gone](quorum-echo.md)
- [raise-1: an admin on an earlier release promotes an old node after the raise](raise-1.md)
- [raise-2: a resolve misses a count of version 1](raise-2.md)
- [raise-3: a rejected acceptance of version 1 neither names nor flags its row](raise-3.md)
- [raise-4: a delivery of version 2 is accepted again after the raise](raise-4.md)
- [raise-5: a retry across the raise counts twice (fixed)](raise-5.md)
- [raise-6: the retry of a group's correction discards another correction](raise-6.md)
- [raise-7: `duplicate` for a write that is neither applied nor a conflict](raise-7.md)
- [raise-8: an old device answers 404 for its own confirmed writes after the raise](raise-8.md)
- [raise-9: behind a 0.1.0 relay, `rules upgrade` blames the hubs](raise-9.md)
- [raise-10: the automatic raise stops the writes of a site that uses only bundles](raise-10.md)
- [record-1: a rolling upgrade splits the confirmed view](record-1.md)
- [record-2: Hubs without a majority reported a quorum](record-2.md)
- [record-3: an old rejected offer makes an unchecked acceptance fail](record-3.md)
- [record-4: a resumed event stream reorders confirmed positions](record-4.md)
- [record-5: a device with a truncated history said that it was not a writer](record-5.md)
- [record-6: an export from a pruned checkpoint was a 507](record-6.md)
- [A rejected join hides a movement from a count (fixed)](rejected-join.md)
- [A losing copy that was removed while offline gets no `log_forked` receipt](removed-losing-copy.md)
- [renames-1: with a durable marker, a reboot hides a directory that was renamed back](renames-1.md)
- [reports-1: a truncated export replaced the backup](reports-1.md)
- [reports-2: a gateway's login page counted as success](reports-2.md)
- [reports-3: a blocked standard error stops the node](reports-3.md)
- [reports-4: an unquoted comma shifts a row](reports-4.md)
- [reports-5: an unnamed column is dropped silently](reports-5.md)
- [reports-6: a foreign directory in the view store aborted every start](reports-6.md)
- [reports-7: exports leave dates with month names unescaped](reports-7.md)
- [reports-8: search misses Arabic diacritics and stroked letters](reports-8.md)
- [reports-9: search keeps invisible characters](reports-9.md)
- [reports-10: a lot with 1,000 notes cannot be imported](reports-10.md)
- [retries-1: a stray quote joins rows if one is incomplete](retries-1.md)
- [retries-2: valid notes refuse the file](retries-2.md)
- [retries-3: a closed handoff vanishes if its waybill is reused](retries-3.md)
- [A power loss takes back a removed device's `writer_revoked`](revocation-durability.md)
- [rollout-1: one resolve of a task conflict makes upgraded nodes refuse every row](rollout-1.md)
- [rollout-2: a site that uses only bundles refuses every row](rollout-2.md)
- [rollout-3: a device shows a confirmed count as rejected, and later as applied](rollout-3.md)
- [Open finds of the first independent check of rules 5](rules-5-finds.md)
- [The rules could rise while a hub was too old for them](rules-guard.md)
- [scale-1: a hub on a slow link discards most of its download](scale-1.md)
- [scale-2: a node guaranteed reserved stock twice after `follow --merge-later`](scale-2.md)
- [scale-3: `choose-chain` confirmed an issue before the delivery that it had seen](scale-3.md)
- [scale-follow: `follow` took data from other nodes than `--peer`](scale-follow.md)
- [sectors-1: a demoted offline reader with a truncated history served no reads](sectors-1.md)
- [sectors-2: a power loss and a flipped bit in the last checkpoint left the only hub with no view](sectors-2.md)
- [A write was refused because of a corrupt view store](seed-910146.md)
- [Seed 7000300: a device blamed its uplink while the hubs lacked a quorum](seed-7000300.md)
- [Seed 880004897: two devices exchange topology statuses without end](seed-880004897.md)
- [Seed 916003584: a retry acknowledged a write behind a torn dependency](seed-916003584.md)
- [Seed 916005805: a device stayed behind after its hub refused a damaged chunk](seed-916005805.md)
- [A write waits for a lost request of the key reload (fixed)](seed-1000000046.md)
- [seed-1000201380: a snapshot download waited 30 s for a relay that ignored it](seed-1000201380.md)
- [A view showed a new write without its dependency](seed-1000900043.md)
- [Seed 1910000117: a key loses its role twice](seed-1910000117.md)
- [Seed 1911002958: a readmitted device waited 30 s for a snapshot](seed-1911002958.md)
- [Seed 1913001242: the other branch of a fork counted as lost data](seed-1913001242.md)
- [Seed 1914000429: one fork report starved another](seed-1914000429.md)
- [Seed 1919012935: a crash hid a losing branch of the confirmed length](seed-1919012935.md)
- [Seed 1919014930: a restart took a run of the other branch for a stored one](seed-1919014930.md)
- [Seed 1922011424: a removed key was offered a snapshot](seed-1922011424.md)
- [An empty WAL segment hid the truncation of the previous one](seed-1000000601415.md)
- [A view dropped refetched own writes, and kept the entries that follow them](seed-1000000901785.md)
- [Seeds 1000008000541 and 1000008000498](seed-1000008000541.md)
- [Seeds 1000910002228 and 1000910006866: a recovered hub counts as lost again](seed-1000910002228.md)
- [Seed 1000912001388: a damaged hub hid its own stored writes](seed-1000912001388.md)
- [Seeds 1000913005172 and 1000915001871: a damaged node's view lacked its own staged writes](seed-1000913005172.md)
- [Seed 1000917006112: a hub hid own writes that a peer had returned](seed-1000917006112.md)
- [Seed 1000922007749: a readmitted writer got `not_writer`](seed-1000922007749.md)
- [Seed 2000000001404: staged entries of clones formed a cycle](seed-2000000001404.md)
- [Seed 2000001000823: an offer that no peer could serve blocked a waiver](seed-2000001000823.md)
- [shelves-1: a surplus early receipt shifts every later delivery](shelves-1.md)
- [shelves-2: a mistyped early receipt ends a later offer](shelves-2.md)
- [shelves-3: closing a delivered handoff after the recount creates goods](shelves-3.md)
- [shelves-4: an unchecked cancellation disappears](shelves-4.md)
- [shelves-5: a row that a refused outflow flagged refuses a count below its reservations](shelves-5.md)
- [shelves-6: a corrected offer leaves its delivery with a cancelled one](shelves-6.md)
- [shelves-7: a corrected acceptance of a second truck flags nothing](shelves-7.md)
- [shelves-8: two counts take reserved goods](shelves-8.md)
- [shelves-9: a leftover handoff creates goods after the recount](shelves-9.md)
- [shelves-10: two trucks of one waybill book a false loss](shelves-10.md)
- [shelves-11: a counted early receipt ends the wrong offer, or none](shelves-11.md)
- [A write on a lagging view follows a staged membership change](staged-change.md)
- [stalled-leader-reelection: a hub that cannot send its entries wins every election](stalled-leader-reelection.md)
- [stalls-1: a trusted hub confirms over the checkpoint of a device that has just connected](stalls-1.md)
- [startup-1: the API refuses writes until the view is loaded](startup-1.md)
- [storage-1: valid batches abort every hub at every start](storage-1.md)
- [storage-2: too little space for a snapshot froze the view, and a restart left none](storage-2.md)
- [storage-3: an unreadable sector prevented every start](storage-3.md)
- [storage-4: an unreadable sector in the view store froze the view](storage-4.md)
- [storage-5: an unreadable sector in sealed history was never repaired](storage-5.md)
- [storage-6: a brief shortage of file descriptors stopped all writes](storage-6.md)
- [storage-7: one flipped WAL bit hid an offline view](storage-7.md)
- [storage-8: with a slow clock, a write waits for the whole merge](storage-8.md)
- [storage-9: a kill during a fast-forward took back confirmed receipts](storage-9.md)
- [storage-10: a deleted view directory froze the view](storage-10.md)
- [storage-11: stale overlay rows counted stock twice](storage-11.md)
- [stores-1: the late offer of an applied acceptance ends the doubt](stores-1.md)
- [stores-2: a resolved conflict of a removed writer permits no count below the reservations (open)](stores-2.md)
- [stores-3: a row with a trailing comma is refused as ambiguous (not changed)](stores-3.md)
- [streams-1: damage hid an intact delivery that closely followed it](streams-1.md)
- [streams-2: a 0.1.0 delivery whose name had an extra space counted twice](streams-2.md)
- [streams-3: a device that caught up through a snapshot accepts an earlier release's delivery again (open)](streams-3.md)
- [The simulator's sweep before release 0.3.0](sweep-0.3.0.md)
- [Seeds from 31,000,000 on, after retired logs](sweep-retired-logs.md)
- [T1: no random run had the default plan](t1.md)
- [t2: the simulator excused unreported losses](t2.md)
- [T3: after any fork, every node could show writes without dependencies](t3.md)
- [T4: the fault check excused missing own receipts](t4.md)
- [T5: convergence took the count of staged writes from the view](t5.md)
- [T6: the model check of two elections across epochs was narrowed](t6.md)
- [T7: the storage fuzzer no longer damaged one of two hubs](t7.md)
- [T8: the pruning test no longer replayed a large backlog](t8.md)
- [T9: six small relaxations](t9.md)
- [T10: forked nodes could lose every write, and damaged ones could fail for ever](t10.md)
- [T11: regression tests that showed nothing, and a flaky test](t11.md)
- [takeover-hubs: the manual's steps added no hub after a takeover](takeover-hubs.md)
- [tombstones-1: restoring a hub from its own bundle changes confirmed outcomes](tombstones-1.md)
- [tombstones-2: a device that synchronizes by bundles keeps a wrong confirmed stock](tombstones-2.md)
- [tombstones-3: a fast-forward makes the outcomes of an unverified view permanent](tombstones-3.md)
- [tombstones-4: a preview admin raises the rules to 2 after the hubs' upgrade](tombstones-4.md)
- [tombstones-5: a repaired device does not regain the oldest part of its recent history](tombstones-5.md)
- [tombstones-6: `1,200 pcs.` is imported as 1](tombstones-6.md)
- [Delivered goods stay in transit after the raise to rules 5 (fixed)](transit-after-raise.md)
- [upgrades-1: a device behind a relay keeps a split view](upgrades-1.md)
- [upgrades-2: steady writes prevent the certification of an agreed view](upgrades-2.md)
- [upgrades-3: hubs that are upgraded after a kill overrule the agreed view](upgrades-3.md)
- [upgrades-4: two reboots stop confirmation while all hubs have a gap](upgrades-4.md)
- [upgrades-5: history before a gap was unreadable on a wiped hub](upgrades-5.md)
- [uplinks-1: a delayed installation keeps the old view, and serves a removed key](uplinks-1.md)
- [uplinks-2: a removed device behind a former hub gets no revocation](uplinks-2.md)
- [uplinks-3: two hubs behind proxies stay unlinked after a rolling upgrade](uplinks-3.md)
- [One damaged WAL file lost the keys of confirmed writes](wal-loses-keys.md)
- [waybills-1: one doubtful trip flags every later trip of its waybill (open)](waybills-1.md)
- [waybills-2: an acceptance by a device that missed the raise flags every later trip (open)](waybills-2.md)
- [Checks that later fixes had weakened](weakened-checks.md)
- [wipes-1: restored hubs confirmed over the checkpoints of a linked device](wipes-1.md)
- [wipes-2: a restored hub carried another chain's write to the majority](wipes-2.md)
- [wipes-3: a restored hub served its backup's stock](wipes-3.md)
- [wipes-4: a restored hub waited 60 s for an abandoned chain](wipes-4.md)
- [wipes-5: an acknowledged WAL loss returned at each clean restart](wipes-5.md)
- [wipes-6: a node lost the guard of its unmerged bundle](wipes-6.md)
- [witness-1: after a wipe, the retry of a rejected write is evaluated again](witness-1.md)
