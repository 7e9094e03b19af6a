//! A damaged device shows the staged entries of its clone, which may depend on the clone's branch of its own log.

use kumo_log::{Head, LogWriter};
use kumo_sim::WriteState;

use crate::{log_gaps::damage_log, support::*};

#[test]
fn a_write_forms_no_cycle_with_an_entry_that_follows_the_branch_of_a_clone() -> TestResult {
    let device = 3;
    let (mut cluster, ..) = damage_log(device, &[4])?;
    cluster.isolate_nodes(&[device]);
    let first_write = save_operations(&mut cluster, device, &[PUT])?;
    let WriteState::Saved(id) = *cluster.get_write_state(first_write) else {
        unreachable!("`save_operations` has checked the state");
    };
    let (keypair, database) = (
        cluster.get_keypair(device).clone(),
        *cluster.chain().database(),
    );
    let mut clone_log = LogWriter::new(keypair, database, [1; 16]);
    let clone_end = Head {
        log: id.log,
        length: id.index + 2,
    };
    let batch = sign_operation(&mut clone_log, &[clone_end], b"clone");
    assert_eq!(cluster.import_batch(device, &batch)?, Ok(()));
    run_seconds(&mut cluster, 2)?;
    assert_eq!(
        read_view(&cluster, device).get_log_length(&clone_log.head().log),
        1
    );
    let second_write = save_operations(&mut cluster, device, &[PUT])?;
    restart_node(&mut cluster, device, false)?;
    assert!(find_receipt(&cluster, device, second_write).is_some());
    Ok(())
}

#[test]
fn a_view_omits_the_staged_entries_of_clones_that_form_a_cycle() -> TestResult {
    let device = 3;
    let (mut cluster, ..) = damage_log(device, &[4])?;
    cluster.isolate_nodes(&[device]);
    let (keypair, database) = (
        cluster.get_keypair(device).clone(),
        *cluster.chain().database(),
    );
    let mut logs = [1, 2].map(|nonce| LogWriter::new(keypair.clone(), database, [nonce; 16]));
    let ends = logs.each_ref().map(|log| Head {
        length: 1,
        ..log.head()
    });
    for (log, head) in logs.iter_mut().zip(ends.into_iter().rev()) {
        assert_eq!(
            cluster.import_batch(device, &sign_operation(log, &[head], b"clone"))?,
            Ok(())
        );
        run_seconds(&mut cluster, 2)?;
    }
    let write = save_operations(&mut cluster, device, &[PUT])?;
    restart_node(&mut cluster, device, false)?;
    assert!(find_receipt(&cluster, device, write).is_some());
    assert_eq!(
        ends.map(|end| read_view(&cluster, device).get_log_length(&end.log)),
        [0, 0]
    );
    Ok(())
}
