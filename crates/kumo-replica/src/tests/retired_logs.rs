use kumo_chain::{ChainState, Change, Effect};
use kumo_log::{LogWriter, batch::Batch};
use kumo_store::HistoryRecord;
use kumo_view::{ViewError, ViewKind};

use super::*;
use crate::test_support::{append_run, open_log};

/// Confirms one more entry of `log`, with generations of one log.
fn confirm_entry(node: &mut Fixture, log: &mut LogWriter) -> ChainState {
    let storage = &mut node.context.storage;
    storage
        .append_batch(Batch::encode(vec![append_run(log, &[], b"")]), Vec::new())
        .unwrap();
    let chain = storage.chain().clone();
    let mut proposal = storage
        .graph_mut()
        .propose(&chain, &Default::default())
        .unwrap()
        .unwrap();
    proposal.checkpoint.effects.push(Effect {
        entry: Effect::NO_ENTRY,
        changes: vec![Change::SetGenerationLogCount(1)],
        closed_log: None,
    });
    let record = HistoryRecord {
        checkpoint: proposal.checkpoint,
        pack: proposal.pack.bytes,
        certificate: None,
        audit_signatures: Vec::new(),
    };
    storage.commit_checkpoints(&[record]).unwrap();
    storage.sync_now().unwrap();
    storage.chain().clone()
}

#[test]
fn a_checkpoint_counts_as_pruned_while_the_chain_has_only_a_prefix_of_its_log() {
    let mut node = Fixture::new(HUB);
    let mut logs = [0, 1, 2].map(|nonce| open_log(node.context.storage.graph(), DEVICE, nonce));
    let [first_chain, .., last_chain] =
        [0, 0, 1, 2].map(|index| confirm_entry(&mut node, &mut logs[index]));
    let read_entry = |node: &mut Fixture| {
        node.publish_view();
        node.view
            .read(ViewKind::Confirmed)
            .unwrap()
            .read_history(1, 1)
    };
    node.publish_view();
    let mut partial_chain = last_chain.without_retired_logs();
    partial_chain.inherit_logs(&first_chain);
    node.context
        .storage
        .learn_logs(|chain| *chain = partial_chain)
        .unwrap();
    assert!(matches!(read_entry(&mut node), Err(ViewError::Pruned(_))));
    node.context
        .storage
        .learn_logs(|chain| *chain = last_chain)
        .unwrap();
    assert_eq!(read_entry(&mut node).unwrap()[0].id.index, 1);
}
