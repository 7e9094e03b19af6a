//! Nodes with real graphs, an ideal network and ideal certificates.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use kumo_chain::{ChainState, Change, Genesis, Member, Role, Roles};
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Head, Keypair, LogId, LogWriter, Payload, Run,
    batch::Batch, codec,
};

use crate::{
    BatchId, BatchLoader, BlockSummary, DEFAULT_BLOCK_CACHE_BYTES, Graph, OrderTracker, Proposal,
    ProposalLimits, reference::Lengths,
};

pub const OPERATION: Payload<'static> = Payload::Operation {
    bytes: b"operation",
    writer_applied: true,
    request: None,
};

pub struct CountingLoader {
    bytes: Bytes,
    load_count: Arc<AtomicUsize>,
}

impl BatchLoader for CountingLoader {
    fn load(&self) -> io::Result<Bytes> {
        self.load_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.bytes.clone())
    }

    fn write_pages(&self, bytes: Bytes) -> std::io::Result<Box<dyn crate::PageReader>> {
        Ok(Box::new(bytes))
    }
}

pub struct Node {
    pub graph: Graph,
    pub writer: LogWriter,
    pub tracker: OrderTracker,
    /// The whole order at the last check.
    pub order: Vec<EntryId>,
    /// What a restart reads: each batch, with its summary if it is a block.
    pub disk: BTreeMap<BatchId, (Bytes, Option<BlockSummary>)>,
    pub load_count: Arc<AtomicUsize>,
    pub forks: Vec<Run>,
    keypair: Keypair,
    previous_head: Option<Head>,
    incarnation_count: u8,
    next_batch_id: u64,
    cache_bytes: usize,
}

impl Node {
    fn new(index: usize, chain: &ChainState) -> Self {
        // Without a cache, a loose block has a page for each entry.
        let cache_bytes = [DEFAULT_BLOCK_CACHE_BYTES, 0][index % 2];
        let graph = Graph::with_block_cache(chain, cache_bytes);
        Self {
            tracker: OrderTracker::new(graph.snapshot()).unwrap(),
            graph,
            writer: LogWriter::new(build_keypair(index), *chain.database(), [0; 16]),
            order: Vec::new(),
            disk: BTreeMap::new(),
            load_count: Arc::default(),
            forks: Vec::new(),
            keypair: build_keypair(index),
            previous_head: None,
            incarnation_count: 1,
            next_batch_id: 0,
            cache_bytes,
        }
    }

    pub fn log(&self) -> LogId {
        self.writer.head().log
    }

    /// Whether the node's own entries are all held, so that a new one would be too.
    pub fn can_write(&self) -> bool {
        let mut heads = self.previous_head.into_iter().chain([self.writer.head()]);
        heads.all(|head| self.graph.get_held_length(&head.log) == head.length)
    }

    /// Signs entries without storing them. Only the first has `heads`.
    pub fn sign(&mut self, timestamps: &[i64], heads: &[Head], payload: Payload<'_>) -> Vec<Run> {
        let mut heads = [heads, self.previous_head.take().as_slice()].concat();
        let mut builder = EntriesBuilder::default();
        for &timestamp_ms in timestamps {
            builder.push(&EntryFields {
                timestamp_ms,
                checkpoint_count: self.graph.chain().checkpoint_count(),
                heads: &std::mem::take(&mut heads),
                payload,
            });
        }
        self.writer.append(&builder.finish())
    }

    /// Signs an entry that depends on no entry, in an incarnation of its own.
    pub fn sign_in_new_log(&self, payload: Payload<'_>) -> Vec<Run> {
        let chain = self.graph.chain();
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: chain.checkpoint_count(),
            heads: &[],
            payload,
        });
        LogWriter::new(self.keypair.clone(), *chain.database(), [u8::MAX; 16])
            .append(&builder.finish())
    }

    pub fn insert(&mut self, batch: Batch) {
        let id = BatchId(self.next_batch_id);
        self.next_batch_id += 1;
        self.disk.insert(id, (batch.bytes().clone(), None));
        let insertion = self.graph.insert(batch, id).unwrap();
        self.forks.extend(insertion.forks);
        self.delete_released_batches();
    }

    pub fn delete_released_batches(&mut self) {
        for id in self.graph.take_released_batches() {
            assert!(self.disk.remove(&id).is_some(), "{id:?} is released twice");
        }
    }

    /// Spills one block. `interleave` runs between the plan and its completion.
    pub fn spill(&mut self, interleave: impl FnOnce(&mut Self)) {
        let Some(plan) = self.graph.plan_spill(0) else {
            return;
        };
        interleave(self);
        let block = plan.encode();
        let loader = self.build_loader(&block.bytes);
        self.graph.finish_spill(&block, loader);
        (self.disk).retain(|id, _| !(block.first_id..=block.id).contains(id));
        let summary = codec::decode("summary", &codec::encode(&block.summary)).unwrap();
        self.disk.insert(block.id, (block.bytes, Some(summary)));
        self.delete_released_batches();
    }

    /// Rebuilds the graph from `disk`, and opens a new incarnation.
    pub fn restart(&mut self) {
        self.graph = Graph::with_block_cache(self.graph.chain(), self.cache_bytes);
        for (id, (bytes, summary)) in &self.disk {
            let result = match summary {
                Some(summary) => self
                    .graph
                    .restore_block(*id, summary, self.build_loader(bytes)),
                None => self
                    .graph
                    .insert(Batch::decode(bytes.clone()).unwrap(), *id),
            };
            result.unwrap();
        }
        self.delete_released_batches();
        let head = Some(self.writer.head()).filter(|head| head.length > 0);
        self.previous_head = head.or(self.previous_head);
        let (database, nonce) = (*self.graph.chain().database(), [self.incarnation_count; 16]);
        self.writer = LogWriter::new(self.keypair.clone(), database, nonce);
        self.incarnation_count += 1;
    }

    pub fn apply_checkpoint(&mut self, proposal: &Proposal) {
        let chain = self.graph.chain().apply(&proposal.checkpoint).unwrap();
        let (checkpoint, pack) = (&proposal.checkpoint, &proposal.pack.bytes);
        let branches = self
            .graph
            .apply_checkpoint(checkpoint, pack, &chain)
            .unwrap();
        self.forks.extend(
            branches
                .into_iter()
                .filter_map(|mut branch| branch.runs.pop()),
        );
        self.delete_released_batches();
    }

    fn build_loader(&self, bytes: &Bytes) -> Arc<dyn BatchLoader> {
        Arc::new(CountingLoader {
            bytes: bytes.clone(),
            load_count: self.load_count.clone(),
        })
    }
}

pub struct Fleet {
    pub nodes: Vec<Node>,
    /// The certified checkpoints, and the state after the last.
    pub checkpoints: Vec<Proposal>,
    pub chain: ChainState,
    /// What the writer of each entry held when writing it.
    pub seen: BTreeMap<EntryId, Lengths>,
}

pub fn build_keypair(index: usize) -> Keypair {
    let mut seed = [1; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    Keypair::from_seed(seed)
}

/// Member `index`. Member 0 is the admin.
pub fn build_member(index: usize, is_confirmer: bool) -> Member {
    let roles = [
        (true, Role::Writer),
        (index == 0, Role::Admin),
        (is_confirmer, Role::Confirmer),
    ];
    Member {
        name: format!("node-{index}"),
        key: build_keypair(index).public_key(),
        roles: Roles::from_iter(roles.iter().filter(|(has, _)| *has).map(|(_, role)| *role)),
    }
}

impl Fleet {
    /// The first `confirmer_count` nodes are confirmers.
    pub fn new(node_count: usize, confirmer_count: usize) -> Self {
        let members = (0..node_count).map(|index| build_member(index, index < confirmer_count));
        let chain = ChainState::new(Genesis {
            nonce: [0; 16],
            application: "test".to_owned(),
            rules_version: 1,
            parameters: Default::default(),
            members: members.collect(),
        })
        .unwrap();
        Self {
            nodes: (0..node_count)
                .map(|index| Node::new(index, &chain))
                .collect(),
            checkpoints: Vec::new(),
            chain,
            seen: BTreeMap::new(),
        }
    }

    /// Writes one operation per timestamp, and returns the first one's id.
    pub fn write(&mut self, index: usize, timestamps: &[i64]) -> EntryId {
        self.write_payload(index, timestamps, OPERATION)
    }

    pub fn write_payload(
        &mut self,
        index: usize,
        timestamps: &[i64],
        payload: Payload<'_>,
    ) -> EntryId {
        let node = &self.nodes[index];
        let heads = node.graph.tail().compute_heads(Some(node.log()));
        self.append(index, timestamps, &heads, payload)
    }

    pub fn set_confirmer(&mut self, member_index: usize, is_confirmer: bool) {
        let changes = vec![Change::Put(build_member(member_index, is_confirmer))];
        let body = kumo_chain::MembershipEntry::new(self.chain.membership(), changes).encode();
        self.write_payload(0, &[0], Payload::Membership(&body));
    }

    /// Appends an anchor if the node has unanchored entries.
    pub fn anchor(&mut self, index: usize, timestamp_ms: i64) -> Option<EntryId> {
        let node = &self.nodes[index];
        let (anchor, heads) = node.graph.build_anchor(node.log())?;
        let body = codec::encode(&anchor);
        Some(self.append(index, &[timestamp_ms], &heads, Payload::Anchor(&body)))
    }

    /// Certifies one proposal of a node that has every checkpoint. Returns whether there was one.
    pub fn confirm_step(&mut self, index: usize, max_entries: usize) -> bool {
        let limits = ProposalLimits {
            max_entries,
            ..ProposalLimits::default()
        };
        let Some(proposal) = self.nodes[index]
            .graph
            .propose(&self.chain, &limits)
            .unwrap()
        else {
            return false;
        };
        super::check::check_proposal(self, index, &proposal, max_entries);
        self.chain = self.chain.apply(&proposal.checkpoint).unwrap();
        self.checkpoints.push(proposal);
        true
    }

    /// Confirms everything that a node holds.
    pub fn confirm_all(&mut self, index: usize) {
        self.deliver_checkpoints(index, usize::MAX);
        while self.confirm_step(index, usize::MAX) {
            self.deliver_checkpoints(index, usize::MAX);
        }
    }

    pub fn deliver_checkpoints(&mut self, index: usize, max_count: usize) {
        let node = &mut self.nodes[index];
        let count = node.graph.chain().checkpoint_count() as usize;
        for proposal in self.checkpoints[count..].iter().take(max_count) {
            node.apply_checkpoint(proposal);
        }
    }

    /// Sends every unconfirmed entry that the receiver lacks.
    pub fn send_all(&mut self, from: usize, to: usize) {
        self.send(from, to, usize::MAX, |_, stored_length| Some(stored_length));
    }

    /// Sends each log from the index that `select_start` derives from the receiver's stored length.
    pub fn send(
        &mut self,
        from: usize,
        to: usize,
        max_bytes: usize,
        mut select_start: impl FnMut(LogId, u64) -> Option<u64>,
    ) {
        let mut pending: BTreeMap<_, _> = (self.nodes[from].graph.iter_logs())
            .filter_map(|(log, _, lengths)| {
                let start = select_start(log, self.nodes[to].graph.get_stored_length(&log))?;
                Some((log, start..lengths.stored))
            })
            .collect();
        while let Some(bytes) = self.nodes[from]
            .graph
            .next_batch(&mut pending, max_bytes)
            .unwrap()
        {
            let batch = Batch::decode(bytes).unwrap();
            let database = self.chain.database();
            for run in batch.runs() {
                let hash = kumo_log::extend_chain(run.previous_hash, &run.slice.entries);
                assert_eq!(
                    (run.header.log_id(database), hash),
                    (run.slice.log, run.end_hash)
                );
            }
            self.nodes[to].insert(batch);
        }
        assert!(pending.is_empty());
    }

    fn append(
        &mut self,
        index: usize,
        timestamps: &[i64],
        heads: &[Head],
        payload: Payload<'_>,
    ) -> EntryId {
        let node = &mut self.nodes[index];
        let seen = node
            .graph
            .iter_logs()
            .map(|(log, _, lengths)| (log, lengths.held));
        let seen = seen.collect();
        let runs = node.sign(timestamps, heads, payload);
        let id = runs[0].slice.get_id(0);
        node.insert(Batch::encode(runs));
        self.seen.insert(id, seen);
        id
    }
}
