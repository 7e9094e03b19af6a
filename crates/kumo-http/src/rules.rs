//! The version of the ledger's rules.

use axum::extract::State;
use kumo_chain::Change;
use kumo_ledger::Ledger;
use kumo_node::Node;
use kumo_view::Application;

use super::error::ApiResult;
use super::members::apply_changes;
use super::operations::Receipt;
use super::read::WithLengths;
use super::request::Parameters;
use super::state::ApiState;

/// Raises the database's rules to the newest version that this node implements.
///
/// It needs an admin's node, a reachable majority of confirmers and this release on every hub, and
/// cannot be undone. A device with an older release then stops applying entries and refuses writes until it is upgraded.
#[utoipa::path(post, path = "/v1/rules/upgrade",
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 8,000.")),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn upgrade_rules(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let change = Change::SetRulesVersion(Ledger.default_rules_version());
    apply_changes(&state, vec![change], &parameters.read).await
}

/// Asks for the upgrade if `version` is below the newest one.
pub async fn describe_old_rules(node: &Node, version: u32) -> ApiResult<Option<String>> {
    Ok(node.describe_rules_upgrade(version).await?.map(|upgrade| format!("the database uses rules version {version}, with which a merge can give wrong stock; {upgrade}; `kumo rules upgrade` waits only for the hubs")))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Command;
    use std::time::Duration;

    use kumo_node::{DataDirectory, NodeOptions};
    use kumo_view::ViewKind;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(90);

    /// Starts a copy in `root` of the node `name` of a database with rules version 1.
    fn start_fixture(root: &Path, name: &str, peers: Vec<String>) -> Node {
        let source =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../kumo-cli/tests/fixtures/rules-1");
        for command in [
            Command::new("cp").arg("-a").arg(source.join(name)),
            Command::new("chmod").args(["-R", "go="]),
        ] {
            assert!(command.arg(root).status().unwrap().success());
        }
        let directory =
            DataDirectory::new(root.join(name)).with_runtime_directory(root.join("runtime"));
        let mut options = NodeOptions::default();
        options.settings.listen = "127.0.0.1:0".parse().ok();
        options.settings.api = options.settings.listen;
        options.settings.configured_peers_only = Some(true);
        options.settings.peers = peers;
        Node::start(&directory, Ledger, options).unwrap()
    }

    #[tokio::test]
    async fn an_embedded_node_raises_the_rules_only_once_every_member_reports_a_new_release() {
        let root = tempfile::tempdir().unwrap();
        let hub = start_fixture(root.path(), "hub", Vec::new());
        hub.wait_for_view(ViewKind::Confirmed, TIMEOUT, |_| true)
            .await
            .unwrap();
        hub.trust_disk().await.unwrap();
        let read_settled_version = async || {
            let put =
                kumo_ledger::parse_operation(br#"{"type": "kv.put", "key": "k", "value": "v"}"#);
            let entries = hub
                .write_operations(vec![put.unwrap()], Default::default())
                .await
                .unwrap();
            hub.wait_for_confirmation(entries.last(), TIMEOUT)
                .await
                .unwrap();
            hub.read_view(ViewKind::Latest)
                .unwrap()
                .chain()
                .rules_version()
        };
        assert_eq!(read_settled_version().await, 1);

        assert_eq!(hub.upgrade_rules_if_supported().await.unwrap(), None);
        assert_eq!(
            read_settled_version().await,
            1,
            "the tablet has reported no new release"
        );

        let notice = describe_old_rules(&hub, 1).await;
        assert!(notice.is_ok_and(|text| text.unwrap().contains(r#"removed: "tablet""#)));

        let peers = vec![hub.listen_address().to_string()];
        let tablet = start_fixture(root.path(), "tablet", peers);
        // Only this runtime's timers skip ahead. The replicas keep the real clock.
        let deadline = std::time::Instant::now() + TIMEOUT;
        while read_settled_version().await < Ledger.default_rules_version() {
            assert!(
                std::time::Instant::now() < deadline,
                "the rules version was not raised"
            );
            tokio::time::sleep(Duration::from_secs(3)).await;
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(300)).await;
            tokio::time::resume();
        }
        for node in [tablet, hub] {
            node.shutdown().await.unwrap();
        }
    }
}
