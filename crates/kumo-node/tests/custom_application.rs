//! Nodes with an application other than the ledger.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use kumo_chain::{Change, Role};
use kumo_node::{
    DataDirectory, Identity, InvitationError, Node, Settings, SetupError, WriteOptions,
    download_first_view,
};
use kumo_view::{Application, Context, KeyList, Outcome, Reason, Transaction, ViewKind};
use tempfile::TempDir;

const PREPARED_BYTES: &[u8] = b"prepared";
const REASONS: &[Reason] = &[Reason::new(64, "refused")];

/// Rejects every operation, and records the arguments of `may_use_escrow`.
#[derive(Clone, Default)]
struct RecordingApplication(Arc<Mutex<Vec<Vec<u8>>>>);

impl Application for RecordingApplication {
    fn name(&self) -> &'static str {
        "recording"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        REASONS
    }

    fn declare_keys(&self, _: &[u8], _: &mut KeyList) {}

    fn apply(&self, _: &[u8], _: &Context<'_>, _: &mut dyn Transaction) -> Outcome {
        Outcome::Rejected(REASONS[0])
    }

    fn prepare(&self, _: &[u8], _: &Context<'_>, _: &mut dyn Transaction) -> Option<Vec<u8>> {
        Some(PREPARED_BYTES.to_vec())
    }

    fn may_use_escrow(&self, operation: &[u8]) -> bool {
        self.0.lock().unwrap().push(operation.to_vec());
        true
    }
}

fn create_directory(root: &TempDir, name: &str) -> DataDirectory {
    DataDirectory::new(root.path().join(name)).with_runtime_directory(root.path())
}

fn create_settings() -> Settings {
    Settings {
        listen: Some(([127, 0, 0, 1], 0).into()),
        discovery: Some(false),
        ..Settings::default()
    }
}

async fn start_founder(application: RecordingApplication) -> (TempDir, Node) {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(&root, "hub");
    let identity = Identity::generate_founder("hub", &application).unwrap();
    directory.initialize(&identity, &create_settings()).unwrap();
    let node = Node::start(&directory, application, Default::default()).unwrap();
    node.wait_for_view(ViewKind::Latest, Duration::from_secs(60), |_| true)
        .await
        .unwrap();
    (root, node)
}

#[tokio::test]
async fn a_node_never_applies_the_entries_of_another_application() {
    let (root, hub) = start_founder(Default::default()).await;
    let directory = create_directory(&root, "device");
    let invitation =
        hub.create_invitation("device", [Role::Writer].into(), Duration::from_secs(600));
    invitation
        .unwrap()
        .join_database(&directory, create_settings())
        .await
        .unwrap();
    let result = download_first_view(&directory, kumo_ledger::Ledger).await;
    assert!(
        matches!(
            result,
            Err(InvitationError::Setup(SetupError::Application { .. }))
        ),
        "{result:?}"
    );
    download_first_view(&directory, RecordingApplication::default())
        .await
        .unwrap();
}

#[tokio::test]
async fn may_use_escrow_gets_the_prepared_bytes() {
    let application = RecordingApplication::default();
    let (_root, hub) = start_founder(application.clone()).await;
    let options = WriteOptions {
        precheck: false,
        ..Default::default()
    };
    hub.write_operations(vec![b"request".to_vec()], options)
        .await
        .unwrap();
    let mut arguments = application.0.lock().unwrap().clone();
    arguments.dedup();
    assert_eq!(arguments, [PREPARED_BYTES]);
}

#[tokio::test]
async fn a_rules_version_that_the_application_lacks_is_refused() {
    let (_root, hub) = start_founder(Default::default()).await;
    let error = hub
        .change_membership(vec![Change::SetRulesVersion(2)])
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("rules_version 2 is above"),
        "{error}"
    );
}

/// Applies every operation, and implements the rules up to this version.
struct VersionedApplication(u32);

impl Application for VersionedApplication {
    fn name(&self) -> &'static str {
        "versioned"
    }

    fn rules_version(&self) -> u32 {
        self.0
    }

    fn reasons(&self) -> &'static [Reason] {
        &[]
    }

    fn declare_keys(&self, _: &[u8], _: &mut KeyList) {}

    fn apply(&self, _: &[u8], _: &Context<'_>, _: &mut dyn Transaction) -> Outcome {
        Outcome::Applied
    }
}

/// Starts a hub that implements version 2 of a database with version 1, and enrols a device that is not running.
async fn start_versioned_hub() -> (TempDir, Node, DataDirectory) {
    let (root, timeout) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
    let [hub_directory, directory] = ["hub", "device"].map(|name| create_directory(&root, name));
    let identity = Identity::generate_founder("hub", &VersionedApplication(1)).unwrap();
    hub_directory
        .initialize(&identity, &create_settings())
        .unwrap();
    let hub = Node::start(&hub_directory, VersionedApplication(2), Default::default()).unwrap();
    hub.wait_for_view(ViewKind::Latest, timeout, |_| true)
        .await
        .unwrap();
    let invitation = hub
        .create_invitation("device", [Role::Writer].into(), 10 * timeout)
        .unwrap();
    invitation
        .join_database(&directory, create_settings())
        .await
        .unwrap();
    download_first_view(&directory, VersionedApplication(1))
        .await
        .unwrap();
    (root, hub, directory)
}

fn build_promotion(device: &Node) -> Change {
    Change::Put(kumo_chain::Member {
        name: "device".to_owned(),
        key: device.public_key(),
        roles: [Role::Confirmer].into(),
    })
}

async fn confirm_change(admin: &Node, change: Change) {
    let id = admin.change_membership(vec![change]).await.unwrap();
    admin
        .wait_for_confirmation(id, Duration::from_secs(60))
        .await
        .unwrap();
}

#[tokio::test]
async fn no_order_of_a_raise_and_a_promotion_leaves_a_hub_with_older_rules() {
    for is_raise_first in [false, true] {
        let (_root, hub, directory) = start_versioned_hub().await;
        let device = Node::start(&directory, VersionedApplication(1), Default::default()).unwrap();
        let mut changes = [build_promotion(&device), Change::SetRulesVersion(2)];
        changes.rotate_left(usize::from(is_raise_first));
        let [first, second] = changes;
        confirm_change(&hub, first).await;
        let error = hub.change_membership(vec![second]).await.unwrap_err();
        let expected = "rules version 2, which is not shown for device;";
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn the_rules_rise_once_every_hub_implements_them() {
    let (_root, hub, directory) = start_versioned_hub().await;
    let device = Node::start(&directory, VersionedApplication(2), Default::default()).unwrap();
    confirm_change(&hub, build_promotion(&device)).await;
    confirm_change(&hub, Change::SetRulesVersion(2)).await;
    assert_eq!(hub.read_view(ViewKind::Latest).unwrap().rules_version(), 2);
}

#[tokio::test]
async fn a_node_with_older_rules_refuses_reads_of_the_latest_view() {
    let ((_root, hub, directory), timeout) = (start_versioned_hub().await, Duration::from_secs(60));
    hub.change_membership(vec![Change::SetRulesVersion(2)])
        .await
        .unwrap();

    let device = Node::start(&directory, VersionedApplication(1), Default::default()).unwrap();
    let reader = device.wait_for_view(ViewKind::Confirmed, timeout, |reader| {
        reader.chain().rules_version() == 2
    });
    assert_eq!(reader.await.unwrap().chain().rules_version(), 2);
    assert!(device.read_view(ViewKind::Latest).is_err());
}

#[tokio::test]
async fn a_new_device_gets_a_view_behind_a_relay_that_is_too_old_to_have_one() {
    let ((root, hub, _), timeout) = (start_versioned_hub().await, Duration::from_secs(60));
    confirm_change(&hub, Change::SetRulesVersion(2)).await;
    let start_member = async |name: &str, rules_version, peer: &Node| {
        let directory = create_directory(&root, name);
        let invitation = hub.create_invitation(name, [Role::Writer].into(), 10 * timeout);
        (invitation
            .unwrap()
            .join_database(&directory, create_settings())
            .await)
            .unwrap();
        let options = kumo_node::NodeOptions {
            settings: Settings {
                site: Some("camp".to_owned()),
                peers: vec![format!("camp={}", peer.listen_address())],
                configured_peers_only: Some(true),
                ..create_settings()
            },
            ..Default::default()
        };
        // The stored settings have the hub's address.
        std::fs::write(root.path().join(name).join("kumo.toml"), "").unwrap();
        Node::start(&directory, VersionedApplication(rules_version), options).unwrap()
    };
    let relay = start_member("relay", 1, &hub).await;
    let tablet = start_member("tablet", 2, &relay).await;
    let reader = tablet.wait_for_view(ViewKind::Latest, timeout, |_| true);
    assert_eq!(
        reader
            .await
            .expect("the tablet has no view")
            .rules_version(),
        2
    );
    assert!(relay.read_view(ViewKind::Confirmed).is_err());
    let peers = tablet.get_status().await.unwrap().peers;
    assert!(peers.iter().all(|peer| peer.key == relay.public_key()));
}

#[tokio::test]
async fn an_embedded_hub_answers_a_devices_request_for_the_missing_logs() {
    let (_root, _hub, directory) = start_versioned_hub().await;
    let device = Node::start(&directory, VersionedApplication(2), Default::default()).unwrap();
    let list_logs = async {
        loop {
            match device.list_waivable_logs().await {
                Ok(logs) => break logs,
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let logs = tokio::time::timeout(Duration::from_secs(60), list_logs).await;
    assert!(logs.expect("the hub never answers").is_empty());
}

/// Starts the only hub of `directory`, on the operator's word if its data was restored, and confirms one write.
async fn start_and_write(directory: &DataDirectory, ids: &mut Vec<kumo_log::EntryId>) -> Node {
    let timeout = Duration::from_secs(60);
    let hub = Node::start(directory, VersionedApplication(2), Default::default()).unwrap();
    hub.accept_data_loss().await.unwrap();
    hub.wait_for_view(ViewKind::Latest, timeout, |_| true)
        .await
        .unwrap();
    let written = hub
        .write_operations(vec![b"write".to_vec()], Default::default())
        .await;
    ids.push(written.unwrap().first);
    hub.wait_for_confirmation(ids[ids.len() - 1], timeout)
        .await
        .unwrap();
    hub
}

#[tokio::test]
async fn a_merge_of_two_chains_with_retired_logs_confirms_each_entry_once() {
    let (root, mut hub, _) = start_versioned_hub().await;
    let directory = create_directory(&root, "hub");
    let [data_path, backup_path] = ["hub/data", "backup"].map(|name| root.path().join(name));
    confirm_change(&hub, Change::SetGenerationLogCount(1)).await;
    // Each chain retires this log, and then extends it: the lost one by two entries, and the chosen one by the first.
    let keypair = directory.read_identity().unwrap().keypair;
    let mut log = kumo_log::LogWriter::new(keypair, hub.database(), [1; 16]);
    let batches = [(); 3].map(|()| {
        kumo_log::batch::Batch::encode(vec![kumo_sync::test_support::append_run(
            &mut log,
            &[],
            b"old",
        )])
    });
    let mut ids = Vec::from_iter((0..3).map(|index| kumo_log::EntryId {
        log: log.head().log,
        index,
    }));
    let mut bundle = Vec::new();
    for length in [1, 3, 2] {
        for (batch, id) in batches.iter().zip(&ids).take(length) {
            let input = kumo_node::encode_bundle(hub.database(), batch).await;
            hub.import_bundle(&input[..]).await.unwrap();
            hub.wait_for_confirmation(*id, Duration::from_secs(60))
                .await
                .unwrap();
        }
        for restart_index in 0..4 {
            if (length, restart_index) == (3, 3) {
                hub.export_bundle(None, &mut bundle).await.unwrap();
            }
            hub.shutdown().await.unwrap();
            drop(hub);
            if (length, restart_index) == (1, 3) {
                let mut command = std::process::Command::new("cp");
                assert!(
                    command
                        .arg("-R")
                        .args([&data_path, &backup_path])
                        .status()
                        .unwrap()
                        .success()
                );
            } else if (length, restart_index) == (3, 3) {
                std::fs::remove_dir_all(&data_path).unwrap();
                std::fs::rename(&backup_path, &data_path).unwrap();
            }
            hub = start_and_write(&directory, &mut ids).await;
        }
        let view = hub.read_view(ViewKind::Confirmed).unwrap();
        assert_eq!(
            view.chain()
                .without_retired_logs()
                .get_log_length(&ids[0].log),
            0
        );
    }
    for expected_count in [1 + 4, 0] {
        let summary = hub.merge_lost_chain(&bundle[..]).await.unwrap();
        assert_eq!(
            (summary.merged_count, summary.invalid_count),
            (expected_count, 0)
        );
    }
    let view = hub.read_view(ViewKind::Confirmed).unwrap();
    let history = (0..view.length()).map(|position| view.read_history(position, 1).unwrap()[0].id);
    let confirmed_ids = Vec::from_iter(history);
    for id in ids {
        assert_eq!(
            confirmed_ids.iter().filter(|other| **other == id).count(),
            1,
            "{id}"
        );
    }
}

#[tokio::test]
async fn a_batch_of_a_forgotten_log_does_not_keep_an_import_from_storing_later_checkpoints() {
    let timeout = Duration::from_secs(60);
    let (root, mut hub, _) = start_versioned_hub().await;
    let [hub_directory, directory] = ["hub", "tablet"].map(|name| create_directory(&root, name));
    confirm_change(&hub, Change::SetGenerationLogCount(1)).await;
    let keypair = hub_directory.read_identity().unwrap().keypair;
    let mut log = kumo_log::LogWriter::new(keypair, hub.database(), [1; 16]);
    let run = kumo_sync::test_support::append_run(&mut log, &[], b"old");
    let batch = kumo_log::batch::Batch::encode(vec![run]);
    let old_bundle = kumo_node::encode_bundle(hub.database(), &batch).await;
    hub.import_bundle(&old_bundle[..]).await.unwrap();
    for _ in 0..4 {
        hub.shutdown().await.unwrap();
        drop(hub);
        hub = start_and_write(&hub_directory, &mut Vec::new()).await;
    }
    // The device starts from a snapshot, which omits the retired log.
    while hub.get_status().await.unwrap().snapshot_length == 0 {
        let operations = (0..10_000).map(|_| kumo_node::generate_random_bytes::<16>().to_vec());
        let saved = hub
            .write_operations(operations.collect(), Default::default())
            .await;
        hub.wait_for_confirmation(saved.unwrap().last(), timeout)
            .await
            .unwrap();
    }
    let invitation = hub
        .create_invitation("tablet", [Role::Writer].into(), timeout)
        .unwrap();
    invitation
        .join_database(&directory, create_settings())
        .await
        .unwrap();
    download_first_view(&directory, VersionedApplication(2))
        .await
        .unwrap();
    let saved = hub
        .write_operations(vec![b"new".to_vec()], Default::default())
        .await;
    let new_id = saved.unwrap().first;
    hub.wait_for_confirmation(new_id, timeout).await.unwrap();

    let paths = ["old.kumo", "new.kumo"].map(|name| root.path().join(name));
    let (mut new_bundle, mut backup) = (Vec::new(), Vec::new());
    hub.export_bundle(None, &mut new_bundle).await.unwrap();
    let header = kumo_node::BundleHeader::read(&mut &new_bundle[..]).await;
    let key = hub
        .decrypt_bundle_keys(&header.unwrap())
        .await
        .unwrap()
        .map(|keys| keys.key);
    let bundles = [(paths[0].clone(), None), (paths[1].clone(), key)];
    hub.shutdown().await.unwrap();
    std::fs::write(&paths[0], old_bundle).unwrap();
    std::fs::write(&paths[1], new_bundle).unwrap();
    Node::concatenate_bundles(&bundles, 0, &mut backup)
        .await
        .unwrap();
    let device = Node::start(&directory, VersionedApplication(2), Default::default()).unwrap();
    let error = device.import_bundle(&backup[..]).await.unwrap_err();
    assert!(error.to_string().contains("only a hub knows"), "{error}");
    let has_new_entry =
        |view: &kumo_view::ViewReader| view.get_log_length(&new_id.log) > new_id.index;
    let view = device
        .wait_for_view(ViewKind::Confirmed, timeout, has_new_entry)
        .await;
    assert!(has_new_entry(&view.unwrap()));
}
