//! The expected order and view of a set of entries, from the reference rule and a plain replay.

use std::collections::BTreeMap;

use kumo_chain::{ChainState, Cut};
use kumo_ledger::query::{self, PageRequest};
use kumo_log::{Anchor, Entry, EntryId, Head, LogId, Payload, PublicKey, codec};
use kumo_order::reference::{self, Lengths};
use kumo_view::{Application, Outcome, Writer, reference::Replay};

use crate::Violation;
use crate::violation::{ensure, violation};

/// An entry with its canonical bytes.
#[derive(Clone, Debug)]
pub(crate) struct ModelEntry {
    pub id: EntryId,
    pub writer: PublicKey,
    pub bytes: Vec<u8>,
}

impl ModelEntry {
    pub fn parse(&self) -> Entry<'_> {
        Entry::parse(&self.bytes).expect("decoders return valid entries")
    }
}

/// The state after some checkpoints.
#[derive(Clone)]
pub(crate) struct Model {
    pub chain: ChainState,
    pub logs: super::logs::LogModel,
    pub replay: Replay<'static>,
    /// In a node's own view, the entries that wait for a dependency, each with the rank of its log.
    pub staged_ranks: BTreeMap<EntryId, u32>,
    /// In a removed node's own view, its key and the lengths of its logs when it lost the writer role.
    pub revocation: Option<(PublicKey, Lengths)>,
}

impl Model {
    pub fn new(chain: ChainState, application: &'static dyn kumo_view::Application) -> Self {
        let replay = Replay::new(application);
        Self {
            chain,
            logs: Default::default(),
            replay,
            staged_ranks: BTreeMap::new(),
            revocation: None,
        }
    }

    pub fn get_lengths(&self) -> Lengths {
        let logs = self.chain.logs().iter();
        logs.map(|(log, state)| (log, state.length)).collect()
    }

    /// Orders the entries that follow this state: by `cuts`, then by anchors, then the rest.
    pub fn order_entries(
        &self,
        entries: Vec<ModelEntry>,
        cuts: &[Cut],
    ) -> Result<Vec<ModelEntry>, Violation> {
        let entry_count = entries.len();
        let mut by_id = BTreeMap::new();
        let mut inputs = Vec::new();
        for entry in entries {
            let input = self.convert_entry(&entry)?;
            by_id.insert(input.id, entry);
            inputs.push(input);
        }
        ensure!(
            by_id.len() == entry_count,
            ExactlyOnce,
            "an entry is ordered twice"
        );
        let rebase_cut = |cut: &Cut| -> Lengths {
            let heads = cut.iter().map(|head| self.rebase_head(*head));
            heads.map(|head| (head.log, head.length)).collect()
        };
        let cuts: Vec<_> = cuts.iter().map(rebase_cut).collect();
        let order = reference::compute_order(&inputs, &cuts);
        let ordered: Vec<_> = order.iter().filter_map(|id| by_id.remove(id)).collect();
        ensure!(
            by_id.is_empty(),
            CausalOrder,
            "entries {:?} follow a gap or a cycle",
            by_id.keys()
        );
        self.check_dependencies(&ordered, !cuts.is_empty())?;
        Ok(ordered)
    }

    /// Applies `entry`, which follows exactly this state's checkpoints. `next_chain` confirms it.
    pub fn apply_entry(
        &mut self,
        entry: &ModelEntry,
        next_chain: Option<&ChainState>,
    ) -> Result<Outcome, Violation> {
        let chain = next_chain.unwrap_or(&self.chain);
        let count = self.chain.checkpoint_count();
        let mut writer = Writer::from_chain(chain, entry.writer, count);
        // The key may have regained its role between this state and the revocation.
        if let Some((_, lengths)) =
            (self.revocation.as_ref()).filter(|(key, _)| *key == entry.writer)
        {
            writer.is_revoked = entry.id.index >= lengths.get(&entry.id.log).copied().unwrap_or(0);
        }
        let outcome = self.replay.apply_entry(entry.id, &writer, &entry.bytes);
        outcome.map_err(|error| violation!(Robustness, "cannot replay {}: {error}", entry.id))
    }

    /// Whether the ledger asks for the recount of a stock row because a retry may have counted twice.
    pub fn has_retry_flag(&self) -> bool {
        let request = PageRequest {
            after: None,
            limit: 100,
        };
        self.chain.genesis().application == kumo_ledger::Ledger.name()
            && query::list_stock(&self.replay, None, None, request).is_ok_and(|page| {
                let mut reasons = page.items.iter().flat_map(|item| &item.recount_reasons);
                reasons.any(|reason| reason.code == "possible_retry")
            })
    }

    /// Counts lengths from the confirmed end of each log, so that the reference sees few entries.
    fn rebase_head(&self, head: Head) -> Head {
        let length = head
            .length
            .saturating_sub(self.chain.get_log_length(&head.log));
        Head { length, ..head }
    }

    fn convert_entry(&self, entry: &ModelEntry) -> Result<reference::Entry, Violation> {
        let (parsed, log) = (entry.parse(), entry.id.log);
        let index = entry.id.index.checked_sub(self.chain.get_log_length(&log));
        let index =
            index.ok_or_else(|| violation!(ExactlyOnce, "{} is confirmed twice", entry.id))?;
        let is_confirmer = self.chain.confirmers().find_index(&entry.writer).is_some();
        let anchor = match parsed.payload {
            Payload::Anchor(body) if is_confirmer && !self.staged_ranks.contains_key(&entry.id) => {
                codec::decode::<Anchor>("anchor", body).ok()
            }
            _ => None,
        };
        Ok(reference::Entry {
            id: EntryId { log, index },
            timestamp_ms: kumo_order::compute_sort_timestamp(
                parsed.timestamp_ms,
                self.staged_ranks.get(&entry.id).copied(),
            ),
            heads: parsed.heads.map(|head| self.rebase_head(head)).collect(),
            anchor_weight: anchor.map(|anchor| anchor.weight),
        })
    }

    /// Checks that each entry is valid, and comes after its heads and checkpoints. Only a checkpoint
    /// may lack a head, in a log that one of its own entries waives.
    fn check_dependencies(
        &self,
        ordered: &[ModelEntry],
        is_checkpoint: bool,
    ) -> Result<(), Violation> {
        let waived_logs: Vec<_> = ordered
            .iter()
            .filter(|_| is_checkpoint)
            .flat_map(|entry| {
                kumo_order::iter_waived_logs(
                    entry.parse(),
                    self.chain.membership().get_roles(&entry.writer),
                )
            })
            .collect();
        let mut lengths = self.get_lengths();
        let is_closed = |log: &LogId| self.chain.logs().get(log).is_some_and(|s| s.is_closed);
        for entry in ordered {
            let (id, parsed) = (entry.id, entry.parse());
            if self.staged_ranks.contains_key(&id) {
                // The reference has ordered it after those of its heads that the view has.
                lengths.insert(id.log, id.index + 1);
                continue;
            }
            let count = parsed.checkpoint_count;
            ensure!(
                count <= self.chain.checkpoint_count(),
                CausalOrder,
                "{id} is ordered before checkpoint {count}, which its writer had"
            );
            let roles = self.chain.membership().get_roles_at(&entry.writer, count);
            ensure!(
                roles.permits(&parsed.payload),
                Robustness,
                "{id} lacks its role"
            );
            for head in parsed.heads {
                let length = lengths.get(&head.log).copied().unwrap_or(0);
                ensure!(
                    head.length <= length
                        || is_closed(&head.log)
                        || waived_logs.contains(&head.log),
                    CausalOrder,
                    "{id} is ordered before its head {head:?}"
                );
            }
            lengths.insert(id.log, id.index + 1);
        }
        Ok(())
    }
}
