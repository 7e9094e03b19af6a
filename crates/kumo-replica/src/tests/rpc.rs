use bytes::Bytes;

use super::*;
use crate::{
    ApplicationQuery, Destination, Hop, PingRequest, Reply, RequestId, RpcMessage, RpcRequest,
    SignedRequest,
    context::calls::RpcCommand,
    rpc::{
        Call,
        application_queries::{ApplicationQueries, MAX_QUEUED_QUERIES},
        router::{Delivery, MAX_PENDING_CALLS, RpcRouter},
    },
};

const NON_MEMBER: u8 = 9;
const UPLINK: LinkId = LinkId(100);

fn create_device() -> (Fixture, RpcRouter) {
    let (mut node, key) = (Fixture::new(DEVICE), get_keypair(HUB).public_key());
    (node.context.peers).insert(
        Duration::ZERO,
        UPLINK,
        key,
        LinkKind::Upstream,
        Access::Member,
    );
    (node, RpcRouter::default())
}

fn sign_request(node: &Fixture, signer: u8, request: &impl RpcRequest) -> SignedRequest {
    let call = request.to_call(Destination::NearestConfirmer);
    SignedRequest::sign(
        &get_keypair(signer),
        &node.context.env.database(),
        [0; 16],
        &call,
    )
}

fn deliver_message(
    node: &mut Fixture,
    router: &mut RpcRouter,
    link: LinkId,
    message: RpcMessage,
) -> Option<Delivery> {
    router.handle_message(&mut node.context, &|_, _| false, link, message)
}

fn send_query(node: &mut Fixture, router: &mut RpcRouter) {
    let call = ApplicationQuery("query".into()).to_call(Destination::NearestConfirmer);
    router.send_request(&mut node.context, &|_, _| false, call, Some(RequestId(1)));
}

fn take_message(node: &mut Fixture) -> RpcMessage {
    RpcMessage::from_message(&node.take_messages().pop().unwrap()).unwrap()
}

/// Has the hub `node` receive `request` from [`DEVICE`] on `link`.
pub fn receive_call<R: RpcRequest>(node: &mut Fixture, link: LinkId, request: &R) -> Call<R> {
    let message = RpcMessage::Request {
        request: sign_request(node, DEVICE, request),
        path: Vec::new(),
    };
    match deliver_message(node, &mut RpcRouter::default(), link, message) {
        Some(Delivery::Request(call)) => call.decode(&mut node.context.env).unwrap(),
        _ => panic!("the request was not delivered"),
    }
}

#[test]
fn a_request_is_served_only_if_its_signer_and_every_relay_are_members() {
    for (signer, earlier_hops, is_served) in [
        (DEVICE, vec![], true),
        (HUB, vec![HUB], true),
        (HUB, vec![], false),
        (NON_MEMBER, vec![NON_MEMBER], false),
        (HUB, vec![HUB, NON_MEMBER], false),
    ] {
        let mut hub = Fixture::new(HUB);
        let link = hub.add_peer(DEVICE, Access::Member);
        let build_hop = |seed| Hop {
            key: get_keypair(seed).public_key(),
            link_id: 0,
        };
        let message = RpcMessage::Request {
            request: sign_request(&hub, signer, &PingRequest),
            path: earlier_hops.into_iter().map(build_hop).collect(),
        };
        let delivery = deliver_message(&mut hub, &mut RpcRouter::default(), link, message);
        assert_eq!(delivery.is_some(), is_served);
    }
}

#[test]
fn only_a_confirmers_unchanged_response_to_the_same_request_is_accepted() {
    for (signer, is_same_request, body, is_accepted) in [
        (HUB, true, "answer", true),
        (DEVICE, true, "answer", false),
        (HUB, false, "answer", false),
        (HUB, true, "another answer", false),
    ] {
        let (mut node, mut router) = create_device();
        let [earlier_hash, request_hash] = [(); 2].map(|()| {
            send_query(&mut node, &mut router);
            match take_message(&mut node) {
                RpcMessage::Request { request, .. } => request.compute_hash(),
                message => panic!("expected a request, not {message:?}"),
            }
        });
        let signed_hash = if is_same_request {
            request_hash
        } else {
            earlier_hash
        };
        let database = node.context.env.database();
        let mut response = crate::SignedResponse::sign(
            &get_keypair(signer),
            &database,
            signed_hash,
            "answer".into(),
        );
        response.body = body.into();
        let message = RpcMessage::Response {
            request_hash,
            response: Some(response),
            link_ids: Vec::new(),
        };
        deliver_message(&mut node, &mut router, UPLINK, message);
        assert!(
            matches!(&node.take_outputs()[..], [Output::Reply { reply: Ok(Reply::Answer(answer)), .. }] if answer.is_some() == is_accepted)
        );
    }
}

#[test]
fn a_response_is_refused_once_a_later_epoch_without_its_signer_is_proven() {
    for (signer, is_accepted) in [(HUB, false), (NON_MEMBER, true)] {
        let (mut node, mut router) = create_device();
        (node.context.storage).record_proven_confirmers(&kumo_chain::ConfirmerSet {
            epoch: 2,
            first_index: 100,
            keys: vec![get_keypair(NON_MEMBER).public_key()],
        });
        send_query(&mut node, &mut router);
        let RpcMessage::Request { request, .. } = take_message(&mut node) else {
            panic!("expected a request");
        };
        let (request_hash, database) = (request.compute_hash(), node.context.env.database());
        let response =
            crate::SignedResponse::sign(&get_keypair(signer), &database, request_hash, "".into());
        let message = RpcMessage::Response {
            request_hash,
            response: Some(response),
            link_ids: Vec::new(),
        };
        deliver_message(&mut node, &mut router, UPLINK, message);
        assert!(
            matches!(&node.take_outputs()[..], [Output::Reply { reply: Ok(Reply::Answer(answer)), .. }] if answer.is_some() == is_accepted)
        );
    }
}

#[test]
fn a_request_above_the_limit_fails_the_oldest_and_a_lost_link_fails_all() {
    let (mut node, mut router) = create_device();
    for index in 0..=MAX_PENDING_CALLS {
        send_query(&mut node, &mut router);
        assert_eq!(
            node.take_outputs().len(),
            usize::from(index == MAX_PENDING_CALLS)
        );
    }
    router.remove_link(&mut node.context, UPLINK);
    assert_eq!(node.take_outputs().len(), MAX_PENDING_CALLS);
}

#[test]
fn a_relay_that_loses_its_route_fails_the_requests_behind_it() {
    let [
        (mut device, mut device_router),
        (mut relay, mut relay_router),
    ] = [(); 2].map(|()| create_device());
    let downlink = relay.add_peer(DEVICE, Access::Member);
    send_query(&mut device, &mut device_router);
    deliver_message(
        &mut relay,
        &mut relay_router,
        downlink,
        take_message(&mut device),
    );
    relay_router.remove_link(&mut relay.context, UPLINK);
    deliver_message(
        &mut device,
        &mut device_router,
        UPLINK,
        take_message(&mut relay),
    );
    assert!(matches!(
        device.take_outputs()[..],
        [Output::Reply {
            reply: Ok(Reply::Answer(None)),
            ..
        }]
    ));
}

#[test]
fn a_busy_confirmer_fails_its_oldest_queued_query_and_finishes_the_running_one() {
    let (mut hub, mut queries) = (Fixture::new(HUB), ApplicationQueries::default());
    let link = hub.add_peer(DEVICE, Access::Member);
    queries.serve_query(&mut hub.context.env, RequestId(1), None);
    let build_query = |index: usize| ApplicationQuery(Bytes::from(index.to_string()));
    for index in 0..MAX_QUEUED_QUERIES + 2 {
        let call = receive_call(&mut hub, link, &build_query(index));
        queries.enqueue_query(call, &mut hub.context.env);
    }
    queries.serve_query(&mut hub.context.env, RequestId(2), Some("page".into()));
    let responses = hub
        .take_events()
        .into_iter()
        .filter_map(|event| match event {
            Event::Rpc(RpcCommand::SendResponse(address, body)) => {
                Some((address.request_hash, body.is_some()))
            }
            _ => None,
        });
    let expected = [(1, false), (0, true)].map(|(index, is_answered)| {
        (
            sign_request(&hub, DEVICE, &build_query(index)).compute_hash(),
            is_answered,
        )
    });
    assert_eq!(Vec::from_iter(responses), expected);
}
