//! Continues an own log across entries that an admin has waived. See `journal/replication/waivers.md`.

use std::ops::Range;

use kumo_chain::{RangeWaiver, Role};
use kumo_log::{Entries, EntriesBuilder, EntryFields, Head, LogWriter, Payload, Request, Run};
use kumo_store::StoreError;

use crate::context::Context;

/// For each own log with entries that follow a destroyed one, the waiver that keeps all that this node stores.
pub(crate) fn list_needed_waivers(context: &Context) -> Vec<RangeWaiver> {
    let storage = &context.storage;
    let mut ranges = storage.list_detached_ranges();
    // Peers supply the entries of lost checkpoints.
    ranges.retain(|(log, _)| {
        storage.find_detached_writer(log) == Some(context.env.key())
            && !storage.lacks_lost_checkpoints()
    });
    let build_waiver = |ranges: &[(_, Range<u64>)]| {
        let log = ranges[0].0;
        let prefix = 0..storage
            .graph()
            .get_stored_length(&log)
            .min(ranges[0].1.start);
        // The prefix has the placeholders of an earlier waiver. If a new one kept those, a late copy would be discarded.
        let prefixes = match storage.chain().membership().get_waiver(&log) {
            Some(waiver) => Vec::from_iter(
                (waiver.kept_ranges.iter()).map(|range| range.start..range.end.min(prefix.end)),
            ),
            None => vec![prefix],
        };
        let ranges = prefixes
            .into_iter()
            .chain(ranges.iter().map(|(_, range)| range.clone()));
        let kept_ranges = ranges.filter(|range| !range.is_empty()).collect();
        RangeWaiver { log, kept_ranges }
    };
    (ranges.chunk_by(|first, second| first.0 == second.0))
        .map(build_waiver)
        .collect()
}

/// Signs the next part of each waived own log: the placeholders of one gap, or the intact entries up to the next.
///
/// Each part waits until the previous one is confirmed. A late copy can therefore displace only placeholders.
pub(super) fn continue_waived_logs(context: &mut Context) -> Result<(), StoreError> {
    for RangeWaiver { log, .. } in list_needed_waivers(context) {
        let (storage, env) = (&context.storage, &context.env);
        let (chain, lengths) = (storage.chain(), storage.graph().get_lengths(&log));
        let Some(waiver) =
            (chain.membership().get_waiver(&log)).filter(|_| lengths.stored == lengths.confirmed)
        else {
            continue;
        };
        let mut intact_runs = storage.load_detached_runs(env.key())?;
        intact_runs.retain(|run| run.slice.log == log && run.slice.end() > lengths.stored);
        let Some(first) = intact_runs.first() else {
            continue;
        };
        let gap = lengths.stored..first.slice.start;
        let mut intact_indexes =
            (intact_runs.iter()).flat_map(|run| run.slice.start..run.slice.end());
        if gap.clone().any(|index| waiver.keeps_index(index))
            || !intact_indexes.all(|index| waiver.keeps_index(index))
        {
            continue;
        }
        let hash = (chain.logs().get(&log))
            .map_or(first.header.initial_hash(chain.database()), |state| {
                state.hash
            });
        let mut writer = LogWriter::new(env.keypair().clone(), env.database(), first.header.nonce)
            .with_end(lengths.stored, hash);
        let mut runs = Vec::new();
        if !gap.is_empty() {
            runs = writer.append_in_term(
                &build_placeholders(context, gap, first),
                first.signature.term,
            );
        } else {
            for run in &intact_runs {
                let Head { length, .. } = writer.head();
                if (run.slice.start..run.slice.end()).contains(&length) {
                    let entries = run.slice.intersect(length..u64::MAX).entries;
                    runs.extend(writer.append_in_term(&entries, run.signature.term));
                }
            }
        }
        context.storage.append_recovered_runs(&runs)?;
    }
    Ok(())
}

/// One placeholder for each index in `gap`. They depend only on `next_run`, so a restored disk signs the same ones.
fn build_placeholders(context: &Context, gap: Range<u64>, next_run: &Run) -> Entries {
    let (next, membership) = (
        next_run.slice.entries.get(0),
        context.storage.chain().membership(),
    );
    let roles = membership.get_roles_at(&context.env.key(), next.checkpoint_count);
    let fields = EntryFields {
        timestamp_ms: next.timestamp_ms,
        checkpoint_count: next.checkpoint_count,
        heads: &[],
        payload: match roles.contains(Role::Writer) {
            true => Payload::Operation {
                bytes: &[],
                writer_applied: false,
                request: Some(Request::Placeholder),
            },
            false => Payload::Empty,
        },
    };
    let mut builder = EntriesBuilder::default();
    gap.for_each(|_| builder.push(&fields));
    builder.finish()
}

/// The status problem that names the command for `waiver`.
pub(crate) fn describe_needed_waiver(RangeWaiver { log, kept_ranges }: &RangeWaiver) -> String {
    let ranges = (kept_ranges.iter()).map(|range| format!("{}-{}", range.start, range.end - 1));
    format!(
        "this node's writes wait for missing entries of its log {log}, which its disk has destroyed. Connect a node that has \
         them, or run `kumo log waive {log} --keep {}` on an admin's node",
        Vec::from_iter(ranges).join(",")
    )
}
