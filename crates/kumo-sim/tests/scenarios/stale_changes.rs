//! Membership changes by an admin that lacks other changes of the same members.

use kumo_chain::{Change, Member, MembershipEntry, Role, Roles};
use kumo_log::{EntriesBuilder, EntryFields, Keypair, LogWriter, Payload, batch::Batch, codec};
use kumo_replica::{Request, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};
use kumo_view::Outcome;

use crate::support::*;

const HUB: NodeId = 0;
const LAPTOP: NodeId = 1;
const TABLET: NodeId = 2;
const SPARE: NodeId = 3;

fn start_with_laptop() -> Result<Cluster, Violation> {
    start_with_laptop_and_rules(None)
}

fn start_with_laptop_and_rules(rules_version: Option<u32>) -> Result<Cluster, Violation> {
    start_cluster_with(ClusterConfig {
        rules_version,
        confirmer_count: 1,
        spare_count: 1,
        ..ClusterConfig::new(2, 1)
    })
}

fn build_guest(key_seed: u8) -> Member {
    Member {
        name: "guest".to_owned(),
        key: Keypair::from_seed([key_seed; 32]).public_key(),
        roles: [Role::Admin].into(),
    }
}

fn get_roles(cluster: &Cluster, node: NodeId) -> Roles {
    (cluster.chain().membership()).get_roles(&cluster.get_keypair(node).public_key())
}

fn confirm_change(cluster: &mut Cluster, change: Change) -> TestResult {
    let write = cluster.change_membership(HUB, vec![change])?;
    wait_until_confirmed(cluster, write)
}

/// Saves `change` on the laptop, which loses its uplink before it sends the entry.
fn save_delayed_change(cluster: &mut Cluster, change: Change) -> Result<WriteId, Violation> {
    run_seconds(cluster, 2)?;
    let write = cluster.change_membership(LAPTOP, vec![change])?;
    cluster.set_sync_delay(LAPTOP, std::time::Duration::from_secs(1));
    cluster.run_for(std::time::Duration::from_millis(500))?;
    cluster.isolate_nodes(&[LAPTOP]);
    let state = wait_for_reply(cluster, write)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    assert!(!cluster.is_confirmed(write));
    cluster.set_sync_delay(LAPTOP, std::time::Duration::ZERO);
    Ok(write)
}

#[test]
fn an_inviter_that_lacks_a_revocation_enrols_nobody() -> TestResult {
    for is_download_stalled in [false, true] {
        let mut cluster = start_with_laptop()?;
        cluster.isolate_nodes(&[LAPTOP]);
        confirm_change(&mut cluster, Change::Put(build_guest(1)))?;
        confirm_change(&mut cluster, Change::Remove("guest".to_owned()))?;
        cluster.heal_network();
        if is_download_stalled {
            cluster.stall_bulk_lane(HUB);
            cluster.stall_bulk_lane(TABLET);
        }
        let request = Request::EnrolMember {
            member: build_guest(2),
            earlier_key_count: 0,
        };
        let error = cluster.run_command(LAPTOP, request)?.unwrap_err();
        assert!(
            is_download_stalled || error == RequestError::Superseded,
            "{error}"
        );
        finish_scenario(&mut cluster)?;
        assert_eq!(cluster.chain().membership().count_keys_named("guest"), 1);
    }
    Ok(())
}

#[test]
fn a_removal_keeps_a_replacement_that_its_admin_had_not_seen() -> TestResult {
    for is_saved_first in [true, false] {
        let (mut cluster, removal) = (start_with_laptop()?, Change::Remove("guest".to_owned()));
        confirm_change(&mut cluster, Change::Put(build_guest(1)))?;
        run_seconds(&mut cluster, 2)?;
        match is_saved_first {
            true => drop(save_delayed_change(&mut cluster, removal.clone())?),
            false => cluster.isolate_nodes(&[LAPTOP]),
        }
        confirm_change(&mut cluster, removal.clone())?;
        confirm_change(&mut cluster, Change::Put(build_guest(2)))?;
        if !is_saved_first {
            cluster.change_membership(LAPTOP, vec![removal])?;
        }
        finish_scenario(&mut cluster)?;
        let membership = cluster.chain().membership();
        assert_eq!(membership.find_member("guest"), Some(&build_guest(2)));
    }
    Ok(())
}

#[test]
fn a_change_follows_the_unconfirmed_change_of_its_own_node() -> TestResult {
    for is_restarted in [false, true] {
        let mut cluster = start_with_laptop()?;
        let grant = cluster.build_change(TABLET, ADMIN_ROLES);
        let grant = save_delayed_change(&mut cluster, grant)?;
        if is_restarted {
            restart_node(&mut cluster, LAPTOP, false)?;
        }
        let changes = build_changes(&cluster, &[(TABLET, &[Role::Writer])]);
        cluster.heal_network();
        [HUB, LAPTOP, TABLET]
            .into_iter()
            .for_each(|node| cluster.stall_bulk_lane(node));
        cluster.reset_links(LAPTOP);
        let revocation = cluster.change_membership(LAPTOP, changes)?;
        run_seconds(&mut cluster, 4)?;
        assert!(get_status(&cluster, LAPTOP).has_quorum && !cluster.is_confirmed(grant));
        assert_eq!(*cluster.get_write_state(revocation), WriteState::Pending);
        finish_scenario(&mut cluster)?;
        let receipt = find_receipt(&cluster, HUB, revocation).unwrap();
        assert_eq!(receipt.outcome, Outcome::Applied);
        assert_eq!(get_roles(&cluster, TABLET), [Role::Writer].into());
    }
    Ok(())
}

#[test]
fn an_applied_change_that_restates_the_seen_roles_sets_them() -> TestResult {
    let mut cluster = start_with_laptop()?;
    let change = cluster.build_change(TABLET, &[Role::Writer]);
    let write = save_delayed_change(&mut cluster, change)?;
    confirm_roles(&mut cluster, HUB, &[(TABLET, ADMIN_ROLES)])?;
    finish_scenario(&mut cluster)?;
    assert_eq!(
        find_receipt(&cluster, HUB, write).unwrap().outcome == Outcome::Applied,
        get_roles(&cluster, TABLET) == [Role::Writer].into()
    );
    Ok(())
}

#[test]
fn a_request_for_the_reader_role_ends_a_pending_promotion() -> TestResult {
    for admin in [HUB, LAPTOP] {
        let mut cluster = start_with_laptop()?;
        let changes = build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES)]);
        let promotion = cluster.change_membership(HUB, changes)?;
        cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))?;
        cluster.pause_node(SPARE);
        assert_eq!(
            wait_for_reply(&mut cluster, promotion)?,
            WriteState::Unknown
        );
        confirm_roles(&mut cluster, admin, &[(SPARE, &[Role::Reader])])?;
        cluster.resume_node(SPARE)?;
        run_seconds(&mut cluster, 30)?;
        finish_scenario(&mut cluster)?;
        assert_eq!(get_roles(&cluster, SPARE), [Role::Reader].into());
    }
    Ok(())
}

#[test]
fn a_delayed_change_does_not_demote_a_confirmer() {
    [Some(1), Some(2), None]
        .into_iter()
        .for_each(check_delayed_demotion);
}

fn check_delayed_demotion(rules_version: Option<u32>) {
    let mut cluster = start_with_laptop_and_rules(rules_version).unwrap();
    let change = cluster.build_change(SPARE, &[Role::Writer]);
    save_delayed_change(&mut cluster, change).unwrap();
    for roles in [&[Role::Writer], CONFIRMER_ROLES] {
        confirm_roles(&mut cluster, HUB, &[(SPARE, roles)]).unwrap();
    }
    finish_scenario(&mut cluster).unwrap();
    assert!(
        get_roles(&cluster, SPARE).contains(Role::Confirmer),
        "a delayed change reverted a promotion"
    );
}

#[test]
fn a_pending_promotion_is_not_appended_by_an_admin_that_lacks_its_withdrawal() -> TestResult {
    let mut cluster = start_with_laptop()?;
    let changes = build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES)]);
    let promotion = cluster.change_membership(LAPTOP, changes)?;
    cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))?;
    cluster.pause_node(SPARE);
    assert_eq!(
        wait_for_reply(&mut cluster, promotion)?,
        WriteState::Unknown
    );
    cluster.isolate_nodes(&[LAPTOP]);
    cluster.resume_node(SPARE)?;
    confirm_roles(&mut cluster, HUB, &[(SPARE, &[Role::Reader])])?;
    run_seconds(&mut cluster, 30)?;
    cluster.heal_network();
    for node in [HUB, TABLET, SPARE] {
        cluster.stall_bulk_lane(node);
    }
    run_seconds(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert_eq!(get_roles(&cluster, SPARE), [Role::Reader].into());
    Ok(())
}

#[test]
fn an_invitation_is_enrolled_although_its_three_round_trips_exceed_one_timeout() -> TestResult {
    let mut config = ClusterConfig {
        confirmer_count: 1,
        ..ClusterConfig::new(2, 0)
    };
    config.network.min_delay = std::time::Duration::from_millis(1300);
    config.network.max_delay = config.network.min_delay;
    let mut cluster = start_cluster_with(config)?;
    // The checker accepts a new member only if a recorded request names its key.
    confirm_change(&mut cluster, Change::Put(build_guest(1)))?;
    run_seconds(&mut cluster, 2)?;
    let (start, request) = (
        cluster.now(),
        Request::EnrolMember {
            member: build_guest(1),
            earlier_key_count: 0,
        },
    );
    let reply = cluster.run_command(LAPTOP, request)?;
    assert!(
        reply.is_ok() && (cluster.now() - start).as_secs() >= 7,
        "{reply:?} after {:?}",
        cluster.now() - start
    );
    Ok(())
}

/// Has the laptop promote the spare node, which is paused once it is a reader.
fn start_pending_promotion(rules_version: u32) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        spare_count: 1,
        rules_version: Some(rules_version),
        ..ClusterConfig::new(2, 1)
    })?;
    let changes = build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES)]);
    let promotion = cluster.change_membership(LAPTOP, changes)?;
    cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))?;
    cluster.pause_node(SPARE);
    assert_eq!(
        wait_for_reply(&mut cluster, promotion)?,
        WriteState::Unknown
    );
    Ok(cluster)
}

/// Restarts the laptop while its promotion of the spare node is pending. Returns that node's final roles.
fn restart_during_promotion(
    rules_version: u32,
    withdrawing_admin: Option<NodeId>,
) -> Result<Roles, Violation> {
    let mut cluster = start_pending_promotion(rules_version)?;
    restart_node(&mut cluster, LAPTOP, true)?;
    if withdrawing_admin == Some(HUB) {
        cluster.stop_node(LAPTOP, false);
    }
    if let Some(admin) = withdrawing_admin {
        confirm_roles(&mut cluster, admin, &[(SPARE, &[Role::Reader])])?;
    }
    restart_node(&mut cluster, LAPTOP, true)?;
    cluster.resume_node(SPARE)?;
    run_seconds(&mut cluster, 30)?;
    finish_scenario(&mut cluster)?;
    Ok(get_roles(&cluster, SPARE))
}

#[test]
fn a_withdrawn_promotion_does_not_complete_after_a_restart() -> TestResult {
    for (rules_version, admin) in [
        (4, HUB),
        (4, LAPTOP),
        (3, HUB),
        (3, LAPTOP),
        (2, HUB),
        (2, LAPTOP),
        (1, HUB),
        (1, LAPTOP),
    ] {
        assert_eq!(
            restart_during_promotion(rules_version, Some(admin))?,
            [Role::Reader].into(),
            "rules_version {rules_version}, admin {admin}"
        );
    }
    Ok(())
}

#[test]
fn a_pending_promotion_completes_after_a_restart() -> TestResult {
    for rules_version in 1..=4 {
        assert!(
            restart_during_promotion(rules_version, None)?.contains(Role::Confirmer),
            "a restart dropped a pending promotion under rules_version {rules_version}"
        );
    }
    Ok(())
}

/// Confirms an entry that makes the tablet an admin, and omits the spare node, while the laptop is down.
fn resume_promotion_after_change(
    rules_version: u32,
    is_first_format: bool,
) -> Result<Cluster, Violation> {
    let mut cluster = start_pending_promotion(rules_version)?;
    cluster.stop_node(LAPTOP, true);
    let changes = vec![cluster.build_change(TABLET, ADMIN_ROLES)];
    let body = match is_first_format {
        true => codec::encode(&changes),
        false => MembershipEntry::new(cluster.chain().membership(), changes).encode(),
    };
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: cluster.chain().checkpoint_count(),
        heads: &[],
        payload: Payload::Membership(&body),
    });
    let (keypair, database) = (
        cluster.get_keypair(HUB).clone(),
        *cluster.chain().database(),
    );
    let run = LogWriter::new(keypair, database, [0; 16]).append(&builder.finish());
    cluster.import_batch(HUB, &Batch::encode(run))?.unwrap();
    run_seconds(&mut cluster, 2)?;
    cluster.start_node(LAPTOP)?;
    cluster.resume_node(SPARE)?;
    run_seconds(&mut cluster, 30)?;
    Ok(cluster)
}

/// An admin of an earlier release omits the withdrawn member from its entry, so that entry must be rejected.
#[test]
fn a_stored_promotion_completes_and_no_applied_entry_hides_its_withdrawal() -> TestResult {
    for rules_version in 1..=4 {
        for is_first_format in [false, true] {
            let cluster = resume_promotion_after_change(rules_version, is_first_format)?;
            assert!(get_roles(&cluster, SPARE).contains(Role::Confirmer));
            assert_eq!(
                get_roles(&cluster, TABLET).contains(Role::Admin),
                !is_first_format
            );
        }
    }
    Ok(())
}

#[test]
fn a_pending_enrolment_does_not_survive_the_revocation_of_its_invitation() {
    [Some(1), Some(2), None]
        .into_iter()
        .for_each(check_revoked_enrolment);
}

fn check_revoked_enrolment(rules_version: Option<u32>) {
    let mut cluster = start_with_laptop_and_rules(rules_version).unwrap();
    save_delayed_change(&mut cluster, Change::Put(build_guest(2))).unwrap();
    // Another key with the invited name revokes the invitation.
    confirm_change(&mut cluster, Change::Put(build_guest(1))).unwrap();
    confirm_change(&mut cluster, Change::Remove("guest".to_owned())).unwrap();
    finish_scenario(&mut cluster).unwrap();
    assert!(
        cluster.chain().membership().find_member("guest").is_none(),
        "the revoked invitation enrolled its holder"
    );
}

#[test]
fn an_abandoned_promotion_removes_its_reader_and_is_not_reported_as_refused() {
    let mut cluster = start_with_laptop().unwrap();
    let changes = build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES), (TABLET, ADMIN_ROLES)]);
    let request = cluster.change_membership(LAPTOP, changes).unwrap();
    (cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))).unwrap();
    cluster.pause_node(SPARE);
    confirm_roles(&mut cluster, HUB, &[(TABLET, &[Role::Reader])]).unwrap();
    cluster.resume_node(SPARE).unwrap();
    run_seconds(&mut cluster, 30).unwrap();
    let expected = RequestError::PromotionAbandoned {
        name: format!("node-{SPARE}"),
        cause: RequestError::Superseded.into(),
    };
    assert_eq!(cluster.last_promotion_error(), Some(&expected));
    assert_eq!(*cluster.get_write_state(request), WriteState::Unknown);
    assert_eq!(get_roles(&cluster, SPARE), Roles::default());
    assert_eq!(get_roles(&cluster, TABLET), [Role::Reader].into());
}

/// Returns the confirmer count after an admin of an earlier release has added two hubs to a full plan of three.
fn count_confirmers_after_unchecked_promotion(rules_version: Option<u32>) -> usize {
    let mut cluster = start_cluster_with(ClusterConfig {
        rules_version,
        confirmer_count: 3,
        planned_confirmer_count: Some(3),
        allows_growth_past_plan: false,
        ..ClusterConfig::new(5, 0)
    })
    .unwrap();
    // That admin checks no plan, and does not mark its entry.
    let changes = build_changes(&cluster, &[(3, CONFIRMER_ROLES), (4, CONFIRMER_ROLES)]);
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: cluster.chain().checkpoint_count(),
        heads: &[],
        payload: Payload::Membership(&codec::encode(&changes)),
    });
    let (keypair, database) = (cluster.get_keypair(0).clone(), *cluster.chain().database());
    let run = LogWriter::new(keypair, database, [0; 16]).append(&builder.finish());
    let length = cluster.chain().confirmed_length();
    cluster
        .import_batch(0, &Batch::encode(run))
        .unwrap()
        .unwrap();
    (cluster.run_until(TIMEOUT, |cluster| {
        cluster.chain().confirmed_length() > length
    }))
    .unwrap();
    let get_roles =
        |hub| (cluster.chain().membership()).get_roles(&cluster.get_keypair(hub).public_key());
    (0..5)
        .filter(|hub| get_roles(*hub).contains(Role::Confirmer))
        .count()
}

#[test]
fn an_admin_of_an_earlier_release_adds_no_hub_past_the_plan() {
    for rules_version in [Some(1), Some(2), None] {
        assert_eq!(count_confirmers_after_unchecked_promotion(rules_version), 3);
    }
}

#[test]
fn a_delayed_role_change_does_not_undo_a_removal_under_the_first_rules() -> TestResult {
    let mut cluster = start_with_laptop_and_rules(Some(1))?;
    let change = cluster.build_change(TABLET, ADMIN_ROLES);
    save_delayed_change(&mut cluster, change)?;
    confirm_roles(&mut cluster, HUB, &[(TABLET, &[])])?;
    finish_scenario(&mut cluster)?;
    assert!(!cluster.is_member(TABLET));
    Ok(())
}

#[test]
fn a_majority_raises_the_protocol_version_of_an_idle_database_once() -> TestResult {
    let mut cluster = Cluster::start(ClusterConfig {
        parameters: kumo_chain::Parameters::FIRST,
        ..ClusterConfig::new(3, 1)
    })?;
    cluster.stop_node(1, false);
    cluster.stop_node(2, false);
    run_seconds(&mut cluster, 20)?;
    assert_eq!(cluster.chain().protocol_version(), 1);
    cluster.start_node(1)?;
    cluster.run_until(TIMEOUT, |cluster| cluster.chain().protocol_version() == 2)?;
    cluster.start_node(2)?;
    run_seconds(&mut cluster, 20)?;
    assert_eq!(cluster.chain().confirmed_length(), 1);
    for node in 0..4 {
        assert_eq!(read_view(&cluster, node).chain().protocol_version(), 2);
    }
    finish_scenario(&mut cluster)
}

/// The laptop has added the spare hub as a reader, and waits for it to catch up.
fn start_with_pending_promotion() -> Result<Cluster, Violation> {
    let mut cluster = start_with_laptop()?;
    cluster.change_membership(LAPTOP, build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES)]))?;
    cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))?;
    cluster.pause_node(SPARE);
    run_seconds(&mut cluster, 30)?;
    assert_eq!(get_roles(&cluster, SPARE), [Role::Reader].into());
    Ok(cluster)
}

#[test]
fn a_candidate_loses_its_access_once_its_sponsor_has_lost_the_request() -> TestResult {
    let cluster = &mut start_with_pending_promotion()?;
    cluster.wipe_disk(LAPTOP);
    cluster.start_node(LAPTOP)?;
    run_seconds(cluster, 30)?;
    assert_eq!(get_roles(cluster, SPARE), Roles::default());
    cluster.resume_node(SPARE)?;
    run_seconds(cluster, 10)?;
    // No admin has decided on that removal, so the repetition needs no option.
    let changes = build_changes(cluster, &[(SPARE, CONFIRMER_ROLES)]);
    let request = kumo_replica::Request::ChangeMembership(changes, Default::default());
    cluster.run_command(LAPTOP, request)?.unwrap();
    finish_scenario(cluster)?;
    assert!(get_roles(cluster, SPARE).contains(Role::Confirmer));
    Ok(())
}

#[test]
fn a_candidate_loses_its_access_with_the_admin_role_of_its_sponsor() -> TestResult {
    for roles in [&[Role::Writer][..], &[]] {
        let cluster = &mut start_with_pending_promotion()?;
        confirm_roles(cluster, HUB, &[(LAPTOP, roles)])?;
        assert_eq!(get_roles(cluster, SPARE), Roles::default());
        finish_scenario(cluster)?;
    }
    Ok(())
}

#[test]
fn a_candidate_that_another_request_has_named_outlasts_its_sponsor() -> TestResult {
    let cluster = &mut start_with_pending_promotion()?;
    confirm_roles(cluster, HUB, &[(SPARE, &[Role::Reader])])?;
    confirm_roles(cluster, HUB, &[(LAPTOP, &[])])?;
    finish_scenario(cluster)?;
    assert_eq!(get_roles(cluster, SPARE), [Role::Reader].into());
    Ok(())
}

#[test]
fn a_promotion_at_the_change_limit_is_confirmed_or_enrols_no_reader() -> TestResult {
    for excess_count in [0, 1] {
        let mut cluster = start_with_laptop()?;
        // The simulator appends one change to each request.
        let count = kumo_chain::MAX_CHANGES - 2 + excess_count;
        let mut changes = vec![cluster.build_change(TABLET, &[Role::Writer]); count];
        changes.push(cluster.build_change(SPARE, CONFIRMER_ROLES));
        let request = cluster.change_membership(HUB, changes)?;
        let state = wait_for_reply(&mut cluster, request)?;
        run_seconds(&mut cluster, 5)?;
        if excess_count == 0 {
            assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
            assert!(get_roles(&cluster, SPARE).contains(Role::Confirmer));
        } else {
            let error = RequestError::ItemCount(kumo_chain::MAX_CHANGES + 1);
            assert_eq!(state, WriteState::Refused(error));
            let key = cluster.get_keypair(SPARE).public_key();
            assert_eq!(cluster.chain().membership().count_changes(&key), 0);
        }
    }
    Ok(())
}

#[test]
fn a_clone_of_the_sponsor_does_not_remove_its_candidate() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        spare_count: 1,
        camp_count: std::num::NonZeroUsize::new(1),
        ..ClusterConfig::new(2, 1)
    })?;
    confirm_roles(&mut cluster, HUB, &[(TABLET, ADMIN_ROLES)])?;
    cluster.converge()?;
    let clone = cluster.clone_node(TABLET);
    cluster.start_node(clone)?;
    run_seconds(&mut cluster, 60)?;
    cluster.run_until(TIMEOUT, |cluster| get_status(cluster, TABLET).has_quorum)?;
    cluster.change_membership(TABLET, build_changes(&cluster, &[(SPARE, CONFIRMER_ROLES)]))?;
    cluster.run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))?;
    cluster.pause_node(SPARE);
    run_seconds(&mut cluster, 60)?;
    assert_eq!(get_roles(&cluster, SPARE), [Role::Reader].into());
    Ok(())
}

#[test]
#[should_panic(expected = "the candidate keeps its access")]
fn known_issue_a_candidate_keeps_its_access_while_its_sponsor_is_gone() {
    let cluster = &mut start_with_pending_promotion().unwrap();
    cluster.wipe_disk(LAPTOP);
    run_seconds(cluster, 120).unwrap();
    assert!(!cluster.is_member(SPARE), "the candidate keeps its access");
}

#[test]
#[should_panic(expected = "the clone has removed the candidate")]
fn known_issue_an_undetected_clone_of_the_sponsor_removes_its_candidate() {
    let cluster = &mut start_with_laptop().unwrap();
    let clone = cluster.clone_node(LAPTOP);
    cluster.pause_node(SPARE);
    let changes = build_changes(cluster, &[(SPARE, CONFIRMER_ROLES)]);
    cluster.change_membership(LAPTOP, changes).unwrap();
    cluster
        .run_until(TIMEOUT, |cluster| cluster.is_member(SPARE))
        .unwrap();
    cluster.isolate_nodes(&[LAPTOP]);
    cluster.start_node(clone).unwrap();
    run_seconds(cluster, 60).unwrap();
    assert!(
        cluster.is_member(SPARE),
        "the clone has removed the candidate"
    );
}
