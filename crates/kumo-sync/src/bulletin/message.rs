//! The messages of [`Topic::BULLETIN`].

use std::ops::Range;

use bytes::Bytes;
use kumo_chain::ConfirmerProof;
use kumo_log::{
    DatabaseId, Domain, EntryId, Hash, Head, Keypair, LogId, PublicKey, Signature, TermId, codec,
};
use serde::{Deserialize, Serialize};

use crate::replication::{LogRange, Topic, TopicMessage};

/// The most ranges in one [`Subscription`].
pub const MAX_SUBSCRIBED_RANGE_COUNT: usize = 128;
/// The most entries that one bulletin decides.
pub const MAX_DECISION_COUNT: u64 = 8192;

/// A message about bulletins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulletinMessage {
    /// Travels towards a confirmer. Relays forward it, and keep no copy.
    Subscribe(Subscription),
    /// The sender has another link towards the confirmers, on which the receiver's subscriptions are unknown.
    Resubscribe,
    /// A confirmer's bulletin, which any member may pass on.
    Bulletin(Box<SignedBulletin>),
}

impl TopicMessage for BulletinMessage {
    const TOPIC: Topic = Topic::BULLETIN;
}

/// What one member has, and which decisions it needs. It adds to the member's earlier subscriptions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// The member, and the number of relays that have forwarded this. `None` is the sender.
    pub origin: Option<(PublicKey, u8)>,
    /// The epoch of the member's chain.
    pub epoch: u64,
    /// The checkpoint count of that chain.
    pub checkpoint_count: u64,
    /// The checkpoint count up to which it has every urgent row and removal, in its view or in bulletins.
    pub covered_count: u64,
    /// A client waits for the entries of a range with an end. The end `u64::MAX` stands for the log's later entries,
    /// which are decided only while the link lags, and replaces the previous such range of that log.
    pub ranges: Vec<LogRange>,
}

/// Facts about a confirmer's confirmed view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The view's checkpoint count. The bulletin ends once the receiver's view has as many.
    pub checkpoint_count: u64,
    /// The view's confirmed length.
    pub confirmed_length: u64,
    /// The term of its last checkpoint, which identifies the chain.
    pub term: Option<TermId>,
    /// A node that has the urgent rows and removals up to the start has those up to the end with this bulletin.
    pub covered_counts: Range<u64>,
    /// The checkpoint count and the signature of a bulletin that the node needs for that too.
    pub previous_part: Option<(u64, Signature)>,
    /// The keys and values of the application's urgent rows.
    pub rows: Vec<(Bytes, Bytes)>,
    /// Removed members.
    pub removed_keys: Vec<PublicKey>,
    /// The final results of entries.
    pub decisions: Vec<DecidedRange>,
}

/// The final results of consecutive entries of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecidedRange {
    /// The log.
    pub log: LogId,
    /// The index of the first entry.
    pub start: u64,
    /// The confirmed length of the log.
    pub log_length: u64,
    /// The start of its chain hash at that length. A node with another branch takes no decision.
    pub log_hash: [u8; 16],
    /// The results.
    pub runs: Vec<OutcomeRun>,
}

/// Consecutive entries with consecutive positions and one outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeRun {
    /// The first position, less the position after the previous run.
    pub position_gap: u64,
    /// The number of entries.
    pub entry_count: u16,
    /// Their outcome code.
    pub outcome: u8,
}

/// Returns the [`DecidedRange::log_hash`] of a chain hash.
pub fn truncate_hash(hash: Hash) -> [u8; 16] {
    std::array::from_fn(|index| hash.0[index])
}

impl DecidedRange {
    /// Encodes the positions and outcome codes of the entries from `start` on, in the log with the confirmed `end`.
    pub fn new(
        start: u64,
        (end, hash): (Head, Hash),
        outcomes: impl IntoIterator<Item = (u64, u8)>,
    ) -> Self {
        let (mut runs, mut next_position) = (Vec::<OutcomeRun>::new(), 0);
        for (position, outcome) in outcomes {
            let position_gap = position.wrapping_sub(next_position);
            next_position = position.wrapping_add(1);
            match runs.last_mut() {
                Some(run)
                    if position_gap == 0
                        && run.outcome == outcome
                        && run.entry_count < u16::MAX =>
                {
                    run.entry_count += 1
                }
                _ => runs.push(OutcomeRun {
                    position_gap,
                    entry_count: 1,
                    outcome,
                }),
            }
        }
        Self {
            log: end.log,
            start,
            log_length: end.length,
            log_hash: truncate_hash(hash),
            runs,
        }
    }

    /// The number of decided entries.
    pub fn count_entries(&self) -> u64 {
        self.runs.iter().map(|run| u64::from(run.entry_count)).sum()
    }

    /// Each entry's id, position and outcome code.
    pub fn iter_decisions(&self) -> impl Iterator<Item = (EntryId, u64, u8)> {
        let mut next_position = 0_u64;
        let results = self.runs.iter().flat_map(move |run| {
            let first = next_position.wrapping_add(run.position_gap);
            next_position = first.wrapping_add(run.entry_count.into());
            (0..run.entry_count).map(move |offset| (first.wrapping_add(offset.into()), run.outcome))
        });
        let log = self.log;
        (self.start..self.log_length)
            .zip(results)
            .map(move |(index, (position, outcome))| (EntryId { log, index }, position, outcome))
    }
}

impl Bulletin {
    /// Whether it has an urgent row or a removal, which concern every member.
    pub fn has_restrictions(&self) -> bool {
        !self.rows.is_empty() || !self.removed_keys.is_empty()
    }

    /// Whether it states nothing past its own view, and decides at most [`MAX_DECISION_COUNT`] entries.
    pub fn is_within_limits(&self) -> bool {
        let counts = self.decisions.iter().map(DecidedRange::count_entries);
        counts.sum::<u64>() <= MAX_DECISION_COUNT
            && self.covered_counts.end <= self.checkpoint_count
            && self.decisions.iter().all(|range| {
                range.start.saturating_add(range.count_entries()) <= range.log_length
                    && (range.iter_decisions())
                        .all(|(_, position, _)| position < self.confirmed_length)
            })
    }
}

/// A bulletin with its confirmer's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBulletin {
    /// The bulletin.
    pub content: Bulletin,
    /// The confirmer.
    pub signer: PublicKey,
    /// Its signature of `content`, which also identifies the bulletin.
    pub signature: Signature,
    /// Shows the role of a `signer` that was no confirmer of the subscriber's epoch.
    pub proofs: Vec<ConfirmerProof>,
}

impl SignedBulletin {
    /// Signs `content`.
    pub fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        content: Bulletin,
        proofs: Vec<ConfirmerProof>,
    ) -> Self {
        Self {
            signer: keypair.public_key(),
            signature: keypair.sign(Domain::Bulletin, database, &codec::encode(&content)),
            content,
            proofs,
        }
    }

    /// Whether `signer` has signed it, and it is within the limits. The caller checks the signer's role.
    pub fn verify(&self, database: &DatabaseId) -> bool {
        let bytes = codec::encode(&self.content);
        (self.signer).verify(Domain::Bulletin, database, &bytes, &self.signature)
            && self.content.is_within_limits()
    }
}
