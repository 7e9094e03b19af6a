# Bugs found in release 0.3.0 and on the way to 0.4.0

- [Two races kept a replaced hub on an abandoned chain](abandoned-chain-races.md)
- [accepted-view: A restored hub refused reads again after a restart](accepted-view.md)
- [aged1: a drifted hub clock stayed confirmed](aged1.md)
- [aged2: after a waiver, decisions posted nothing for a period](aged2.md)
- [aged3: A new hub behind a pruned relay was never promoted](aged3.md)
- [aged4: a hub with a gap in its history never reconciled](aged4.md)
- [aged5: one late use of a key made a long backlog undecidable](aged5.md)
- [aged6: a name in constant use never forgot its receipts](aged6.md)
- [aged7: A hub that refetched history failed its devices' searches](aged7.md)
- [The Android app differed from its documentation](android-mismatches.md)
- [audit1: Further damage erased the report of destroyed writes](audit1.md)
- [audit2: `kumo serve` aborted in a deleted working directory](audit2.md)
- [audit3: The retry of a write that only an offline peer had was "nothing was saved"](audit3.md)
- [browser1: two offline tablets each received a part of one waybill, and one part was lost](browser1.md)
- [browser2: An interrupted write that was entered through another button counted twice](browser2.md)
- [browser3: Retry did nothing in a browser that requires a PIN](browser3.md)
- [browser4: A dialog that was closed during its checks lost its write silently](browser4.md)
- [browser5: The trace of a misspelled lot reported that no site has it](browser5.md)
- [browser6: A device that was invited in the console had no site limit](browser6.md)
- [browser7: A mistyped date in a receipt changed its lot's expiry everywhere](browser7.md)
- [browser8: Some movements had no Time field, and it took future times](browser8.md)
- [browser9: a count on a long-open sheet was relative to its opening](browser9.md)
- [browser10: two saves of one count added its variance twice](browser10.md)
- [browser11: Issue stock proposed a protected lot without a share](browser11.md)
- [browser12: An override of a share looked like an ordinary issue](browser12.md)
- [browser13: A mistyped shipment code was reported as already accepted](browser13.md)
- [browser14: Match on the Waybills page saved at once](browser14.md)
- [browser15: A receipt with a mistyped waybill and lot counted twice without a warning](browser15.md)
- [browser16: A barcode was saved as a sheet's quantity](browser16.md)
- [browser17: The card of stock that is used up could not be opened](browser17.md)
- [browser18: A stocktake in one tab erased the figures of another](browser18.md)
- [browser19: A token replaced a clerk of the same name](browser19.md)
- [browser20: The browser's history restored the owner after Require a PIN](browser20.md)
- [browser21: A trace did not say whose work may be missing](browser21.md)
- [browser22: A report said that an unknown site had no stock](browser22.md)
- [browser23: The Conflicts page hid the conflicts that its tab counted](browser23.md)
- [browser24: An item got a second code without a warning](browser24.md)
- [browser25: A second partial delivery got the warning "this counts them twice"](browser25.md)
- [browser26: A row that two devices had reversed claimed to omit a movement](browser26.md)
- [browser27: A count's line on the card contradicted its balance](browser27.md)
- [browser28: History and Conflicts described a release and a task wrongly](browser28.md)
- [browser29: A row's Issue ignored the device's own reservation](browser29.md)
- [browser30: An amendment left its reservation unchanged, and a reversal saved a shortfall silently](browser30.md)
- [browser31: Some movements had no Time field, and it took future times](browser31.md)
- [browser32: Save ignored a line that was typed but not added](browser32.md)
- [browser33: The header, Require a PIN and the reboot alert ignored the accounts' state](browser33.md)
- [browser34: A report, a stocktake's review and a count's conflict said false things](browser34.md)
- [browser35: Fields were too narrow on a phone](browser35.md)
- [browser36: Clerks saw the node's raw messages](browser36.md)
- [browser37: The default filter and the search hid rows, and held stock could not leave](browser37.md)
- [Review of the changed tests](changed-tests.md)
- [checker1: A holder that a merge makes the escrow owner does not draw on its share](checker1.md)
- [The bugs of 0.3.0 that were claimed to be impossible, or frozen](claimed-impossible.md)
- [clerks1: one answer about a count applied to the lines of other counts](clerks1.md)
- [clerks2: a cancellation that missed an increased offer left its source wrong](clerks2.md)
- [clerks3: the next offer of a name ended the flag of a wrong source](clerks3.md)
- [clerks4: amending a dispatch after a part and a return booked a false loss](clerks4.md)
- [clerks5: amending a scanned part without its dispatch books a false loss](clerks5.md)
- [clerks6: a waybill that was reversed and sent again counted twice with no question](clerks6.md)
- [clerks7: After a wipe, daily counts stopped a protected row on every second day](clerks7.md)
- [clerks8: amending a line of 0 with `before_count` added nothing](clerks8.md)
- [clerks9: A retried count overwrote later movements after a wipe](clerks9.md)
- [clients1: `instance` gave a clerk its node's admin role](clients1.md)
- [clients2: The release of an admin's lost claim removed the winning one](clients2.md)
- [clients3: A write and its superseding write both counted after a wipe](clients3.md)
- [clients4: `;supersede` checked only the first line after a wipe](clients4.md)
- [clients5: The retry of a saved NDJSON body was "nothing was saved" after a wipe](clients5.md)
- [clients6: A refusal that precedes the write answered the retry of a saved one after a wipe](clients6.md)
- [clients7: a recognized retry flagged correct rows](clients7.md)
- [clients8: A column that the user added stopped the SQLite export](clients8.md)
- [clients9: Receipts of a removed device became `confirmed` with no event](clients9.md)
- [clock-offset-restart: a restart corrected a clock offset that a test had set](clock-offset-restart.md)
- [A device refused writes again, weeks after a chain merge](completed-merge.md)
- [connectors1: a client's key was confused with another key, or accepted with another body](connectors1.md)
- [connectors2: a stocktake sheet counted twice, or not at all](connectors2.md)
- [connectors3: a repeated stocktake import added the variance twice](connectors3.md)
- [connectors4: a stocktake sheet counted twice, or not at all](connectors4.md)
- [connectors5: amending a dispatch booked the next trip of its name as lost](connectors5.md)
- [connectors6: Key-value rows corrupted or stopped the SQLite export](connectors6.md)
- [connectors7: An export on a full disk committed duplicate rows](connectors7.md)
- [connectors8: Key-value rows corrupted or stopped the SQLite export](connectors8.md)
- [connectors9: A stored number aborted `kumo reverse --writer`](connectors9.md)
- [connectors10: a large recall or report was a 500 on a device](connectors10.md)
- [connectors11: `;supersede` counted both bodies after a wipe](connectors11.md)
- [connectors12: a second scan was accepted after the dispatch was amended](connectors12.md)
- [connectors13: an amendment after its conflict's correction in one batch was missing from cards and reports](connectors13.md)
- [connectors14: `kumo reverse --writer` left corrected movements in effect](connectors14.md)
- [connectors15: `kumo reverse --writer --confirm` reversed nothing and exited with 0](connectors15.md)
- [connectors16: The printed retry of `waybill receive` and `amend` reported a failure for a saved write](connectors16.md)
- [connectors17: Importing a wrong file stopped a rebooted hub](connectors17.md)
- [connectors18: `kumo conflicts correct` never returned while the fleet wrote](connectors18.md)
- [connectors19: A followed export stopped once a user added a column](connectors19.md)
- [connectors20: A followed export exited if the node restarted during its first update](connectors20.md)
- [connectors21: The library enrolled a member that no command could remove](connectors21.md)
- [connectors22: `Node::change_membership` demoted a hub without consent](connectors22.md)
- [console1: A scan re-dated the previous figure of a stocktake](console1.md)
- [console2: Six movement dialogs had no Time field](console2.md)
- [console3: An unlisted waybill was not compared with paper numbers](console3.md)
- [console4: The recent writes showed the outcome of another entry](console4.md)
- [console5: The banner denied a saved write](console5.md)
- [console6: A page that was closed during the checks left no trace of its write](console6.md)
- [console7: Expiry followed the browser's clock](console7.md)
- [console8: A retry saved an old movement as a present one](console8.md)
- [console9: Issue stock reused the lots of another clerk's write](console9.md)
- [console10: Amending a partial delivery booked a false loss](console10.md)
- [console11: An ended link locked all clerks out](console11.md)
- [console12: An admin's receipt replaced the date of a lot with another spelling](console12.md)
- [console13: An invitation accepted an unknown site without a catalogue](console13.md)
- [console14: A tentative figure was marked as guaranteed](console14.md)
- [console15: A waybill's receipt that lost to a return could not be recorded](console15.md)
- [console16: A stocktake that Retry had saved stayed unsaved](console16.md)
- [console17: a count that looked empty wrote off its lot](console17.md)
- [console18: an arrival in another case counted twice](console18.md)
- [console19: a follower reported updates of a deleted file](console19.md)
- [console-back-and-forward: A browser test failed once, and the failure was not reproduced](console-back-and-forward.md)
- [console-count-time: A row's count that was saved late erased the movements in between](console-count-time.md)
- [console-leads: Side effects that the console did not name](console-leads.md)
- [console-test-reconcile: A browser test raced with a reconcile](console-test-reconcile.md)
- [console-test-timeouts: Browser tests depended on responses within 1 or 2 s](console-test-timeouts.md)
- [core1: A device discarded the last copy of a waived write](core1.md)
- [core2: A device could not correct a conflict of a retired log](core2.md)
- [core3: One entry with two signed terms blocked an honest device's writes](core3.md)
- [core4, K29: A removed hub never learned the outcomes of its last writes](core4.md)
- [core5, restore12: A device that synchronized only by bundles never pruned](core5.md)
- [core6: A tablet kept listing an upgraded member as outdated](core6.md)
- [core7: A returning device could not use a relay that is newer than the snapshot](core7.md)
- [core8: A removed tablet did not learn of its removal through a new relay](core8.md)
- [core9: Cutting a signature out of a bundle blocked a tablet's writes](core9.md)
- [core10: A wiped device denied its own confirmed write](core10.md)
- [What the fixes cost in the truck merge](cost.md)
- [D2: a client's key was confused with another key, or accepted with another body](D2.md)
- [D3: an offline device kept issuing an item that had become protected](D3.md)
- [D4: `precheck=false` and a removal each gave a protected unit two spenders](D4.md)
- [D8: A damaged node misordered own writes that a peer returned](D8.md)
- [D10: protected stock whose issue a wipe had destroyed was spendable again, with no flag](D10.md)
- [D12, K38, K39: wrong stock under earlier rules](D12.md)
- [D14: a `guaranteed` issue was rejected after its device lost the site](D14.md)
- [D16, T14: a second report of a delivery under a free-form name](D16.md)
- [D22: with more than 64 writers, an unlimited device got no share](D22.md)
- [D26: cards that do not explain a balance, or that fail offline](D26.md)
- [D27: a row whose count had missed over 262,144 movements was never reconciled](D27.md)
- [D30: A write from before release 0.3.0 can reach another chain through a pruned relay](D30.md)
- [D33: A restored, offline device shares entries with a removed one](D33.md)
- [D34: A database of an earlier release had a plan that nobody had chosen](D34.md)
- [Three leads about deliveries](delivery-leads.md)
- [disks1: After history damage, an offline device guaranteed its share again](disks1.md)
- [disks2: Recovery erased the evidence of an `rsync -a` restore](disks2.md)
- [disks3: A fast-forward stopped the renewal of `origin`](disks3.md)
- [disks4: After a restart during writes, a device with little space refused every write, and saved it](disks4.md)
- [disks5: A start after a kill loaded the whole backlog](disks5.md)
- [disks6: One wrong clock erased a device's offline cards](disks6.md)
- [disks7: A damaged inode prevented every start](disks7.md)
- [disks8: cards kept the movements of lost checkpoints](disks8.md)
- [disks9: A damaged first chain state was never repaired](disks9.md)
- [disks10: Damage to the mirror's frames was not reported](disks10.md)
- [erasure-retry: A refused erasure was never tried again](erasure-retry.md)
- [escrow1: an only hub that accepted the loss of checkpoints flagged no protected row](escrow1.md)
- [escrow2: a late delivery had no flag after the recount for a removed or wiped device](escrow2.md)
- [escrow3: the release of an unseen reservation used the admin role](escrow3.md)
- [escrow4: a mistyped `escrow_owner` was accepted](escrow4.md)
- [escrow5: a count cleared the flag of an issue that it had missed](escrow5.md)
- [file-leads: Further ways to misread a file](file-leads.md)
- [files1: a scanned waybill reverted a corrected expiry date](files1.md)
- [files2: a catalogue import ended an item's protection](files2.md)
- [files3: an offline camp could not receive a waybill with a newly catalogued name](files3.md)
- [files4: a stocktake sheet counted twice, or not at all](files4.md)
- [files5: a blank row wrote off its shelf](files5.md)
- [files6: a count's time did not affect the quantity](files6.md)
- [files7: a stocktake dropped the expiry date of an added lot](files7.md)
- [files8: A workbook's number format changed a lot's name](files8.md)
- [files9: A workbook's expiry month meant its first day](files9.md)
- [files10: Merged cells applied only to their first row](files10.md)
- [files11: Hidden rows and mixed dates of a workbook were read silently](files11.md)
- [files12: A workbook's unnamed last column was dropped with no warning](files12.md)
- [files13: A formula without a stored result read as empty](files13.md)
- [files14: `--date-order ymd` was ignored with a month's name](files14.md)
- [files15: A streamed workbook skipped the size limit](files15.md)
- [files16: A code was unreadable beside parts of its neighbours](files16.md)
- [files17: a stocktake sheet counted twice, or not at all](files17.md)
- [files18: a stocktake refused stored names with extra white space](files18.md)
- [files19: `--arrived` with a misspelled lot credited the missing line](files19.md)
- [files20: A catalogue import saved `#N/A` as an escrow owner or a unit](files20.md)
- [files21: A workbook's number format changed a lot's name](files21.md)
- [files22: A report's date with a two-digit year gave an empty report](files22.md)
- [files23: A date cell in `counted_at` was refused for having no time](files23.md)
- [files24: a sheet was refused for an item named "total"](files24.md)
- [files25: `--decimal-separator` had no effect on a workbook](files25.md)
- [files26: A wide worksheet that is not imported refused the workbook](files26.md)
- [files27: Hidden rows and mixed dates of a workbook were read silently](files27.md)
- [files28: A quoted CSV cell after a space kept its quotes](files28.md)
- [files29: A row of column names was saved as an item or a site](files29.md)
- [first-expiring-scans: One request blocked a hub for minutes](first-expiring-scans.md)
- [fixes1: A clerk's retry of a saved write is refused with 403](fixes1.md)
- [fixes2: One hub's wrong clock makes a device with a correct clock issue an expired lot](fixes2.md)
- [fixes3: An adjustment with a future date takes other tablets' shares](fixes3.md)
- [fixes4: An interrupted join leaves a site's device as an unlimited writer](fixes4.md)
- [fixes5: Some expiry dates of a workbook are still misread](fixes5.md)
- [fleet1: A device refused every write after it had skipped the merge of its former chain](fleet1.md)
- [fleet2: `choose-chain` reverted a demotion of the chosen chain](fleet2.md)
- [fleet3: `choose-chain` refused the valid bundle of a pruned device](fleet3.md)
- [fleet4: A linked device could not reverse or amend an entry of a retired log](fleet4.md)
- [fleet5: Correcting an id that never existed succeeded on a device that had forgotten logs](fleet5.md)
- [fleet6: After a waiver, a decision on a pruned entry posted nothing to a counted row](fleet6.md)
- [fleet7: After a waiver, the correction of a new conflict posted nothing to a counted row](fleet7.md)
- [fleet8: withdrawing a loss that was acknowledged before the raise erased a newer one](fleet8.md)
- [fleet9: In an upgraded database, a linked device could not amend a pruned receipt upwards](fleet9.md)
- [goods1: a reconcile booked its whole delta on the last count](goods1.md)
- [goods2: a correction dropped an early receipt](goods2.md)
- [goods3: a leader with a site limit reconciled nothing](goods3.md)
- [goods4: a late record with `first_expiring` took the wrong lot](goods4.md)
- [goods5: `before_count` dropped the lines of uncounted rows](goods5.md)
- [goods6: amending a receipt whose loss was acknowledged hid the next loss](goods6.md)
- [goods7: a decision skipped its target's comparison with the last count](goods7.md)
- [goods8: a decision skipped its target's comparison with the last count](goods8.md)
- [goods9: a sheet's stamp matched another tablet's movement](goods9.md)
- [goods10: a decision skipped its target's comparison with the last count](goods10.md)
- [goods11: concurrent amendments set no flag if one restored the quantity](goods11.md)
- [goods12: an amendment after its conflict's correction in one batch was missing from cards and reports](goods12.md)
- [goods13: `first_expiring` skipped a lot that the same write had received](goods13.md)
- [goods14: a correction failed on a repeated `loss.acknowledge`](goods14.md)
- [goods15: The conflict of a diverted delivery was not listed for the site that has the goods](goods15.md)
- [goods16: A corrected receipt at a third site was `stock.unexplained` on its card](goods16.md)
- [goods17: the margin of a date ignored a confirmed clock's error](goods17.md)
- [goods18: A late record from before 16 counts changed the wrong count](goods18.md)
- [goods19: setting the only hub's clock left verified entries unordered](goods19.md)
- [goods20: The loss of a returned or diverted shipment was in no report](goods20.md)
- [goods21: one stopped hub stopped reconciliation](goods21.md)
- [goods22: a dated count overwrote an idle row](goods22.md)
- [Three bugs that the extended goods model found](goods-model.md)
- [history1: outdated decisions posted nothing to a row that was never counted](history1.md)
- [history2: A restored device refused the retry of a confirmed write with "nothing was saved"](history2.md)
- [history3: a forgotten decision could be repeated](history3.md)
- [history4: a recall ignored the amendment of an open conflict](history4.md)
- [history5: a retry was finally `duplicate` although its first attempt was then rejected](history5.md)
- [history6: a removed device's rejected count included later movements](history6.md)
- [history7: A restored hub replayed a receipt from its old view](history7.md)
- [hubs1: `choose-chain` raised the rules of hubs that were too old for them](hubs1.md)
- [hubs2: a full disk during `choose-chain` had the code `invalid_bundle`](hubs2.md)
- [hubs3: after `acknowledge-loss --unmerged-writes`, an obsolete share stayed for a minute](hubs3.md)
- [hubs4: a retry of `kumo waybill receive` ignored a changed `--site` or `--partial`](hubs4.md)
- [hubs5: the erasure of a removed device left the names of its protected items](hubs5.md)
- [imports1: a new machine's failed first import blocked a later restore](imports1.md)
- [imports2: a spare machine forgot its truncated import in a crash](imports2.md)
- [imports3: old counts hide a lost issue two periods after the raise (open)](imports3.md)
- [A stopped library node's directory could stay locked](inherited-lock.md)
- [Tests that failed only now and then](intermittent-tests.md)
- [join-addresses: A wiped tablet knew only its inviter](join-addresses.md)
- [K7: A merge could confirm the entries of a retired log twice](K7.md)
- [K8: A restore that keeps no times went undetected](K8.md)
- [K9: a removed node without its receiver records and checkpoints uploaded nothing](K9.md)
- [K10: Writes behind the hole of a failed fsync](K10.md)
- [K11: `init` did not sync the ancestors that it created](K11.md)
- [K12: a client's key was confused with another key, or accepted with another body](K12.md)
- [K13: A retry counted twice after a wipe (D1)](K13.md)
- [K14: A retry from a backup that precedes the rules upgrade counts twice (D6)](K14.md)
- [K15: A restored device that reaches no hub writes on its old data (D7)](K15.md)
- [K16, D9: a reversal two periods after another decision undid the original quantity](K16.md)
- [K17: a `guaranteed` issue is rejected after its device is removed or demoted](K17.md)
- [K18, D5: a movement that was recorded long after a count that includes it counted twice](K18.md)
- [K19, D11, D13, K40: records that two different histories share](K19.md)
- [K22, D21: a device blamed its uplink while the hubs had no majority](K22.md)
- [K23: a write did not follow its node's own membership change after a fork](K23.md)
- [K24, D8: a damaged node misorders a write that a peer returns (open)](K24.md)
- [K26, D32: entries behind a losing branch show only where that branch was stored (open)](K26.md)
- [K28: A restored and rebooted hub served its old view (D31)](K28.md)
- [K31: A CSV row that omits one cell and has one unquoted comma (D15)](K31.md)
- [K32: Nodes on slow links report a lost quorum for some seconds](K32.md)
- [K33: A device answered `pruned` within its last 100,000 entries](K33.md)
- [K46: One entry of a release up to 0.2.0 needs unbounded memory (D29)](K46.md)
- [K47: damage to both copies of a block of retired logs ends the hub's process](K47.md)
- [K51: A hub candidate keeps its read access if its admin's node is destroyed](K51.md)
- [K52: a removed key could flag any row, which now stops protected stock](K52.md)
- [K53: A name could look like another](K53.md)
- [K57: A node that must replay a damaged checkpoint has no view (D36)](K57.md)
- [K58: A node without the preview's hidden rows refuses reads (T6)](K58.md)
- [K59: `acknowledge-loss --legacy-rows` had no effect (D17, T5)](K59.md)
- [K60, D18: A restored hub with an unconfirmed entry of a retired log stayed behind (partly fixed)](K60.md)
- [K62: An own write that a snapshot skipped has no receipt without a hub (D25)](K62.md)
- [K64, D19: A device that has missed a generation needs a hub](K64.md)
- [K66: hubs did not confirm a write (seed 1922014635)](K66.md)
- [K67: A wiped, offline node refuses task and value writes under a client's key (K30, D20)](K67.md)
- [K70: A device stayed behind a relay of the abandoned chain](K70.md)
- [K71: Three or more copies of a device displaced each other's uplink](K71.md)
- [K72: A wiped hub votes and reconciles only once it has the history](K72.md)
- [K76, D28: A view can trail its node by more than 1 s](K76.md)
- [K77: Some state grows with the number of process starts](K77.md)
- [K78: two offline camps can issue the same stock](K78.md)
- [K79: A read sees part of a long request (D37)](K79.md)
- [K80, D23: a device could not amend or reverse an entry that it had pruned](K80.md)
- [K81: a dispatch that is amended concurrently with its receipt needed a second amendment](K81.md)
- [K84: A node whose view lacks its `writer` role answers `catching_up`](K84.md)
- [K86: A running clone of an admin's node removed its hub candidate](K86.md)
- [K87: Damage to the WAL or the mirror was found only at a start](K87.md)
- [K91: Fixes of the preview's hidden rows had lost their tests (T4, T7)](K91.md)
- [A record of 15 hubs and 108 devices on 350da0ff](large-record.md)
- [lastfixes1: counts from before the raise hid a lost issue](lastfixes1.md)
- [lastfixes2: a second start after history damage flagged protected rows](lastfixes2.md)
- [lastfixes3: the advice of `old_hub` made a merge reject confirmed writes](lastfixes3.md)
- [lastfixes4: two offline clocks that drift apart both stay confirmed (open)](lastfixes4.md)
- [A decision that merges two periods after an amendment uses the original quantity](late-decisions.md)
- [A first attempt counted again if it merged two periods after its retry](late-first-attempt.md)
- [merges1: A repeated join always failed through an inviter of release 0.3.0](merges1.md)
- [merges2: A repeated join always failed through an admin without the writer role](merges2.md)
- [merges3: A failed join later removed the site limit that an admin had set](merges3.md)
- [merges4: After a wipe and a recount, a retry still subtracted counted goods](merges4.md)
- [merges5: A second hub ended the flag for dates before a step of the only hub's clock](merges5.md)
- [merges6: One dated operation removed the clock correction from its whole batch](merges6.md)
- [merges7: A crash during the replacement of a site index lost the offline reports](merges7.md)
- [missing-history: A hub that lacked history blamed its hub](missing-history.md)
- [name-leads: Wrong names that gave no error](name-leads.md)
- [operators1: `choose-chain` refused a bundle in which a lost tablet was replaced under its name](operators1.md)
- [operators2: a failed join limits a device that `member add` has since enrolled (open)](operators2.md)
- [operators3: an only hub that was restored from an image refused an unprotected item for ever](operators3.md)
- [operators4: the last restored hub refused reads, and no longer asked for `trust-disk`](operators4.md)
- [operators5: `recover follow` cannot replace a `data/` that is a mount point (open)](operators5.md)
- [operators6: a damaged hub spent protected stock twice if other hubs had replaced its lost checkpoints](operators6.md)
- [operators7: after `trust-disk`, two or three damaged hubs confirmed no own write](operators7.md)
- [Devices of 0.2.0 did not merge across sites beside an upgraded hub](outdated-handshake.md)
- [override-lines: An override saved lines that its dialog had not named](override-lines.md)
- [parts1: a loss of rules 5 stayed after its receipt was amended twice](parts1.md)
- [parts2: amending a part after the last part kept a false loss](parts2.md)
- [parts3: a concurrent last part kept a false loss](parts3.md)
- [parts4: a receipt that replaced a reversed one missed the reduced dispatch](parts4.md)
- [parts5: a late amendment of a dispatch reduced the next trip](parts5.md)
- [parts6: an increased dispatch did not amend a concurrent receipt](parts6.md)
- [parts7: an acknowledged loss made a correction drop a part](parts7.md)
- [parts8: after 64 further losses, a withdrawal removed another loss](parts8.md)
- [parts9: a reduced dispatch reopened an acknowledged loss](parts9.md)
- [parts10: hidden zeros were imported, and visible ones refused](parts10.md)
- [parts11: a retried count got the retry's time](parts11.md)
- [parts12: a step of the browser's clock backdated a count](parts12.md)
- [parts13: entering a write again after its dated retry invited a duplicate](parts13.md)
- [parts14: a write that was edited while its node was down lost its time](parts14.md)
- [parts15: an unlisted waybill counted twice after the merge](parts15.md)
- [parts16: an amendment is lost if its target's retry wins](parts16.md)
- [rechecks1: A failed join later moves a working device to another site](rechecks1.md)
- [rechecks2: A failed join limits the next device of its name](rechecks2.md)
- [record1: A removed tablet's `guaranteed` issue sets no flag once its name has other sites](record1.md)
- [record2: A removed key's rejected issue draws on the share of its replacement](record2.md)
- [record3: The site limit of a failed join later replaces that of another device](record3.md)
- [record4: Moving a site's escrow owner to another site stops that site's shares](record4.md)
- [record5: A restored device answers 400 to an action on a closed conflict group](record5.md)
- [recoveries2: the advice for a replaced hub made a merge reject its writes](recoveries2.md)
- [recoveries4: a contradicted amendment of a delivery left the source of a false return wrong](recoveries4.md)
- [refusal-item-count: A restored node reported a refusal as "item count 0"](refusal-item-count.md)
- [A repeated bundle without checkpoints did not end the wait for its interrupted attempt](repeated-entry-bundle.md)
- [reports1: Corrected timestamps misplaced a late record](reports1.md)
- [reports2: A tablet copied an only hub's wrong time](reports2.md)
- [reports3: A promoted hub kept its correction](reports3.md)
- [reports4: Of two columns of counts, the import took the first](reports4.md)
- [reports5: One wrong hub of three misdated a tablet's entries](reports5.md)
- [reports6: An offline reboot forgot the corrected time](reports6.md)
- [reports7: An upgraded tablet's report omits the loss of a returned shipment](reports7.md)
- [reports8: A draft that waited for a view blocked other drafts](reports8.md)
- [request-memory: Concurrent drafts and pinned views had no memory limit](request-memory.md)
- [restart1: a restarted node answered nothing for up to 28 s on a busy machine](restart1.md)
- [restarts1: The original counted beside its superseding write after a wipe](restarts1.md)
- [restarts2: The retry of a confirmed superseding write was undecidable after a wipe](restarts2.md)
- [restarts3: An old failed import on an intact tablet stopped confirmation after a power cut](restarts3.md)
- [restarts4: A repeated write is not reversed after a second wipe, or after a decision on its first attempt](restarts4.md)
- [restore1: An old incremental backup could not be imported on a hub with a snapshot](restore1.md)
- [restore2: an old device's correction batch counted twice](restore2.md)
- [restore3: a merged chain's movement ignored the chosen chain's counts](restore3.md)
- [restore4: A restored hub overwrote the only newer backup](restore4.md)
- [restore5: After `choose-chain` renamed a member, its rights passed to its namesake](restore5.md)
- [restore6: Hubs that had copied part of a backup confirmed over the rest](restore6.md)
- [restore7: A wiped hub accepted `trust-disk` after a refused backup directory](restore7.md)
- [restore8: A device whose disk was full at its upgrade did not start](restore8.md)
- [restore9: `recover takeover` without `--yes` migrated the directory](restore9.md)
- [restore10: An older backup ended a wiped hub's catch-up](restore10.md)
- [restore11: An updated export missed what a raise changed](restore11.md)
- [restore13: `recover follow` took the merged writes of retired logs for unmerged ones](restore13.md)
- [The retry of a count under a forgotten client key applies again (open)](retried-count.md)
- [returns1: a clock that expired within four days stopped protected rows](returns1.md)
- [returns2: a return that missed the reversal of a part left its source wrong](returns2.md)
- [returns3: a return copied a line that an earlier trip had changed](returns3.md)
- [returns4: a return after an amended scanned part left its source wrong](returns4.md)
- [reversed-retry: a node reversed the only attempt that had counted](reversed-retry.md)
- [rights1: shares did not follow the balance or the devices of their site](rights1.md)
- [rights2: a rejected share had two spenders](rights2.md)
- [rights3: the release of a reservation ignored whether its holder could write](rights3.md)
- [rights4: a catalogue import ended an item's protection](rights4.md)
- [rights5: A restored tablet spent its share again while its relay held the first issue](rights5.md)
- [rights6: A restored tablet trusted a lagging hub](rights6.md)
- [rights7: a stale release lifted a later hold](rights7.md)
- [rights8: a wrong clock decided expiry](rights8.md)
- [rights9: A clerk on an admin's node changed an expiry date for every site](rights9.md)
- [rights10: A client's `stock.reconcile` changed any site's stock](rights10.md)
- [rights11: A removed token kept its event stream](rights11.md)
- [rights12: An invitation's sites bound a name, not the device that joins](rights12.md)
- [rights13: a recall ignored the amendment of an open conflict](rights13.md)
- [rights14: a limited member booked another site's loss](rights14.md)
- [rights15: A clerk wrote under another clerk's name](rights15.md)
- [rights16: the release of a reservation ignored whether its holder could write](rights16.md)
- [rights17: a leader with a site limit reconciled nothing](rights17.md)
- [rights18: one refused automatic operation blocked all](rights18.md)
- [rights19: shares did not follow the balance or the devices of their site](rights19.md)
- [rights20: `first_expiring` skipped a lot that the same write had received](rights20.md)
- [rights21: a recall missed a lot with an unclean stored name](rights21.md)
- [rights22: A restart ended a PIN lockout](rights22.md)
- [rollout1: opening stock cancelled the movements since its cut-off](rollout1.md)
- [rollout2: a camp's only tablet gave its stock to the hubs](rollout2.md)
- [rollout3: A report named no writer after an interrupted upload](rollout3.md)
- [rollout4: A wrong clock moved a tablet's issues out of the report](rollout4.md)
- [rollout5: a wrong clock decided expiry](rollout5.md)
- [rollout6: A tablet that rebooted before its first start could not spend its share](rollout6.md)
- [rollout7: Days of cover were too high in a site's first month](rollout7.md)
- [rollout8: After a clock reset, the last hub contact was "now"](rollout8.md)
- [rollout9: refusals of protected stock named a remedy that did not work](rollout9.md)
- [rollout10: refusals of protected stock named a remedy that did not work](rollout10.md)
- [rollout11: A mistyped database id was reported as a network fault](rollout11.md)
- [rollout12: a report did not name a tablet that an admin had moved](rollout12.md)
- [runbooks1: The documented backups cannot be restored after a takeover](runbooks1.md)
- [runbooks2: The code of a second takeover is not enough for a new hub](runbooks2.md)
- [runbooks3: A device that has not accepted a takeover reports a network fault](runbooks3.md)
- [runbooks4: A demoted hub's scheduled export replaces the backup with a file that cannot be restored](runbooks4.md)
- [runbooks5: A removed hub's scheduled exports keep succeeding, without any later entry](runbooks5.md)
- [runbooks6: Exports continue a series with a truncated file, and nothing after it can be restored](runbooks6.md)
- [runbooks7: A courier's bundle lifts the guard of a partly imported backup](runbooks7.md)
- [runbooks8: Each interrupted export leaves a hidden partial copy that nothing removes](runbooks8.md)
- [scale1: a `duplicate` receipt becomes `writer_revoked`](scale1.md)
- [scale2: a group's preview and correction depended on the history that a node keeps](scale2.md)
- [shares1, shares4, shares6: a restored device ignored, erased or lacked its stored protections](shares1.md)
- [shares2: after `trust-disk`, an only hub never confirmed an own write again](shares2.md)
- [shares3: a later enrolment restarted a finished wait for a protection](shares3.md)
- [shares4: a node acknowledged a protection that it had failed to store](shares4.md)
- [shares5: a site that never had an item waited for its protection](shares5.md)
- [shares6: a device that was restored to earlier rules ignored its stored protections](shares6.md)
- [shelves1: a wiped device ended the wait after a protection](shelves1.md)
- [shelves2: a protection did not wait for a device that its admin had not seen](shelves2.md)
- [shelves3: a protection did not wait for a hub that gets shares](shelves3.md)
- [shelves4: removing a requester of shares flagged no row](shelves4.md)
- [shelves5: a change of a site's holders ended the wait after a protection](shelves5.md)
- [shelves6: a new key got a site limit that had been replaced](shelves6.md)
- [shelves7: reversing a corrected draw inflated its reservation](shelves7.md)
- [shelves8: A device that is restored to before a protection issues the other holders' shares, although it has detected the restore](shelves8.md)
- [shelves9: two early acceptances that add up to the offer booked a false loss](shelves9.md)
- [site-index-timeout: A thin link never delivered a site's cards](site-index-timeout.md)
- [skipped-entries: An import skipped saved writes silently](skipped-entries.md)
- [storage1: A copy from before the first catch-up was no restore](storage1.md)
- [storage2: a wiped device guaranteed its reservation of rules 5 again](storage2.md)
- [storage3: a wiped escrow owner issued a delivery twice if its receipt was merged late](storage3.md)
- [storage4: Damage to the WAL erased the record of a restore](storage4.md)
- [storage5: After `acknowledge-loss`, a tablet spent an unconfirmed share twice](storage5.md)
- [storage6: A partial import on a hub that the backup promotes later did not stop `trust-disk`](storage6.md)
- [storage7: The upgrade took an intact device of 0.3.0 for a restored one](storage7.md)
- [storage8: after a chain merge, the reconcile erased the chosen chain's movements](storage8.md)
- [storage9: a share of a merged chain never became obsolete](storage9.md)
- [storage10: A wiped device without a link never spent protected stock again](storage10.md)
- [storage11: an amendment without the precheck took protected stock](storage11.md)
- [stress1: a large recall or report was a 500 on a device](stress1.md)
- [stress2: A removed device's upload stalled on a fast, lossy QUIC link](stress2.md)
- [stress3: A fall of the MTU stalled a QUIC uplink for good](stress3.md)
- [stress4: notes on long waybills took 850 MiB to index](stress4.md)
- [stress5: A batch of 1,000 decisions blocked a hub for 108 s before its refusal](stress5.md)
- [stress6: The correction of 1,000 receipt lines of one waybill was always a 413](stress6.md)
- [stress7: Suggestions that nobody read blocked a hub for minutes](stress7.md)
- [stress8: A wide draft took 90 times its size in memory](stress8.md)
- [stress9: The preview of a conflict group had no size limit](stress9.md)
- [stress10: `first_expiring` reported a false shortage beyond 1,000 lots](stress10.md)
- [stress11: Only 17 removed tablets of a truck learned of their removal](stress11.md)
- [The simulator's sweeps with stricter checks](sweep.md)
- [sweep1: a hub that rebooted before it had the genesis record counted as wiped](sweep1.md)
- [sweep2: the retry of a destroyed write was answered as saved, and saved nothing](sweep2.md)
- [sweep3: A restored hub refused a keyed write that a reload could decide](sweep3.md)
- [sweep4: a damaged device of an upgraded database refuses a new key (open)](sweep4.md)
- [T1: the fault check accepted any 409 for a write](T1.md)
- [T3: the fault check excused second saves after one damaged file, and used no issued key](T3-fault-check.md)
- [T11: the fault check excused endless `catching_up`](T11.md)
- [T12: the fault check accepted `confirmed` past the confirmed length forever after a removal](T12.md)
- [T13: On slow links, a device reports a lost quorum for more than 10 s (open)](T13.md)
- [T20: the pruning test let a device grow by a third of a hub's rate](T20.md)
- [T21: the upgrade check lost the device that carries another's backlog](T21.md)
- [T23: two tests of the fault check required no fault, and upgraded from the same program](T23.md)
- [T25: `pruned` passed for any history read, and the script runner passed with no scripts](T25.md)
- [tablet1: A tablet that rebooted with a full disk did not start](tablet1.md)
- [tablet2: A mistyped link or a lost Keystore key blocked a join](tablet2.md)
- [tablet3: A removed tablet was not erased if it lacked the addresses of most hubs](tablet3.md)
- [tablet4: The wake lock expired during one long message](tablet4.md)
- [tablet5: A mistyped link or a lost Keystore key blocked a join](tablet5.md)
- [tablet6: A join on a full disk blamed the network](tablet6.md)
- [tablet7: A removed tablet without a view was never erased](tablet7.md)
- [trips1: amending an older trip's dispatch erased another trip's loss](trips1.md)
- [trips2: an amended acceptance moved to the next trip](trips2.md)
- [trips3: amending a receipt upwards took an earlier trip's loss](trips3.md)
- [trips4: The precheck refuses names whose letters differ visibly](trips4.md)
- [trips5: an unlisted waybill in another case counted twice](trips5.md)
- [trips6: after an amended dispatch, a reduced part left goods in transit](trips6.md)
- [trips7: A retry of `kumo waybill receive CODE` fails although its receipt is saved](trips7.md)
- [trips8: under a reused name, an amendment or an acceptance changed another trip with no flag](trips8.md)
- [trips9: correcting a repeated acceptance ended the next trip of its name](trips9.md)
- [trucks1, trucks2: an acknowledgment conflicted, or took a loss that its writer never saw](trucks1.md)
- [trucks2: an acknowledgment took a loss that its writer never saw](trucks2.md)
- [trucks3: A corrected clock misdated every dated count](trucks3.md)
- [trucks4: One dated line removed the correction from a whole request](trucks4.md)
- [trucks5: An only hub with the right time did not decide expiry](trucks5.md)
- [trucks6: A retry after a wipe subtracted goods that a count already included](trucks6.md)
- [trucks7: A count before a step of the only hub's clock misplaced late records](trucks7.md)
- [trucks8: a correction dropped a part of a delivery whose dispatch had not merged](trucks8.md)
- [trucks9: One fast clock among three hubs stopped the shares of a usable lot](trucks9.md)
- [unstated-length: An older bundle finished the failed import of an earlier release's backup](unstated-length.md)
- [upgrade1: release 0.3.0 opened a directory that a later program had changed](upgrade1.md)
- [upgrades1: an old conflict hid goods that had left a newly protected row](upgrades1.md)
- [upgrades2: a clock stayed confirmed while it drifted](upgrades2.md)
- [upgrades3: an owner on 0.3.0 and an upgraded holder passed one share back and forth](upgrades3.md)
- [upgrades4: A late use before the raise put later backlogs in doubt](upgrades4.md)
- [upgrades5: a protection in a waiver forgot the devices that had missed it](upgrades5.md)
- [upgrades6, upgrades7: after two periods, a decision about one loss took another](upgrades6.md)
- [upgrades8: a truck's request for its own site dropped its other shares](upgrades8.md)
- [upgrades9: `acknowledge-loss` aborted a node without a genesis record](upgrades9.md)
- [upgrades10: a corrected diversion made a hub refuse the cards of its site](upgrades10.md)
- [upgrades11: The retry of a reversal from before rules 6 was told that nothing was saved](upgrades11.md)
- [upgrades12: a protection does not wait at a site whose empty row was collected (open)](upgrades12.md)
- [waiver-advice: The status advised a waiver that kept a destroyed index](waiver-advice.md)
- [waybill-time: A paper waybill that was entered after a count counted twice](waybill-time.md)
- [week1: the second of two concurrent early receipts of different goods was rejected](week1.md)
- [week2: the conflict of a superseded count stayed open](week2.md)
- [week3: an early receipt of other goods was refused as a repetition](week3.md)
- [week4: an early receipt under a reused name flagged both sites until a count](week4.md)
- [week5: a short early `handoff.accept` leaves its handoff open](week5.md)
- [A removed writer's uploads withdrew the offer of a waiver](withdrawn-waiver.md)
