//! What the state machine needs from its node.

use kumo_chain::{Certificate, ChainState, Vote};
use kumo_log::{Hash, PublicKey, Signature};

use crate::{ChainSize, HashedCheckpoint, Marker, Message, ProbeId, VoteRecord};

/// The node's chain, entries, key and boot marker. Every method returns without waiting for a disk
/// sync or the network.
///
/// A checkpoint's **body** is the checkpoint with its pack. A **stored** body has been appended to
/// storage, so that the next [`Output::Persist`] makes it durable, and is kept until
/// [`Host::release_body`]. `uncertified` is always the chain from [`Host::chain`] to the parent of
/// the checkpoint in question. Its bodies are stored, and none of its checkpoints has effects.
pub trait Host {
    /// The certified chain. It may grow between calls, by replication or by a snapshot.
    fn chain(&self) -> &ChainState;

    /// The certificate of the last checkpoint of [`Host::chain`], if the node has one.
    fn get_last_certificate(&self) -> Option<Certificate>;

    /// The hash of the certified checkpoint at `index`, unless it is pruned.
    fn get_checkpoint_hash(&self, index: u64) -> Option<Hash>;

    /// Whether [`Host::chain`] contains an entry that this process wrote.
    fn is_fresh_entry_confirmed(&self) -> bool;

    /// Whether the node has looked for certified checkpoints outside its own disk, and a chain of
    /// `size` covers all that it learned of. A `recovering` node grants no pre-vote otherwise.
    ///
    /// Within the fault model, some confirmer's accepted chain covers them. Beyond it, this keeps
    /// confirmers that all lost state from certifying over checkpoints that other nodes hold.
    fn covers_known_checkpoints(&self, size: ChainSize) -> bool;

    /// Builds the checkpoint that follows `uncertified`, and stores its body.
    fn propose(&mut self, uncertified: &[HashedCheckpoint]) -> Proposal;

    /// Announces that [`Host::check_body`] will be called for each of `proposed`, which follow
    /// `uncertified`, so that the node can work on them in parallel.
    fn prepare_bodies(
        &mut self,
        _uncertified: &[HashedCheckpoint],
        _proposed: &[HashedCheckpoint],
    ) {
    }

    /// Checks `checkpoint` against the node's own entries, and stores its body if it is valid.
    fn check_body(
        &mut self,
        uncertified: &[HashedCheckpoint],
        checkpoint: &HashedCheckpoint,
    ) -> BodyStatus;

    /// Deletes the stored body of the checkpoint with `hash`.
    fn release_body(&mut self, hash: &Hash);

    /// Appends `checkpoints`, whose bodies are stored, to the certified chain. `certificate` is that
    /// of the last one, and is verified. Returns false if storage failed; the call is then repeated.
    fn commit(&mut self, checkpoints: &[HashedCheckpoint], certificate: &Certificate) -> bool;

    /// Replaces the confirmation values in the boot marker, or deletes them for `None`. Returns false
    /// if that failed; the call is then repeated, and no vote is sent meanwhile.
    fn write_marker(&mut self, marker: Option<Marker>) -> bool;

    /// Signs `vote` with the node's key.
    fn sign_vote(&self, vote: &Vote) -> Signature;

    /// Whether `signature` is `key`'s signature of `vote`.
    fn verify_vote(&self, vote: &Vote, key: &PublicKey, signature: &Signature) -> bool {
        vote.verify(key, self.chain().database(), signature)
    }

    /// Whether an operator has chosen this chain over another one, whose certificates have votes that the node has lost.
    fn is_chain_chosen(&self) -> bool;

    /// Whether a majority of the current confirmers signed `certificate`.
    fn verify_certificate(&self, certificate: &Certificate) -> bool {
        let chain = self.chain();
        certificate
            .verify(chain.database(), chain.confirmers())
            .is_ok()
    }
}

/// The result of [`Host::propose`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proposal {
    /// The next checkpoint.
    Ready {
        /// The checkpoint, whose body is stored.
        checkpoint: HashedCheckpoint,
        /// Whether it reached a size limit, so that the next one should follow without delay.
        is_full: bool,
    },
    /// The checkpoint is being built. The node calls
    /// [`Confirmer::on_entries_held`](crate::Confirmer::on_entries_held) when it is done.
    Pending,
    /// Every held entry is in a checkpoint.
    Idle,
    /// Storage failed. The node gives up the leadership.
    Failed,
}

/// The result of [`Host::check_body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyStatus {
    /// The entries are verified, the cuts are closed, the hashes and effects match, and the body is
    /// stored.
    Ready,
    /// Entries are missing, the check is in progress, or storage failed. The check is repeated after
    /// [`Confirmer::on_entries_held`](crate::Confirmer::on_entries_held), and periodically.
    Missing,
    /// The checkpoint is wrong. It is not acknowledged.
    Invalid,
}

/// An action for the driver.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Sends `message` to each of `recipients`. It may be lost, duplicated, reordered or relayed.
    Send {
        /// Other confirmers.
        recipients: Vec<PublicKey>,
        /// The message.
        message: Message,
    },
    /// Replaces the stored vote record, syncs it together with every earlier commit and stored body,
    /// and then calls [`Confirmer::on_persisted`](crate::Confirmer::on_persisted). A failed write is
    /// the driver's to retry. At most one is outstanding.
    Persist(VoteRecord),
    /// Appends an empty entry to this process's log, and replicates it. Given once per process.
    AppendFreshEntry,
    /// Requests the entries of `checkpoint` from a confirmer that has its body.
    FetchBody {
        /// The confirmer to ask.
        source: PublicKey,
        /// The checkpoint whose body is [`BodyStatus::Missing`].
        checkpoint: HashedCheckpoint,
    },
    /// Requests certified checkpoints from a confirmer whose chain has been longer for a while.
    FetchCertified {
        /// The confirmer to ask.
        source: PublicKey,
        /// The length of its certified chain.
        checkpoint_count: u64,
    },
    /// A majority answered the probe that [`Confirmer::start_probe`](crate::Confirmer::start_probe)
    /// began.
    ProbeCompleted(ProbeId),
    /// This valid certificate contradicts the certified chain, so the fault model was exceeded. The
    /// state machine has halted. The driver stores and reports the certificate, and calls
    /// [`Confirmer::halt`](crate::Confirmer::halt) after every later start.
    Conflict(Certificate),
}
