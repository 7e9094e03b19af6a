//! The term of the stored chain's end. After damage, it shows whether peers supply the lost checkpoints, or others.

use std::time::Duration;

use kumo_log::{TermId, codec};
use kumo_store::Storage;
use serde::{Deserialize, Serialize};

use crate::context::{Context, records::RecordKind};

/// The minimum delay before a record that the disk refused is written again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// This node has stored a chain whose last term was `term` at `checkpoint_count`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct TermRecord {
    checkpoint_count: u64,
    term: TermId,
}

/// Maintains [`RecordKind::LastTerm`], with one write for each term.
#[derive(Debug)]
pub(super) struct LastTerm {
    record: Option<TermRecord>,
    is_saved: bool,
    retry_at: Duration,
}

impl LastTerm {
    /// Extends the record to the last checkpoint that damage has taken, unless that damage may have taken a newer record.
    pub fn open(storage: &Storage) -> Self {
        let report = storage.recovery_report();
        let is_extended = report.lost_checkpoint_count > 0 && report.wal_damage.is_empty();
        let mut record = RecordKind::LastTerm.read::<TermRecord>(storage, &[]);
        if let Some(record) = record.as_mut().filter(|_| is_extended) {
            let lost_end = storage.history().checkpoint_count() + report.lost_checkpoint_count;
            record.checkpoint_count = record.checkpoint_count.max(lost_end);
        }
        Self {
            record,
            is_saved: !is_extended,
            retry_at: Duration::ZERO,
        }
    }

    /// Whether the chain in `context` has another term at the recorded count.
    pub fn is_contradicted(&self, context: &Context) -> bool {
        self.record.is_some_and(|record| {
            (context.storage.chain()).compare_term(record.checkpoint_count, Some(record.term))
                == Some(false)
        })
    }

    /// Records a new term. The record of a longer chain stays, unless that chain `is_abandoned`.
    pub fn update_record(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        is_abandoned: bool,
    ) {
        let checkpoint_count = storage.checkpoint_count();
        if let Some(term) = storage.chain().last_term()
            && (is_abandoned
                || self.record.is_none_or(|record| {
                    record.term != term && record.checkpoint_count <= checkpoint_count
                }))
        {
            self.record = Some(TermRecord {
                checkpoint_count,
                term,
            });
            self.is_saved = false;
        }
        if let Some(record) = self.record
            && !self.is_saved
            && env.now() >= self.retry_at
        {
            let key = RecordKind::LastTerm.build_key(&[]);
            self.is_saved = storage.put_record(&key, codec::encode(&record)).is_ok();
            if !self.is_saved {
                self.retry_at = env.now() + RETRY_DELAY;
            }
        }
    }
}
