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

#[test]
fn a_repeated_report_of_the_confirmed_branch_hides_no_fork() {
    use crate::{BranchRequest, context::jobs::JobOutput};
    use kumo_log::{ForkProof, batch::Batch};

    let (mut node, mut forks) = (Fixture::new(HUB), Forks::default());
    let link = node.add_peer(DEVICE, Access::Member);
    let [winning, losing] = [b"winning", b"losing."]
        .map(|bytes| write_first_run(node.context.storage.graph(), DEVICE, 0, &[], bytes));
    let batch = Batch::encode(vec![winning.clone()]);
    (node.context.storage.append_batch(batch, Vec::new())).unwrap();
    assert_eq!(super::confirmation::run_confirmer(&mut node, true), 2);
    // Both copies of the device repeat their reports at one interval, and the winning one is always first.
    for _ in 0..2 {
        for run in [&winning, &losing] {
            let request = BranchRequest {
                proof: ForkProof {
                    header: run.header,
                    losing_branch: run.signed_head(),
                },
                is_known_fork: true,
            };
            let call = super::rpc::receive_call(&mut node, link, &request);
            forks.answer_branch_request(call, &mut node.context);
            node.take_events();
            for output in node.take_outputs() {
                if let Output::Job(job) = output
                    && let JobOutput::BranchComparison(result) = *job.run().0
                {
                    forks.finish_comparison(&mut node.context, &node.view, result);
                }
            }
        }
        node.advance_clock(Duration::from_secs(5));
    }
    assert!(forks.is_forked(&losing.slice.log));
}
