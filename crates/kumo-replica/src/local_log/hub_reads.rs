//! Keeps a confirmer whose disk may be old from serving a shorter confirmed prefix than it has served before.
//!
//! A reboot clears the boot marker, which has that length. The other confirmers then supply the evidence.

use kumo_view::{ViewHandle, ViewKind};

use super::{pending_loss::record_accepted_view, readiness::Readiness, writer::LocalWriter};
use crate::context::Context;

/// With fewer confirmers, no majority is left after a loss, so the evidence could never arrive.
const MIN_CONFIRMERS_TO_AWAIT_QUORUM: usize = 3;

/// What a confirmer waits for before its first read.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ReadGate {
    /// After a known loss, the confirmation of any entry of this process, which follows all that was confirmed before
    /// the loss. Without a quorum, only [`has_checkpoints_of_all_hubs`] ends this wait.
    AwaitingOwnEntry,
    /// After a reboot, which may be a restored image: the reports of a majority, or the end of the search for peers.
    AwaitingReports,
    /// The greatest checkpoint count that the linked confirmers had then.
    AwaitingCheckpoints(u64),
    Open,
}

impl ReadGate {
    pub fn new(has_unaccepted_view: bool, has_marker: bool) -> Self {
        match (has_unaccepted_view, has_marker) {
            (true, _) => Self::AwaitingOwnEntry,
            (false, false) => Self::AwaitingReports,
            (false, true) => Self::Open,
        }
    }

    /// Sets [`Readiness::is_view_withheld`].
    pub fn advance(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        writer: &LocalWriter,
        readiness: &mut Readiness,
    ) {
        if readiness.is_chain_accepted && matches!(self, Self::AwaitingOwnEntry) {
            record_accepted_view(&mut context.storage);
        }
        if readiness.is_readable() || readiness.is_chain_accepted {
            *self = Self::Open;
        }
        let confirmer_count = context.storage.chain().confirmers().keys.len();
        readiness.is_view_withheld = context.storage.is_confirmer(&context.env.key())
            && match self {
                Self::Open => false,
                Self::AwaitingOwnEntry => {
                    confirmer_count >= MIN_CONFIRMERS_TO_AWAIT_QUORUM
                        && readiness.pending_loss.is_some()
                        && !view.read(ViewKind::Confirmed).is_some_and(|reader| {
                            (writer.durable_lengths().keys())
                                .any(|log| reader.chain().get_log_length(log) > 0)
                        })
                        && !has_checkpoints_of_all_hubs(context, view, readiness)
                }
                _ => !self.poll_completion(context, view, readiness),
            };
    }

    /// The status problem of a confirmer that refuses reads because it has lost data.
    pub fn describe_problem(self, readiness: &Readiness) -> Option<String> {
        let is_waiting = matches!(self, Self::AwaitingOwnEntry) && readiness.is_view_withheld;
        (is_waiting && readiness.is_writable()).then(|| {
            "this hub's disk was wiped, restored or damaged, so it serves no reads until it has caught up with a majority of \
             the hubs; if most hubs have lost data, run `kumo confirmer trust-disk --accept-data-loss`"
                .to_owned()
        })
    }

    fn poll_completion(
        &mut self,
        Context {
            storage,
            peers,
            env,
        }: &mut Context,
        view: &ViewHandle,
        readiness: &Readiness,
    ) -> bool {
        let hubs = peers.iter().map(|(_, peer)| peer).filter(|peer| {
            storage.is_confirmer(&peer.key) && peer.status.is_some() && !peer.is_diverged()
        });
        let counts = Vec::from_iter(hubs.map(|peer| peer.checkpoint_count()));
        let max_count = counts
            .iter()
            .copied()
            .fold(storage.checkpoint_count(), u64::max);
        if let Self::AwaitingReports = self
            && (2 * (counts.len() + 1) > storage.chain().confirmers().keys.len()
                || env.is_due(readiness.search_deadline()))
        {
            *self = Self::AwaitingCheckpoints(max_count);
        }
        if let Self::AwaitingCheckpoints(count) = *self {
            let view_count =
                (view.read(ViewKind::Confirmed)).map(|reader| reader.chain().checkpoint_count());
            if view_count >= Some(count.min(max_count))
                || env.is_due(readiness.get_download_deadline())
            {
                *self = Self::Open;
            }
        }
        matches!(self, Self::Open)
    }
}

/// The status problem of a confirmer with a quorum that has caught up after a loss, to a shorter chain than it has held.
pub(crate) fn describe_shortened_chain(context: &Context, readiness: &Readiness) -> Option<String> {
    let Context { storage, env, .. } = context;
    (storage.is_confirmer(&env.key())
        && !readiness.is_view_withheld
        && readiness.awaits_previous_length(storage.chain().confirmed_length()))
    .then(|| {
        "the other hubs have given up confirmed entries that this hub has held, so it serves no reads; run `kumo confirmer \
         trust-disk --accept-data-loss` here too"
            .to_owned()
    })
}

/// Whether every other confirmer is linked and has no quorum, one of them serves reads, and none has a checkpoint that
/// `view` lacks. That is so once the hubs have copied a backup from the one that imported it.
fn has_checkpoints_of_all_hubs(
    context: &mut Context,
    view: &ViewHandle,
    readiness: &Readiness,
) -> bool {
    let Context {
        storage,
        peers,
        env,
    } = context;
    let Some(reader) = view.read(ViewKind::Confirmed) else {
        return false;
    };
    let statuses = Vec::from_iter(peers.iter().filter_map(|(_, peer)| {
        peer.status.filter(|status| {
            storage.is_confirmer(&peer.key)
                && !peer.is_diverged()
                && status.quorum_distance.is_none()
                && peer.checkpoint_count() <= reader.chain().checkpoint_count()
        })
    }));
    statuses.len() + 1 >= storage.chain().confirmers().keys.len()
        && statuses.iter().any(|status| !status.is_catching_up)
        && env.is_due(readiness.search_deadline())
}
