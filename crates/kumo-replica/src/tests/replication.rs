use kumo_log::batch::Batch;
use kumo_sync::{
    replication::{CheckpointItem, LogRange},
    test_support::write_first_run,
};

use super::*;
use crate::{local_log::writer::LocalWriter, replication::Replicator};

fn create_batch(node: &mut Fixture) -> Batch {
    Batch::encode(vec![write_first_run(
        node.context.storage.graph(),
        DEVICE,
        0,
        &[],
        b"",
    )])
}

/// Handles `messages` from `link`, and returns the answers.
pub(super) fn exchange_messages(
    node: &mut Fixture,
    replicator: &mut Replicator,
    link: LinkId,
    messages: Vec<Message>,
) -> Vec<Message> {
    let context = &mut node.context;
    let writer = LocalWriter::new(node.view.clone(), &mut context.env);
    for message in messages {
        replicator.handle_message(context, &writer, (link, message));
    }
    replicator.exchange_entries(context, &writer);
    node.take_messages()
}

#[test]
fn entries_are_served_to_members_only() {
    for access in [Access::Member, Access::Removed, Access::Unknown] {
        let (mut node, mut replicator) = (Fixture::new(HUB), Replicator::default());
        let (link, batch) = (node.add_peer(DEVICE, access), create_batch(&mut node));
        let ranges = vec![LogRange {
            log: batch.runs()[0].slice.log,
            indexes: 0..1,
        }];
        node.context
            .storage
            .append_batch(batch, Vec::new())
            .unwrap();
        let request = Message::Want {
            sequence: 1,
            ranges,
        };
        let answers = exchange_messages(&mut node, &mut replicator, link, vec![request]);
        let has_batch = answers
            .iter()
            .any(|answer| matches!(answer, Message::Batch(_)));
        assert_eq!(has_batch, access == Access::Member, "{access:?}");
    }
}

#[test]
fn a_batch_that_precedes_the_genesis_record_is_requested_again() {
    let (mut node, mut replicator) = (Fixture::new(HUB), Replicator::default());
    let link = node.add_peer(DEVICE, Access::Member);
    let message = Message::Batch(create_batch(&mut node).bytes().clone());
    replicator.handle_without_chain(
        &mut node.context.peers,
        &mut node.context.env,
        link,
        message,
    );
    let answers = exchange_messages(&mut node, &mut replicator, link, Vec::new());
    assert!(matches!(answers[..], [Message::Want { .. }]), "{answers:?}");
}

#[test]
fn a_checkpoint_is_committed_only_with_a_valid_certificate() {
    let mut hub = Fixture::new(HUB);
    confirmation::confirm_entry(&mut hub);
    let record = hub.context.storage.history().read_record(0).unwrap();
    let mut unsigned = record.certificate.clone().unwrap();
    unsigned.signatures.clear();

    let (mut node, mut replicator) = (Fixture::new(DEVICE), Replicator::default());
    for (certificate, expected) in [
        (None, (true, 0)),
        (Some(unsigned), (false, 0)),
        (record.certificate, (true, 1)),
    ] {
        let item = CheckpointItem {
            checkpoint: record.checkpoint.clone(),
            pack: record.pack.clone(),
            is_partial: false,
            certificate,
        };
        let context = &mut node.context;
        let result = replicator.import_checkpoints(context, vec![item]);
        assert_eq!(
            (result.is_ok(), context.storage.checkpoint_count()),
            expected
        );
    }
    assert!(matches!(node.take_events()[..], [Event::ChainChanged]));
}

#[test]
fn membership_changes_count_towards_the_size_of_a_message() {
    use kumo_chain::{Ballot, Certificate, Change, Vote};

    let mut node = Fixture::new(HUB);
    let mut writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    let context = &mut node.context;
    let pair = [
        Change::Put(create_member(9, &[Role::Reader])),
        Change::Remove("9".into()),
    ];
    // The pack of these changes has about 100 bytes, and their header 39 KB.
    let changes =
        kumo_chain::MembershipEntry::new(&Default::default(), vec![pair; 1000].concat()).encode();
    for index in 0..4 {
        let payload = kumo_log::Payload::Membership(&changes);
        writer
            .write_control_entry(&mut context.storage, &mut context.env, &[], payload)
            .unwrap();
        let chain = context.storage.chain().clone();
        let proposal = context
            .storage
            .graph_mut()
            .propose(&chain, &Default::default())
            .unwrap()
            .unwrap();
        let vote = Vote {
            epoch: 0,
            ballot: Ballot::default(),
            index,
            hash: proposal.checkpoint.compute_hash(),
        };
        let record = kumo_store::HistoryRecord {
            checkpoint: proposal.checkpoint,
            pack: proposal.pack.bytes,
            certificate: Some(Certificate {
                vote,
                signatures: Vec::new(),
            }),
            audit_signatures: Vec::new(),
        };
        Storage::commit_checkpoints(&mut context.storage, &[record]).unwrap();
    }
    let items = crate::replication::checkpoint_supply::read_checkpoint_items(
        &context.storage,
        &Default::default(),
        0..4,
        None,
        16 << 10,
    )
    .unwrap();
    assert_eq!((items.len(), items[0].checkpoint.effects.len()), (1, 1));
}

#[test]
fn the_position_of_a_longer_chain_is_compared_once_this_chain_reaches_it() {
    use crate::replication::divergence::{Comparison, DivergenceMonitor};

    let (mut hub, mut monitor) = (Fixture::new(HUB), DivergenceMonitor::default());
    let link = hub.add_peer(DEVICE, Access::Member);
    let (index, hash) = (0, kumo_log::Hash::default());
    monitor.handle_comparison(
        &hub.context.storage,
        &mut hub.context.peers,
        link,
        Comparison::Position(crate::replication::divergence::Position {
            index,
            hash,
            term: None,
            log_ends: Vec::new(),
        }),
    );
    for is_confirmed in [false, true] {
        if is_confirmed {
            confirmation::confirm_entry(&mut hub);
        }
        let context = &mut hub.context;
        monitor.advance(context, &hub.view);
        assert_eq!(
            hub.context.peers.get(link).unwrap().is_diverged(),
            is_confirmed
        );
    }
}

#[test]
fn a_refetched_checkpoint_that_only_starts_a_term_needs_no_certificate() {
    let node = Fixture::new(HUB);
    let build_checkpoint = |chain: &kumo_chain::ChainState| kumo_chain::Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: 0,
        logs: Vec::new(),
        inner_cuts: Vec::new(),
        pack_hash: Default::default(),
        effects: Vec::new(),
    };
    let mut checkpoint = build_checkpoint(node.context.storage.chain());
    checkpoint.start_term(0);
    let chain = node.context.storage.chain().apply(&checkpoint).unwrap();
    let chain = chain.apply(&build_checkpoint(&chain)).unwrap();
    let item = kumo_sync::replication::CheckpointItem {
        checkpoint,
        pack: Default::default(),
        is_partial: false,
        certificate: None,
    };
    crate::replication::history_repair::verify_past_certificate(&chain, &item, &node.context.env)
        .unwrap();
}

#[test]
fn a_subscription_restarts_once_the_chain_reaches_a_checkpoint_that_it_has_dropped() {
    use kumo_sync::replication::Status;

    let mut hub = Fixture::new(HUB);
    confirmation::confirm_entry(&mut hub);
    let record = hub.context.storage.history().read_record(0).unwrap();
    let first = CheckpointItem {
        checkpoint: record.checkpoint,
        pack: record.pack,
        is_partial: false,
        certificate: record.certificate,
    };
    let mut second = first.clone();
    second.checkpoint.index = 1;

    let (mut node, mut replicator, link) = (Fixture::new(DEVICE), Replicator::default(), LinkId(1));
    let (peers, key) = (&mut node.context.peers, hub.context.env.key());
    peers.insert(
        Duration::ZERO,
        link,
        key,
        LinkKind::Upstream,
        Access::Member,
    );
    peers.handle_status(
        link,
        Status {
            checkpoint_count: 2,
            ..Status::default()
        },
    );
    let poll_subscription = |node: &mut Fixture, replicator: &mut Replicator| {
        let Context {
            storage,
            peers,
            env,
        } = &mut node.context;
        replicator.select_checkpoint_sources(peers, env, storage.checkpoint_count());
        node.take_messages()
            .into_iter()
            .find_map(|message| match message {
                Message::Subscribe { first_index, .. } => Some(first_index),
                _ => None,
            })
    };
    for _ in 0..2 {
        assert_eq!(poll_subscription(&mut node, &mut replicator), Some(0));
        exchange_messages(
            &mut node,
            &mut replicator,
            link,
            vec![Message::Checkpoints(vec![second.clone()])],
        );
        replicator.commit_early_checkpoints(&mut node.context, None, |_| None);
    }
    assert_eq!(poll_subscription(&mut node, &mut replicator), None);
    replicator
        .import_checkpoints(&mut node.context, vec![first])
        .unwrap();
    assert_eq!(poll_subscription(&mut node, &mut replicator), Some(1));

    // So does the placeholder of a merged message that starts at a stored checkpoint.
    (second.checkpoint.index, second.checkpoint.confirmed_length) = (0, 0);
    let messages = vec![Message::Checkpoints(vec![second])];
    exchange_messages(&mut node, &mut replicator, link, messages);
    replicator.commit_early_checkpoints(&mut node.context, None, |_| None);
    assert_eq!(poll_subscription(&mut node, &mut replicator), Some(1));
}

#[test]
fn a_source_sends_whole_packs_only_for_minutes_after_a_failed_partial_one() {
    use kumo_sync::replication::{
        MergedCheckpoints, Status, merged_checkpoints::create_placeholder,
    };

    let (mut node, mut replicator, link) = (Fixture::new(DEVICE), Replicator::default(), LinkId(1));
    let (peers, key) = (&mut node.context.peers, get_keypair(HUB).public_key());
    peers.insert(
        Duration::ZERO,
        link,
        key,
        LinkKind::Upstream,
        Access::Member,
    );
    peers.handle_status(link, Status::default());
    let poll_subscription = |node: &mut Fixture, replicator: &mut Replicator| {
        replicator.select_checkpoint_sources(&mut node.context.peers, &mut node.context.env, 0);
        node.take_messages()
            .into_iter()
            .find_map(|message| match message {
                Message::Subscribe {
                    allows_partial_packs,
                    ..
                } => Some(allows_partial_packs),
                _ => None,
            })
    };
    assert_eq!(poll_subscription(&mut node, &mut replicator), Some(true));
    let placeholder = create_placeholder(&MergedCheckpoints {
        stream_index: 0,
        first_index: 0,
        parent: node.context.storage.chain().last_hash(),
        layout: Default::default(),
        entries: Default::default(),
    });
    let messages = vec![Message::Checkpoints(vec![placeholder])];
    exchange_messages(&mut node, &mut replicator, link, messages);
    replicator.commit_early_checkpoints(&mut node.context, None, |_| None);
    for (seconds, expected) in [
        (10, Some(false)),
        (200, None),
        (200, Some(true)),
        (600, None),
    ] {
        node.advance_clock(Duration::from_secs(seconds));
        assert_eq!(poll_subscription(&mut node, &mut replicator), expected);
    }
}

#[test]
fn history_that_was_read_for_a_member_is_not_sent_after_its_removal() {
    let mut node = Fixture::new(HUB);
    let link = node.add_peer(DEVICE, Access::Removed);
    let mut repair = crate::replication::history_repair::HistoryRepair::default();
    repair.send_history_reply(&mut node.context.peers, link, Vec::new());
    assert!(!(node.take_messages().iter()).any(|message| matches!(message, Message::History(_))));
}

#[test]
fn a_placeholder_at_a_lost_checkpoint_is_no_divergence() {
    use crate::local_log::written_chain::{build_position_record, find_lost_position};
    use kumo_log::{Head, LogId};

    let mut hub = Fixture::new(HUB);
    super::confirmation::confirm_entry(&mut hub);
    let record = hub.context.storage.history().read_record(0).unwrap();
    // Only a checkpoint with entries has a hash that says which chain it is of.
    for (confirmed_length, is_conflict) in [(0, false), (2, true)] {
        let (mut node, mut replicator) = (Fixture::new(DEVICE), Replicator::default());
        let Context {
            storage,
            peers,
            env,
        } = &mut node.context;
        let (link, key) = (LinkId(1), hub.context.env.key());
        peers.insert(env.now(), link, key, LinkKind::Upstream, Access::Member);
        let status = kumo_sync::replication::Status {
            checkpoint_count: 2,
            ..Default::default()
        };
        peers.handle_status(link, status);
        replicator.select_checkpoint_sources(peers, env, 0);
        let lost_head = Head {
            log: LogId([7; 16]),
            length: 1,
        };
        let staged_run = write_first_run(storage.graph(), DEVICE, 0, &[lost_head], b"");
        let position = build_position_record(&hub.context.storage).unwrap();
        (storage.append_batch(Batch::encode(vec![staged_run]), vec![position])).unwrap();
        assert!(find_lost_position(storage, &get_keypair(DEVICE).public_key()).is_some());
        let mut item = CheckpointItem {
            checkpoint: record.checkpoint.clone(),
            pack: kumo_log::pack::encode(&[]).bytes,
            is_partial: true,
            certificate: None,
        };
        item.checkpoint.confirmed_length = confirmed_length;
        item.checkpoint.logs.clear();
        let messages = vec![Message::Checkpoints(vec![item])];
        exchange_messages(&mut node, &mut replicator, link, messages);
        let events = node.take_events();
        let has_failed = (events.iter()).any(|event| matches!(event, Event::LinkFailed { .. }));
        let is_diverged = node.context.peers.get(link).unwrap().is_diverged();
        assert_eq!(has_failed || is_diverged, is_conflict, "{confirmed_length}");
    }
}
