//! The limits that keep one stolen key from exhausting a peer.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{PublicKey, batch::RunInfo};
use kumo_order::{Graph, RunStatus};

/// The bytes of one writer's entries that may wait for their dependencies.
const MAX_STAGED_BYTES_PER_WRITER: u64 = 64 << 20;
/// The logs of one writer that may have unconfirmed entries.
const MAX_LOGS_PER_WRITER: u64 = 1024;
/// Every confirmed log stays in every peer's log table, so beyond a burst of [`MAX_LOGS_PER_WRITER`],
/// a writer opens one per this interval.
const NEW_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The bytes that a removed member may upload to one process.
const MAX_REMOVED_UPLOAD_BYTES: usize = 16 << 20;

/// What each key has used since the process started.
#[derive(Debug, Default)]
pub(crate) struct Quotas {
    removed_upload_bytes: BTreeMap<PublicKey, usize>,
    /// When each writer has its whole burst of new logs again.
    refilled_at: BTreeMap<PublicKey, Duration>,
}

impl Quotas {
    /// Counts an upload of a removed member, and returns whether it is within the quota.
    pub fn admit_removed_upload(&mut self, key: PublicKey, byte_count: usize) -> bool {
        let total = self.removed_upload_bytes.entry(key).or_default();
        *total += byte_count;
        *total <= MAX_REMOVED_UPLOAD_BYTES
    }

    /// Counts a new log of `writer`, whose signature has been verified.
    pub fn record_new_log(&mut self, now: Duration, writer: PublicKey) {
        let refilled_at = self.refilled_at.entry(writer).or_default();
        *refilled_at = now.max(*refilled_at) + NEW_LOG_INTERVAL;
    }

    /// Says for each run whether to verify it: it extends or contradicts a log, and is within quota.
    pub fn select_runs(&self, now: Duration, graph: &Graph, directory: &[RunInfo]) -> Vec<bool> {
        let mut selected_ends = BTreeMap::new();
        let mut new_log_counts: BTreeMap<PublicKey, u64> = BTreeMap::new();
        // Comparing a run with stored entries may hash a whole run of them. The hash of a log's last such run
        // covers the earlier ones, so only that is compared.
        let is_stored = |run: &RunInfo| run.end <= graph.get_stored_length(&run.log);
        let stored_runs = directory
            .iter()
            .enumerate()
            .filter(|(_, run)| is_stored(run));
        let compared_indexes: BTreeMap<_, _> =
            stored_runs.map(|(index, run)| (run.log, index)).collect();
        let select = |(index, run): (usize, &RunInfo)| {
            if selected_ends
                .get(&run.log)
                .is_some_and(|&end| run.end <= end)
                || (is_stored(run) && compared_indexes[&run.log] != index)
            {
                return false;
            }
            let is_selected = selected_ends.get(&run.log) == Some(&run.start)
                || match graph.classify(run) {
                    RunStatus::New => {
                        let new_log_count = new_log_counts.entry(run.header.writer).or_default();
                        *new_log_count += u64::from(run.start == 0);
                        self.is_within_quota(now, graph, run, *new_log_count)
                    }
                    RunStatus::Fork => true,
                    RunStatus::Duplicate | RunStatus::Gap | RunStatus::Closed => false,
                };
            if is_selected {
                selected_ends.insert(run.log, run.end);
            }
            is_selected
        };
        directory.iter().enumerate().map(select).collect()
    }

    /// Whether the writer of `run` is known and within its quotas. What another member's entry waits
    /// for is exempt, and what the writer's own entry waits for has twice the quota.
    fn is_within_quota(
        &self,
        now: Duration,
        graph: &Graph,
        run: &RunInfo,
        new_log_count: u64,
    ) -> bool {
        let (writer, membership) = (run.header.writer, graph.chain().membership());
        if membership.get_member(&writer).is_none() {
            return false;
        }
        let usage = graph.get_writer_usage(&writer);
        let log_count = usage.log_count.max(self.count_recent_logs(now, &writer)) + new_log_count;
        let is_below = |factor: u64| {
            usage.staged_bytes < factor * MAX_STAGED_BYTES_PER_WRITER
                && (run.start > 0 || log_count <= factor * MAX_LOGS_PER_WRITER)
        };
        let is_exempt = |waiting: PublicKey| match waiting == writer {
            true => is_below(2),
            false => !membership.get_roles(&waiting).is_empty(),
        };
        let mut waiting_writers = graph.iter_waiting_writers(&run.log);
        is_below(1)
            || waiting_writers.any(|(waiting, length)| run.start < length && is_exempt(waiting))
    }

    fn count_recent_logs(&self, now: Duration, writer: &PublicKey) -> u64 {
        let refilled_at = self.refilled_at.get(writer).copied().unwrap_or_default();
        refilled_at
            .saturating_sub(now)
            .as_secs()
            .div_ceil(NEW_LOG_INTERVAL.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::{Head, Run, batch::Batch};
    use kumo_order::BatchId;

    use super::*;
    use crate::test_support::{
        HONEST, STOLEN, append_run, create_graph, get_keypair, open_log, write_first_run,
    };

    #[test]
    fn new_logs_are_limited_to_a_burst_and_then_to_a_rate() {
        let (graph, mut quotas) = (create_graph(), Quotas::default());
        let directory =
            [0, 1].map(|nonce| RunInfo::from(&write_first_run(&graph, STOLEN, nonce, &[], b"")));
        for _ in 1..MAX_LOGS_PER_WRITER {
            quotas.record_new_log(Duration::ZERO, get_keypair(STOLEN).public_key());
        }
        assert_eq!(
            quotas.select_runs(Duration::ZERO, &graph, &directory),
            [true, false]
        );
        assert_eq!(
            quotas.select_runs(NEW_LOG_INTERVAL, &graph, &directory),
            [true, true]
        );
    }

    #[test]
    fn staged_bytes_are_limited_unless_another_member_waits_for_the_run() {
        let (mut graph, quotas) = (create_graph(), Quotas::default());
        let unmet = [Head {
            log: kumo_log::LogId([9; 16]),
            length: 1,
        }];
        let is_selected =
            |graph: &Graph, run: &Run| quotas.select_runs(Duration::ZERO, graph, &[run.into()])[0];
        let refused = write_first_run(&graph, STOLEN, u64::MAX, &[], b"");
        for nonce in 0..128 {
            assert!(is_selected(&graph, &refused));
            let run = write_first_run(&graph, STOLEN, nonce, &unmet, &[0; 512 << 10]);
            graph
                .insert(Batch::encode(vec![run]), BatchId(nonce))
                .unwrap();
        }
        assert!(!is_selected(&graph, &refused));

        let dependent = write_first_run(&graph, HONEST, 0, &[refused.signed_head().head], b"");
        assert!(is_selected(&graph, &dependent));
        graph
            .insert(Batch::encode(vec![dependent]), BatchId(128))
            .unwrap();
        assert!(is_selected(&graph, &refused));
    }

    #[test]
    fn only_the_last_run_within_a_stored_log_is_compared_with_it() {
        let mut graph = create_graph();
        let stored = write_first_run(&graph, STOLEN, 0, &[], b"stored");
        let fork = RunInfo::from(&write_first_run(&graph, STOLEN, 0, &[], b"fork"));
        graph
            .insert(Batch::encode(vec![stored]), BatchId(0))
            .unwrap();
        let selection = Quotas::default().select_runs(Duration::ZERO, &graph, &[fork; 3]);
        assert_eq!(selection, [false, false, true]);
    }

    #[test]
    fn a_fork_is_detected_wherever_the_branches_diverge_and_end() {
        for (common_count, run_count) in
            (0..3).flat_map(|common| (common + 1..6).map(move |count| (common, count)))
        {
            let mut graph = create_graph();
            let write_branch = |count, bytes: &[u8]| -> Vec<Run> {
                let mut log = open_log(&graph, STOLEN, 0);
                let get_bytes = |index| {
                    if index < common_count {
                        b"common"
                    } else {
                        bytes
                    }
                };
                (0..count)
                    .map(|index| append_run(&mut log, &[], get_bytes(index)))
                    .collect()
            };
            let (stored, mut fork) = (write_branch(3, b"stored"), write_branch(run_count, b"fork"));
            graph.insert(Batch::encode(stored), BatchId(0)).unwrap();
            let directory: Vec<_> = fork.iter().map(RunInfo::from).collect();
            let mut selection = Quotas::default()
                .select_runs(Duration::ZERO, &graph, &directory)
                .into_iter();
            fork.retain(|_| selection.next().unwrap());
            let insertion = graph.insert(Batch::encode(fork), BatchId(1)).unwrap();
            // The run that continues the stored length contradicts it too, and replaces the earlier evidence.
            let evidence_end = insertion.forks.last().map(|run| run.slice.end());
            assert_eq!(
                (evidence_end, insertion.stored),
                (Some(run_count.min(4)), Vec::new())
            );
        }
    }

    #[test]
    fn runs_of_a_key_that_never_was_a_member_are_refused() {
        let graph = create_graph();
        let directory = [RunInfo::from(&write_first_run(&graph, 3, 0, &[], b""))];
        assert_eq!(
            Quotas::default().select_runs(Duration::ZERO, &graph, &directory),
            [false]
        );
    }

    #[test]
    fn a_removed_member_uploads_up_to_the_limit() {
        let (mut quotas, key) = (Quotas::default(), get_keypair(STOLEN).public_key());
        assert!(quotas.admit_removed_upload(key, MAX_REMOVED_UPLOAD_BYTES));
        assert!(!quotas.admit_removed_upload(key, 1));
    }
}
