//! Measures when the stock is final: when every node has confirmed the last reconcile or correction of a hub.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::client::NodeClient;
use crate::launcher::Cluster;

/// For each node, the confirmed lengths that it has served, in ascending order, and since when.
#[derive(Default)]
pub(super) struct ConfirmedLengths(Vec<Vec<(u64, Instant)>>);

impl ConfirmedLengths {
    /// Returns the observations of each node.
    pub fn into_nodes(self) -> Vec<Vec<(u64, Instant)>> {
        self.0
    }

    /// Returns when the last node first served a confirmed view of at least `length` entries, or `None` if one did not.
    ///
    /// For [`Verification::reconciled_length`](crate::verify::Verification::reconciled_length), that is when the stock was final.
    pub fn find_completion(&self, length: u64) -> Option<Instant> {
        self.find_completion_of(0..self.0.len(), length)
    }

    /// The same among the nodes with `indexes`.
    pub fn find_completion_of(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        length: u64,
    ) -> Option<Instant> {
        let find_time = |index: usize| {
            let observation = self.0[index].iter().find(|(other, _)| *other >= length);
            observation.map(|(_, time)| *time)
        };
        let times = (indexes.into_iter().map(find_time)).collect::<Option<Vec<_>>>()?;
        times.into_iter().max()
    }
}

/// Follows the confirmed length of nodes with long polls. Only the verification shows which length was the final one.
pub(super) struct LengthRecorder {
    lengths: Arc<Mutex<ConfirmedLengths>>,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl LengthRecorder {
    /// Follows each of `nodes` from `min_length` on, which is a lower bound of the length after the merge.
    pub fn start(
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = usize>,
        min_length: u64,
    ) -> Self {
        let (lengths, mut tasks) = (Arc::<Mutex<ConfirmedLengths>>::default(), JoinSet::new());
        for (index, node) in nodes.into_iter().enumerate() {
            lengths.lock().0.push(Vec::new());
            let client = cluster.get_client(node).clone();
            tasks.spawn(record_lengths(client, min_length, index, lengths.clone()));
        }
        Self { lengths, tasks }
    }

    /// Waits until each of the nodes with `indexes` is recorded with `length`.
    pub async fn wait_for_length(&self, indexes: &[usize], length: u64) {
        let has_length = |&index: &usize| {
            (self.lengths.lock().0[index].last()).is_some_and(|(last, _)| *last >= length)
        };
        while !indexes.iter().all(has_length) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }

    /// Stops the polls. Call it once every node is idle.
    pub fn finish(mut self) -> anyhow::Result<ConfirmedLengths> {
        if let Some(result) = self.tasks.try_join_next() {
            result??;
        }
        Ok(std::mem::take(&mut self.lengths.lock()))
    }
}

async fn record_lengths(
    client: NodeClient,
    mut min_length: u64,
    index: usize,
    lengths: Arc<Mutex<ConfirmedLengths>>,
) -> anyhow::Result<()> {
    loop {
        let length = (client.wait_for_confirmed_length(min_length).await?).confirmed_length;
        lengths.lock().0[index].push((length, Instant::now()));
        min_length = length + 1;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn completion_is_the_first_observation_of_the_last_node() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let lengths = ConfirmedLengths(vec![
            vec![(10, at(1)), (20, at(5)), (30, at(6))],
            vec![(12, at(2)), (25, at(4))],
        ]);
        let times = [0, 11, 25, 26].map(|length| lengths.find_completion(length));
        assert_eq!(times, [Some(at(2)), Some(at(5)), Some(at(6)), None]);
    }
}
