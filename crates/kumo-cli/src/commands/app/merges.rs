//! Tells the app when to keep the CPU awake.

use std::time::Duration;

use kumo_node::Node;

use super::channel::send_event;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A view that applies this many entries between two polls is merging. A fleet of 1,200 devices writes about 14.
const MIN_MERGE_ENTRY_COUNT: u64 = 1000;
/// A large message counts as a transfer for this many polls after its last part, since parts are reported once per second.
const MESSAGE_POLL_COUNT: u32 = 20;

/// A node's counters at one poll.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// The sum of the completed counts of all transfers, if there is one.
    transferred_count: Option<u64>,
    bulk_progress_count: u64,
    /// The polls for which a large message still counts as a transfer.
    remaining_message_polls: u32,
    stored_checkpoint_count: u64,
    applied_checkpoint_count: u64,
    applied_entry_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Activity {
    Idle,
    Stalled,
    Advancing,
}

impl Sample {
    async fn read(node: &Node) -> Option<Self> {
        let (status, view) = (node.get_status().await.ok()?, node.get_view_status());
        let transfers = (status.merges.iter())
            .flat_map(|merge| [merge.progress.upload, merge.progress.download]);
        let counts = (transfers.flatten().map(|transfer| transfer.completed_count)).chain(
            status
                .snapshot_download
                .map(|progress| progress.stored_chunk_count),
        );
        Some(Self {
            transferred_count: counts.reduce(u64::wrapping_add),
            bulk_progress_count: node.bulk_progress_count(),
            remaining_message_polls: 0,
            stored_checkpoint_count: status.checkpoint_count,
            applied_checkpoint_count: view.applied_checkpoint_count,
            applied_entry_count: view.entries_applied,
        })
    }

    fn classify_activity(&mut self, previous: &Self) -> Activity {
        let has_message_advanced = self.bulk_progress_count != previous.bulk_progress_count;
        self.remaining_message_polls = match has_message_advanced {
            true => MESSAGE_POLL_COUNT,
            false => previous.remaining_message_polls.saturating_sub(1),
        };
        let entry_count = self
            .applied_entry_count
            .saturating_sub(previous.applied_entry_count);
        let is_view_behind = self.applied_checkpoint_count < previous.stored_checkpoint_count;
        let is_transferring = self.transferred_count.is_some();
        if has_message_advanced
            || entry_count >= MIN_MERGE_ENTRY_COUNT
            || (is_view_behind && entry_count > 0)
            || (is_transferring && self.transferred_count != previous.transferred_count)
        {
            Activity::Advancing
        } else if is_view_behind || is_transferring || self.remaining_message_polls > 0 {
            Activity::Stalled
        } else {
            Activity::Idle
        }
    }
}

/// Reports the start and each advance of a merge, so that the app's wake lock expires during a stalled one.
pub async fn report_merges(node: &Node) {
    let (mut previous, mut previous_activity) = (Sample::default(), Activity::Idle);
    while let Some(mut sample) = Sample::read(node).await {
        let activity = sample.classify_activity(&previous);
        match (previous_activity, activity) {
            (Activity::Idle, Activity::Idle) => {}
            (_, Activity::Idle) => send_event("idle", ""),
            (Activity::Idle, _) | (_, Activity::Advancing) => {
                send_event("merging", "Merging; stay connected.")
            }
            (_, Activity::Stalled) => {}
        }
        (previous, previous_activity) = (sample, activity);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_merge_that_advances_renews_the_wake_lock() {
        let previous = Sample {
            transferred_count: Some(7),
            stored_checkpoint_count: 10,
            ..Sample::default()
        };
        for (transferred_count, applied_checkpoint_count, applied_entry_count, expected) in [
            (None, 10, 14, Activity::Idle),
            (None, 10, 5000, Activity::Advancing),
            (None, 9, 14, Activity::Advancing),
            (None, 9, 0, Activity::Stalled),
            (Some(8), 10, 0, Activity::Advancing),
            (Some(7), 10, 14, Activity::Stalled),
        ] {
            let mut sample = Sample {
                transferred_count,
                stored_checkpoint_count: 11,
                applied_checkpoint_count,
                applied_entry_count,
                ..Sample::default()
            };
            assert_eq!(sample.classify_activity(&previous), expected);
        }
    }

    #[test]
    fn each_part_of_a_large_message_renews_the_wake_lock() {
        let mut previous = Sample::default();
        let activities = Vec::from_iter((0..MESSAGE_POLL_COUNT + 3).map(|index| {
            let mut sample = Sample {
                bulk_progress_count: if index < 2 { 1 } else { 2 },
                ..Sample::default()
            };
            let activity = sample.classify_activity(&previous);
            previous = sample;
            activity
        }));
        use Activity::{Advancing, Idle, Stalled};
        assert_eq!(activities[..4], [Advancing, Stalled, Advancing, Stalled]);
        assert_eq!(activities[activities.len() - 2..], [Stalled, Idle]);
    }
}
