//! Which snapshots a node may pass on: only those at whose checkpoint count it knows the members.
//!
//! A node learns of snapshots, and stores their chunks, before its chain reaches them. A checkpoint in
//! between may have removed any of its peers.

use std::collections::BTreeSet;

use kumo_sync::{snapshot::SharedSnapshot, topology::LinkId};

use super::get_count;

use crate::{
    context::storage::ChainStorage,
    snapshots::{
        candidates::Candidates,
        catalog::Catalog,
        download::Downloader,
        member_updates::MembershipVersion,
        upload::{Offers, Uploader},
    },
};

/// The snapshots that may be passed on to the member on `link`.
pub(crate) fn list_disclosable(
    catalog: &Catalog,
    candidates: &Candidates,
    downloader: &Downloader,
    uploader: &Uploader,
    link: LinkId,
    version: MembershipVersion,
) -> Vec<SharedSnapshot> {
    let uploads = uploader.uploads();
    let known = [
        catalog.committed(),
        catalog.pending(),
        candidates.copy_target(),
        catalog.newest(),
        downloader.target(),
        uploads.get_offer(link).map(|(snapshot, _)| snapshot),
    ];
    let mut seen_counts = BTreeSet::new();
    (known.into_iter().flatten())
        .chain(uploader.iter_retained())
        .filter(|snapshot| version.covers(snapshot) && seen_counts.insert(get_count(snapshot)))
        .cloned()
        .collect()
}

/// The snapshots that may be offered to members.
pub(crate) fn select_offers(
    storage: &ChainStorage,
    catalog: &Catalog,
    candidates: &Candidates,
    downloader: &Downloader,
    version: MembershipVersion,
) -> Offers {
    let available = candidates.get_buildable().or(catalog.get_intact());
    let is_covered = |snapshot: &SharedSnapshot| version.covers(snapshot);
    Offers {
        newest: catalog.newest().cloned().filter(is_covered),
        available: available
            .filter(|snapshot| {
                (catalog.step_count()..=storage.checkpoint_count()).contains(&get_count(snapshot))
            })
            .cloned(),
        fast_forward_target: downloader
            .get_fast_forward_target(storage, catalog)
            .filter(is_covered),
    }
}
