//! Counts the bytes of a site's uplink, and keeps its view within its budget. `kumo_sync::budget` has the decisions.

mod hub;
mod site;
mod status;

use std::{collections::BTreeMap, time::Duration};

use kumo_sync::{
    budget::{BudgetMessage, Demand, SiteState, UplinkRequest},
    replication::{Access, Peers, Subscriptions, TopicMessage},
    topology::{LinkId, LinkKind},
};

use kumo_view::{ViewHandle, ViewKind};

pub(crate) use self::{hub::HubBudgets, site::SiteBudget};
use crate::context::Context;
pub use {site::ViewDemandRequest, status::UplinkStatus};

/// The last messages that each link has delivered. They take effect once its peer is known as a member.
#[derive(Default)]
pub(crate) struct BudgetInbox {
    requests: BTreeMap<LinkId, UplinkRequest>,
    /// Those that have yet to be merged, with their times of arrival.
    states: BTreeMap<LinkId, (SiteState, Duration)>,
}

impl BudgetInbox {
    /// The highest demand of the members that reach the hubs through this node.
    fn get_demand(&self, peers: &Peers) -> Demand {
        let requests = (self.requests.iter())
            .filter(|(link, _)| is_member(peers, **link) && !peers.is_upward(**link));
        (requests.map(|(_, request)| request.demand).max()).unwrap_or_default()
    }
}

/// Both roles of a node, of which it has one at a time.
#[derive(Default)]
pub(crate) struct Budgets {
    inbox: BudgetInbox,
    pub site: SiteBudget,
    pub hub: HubBudgets,
}

impl Budgets {
    pub fn handle_message(&mut self, context: &Context, link: LinkId, message: BudgetMessage) {
        let now = context.env.now();
        match message {
            BudgetMessage::Request(request) => {
                self.hub.handle_allowance(link, request.allowance);
                self.inbox.requests.insert(link, request);
            }
            BudgetMessage::Site(state) => drop(self.inbox.states.insert(link, (state, now))),
            BudgetMessage::Grant(grant) => self.site.handle_grant(now, link, grant),
            BudgetMessage::Reports(reports) => self.hub.handle_reports(context, link, reports),
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.inbox.requests.remove(&link);
        self.inbox.states.remove(&link);
        self.site.remove_link(link);
        self.hub.remove_link(link);
    }

    /// `own_demand` is what this node needs besides its clients, and `estimate_step` gives the end and the bytes of the
    /// newest step for a link's peer.
    pub fn advance(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        own_demand: Demand,
        estimate_step: impl Fn(LinkId, u64) -> Option<(u64, u64)>,
    ) {
        if context.storage.is_confirmer(&context.env.key()) {
            self.site.clear_limits(&mut context.peers);
            (self.hub).advance(context, &self.inbox, subscriptions, estimate_step);
        } else {
            self.hub.clear_limits(&mut context.peers);
            self.site.advance(context, &mut self.inbox, own_demand);
        }
    }
}

/// Whether a bulletin makes `view` refuse writes until it is current.
pub(crate) fn has_blocking_rows(view: &ViewHandle) -> bool {
    (view.read(ViewKind::Latest)).is_some_and(|reader| {
        reader
            .application()
            .needs_current_view(&reader.urgent_rows())
    })
}

fn is_member(peers: &Peers, link: LinkId) -> bool {
    (peers.get(link)).is_some_and(|peer| peer.access == Access::Member)
}

fn list_member_links(peers: &Peers) -> Vec<(LinkId, LinkKind)> {
    let members = peers
        .iter()
        .filter(|(_, peer)| peer.access == Access::Member);
    members.map(|(link, peer)| (link, peer.kind)).collect()
}

fn send_message(peers: &mut Peers, link: LinkId, message: BudgetMessage) {
    peers.send(link, &message.to_message());
}
