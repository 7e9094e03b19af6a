//! Work that the core thread must not repeat, and must not pass on to peers.

use std::collections::BTreeMap;

use kumo_log::{
    batch::{Batch, read_directory},
    work::{WorkKind, measure_work},
};

use super::fleet::{Fleet, OPERATION};
use crate::{Collection, ProposalLimits};

#[test]
fn a_pipeline_of_checkpoints_hashes_each_entry_once() {
    let mut fleet = Fleet::new(1, 1);
    fleet.write(0, &[0; 3000]);
    let graph = &mut fleet.nodes[0].graph;
    let limits = ProposalLimits {
        max_entries: 500,
        ..ProposalLimits::default()
    };
    let ((), work) = measure_work(|| {
        let (mut base, mut pipeline) = (graph.chain().clone(), Vec::new());
        while let Some(proposal) = graph.propose(&base, &limits).unwrap() {
            let collection = graph.collect(&base, &proposal.checkpoint).unwrap();
            assert!(matches!(collection, Collection::Ready(_)));
            base = base.apply(&proposal.checkpoint).unwrap();
            pipeline.push((proposal, base.clone()));
        }
        for (proposal, chain) in pipeline {
            let result = graph.apply_checkpoint(&proposal.checkpoint, &proposal.pack.bytes, &chain);
            assert_eq!(result.unwrap(), []);
        }
    });
    assert_eq!(graph.chain().confirmed_length(), 3000);
    assert!(work[WorkKind::HashedEntry] <= 3000, "{work:?}");
}

#[test]
fn a_large_batch_with_a_signature_for_each_entry_is_relayed_with_few() {
    let node = &mut Fleet::new(1, 1).nodes[0];
    let runs = (0..1024).flat_map(|_| node.sign(&[0], &[], OPERATION));
    let batch = Batch::encode(runs.collect());
    node.insert(batch);
    let mut pending = BTreeMap::from([(node.log(), 0..1024)]);
    let bytes = node.graph.next_batch(&mut pending, usize::MAX).unwrap();
    assert_eq!(read_directory(&bytes.unwrap()).unwrap().len(), 1);
    assert_eq!(pending, BTreeMap::new());
}

#[test]
fn a_fast_forward_does_not_examine_an_anchored_tail_again() {
    let mut fleet = Fleet::new(2, 2);
    fleet.write(0, &[0; 10]);
    fleet.confirm_all(0);
    fleet.write(1, &[0; 3000]);
    fleet.anchor(1, 0).unwrap();
    let node = &mut fleet.nodes[1];
    node.spill(|_| {});
    node.restart();
    let expected = node.graph.counts();
    let (branches, work) = measure_work(|| node.graph.reset(&fleet.chain).unwrap());
    assert_eq!((branches, work[WorkKind::DecodedEntry]), (vec![], 0));
    assert_eq!(node.graph.counts(), expected);
}
