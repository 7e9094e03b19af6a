//! Confirmers sign the manifests that they built, and each assembles a majority's signatures.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kumo_chain::{CertifiedSnapshot, ChainState, EpochProof, ManifestSignature};
use kumo_log::{Hash, PublicKey};
use kumo_sync::{
    snapshot::{SharedSnapshot, SnapshotMessage, send_message},
    topology::LinkId,
};

use super::{building::BuiltSnapshot, get_count};
use crate::{JobResult, Replica, durability::Waiter};

/// The most uncertified manifests that a confirmer keeps, and the most signatures of each other one.
const MAX_UNCERTIFIED_MANIFESTS: usize = 4;

#[derive(Default)]
pub(super) struct Certification {
    /// By ascending checkpoint count.
    pub built: VecDeque<BuiltSnapshot>,
    pub next_minor_build_at: Duration,
    /// The newest verified signatures of each confirmer, this one included.
    signatures: BTreeMap<PublicKey, VecDeque<ManifestSignature>>,
    /// The links that have been sent this confirmer's signatures.
    informed_links: BTreeSet<LinkId>,
}

impl Certification {
    pub fn remove_link(&mut self, link: LinkId) {
        self.informed_links.remove(&link);
    }

    fn add_signature(&mut self, signer: PublicKey, signature: ManifestSignature) {
        let signatures = self.signatures.entry(signer).or_default();
        signatures.retain(|other| other.hash != signature.hash);
        push_bounded(signatures, signature);
    }
}

fn push_bounded<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() == MAX_UNCERTIFIED_MANIFESTS {
        items.pop_front();
    }
    items.push_back(item);
}

impl Replica {
    /// Signs `built` once the history behind it is durable. Confirmers that jump to a snapshot drop
    /// the checkpoints that they only accepted, so its signers may have the only copies.
    pub(super) fn sign_snapshot(&mut self, built: BuiltSnapshot) {
        let hash = built.hash;
        push_bounded(&mut self.snapshots.certification.built, built);
        let sign = move |replica: &mut Self| replica.add_own_signature(hash);
        self.wait_for_sync(Waiter::Action(JobResult(Box::new(sign))));
    }

    fn add_own_signature(&mut self, hash: Hash) {
        let signature = ManifestSignature::sign(&self.config.keypair, &self.config.database, hash);
        let certification = &mut self.snapshots.certification;
        certification.add_signature(self.key, signature);
        certification.informed_links.clear();
    }

    pub(super) fn handle_manifest_signature(
        &mut self,
        signer: PublicKey,
        signature: ManifestSignature,
    ) {
        let mut known = self
            .snapshots
            .certification
            .signatures
            .get(&signer)
            .into_iter()
            .flatten();
        if self.is_confirmer_key(&signer)
            && !known.any(|other| *other == signature)
            && signature.verify(&signer, &self.config.database)
        {
            self.snapshots
                .certification
                .add_signature(signer, signature);
        }
    }

    /// Records a verified snapshot.
    pub(super) fn learn_snapshot(&mut self, snapshot: &SharedSnapshot) {
        let snapshots = &mut self.snapshots;
        if get_count(snapshot) > snapshots.newest.as_ref().map_or(0, get_count) {
            snapshots.newest = Some(snapshot.clone());
            snapshots.candidates.row_count = snapshot.manifest.row_count;
            self.wake_at(self.now());
        }
    }

    pub(super) fn advance_certification(&mut self) {
        if self.snapshots.certification.built.is_empty() {
            return;
        }
        self.send_manifest_signatures();
        let mut built = self.snapshots.certification.built.iter().rev();
        if let Some(snapshot) = built.find_map(|built| self.assemble_snapshot(built)) {
            self.learn_snapshot(&Arc::new(snapshot));
        }
        let Some(newest) = self.snapshots.newest.clone() else {
            return;
        };
        let is_superseded =
            |built: &mut BuiltSnapshot| built.manifest.checkpoint_count <= get_count(&newest);
        while let Some(built) = self
            .snapshots
            .certification
            .built
            .pop_front_if(is_superseded)
        {
            if built.manifest.checkpoint_count == get_count(&newest)
                && built.manifest != newest.manifest
            {
                self.record_divergence(get_count(&newest));
            }
        }
    }

    fn send_manifest_signatures(&mut self) {
        let confirmer_links = self
            .peers
            .iter()
            .filter(|(_, peer)| self.is_confirmer_key(&peer.key));
        let links: Vec<_> = confirmer_links.map(|(link, _)| link).collect();
        let Certification {
            informed_links,
            signatures,
            ..
        } = &mut self.snapshots.certification;
        for link in links
            .into_iter()
            .filter(|link| informed_links.insert(*link))
        {
            for signature in signatures.get(&self.key).into_iter().flatten() {
                send_message(
                    &mut self.peers,
                    link,
                    SnapshotMessage::Signature(*signature),
                );
            }
        }
    }

    /// Returns the certified form of `built`, if a majority of its epoch's confirmers signed it.
    fn assemble_snapshot(&self, built: &BuiltSnapshot) -> Option<CertifiedSnapshot> {
        let confirmers = built.chain.confirmers();
        let find_signature = |(index, key)| {
            let mut known = self.snapshots.certification.signatures.get(key)?.iter();
            Some((
                index,
                known.find(|known| known.hash == built.hash)?.signature,
            ))
        };
        let signatures = (0..).zip(&confirmers.keys).filter_map(find_signature);
        let signatures: Vec<_> = signatures.take(confirmers.majority()).collect();
        if signatures.len() < confirmers.majority() {
            return None;
        }
        Some(CertifiedSnapshot {
            manifest: built.manifest.clone(),
            signatures,
            epoch_proofs: self.collect_epoch_proofs(&built.chain)?,
            byte_count: built.byte_count,
        })
    }

    /// Extends the proofs of the newest snapshot by those of later epochs, from the history.
    pub(crate) fn collect_epoch_proofs(&self, chain: &ChainState) -> Option<Vec<EpochProof>> {
        let mut proofs = self
            .snapshots
            .newest
            .as_ref()
            .map(|newest| newest.epoch_proofs.clone())
            .unwrap_or_default();
        let epoch_starts = chain.membership().list_epoch_starts();
        proofs.truncate(epoch_starts.len());
        for first_index in &epoch_starts[proofs.len()..] {
            let (checkpoint, certificate) =
                self.storage.history().read_header(first_index - 1).ok()?;
            proofs.push(EpochProof {
                checkpoint,
                certificate: certificate?,
            });
        }
        Some(proofs)
    }
}
