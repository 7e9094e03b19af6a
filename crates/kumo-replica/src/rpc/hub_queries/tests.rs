use std::time::Duration;

use kumo_sync::topology::LinkKind;

use super::*;
use crate::test_support::{HONEST, STOLEN, create_graph, get_keypair};
use crate::{Output, ReplicaConfig, Time};

const LINK: LinkId = LinkId(1);
const NON_MEMBER: u8 = 9;

/// A confirmer with one link to another member.
fn create_node() -> (ChainState, Peers, Environment, HubQueries) {
    let chain = create_graph().chain().clone();
    let config = ReplicaConfig {
        keypair: get_keypair(HONEST),
        database: *chain.database(),
        genesis: None,
        planned_confirmer_count: None,
        is_data_copied: false,
        accepted_takeovers: Vec::new(),
        seed: [0; 32],
    };
    let time = Time {
        monotonic: Duration::ZERO,
        wall_clock_ms: 0,
    };
    let (mut peers, key) = (Peers::default(), get_keypair(STOLEN).public_key());
    peers.insert(
        Duration::ZERO,
        LINK,
        key,
        LinkKind::Upstream,
        Access::Member,
        2,
    );
    (
        chain,
        peers,
        Environment::new(&config, time),
        HubQueries::default(),
    )
}

fn poll_reply(env: &mut Environment) -> Option<Reply> {
    match env.poll_output()? {
        Output::Reply { reply, .. } => reply.ok(),
        _ => None,
    }
}

#[test]
fn a_query_that_passed_a_non_member_is_not_served() {
    for (sender, is_served) in [(HONEST, true), (NON_MEMBER, false)] {
        let (chain, mut peers, mut env, mut queries) = create_node();
        queries.serve_query(&mut peers, &mut env, RequestId(1), None);
        let query = Query {
            nonce: [0; 16],
            path: vec![get_keypair(sender).public_key()],
            body: Bytes::new(),
        };
        queries.handle_query(&chain, &mut peers, &mut env, LINK, query);
        assert_eq!(poll_reply(&mut env).is_some(), is_served);
    }
}

#[test]
fn only_a_confirmers_unchanged_answer_to_the_same_query_is_accepted() {
    for (signer, signed_query, body, is_accepted) in [
        (HONEST, "query", "answer", true),
        (NON_MEMBER, "query", "answer", false),
        (HONEST, "another query", "answer", false),
        (HONEST, "query", "another answer", false),
    ] {
        let (chain, mut peers, mut env, mut queries) = create_node();
        queries.start_query(&mut peers, &mut env, RequestId(1), "query".into());
        let query = Query {
            body: signed_query.into(),
            ..queries.open[0].query.clone()
        };
        let mut answer = QueryAnswer::sign(
            &get_keypair(signer),
            chain.database(),
            &query,
            "answer".into(),
        );
        answer.body = body.into();
        queries.handle_answer(
            &chain,
            &mut peers,
            &mut env,
            LINK,
            query.nonce,
            Some(answer),
        );
        assert!(
            matches!(poll_reply(&mut env), Some(Reply::Answer(answer)) if answer.is_some() == is_accepted)
        );
    }
}

#[test]
fn a_query_above_the_limit_fails_the_oldest_and_a_lost_link_fails_all() {
    let (_, mut peers, mut env, mut queries) = create_node();
    for index in 0..=MAX_OPEN_QUERIES {
        queries.start_query(&mut peers, &mut env, RequestId(index as u64), Bytes::new());
        assert_eq!(poll_reply(&mut env).is_some(), index == MAX_OPEN_QUERIES);
    }
    queries.remove_link(&mut peers, &mut env, LINK);
    assert_eq!(
        std::iter::from_fn(|| poll_reply(&mut env)).count(),
        MAX_OPEN_QUERIES
    );
}

#[test]
fn a_busy_confirmer_finishes_its_running_query_and_answers_pings() {
    let (chain, mut peers, mut env, mut queries) = create_node();
    queries.serve_query(&mut peers, &mut env, RequestId(1), None);
    let bodies = ["search"; MAX_OPEN_QUERIES + 1]
        .into_iter()
        .chain([Request::PING_QUERY]);
    for (index, body) in bodies.enumerate() {
        let query = Query {
            nonce: [index as u8; 16],
            path: Vec::new(),
            body: body.into(),
        };
        queries.handle_query(&chain, &mut peers, &mut env, LINK, query);
    }
    queries.serve_query(&mut peers, &mut env, RequestId(2), Some("page".into()));
    let answers = std::iter::from_fn(|| peers.poll_transmit()).filter_map(|transmit| {
        match Message::decode(&transmit.bytes) {
            Ok(Message::Answer { nonce, answer }) => {
                Some((usize::from(nonce[0]), answer.is_some()))
            }
            _ => None,
        }
    });
    assert_eq!(
        Vec::from_iter(answers),
        [(1, false), (MAX_OPEN_QUERIES + 1, true), (0, true)]
    );
}
