//! Raising the version of the application's rules.

use std::time::Duration;

use kumo_chain::{Change, Role};
use kumo_log::EntryId;
use kumo_replica::{Destination, OldMembersRequest, RequestError, format_names};
use kumo_view::ViewKind;

use crate::{Node, NodeError, node::WeakNode};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// How often an admin's node checks whether it can raise the version. The first check follows one interval.
const CHECK_INTERVAL: Duration = Duration::from_secs(300);

impl Node {
    fn get_target_rules_version(&self) -> u32 {
        self.shared().view.application().default_rules_version()
    }

    /// Raises the database's rules to the application's `default_rules_version`. That cannot be undone.
    ///
    /// It needs an admin's node, and an answer of every hub that it implements the version. A device that does not
    /// stops applying entries and refuses writes until it is upgraded.
    pub async fn upgrade_rules(&self) -> Result<EntryId, NodeError> {
        let change = Change::SetRulesVersion(self.get_target_rules_version());
        self.change_membership(vec![change]).await
    }

    /// Calls [`upgrade_rules`](Self::upgrade_rules) if this node is an admin, and every member has reported that it
    /// implements the version. A running node does this every 5 minutes.
    pub async fn upgrade_rules_if_supported(&self) -> Result<Option<EntryId>, NodeError> {
        let chain = self.read_view(ViewKind::Confirmed)?.chain().clone();
        let is_due = chain.rules_version() < self.get_target_rules_version()
            && chain
                .membership()
                .get_roles(&self.public_key())
                .contains(Role::Admin)
            && self.list_old_members().await?.is_empty();
        match is_due {
            true => self.upgrade_rules().await.map(Some),
            false => Ok(None),
        }
    }

    /// The members that the raise waits for, hubs first. Only a hub knows the whole fleet, so a device asks one.
    async fn list_old_members(&self) -> Result<Vec<String>, NodeError> {
        let request = OldMembersRequest(self.get_target_rules_version());
        Ok((self.call_hub(&request, REQUEST_TIMEOUT).await?).ok_or(RequestError::NoQuorum)?)
    }

    /// Says when the rules will be raised, if `rules_version` is below the application's default. A hub names the
    /// members that it waits for.
    pub async fn describe_rules_upgrade(
        &self,
        rules_version: u32,
    ) -> Result<Option<String>, NodeError> {
        let target_version = self.get_target_rules_version();
        if rules_version >= target_version {
            return Ok(None);
        }
        let is_hub = (self.read_view(ViewKind::Confirmed)).is_ok_and(|reader| {
            reader
                .chain()
                .confirmers()
                .find_index(&self.public_key())
                .is_some()
        });
        let request = OldMembersRequest(target_version);
        let names = match is_hub {
            true => {
                self.call_member(
                    Destination::Member(self.public_key()),
                    &request,
                    REQUEST_TIMEOUT,
                )
                .await?
            }
            false => None,
        };
        let condition = match names.as_deref() {
            Some([]) => "within 5 minutes of running".to_owned(),
            Some(names) => format!(
                "once these members are upgraded or removed: {}",
                format_names(names)
            ),
            None => "once the members that `kumo status` on a hub names are upgraded".to_owned(),
        };
        Ok(Some(format!(
            "an admin's node raises it to {target_version} {condition}"
        )))
    }
}

/// Runs until the node stops.
pub(crate) async fn upgrade_rules_when_supported(node: WeakNode) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(node) = node.upgrade().filter(|node| !node.shared().is_stopped()) else {
            return;
        };
        match node.upgrade_rules_if_supported().await {
            Ok(Some(_)) => {
                tracing::info!("every member implements newer rules; raising rules_version")
            }
            Ok(None) => {}
            Err(error) => tracing::debug!("cannot raise rules_version yet: {error}"),
        }
    }
}
