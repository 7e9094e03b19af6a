//! Confirmers sign the manifests that they built, and each assembles a majority's signatures.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kumo_chain::{CertifiedSnapshot, Manifest, ManifestSignature};
use kumo_log::{Hash, PublicKey};
use kumo_sync::{
    snapshot::{SnapshotMessage, send_message},
    topology::LinkId,
};

use super::{building::BuiltSnapshot, get_count};

use crate::{
    context::{Context, environment::Environment, group_commit::Waiter, storage::ChainStorage},
    snapshots::{candidates::Candidates, catalog::Catalog},
};

/// The most uncertified manifests that a confirmer keeps, and the most signatures of each other one.
const MAX_UNCERTIFIED_MANIFESTS: usize = 4;

#[derive(Default)]
pub(crate) struct Certification {
    /// By ascending checkpoint count.
    built: VecDeque<BuiltSnapshot>,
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

    /// The manifests that this confirmer built, and that are not certified yet.
    pub fn iter_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.built.iter().map(|built| &built.manifest)
    }

    /// Signs `built` once the history behind it is durable. Confirmers that fast-forward to a snapshot drop
    /// the checkpoints that they only accepted, so its signers may have the only copies.
    pub fn sign_snapshot(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        built: BuiltSnapshot,
    ) {
        let hash = built.hash;
        push_bounded(&mut self.built, built);
        env.defer_until_durable(storage, Waiter::ManifestSignature(hash));
    }

    pub fn add_own_signature(&mut self, env: &Environment, hash: Hash) {
        let signature = ManifestSignature::sign(env.keypair(), &env.database(), hash);

        self.add_signature(env.key(), signature);
        self.informed_links.clear();
    }

    pub fn handle_manifest_signature(
        &mut self,
        storage: &ChainStorage,
        env: &Environment,
        signer: PublicKey,
        signature: ManifestSignature,
    ) {
        let mut known = self.signatures.get(&signer).into_iter().flatten();
        if storage.is_confirmer(&signer)
            && !known.any(|other| *other == signature)
            && signature.verify(&signer, &env.database())
        {
            self.add_signature(signer, signature);
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
    ) {
        if self.built.is_empty() {
            return;
        }
        self.send_manifest_signatures(context);
        let mut built = self.built.iter().rev();
        if let Some(snapshot) =
            built.find_map(|built| self.assemble_snapshot(&context.storage, catalog, built))
        {
            catalog.learn_snapshot(&mut context.env, &Arc::new(snapshot));
        }
        let Some(newest) = catalog.newest() else {
            return;
        };
        let is_superseded =
            |built: &mut BuiltSnapshot| built.manifest.checkpoint_count <= get_count(newest);
        while let Some(built) = self.built.pop_front_if(is_superseded) {
            if built.manifest.checkpoint_count == get_count(newest)
                && built.manifest != newest.manifest
            {
                candidates.record_divergence(get_count(newest));
            }
        }
    }

    fn send_manifest_signatures(&mut self, context: &mut Context) {
        let confirmer_links = context
            .peers
            .iter()
            .filter(|(_, peer)| context.storage.is_confirmer(&peer.key));
        let links: Vec<_> = confirmer_links.map(|(link, _)| link).collect();

        for link in links
            .into_iter()
            .filter(|link| self.informed_links.insert(*link))
        {
            for signature in self
                .signatures
                .get(&context.env.key())
                .into_iter()
                .flatten()
            {
                send_message(
                    &mut context.peers,
                    link,
                    SnapshotMessage::Signature(*signature),
                );
            }
        }
    }

    /// Returns the certified form of `built`, if a majority of its epoch's confirmers signed it.
    fn assemble_snapshot(
        &self,
        storage: &ChainStorage,
        catalog: &Catalog,
        built: &BuiltSnapshot,
    ) -> Option<CertifiedSnapshot> {
        let confirmers = built.chain.confirmers();
        let find_signature = |(index, key)| {
            let mut known = self.signatures.get(key)?.iter();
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
            epoch_proofs: catalog.collect_epoch_proofs(storage, &built.chain)?,
            byte_count: built.byte_count,
        })
    }
}

fn push_bounded<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() == MAX_UNCERTIFIED_MANIFESTS {
        items.pop_front();
    }
    items.push_back(item);
}
