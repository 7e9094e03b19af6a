//! The round trips that precede a membership change, and their routing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kumo_log::{DatabaseId, Domain, Keypair, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use super::{Access, Message, Peers};
use crate::topology::LinkId;

/// The number of probes whose reverse path is remembered.
const MAX_REMEMBERED_PROBES: usize = 1024;
/// A link may deliver this many probes of candidates per [`FLOOD_WINDOW`]. Those travel everywhere, so more
/// than the nodes remember would circulate and multiply.
const MAX_FLOODED_PROBES: usize = 256;
const FLOOD_WINDOW: Duration = Duration::from_secs(5);

/// A request for a fresh, signed answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// Random, and new for each probe.
    pub nonce: [u8; 16],
    /// The member that must show that it may be a confirmer, or `None` to ask the nearest
    /// confirmer for a round trip through a majority.
    pub candidate: Option<PublicKey>,
    /// What that node must check.
    pub condition: ProbeCondition,
}

/// What the node that answers a [`Probe`] checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeCondition {
    /// Its plan permits this many confirmers.
    ConfirmerCount(u64),
    /// It durably stores this many checkpoints.
    StoredCheckpointCount(u64),
    /// It implements this rules version.
    RulesVersion(u32),
}

/// What a [`ProbeReply`] states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeAnswer {
    /// The signer satisfies the condition.
    Satisfied,
    /// It does not, and waiting will not change that.
    Refused,
    /// The candidate is no member, and is connected to the signer.
    CandidateConnected,
}

/// The answer to a [`Probe`]. A node that may satisfy the condition later sends none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    /// The request.
    pub probe: Probe,
    /// The result.
    pub answer: ProbeAnswer,
    /// Who answers.
    pub signer: PublicKey,
    /// The signature of `probe` and `answer`.
    pub signature: Signature,
}

impl ProbeReply {
    /// Signs `answer` to `probe`.
    pub fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        probe: Probe,
        answer: ProbeAnswer,
    ) -> Self {
        Self {
            probe,
            answer,
            signer: keypair.public_key(),
            signature: keypair.sign(Domain::Probe, database, &codec::encode(&(probe, answer))),
        }
    }

    /// Whether the signature is `signer`'s.
    #[must_use]
    pub fn verify(&self, database: &DatabaseId) -> bool {
        let message = codec::encode(&(self.probe, self.answer));
        (self.signer).verify(Domain::Probe, database, &message, &self.signature)
    }
}

/// Forwards each probe once, and its replies to where it came from.
#[derive(Debug, Default)]
pub struct ProbeRouter {
    /// Each recent probe, and the link that it arrived on, or `None` if this node sent it.
    origins: VecDeque<(Probe, Option<LinkId>)>,
    /// The new probes of candidates from each link in the window that ends at `window_end`.
    flooded_counts: BTreeMap<LinkId, usize>,
    window_end: Duration,
}

impl ProbeRouter {
    /// Forwards a probe from `origin`, or from this node. Returns whether it is new here.
    ///
    /// A probe of the confirmers travels towards them. A probe of a candidate travels everywhere.
    pub fn forward(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        origin: Option<LinkId>,
        probe: Probe,
    ) -> bool {
        let flooding_link = origin.filter(|_| probe.candidate.is_some());
        if self.find_origin(&probe).is_some()
            || flooding_link.is_some_and(|link| !self.admit_flooded_probe(now, link))
        {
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

    fn admit_flooded_probe(&mut self, now: Duration, link: LinkId) -> bool {
        if now >= self.window_end {
            self.flooded_counts.clear();
            self.window_end = now + FLOOD_WINDOW;
        }
        let count = self.flooded_counts.entry(link).or_default();
        *count += 1;
        *count <= MAX_FLOODED_PROBES
    }

    fn find_origin(&self, probe: &Probe) -> Option<Option<LinkId>> {
        self.origins
            .iter()
            .rfind(|(known, _)| known == probe)
            .map(|(_, origin)| *origin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_link_floods_a_limited_number_of_probes_per_window() {
        let mut router = ProbeRouter::default();
        let mut count_admitted = |now, link| {
            let attempts = 0..2 * MAX_FLOODED_PROBES;
            attempts
                .filter(|_| router.admit_flooded_probe(now, LinkId(link)))
                .count()
        };
        assert_eq!(count_admitted(Duration::ZERO, 1), MAX_FLOODED_PROBES);
        assert_eq!(count_admitted(FLOOD_WINDOW / 2, 1), 0);
        assert_eq!(count_admitted(FLOOD_WINDOW / 2, 2), MAX_FLOODED_PROBES);
        assert_eq!(count_admitted(FLOOD_WINDOW, 1), MAX_FLOODED_PROBES);
    }
}
