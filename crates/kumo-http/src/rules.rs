//! The version of the ledger's rules.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use kumo_chain::{Change, Member, Membership, Role, Roles};
use kumo_ledger::Ledger;
use kumo_node::Node;
use kumo_view::{Application, ViewKind};
use serde::{Deserialize, Serialize};

use super::error::{ApiError, ApiResult};
use super::members::apply_changes;
use super::operations::Receipt;
use super::read::WithLengths;
use super::request::Parameters;
use super::state::ApiState;

/// What a device sends to its hub. The answer is a JSON list of [`MemberRelease`].
pub const RELEASES_QUERY: &str = r#""Releases1""#;
const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// The time in which a hub that has just started reports its release to the others.
const REPORT_DELAY: Duration = Duration::from_secs(3);
/// How often an admin's node checks whether it can raise the version. The first check follows one interval.
const UPGRADE_CHECK_INTERVAL: Duration = Duration::from_secs(300);
const MAX_NAMED_MEMBERS: usize = 10;

#[derive(Clone, Default, Serialize, Deserialize)]
struct MemberRelease {
    name: String,
    is_hub: bool,
    /// The version of its program at the last contact.
    release: Option<String>,
    /// The newest rules version that it reported then. Earlier releases neither report nor list one.
    newest_rules_version: Option<u32>,
}

impl MemberRelease {
    fn is_too_old(&self) -> bool {
        self.newest_rules_version < Some(Ledger.default_rules_version())
    }
}

/// Returns the names and releases of the first [`MAX_NAMED_MEMBERS`] of `members`.
fn format_members(members: &[MemberRelease]) -> String {
    let mut texts = Vec::from_iter(members.iter().take(MAX_NAMED_MEMBERS).map(|member| {
        let release = match member.release.as_deref() {
            Some(env!("CARGO_PKG_VERSION")) => {
                concat!("an earlier build of ", env!("CARGO_PKG_VERSION"))
            }
            release => release.unwrap_or("unknown release"),
        };
        format!("{:?} ({release})", member.name)
    }));
    if members.len() > texts.len() {
        texts.push(format!("and {} more", members.len() - texts.len()));
    }
    texts.join(", ")
}

/// Raises the database's rules to the newest version that this node implements.
///
/// It needs an admin's node, a reachable majority of confirmers and this release on every hub and admin, and
/// cannot be undone. A device with an older release then stops applying entries and refuses writes until it is upgraded.
#[utoipa::path(post, path = "/v1/rules/upgrade",
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 8,000.")),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn upgrade_rules(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let reader = parameters.read.open_view(&state).await?;
    let membership = reader.chain().membership();
    if can_raise_version(&state.node, reader.chain())
        && check_releases(&state.node, membership).await.is_err()
    {
        tokio::time::sleep(REPORT_DELAY).await;
        check_releases(&state.node, membership).await?;
    }
    let change = Change::SetRulesVersion(Ledger.default_rules_version());
    apply_changes(&state, vec![change], &parameters.read).await
}

/// Raises the version once every member has reported that it supports it, if `node` is an admin.
pub async fn upgrade_rules_when_supported(node: Node) {
    loop {
        tokio::time::sleep(UPGRADE_CHECK_INTERVAL).await;
        if node
            .read_view(ViewKind::Confirmed)
            .is_ok_and(|reader| can_raise_version(&node, reader.chain()))
            && let Ok(Some(members)) = fetch_releases(&node).await
            && !members.iter().any(MemberRelease::is_too_old)
        {
            let rules_version = Ledger.default_rules_version();
            match node
                .change_membership(vec![Change::SetRulesVersion(rules_version)])
                .await
            {
                Ok(_) => tracing::info!(
                    rules_version,
                    "every member supports rules_version; raising the database to it"
                ),
                Err(error) => tracing::warn!(
                    rules_version,
                    "cannot raise the database to rules_version yet: {error}"
                ),
            }
        }
    }
}

fn can_raise_version(node: &Node, chain: &kumo_chain::ChainState) -> bool {
    chain.rules_version() < Ledger.default_rules_version()
        && chain
            .membership()
            .get_roles(&node.public_key())
            .contains(Role::Admin)
}

/// A hub that is too old for the rules would keep voting, and derive other effects from membership changes. An admin
/// that is too old would keep its view from before the raise, and accept invitations that are revoked or used later.
async fn check_releases(node: &Node, membership: &Membership) -> ApiResult<()> {
    // The change itself asks every hub for its rules version, so only the other admins need this list.
    let mut members = fetch_releases(node).await?.unwrap_or_default();
    let is_other_admin = |member: &&Member| {
        member.roles.contains(Role::Admin)
            && !member.roles.contains(Role::Confirmer)
            && member.key != node.public_key()
    };
    let admins = (membership.members().filter(is_other_admin)).map(|admin| {
        let known = members.iter().find(|member| member.name == admin.name);
        known.cloned().unwrap_or_else(|| MemberRelease {
            name: admin.name.clone(),
            ..MemberRelease::default()
        })
    });
    let admins = Vec::from_iter(admins.filter(MemberRelease::is_too_old));
    members.retain(|member| member.is_hub && member.is_too_old());
    let (code, remedy, members) = match (members.is_empty(), admins.is_empty()) {
        (true, true) => return Ok(()),
        (false, _) => ("old_hub", "hub; upgrade and connect, or remove", members),
        (true, false) => (
            "old_admin",
            "admin's node, as reported by a hub; upgrade and connect, or take the admin role from",
            admins,
        ),
    };
    let message = format!(
        "rules version {} needs this release on every {remedy}: {}",
        Ledger.default_rules_version(),
        format_members(&members)
    );
    Err(ApiError::new(StatusCode::CONFLICT, code, message))
}

/// Only a hub knows the whole fleet, so a device asks one. Behind a relay of release 0.1.0, there is no answer.
async fn fetch_releases(node: &Node) -> ApiResult<Option<Vec<MemberRelease>>> {
    if node.get_status().await?.roles.contains(Role::Confirmer) {
        return list_releases(node).await.map(Some);
    }
    let answer = node.query_hub(RELEASES_QUERY.into(), QUERY_TIMEOUT).await?;
    answer
        .map(|answer| serde_json::from_slice(&answer).map_err(ApiError::internal))
        .transpose()
}

async fn list_releases(node: &Node) -> ApiResult<Vec<MemberRelease>> {
    Ok(Vec::from_iter(node.list_fleet().await?.into_iter().map(
        |state| MemberRelease {
            name: state.member.name,
            is_hub: state.member.roles.contains(Role::Confirmer),
            release: state.profile.version,
            newest_rules_version: state.newest_rules_version,
        },
    )))
}

/// Answers [`RELEASES_QUERY`] on a hub.
pub async fn answer_releases_query(node: &Node) -> Option<Bytes> {
    serde_json::to_vec(&list_releases(node).await.ok()?)
        .ok()
        .map(Bytes::from)
}

/// Asks for the upgrade if `version` is below the newest one. A hub, by its `roles`, names the members that block it.
pub async fn describe_old_rules(
    node: &Node,
    version: u32,
    roles: Roles,
) -> ApiResult<Option<String>> {
    let newest_version = Ledger.default_rules_version();
    if version >= newest_version {
        return Ok(None);
    }
    let condition = if roles.contains(Role::Confirmer) {
        let mut members = list_releases(node).await?;
        members.retain(MemberRelease::is_too_old);
        members.sort_by_key(|member| !member.is_hub);
        match members.is_empty() {
            true => "within 5 minutes of running".to_owned(),
            false => format!(
                "once these members are upgraded or removed: {}",
                format_members(&members)
            ),
        }
    } else {
        "once the members that `kumo status` on a hub names are upgraded".to_owned()
    };
    Ok(Some(format!(
        "the database uses rules version {version}, with which a merge can give wrong stock; an admin's node \
         raises it to {newest_version} {condition}; `kumo rules upgrade` waits only for the hubs and admins"
    )))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Command;

    use kumo_node::{DataDirectory, NodeOptions};

    use super::*;
    use crate::serve_api;

    const TIMEOUT: Duration = Duration::from_secs(90);

    /// Starts a copy in `root` of the node `name` of a database with rules version 1.
    fn start_fixture(root: &Path, name: &str, peers: Vec<String>) -> (Node, DataDirectory) {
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
        (Node::start(&directory, Ledger, options).unwrap(), directory)
    }

    /// Runs `future` on a runtime whose clock skips to the next timer. The nodes keep the real clock.
    async fn run_with_paused_clock(future: impl Future<Output = ()> + Send + 'static) {
        let task = tokio::task::spawn_blocking(|| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().start_paused(true).build().unwrap();
            runtime.block_on(future);
        });
        task.await.unwrap();
    }

    #[test]
    fn only_an_explicit_report_of_the_newest_version_allows_the_upgrade() {
        let newest_version = Ledger.default_rules_version();
        for (version, expected) in [
            (None, true),
            (Some(newest_version - 1), true),
            (Some(newest_version), false),
        ] {
            let member = MemberRelease {
                name: "member".to_owned(),
                is_hub: false,
                release: Some(env!("CARGO_PKG_VERSION").to_owned()),
                newest_rules_version: version,
            };
            assert_eq!(member.is_too_old(), expected);
        }
    }

    #[tokio::test]
    async fn a_server_raises_the_rules_only_once_every_member_reports_a_new_release() {
        let root = tempfile::tempdir().unwrap();
        let (hub, directory) = start_fixture(root.path(), "hub", Vec::new());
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

        // The loop has the only timer, so the clock advances only between complete checks.
        let mut checks = Box::pin(upgrade_rules_when_supported(hub.clone()));
        run_with_paused_clock(async move {
            let started_at = tokio::time::Instant::now();
            std::future::poll_fn(|context| {
                match started_at.elapsed() < 3 * UPGRADE_CHECK_INTERVAL {
                    true => checks.as_mut().poll(context),
                    false => std::task::Poll::Ready(()),
                }
            })
            .await;
        })
        .await;
        assert_eq!(
            read_settled_version().await,
            1,
            "the tablet has reported no new release"
        );

        let notice = describe_old_rules(&hub, 1, [Role::Confirmer].into()).await;
        assert!(notice.is_ok_and(|text| text.unwrap().contains(r#"removed: "tablet""#)));

        let peers = vec![hub.listen_address().to_string()];
        let (tablet, _) = start_fixture(root.path(), "tablet", peers);
        let observer = tablet.clone();
        let upgrade = tokio::spawn(async move {
            let view = observer.wait_for_view(ViewKind::Confirmed, TIMEOUT, |reader| {
                reader.chain().rules_version() == Ledger.default_rules_version()
            });
            let rules_version = view.await.unwrap().chain().rules_version();
            assert_eq!(
                rules_version,
                Ledger.default_rules_version(),
                "the rules version was not raised"
            );
        });
        let node = hub.clone();
        run_with_paused_clock(async move {
            tokio::spawn(serve_api(&node, &directory).unwrap().1);
            upgrade.await.unwrap();
        })
        .await;
        for node in [tablet, hub] {
            node.shutdown().await.unwrap();
        }
    }
}
