//! Retries after a wipe, in an application that has only the required methods.

use std::{error::Error, time::Duration};

use kumo_node::chain::{Change, Member, Role};
use kumo_node::log::Hash;
use kumo_node::view::{
    Application, Context, KeyList, Outcome, REQUEST_WINDOW_LENGTH, Reason, Rows, Slot, Transaction,
    ViewKind,
};
use kumo_node::{DataDirectory, Idempotency, Identity, Node, NodeOptions, Settings, WriteOptions};

type TestResult<T = ()> = Result<T, Box<dyn Error>>;

const TIMEOUT: Duration = Duration::from_secs(80);

/// Each operation appends a byte to one row.
struct Counter;

impl Application for Counter {
    fn name(&self) -> &'static str {
        "counter"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[]
    }

    fn declare_keys(&self, _: &[u8], keys: &mut KeyList) {
        keys.push(b"count");
    }

    fn apply(&self, _: &[u8], _: &Context<'_>, rows: &mut dyn Transaction) -> Outcome {
        let count = rows.get(Slot::declared(0)).map_or(0, <[u8]>::len);
        rows.put(Slot::declared(0), &vec![0; count + 1]);
        Outcome::Applied
    }
}

async fn start_node(directory: &DataDirectory, hub: Option<&Node>) -> TestResult<Node> {
    let settings = Settings {
        listen: Some("127.0.0.1:0".parse()?),
        peers: Vec::from_iter(hub.map(|hub| hub.listen_address().to_string())),
        discovery: Some(false),
        ..Settings::default()
    };
    let hub_view = hub.map(|hub| hub.read_view(ViewKind::Latest)).transpose()?;
    let length = hub_view.map_or(0, |view| view.length());
    let node = Node::start(
        directory,
        Counter,
        NodeOptions {
            settings,
            ..NodeOptions::default()
        },
    )?;
    node.wait_for_view(ViewKind::Latest, TIMEOUT, |view| {
        view.confirmed_length() >= length
    })
    .await?;
    Ok(node)
}

#[tokio::test]
async fn every_retry_after_a_wipe_counts_once() -> TestResult {
    let root = tempfile::tempdir()?;
    let [hub_directory, directory] = ["hub", "device"]
        .map(|name| DataDirectory::new(root.path().join(name)).with_runtime_directory(root.path()));
    let founder = Identity::generate_founder("hub", &Counter)?;
    let identity = Identity::generate(founder.database);
    hub_directory.initialize(&founder, &Settings::default())?;
    directory.initialize(&identity, &Settings::default())?;
    let hub = start_node(&hub_directory, None).await?;
    let member = Member {
        name: "device".into(),
        key: identity.public_key(),
        roles: [Role::Writer].into(),
    };
    hub.change_membership(vec![Change::Put(member)]).await?;
    let mut device = start_node(&directory, Some(&hub)).await?;

    let body = Hash::default();
    let mut keys = vec![device.issue_key(1, body).await?];
    keys.extend((0..REQUEST_WINDOW_LENGTH + 100).map(|number| Idempotency {
        key: Hash::compute("test key", &[&number.to_le_bytes()]),
        body,
    }));
    for _ in 0..2 {
        let mut ids = Vec::new();
        for &key in &keys {
            let options = WriteOptions {
                precheck: true,
                idempotency: Some(key),
            };
            ids.push(device.write_operations(vec![vec![0]], options).await?.first);
        }
        hub.wait_for_confirmation(ids[keys.len() - 1], TIMEOUT)
            .await?;
        let value = hub.read_view(ViewKind::Confirmed)?.get(b"count")?;
        assert_eq!(value.unwrap_or_default().len(), keys.len());

        device.shutdown().await?;
        std::fs::remove_dir_all(device.data_path())?;
        device = start_node(&directory, Some(&hub)).await?;
    }
    Ok(())
}
