use super::*;
use crate::{
    context::confirmers::ConfirmerRole, local_log::writer::LocalWriter, replication::forks::Forks,
};
use kumo_sync::test_support::write_first_run;

#[test]
fn evidence_survives_a_restart_and_a_confirmer_appends_one_proof() {
    let mut node = Fixture::new(HUB);
    let context = &mut node.context;
    let run = write_first_run(context.storage.graph(), DEVICE, 0, &[], b"");
    Forks::default().record_fork(&mut context.storage, &mut context.env, vec![run.clone()]);
    let mut forks = Forks::read(&context.storage);
    assert!(forks.is_forked(&run.slice.log));
    assert!(matches!(node.take_events()[..], [Event::ForkRecorded(log)] if log == run.slice.log));

    let mut writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    for (is_confirmer, expected_count) in [(false, 0), (true, 1), (true, 1)] {
        node.advance_clock(Duration::from_secs(60));
        let role = ConfirmerRole {
            is_confirmer,
            ..ConfirmerRole::default()
        };
        let context = &mut node.context;
        forks.advance(role, context, &mut writer);
        assert_eq!(context.storage.graph().counts().held, expected_count);
    }
}
