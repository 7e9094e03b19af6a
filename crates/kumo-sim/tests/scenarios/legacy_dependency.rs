//! Compares the view's detection of missing legacy rows with replays that have and lack those rows.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kumo_chain::{ChainState, Change, Checkpoint, Genesis, Member, Role};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Keypair, LogWriter, Payload, Slice, batch::Batch, pack,
};
use kumo_order::{BatchId, Graph, ProposalLimits, TailSnapshot};
use kumo_view::{
    Application, CheckpointSource, Conflict, Context, KeyList, Outcome, PREVIEW_RULES_VERSION,
    Reason, Rows, Slot, Step, Transaction, ViewConfig, ViewError, ViewKind, ViewReader, ViewStores,
    Writer, open_view, reference::Replay,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

type Keys = BTreeSet<Vec<u8>>;

/// The ledger, with a record of each key whose value it reads.
#[derive(Default)]
struct RecordingLedger(Mutex<Keys>);

struct RecordingTransaction<'a> {
    inner: &'a mut dyn Transaction,
    slot_keys: Vec<Vec<u8>>,
    read_keys: &'a Mutex<Keys>,
}

impl RecordingLedger {
    fn wrap_transaction<'a>(
        &'a self,
        bytes: &[u8],
        inner: &'a mut dyn Transaction,
    ) -> RecordingTransaction<'a> {
        let mut keys = KeyList::default();
        Ledger.declare_keys(bytes, &mut keys);
        RecordingTransaction {
            inner,
            slot_keys: keys.iter().map(<[u8]>::to_vec).collect(),
            read_keys: &self.0,
        }
    }
}

impl Application for RecordingLedger {
    fn name(&self) -> &'static str {
        Ledger.name()
    }

    fn rules_version(&self) -> u32 {
        Ledger.rules_version()
    }

    fn reasons(&self) -> &'static [Reason] {
        Ledger.reasons()
    }

    fn declare_keys(&self, bytes: &[u8], keys: &mut KeyList) {
        Ledger.declare_keys(bytes, keys);
    }

    fn apply(&self, bytes: &[u8], context: &Context<'_>, inner: &mut dyn Transaction) -> Outcome {
        Ledger.apply(bytes, context, &mut self.wrap_transaction(bytes, inner))
    }

    fn record_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        inner: &mut dyn Transaction,
    ) -> bool {
        Ledger.record_rejection(
            bytes,
            reason,
            context,
            &mut self.wrap_transaction(bytes, inner),
        )
    }

    fn record_expected_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        inner: &mut dyn Transaction,
    ) {
        Ledger.record_expected_rejection(
            bytes,
            reason,
            context,
            &mut self.wrap_transaction(bytes, inner),
        );
    }
}

impl Transaction for RecordingTransaction<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        let slot = self.inner.resolve_key(key);
        assert_eq!(slot.index(), self.slot_keys.len());
        self.slot_keys.push(key.to_vec());
        slot
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        self.read_keys
            .lock()
            .extend(self.slot_keys.get(slot.index()).cloned());
        self.inner.get(slot)
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        self.inner.put(slot, value);
    }

    fn delete(&mut self, slot: Slot) {
        self.inner.delete(slot);
    }

    fn mark_escrowed(&mut self) {
        self.inner.mark_escrowed();
    }

    fn is_rejected_by_writer(&self) -> bool {
        self.inner.is_rejected_by_writer()
    }
}

/// Checkpoints with one entry each, so that an index is also a position.
#[derive(Clone, Default)]
struct History {
    checkpoints: Vec<(Checkpoint, Vec<Slice>)>,
    /// The state after each checkpoint.
    chains: Vec<ChainState>,
    first_index: Arc<Mutex<u64>>,
}

impl CheckpointSource for History {
    fn load_checkpoint(&self, index: u64) -> Result<(Checkpoint, Vec<Slice>), ViewError> {
        (index >= self.first_index())
            .then(|| self.checkpoints[index as usize].clone())
            .ok_or_else(|| ViewError::Pruned(format!("checkpoint {index}")))
    }

    fn find_checkpoint(&self, position: u64) -> Result<Option<u64>, ViewError> {
        Ok(Some(position))
    }

    fn load_chain(&self, checkpoint_count: u64) -> Result<ChainState, ViewError> {
        Ok(self.chains[checkpoint_count as usize - 1].clone())
    }

    fn first_index(&self) -> u64 {
        *self.first_index.lock()
    }

    fn durable_count(&self) -> u64 {
        self.checkpoints.len() as u64
    }
}

struct HistoryBuilder {
    history: History,
    graph: Graph,
    log: LogWriter,
    writer: Writer,
}

impl HistoryBuilder {
    fn new() -> Self {
        let keypair = Keypair::from_seed([1; 32]);
        let key = keypair.public_key();
        let roles = [Role::Admin, Role::Confirmer, Role::Writer]
            .into_iter()
            .collect();
        let genesis = Genesis {
            nonce: [0; 16],
            application: Ledger.name().into(),
            rules_version: 1,
            parameters: kumo_chain::Parameters::FIRST,
            members: vec![Member {
                name: "hub".into(),
                key,
                roles,
            }],
        };
        let chain = ChainState::new(genesis).unwrap();
        Self {
            history: History::default(),
            graph: Graph::new(&chain),
            log: LogWriter::new(keypair, *chain.database(), [0; 16]),
            writer: Writer::from_membership(chain.membership(), key, 0),
        }
    }

    fn get_next_id(&self) -> EntryId {
        let head = self.log.head();
        EntryId {
            log: head.log,
            index: head.length,
        }
    }

    fn confirm_entry(&mut self, payload: Payload<'_>) {
        let (chain, mut entries) = (self.graph.chain().clone(), EntriesBuilder::default());
        let checkpoint_count = chain.checkpoint_count();
        entries.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count,
            heads: &[],
            payload,
        });
        let entries = entries.finish();
        let batch = Batch::encode(self.log.append(&entries));
        self.graph.insert(batch, BatchId(checkpoint_count)).unwrap();
        let proposal = self
            .graph
            .propose(&chain, &ProposalLimits::default())
            .unwrap()
            .unwrap();
        let (checkpoint, bytes) = (proposal.checkpoint, proposal.pack.bytes);
        let chain = chain.apply(&checkpoint).unwrap();
        self.graph
            .apply_checkpoint(&checkpoint, &bytes, &chain)
            .unwrap();
        self.history
            .checkpoints
            .push((checkpoint, pack::decode(&bytes).unwrap()));
        self.history.chains.push(chain);
    }

    fn raise_rules(&mut self, version: u32) {
        let entry = kumo_chain::MembershipEntry::new(
            &Default::default(),
            vec![Change::SetRulesVersion(version)],
        );
        self.confirm_entry(Payload::Membership(&entry.encode()));
        assert_eq!(self.graph.chain().rules_version(), version);
        self.writer.rules_version = version;
    }
}

/// Returns an operation as JSON. A decision names one of `ids`.
fn generate_operation(random: &mut ChaCha8Rng, ids: &[EntryId], has_handoffs: bool) -> String {
    let (quantity, stock) = (random.random_range(1..8), r#""site":"depot","item":"rice""#);
    let kind = random.random_range(0..if has_handoffs { 15 } else { 12 });
    let fields = match (kind, ids.choose(random)) {
        (0..=2, Some(id)) => format!(r#""conflict.resolve","id":"{id}""#),
        (3, Some(id)) => format!(r#""conflict.correct","id":"{id}""#),
        (4, _) => format!(r#""stock.receive",{stock},"quantity":{quantity}"#),
        (5, _) => format!(r#""stock.count",{stock},"counted":{quantity}"#),
        (6, _) => {
            format!(r#""stock.reserve","reservation":"clinic",{stock},"quantity":{quantity}"#)
        }
        (7, _) => r#""task.claim","task":"pump""#.into(),
        (12, _) => format!(
            r#""handoff.offer","handoff":"WB-1","from":"depot","to":"camp","item":"rice","quantity":{quantity}"#
        ),
        (13, _) => r#""handoff.accept","handoff":"WB-1""#.into(),
        (14, _) => r#""handoff.cancel","handoff":"WB-1""#.into(),
        _ => format!(r#""stock.issue",{stock},"quantity":{quantity}"#),
    };
    format!(r#"{{"type":{fields}}}"#)
}

/// A random history, and what its plain replays show.
#[derive(Default)]
struct Case {
    history: History,
    /// The first position under rules version 2.
    raise_position: u64,
    /// The first position that reads a legacy row in the replay that has them.
    read_position: Option<u64>,
    /// Whether that entry does not name the row's conflict.
    is_read_indirect: bool,
    /// The first position at which the replays differ in the outcome, or in a row that is not a legacy row.
    difference_position: Option<u64>,
    /// The first position that reads the tombstone key of an entry of rules version 1 that was no conflict at the raise.
    undecidable_position: Option<u64>,
}

fn generate_case(seed: u64, has_handoffs: bool) -> Case {
    let (mut random, mut builder) = (ChaCha8Rng::seed_from_u64(seed), HistoryBuilder::new());
    let (recorder, table) = (
        RecordingLedger::default(),
        Ledger.get_legacy_table().unwrap(),
    );
    let (mut with_rows, mut without_rows) = (Replay::new(&recorder), Replay::new(&Ledger));
    let (mut case, mut ids) = (Case::default(), Vec::new());
    let (mut raise_keys, mut writer_view) = (Keys::new(), without_rows.clone());
    for version in [1, 2, 3, 4] {
        if version > 1 {
            builder.raise_rules(version);
        }
        if version == 2 {
            case.raise_position = builder.get_next_id().index;
            raise_keys = with_rows.rows().keys().cloned().collect();
        }
        for _ in 0..if version == 1 {
            12
        } else {
            random.random_range(0..6)
        } {
            let mut json = generate_operation(&mut random, &ids, has_handoffs);
            if random.random_ratio(1, 5) {
                let second = generate_operation(&mut random, &ids, has_handoffs);
                json = format!(r#"{{"type":"batch","operations":[{json},{second}]}}"#);
            }
            if random.random_ratio(1, 4) {
                writer_view = without_rows.clone();
            }
            let (id, writer) = (builder.get_next_id(), &builder.writer.clone());
            let build_writer = |rules_version| Writer {
                rules_version,
                ..writer.clone()
            };
            // An offline writer may have missed a raise.
            let bytes = &writer_view.prepare_operation(
                &Context::new(id, &build_writer(random.random_range(1..=version))),
                &parse_operation(json.as_bytes()).unwrap(),
            );
            let writer_applied = random.random_ratio(9, 10);
            builder.confirm_entry(Payload::Operation {
                bytes,
                writer_applied,
                request: None,
            });
            let outcome =
                without_rows.apply_operation(&Context::new(id, writer), bytes, writer_applied);
            let writer = &build_writer(if version == 1 {
                PREVIEW_RULES_VERSION
            } else {
                version
            });
            let preview_outcome =
                with_rows.apply_operation(&Context::new(id, writer), bytes, writer_applied);
            let mut read_keys = std::mem::take(&mut *recorder.0.lock());
            read_keys.retain(|key| key[0] == table.key_prefix);
            if outcome != Outcome::Applied || random.random_ratio(1, 4) {
                ids.push(id);
            }
            if version == 1 {
                continue;
            }
            for key in read_keys {
                let conflict_id = (table.decode_conflict_id)(&key).unwrap();
                if raise_keys.contains(&key) && case.read_position.is_none() {
                    case.read_position = Some(id.index);
                    case.is_read_indirect = !json.contains(&format!(r#""{conflict_id}""#));
                }
                if conflict_id.index < case.raise_position
                    && !raise_keys.contains(&Conflict::encode_key(conflict_id)[..])
                {
                    case.undecidable_position.get_or_insert(id.index);
                }
            }
            let is_compared =
                |(key, _): &(&Vec<u8>, _)| key[0] != table.key_prefix || !raise_keys.contains(*key);
            let [first, second] =
                [&with_rows, &without_rows].map(|replay| replay.rows().iter().filter(is_compared));
            if outcome != preview_outcome || first.ne(second) {
                case.difference_position.get_or_insert(id.index);
            }
        }
    }
    Case {
        history: builder.history,
        ..case
    }
}

/// Computes the view of a node without the choice, with `step_count` new checkpoints in each target.
/// With `is_pruned`, it has neither the entries nor the outcomes of rules version 1 after the raise.
fn compute_view(case: &Case, step_count: usize, is_pruned: bool) -> ViewReader {
    let history = History {
        first_index: Arc::default(),
        ..case.history.clone()
    };
    let (view, mut worker) = open_view(
        ViewConfig::default(),
        Arc::new(Ledger),
        ViewStores::in_memory(),
        history.clone(),
    );
    view.set_lacks_legacy_rows(true);
    let mut apply_checkpoints = |chains: &[ChainState]| {
        view.set_target(TailSnapshot::empty(chains.last().unwrap()));
        while worker.step(Duration::from_secs(chains[0].checkpoint_count())) == Step::Busy {}
    };
    let (earlier, later) = history.chains.split_at(case.raise_position as usize);
    apply_checkpoints(earlier);
    if is_pruned {
        *history.first_index.lock() = case.raise_position;
        view.prune_outcomes(case.raise_position, Default::default());
    }
    later.chunks(step_count).for_each(apply_checkpoints);
    let reader = view.read(ViewKind::Confirmed).unwrap();
    assert_eq!(reader.length(), history.durable_count());
    reader.restrict_to_verified()
}

/// Returns the first position whose receipt `reader` refuses, and checks that it refuses rows exactly if there is one.
fn find_refused_position(case: &Case, reader: &ViewReader) -> Option<u64> {
    let mut ids = case
        .history
        .checkpoints
        .iter()
        .map(|(_, slices)| slices[0].get_id(0));
    let refused =
        ids.find(|id| matches!(reader.get_receipt(*id), Err(ViewError::LegacyRowsMissing)));
    assert_eq!(reader.get(b"key").is_err(), refused.is_some());
    refused.map(|id| id.index)
}

#[test]
fn a_view_without_the_legacy_rows_refuses_exactly_from_the_first_read_of_one() {
    let [
        mut difference_count,
        mut indirect_count,
        mut independent_count,
    ] = [0; 3];
    for seed in 0..600 {
        let case = generate_case(seed, false);
        for (is_pruned, expected) in [
            (false, case.read_position),
            (true, case.undecidable_position),
        ] {
            let reader = compute_view(&case, 1 + seed as usize % 8, is_pruned);
            let actual = find_refused_position(&case, &reader);
            assert_eq!(actual, expected, "seed {seed}, is_pruned {is_pruned}");
        }
        difference_count += usize::from(case.difference_position.is_some());
        indirect_count += usize::from(case.is_read_indirect);
        independent_count +=
            usize::from(case.read_position.is_none() && case.undecidable_position.is_some());
    }
    let counts = [difference_count, indirect_count, independent_count];
    assert!(counts.iter().all(|count| *count >= 5), "{counts:?}");
}

/// Whether the end of a handoff left a legacy row depends on earlier rows, so the refusal may precede the first read.
#[test]
fn a_view_without_the_legacy_rows_shows_nothing_that_a_replay_with_them_changes() {
    for seed in 1_000..2_500 {
        let case = generate_case(seed, true);
        let Some(difference_position) = case.difference_position else {
            continue;
        };
        let reader = compute_view(&case, 1 + seed as usize % 7, seed % 4 == 0);
        let actual = find_refused_position(&case, &reader);
        assert!(
            actual.is_some_and(|position| position <= difference_position),
            "seed {seed}: refused from {actual:?}, and difference_position is {difference_position}"
        );
    }
}
