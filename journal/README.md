# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry describes
the release that it was written for; [the manual](../README.md#documentation) describes the present. To add one, put it in its subject's
directory and give it a line here. `scripts/check_links.py` checks that.

## The merge, overload, admission and links

- [Where the time goes when every camp returns, on 166 machines](merge/where-the-time-goes-0.5.0.md): three runs after the collapse ended, and what limits the merge now
- [A hub's threads in a large merge](merge/hub-pipeline.md)
- [Where the time goes in release 0.4.0, on 163 machines](merge/where-the-time-goes-0.4.0.md): one truck, and every camp at once, beside their limits
- [Why the hubs of release 0.4.0 collapse when all camps return](merge/collapse-0.4.0.md): the causal chain, each prototype's gain, and eight invariants
- [Finding the collapse in the simulator](merge/overload-simulation.md): costs for computing and sending, and the checkers of the eight invariants
- [Many sites return at once in release 0.4.0](merge/storm-0.4.0.md): why every camp replays the whole fleet's backlog
- [CPU profile of the truck merge, release 0.4.0](merge/cpu-profile-0.4.0.md): CPU time by stage, rooflines, and when the stock is final
- [Hard cases of release 0.4.0](merge/hard-cases-0.4.0.md): recalls, protected deliveries, parked trucks, short contacts and several uplinks
- [The truck merge, end to end](merge/truck-merge.md): the whole job's profile, and each change's gain
- [Where the time goes in the truck merge](merge/where-the-time-goes.md): phases, tails and waits on one machine
- [Steps of rows](merge/steps.md): stored differences instead of intermediate snapshots, their size by table, and what went wrong
- [One hub with slow processors](merge/slow-hub.md)
- [Where the time goes when 1,500 camps return](merge/where-the-time-goes-ten-times.md)
- [The return of every camp, with faults and on other links](merge/faults-and-links-at-full-size.md)
- [A camp gets entries or rows](merge/entries-or-rows.md): no pacing by downlinks, one encoding for all camps, and the last snapshot of a merge
- [Credit, direct copies, and what counts as an outage](merge/overload.md): what ended the collapse
- [Bulletins](merge/bulletins.md): a recall and a write's result overtake a camp's download
- [The end of the truck merge](merge/truck-devices.md): coded and pipelined reconciles, a crew's hidden backlog, and tablets
- [A node does not show the backlog that it relays](merge/hidden-backlogs.md): a parked truck, hubs that apply each entry once, and fresh writes on the control lane
- [An upload keeps its progress](merge/short-contacts.md): batches for short contacts, and a change of hub
- [Fair admission](merge/fair-admission.md): a fresh write overtakes a backlog
- [Coded fan-out and backlog admission](merge/coded-fanout.md)
- [The coded upload](merge/coded-upload.md)
- [The upload's start and tail](merge/upload-start-and-tail.md)
- [The last second of the upload](merge/upload-signatures.md)
- [The waits around the truck's download](merge/catch-up-waits.md)
- [The checkpoints around a snapshot download](merge/early-checkpoints.md)
- [The truck's download under rules 5](merge/download-floor.md)
- [The last bytes of the truck's download](merge/download-limit.md)
- [From a write in a camp to its confirmation](merge/confirmation-latency.md)
- [The latency of a local write during the merge](merge/write-latency.md)
- [What the merge costs a tablet](merge/tablet-costs.md)
- [The merge with 150 camps on their own links](merge/headline-0.3.0.md)
- [Hubs with ten times the fleet](merge/large-fleet.md)
- [The return of ten times the fleet](merge/ten-times.md): 12,000 logs, and what grew faster than the work
- [Silent uplinks, and failover in a merge](merge/failover.md)
- [Transport: one multiplexed TLS connection with an end-to-end window](merge/transport.md)
- [QUIC for uplinks, with a controller that the receiver informs](merge/quic.md)
- [Choosing uplinks by measurement](merge/uplink-choice.md): subflows, slow hubs, a hub's send budget, and thin links
- [Parity for the end of a burst](merge/parity.md)
- [Topology: a path-vector tree instead of a relay election](merge/topology.md)
- [Sharing an uplink between sites on one LAN](merge/shared-uplink.md)
- [Following the fleet on a thin link](merge/thin-links.md)
- [Following the fleet cheaply](merge/following.md)
- [Metered links](merge/budget.md)
- [Finding peers after an address change or a LAN outage](merge/address-changes.md)
- [Link protocol 3](merge/link-protocol-3.md)

## Ordering, replication and confirmation

- [The design family: signed logs, a causal order, and checkpoints by a small committee](replication/design-family.md)
- [Ordering an unconfirmed tail](replication/ordering.md)
- [Reading a spilled tail at a constant factor](replication/spilled-tail.md)
- [Causal order after damage or a fork](replication/causal-order.md)
- [Replication and the replica core](replication/replication.md)
- [Confirmation](replication/confirmation.md): how a majority of hubs fixes a prefix
- [Slow and badly connected leaders](replication/slow-leader.md)
- [Terms: telling two confirmed chains apart](replication/terms.md)
- [The chain's protocol version](replication/protocol-version.md)
- [What a lagging node passes on, and what a refused change leaves](replication/access-control.md)
- [Retries in the engine](replication/retries.md)
- [Writes whose dependency is lost](replication/waivers.md)
- [Many logs](replication/many-logs.md): four costs that grew with the number of process starts
- [Retired logs](replication/retired-logs.md): forgetting the logs of earlier process starts
- [A hub's table of logs](replication/log-archives.md): keeping it outside memory
- [The core thread: what it waits for, and what moved off it](replication/core-thread.md)
- [Splitting the replica into components](replication/replica-components.md)
- [Layers in the replica](replication/replica-layers.md)
- [Last contacts and merge progress](replication/fleet.md): what an operator sees of the fleet

## Views and snapshots

- [Applying confirmed entries](views/views.md)
- [Rebasing the unconfirmed tail](views/rebase.md)
- [Loading checkpoints ahead of the view](views/read-ahead.md)
- [Parallel execution by declared keys](views/parallel-execution.md)
- [Other paths from a pack to rows](views/view-apply-cost.md)
- [One view scheduler](views/view-scheduler.md)
- [A stored snapshot preempts replay](views/snapshot-preemption.md)
- [The view store](views/view-store.md)
- [Flushing on a budget](views/view-flush.md)
- [A truck device's memory](views/view-memory.md)
- [A cryptographic view hash](views/view-hash.md)
- [Snapshots](views/snapshots.md): catching up without a replay
- [Sending only the rows that changed](views/snapshot-rows.md)
- [Installing a snapshot while it downloads](views/snapshot-installation.md)
- [Encrypted bundles](views/encrypted-bundles.md): who can read a courier's file, and a backup that outlasts the hubs
- [Counting bytes, and views in bundles](views/bytes-and-bundles.md): snapshots and pruning with large values, and starting a device from a file
- [Catching up with a large view](views/large-snapshots.md)
- [Interrupted downloads and full disks](views/interrupted-downloads.md)

## Codecs

- [The pack codec](codecs/packs.md): how entries are encoded
- [Adaptive codecs for entries and rows](codecs/adaptive-codecs.md)
- [Leaving a codec when the CPU is the limit](codecs/codec-fallbacks.md)
- [A codec for steps without mixing](codecs/step-codec.md)

## Storage and recovery

- [Storage](storage/storage.md): the WAL and history
- [Showing only what is durable](storage/durability.md)
- [A hub's flash writes](storage/hub-flash-writes.md)
- [A second copy of unconfirmed writes](storage/mirror.md): so that one bad sector loses none
- [Compacting a hub's history](storage/history-compaction.md)
- [When a hub that lost its data may vote](storage/readiness.md)
- [Detecting a restore](storage/restore-detection.md)
- [Recovery beyond the fault model](storage/disaster-recovery.md)
- [Three refusals during a recovery](storage/recovery-refusals.md)

## The ledger

- [The ledger's encoding and rules](ledger/ledger.md): the first version
- [How the rules version reaches the ledger](ledger/rules-version.md)
- [Version 2 of the ledger's rules](ledger/ledger-rules-2.md)
- [Version 3 of the ledger's rules](ledger/ledger-rules-3.md)
- [Version 4 of the ledger's rules](ledger/ledger-rules-4.md)
- [Ledger rules 5](ledger/ledger-rules-5.md)
- [The bytes of rules version 5](ledger/rules-5-bytes.md)
- [Equal parts, and decisions beside a closure](ledger/equal-parts.md): why no rule can tell two halves from one half recorded twice
- [Ledger rules 7](ledger/rules-7.md): parts, closed shipments, patches and orders
- [Legacy rows](ledger/legacy-rows.md): rows that history does not determine
- [Periods and garbage collection](ledger/periods.md)
- [What a device keeps of each delivery](ledger/receipt-rows.md)
- [Shipment codes and repeated deliveries](ledger/shipment-codes.md)
- [Amending one line](ledger/amendments.md)
- [Movements that are recorded after a count](ledger/late-records.md)
- [Three retries that counted twice](ledger/lost-attempts.md): the flags after a wipe
- [A decision whose target a retry replaces](ledger/lost-decisions.md)
- [Holds and the spellings of a lot](ledger/lot-spellings.md)
- [Names, and counting an import once](ledger/names-and-imports.md)
- [Reconciliation](ledger/reconciliation.md): ordering counts and concurrent movements by time
- [Reconciling with the merge](ledger/reconciling-with-the-merge.md): when the leader plans, and what a plan costs
- [Verified clocks](ledger/verified-clocks.md): which clocks the reconciler may trust
- [Stock cards and one writer's history](ledger/audit.md): the first design
- [Stock cards and reports from postings](ledger/stock-cards.md)
- [One index for cards, reports and the reconciler](ledger/posting-index.md)
- [Postings from the view's execution](ledger/execution-traces.md)
- [A device's own cards without a hub](ledger/site-index.md)
- [Protected stock that a camp can spend, under frozen rules](ledger/site-escrow.md)
- [Grants: holders pass shares to each other](ledger/grants.md)
- [Wrong answers from wrong clocks, under frozen rules](ledger/wrong-clocks.md)

## The API, the commands, the console and the platforms

- [The HTTP API and the commands](interfaces/http-api.md)
- [Stalled and abandoned API clients](interfaces/api-limits.md)
- [What the library exposes](interfaces/library-surface.md)
- [Console: redraws, taps and paging](interfaces/console-redraw-and-paging.md)
- [Console: supervisors and write-offs](interfaces/console-supervisors.md)
- [Console: translations](interfaces/console-translations.md)
- [Console: results that nobody has seen](interfaces/console-unseen-results.md)
- [The forecast of all sites](interfaces/network-forecast.md): one stateless pass, and what counts as supply
- [The health of the fleet](interfaces/fleet-health.md): reports between hubs, and how a lag is measured
- [CSV rows with two readings](interfaces/ambiguous-csv.md)
- [The crew's jobs: waybills, imports, stocktakes, amendments and exports](interfaces/crew-jobs.md)
- [A second trial of the crew's week](interfaces/crew-trial.md)
- [The Android app](interfaces/android.md)
- [Other systems than x86-64 Linux](interfaces/platforms.md)

## Tests and benchmarks

- [Simulation](testing/simulation.md): the production protocol on a simulated clock, network and disk
- [Fault tests on real processes](testing/fault-tests.md)
- [One harness for the fault tests](testing/fault-test-harness.md)
- [The changed tests of release 0.5.0](testing/changed-tests-0.5.0.md)
- [A user's test of the features of 0.5.0](testing/user-test-0.5.0.md)
- [Why the fault tests passed 0.1.0](testing/test-gaps.md)
- [Fuzzing](testing/fuzzing.md)
- [The goods model](testing/goods-model.md): the rules against simulated shelves
- [A model of protected stock on the real ledger](testing/escrow-model.md)
- [Review of the trusted libraries](testing/library-review.md)
- [The cost of a cold test build](testing/build-time.md)
- [The benchmark harness](testing/benchmark-harness.md)
- [The benchmark of the camps' return](testing/return-benchmark.md)
- [The merge benchmark as users write](testing/honest-merge-benchmark.md)
- [The aging benchmark](testing/aging-benchmark.md)
- [Packets in the link emulator](testing/packet-links.md)

## Each release's checks and figures

- [Baseline](releases/baseline.md): the commit that later releases are compared with
- [The merge of release 0.1.0](releases/merge-0.1.0.md)
- [Outages, bootstrap and interfaces in release 0.1.0](releases/outage-0.1.0.md)
- [The figures of 0.2.0](releases/performance-0.2.0.md)
- [The losses, wrong answers and leaks of release 0.2.0](releases/bug-audit.md)
- [The measurements of 0.3.0](releases/performance-0.3.0.md)
- [An independent check of the promises of 0.3.0](releases/promise-check-0.3.0.md)
- [Real power losses with the formats of 0.3.0](releases/power-loss-0.3.0.md)
- [The changed tests of release 0.3.0](releases/test-review-0.3.0.md)
- [Checking and freezing release 0.3.0](releases/release-0.3.0.md)
- [Promise check of 0.4.0](releases/promise-check-0.4.0.md)
- [Checking and freezing release 0.4.0](releases/release-0.4.0.md)

## Bugs

Each bug has a file with its cause, its fix and its test.

- [Bugs found up to release 0.3.0](bugs/README.md)
- [Bugs found in release 0.3.0 and on the way to 0.4.0](bugs/0.3.0/README.md)
- [Five smaller bugs of release 0.4.0](bugs/0.4.0/small-fixes.md)
- [Faults and mixed releases against credit, rows and site escrow](bugs/0.4.0/mixed-releases.md)
- [Three open bugs that need new rules or formats](bugs/0.4.0/needs-new-rules.md)
