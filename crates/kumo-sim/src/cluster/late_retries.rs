//! Retries of writes whose node has lost data since. The write may then be saved again, and must still apply once.

use std::time::Duration;

use kumo_log::{EntryId, Hash};
use kumo_replica::{Idempotency, Request, RequestError};

use super::{Cluster, NodeId};
use crate::violation::ensure;
use crate::{Defect, Violation, WriteId, WriteState};

const MAX_LATE_RETRIES: usize = 3;
/// Longer than a write waits for the reload of keys.
const MISMATCH_TIMEOUT: Duration = Duration::from_secs(30);

impl Cluster {
    /// Whether [`Self::retry_after_loss`] would send `write` again.
    pub(crate) fn accepts_late_retry(&self, write: WriteId) -> bool {
        let ledger = &self.checker.ledger;
        let record = ledger.get(write);
        let last = ledger.get(*record.late_retries.last().unwrap_or(&write));
        matches!(record.request, Request::Write { .. })
            && matches!(record.state, WriteState::Unknown | WriteState::Saved(_))
            && record.first_write.is_none()
            && record.late_retries.len() < MAX_LATE_RETRIES
            && match last.state {
                WriteState::Pending => false,
                WriteState::Refused(_) => true,
                _ => !last.can_retry,
            }
            && !ledger.may_have_forked(&self.nodes[record.node].key)
            && self.nodes[record.node].is_responsive()
    }

    /// Sends `write` again with the same key, if a wipe, a restore, a copy or damage has affected its disk since.
    /// The result identifies that retry.
    pub fn retry_after_loss(&mut self, write: WriteId) -> Result<Option<WriteId>, Violation> {
        if !self.accepts_late_retry(write) {
            return Ok(None);
        }
        let first = self.checker.ledger.get(write);
        let (node, mut request) = (first.node, first.request.clone());
        let (entry_count, key_checkpoint_count) = (first.entry_count, first.key_checkpoint_count);
        if self.config.defect == Some(Defect::ForgottenKeyAfterLoss)
            && let Request::Write { idempotency, .. } = &mut request
        {
            *idempotency = None;
        }
        let mut record = self.build_write(node, request, entry_count);
        (record.first_write, record.key_checkpoint_count) = (Some(write), key_checkpoint_count);
        record.expected_first = self.find_recorded_attempt(write);
        self.statistics
            .count_event(match (record.expected_first, key_checkpoint_count) {
                (Some(_), _) => "late retry with a stored key",
                (None, Some(_)) => "late retry with a lost issued key",
                (None, None) => "late retry with a lost client key",
            });
        let retry = WriteId(self.checker.ledger.writes.len());
        tracing::info!("{retry:?} repeats {write:?}");
        self.checker.ledger.writes[write.0].late_retries.push(retry);
        self.submit_write(record).map(Some)
    }

    /// The first entry of the attempt of `write` whose key its node must still have.
    fn find_recorded_attempt(&self, write: WriteId) -> Option<EntryId> {
        let ledger = &self.checker.ledger;
        let retries = &ledger.get(write).late_retries;
        let last_saved = ([write].iter().chain(retries).rev())
            .map(|attempt| ledger.get(*attempt))
            .find(|attempt| !matches!(attempt.state, WriteState::Refused(_)))?;
        match last_saved.state {
            WriteState::Saved(first) if last_saved.is_key_stored => Some(first),
            _ => None,
        }
    }

    /// Requires that the node of `write` refuses another body under its key, if it must still have that key.
    pub(crate) fn check_key_mismatch(&mut self, write: WriteId) -> Result<(), Violation> {
        let record = self.checker.ledger.get(write);
        let node: NodeId = record.node;
        let Request::Write {
            idempotency: Some(Idempotency { key, .. }),
            ..
        } = record.request
        else {
            return Ok(());
        };
        if self.find_recorded_attempt(write).is_none() || self.get_view(node).is_none() {
            return Ok(());
        }
        let operation = kumo_ledger::parse_operation(br#"{"type":"kv.delete","key":"other"}"#);
        let request = Request::Write {
            operations: vec![operation.expect("the operation is valid")],
            precheck: false,
            idempotency: Some(Idempotency {
                key,
                body: Hash::compute("another body", &[]),
            }),
        };
        let reply = self.run_command_within(node, request, MISMATCH_TIMEOUT)?;
        self.statistics.count_event("other body under a stored key");
        ensure!(
            matches!(reply, Err(RequestError::IdempotencyMismatch))
                || (reply.is_err() && self.get_view(node).is_none()),
            ExactlyOnce,
            "another body under the key of {write:?} is answered with {reply:?}"
        );
        Ok(())
    }
}
