//! A node with an in-memory disk. Each checkpoint orders exactly one [`Entry`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
    time::Duration,
};

use kumo_chain::{
    Certificate, ChainState, Change, Checkpoint, Effect, Genesis, Member, Role, Vote,
};
use kumo_confirm::{
    BodyStatus, ChainSize, Config, Confirmer, DiskState, HashedCheckpoint, Host, Marker, Output,
    Proposal, Startup, VoteRecord,
};
use kumo_log::{EntryId, Hash, Keypair, LogId, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

/// Sorted by public key, so that a node's index is its confirmer index in the first epoch.
static KEYS: LazyLock<Vec<(PublicKey, Keypair)>> = LazyLock::new(|| {
    let keypairs = (0..16).map(|seed| Keypair::from_seed([seed; 32]));
    let mut keys: Vec<_> = keypairs
        .map(|keypair| (keypair.public_key(), keypair))
        .collect();
    keys.sort_by_key(|(key, _)| *key);
    keys
});

pub fn get_key(node: usize) -> PublicKey {
    KEYS[node].0
}

pub fn find_node(key: &PublicKey) -> usize {
    KEYS.iter()
        .position(|(known, _)| known == key)
        .expect("key of a test node")
}

fn create_member(node: usize, is_confirmer: bool) -> Member {
    let roles = [Role::Admin]
        .into_iter()
        .chain(is_confirmer.then_some(Role::Confirmer));
    Member {
        name: format!("node-{node}"),
        key: get_key(node),
        roles: roles.collect(),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Entry {
    Fresh {
        nonce: u64,
    },
    Write(u64),
    SetConfirmer {
        id: u64,
        node: usize,
        is_confirmer: bool,
    },
}

/// The entry that `checkpoint` orders. It is encoded in the pack hash.
pub fn get_entry(checkpoint: &Checkpoint) -> Entry {
    codec::decode_prefix("entry", &checkpoint.pack_hash.0)
        .expect("hash encodes an entry")
        .0
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub history: Vec<(HashedCheckpoint, Option<Certificate>)>,
    pub bodies: BTreeMap<Hash, HashedCheckpoint>,
    pub record: Option<VoteRecord>,
    /// False on an empty disk, and from a detected loss until the node has recovered.
    pub has_kept_data: bool,
}

impl Disk {
    /// The disk of a key that has never been used. The default is a wiped one.
    pub fn new_unused() -> Self {
        Self {
            has_kept_data: true,
            ..Self::default()
        }
    }
}

/// A chain state that hashes as its last checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain(ChainState);

impl std::hash::Hash for Chain {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0.last_hash().hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TestHost {
    index: usize,
    nonce: u64,
    genesis: Chain,
    chain: Chain,
    pub disk: Disk,
    pub marker: Option<Marker>,
    /// The held entries that the certified chain lacks.
    pub entries: BTreeSet<Entry>,
    /// The checkpoint count that the node knows to be certified somewhere.
    pub known_checkpoint_count: u64,
    pub planned_confirmer_count: u8,
    /// If false, the node takes a wipe for a reboot, to show that the rule for lost data is needed.
    pub detects_wipes: bool,
    pub is_disk_full: bool,
    pub is_chain_chosen: bool,
    pub is_marker_read_only: bool,
    /// Real signatures take most of a test's time, so they are off unless a test is about them.
    pub uses_signatures: bool,
}

impl TestHost {
    pub fn is_confirmed(&self, entry: Entry) -> bool {
        self.disk
            .history
            .iter()
            .any(|(checkpoint, _)| get_entry(checkpoint) == entry)
    }

    /// Appends the part of another node's `history` that this node lacks, as replication does.
    pub fn copy_history(&mut self, history: &[(HashedCheckpoint, Option<Certificate>)]) {
        let missing = history.get(self.disk.history.len()..).unwrap_or_default();
        if !self.is_disk_full {
            missing
                .iter()
                .cloned()
                .for_each(|record| self.append(record));
        }
    }

    fn append(&mut self, record: (HashedCheckpoint, Option<Certificate>)) {
        self.chain.0 = self
            .chain
            .0
            .apply(&record.0)
            .expect("checkpoint extends the certified chain");
        self.entries.remove(&get_entry(&record.0));
        self.disk.history.push(record);
    }

    fn assert_extension(&self, uncertified: &[HashedCheckpoint]) -> Hash {
        uncertified
            .iter()
            .fold(self.chain.0.last_hash(), |parent, checkpoint| {
                assert_eq!(checkpoint.parent, parent);
                assert!(
                    self.disk.bodies.contains_key(&checkpoint.hash()),
                    "body is not stored"
                );
                checkpoint.hash()
            })
    }

    fn create_checkpoint(
        &self,
        uncertified: &[HashedCheckpoint],
        entry: Entry,
    ) -> HashedCheckpoint {
        assert!(
            uncertified
                .iter()
                .all(|checkpoint| checkpoint.effects.is_empty())
        );
        let mut pack_hash = Hash::default();
        let bytes = codec::encode(&entry);
        pack_hash.0[..bytes.len()].copy_from_slice(&bytes);
        let effect = match entry {
            Entry::SetConfirmer {
                id,
                node,
                is_confirmer,
            } => Some(Effect {
                entry: EntryId {
                    log: LogId::default(),
                    index: id,
                },
                changes: vec![Change::Put(create_member(node, is_confirmer))],
                closed_log: None,
            }),
            _ => None,
        };
        HashedCheckpoint::from(Checkpoint {
            index: self.chain.0.checkpoint_count() + uncertified.len() as u64,
            parent: self.assert_extension(uncertified),
            confirmed_length: 0,
            logs: Vec::new(),
            inner_cuts: Vec::new(),
            pack_hash,
            effects: Vec::from_iter(effect),
        })
    }
}

impl Host for TestHost {
    fn chain(&self) -> &ChainState {
        &self.chain.0
    }

    fn get_last_certificate(&self) -> Option<Certificate> {
        self.disk.history.last()?.1.clone()
    }

    fn get_checkpoint_hash(&self, index: u64) -> Option<Hash> {
        Some(self.disk.history.get(index as usize)?.0.hash())
    }

    fn is_chain_chosen(&self) -> bool {
        self.is_chain_chosen
    }

    fn is_fresh_entry_confirmed(&self) -> bool {
        self.is_confirmed(Entry::Fresh { nonce: self.nonce })
    }

    fn covers_known_checkpoints(&self, size: ChainSize) -> bool {
        size.checkpoint_count >= self.known_checkpoint_count
    }

    fn propose(&mut self, uncertified: &[HashedCheckpoint]) -> Proposal {
        let is_new = |entry: &&Entry| uncertified.iter().all(|known| get_entry(known) != **entry);
        let Some(entry) = self.entries.iter().find(is_new) else {
            return Proposal::Idle;
        };
        if self.is_disk_full {
            return Proposal::Failed;
        }
        let checkpoint = self.create_checkpoint(uncertified, *entry);
        self.disk
            .bodies
            .insert(checkpoint.hash(), checkpoint.clone());
        Proposal::Ready {
            checkpoint,
            is_full: false,
        }
    }

    fn check_body(
        &mut self,
        uncertified: &[HashedCheckpoint],
        checkpoint: &HashedCheckpoint,
    ) -> BodyStatus {
        let entry = get_entry(checkpoint);
        assert_eq!(self.create_checkpoint(uncertified, entry), *checkpoint);
        if self.is_disk_full || !self.entries.contains(&entry) {
            return BodyStatus::Missing;
        }
        self.disk
            .bodies
            .insert(checkpoint.hash(), checkpoint.clone());
        BodyStatus::Ready
    }

    fn release_body(&mut self, hash: &Hash) {
        assert!(
            self.disk.bodies.remove(hash).is_some(),
            "released body is not stored"
        );
    }

    fn commit(&mut self, checkpoints: &[HashedCheckpoint], certificate: &Certificate) -> bool {
        assert_eq!(self.assert_extension(checkpoints), certificate.vote.hash);
        assert!(self.verify_certificate(certificate));
        if self.is_disk_full {
            return false;
        }
        for checkpoint in checkpoints {
            let is_last = checkpoint.hash() == certificate.vote.hash;
            self.append((checkpoint.clone(), is_last.then(|| certificate.clone())));
        }
        true
    }

    fn write_marker(&mut self, marker: Option<Marker>) -> bool {
        if !self.is_marker_read_only {
            self.marker = marker;
        }
        !self.is_marker_read_only
    }

    fn sign_vote(&self, vote: &Vote) -> Signature {
        match self.uses_signatures {
            true => vote.sign(&KEYS[self.index].1, self.chain().database()),
            false => Signature::default(),
        }
    }

    fn verify_vote(&self, vote: &Vote, key: &PublicKey, signature: &Signature) -> bool {
        !self.uses_signatures || vote.verify(key, self.chain().database(), signature)
    }

    fn verify_certificate(&self, certificate: &Certificate) -> bool {
        let (database, confirmers) = (self.chain().database(), self.chain().confirmers());
        match self.uses_signatures {
            true => certificate.verify(database, confirmers).is_ok(),
            false => {
                certificate.vote.epoch == confirmers.epoch
                    && certificate.signatures.len() >= confirmers.majority()
            }
        }
    }
}

/// What happens to a node between two of its processes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Restart {
    /// The process dies. The page cache and the marker survive.
    Crash,
    /// Unsynced writes and the marker are lost.
    PowerLoss,
    /// The same, except that the unsynced vote record reaches the disk.
    TornPowerLoss,
    /// An old or empty disk replaces the node's. The marker survives.
    Restore(Box<Disk>),
    /// The same, and the marker is lost.
    RestoreAndReboot(Box<Disk>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub confirmer: Confirmer,
    pub host: TestHost,
    pub synced: Disk,
    /// The content that the sync in progress makes durable.
    pub syncing: Option<Disk>,
    /// Whether the node lost durable state and is not yet `current` again.
    pub has_lost_state: bool,
    config: Config,
}

impl Node {
    pub fn create_all(node_count: usize, confirmer_count: usize, config: Config) -> Vec<Self> {
        let members = (0..node_count).map(|node| create_member(node, node < confirmer_count));
        let genesis = Genesis {
            nonce: [0; 16],
            application: "test".into(),
            rules_version: 1,
            parameters: Default::default(),
            members: members.collect(),
        };
        let chain = Chain(ChainState::new(genesis).expect("valid genesis"));
        let create_node = |index| {
            let host = TestHost {
                index,
                nonce: 1000 * (index as u64 + 1),
                genesis: chain.clone(),
                chain: chain.clone(),
                disk: Disk::new_unused(),
                marker: Some(Marker::default()),
                entries: BTreeSet::new(),
                known_checkpoint_count: 0,
                planned_confirmer_count: confirmer_count as u8,
                detects_wipes: true,
                is_disk_full: false,
                is_chain_chosen: false,
                is_marker_read_only: false,
                uses_signatures: false,
            };
            let confirmer = start_process(Duration::ZERO, config, &host);
            Self {
                confirmer,
                host,
                synced: Disk::new_unused(),
                syncing: None,
                has_lost_state: false,
                config,
            }
        };
        (0..node_count).map(create_node).collect()
    }

    pub fn restart(&mut self, now: Duration, restart: Restart) {
        let host = &mut self.host;
        let disk = match &restart {
            Restart::Crash => host.disk.clone(),
            Restart::PowerLoss => self.synced.clone(),
            Restart::TornPowerLoss => Disk {
                record: host.disk.record.clone(),
                ..self.synced.clone()
            },
            Restart::Restore(disk) | Restart::RestoreAndReboot(disk) => Disk::clone(disk),
        };
        if !matches!(restart, Restart::Crash | Restart::Restore(_)) {
            host.marker = None;
        }
        host.entries.extend(
            host.disk
                .history
                .iter()
                .map(|(checkpoint, _)| get_entry(checkpoint)),
        );
        host.nonce += 1;
        host.chain = host.genesis.clone();
        host.disk = Disk {
            history: Vec::new(),
            ..disk.clone()
        };
        disk.history
            .iter()
            .cloned()
            .for_each(|record| host.append(record));
        (self.synced, self.syncing) = (disk, None);
        self.confirmer = start_process(now, self.config, host);
        host.disk.has_kept_data = self.confirmer.disk_state() != DiskState::Lost;
        self.synced.has_kept_data = host.disk.has_kept_data;
        self.has_lost_state |=
            matches!(restart, Restart::Restore(_) | Restart::RestoreAndReboot(_));
    }

    pub fn hold_entry(&mut self, entry: Entry) {
        if !self.host.is_confirmed(entry) && self.host.entries.insert(entry) {
            self.confirmer.on_entries_held();
        }
    }

    pub fn finish_sync(&mut self) {
        if let Some(disk) = self.syncing.take() {
            self.synced = disk;
            self.confirmer.on_persisted();
        }
    }

    /// Runs the state machine until it is idle at `now`, and returns the outputs.
    pub fn advance(&mut self, now: Duration) -> Vec<Output> {
        let mut outputs = Vec::new();
        for _ in 0..1000 {
            self.confirmer.advance(now, &mut self.host);
            self.has_lost_state &= !self.confirmer.is_current();
            while let Some(output) = self.confirmer.poll_output() {
                if let Output::Persist(record) = &output {
                    assert!(self.syncing.is_none(), "two writes are outstanding");
                    self.host.disk.record = Some(record.clone());
                    self.host.disk.has_kept_data |= self.confirmer.is_ending_recovery();
                    self.syncing = Some(self.host.disk.clone());
                }
                outputs.push(output);
            }
            if self
                .confirmer
                .next_deadline()
                .is_none_or(|deadline| deadline > now)
            {
                return outputs;
            }
        }
        panic!("next_deadline stays at {now:?}: {:#?}", self.confirmer);
    }

    pub fn get_fresh_entry(&self) -> Entry {
        Entry::Fresh {
            nonce: self.host.nonce,
        }
    }
}

fn start_process(now: Duration, config: Config, host: &TestHost) -> Confirmer {
    let startup = Startup {
        key: get_key(host.index),
        nonce: host.nonce,
        record: host.disk.record.clone(),
        stored_bodies: host.disk.bodies.values().cloned().collect(),
        marker: host.marker,
        has_lost_data: host.detects_wipes && !host.disk.has_kept_data,
        planned_confirmer_count: host.planned_confirmer_count,
    };
    Confirmer::new(now, config, startup, host.chain())
}

/// The longest certified chain that any process has ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CertifiedChain(pub Vec<HashedCheckpoint>);

impl CertifiedChain {
    /// Extends the chain by that of `node`. Returns false if the two conflict, which violates P2.
    #[must_use]
    pub fn merge(&mut self, node: &Node) -> bool {
        let history = &node.host.disk.history;
        let common_length = history.len().min(self.0.len());
        if common_length > 0 && history[common_length - 1].0 != self.0[common_length - 1] {
            return false;
        }
        self.0.extend(
            history[common_length..]
                .iter()
                .map(|(checkpoint, _)| checkpoint.clone()),
        );
        true
    }
}
