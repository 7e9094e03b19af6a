//! When a node that has just started may accept writes, serve reads, and support a candidate.
//!
//! Whether a confirmer's vote counts is not decided here, but by `kumo_confirm::DiskState`. The timeouts
//! of this module only delay an election that is already safe within the fault model.

use std::time::Duration;

use kumo_confirm::ChainSize;
use kumo_log::PublicKey;

use crate::local_log::{entry_restoration::EntryRestoration, pending_loss::LossKind};

/// How long a node looks for a peer that is ahead before it uses its own data.
const PEER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a `recovering` confirmer that has reached no other member.
const ISOLATED_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the chain may stay unchanged before an unproven report of a longer one is ignored.
const UNKNOWN_REPORT_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest time for which a node with a view refuses clients while it fetches checkpoints that it lost.
const MAX_RESTORATION_TIME: Duration = Duration::from_secs(600);

/// What a node may do for its clients. A process only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It has no view, and refuses reads and writes.
    CatchingUp(Target),
    /// It has a view, but knows that its disk lost data. It refuses reads and writes while a peer can supply that.
    Restoring(Target),
    /// It accepts writes, but has served a longer confirmed prefix than its view has.
    Writable,
    /// It accepts writes and serves reads.
    Ready,
}

/// The checkpoint count at which a node has its first view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Target {
    /// No linked member is ready.
    Unknown,
    /// What the ready members had when this node met them.
    Reported(u64),
    /// What a new key or the operator established.
    Fixed(u64),
}

/// What a process finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The key was created with the genesis record, and has never been used.
    NewKey,
    /// The node has yet to catch up with this disk.
    NoView,
    /// An earlier process has caught up with this disk.
    View,
}

/// The state of the confirmed view and of the linked peers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub view_size: ChainSize,
    /// Whether the view has this node as a present or former member.
    pub is_member: bool,
    pub is_confirmer: bool,
    /// The greatest checkpoint count here or on a linked peer.
    pub known_checkpoint_count: u64,
    /// The greatest checkpoint count of a linked member that is ready, or else of this node if it leads.
    pub ready_peer_checkpoint_count: Option<u64>,
    /// Whether one of those members is a confirmer, or this node leads.
    pub has_ready_confirmer: bool,
}

/// The greatest checkpoint counts that the linked peers report.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerReports {
    /// `None` if there are other members and none has reported.
    pub member_checkpoint_count: Option<u64>,
    /// A peer that was enrolled in a lost checkpoint is a member only once it has supplied that.
    pub non_member_checkpoint_count: u64,
    /// What a confirmer reports or a certificate shows. A stolen key can report any other count.
    pub proven_checkpoint_count: u64,
}

/// A change that the replica must act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transition {
    BecameWritable,
    BecameReady,
}

/// How far the bundle imports are that have not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ImportState {
    Finished,
    /// None has reached a checkpoint, so any whole bundle replaces them.
    Started,
    /// The chain may be a prefix of a bundle's, which has at least this many checkpoints.
    PartialChain(u64),
}

#[derive(Debug)]
pub(crate) struct Readiness {
    /// What a ready hub has reported through a relay that is not ready.
    pub hub_checkpoint_count: Option<u64>,
    /// The loss after which the node has yet to catch up.
    pub pending_loss: Option<LossKind>,
    /// A linked confirmer that has lost data, and has imported only part of a bundle.
    pub importing_hub: Option<PublicKey>,
    /// Whether this confirmer's view may be older than one that it has served, and it must not serve that yet.
    pub is_view_withheld: bool,
    /// Whether a whole bundle has reached the end of the chain.
    pub is_chain_imported: bool,
    /// Whether the operator has accepted the stored chain, or has supplied the view in a bundle.
    pub is_chain_accepted: bool,
    state: State,
    /// The checkpoint count after the last whole bundle, and the time from which that stands in for a peer's report.
    imported_chain: Option<(u64, Duration)>,
    /// The greatest checkpoint count that a ready peer has reported, and when one last did. It outlasts that link.
    longest_report: (u64, Duration),
    /// The confirmed length that the node had reached since boot, before this process.
    previous_confirmed_length: u64,
    import_state: ImportState,
    /// The checkpoint count that the newest unfinished bundle states, unless the chain has refused a record of it.
    stated_count: Option<u64>,
    entries: EntryRestoration,
    started_at: Duration,
    chain_changed_at: Duration,
    download_progress_at: Duration,
}

impl Readiness {
    pub fn new(now: Duration, origin: Origin, previous_confirmed_length: u64) -> Self {
        Self {
            state: match origin {
                Origin::NewKey => State::CatchingUp(Target::Fixed(0)),
                Origin::NoView => State::CatchingUp(Target::Unknown),
                Origin::View => State::Writable,
            },
            previous_confirmed_length,
            import_state: ImportState::Finished,
            stated_count: None,
            is_view_withheld: false,
            is_chain_imported: false,
            is_chain_accepted: false,
            hub_checkpoint_count: None,
            pending_loss: None,
            importing_hub: None,
            imported_chain: None,
            longest_report: (0, now),
            entries: EntryRestoration::Complete,
            started_at: now,
            chain_changed_at: now,
            download_progress_at: now,
        }
    }

    /// Makes a node with a `pending_loss` look for a peer, and catch up with it, before it serves clients.
    pub fn with_pending_loss(mut self, pending_loss: Option<LossKind>) -> Self {
        self.pending_loss = pending_loss;
        if pending_loss.is_some() {
            self.entries = EntryRestoration::Required;
        }
        if pending_loss.is_some() && self.state == State::Writable {
            self.state = State::Restoring(Target::Unknown);
        }
        self
    }

    pub fn is_writable(&self) -> bool {
        matches!(self.state, State::Writable | State::Ready)
    }

    pub fn needs_catch_up(&self) -> bool {
        !self.is_writable() && self.state != State::CatchingUp(Target::Fixed(0))
    }

    /// When a node that lost data stops waiting for a peer that reports more checkpoints than it supplies.
    pub fn get_restoration_deadline(&self) -> Option<Duration> {
        matches!(self.state, State::Restoring(_)).then(|| self.get_download_deadline())
    }

    /// When a node with a view stops waiting for checkpoints that a peer has reported.
    pub fn get_download_deadline(&self) -> Duration {
        let progress_at = self.chain_changed_at.max(self.download_progress_at);
        (progress_at + UNKNOWN_REPORT_TIMEOUT).min(self.started_at + MAX_RESTORATION_TIME)
    }

    pub fn has_view(&self) -> bool {
        !matches!(self.state, State::CatchingUp(_))
    }

    pub fn is_readable(&self) -> bool {
        self.state == State::Ready
    }

    /// Whether the node refuses reads because it has held a longer confirmed prefix than `confirmed_length`.
    pub fn awaits_previous_length(&self, confirmed_length: u64) -> bool {
        self.state == State::Writable && confirmed_length < self.previous_confirmed_length
    }

    pub fn is_import_unfinished(&self) -> bool {
        self.import_state != ImportState::Finished
    }

    /// When [`Self::poll_transition`] is due without a new observation.
    pub fn search_deadline(&self) -> Duration {
        self.started_at + PEER_SEARCH_TIMEOUT
    }

    pub fn record_chain_change(&mut self, now: Duration) {
        self.chain_changed_at = now;
    }

    /// Reports that a part of a bulk message arrived at `received_at` from a peer with more checkpoints.
    pub fn record_download_progress(&mut self, received_at: Duration) {
        self.download_progress_at = self.download_progress_at.max(received_at);
    }

    /// Reports the end of a bundle without checkpoints. It replaces an unfinished one only up to the count that it
    /// states, and that the node's own chain of `checkpoint_count` has.
    pub fn finish_entry_import(&mut self, checkpoint_count: u64) {
        let stated_count = self.stated_count.take().filter(|count| *count != u64::MAX);
        if self.import_state == ImportState::Started
            || stated_count
                .is_some_and(|count| self.covers_partial_chain(count.min(checkpoint_count)))
        {
            self.import_state = ImportState::Finished;
        }
    }

    /// Reports the start of a bundle.
    pub fn begin_import(&mut self) {
        if let Some(count) = self.stated_count.take() {
            self.record_imported_checkpoints(count);
        }
        self.import_state = self.import_state.max(ImportState::Started);
    }

    /// Reports that the bundle which has begun last states that it has `checkpoint_count` checkpoints.
    pub fn record_stated_count(&mut self, checkpoint_count: u64) {
        self.stated_count = self.stated_count.max(Some(checkpoint_count));
    }

    /// Reports that no rest of that bundle can be imported: it has ended, or the chain has refused a record of it.
    pub fn discard_stated_count(&mut self) {
        self.stated_count = None;
    }

    /// Stops waiting for the rest of a bundle that states no length. Only a non-member or a node that has lost data waits for that.
    pub fn discard_unknown_count(&mut self) {
        self.stated_count.take_if(|count| *count == u64::MAX);
        if self.import_state == ImportState::PartialChain(u64::MAX) {
            self.import_state = ImportState::Finished;
        }
    }

    /// The checkpoint count that a whole bundle must reach to replace the unfinished ones, if there are any.
    pub fn find_required_count(&self) -> Option<u64> {
        let imported_count = match self.import_state {
            ImportState::Finished => return None,
            ImportState::Started => 0,
            ImportState::PartialChain(count) => count,
        };
        Some(imported_count.max(self.stated_count.unwrap_or(0)))
    }

    /// Reports a record with the checkpoints before `checkpoint_count`.
    pub fn record_imported_checkpoints(&mut self, checkpoint_count: u64) {
        self.import_state = (self.import_state).max(ImportState::PartialChain(checkpoint_count));
    }

    /// Whether a whole bundle that ends at `checkpoint_count` may have all that the unfinished ones have.
    pub fn covers_partial_chain(&self, checkpoint_count: u64) -> bool {
        self.import_state <= ImportState::PartialChain(checkpoint_count)
    }

    /// Reports the end of that bundle, after which the chain has `checkpoint_count` checkpoints.
    pub fn finish_import(&mut self, checkpoint_count: u64) {
        (self.import_state, self.stated_count) = (ImportState::Finished, None);
        self.imported_chain = Some((checkpoint_count, Duration::ZERO));
    }

    /// Reports that an earlier process finished such an import. This one first looks for a peer that is ahead.
    pub fn resume_import(&mut self, checkpoint_count: u64) {
        self.imported_chain = Some((checkpoint_count, self.search_deadline()));
    }

    /// Reports that a linked, ready peer has `checkpoint_count` checkpoints.
    pub fn record_peer_report(&mut self, now: Duration, checkpoint_count: u64) {
        self.longest_report = self.longest_report.max((checkpoint_count, now));
    }

    /// When a device with a bundle stops waiting for a peer that was ahead of it, and is no longer linked.
    pub fn get_report_deadline(&self) -> Duration {
        self.longest_report.1 + UNKNOWN_REPORT_TIMEOUT
    }

    pub fn has_imported_chain(&self) -> bool {
        self.imported_chain.is_some()
    }

    /// Continues from the stored chain of `size`, on the operator's word.
    pub fn accept_stored_chain(&mut self, size: ChainSize) {
        assert!(
            !self.is_import_unfinished(),
            "the chain of {size:?} is part of a bundle"
        );
        self.previous_confirmed_length = size.confirmed_length;
        self.is_chain_accepted = true;
        self.fix_target(size.checkpoint_count);
    }

    fn fix_target(&mut self, checkpoint_count: u64) {
        self.entries = EntryRestoration::Complete;
        if let State::CatchingUp(target) | State::Restoring(target) = &mut self.state {
            *target = Target::Fixed(checkpoint_count);
        }
    }

    /// Takes the next transition that `observation` allows. `has_entries` is asked once the view has the checkpoints.
    pub fn poll_transition(
        &mut self,
        now: Duration,
        observation: &Observation,
        has_entries: impl FnOnce(&mut EntryRestoration) -> bool,
    ) -> Option<Transition> {
        let size = observation.view_size;
        let is_search_over = now >= self.search_deadline();
        let is_restoration_over = self
            .get_restoration_deadline()
            .is_some_and(|deadline| now >= deadline);
        if let Some(count) = observation.ready_peer_checkpoint_count {
            self.record_peer_report(now, count);
        }
        // A bundle may be older than the peers' chain, so it never lowers the target. A device must work offline.
        let is_report_expired = !observation.is_confirmer && now >= self.get_report_deadline();
        let imported_count = (self.imported_chain)
            .filter(|(count, _)| *count >= self.longest_report.0 || is_report_expired)
            .and_then(|(count, valid_from)| (now >= valid_from).then_some(count));
        self.is_chain_accepted |= (self.is_chain_imported || !self.has_view())
            && imported_count.is_some_and(|count| size.checkpoint_count >= count);
        let (state, transition) = match &mut self.state {
            State::CatchingUp(target) => {
                let target_count = target
                    .update_count(
                        observation
                            .ready_peer_checkpoint_count
                            .or(self.hub_checkpoint_count),
                    )
                    .max(imported_count)?;
                (observation.is_member && size.checkpoint_count >= target_count)
                    .then_some((State::Writable, Transition::BecameWritable))?
            }
            State::Restoring(target) => {
                // A device may lag behind what this node lost, so its report does not end the search.
                let reported_count = (observation.ready_peer_checkpoint_count)
                    .filter(|_| observation.has_ready_confirmer || is_search_over);
                let is_restored = match target.update_count(reported_count).max(imported_count) {
                    Some(count) => {
                        size.checkpoint_count >= count
                            && (size.confirmed_length >= self.previous_confirmed_length
                                || is_search_over)
                    }
                    None => is_search_over,
                };
                (is_restored || is_restoration_over)
                    .then_some((State::Writable, Transition::BecameWritable))?
            }
            State::Writable if self.is_view_withheld && !self.is_chain_accepted => return None,
            State::Writable => {
                // A device must work offline, so it serves its old view if no peer has a newer one.
                let is_isolated_device = !observation.is_confirmer
                    && is_search_over
                    && size.checkpoint_count >= observation.known_checkpoint_count;
                (size.confirmed_length >= self.previous_confirmed_length || is_isolated_device)
                    .then_some((State::Ready, Transition::BecameReady))?
            }
            State::Ready => return None,
        };
        if transition == Transition::BecameWritable
            && !is_restoration_over
            && !has_entries(&mut self.entries)
        {
            return None;
        }
        self.state = state;
        Some(transition)
    }

    /// Whether the chain or its download has advanced so recently that an unproven report of a longer one counts.
    pub fn accepts_unproven_reports(&self, now: Duration) -> bool {
        now < self.chain_changed_at.max(self.download_progress_at) + UNKNOWN_REPORT_TIMEOUT
    }

    /// Whether a chain of `size` covers all that the boot marker and the peers show to be certified.
    /// A reboot clears the marker, so the answer is no until the peers have had time to connect.
    pub fn covers_known_checkpoints(
        &self,
        now: Duration,
        size: ChainSize,
        reports: PeerReports,
    ) -> bool {
        let search_timeout = match reports.member_checkpoint_count {
            Some(_) => PEER_SEARCH_TIMEOUT,
            None => ISOLATED_SEARCH_TIMEOUT,
        };
        let reported_count =
            (reports.member_checkpoint_count.unwrap_or(0)).max(reports.non_member_checkpoint_count);
        let requires_proof = now >= self.chain_changed_at + UNKNOWN_REPORT_TIMEOUT;
        !self.is_import_unfinished()
            && self.importing_hub.is_none()
            && now >= self.started_at + search_timeout
            && size.confirmed_length >= self.previous_confirmed_length
            && size.checkpoint_count >= reports.proven_checkpoint_count
            && (size.checkpoint_count >= reported_count || requires_proof)
    }
}

impl Target {
    /// Applies the count of the ready members, and returns the target's count.
    fn update_count(&mut self, reported_count: Option<u64>) -> Option<u64> {
        let count = match *self {
            Self::Fixed(count) => return Some(count),
            Self::Reported(known) => reported_count.map(|count| count.min(known)),
            Self::Unknown => reported_count,
        };
        *self = count.map_or(Self::Unknown, Self::Reported);
        count
    }
}

#[cfg(test)]
mod tests {
    use super::{Transition::*, *};

    const DAY: Duration = Duration::from_secs(86_400);
    const NO_REPORTS: PeerReports = PeerReports {
        member_checkpoint_count: None,
        non_member_checkpoint_count: 0,
        proven_checkpoint_count: 0,
    };

    fn build_size(checkpoint_count: u64) -> ChainSize {
        ChainSize {
            checkpoint_count,
            confirmed_length: 10 * checkpoint_count,
        }
    }

    fn observe_hub(checkpoint_count: u64, peer_count: Option<u64>) -> Observation {
        Observation {
            view_size: build_size(checkpoint_count),
            is_member: true,
            is_confirmer: true,
            known_checkpoint_count: checkpoint_count.max(peer_count.unwrap_or(0)),
            ready_peer_checkpoint_count: peer_count,
            has_ready_confirmer: peer_count.is_some(),
        }
    }

    fn collect_transitions(readiness: &mut Readiness, observation: Observation) -> Vec<Transition> {
        std::iter::from_fn(|| readiness.poll_transition(DAY, &observation, |_| true)).collect()
    }

    #[test]
    fn an_empty_node_waits_for_what_a_ready_peer_had_when_they_met() {
        let mut readiness = Readiness::new(Duration::ZERO, Origin::NoView, 0);
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(0, None)),
            []
        );
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(2, Some(3))),
            []
        );
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(3, Some(9))),
            [BecameWritable, BecameReady]
        );
    }

    #[test]
    fn only_a_whole_bundle_ends_the_wait() {
        let mut readiness = Readiness::new(Duration::ZERO, Origin::NoView, 0);
        readiness.begin_import();
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(2, None)),
            []
        );
        readiness.finish_import(4);
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(3, None)),
            []
        );
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(4, None)),
            [BecameWritable, BecameReady]
        );
    }

    #[test]
    fn an_older_bundle_does_not_lower_the_target() {
        for (origin, loss) in [
            (Origin::NoView, None),
            (Origin::View, Some(LossKind::Restore)),
        ] {
            let mut readiness = Readiness::new(DAY, origin, 0).with_pending_loss(loss);
            readiness.begin_import();
            readiness.finish_import(5);
            assert_eq!(
                collect_transitions(&mut readiness, observe_hub(5, Some(9))),
                []
            );
            assert_eq!(
                collect_transitions(&mut readiness, observe_hub(9, Some(12))),
                [BecameWritable, BecameReady]
            );
        }
    }

    #[test]
    fn an_older_bundle_does_not_end_the_catch_up_when_the_links_close() {
        for is_confirmer in [true, false] {
            let mut readiness = Readiness::new(DAY, Origin::NoView, 0);
            readiness.record_peer_report(DAY, 9);
            readiness.finish_import(5);
            let observation = Observation {
                is_confirmer,
                ..observe_hub(5, None)
            };
            assert_eq!(collect_transitions(&mut readiness, observation), []);
            let transition = readiness.poll_transition(2 * DAY, &observation, |_| true);
            assert_eq!(transition, (!is_confirmer).then_some(BecameWritable));
        }
    }

    #[test]
    fn a_restart_after_an_import_looks_for_peers_first() {
        let mut readiness = Readiness::new(DAY, Origin::NoView, 0);
        readiness.resume_import(5);
        assert_eq!(
            collect_transitions(&mut readiness, observe_hub(5, None)),
            []
        );
        assert_eq!(
            readiness.poll_transition(readiness.search_deadline(), &observe_hub(5, None), |_| true),
            Some(BecameWritable)
        );
    }

    #[test]
    fn a_bundle_without_checkpoints_replaces_only_attempts_that_imported_none() {
        let mut readiness = Readiness::new(Duration::ZERO, Origin::View, 0);
        for has_checkpoints in [false, true] {
            readiness.begin_import();
            if has_checkpoints {
                readiness.record_imported_checkpoints(1);
            }
            readiness.begin_import();
            readiness.finish_entry_import(1);
            assert_eq!(readiness.is_import_unfinished(), has_checkpoints);
        }
    }

    #[test]
    fn a_repeated_bundle_without_checkpoints_replaces_its_interrupted_attempt() {
        for (stated_counts, own_count, is_unfinished) in [
            ([5, 5], 5, false),
            ([5, 5], 9, false),
            ([5, 5], 4, true),
            ([9, 5], 9, true),
            ([5, u64::MAX], 9, true),
        ] {
            let mut readiness = Readiness::new(Duration::ZERO, Origin::View, 0);
            for count in stated_counts {
                readiness.begin_import();
                readiness.record_stated_count(count);
            }
            readiness.finish_entry_import(own_count);
            assert_eq!(
                readiness.is_import_unfinished(),
                is_unfinished,
                "{stated_counts:?} on {own_count}"
            );
        }
    }

    #[test]
    fn an_unfinished_import_delays_an_election() {
        let mut readiness = Readiness::new(Duration::ZERO, Origin::View, 0);
        assert!(readiness.covers_known_checkpoints(DAY, build_size(1), NO_REPORTS));
        readiness.begin_import();
        assert!(!readiness.covers_known_checkpoints(DAY, build_size(1), NO_REPORTS));
    }

    #[test]
    fn only_a_device_or_a_trusted_hub_serves_a_view_that_is_behind_the_marker() {
        let mut hub = Readiness::new(Duration::ZERO, Origin::View, 50);
        assert_eq!(collect_transitions(&mut hub, observe_hub(2, None)), []);
        hub.accept_stored_chain(build_size(2));
        assert_eq!(
            collect_transitions(&mut hub, observe_hub(2, None)),
            [BecameReady]
        );

        let mut device = Readiness::new(Duration::ZERO, Origin::View, 50);
        let observation = Observation {
            is_confirmer: false,
            ..observe_hub(2, None)
        };
        assert_eq!(
            device.poll_transition(Duration::ZERO, &observation, |_| true),
            None
        );
        assert_eq!(collect_transitions(&mut device, observation), [BecameReady]);
    }
}
