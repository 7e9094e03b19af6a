//! A loss of data that a start has found. Its record lasts until the node has caught up, whatever restarts in between.

use kumo_log::codec;
use kumo_store::{RecordChange, Storage};
use kumo_view::{ViewHandle, ViewKind};
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, records::RecordKind},
    local_log::readiness::Readiness,
};

/// How a disk lost data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LossKind {
    /// The storage knows whether that took any of the node's own writes.
    Damage,
    /// The disk is old or empty, so only a hub knows which of the node's own writes it lacks.
    Restore,
}

impl LossKind {
    pub fn read_record(storage: &Storage) -> Option<Self> {
        RecordKind::PendingLoss.read(storage, &[])
    }

    /// The records of a new loss of this kind.
    pub fn build_records(self) -> Vec<RecordChange> {
        vec![
            RecordChange::delete(&RecordKind::ChosenChain.build_key(&[])),
            RecordChange::put(&RecordKind::DataLoss.build_key(&[]), Vec::new()),
            RecordChange::put(
                &RecordKind::PendingLoss.build_key(&[]),
                codec::encode(&self),
            ),
        ]
    }
}

/// Ends the pending loss once the node serves clients and, after a restore, its view has what a hub with a quorum reported.
pub(crate) fn update_pending_loss(
    context: &mut Context,
    view: &ViewHandle,
    readiness: &mut Readiness,
) {
    let Some(kind) = readiness.pending_loss.filter(|_| readiness.is_writable()) else {
        return;
    };
    let has_hub_chain = || {
        let view_count =
            (view.read(ViewKind::Confirmed)).map(|view| view.chain().checkpoint_count());
        context.peers.local_status().quorum_distance.is_some()
            && readiness.hub_checkpoint_count.is_some()
            && view_count >= readiness.hub_checkpoint_count
    };
    if kind == LossKind::Damage || has_hub_chain() {
        readiness.pending_loss = None;
        context.env.wake_now();
        if let Err(error) = RecordKind::PendingLoss.set_present(&mut context.storage, false) {
            tracing::warn!(
                "cannot record the end of the catch-up, so the next start repeats it: {error}"
            );
        }
    }
}
