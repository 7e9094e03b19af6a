//! Tests of single components, each without a replica and through its own methods and events.

mod confirmation;
mod first_protocol;
mod forks;
mod group_commit;
mod local_writer;
mod membership;
mod released_messages;
mod replication;
mod retired_logs;
mod rpc;
mod snapshots;
mod stalls;

use std::{sync::Arc, time::Duration};

use kumo_chain::{Genesis, Member, Role};
use kumo_store::{MemoryFileSystem, Storage, StorageConfig};
use kumo_sync::{
    replication::{Access, Message, Peers},
    test_support::get_keypair,
    topology::{LinkId, LinkKind},
};
use kumo_view::{
    Application, KeyList, Outcome, Reason, Step, Transaction, ViewConfig, ViewHandle, ViewStores,
    ViewWorker, open_view,
};

use crate::{
    Output, ReplicaConfig, Time,
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::readiness::{Origin, Readiness},
};

/// The key seeds of the only confirmer, and of a writer.
const HUB: u8 = 1;
const DEVICE: u8 = 2;

/// Applies every operation, and stores nothing.
struct EmptyApplication;

impl Application for EmptyApplication {
    fn name(&self) -> &'static str {
        "empty"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[]
    }

    fn declare_keys(&self, _: &[u8], _: &mut KeyList) {}

    fn apply(&self, _: &[u8], _: &kumo_view::Context<'_>, _: &mut dyn Transaction) -> Outcome {
        Outcome::Applied
    }
}

/// What a replica would pass to its components.
struct Fixture {
    disk: MemoryFileSystem,
    context: Context,
    view: ViewHandle,
    worker: ViewWorker,
    readiness: Readiness,
}

impl Fixture {
    fn new(seed: u8) -> Self {
        Self::with_parameters(seed, Default::default())
    }

    fn with_parameters(seed: u8, parameters: kumo_chain::Parameters) -> Self {
        let genesis = Genesis {
            nonce: [0; 16],
            application: EmptyApplication.name().to_owned(),
            rules_version: 1,
            parameters,
            members: vec![
                create_member(HUB, &Role::ALL),
                create_member(DEVICE, &[Role::Writer]),
            ],
        };
        let config = ReplicaConfig {
            keypair: get_keypair(seed),
            database: genesis.compute_id(),
            genesis: None,
            planned_confirmer_count: None,
            is_data_copied: false,
            accepted_takeovers: Default::default(),
            seed: [seed; 32],
        };
        let disk = MemoryFileSystem::new();
        let mut storage = Storage::open(Arc::new(disk.clone()), StorageConfig::default()).unwrap();
        storage.install_genesis(genesis).unwrap();
        storage.sync_now().unwrap();
        let (view, worker) = open_view(
            ViewConfig::default(),
            Arc::new(EmptyApplication),
            ViewStores::in_memory(),
            storage.history().clone(),
        );
        Self {
            disk,
            context: Context {
                storage: ChainStorage::new(storage),
                peers: Peers::default(),
                env: Environment::new(&config, Time::default()),
            },
            view,
            worker,
            readiness: Readiness::new(Duration::ZERO, Origin::View, 0),
        }
    }

    fn add_peer(&mut self, seed: u8, access: Access) -> LinkId {
        let (link, key) = (LinkId(seed.into()), get_keypair(seed).public_key());
        self.context
            .peers
            .insert(self.context.env.now(), link, key, LinkKind::Lateral, access);
        link
    }

    fn advance_clock(&mut self, duration: Duration) {
        let time = Time {
            monotonic: self.context.env.now() + duration,
            wall_clock_ms: 0,
            clock: None,
        };
        self.context.env.set_time(time, Duration::MAX);
    }

    /// Has the view publish the held entries.
    fn publish_view(&mut self) {
        self.view
            .set_target(self.context.storage.graph().snapshot());
        for _ in 0..2 {
            while self.worker.step(self.context.env.now()) == Step::Busy {}
            self.advance_clock(Duration::from_secs(1));
        }
    }

    fn take_events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.context.env.poll_event()).collect()
    }

    fn take_outputs(&mut self) -> Vec<Output> {
        std::iter::from_fn(|| self.context.env.poll_output()).collect()
    }

    fn take_messages(&mut self) -> Vec<Message> {
        let transmits = std::iter::from_fn(|| self.context.peers.poll_transmit());
        transmits
            .map(|transmit| Message::decode(&transmit.bytes).unwrap())
            .collect()
    }
}

fn create_member(seed: u8, roles: &[Role]) -> Member {
    Member {
        name: seed.to_string(),
        key: get_keypair(seed).public_key(),
        roles: roles.iter().copied().collect(),
    }
}
