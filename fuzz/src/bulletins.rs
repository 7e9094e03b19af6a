//! Bulletins with a valid signature and any content, and any subscription to them.

use std::time::Duration;

use kumo_log::{Hash, Head, LogId, codec};
use kumo_sync::bulletin::{Bulletin, BulletinMessage, DecidedRange, SignedBulletin, Subscription};
use kumo_sync::replication::{LogRange, TopicMessage};
use kumo_view::ViewKind;

use crate::network::{DEFAULT_CONFIRMER_COUNT, DEVICE, Network, STOLEN_WRITER, get_keypair};
use crate::seeds::OPERATIONS;
use crate::{encode_step, split_steps};

const HUB: usize = 0;
const MAX_STEP_COUNT: usize = 20;

/// A step with an even opcode is a bulletin that the hub signs for the device, and any other one a stolen writer's
/// subscription at the hub. The default log id stands for the device's log.
pub fn check_bulletins(input: &[u8]) {
    let mut network = Network::start(DEFAULT_CONFIRMER_COUNT);
    let own_log = network.write_operation(DEVICE, OPERATIONS[0]).unwrap().log;
    let resolve_log = |log: &mut LogId| {
        *log = Some(*log)
            .filter(|log| *log != LogId::default())
            .unwrap_or(own_log)
    };
    for (opcode, payload) in split_steps(input).take(MAX_STEP_COUNT) {
        if opcode % 2 == 1 {
            if let Ok(mut subscription) = codec::decode::<Subscription>("subscription", payload) {
                (subscription.ranges.iter_mut()).for_each(|range| resolve_log(&mut range.log));
                let message = BulletinMessage::Subscribe(subscription).to_message();
                network.deliver_message(STOLEN_WRITER, HUB, message.encode());
            }
        } else if let Ok(mut content) = codec::decode::<Bulletin>("bulletin", payload) {
            (content.decisions.iter_mut()).for_each(|range| resolve_log(&mut range.log));
            // A false removal of a hub would rightly prevent convergence.
            content.removed_keys.clear();
            let signed =
                SignedBulletin::sign(get_keypair(HUB), &network.database, content, Vec::new());
            let message = BulletinMessage::Bulletin(Box::new(signed)).to_message();
            network.deliver_message(HUB, DEVICE, message.encode());
        }
        network.run_for(Duration::from_millis(10 * u64::from(opcode / 2)));
        let reader = network.nodes[&DEVICE].view.read(ViewKind::Latest).unwrap();
        // A row that the ledger cannot decode is an error, and no panic.
        drop(kumo_ledger::list_reported_holds(
            &reader.urgent_rows(),
            &reader,
        ));
    }
    network.start_node(DEVICE).unwrap();
    network.assert_converges();
}

pub(crate) fn generate_bulletin_steps() -> Vec<Vec<u8>> {
    let log = LogId::default();
    let end = (Head { log, length: 1 }, Hash::default());
    let bulletin = Bulletin {
        checkpoint_count: 90,
        confirmed_length: 900,
        covered_counts: 0..90,
        rows: vec![(b"Hb\0b\0b"[..].into(), b"\x01a\x01a"[..].into())],
        decisions: vec![DecidedRange::new(0, end, [(7, 0)])],
        ..Bulletin::default()
    };
    let ranges = [0..1, 0..u64::MAX].map(|indexes| LogRange { log, indexes });
    let subscription = Subscription {
        ranges: ranges.into(),
        ..Subscription::default()
    };
    vec![
        encode_step(20, &codec::encode(&bulletin)),
        encode_step(101, &codec::encode(&subscription)),
    ]
}
