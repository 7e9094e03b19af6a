//! Which members have received an urgent row, such as a recall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kumo_chain::Role;
use kumo_replica::{Destination, MemberSitesRequest, RecipientsRequest, compute_key_prefix};
use kumo_view::ViewKind;
use tokio::task::JoinSet;

use crate::{Node, NodeError};

/// How far an [urgent row](kumo_view::Application::list_urgent_rows) has spread.
#[derive(Clone, Debug, Default)]
pub struct RowDelivery {
    /// Whether a hub has the row in its confirmed view.
    pub is_confirmed: bool,
    /// The hubs that have not answered, or lack the row. Members that only they know of count as lacking it.
    pub unanswered_hubs: Vec<String>,
    /// Each member with the writer role, by name.
    pub writers: Vec<Recipient>,
}

/// A member that needs an urgent row.
#[derive(Clone, Debug)]
pub struct Recipient {
    /// Its name.
    pub name: String,
    /// Its site at its last contact with a hub.
    pub site: Option<String>,
    /// The age of that contact, which is 0 while it lasts.
    pub seconds_since_contact: Option<u64>,
    /// Whether it has reported the row, in its view or in a bulletin.
    pub has_row: bool,
}

impl Node {
    /// Asks every hub which members have the urgent row `key`, and waits up to `timeout` for the answers.
    pub async fn fetch_row_delivery(
        &self,
        key: Vec<u8>,
        timeout: Duration,
    ) -> Result<RowDelivery, NodeError> {
        let reader = self.read_view(ViewKind::Latest)?;
        let (request, mut calls) = (RecipientsRequest(key.into()), JoinSet::new());
        for &hub in &reader.chain().confirmers().keys {
            let (node, request) = (self.clone(), request.clone());
            calls.spawn(async move {
                let response = node.call_member(Destination::Member(hub), &request, timeout);
                (hub, response.await)
            });
        }
        let sites = self.call_hub(&MemberSitesRequest, timeout).await?;
        let contacts = BTreeMap::from_iter(sites.iter().flatten().flat_map(|(site, members)| {
            (members.iter()).map(move |(prefix, seconds)| (*prefix, (site, *seconds)))
        }));
        let membership = reader.chain().membership();
        let (mut delivery, mut recipients) = (RowDelivery::default(), BTreeSet::new());
        for (hub, response) in calls.join_all().await {
            match response? {
                Some(prefixes) => recipients.extend(prefixes),
                None => (delivery.unanswered_hubs)
                    .extend(membership.get_member(&hub).map(|hub| hub.name.clone())),
            }
        }
        delivery.unanswered_hubs.sort();
        delivery.is_confirmed = !recipients.is_empty();
        for member in (membership.members()).filter(|member| member.roles.contains(Role::Writer)) {
            let prefix = compute_key_prefix(&member.key);
            let contact = contacts.get(&prefix);
            delivery.writers.push(Recipient {
                name: member.name.clone(),
                site: contact.and_then(|(site, _)| (*site).clone()),
                seconds_since_contact: contact.and_then(|(_, seconds)| *seconds),
                has_row: recipients.contains(&prefix),
            });
        }
        Ok(delivery)
    }
}
