//! Changes of roles and of the confirmer set (Autobase, etcd, raft-rs).

use std::time::Duration;

use kumo_chain::Role;
use kumo_replica::RequestError;
use kumo_sim::{Cluster, ClusterConfig, Violation, WriteState};
use kumo_view::{Outcome, Reason};

use crate::support::*;

fn start_with_candidates(confirmer_count: usize, hub_count: usize) -> Result<Cluster, Violation> {
    let config = ClusterConfig::new(hub_count, 1);
    start_cluster_with(ClusterConfig {
        confirmer_count,
        spare_count: 1,
        ..config
    })
}

#[test]
fn a_confirmer_is_replaced_twice_and_an_earlier_set_returns() -> TestResult {
    let mut cluster = start_with_candidates(5, 7)?;
    let first_keys = cluster.chain().confirmers().keys.clone();
    for (old, new) in [(4, 5), (5, 6), (6, 4)] {
        cluster.write_operations(7, &[PUT], false)?;
        confirm_roles(
            &mut cluster,
            0,
            &[(old, ADMIN_ROLES), (new, CONFIRMER_ROLES)],
        )?;
        confirm_write(&mut cluster, old)?;
    }
    finish_scenario(&mut cluster)?;
    assert_eq!(
        (
            cluster.chain().confirmers().epoch,
            &cluster.chain().confirmers().keys
        ),
        (3, &first_keys)
    );
    Ok(())
}

#[test]
fn many_confirmers_are_added_at_once_and_work_without_the_first() -> TestResult {
    let mut cluster = start_with_candidates(1, 5)?;
    confirm_roles(
        &mut cluster,
        0,
        &[1, 2, 3, 4].map(|hub| (hub, CONFIRMER_ROLES)),
    )?;
    cluster.stop_node(0, true);
    confirm_write(&mut cluster, 5)?;
    assert_eq!(cluster.chain().confirmers().keys.len(), 5);
    finish_scenario(&mut cluster)
}

#[test]
fn hubs_that_missed_two_removals_confirm_nothing_with_the_old_set() -> TestResult {
    let mut cluster = start_with_candidates(5, 5)?;
    cluster.isolate_nodes(&[3, 4]);
    confirm_roles(&mut cluster, 0, &[(4, ADMIN_ROLES)])?;
    confirm_roles(&mut cluster, 0, &[(3, ADMIN_ROLES)])?;
    cluster.heal_network();
    // Hubs 2 to 4 are a majority of the first set, but hub 2 is a minority of the third.
    cluster.isolate_nodes(&[2, 3, 4]);
    let write = save_operations(&mut cluster, 4, &[PUT])?;
    confirm_write(&mut cluster, 0)?;
    run_seconds(&mut cluster, 15)?;
    assert!(!cluster.is_confirmed(write));
    finish_scenario(&mut cluster)
}

#[test]
fn concurrent_removals_never_remove_the_last_confirmer() -> TestResult {
    let mut cluster = start_with_candidates(2, 2)?;
    for (admin, other) in [(0, 1), (1, 0)] {
        cluster.change_membership(admin, build_changes(&cluster, &[(other, ADMIN_ROLES)]))?;
    }
    finish_scenario(&mut cluster)?;
    assert_eq!(cluster.chain().confirmers().keys.len(), 1);
    let change = cluster.change_membership(
        0,
        build_changes(&cluster, &[(0, ADMIN_ROLES), (1, ADMIN_ROLES)]),
    )?;
    let state = wait_for_reply(&mut cluster, change)?;
    assert!(
        matches!(state, WriteState::Refused(RequestError::Change(_))),
        "{state:?}"
    );
    Ok(())
}

#[test]
fn a_confirmer_removes_itself_and_is_added_again() -> TestResult {
    let mut cluster = start_with_candidates(3, 3)?;
    confirm_roles(&mut cluster, 0, &[(0, &[])])?;
    assert!(!cluster.is_member(0));
    confirm_write(&mut cluster, 3)?;
    let change = cluster.change_membership(1, build_changes(&cluster, &[(0, CONFIRMER_ROLES)]))?;
    wait_until_confirmed(&mut cluster, change)?;
    cluster.converge()?;
    cluster.stop_node(1, false);
    confirm_write(&mut cluster, 0)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_change_without_a_majority_is_refused_and_never_takes_effect() -> TestResult {
    let mut cluster = start_with_candidates(3, 3)?;
    cluster.isolate_nodes(&[0]);
    let (start, change) = (
        cluster.now(),
        cluster.change_membership(0, build_changes(&cluster, &[(3, &[])]))?,
    );
    assert_eq!(
        wait_for_reply(&mut cluster, change)?,
        WriteState::Refused(RequestError::NoQuorum)
    );
    assert!((cluster.now() - start).as_secs() < 10);
    save_operations(&mut cluster, 0, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert!(cluster.is_member(3));
    Ok(())
}

#[test]
fn a_stopped_node_is_not_added_as_a_confirmer() -> TestResult {
    let mut cluster = start_with_candidates(3, 4)?;
    cluster.stop_node(3, false);
    let change = cluster.change_membership(0, build_changes(&cluster, &[(3, CONFIRMER_ROLES)]))?;
    let state = wait_for_reply(&mut cluster, change)?;
    assert!(
        matches!(state, WriteState::Refused(RequestError::NotCaughtUp { .. })),
        "{state:?}"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn offline_work_of_a_removed_writer_is_ordered_as_revoked_until_it_is_added_again() -> TestResult {
    let mut cluster = start_with_candidates(3, 3)?;
    cluster.isolate_nodes(&[3]);
    let offline = save_operations(&mut cluster, 3, &[format_stock_operation("receive", 5)])?;
    confirm_roles(&mut cluster, 0, &[(3, &[])])?;
    let count_at_removal = get_status(&cluster, 3).checkpoint_count;
    cluster.converge()?;
    let outcome = find_receipt(&cluster, 0, offline).unwrap().outcome;
    assert_eq!(outcome, Outcome::Rejected(Reason::WRITER_REVOKED));
    assert_eq!(get_status(&cluster, 3).checkpoint_count, count_at_removal);

    confirm_roles(&mut cluster, 0, &[(3, &[Role::Writer])])?;
    cluster.converge()?;
    save_operations(&mut cluster, 3, &[format_stock_operation("receive", 2)])?;
    finish_scenario(&mut cluster)?;
    assert_eq!(sum_stock(&cluster, 3, "north"), 2);
    Ok(())
}

#[test]
fn a_change_by_an_admin_who_is_removed_first_has_no_effect() -> TestResult {
    let mut cluster = start_with_candidates(3, 3)?;
    let changes = [(0, 1), (1, 0)].map(|(admin, other)| {
        (
            admin,
            build_changes(&cluster, &[(other, &[Role::Confirmer])]),
        )
    });
    for (admin, changes) in changes {
        cluster.change_membership(admin, changes)?;
    }
    finish_scenario(&mut cluster)?;
    let is_admin = |hub: &usize| get_status(&cluster, *hub).roles.contains(Role::Admin);
    assert_eq!((0..2).filter(is_admin).count(), 1);
    Ok(())
}

#[test]
fn a_non_member_gets_nothing_until_it_joins_after_a_long_history() -> TestResult {
    let mut cluster = start_with_candidates(2, 2)?;
    for index in 0..50 {
        confirm_write(&mut cluster, index % 3)?;
    }
    assert!(cluster.get_storage(3).unwrap().chain().is_none());
    // The new key replaces the device's, as in a key rotation.
    confirm_roles(&mut cluster, 0, &[(3, &[Role::Writer]), (2, &[])])?;
    wait_until_readable(&mut cluster, 3)?;
    confirm_write(&mut cluster, 3)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_reader_restarts_and_cannot_write() -> TestResult {
    let mut cluster = start_with_candidates(1, 1)?;
    confirm_roles(&mut cluster, 0, &[(1, &[Role::Reader])])?;
    restart_node(&mut cluster, 1, false)?;
    let write = cluster.write_operations(1, &[PUT], false)?;
    assert_eq!(
        wait_for_reply(&mut cluster, write)?,
        WriteState::Refused(RequestError::NotWriter)
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_at_any_call_of_a_confirmer_change_leaves_one_set() -> TestResult {
    for (node, call_count) in (0..4).flat_map(|node| (0..14).map(move |count| (node, 2 * count))) {
        let mut cluster = start_with_candidates(3, 4)?;
        cluster.crash_after_calls(node, call_count, call_count % 4 == 0);
        cluster.change_membership(
            0,
            build_changes(&cluster, &[(2, ADMIN_ROLES), (3, CONFIRMER_ROLES)]),
        )?;
        cluster.write_operations(4, &[PUT; 20], false)?;
        run_seconds(&mut cluster, 2)?;
        cluster.converge()?;
        confirm_write(&mut cluster, 4)?;
        assert_eq!(cluster.chain().confirmers().keys.len(), 3);
    }
    Ok(())
}

#[test]
fn a_lagging_device_learns_that_a_key_from_an_earlier_update_was_removed() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(1, 1)
    })?;
    let (key, checkpoint_count) = (
        cluster.get_keypair(2).public_key(),
        get_status(&cluster, 1).checkpoint_count,
    );
    // An update first lists the members that are linked to the confirmer.
    cluster.block_direction(1, 2);
    run_seconds(&mut cluster, 5)?;
    cluster.stall_bulk_lane(0);
    for (roles, is_member) in [
        (&[Role::Writer][..], true),
        (&[], false),
        (&[Role::Writer], true),
    ] {
        let change = cluster.change_membership(0, build_changes(&cluster, &[(2, roles)]))?;
        wait_until_confirmed(&mut cluster, change)?;
        if cluster.chain().checkpoint_count() == checkpoint_count + 1 {
            // Updates are sent only on a link that opens while the device lags.
            cluster.reset_links(1);
        }
        cluster.run_until(Duration::from_secs(5), |cluster| {
            cluster.get_members(1).unwrap().members.contains(&key) == is_member
        })?;
    }
    assert_eq!(get_status(&cluster, 1).checkpoint_count, checkpoint_count);
    finish_scenario(&mut cluster)
}

#[test]
fn a_pending_promotion_completes_unless_the_member_is_removed_first() -> TestResult {
    for is_removed in [false, true] {
        let mut cluster = start_with_candidates(1, 1)?;
        cluster.stall_bulk_lane(0);
        let changes = build_changes(&cluster, &[(2, CONFIRMER_ROLES)]);
        let change = cluster.change_membership(0, changes)?;
        assert_eq!(wait_for_reply(&mut cluster, change)?, WriteState::Unknown);
        assert!(cluster.is_member(2));
        if is_removed {
            confirm_roles(&mut cluster, 0, &[(2, &[])])?;
        }
        cluster.heal_network();
        run_seconds(&mut cluster, 20)?;
        let is_confirmer = cluster.chain().confirmers().keys.len() == 2;
        assert_eq!([cluster.is_member(2), is_confirmer], [!is_removed; 2]);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_role_change_does_not_revert_a_concurrent_removal() -> TestResult {
    for (remover, other_admin) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        let (mut cluster, device) = (start_with_candidates(3, 3)?, 3);
        for (admin, roles) in [(remover, &[][..]), (other_admin, &[Role::Reader])] {
            cluster.change_membership(admin, build_changes(&cluster, &[(device, roles)]))?;
        }
        finish_scenario(&mut cluster)?;
        assert!(!cluster.is_member(device));
    }
    Ok(())
}

#[test]
fn a_removed_device_keeps_its_revocation_after_checkpoints_from_a_lagging_peer() -> TestResult {
    let (relay, tablet) = (3, 4);
    let is_revoked =
        |cluster: &kumo_sim::Cluster| read_view(cluster, tablet).revocation().is_some();
    for has_write in [true, false] {
        let mut cluster = start_cluster_with(kumo_sim::ClusterConfig {
            camp_count: std::num::NonZeroUsize::new(1),
            ..kumo_sim::ClusterConfig::new(3, 2)
        })?;
        cluster.isolate_nodes(&[tablet]);
        run_seconds(&mut cluster, 40)?;
        let write =
            (has_write.then(|| save_operations(&mut cluster, tablet, &[PUT]))).transpose()?;
        confirm_write(&mut cluster, relay)?;
        run_seconds(&mut cluster, 5)?;
        let lagging_count = get_status(&cluster, relay).checkpoint_count;
        cluster.stop_node(relay, false);
        confirm_roles(&mut cluster, 0, &[(tablet, &[])])?;
        run_seconds(&mut cluster, 5)?;
        cluster.heal_network();
        cluster.run_until(TIMEOUT, |cluster| is_revoked(cluster))?;
        assert!(get_status(&cluster, tablet).checkpoint_count < lagging_count);

        for hub in 0..relay {
            cluster.block_direction(hub, tablet);
            cluster.stall_bulk_lane(hub);
        }
        run_seconds(&mut cluster, 60)?;
        cluster.start_node(relay)?;
        run_seconds(&mut cluster, 60)?;
        assert_eq!(get_status(&cluster, tablet).checkpoint_count, lagging_count);
        assert!(is_revoked(&cluster), "the revocation has ended");
        if let Some(write) = write {
            assert!(
                !find_receipt(&cluster, tablet, write)
                    .unwrap()
                    .outcome
                    .is_applied()
            );
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn an_offline_admin_that_has_lost_its_appointment_answers_catching_up() -> TestResult {
    let [admin, device] = [1, 2];
    for is_restored in [false, true] {
        let cluster = &mut start_cluster(1, 2)?;
        let backup = cluster.back_up_disk(admin);
        confirm_roles(cluster, 0, &[(admin, ADMIN_ROLES)])?;
        cluster.converge()?;
        cluster.isolate_nodes(&[admin]);
        if is_restored {
            cluster.restore_disk(admin, &backup);
        } else {
            cluster.delete_file(admin, "history/");
            cluster.delete_file(admin, "wal/");
        }
        cluster.start_node(admin)?;
        run_seconds(cluster, 60)?;
        let change = cluster.change_membership(admin, build_changes(cluster, &[(device, &[])]))?;
        assert_eq!(
            wait_for_reply(cluster, change)?,
            WriteState::Refused(RequestError::CatchingUp)
        );
        finish_scenario(cluster)?;
    }
    Ok(())
}
