//! Runs the production reconciler on a hub's confirmed history.

use std::ops::Range;
use std::time::Duration;

use kumo_clock::{Timestamp, WriterClock};
use kumo_log::{EntryId, PublicKey};
use kumo_view::{
    ConfirmedHistory, EntryVisitor, ExecutionTrace, HubClocks, OrderedEntry, OrderedHistory,
    Reconciler, ViewError, Writer,
};

use super::writes::Write;
use super::{FIRST_PERIOD_RULES_VERSION, Fleet, Precheck, get_log_index, get_node_key};

/// The order of the first `checkpoint_count` checkpoints.
struct HubHistory<'a> {
    fleet: &'a Fleet,
    checkpoint_count: usize,
    /// Whether the checkpoint with an index has an execution trace.
    is_traced: fn(usize) -> bool,
}

impl OrderedHistory for HubHistory<'_> {
    fn length(&self) -> u64 {
        self.fleet.checkpoints[self.checkpoint_count].chain.length
    }

    fn rules_version(&self) -> u32 {
        self.fleet.checkpoints[self.checkpoint_count]
            .chain
            .rules_version
    }

    fn visit_entries(
        &self,
        positions: Range<u64>,
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), ViewError> {
        let Fleet {
            checkpoints,
            logs,
            read_entry_count,
            ..
        } = self.fleet;
        for position in positions {
            read_entry_count.update(|count| count + 1);
            let index =
                checkpoints.partition_point(|checkpoint| checkpoint.chain.length <= position) - 1;
            let chain = &checkpoints[index].chain;
            let (id, outcome) = checkpoints[index + 1].outcomes[(position - chain.length) as usize];
            let fields = self.fleet.get_entry(id).slice.entries.get_content(0);
            visit(&OrderedEntry {
                position,
                checkpoint_index: index as u64,
                rules_version: chain.rules_version,
                outcome,
                ..OrderedEntry::new(id, get_node_key(logs[get_log_index(id)].node), &fields)
            })?;
        }
        Ok(())
    }

    fn describe_writer(&self, key: PublicKey, checkpoint_index: u64) -> Writer {
        let node = (0..self.fleet.nodes.len())
            .find(|&node| get_node_key(node) == key)
            .unwrap();
        self.fleet.build_writer(
            node,
            &self.fleet.checkpoints[checkpoint_index as usize].chain,
        )
    }

    fn list_traces(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        (self.fleet.checkpoints.windows(2).enumerate())
            .filter(|(index, _)| (self.is_traced)(*index))
            .map(|(_, pair)| pair[0].chain.length..pair[1].chain.length)
            .filter(|range| {
                !range.is_empty() && positions.start <= range.start && range.end <= positions.end
            })
            .collect()
    }

    fn load_trace(&self, start: u64) -> Option<ExecutionTrace> {
        let fleet = self.fleet;
        let index =
            (fleet.checkpoints).partition_point(|checkpoint| checkpoint.chain.length <= start) - 1;
        let [before, after] = [index, index + 1].map(|index| &fleet.checkpoints[index]);
        assert!(before.chain.length == start && (self.is_traced)(index));
        let mut view = before.view.clone();
        let trace = view.trace_entries(|view| {
            for &(id, outcome) in &after.outcomes {
                let writer = fleet.build_writer(fleet.logs[get_log_index(id)].node, &before.chain);
                let bytes = fleet.get_entry(id).slice.entries.get_bytes(0);
                assert_eq!(view.apply_entry(id, &writer, bytes).unwrap(), outcome);
            }
        });
        assert!(
            view.rows() == after.view.rows(),
            "tracing has changed a row"
        );
        Some(trace)
    }

    fn read_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        kumo_view::Rows::get(&self.fleet.checkpoints[self.checkpoint_count].view, key)
    }

    fn find_timestamp_ms(&self, id: EntryId) -> Result<Option<i64>, ViewError> {
        Ok((!self.fleet.is_lost(id))
            .then(|| self.fleet.get_entry(id).slice.entries.get(0).timestamp_ms))
    }
}

impl Fleet {
    pub fn confirmed_order(&self) -> impl OrderedHistory {
        self.get_traced_order(|_| false)
    }

    /// Like [`Self::confirmed_order`], with a trace for each checkpoint whose index `is_traced` accepts.
    pub fn get_traced_order(&self, is_traced: fn(usize) -> bool) -> impl OrderedHistory {
        HubHistory {
            is_traced,
            fleet: self,
            checkpoint_count: self.checkpoints.len() - 1,
        }
    }

    /// Lets `hub` reconcile the checkpoints that it has, as if it were the leader. Returns the number of its entries.
    pub fn run_reconciler(&mut self, hub: usize) -> usize {
        if self.get_rules_version(hub) < FIRST_PERIOD_RULES_VERSION {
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
        let history = ConfirmedHistory {
            rows: &self.checkpoints[checkpoint_count].view,
            order: &HubHistory {
                fleet: self,
                checkpoint_count,
                is_traced: |_| false,
            },
            writer: &writer,
            data_directory: self.data_directory.path(),
            pending_entry_count: 0,
            threads: None,
        };
        let due_at = reconciler
            .observe_history(&history, Duration::ZERO)
            .unwrap();
        let operations = due_at.map_or(Vec::new(), |due_at| {
            reconciler
                .plan_operations(&history, &clocks, due_at)
                .unwrap()
        });
        self.plan_count += usize::from(due_at.is_some());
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
