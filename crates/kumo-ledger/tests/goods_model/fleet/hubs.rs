//! Runs the production reconciler on a hub's confirmed history.

use std::ops::Range;
use std::time::Duration;

use kumo_clock::{Timestamp, WriterClock};
use kumo_log::{PublicKey, Slice};
use kumo_view::{ConfirmedHistory, HubClocks, Outcome, Reconciler, Rows, ViewError, Writer};

use super::writes::Write;
use super::{Fleet, Precheck, RULES_VERSION, get_log_index, get_node_key};

struct HubHistory<'a> {
    fleet: &'a Fleet,
    checkpoint_count: usize,
    writer: Writer,
}

impl ConfirmedHistory for HubHistory<'_> {
    fn rows(&self) -> &dyn Rows {
        &self.fleet.checkpoints[self.checkpoint_count].view
    }

    fn writer(&self) -> &Writer {
        &self.writer
    }

    fn checkpoint_indexes(&self) -> Range<u64> {
        self.fleet.checkpoints[self.checkpoint_count]
            .chain
            .period_starts[0]..self.checkpoint_count as u64
    }

    fn read_checkpoint(&self, index: u64) -> Result<Vec<(PublicKey, Slice)>, ViewError> {
        self.fleet.read_checkpoint_count.update(|count| count + 1);
        let entries = self.fleet.checkpoints[index as usize + 1]
            .outcomes
            .iter()
            .map(|&(id, _)| {
                let node = self.fleet.logs[get_log_index(id)].node;
                (get_node_key(node), self.fleet.get_entry(id).slice.clone())
            });
        Ok(entries.collect())
    }

    fn read_outcomes(&self, slice: &Slice) -> Result<Vec<Outcome>, ViewError> {
        Ok(Vec::from_iter(
            self.fleet.find_confirmed_outcome(slice.get_id(0)),
        ))
    }
}

impl Fleet {
    /// Lets `hub` reconcile the checkpoints that it has, as if it were the leader. Returns the number of its entries.
    pub fn run_reconciler(&mut self, hub: usize) -> usize {
        if self.get_rules_version(hub) < RULES_VERSION {
            return 0;
        }
        let node = &mut self.nodes[hub];
        let (timestamp_ms, state) = node.clock.read_at(self.now_ms);
        let clock = WriterClock {
            writer: get_node_key(hub),
            clock: state.reading.clock,
        };
        let clocks = HubClocks {
            samples: node.clock.tracker.hub_samples().clone(),
            now: Timestamp {
                clock,
                timestamp_ms,
            },
        };
        let (mut reconciler, checkpoint_count) = (
            std::mem::take(&mut node.reconciler),
            node.disk.checkpoint_count,
        );
        let writer = self.build_writer(hub, &self.checkpoints[checkpoint_count].chain);
        let history = HubHistory {
            fleet: self,
            checkpoint_count,
            writer,
        };
        let operations = match reconciler
            .observe_history(&history, Duration::ZERO)
            .unwrap()
        {
            Some(due_at) => reconciler
                .plan_operations(&history, &clocks, due_at)
                .unwrap(),
            None => Vec::new(),
        };
        self.nodes[hub].reconciler = reconciler;
        for operation in &operations {
            let write = Write {
                operation,
                precheck: Precheck::On,
                key: None,
                delay_ms: 0,
            };
            if self.write_bytes(hub, write).is_none() {
                self.nodes[hub].reconciler = Default::default();
            }
        }
        operations.len()
    }

    /// Confirms everything, and reconciles until the first hub has nothing to write.
    pub fn reconcile_until_idle(&mut self) -> Result<(), String> {
        for _ in 0..4 {
            self.confirm_all_entries();
            self.synchronize_with_hub(0);
            if self.run_reconciler(0) == 0 {
                return Ok(());
            }
        }
        Err("the reconciler keeps writing in an idle database".into())
    }
}
