//! The limits that keep one stolen key from exhausting a peer.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::{Head, LogId, PublicKey, Run, batch::RunInfo};
use kumo_order::{Graph, RunStatus};

/// The bytes of one writer's entries that may wait for their dependencies.
const MAX_STAGED_BYTES_PER_WRITER: u64 = 64 << 20;
/// The logs of one writer that may have unconfirmed entries, whatever they depend on.
const MAX_LOGS_PER_WRITER: u64 = 1024;
/// The same with the logs that continue the held entries. Each can be a head of every other writer's next
/// entry, so it is well below [`kumo_log::MAX_HEADS`]. Confirmation makes room for the next ones.
const MAX_LINKED_LOGS_PER_WRITER: u64 = 4096;
/// Every confirmed log stays in every peer's log table, so a writer may open this many at once, and then
/// one per [`NEW_LOG_INTERVAL`]. That is a start every 20 minutes for a year offline.
const NEW_LOG_BURST: u64 = 32_768;
const NEW_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The bytes that a removed member may upload to one process.
const MAX_REMOVED_UPLOAD_BYTES: usize = 16 << 20;

/// A quota that a writer has exhausted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuotaError {
    /// Its staged entries have too many bytes.
    #[error(
        "the writer's quota of {MAX_STAGED_BYTES_PER_WRITER} staged bytes is full until their dependencies arrive"
    )]
    StagedBytes,
    /// It has too many unconfirmed logs.
    #[error("the writer's quota of unconfirmed logs is full until the earlier ones are confirmed")]
    UnconfirmedLogs,
    /// It has recently opened too many logs.
    #[error("the writer's quota of {NEW_LOG_BURST} new logs is used up, and grows by one a minute")]
    NewLogs,
}

/// Which runs of a batch to verify.
#[derive(Debug, Default)]
pub struct Selection {
    /// For each run, whether it extends or contradicts a log, and is within quota.
    pub flags: Vec<bool>,
    /// The end of one run of each writer that is over a quota.
    pub refusals: BTreeMap<PublicKey, (Head, QuotaError)>,
}

/// What each key has used since the process started.
#[derive(Debug, Default)]
pub struct Quotas {
    removed_upload_bytes: BTreeMap<PublicKey, usize>,
    /// When each writer has its whole burst of new logs again.
    refilled_at: BTreeMap<PublicKey, Duration>,
    /// The last refused run of each writer.
    refusals: BTreeMap<PublicKey, (Head, QuotaError)>,
}

/// The new logs in `runs` that continue the held entries, directly or through each other, as far as
/// `MAX_LINKED_LOGS_PER_WRITER` allows.
///
/// A batch lists logs by id. In that order, a quota would fill with logs that wait for refused ones.
pub fn find_linked_logs(graph: &Graph, runs: &[Run]) -> BTreeSet<LogId> {
    let mut writers = BTreeMap::new();
    let mut dependents = BTreeMap::<LogId, Vec<LogId>>::new();
    let mut queue = VecDeque::new();
    for Run { header, slice, .. } in runs.iter().filter(|run| run.slice.start == 0) {
        let Some(entry) = slice.entries.iter().next() else {
            continue;
        };
        if graph.get_stored_length(&slice.log) == 0 {
            writers.insert(slice.log, header.writer);
        }
        let mut unmet = (entry.heads)
            .filter(|head| !graph.tail().is_held(*head))
            .peekable();
        queue.extend(unmet.peek().is_none().then_some(slice.log));
        unmet.for_each(|head| dependents.entry(head.log).or_default().push(slice.log));
    }
    let (mut visited, mut linked, mut log_counts) =
        (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    while let Some(log) = queue.pop_front() {
        if !visited.insert(log) {
            continue;
        }
        if let Some(writer) = writers.get(&log) {
            let count = log_counts
                .entry(writer)
                .or_insert_with(|| graph.get_writer_usage(writer).log_count);
            if *count >= MAX_LINKED_LOGS_PER_WRITER {
                continue;
            }
            *count += 1;
            linked.insert(log);
        }
        queue.extend(dependents.remove(&log).unwrap_or_default());
        queue.extend(graph.iter_waiting_logs(&log));
    }
    linked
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

    /// Selects the runs to verify. `linked_logs` is empty, or the result of [`find_linked_logs`].
    pub fn select_runs(
        &self,
        now: Duration,
        graph: &Graph,
        directory: &[RunInfo],
        linked_logs: &BTreeSet<LogId>,
    ) -> Selection {
        let mut refusals = BTreeMap::new();
        let mut selected_ends = BTreeMap::new();
        // By writer, and by whether the logs are linked. The linked ones count before all others.
        let mut new_log_counts: BTreeMap<(PublicKey, bool), u64> = BTreeMap::new();
        for run in directory
            .iter()
            .filter(|run| run.start == 0 && linked_logs.contains(&run.log))
        {
            *new_log_counts
                .entry((run.header.writer, false))
                .or_default() += 1;
        }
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
                    RunStatus::New
                        if graph
                            .chain()
                            .membership()
                            .get_member(&run.header.writer)
                            .is_none() =>
                    {
                        false
                    }
                    RunStatus::New => {
                        let is_linked = linked_logs.contains(&run.log);
                        let new_log_count = new_log_counts
                            .entry((run.header.writer, is_linked))
                            .or_default();
                        let result = self.check_quotas(now, graph, run, *new_log_count, is_linked);
                        *new_log_count += u64::from(run.start == 0);
                        let head = Head {
                            log: run.log,
                            length: run.end,
                        };
                        refusals
                            .extend(result.err().map(|error| (run.header.writer, (head, error))));
                        result.is_ok()
                    }
                    RunStatus::Fork => true,
                    RunStatus::Duplicate
                    | RunStatus::Gap
                    | RunStatus::Unknown
                    | RunStatus::Closed => false,
                };
            if is_selected {
                selected_ends.insert(run.log, run.end);
            }
            is_selected
        };
        let flags = directory.iter().enumerate().map(select).collect();
        Selection { flags, refusals }
    }

    /// Checks the quotas of the writer of `run`, after `new_log_count` logs of its batch. What another member's
    /// entry waits for is exempt, and what the writer's own entry waits for has twice the quota.
    fn check_quotas(
        &self,
        now: Duration,
        graph: &Graph,
        run: &RunInfo,
        new_log_count: u64,
        is_linked: bool,
    ) -> Result<(), QuotaError> {
        let (writer, membership) = (run.header.writer, graph.chain().membership());
        let usage = graph.get_writer_usage(&writer);
        let check_limits = |factor: u64| {
            if usage.staged_bytes >= factor * MAX_STAGED_BYTES_PER_WRITER {
                Err(QuotaError::StagedBytes)
            } else if run.start > 0 {
                Ok(())
            } else if self.count_recent_logs(now, &writer) + new_log_count >= factor * NEW_LOG_BURST
            {
                Err(QuotaError::NewLogs)
            } else if !is_linked && usage.log_count + new_log_count >= factor * MAX_LOGS_PER_WRITER
            {
                Err(QuotaError::UnconfirmedLogs)
            } else {
                Ok(())
            }
        };
        let is_exempt = |(waiting, length): (PublicKey, u64)| {
            run.start < length
                && match waiting == writer {
                    true => check_limits(2).is_ok(),
                    false => !membership.get_roles(&waiting).is_empty(),
                }
        };
        match check_limits(1) {
            Err(_) if graph.iter_waiting_writers(&run.log).any(is_exempt) => Ok(()),
            result => result,
        }
    }

    /// Keeps the refusals of `selection` for [`Self::describe_problems`].
    pub fn record_refusals(&mut self, selection: &Selection) {
        self.refusals.extend(&selection.refusals);
    }

    /// Describes each writer whose entries wait for a quota of this node.
    pub fn describe_problems(&self, graph: &Graph) -> Vec<String> {
        let find_name = |key| Some(&graph.chain().membership().get_member(key)?.name);
        let is_missing = |head: Head| {
            graph.get_stored_length(&head.log) < head.length && !graph.tail().is_held(head)
        };
        let refusals = self
            .refusals
            .iter()
            .filter(|(_, (head, _))| is_missing(*head));
        let refusals = refusals.filter_map(|(key, (_, error))| {
            Some(format!(
                "entries of member {:?} wait on its peers: {error}. If its key is stolen, remove the member",
                find_name(key)?
            ))
        });
        let uploads = (self.removed_upload_bytes.iter())
            .filter(|(_, total)| **total > MAX_REMOVED_UPLOAD_BYTES);
        let uploads = uploads.filter_map(|(key, _)| {
            Some(format!(
                "removed member {:?} has used its upload quota of {MAX_REMOVED_UPLOAD_BYTES} bytes; \
                 move its other entries with `kumo bundle`",
                find_name(key).filter(|_| graph.chain().membership().get_roles(key).is_empty())?
            ))
        });
        refusals.chain(uploads).collect()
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
        for _ in 1..NEW_LOG_BURST {
            quotas.record_new_log(Duration::ZERO, get_keypair(STOLEN).public_key());
        }
        assert_eq!(
            quotas
                .select_runs(Duration::ZERO, &graph, &directory, &BTreeSet::new())
                .flags,
            [true, false]
        );
        assert_eq!(
            quotas
                .select_runs(NEW_LOG_INTERVAL, &graph, &directory, &BTreeSet::new())
                .flags,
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
        let is_selected = |graph: &Graph, run: &Run| {
            quotas
                .select_runs(Duration::ZERO, graph, &[run.into()], &BTreeSet::new())
                .flags[0]
        };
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
        let selection = Quotas::default()
            .select_runs(Duration::ZERO, &graph, &[fork; 3], &BTreeSet::new())
            .flags;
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
                .select_runs(Duration::ZERO, &graph, &directory, &BTreeSet::new())
                .flags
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
            Quotas::default()
                .select_runs(Duration::ZERO, &graph, &directory, &BTreeSet::new())
                .flags,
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
