//! Stock that is counted twice, or goes negative, after a merge (Open mSupply, OpenLMIS).

use kumo_ledger::query;

use crate::support::*;

#[test]
fn two_offline_issues_of_the_last_pallet_give_one_conflict_everywhere() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 1)])?;
    cluster.converge()?;
    for device in [1, 2] {
        cluster.isolate_nodes(&[device]);
        save_operations(&mut cluster, device, &[format_stock_operation("issue", 1)])?;
    }
    finish_scenario(&mut cluster)?;
    for node in 0..3 {
        let conflicts = query::list_conflicts(&read_view(&cluster, node), None, None, FIRST_PAGE);
        assert_eq!(
            (
                sum_stock(&cluster, node, "north"),
                conflicts.unwrap().items.len()
            ),
            (0, 1)
        );
    }
    Ok(())
}

#[test]
fn a_handoff_that_is_accepted_twice_and_cancelled_concurrently_moves_its_goods_once() -> TestResult
{
    let mut cluster = start_cluster(1, 3)?;
    let offer = r#"{"type":"handoff.offer","handoff":"h","from":"north","to":"south","item":"rice","quantity":4}"#;
    save_operations(
        &mut cluster,
        0,
        &[&format_stock_operation("receive", 10), offer],
    )?;
    cluster.converge()?;
    for (device, kind) in [(1, "accept"), (2, "cancel"), (3, "accept")] {
        cluster.isolate_nodes(&[device]);
        let write = save_operations(
            &mut cluster,
            device,
            &[format!(r#"{{"type":"handoff.{kind}","handoff":"h"}}"#)],
        )?;
        cluster.retry_write(write)?;
    }
    finish_scenario(&mut cluster)?;
    assert_eq!(
        sum_stock(&cluster, 0, "north") + sum_stock(&cluster, 0, "south"),
        10
    );
    Ok(())
}

#[test]
fn a_count_commutes_with_a_concurrent_offline_issue() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 10)])?;
    cluster.converge()?;
    cluster.isolate_nodes(&[1]);
    save_operations(
        &mut cluster,
        1,
        &[r#"{"type":"stock.count","site":"north","item":"rice","counted":9}"#],
    )?;
    save_operations(&mut cluster, 0, &[format_stock_operation("issue", 3)])?;
    finish_scenario(&mut cluster)?;
    assert_eq!(sum_stock(&cluster, 1, "north"), 6);
    Ok(())
}

#[test]
fn an_issue_against_a_reservation_survives_any_merge() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let goods = r#""reservation":"r","site":"north","item":"rice","quantity":4"#;
    let reserve = format!(r#"{{"type":"stock.reserve",{goods}}}"#);
    save_operations(
        &mut cluster,
        1,
        &[format_stock_operation("receive", 5), reserve],
    )?;
    cluster.converge()?;
    cluster.isolate_nodes(&[1]);
    let issue = save_operations(
        &mut cluster,
        1,
        &[format!(r#"{{"type":"stock.issue",{goods}}}"#)],
    )?;
    assert!(find_receipt(&cluster, 1, issue).unwrap().is_guaranteed);
    save_operations(
        &mut cluster,
        0,
        &[
            format_stock_operation("issue", 5),
            format_stock_operation("issue", 1),
        ],
    )?;
    finish_scenario(&mut cluster)?;
    assert!(
        find_receipt(&cluster, 0, issue)
            .unwrap()
            .outcome
            .is_applied()
    );
    assert_eq!(sum_stock(&cluster, 0, "north"), 0);
    Ok(())
}

#[test]
fn a_node_cleans_a_name_that_its_caller_did_not_clean() -> TestResult {
    let cluster = &mut start_cluster(1, 1)?;
    let operation = format_stock_operation("receive", 1).replace("north", "north ");
    save_operations(cluster, 1, &[operation])?;
    cluster.converge()?;
    assert_eq!(
        ["north ", "north"].map(|site| sum_stock(cluster, 0, site)),
        [0, 1]
    );
    Ok(())
}
