//! A failed write says whether it may have been saved.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use kumo_ledger::{Ledger, parse_operation};
use kumo_node::log::Hash;
use kumo_node::view::ViewKind;
use kumo_node::{
    DataDirectory, Idempotency, Identity, Node, NodeError, NodeOptions, SavedEntries, Settings,
    WriteOptions,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const PUT: &str = r#"{"type": "kv.put", "key": "colour", "value": "red"}"#;
const ISSUE: &str = r#"{"type": "stock.issue", "site": "north", "item": "rice", "quantity": 1}"#;

async fn start_node(directory: &DataDirectory) -> Node {
    let node = Node::start(directory, Ledger, NodeOptions::default()).unwrap();
    node.wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
        .await
        .unwrap();
    node
}

async fn write_operation(node: &Node, key: &str, json: &str) -> Result<SavedEntries, NodeError> {
    let key = Hash::compute("test key", &[key.as_bytes()]);
    let options = WriteOptions {
        idempotency: Some(Idempotency { key, body: key }),
        ..WriteOptions::default()
    };
    node.write_operations(vec![parse_operation(json.as_bytes()).unwrap()], options)
        .await
}

async fn check_queries_during_shutdown(directory: &DataDirectory) {
    let node = start_node(directory).await;
    let mut queries = Vec::from_iter((0..10_000).map(|_| Box::pin(node.ping_hub(TIMEOUT))));
    let mut context = Context::from_waker(Waker::noop());
    queries.retain_mut(|query| query.as_mut().poll(&mut context).is_pending());
    node.shutdown().await.unwrap();
    for query in queries {
        let result = query.await;
        assert!(
            matches!(result, Ok(_) | Err(NodeError::Stopped)),
            "{result:?}"
        );
    }
}

async fn check_writes_during_shutdown(directory: &DataDirectory) {
    let node = start_node(directory).await;
    let rejection = write_operation(&node, "rejected", ISSUE).await.unwrap_err();
    assert!(!rejection.is_possibly_saved(), "{rejection}");

    let mut concurrent_write = pin!(write_operation(&node, "concurrent", PUT));
    let first_poll = concurrent_write
        .as_mut()
        .poll(&mut Context::from_waker(Waker::noop()));
    node.shutdown().await.unwrap();
    if first_poll.is_pending()
        && let Err(error) = concurrent_write.await
    {
        assert!(error.is_possibly_saved(), "{error}");
    }
    let error = write_operation(&node, "late", PUT).await.unwrap_err();
    assert!(matches!(error, NodeError::Stopped), "{error}");

    let node = start_node(directory).await;
    write_operation(&node, "concurrent", PUT).await.unwrap();
    assert!(!write_operation(&node, "late", PUT).await.unwrap().is_retry);
    assert_eq!(node.read_view(ViewKind::Latest).unwrap().length(), 2);
    node.shutdown().await.unwrap();
}

/// Makes `fdatasync` fail in the whole process, irreversibly.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
async fn check_write_with_failed_sync(directory: &DataDirectory) {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};

    let node = start_node(directory).await;
    let filter = SeccompFilter::new(
        [(libc::SYS_fdatasync, Vec::new())].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EIO as u32),
        TargetArch::x86_64,
    );
    seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    // The retry must not claim that the first attempt saved nothing.
    for _ in 0..2 {
        let error = write_operation(&node, "unsynced", PUT).await.unwrap_err();
        assert!(error.is_possibly_saved(), "{error}");
    }
}

#[tokio::test]
async fn only_an_interrupted_write_is_possibly_saved() {
    let root = tempfile::tempdir().unwrap();
    let directory =
        DataDirectory::new(root.path().join("node")).with_runtime_directory(root.path());
    let settings = Settings {
        listen: Some("127.0.0.1:0".parse().unwrap()),
        discovery: Some(false),
        ..Settings::default()
    };
    let identity = Identity::generate_founder("hub", &Ledger).unwrap();
    directory.initialize(&identity, &settings).unwrap();

    check_queries_during_shutdown(&directory).await;
    check_writes_during_shutdown(&directory).await;
    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    check_write_with_failed_sync(&directory).await;
}
