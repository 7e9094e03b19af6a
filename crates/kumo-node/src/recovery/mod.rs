//! An operator's remedies beyond the fault model. `journal/storage/disaster-recovery.md` has the design.

mod abandoned_chain;
mod follow;
mod keyless_export;
mod merge;
mod merged_prefixes;
mod name_collisions;
mod takeover;
mod unmerged_writes;

use std::path::Path;
use std::time::Duration;

use kumo_chain::Role;
use kumo_log::EntryId;
use kumo_order::recovery::LostChainError;
use kumo_replica::{OperatorRequest, Reply, Request};
use kumo_view::{ViewKind, ViewReader};

#[cfg(feature = "fuzzing")]
pub use self::follow::decode_slices;
pub(crate) use self::follow::describe_unmerged_bundle;
pub use self::follow::{FollowSummary, follow_chain};
pub use self::keyless_export::export_without_key;
pub use self::merge::MergeSummary;
pub use self::takeover::Takeover;
pub(crate) use self::unmerged_writes::{UnmergedWrites, must_follow_merge, watch_unmerged_writes};
use crate::{BundleError, Node, NodeError, RequestError, SetupError};

/// How long a recovery waits for one checkpoint.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A recovery failed. Each can be repeated.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RecoveryError {
    /// The bundle is of this node's chain.
    #[error(
        "the bundle has no checkpoint that contradicts this hub's chain; use `kumo bundle import` for it"
    )]
    SameChain,
    /// A takeover names the present confirmers.
    #[error("these are the confirmers already; for a new admin alone, use `kumo recover admin`")]
    SameConfirmers,
    /// The node has writes that it would lose by following the other chain.
    #[error(
        "the peer's chain lacks {0} writes of this node's chain, so nothing was replaced; start this node, run \
         `kumo bundle export FILE` on it (with --from-checkpoint 0 on a hub that is catching up) and \
         `kumo recover choose-chain FILE` on a hub, and repeat this command; \
         if that chain cannot confirm without this hub, repeat it with --merge-later instead"
    )]
    Unmerged(u64),
    /// The node has pruned confirmed entries that the other chain lacks, so no bundle of its own has them.
    #[error(
        "the peer's chain lacks {0} confirmed entries that this node has pruned, so nothing was replaced; run `kumo \
         recover choose-chain` with the bundle of a node that has older history, or move the hubs to this node's chain"
    )]
    UnmergedPruned(u64),
    /// The bundle's checkpoints are merged, but its unconfirmed entries follow something that is not.
    #[error("the bundle's unconfirmed writes are not merged, so keep it: {cause}")]
    WritesWithheld {
        /// The result for the checkpoints.
        summary: MergeSummary,
        /// Names what is missing.
        cause: LostChainError,
    },
    /// A merged operation would give one member's rights to another.
    #[error(
        "entry {id} names the member {name:?}, and this chain has given that name to another key, so the bundle is not \
         merged; if that key is a hub which the bundle's chain has removed, do not remove it, but run `kumo member add \
         KEY --name {name} --role writer --demote`; otherwise let that member upload its writes and release its reservations and tasks, remove it, \
         enrol its device with a new key and name, and repeat the command"
    )]
    AmbiguousName {
        /// An entry of the bundle.
        id: EntryId,
        /// The name that both chains have assigned.
        name: String,
    },
    /// The peer's chain could not be downloaded, for this reason.
    #[error("cannot download the peer's chain: {0}")]
    Download(String),
    /// The lost chain is invalid or incomplete.
    #[error(transparent)]
    LostChain(#[from] LostChainError),
    /// A bundle could not be read or written.
    #[error(transparent)]
    Bundle(#[from] BundleError),
    /// The node refused a request.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The data directory could not be used.
    #[error(transparent)]
    Setup(#[from] SetupError),
}

impl Node {
    /// Writes a bundle to a private, durable file. Returns the number of records.
    async fn save_bundle(
        &self,
        options: crate::ExportOptions,
        path: &Path,
    ) -> Result<u64, RecoveryError> {
        let file = kumo_platform::create_private_file(path).map_err(SetupError::for_file(path))?;
        let mut file = tokio::fs::File::from_std(file);
        let record_count = self.export_bundle_with(options, &mut file).await?;
        file.sync_all().await.map_err(SetupError::for_file(path))?;
        Ok(record_count)
    }

    /// Approves the member `name` as an admin, on a hub. The member gets that role once a majority of hubs
    /// has approved it within an hour. Returns the number of missing approvals, or 0 once it has the role.
    pub async fn approve_admin(&self, name: &str) -> Result<usize, NodeError> {
        let is_admin = |reader: &ViewReader| {
            let member = reader.chain().membership().find_member(name);
            member.is_some_and(|member| member.roles.contains(Role::Admin))
        };
        let request = Request::Recover(OperatorRequest::ApproveAdmin(name.to_owned()));
        let Reply::MissingApprovals(count) = self.send_request(request).await? else {
            unreachable!("the reply to ApproveAdmin is a count");
        };
        let timeout = if count == 0 {
            CONFIRMATION_TIMEOUT
        } else {
            Duration::ZERO
        };
        match is_admin(
            &self
                .wait_for_view(ViewKind::Confirmed, timeout, is_admin)
                .await?,
        ) {
            true => Ok(0),
            false if count > 0 => Ok(count),
            false => Err(RequestError::RecoveryPending.into()),
        }
    }
}
