//! Carries a member's query to the nearest confirmer, and the signed answer back. Both are opaque bytes.
//!
//! The exceptions are [`Request::PING_QUERY`] and branch queries, which the replica answers without waiting for others.

use std::collections::VecDeque;

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_log::{ForkProof, codec};
use kumo_sync::{
    replication::{Access, Message, Peers, Query, QueryAnswer},
    topology::LinkId,
};
use rand::RngExt;

use crate::{Reply, Request, RequestId, context::environment::Environment};

/// One more query makes the oldest one that is not running fail.
const MAX_OPEN_QUERIES: usize = 32;
/// The same for pings, which are counted apart so that they pass a busy node.
const MAX_OPEN_PINGS: usize = 4096;
const MAX_QUERY_BYTES: usize = 16 << 10;
const MAX_PATH_LENGTH: usize = 4;
/// Starts a branch query, and is followed by a `ForkProof`. The answer says whether its branch is confirmed.
pub(crate) const BRANCH_QUERY_PREFIX: &[u8] = b"Branch1";

impl Request {
    /// The body of a [`Request::QueryHub`] that a confirmer answers at once, with its checkpoint count as 8
    /// little-endian bytes.
    pub const PING_QUERY: &str = "\"Ping1\"";
}

#[derive(Clone, Copy, PartialEq)]
enum Requester {
    Client(RequestId),
    Peer(LinkId),
    /// This replica, for a branch query.
    Replica,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Forwarded(LinkId),
    Queued,
    Running,
}

struct OpenQuery {
    query: Query,
    requester: Requester,
    stage: Stage,
}

/// The queries that this node has sent, forwarded or has to answer.
#[derive(Default)]
pub(crate) struct HubQueries {
    open: VecDeque<OpenQuery>,
    /// Whether the driver answers queries.
    has_server: bool,
    /// The driver's request for the next query.
    idle_server: Option<RequestId>,
}

impl HubQueries {
    pub fn start_query(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        id: RequestId,
        body: Bytes,
    ) {
        self.send_query(peers, env, Requester::Client(id), body);
    }

    pub fn start_branch_query(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        proof: &ForkProof,
    ) {
        let body = [BRANCH_QUERY_PREFIX, &codec::encode(proof)].concat();
        self.send_query(peers, env, Requester::Replica, body.into());
    }

    fn send_query(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        requester: Requester,
        body: Bytes,
    ) {
        let query = Query {
            nonce: env.random().random(),
            path: Vec::new(),
            body,
        };
        let stage = forward_query(peers, &query);
        self.open_query(peers, env, query, requester, stage);
    }

    /// A relay may not know of a removal yet, so the confirmer checks every node that will see the answer.
    /// Returns a branch query that this confirmer must answer.
    pub fn handle_query(
        &mut self,
        chain: &ChainState,
        peers: &mut Peers,
        env: &mut Environment,
        link: LinkId,
        mut query: Query,
    ) -> Option<Query> {
        query.path.extend(peers.get(link).map(|peer| peer.key));
        let stage = if query.body.len() > MAX_QUERY_BYTES || query.path.len() > MAX_PATH_LENGTH {
            None
        } else if chain.confirmers().find_index(&env.key()).is_some() {
            let is_member = |key| Access::of(Some(chain.membership()), key) == Access::Member;
            let is_permitted = query.path.iter().all(is_member);
            if is_permitted && query.body == Request::PING_QUERY {
                let body = Bytes::copy_from_slice(&chain.checkpoint_count().to_le_bytes());
                answer_peer_query(peers, env, link, &query, Some(body));
                return None;
            }
            if is_permitted && query.body.starts_with(BRANCH_QUERY_PREFIX) {
                return Some(query);
            }
            (self.has_server && is_permitted).then_some(Stage::Queued)
        } else {
            forward_query(peers, &query)
        };
        self.open_query(peers, env, query, Requester::Peer(link), stage);
        None
    }

    /// Returns the bodies of this replica's branch query and of its valid answer.
    pub fn handle_answer(
        &mut self,
        chain: &ChainState,
        peers: &mut Peers,
        env: &mut Environment,
        link: LinkId,
        nonce: [u8; 16],
        answer: Option<QueryAnswer>,
    ) -> Option<(Bytes, Bytes)> {
        let is_answered =
            |open: &OpenQuery| open.stage == Stage::Forwarded(link) && open.query.nonce == nonce;
        let open = self.remove_query(is_answered)?;
        let answer = answer.filter(|answer| {
            chain.confirmers().find_index(&answer.signer).is_some()
                && answer.verify(&env.database(), &open.query)
        });
        if open.requester == Requester::Replica {
            return Some((open.query.body, answer?.body));
        }
        send_answer(peers, env, &open.query, open.requester, answer);
        None
    }

    /// Sends `answer` for the running query, and replies to `id` with the next one.
    pub fn serve_query(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        id: RequestId,
        answer: Option<Bytes>,
    ) {
        if let Some(open) = self.remove_query(|open| open.stage == Stage::Running) {
            let answer = answer
                .map(|body| QueryAnswer::sign(env.keypair(), &env.database(), &open.query, body));
            send_answer(peers, env, &open.query, open.requester, answer);
        }
        self.has_server = true;
        self.idle_server = Some(id);
        self.run_next_query(env);
    }

    pub fn remove_link(&mut self, peers: &mut Peers, env: &mut Environment, link: LinkId) {
        self.open
            .retain(|open| open.requester != Requester::Peer(link));
        while let Some(open) = self.remove_query(|open| open.stage == Stage::Forwarded(link)) {
            send_answer(peers, env, &open.query, open.requester, None);
        }
    }

    /// Fails the query if it has no `stage`.
    fn open_query(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        query: Query,
        requester: Requester,
        stage: Option<Stage>,
    ) {
        let Some(stage) = stage else {
            return send_answer(peers, env, &query, requester, None);
        };
        let is_ping = query.body == Request::PING_QUERY;
        let is_same_kind = |open: &OpenQuery| (open.query.body == Request::PING_QUERY) == is_ping;
        let max_count = if is_ping {
            MAX_OPEN_PINGS
        } else {
            MAX_OPEN_QUERIES
        };
        if self.open.iter().filter(|open| is_same_kind(open)).count() == max_count
            && let Some(oldest) =
                self.remove_query(|open| is_same_kind(open) && open.stage != Stage::Running)
        {
            send_answer(peers, env, &oldest.query, oldest.requester, None);
        }
        self.open.push_back(OpenQuery {
            query,
            requester,
            stage,
        });
        self.run_next_query(env);
    }

    fn run_next_query(&mut self, env: &mut Environment) {
        if let Some(open) = self
            .open
            .iter_mut()
            .find(|open| open.stage == Stage::Queued)
            && let Some(id) = self.idle_server.take()
        {
            open.stage = Stage::Running;
            env.send_reply(id, Ok(Reply::Query(open.query.body.clone())));
        }
    }

    fn remove_query(&mut self, predicate: impl Fn(&OpenQuery) -> bool) -> Option<OpenQuery> {
        self.open.remove(self.open.iter().position(predicate)?)
    }
}

fn forward_query(peers: &mut Peers, query: &Query) -> Option<Stage> {
    let uplinks = peers.iter().filter(|&(link, peer)| {
        peers.is_upward(link)
            && peer.access == Access::Member
            && peer.protocol_version >= 2
            && !peer.is_silent
            && !peer.is_diverged()
    });
    let link = uplinks
        .map(|(link, _)| link)
        .max_by_key(|&link| peers.route() == Some(link))?;
    peers.send(link, &Message::Query(query.clone()));
    Some(Stage::Forwarded(link))
}

/// Signs and sends `body`. Without one, `query` fails.
pub(crate) fn answer_peer_query(
    peers: &mut Peers,
    env: &mut Environment,
    link: LinkId,
    query: &Query,
    body: Option<Bytes>,
) {
    let answer = body.map(|body| QueryAnswer::sign(env.keypair(), &env.database(), query, body));
    send_answer(peers, env, query, Requester::Peer(link), answer);
}

fn send_answer(
    peers: &mut Peers,
    env: &mut Environment,
    query: &Query,
    requester: Requester,
    answer: Option<QueryAnswer>,
) {
    match requester {
        Requester::Replica => {}
        Requester::Client(id) => {
            env.send_reply(id, Ok(Reply::Answer(answer.map(|answer| answer.body))))
        }
        Requester::Peer(link) => {
            if let Some(peer) = peers.get(link).filter(|peer| peer.access == Access::Member) {
                let answer = answer.filter(|_| peer.has_reply_capacity());
                peers.send(
                    link,
                    &Message::Answer {
                        nonce: query.nonce,
                        answer,
                    },
                );
            }
        }
    }
}

#[cfg(test)]
mod tests;
