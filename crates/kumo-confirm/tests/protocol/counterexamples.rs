//! For each rule of the protocol, the execution that goes wrong without it.

use kumo_confirm::{Body, Host, Output, VoteRecord, WaitReason};

use crate::{
    node::{Disk, Entry, Restart},
    script::Script,
};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;
const X: Entry = Entry::Write(1);
const Y: Entry = Entry::Write(2);
const Z: Entry = Entry::Write(3);

fn is_election(body: &Body) -> bool {
    matches!(body, Body::Elect { .. } | Body::Promise { .. })
}

fn is_validation(body: &Body) -> bool {
    matches!(body, Body::Validate { .. } | Body::Validated { .. })
}

fn is_not_certificate(body: &Body) -> bool {
    !matches!(body, Body::Certified(_))
}

/// Has `nodes[0]`, the leader, certify `entry` with `nodes`, and tell nobody.
fn certify_privately(script: &mut Script, nodes: &[usize], entry: Entry) {
    script.write(nodes[0], entry);
    script.deliver_where(nodes, is_not_certificate);
    script.drop_messages();
}

fn set_confirmer(node: usize, is_confirmer: bool) -> Entry {
    Entry::SetConfirmer {
        id: 0,
        node,
        is_confirmer,
    }
}

#[test]
fn validation_detects_a_promise_that_was_wiped() {
    let mut script = Script::new(5, 5);
    script.start_election(E);
    script.deliver_where(&[E, B], is_election);
    script.wipe(B);
    // B recovers in a lower ballot, and then acknowledges X in it.
    let fresh_entry = script.nodes[B].get_fresh_entry();
    script.write(A, fresh_entry);
    script.elect(&[A, C, D]);
    script.copy_history(A, B);
    script.copy_history(A, E);
    script.deliver_where(&[E, D], is_election);
    script.write(A, X);
    script.deliver_where(&[A, B, C], is_not_certificate);
    // E has the promises of E, D and B's dead process, none of which mentions X.
    script.write(E, Y);
    script.deliver_where(&[E, D, C], |body| !is_election(body));
    script.assert_certified(&[fresh_entry, X]);
}

#[test]
fn wiped_process_does_not_validate_the_promise_of_its_predecessor() {
    let mut script = Script::new(5, 5);
    script.start_election(E);
    script.deliver_where(&[E, B, D], is_election);
    script.wipe(B);
    script.duplicate_messages(|envelope| envelope.recipient == B);
    script.deliver_where(&[E, B], is_election);
    script.deliver_where(&[E, B, D], is_validation);
    let has_answered = |(envelope, _): &(crate::script::Envelope, bool)| {
        envelope.sender == B && matches!(envelope.message.body, Body::Validated { .. })
    };
    assert!(script.messages.iter().any(has_answered));
    assert!(!script.nodes[E].confirmer.is_leader());
}

#[test]
fn wiped_leader_does_not_reuse_its_ballot() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B, C]);
    script.write(A, X);
    script.wipe(A);
    script.nodes[A].host.entries.clear();
    script.start_election(A);
    script.deliver_where(&[A, B, C], |body| is_election(body) || is_validation(body));
    // The dead process's proposal of X arrives during the new leadership, which has the same round.
    script.write(A, Y);
    script.deliver(&[A, B, C]);
    script.assert_certified(&[Y]);
}

#[test]
fn part_of_an_adopted_chain_is_not_accepted() {
    let mut script = Script::new(5, 5);
    script.elect(&[A, B, C]);
    // A new leader would order these two the other way round.
    certify_privately(&mut script, &[A, B, C], Y);
    script.write(A, X);
    script.deliver_where(&[A, B, C], is_not_certificate);
    script.drop_messages();
    // D gets only a heartbeat of ballot 2, and none of its chain.
    script.start_election(B);
    script.deliver_where(&[B, D, E], |body| is_election(body) || is_validation(body));
    script.deliver_where(
        &[B, D],
        |body| matches!(body, Body::Propose { checkpoints, .. } if checkpoints.is_empty()),
    );
    script.drop_messages();
    script.elect(&[D, C, E]);
    script.write(D, Z);
    script.deliver(&[D, C, E]);
    script.assert_certified(&[Y, X, Z]);
}

#[test]
fn certificate_of_a_prefix_truncates_nothing() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    script.write(A, Z);
    script.write(A, Y);
    script.deliver_where(&[A, B], is_not_certificate);
    script.restart(B, Restart::Crash);
    script.deliver_where(
        &[A, B],
        |body| matches!(body, Body::Certified(certificate) if certificate.vote.index == 0),
    );
    script.drop_messages();
    assert_eq!(
        script.nodes[B]
            .host
            .marker
            .map(|marker| marker.accepted.length),
        Some(2)
    );
    script.write(C, X);
    script.start_election(C);
    script.copy_history(B, C);
    script.deliver(&[C, B]);
    script.assert_certified(&[Z, Y, X]);
}

#[test]
fn part_of_an_adopted_chain_is_not_certified() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    script.write(A, X);
    script.write(A, Y);
    script.drop_messages();
    script.elect(&[B, A]);
    script.assert_certified(&[X, Y]);
    let history = &script.nodes[B].host.disk.history;
    assert!(history[0].1.is_none() && history[1].1.is_some());
}

#[test]
fn duplicate_proposal_truncates_nothing() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    let election_message_count = script.messages.len();
    script.write(A, X);
    script.deliver_where(&[A, B], |body| matches!(body, Body::Propose { .. }));
    script.restart(B, Restart::Crash);
    script.messages[..election_message_count]
        .iter_mut()
        .for_each(|message| message.1 = true);
    script.deliver_where(&[A, B], is_not_certificate);
    script.drop_messages();
    script.elect(&[C, B]);
    script.write(C, Y);
    script.deliver(&[C, B]);
    script.assert_certified(&[X, Y]);
}

#[test]
fn recovering_promise_does_not_count_towards_a_majority() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, C]);
    certify_privately(&mut script, &[A, C], X);
    script.wipe(A);
    script.write(B, Y);
    script.elect(&[B, A]);
    assert!(!script.nodes[B].confirmer.is_leader());
    script.deliver(&[A, B, C]);
    script.assert_certified(&[X, Y]);
}

#[test]
fn recovering_process_signs_only_in_a_ballot_that_names_it() {
    let mut script = Script::new(3, 3);
    script.start_election(A);
    script.deliver_where(&[A, C], |body| is_election(body) || is_validation(body));
    script.elect(&[B, C]);
    script.write(B, X);
    script.deliver(&[B, C]);
    script.wipe(C);
    script.write(A, Y);
    script.duplicate_messages(|envelope| envelope.sender == A);
    script.deliver(&[A, C]);
    assert!(!script.nodes[C].confirmer.is_current());
    script.assert_certified(&[X]);
}

#[test]
fn higher_promise_does_not_hide_a_lost_acceptance() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    let backup = script.nodes[B].synced.clone();
    certify_privately(&mut script, &[A, B], X);
    let marker = script.nodes[B].host.marker;
    script.restart(B, Restart::Restore(Box::new(backup)));
    assert_eq!(script.nodes[B].host.marker, None);
    script.elect(&[C, B]);
    script.nodes[B].host.marker = marker;
    script.restart(B, Restart::Crash);
    assert!(!script.nodes[B].confirmer.is_current());
}

#[test]
fn no_vote_is_sent_before_the_disk_and_the_marker_have_it() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    script.write(A, X);
    script.is_sync_immediate = false;
    script.nodes[B].host.is_marker_read_only = true;
    script.deliver(&[A, B]);
    script.assert_certified(&[]);
    script.nodes[B].finish_sync();
    script.advance(B);
    script.deliver(&[A, B]);
    script.assert_certified(&[]);
    script.nodes[B].host.is_marker_read_only = false;
    script.advance(B);
    script.deliver(&[A, B]);
    script.assert_certified(&[X]);
}

#[test]
fn only_a_certificate_of_the_fresh_entry_ends_recovery() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B, C]);
    script.write(A, X);
    script.deliver(&[A, B, C]);
    script.wipe(B);
    script.copy_history(A, B);
    assert!(!script.nodes[B].confirmer.is_current());
    let fresh_entry = script.nodes[B].get_fresh_entry();
    script.write(A, fresh_entry);
    script.deliver(&[A, C]);
    script.copy_history(A, B);
    assert!(script.nodes[B].confirmer.is_current());
    assert_eq!(
        script.nodes[B]
            .host
            .marker
            .map(|marker| marker.accepted.length),
        Some(2)
    );
}

#[test]
fn adopted_chain_that_ends_the_epoch_is_signed_but_does_not_end_recovery() {
    let mut script = Script::new(4, 3);
    let change = set_confirmer(D, true);
    script.elect(&[A, B, C]);
    script.write(A, change);
    script.drop_messages();
    [A, B, C]
        .into_iter()
        .for_each(|node| script.restart(node, Restart::PowerLoss));
    script.elect(&[A, B, C]);
    script.assert_certified(&[change]);
    assert_eq!(script.nodes[B].host.chain().confirmers().epoch, 1);
    assert!(!script.nodes[B].confirmer.is_current());
}

#[test]
fn node_becomes_current_before_it_is_added_so_that_it_can_vote_at_once() {
    let mut script = Script::new(4, 3);
    script.elect(&[A, B]);
    script.restart(D, Restart::PowerLoss);
    assert!(!script.outputs.contains(&Output::AppendFreshEntry));
    script.nodes[D].confirmer.request_recovery();
    script.advance(D);
    assert!(script.outputs.contains(&Output::AppendFreshEntry));
    let (fresh_entry, change) = (script.nodes[D].get_fresh_entry(), set_confirmer(D, true));
    for entry in [fresh_entry, change] {
        script.write(A, entry);
        script.deliver(&[A, B]);
        script.copy_history(A, D);
        assert!(script.nodes[D].confirmer.is_current());
    }
    script.write(A, X);
    script.elect(&[A, B, D]);
    script.assert_certified(&[fresh_entry, change, X]);
}

#[test]
fn all_confirmers_elect_a_leader_after_every_one_rebooted() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    script.write(A, X);
    script.deliver_where(&[A, B], is_not_certificate);
    script.drop_messages();
    [A, B, C]
        .into_iter()
        .for_each(|node| script.restart(node, Restart::PowerLoss));
    script.wipe(A);
    script.write(C, Y);
    script.elect(&[C, A, B]);
    script.assert_certified(&[X, Y]);
    assert!(script.nodes.iter().all(|node| node.confirmer.is_current()));
}

#[test]
fn vote_record_that_outlives_its_unsynced_bodies_loses_no_acknowledgment() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    script.write(A, X);
    script.deliver_where(&[A, B], is_not_certificate);
    script.write(A, Y);
    script.is_sync_immediate = false;
    script.deliver(&[A, B]);
    script.is_sync_immediate = true;
    script.drop_messages();
    script.restart(B, Restart::TornPowerLoss);
    script.wipe(A);
    script.write(C, Z);
    script.elect(&[C, A, B]);
    script.assert_certified(&[X, Z]);
}

#[test]
fn conflicting_certificate_halts_the_node() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    certify_privately(&mut script, &[A, B], X);
    // The operator vouches for an empty disk, which exceeds the fault model.
    script.wipe(B);
    script.nodes[B].confirmer.trust_disk();
    script.write(C, Y);
    script.elect(&[C, B]);
    assert!(script.has_conflict);
    script.deliver_where(&[A, C], |body| matches!(body, Body::Certified(_)));
    assert!(
        script
            .outputs
            .iter()
            .any(|output| matches!(output, Output::Conflict(_)))
    );
    assert_eq!(
        script.nodes[A]
            .confirmer
            .get_wait_reason(Default::default()),
        Some(WaitReason::Halted)
    );
    let message_count = script.messages.len();
    script.deliver(&[A, C]);
    assert_eq!(script.messages.len(), message_count);
}

#[test]
fn messages_and_vote_records_survive_encoding() {
    let mut script = Script::new(3, 3);
    script.write(A, X);
    script.elect(&[A, B, C]);
    script.assert_certified(&[X]);
    for output in &script.outputs {
        match output {
            Output::Send { message, .. } => {
                let bytes = kumo_log::codec::encode(message);
                assert_eq!(
                    kumo_log::codec::decode("message", &bytes).as_ref(),
                    Ok(message)
                );
            }
            Output::Persist(record) => {
                assert_eq!(VoteRecord::decode(&record.encode()).as_ref(), Ok(record))
            }
            _ => {}
        }
    }
    assert!(VoteRecord::decode(&[2]).is_err());
}

#[test]
fn a_restored_majority_of_an_ended_epoch_and_a_lagging_confirmer_elect_no_leader() {
    for (planned_confirmer_count, has_conflict) in [(5, false), (3, true)] {
        let mut script = Script::new(5, 3);
        script.elect(&[A, B]);
        script.write(
            A,
            Entry::SetConfirmer {
                id: 0,
                node: D,
                is_confirmer: true,
            },
        );
        script.deliver(&[A, B]);
        script.drop_messages();
        for node in [A, B] {
            script.nodes[node].host.planned_confirmer_count = planned_confirmer_count;
            script.restart(node, Restart::RestoreAndReboot(Disk::new_unused().into()));
            script.nodes[node].host.entries.clear();
        }
        script.elect(&[A, B, C]);
        script.write(A, Entry::Write(1));
        script.deliver(&[A, B, C]);
        assert_eq!(script.has_conflict, has_conflict);
    }
}

#[test]
fn a_reverted_process_stops_voting_when_a_certificate_shows_a_vote_that_it_forgot() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B]);
    let image = script.nodes[B].clone();
    script.write(A, Entry::Write(1));
    script.deliver(&[A, B]);
    script.nodes[B] = image;
    script.copy_history(A, B);
    let node = &script.nodes[B];
    assert_eq!(
        node.confirmer.get_wait_reason(Default::default()),
        Some(WaitReason::Reverted)
    );
    assert_eq!(node.host.marker, None);
    script.elect(&[C, B]);
    assert!(!script.nodes[C].confirmer.is_leader());
}

#[test]
fn a_certificate_of_an_abandoned_chain_is_no_sign_of_a_revert() {
    for is_chain_chosen in [false, true] {
        let mut script = Script::new(3, 3);
        script.elect(&[A, B]);
        let mut backup = script.nodes[B].clone();
        backup.host.is_chain_chosen = is_chain_chosen;
        script.write(A, X);
        script.deliver(&[A, B]);
        script.nodes[B] = backup;
        let is_reverted = |script: &Script| {
            let confirmer = &script.nodes[B].confirmer;
            confirmer.get_wait_reason(Default::default()) == Some(WaitReason::Reverted)
        };
        script.duplicate_messages(|envelope| matches!(envelope.message.body, Body::Certified(_)));
        script.deliver_where(&[A, B], |body| matches!(body, Body::Certified(_)));
        assert_eq!(is_reverted(&script), !is_chain_chosen);
        // A forgotten vote in the node's own chain is always one.
        script.copy_history(A, B);
        assert!(is_reverted(&script));
    }
}

#[test]
#[should_panic(expected = "two certified chains conflict")]
fn known_issue_a_process_that_is_reverted_with_its_memory_votes_again() {
    let mut script = Script::new(3, 3);
    script.elect(&[A, B, C]);
    let image = script.nodes[B].clone();
    script.write(A, Entry::Write(1));
    script.deliver(&[A, B]);
    script.drop_messages();
    script.nodes[B] = image;
    script.elect(&[C, B]);
    script.write(C, Entry::Write(2));
    script.deliver(&[C, B]);
    script.assert_certified(&[Entry::Write(1)]);
}
