//! What a new process concludes from its disk and boot marker, and the inputs of `Readiness`.

use std::io;

use kumo_chain::ChainState;
use kumo_confirm::{ChainSize, DiskState};
use kumo_store::{Storage, StoreError};
use kumo_sync::replication::Access;
use kumo_view::ViewKind;

use crate::{
    JobResult, Replica, ReplicaConfig, RequestError,
    durability::Waiter,
    marker::MarkerState,
    readiness::{Observation, Origin, PeerReports, Transition},
    records::RecordKind,
};

/// The result of [`inspect_disk`].
pub(crate) struct DiskReport {
    pub origin: Origin,
    /// The confirmed length that the node had reached since boot.
    pub previous_confirmed_length: u64,
    pub has_lost_data: bool,
}

/// Compares the disk with the marker, and durably records a loss before anything can hide it.
pub(crate) fn inspect_disk(
    config: &ReplicaConfig,
    storage: &mut Storage,
    marker: &mut MarkerState,
) -> io::Result<DiskReport> {
    let stored_length = storage.chain().map(ChainState::confirmed_length);
    let is_damaged = storage.recovery_report().has_lost_state();
    if marker.is_first_since_boot {
        storage.record_power_loss();
    }
    let is_empty = stored_length.is_none() && !RecordKind::FirstDisk.is_present(storage);
    if is_empty && marker.is_unused_key() {
        sync_record(storage, RecordKind::FirstDisk);
    }
    let is_behind = (is_empty && !marker.is_unused_key())
        || stored_length.unwrap_or(0) < marker.confirmed_length();
    // Only a marker shows that a copy is up to date. A database that has grown from one founder may
    // have outgrown its planned count, which then does not keep restored hubs from resuming an early epoch.
    let is_restored = config.is_data_copied
        && marker.votes().is_none()
        && storage
            .chain()
            .is_some_and(|chain| chain.genesis().count_confirmers() == 1);
    let has_lost_data = is_damaged || is_behind || is_restored;
    if has_lost_data {
        sync_record(storage, RecordKind::DataLoss);
    }
    marker.write_votes(marker.votes().filter(|_| !is_damaged))?;
    let origin = if stored_length.is_some() && RecordKind::HasView.is_present(storage) {
        Origin::View
    } else if config.genesis.is_some() && marker.is_unused_key() {
        Origin::NewKey
    } else {
        Origin::NoView
    };
    Ok(DiskReport {
        origin,
        previous_confirmed_length: marker.confirmed_length().max(stored_length.unwrap_or(0)),
        has_lost_data: has_lost_data || RecordKind::DataLoss.is_present(storage),
    })
}

/// A node starts even on a full disk. The confirmation driver repeats a failed record of a data loss.
fn sync_record(storage: &mut Storage, kind: RecordKind) {
    let result = kind.set_present(storage, true);
    if let Err(error) = result.and_then(|()| storage.sync_now()) {
        tracing::warn!("cannot store the record {kind:?}: {error}");
    }
}

fn get_chain_size(chain: &ChainState) -> ChainSize {
    ChainSize {
        checkpoint_count: chain.checkpoint_count(),
        confirmed_length: chain.confirmed_length(),
    }
}

impl Replica {
    /// Makes durable what the next process must know, before the first vote or change of the marker.
    pub(crate) fn sync_startup_state(&mut self, origin: Origin) -> Result<(), StoreError> {
        let mut disk_state = None;
        self.with_confirmer(|confirmer, _| disk_state = Some(confirmer.disk_state()));
        if disk_state == Some(DiskState::Lost) {
            sync_record(&mut self.storage, RecordKind::DataLoss);
        }
        // Otherwise a new confirmer would wait for a peer after a power loss.
        if origin == Origin::NewKey && self.is_confirmer_key(&self.key) {
            RecordKind::HasView.set_present(&mut self.storage, true)?;
            self.storage.sync_now()?;
        }
        Ok(())
    }

    /// On a hub of a database that has outgrown its plan, records the length of `chain` outside the data, once
    /// that is durable. An older disk is then behind its marker even after a reboot, and resumes no early epoch.
    pub(crate) fn record_growth(&mut self, chain: &ChainState) {
        let (genesis, confirmers) = (chain.genesis(), chain.confirmers());
        let planned_count = usize::from(genesis.get_planned_confirmer_count());
        if confirmers.keys.len() > planned_count.max(genesis.count_confirmers())
            && confirmers.find_index(&self.key).is_some()
            && self.marker.growth_epoch.replace(confirmers.epoch) != Some(confirmers.epoch)
        {
            let length = chain.confirmed_length();
            let write_record = move |replica: &mut Self| replica.marker.write_growth_record(length);
            self.wait_for_sync(Waiter::Action(JobResult(Box::new(write_record))));
        }
    }

    pub(crate) fn advance_readiness(&mut self) {
        if self.readiness.is_readable() {
            return;
        }
        let Some(view) = self.view.read(ViewKind::Confirmed) else {
            return;
        };
        self.is_due(self.readiness.search_deadline());
        let peers = || self.peers.iter().map(|(_, peer)| peer);
        let is_leader = self.confirmation.get_leader() == Some(self.key);
        let observation = Observation {
            view_size: get_chain_size(view.chain()),
            is_member: view.chain().membership().get_member(&self.key).is_some(),
            is_confirmer: self.is_confirmer_key(&self.key),
            known_checkpoint_count: peers()
                .map(|peer| peer.checkpoint_count())
                .fold(self.get_checkpoint_count(), u64::max),
            ready_peer_checkpoint_count: peers()
                .filter_map(|peer| peer.status.filter(|_| peer.access == Access::Member))
                .filter(|status| !status.is_catching_up)
                .map(|status| status.checkpoint_count)
                .max()
                .or(is_leader.then(|| self.get_checkpoint_count())),
        };
        while let Some(transition) = self.readiness.poll_transition(self.now(), &observation) {
            if let Err(error) = RecordKind::HasView.set_present(&mut self.storage, true) {
                tracing::warn!("cannot record that the node has a view: {error}");
            }
            match transition {
                Transition::BecameWritable => self.report_members(),
                Transition::BecameReady => self.wait_for_sync(Waiter::Readable),
            }
            self.wake_at(self.now());
        }
    }

    pub(crate) fn covers_known_checkpoints(&self, size: ChainSize) -> bool {
        let find_max_count = |is_member: bool| {
            let peers = self.peers.iter().map(|(_, peer)| peer);
            peers
                .filter(|peer| {
                    peer.status.is_some() && (peer.access == Access::Member) == is_member
                })
                .map(|peer| peer.checkpoint_count())
                .max()
        };
        let chain = self.storage.chain();
        let is_only_member = chain.is_some_and(|chain| chain.membership().member_count() == 1);
        let reports = PeerReports {
            member_checkpoint_count: find_max_count(true).or(is_only_member.then_some(0)),
            non_member_checkpoint_count: find_max_count(false).unwrap_or(0),
        };
        self.readiness
            .covers_known_checkpoints(self.now(), size, reports)
    }

    /// Lets this confirmer serve and vote with the data that it has, on the operator's word.
    pub(crate) fn trust_own_disk(&mut self) -> Result<(), RequestError> {
        let is_current = self
            .confirmation
            .machine()
            .is_some_and(|machine| machine.is_current());
        if is_current && self.readiness.is_readable() {
            return Ok(());
        }
        if self.readiness.is_import_unfinished() {
            return Err(RequestError::ImportUnfinished);
        }
        let chain = self
            .storage
            .chain()
            .filter(|_| self.is_confirmer_key(&self.key));
        if let Some(size) = chain
            .map(get_chain_size)
            .filter(|_| !self.readiness.is_readable())
        {
            if let Err(error) = self.marker.reset_confirmed_length(size.confirmed_length) {
                tracing::warn!("cannot write the boot marker: {error}");
            }
            self.readiness.accept_stored_chain(size);
        }
        self.with_confirmer(|confirmer, _| confirmer.trust_disk());
        Ok(())
    }
}
