//! Routing of probes, and of their replies along the reverse path.

use std::collections::VecDeque;

use super::{Access, Message, Peers, Probe, ProbeReply};
use crate::topology::LinkId;

/// The number of probes whose reverse path is remembered.
const MAX_REMEMBERED_PROBES: usize = 1024;

/// Forwards each probe once, and its replies to where it came from.
#[derive(Debug, Default)]
pub struct ProbeRouter {
    /// Each recent probe, and the link that it arrived on, or `None` if this node sent it.
    origins: VecDeque<(Probe, Option<LinkId>)>,
}

impl ProbeRouter {
    /// Forwards a probe from `origin`, or from this node. Returns whether it is new here.
    ///
    /// A probe of the confirmers travels towards them. A probe of a candidate travels everywhere.
    pub fn forward(&mut self, peers: &mut Peers, origin: Option<LinkId>, probe: Probe) -> bool {
        if self.find_origin(&probe).is_some() {
            return false;
        }
        if self.origins.len() == MAX_REMEMBERED_PROBES {
            self.origins.pop_front();
        }
        self.origins.push_back((probe, origin));
        let targets = peers.iter().filter(|(link, peer)| {
            Some(*link) != origin
                && peer.access == Access::Member
                && (peers.is_upward(*link) || probe.candidate.is_some())
        });
        for link in targets.map(|(link, _)| link).collect::<Vec<_>>() {
            peers.send(link, &Message::Probe(probe));
        }
        true
    }

    /// Passes `reply` towards the probe's sender. Returns whether that is this node.
    pub fn return_reply(&self, peers: &mut Peers, reply: ProbeReply) -> bool {
        match self.find_origin(&reply.probe) {
            Some(Some(link)) => peers.send(link, &Message::ProbeReply(reply)),
            Some(None) => return true,
            None => {}
        }
        false
    }

    fn find_origin(&self, probe: &Probe) -> Option<Option<LinkId>> {
        self.origins
            .iter()
            .rfind(|(known, _)| known == probe)
            .map(|(_, origin)| *origin)
    }
}
