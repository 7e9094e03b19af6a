use kumo_chain::{Ballot, Certificate, Genesis, Vote};
use kumo_log::{Keypair, LogWriter, Run, batch::Batch};

use super::*;
use crate::{BatchId, Graph, ProposalLimits, verify_slices};

const HUB: u8 = 0;

fn create_keypair(index: u8) -> Keypair {
    Keypair::from_seed([index; 32])
}

fn create_member(name: &str, index: u8, roles: &[Role]) -> Member {
    Member {
        name: name.to_owned(),
        key: create_keypair(index).public_key(),
        roles: roles.iter().copied().collect(),
    }
}

/// A chain whose only confirmer is [`HUB`].
struct TestChain {
    graph: Graph,
    proposals: Vec<(Proposal, Certificate)>,
    order: Vec<EntryId>,
    batch_count: u64,
}

impl TestChain {
    fn new() -> Self {
        let genesis = Genesis {
            nonce: [0; 16],
            application: String::new(),
            rules_version: 2,
            members: vec![
                create_member("hub", HUB, &Role::ALL),
                create_member("first", 1, &[Role::Writer]),
                create_member("second", 2, &[Role::Writer]),
            ],
        };
        Self {
            graph: Graph::new(&ChainState::new(genesis).unwrap()),
            proposals: Vec::new(),
            order: Vec::new(),
            batch_count: 0,
        }
    }

    fn open_log(&self, index: u8, nonce: u8) -> LogWriter {
        LogWriter::new(
            create_keypair(index),
            *self.graph.chain().database(),
            [nonce; 16],
        )
    }

    fn confirm_runs(&mut self, runs: Vec<Run>) {
        self.batch_count += 1;
        self.graph
            .insert(Batch::encode(runs), BatchId(self.batch_count))
            .unwrap();
        let base = self.graph.chain().clone();
        let proposal = self.graph.propose(&base, &ProposalLimits::default());
        self.commit_proposal(proposal.unwrap().unwrap());
    }

    fn confirm_changes(&mut self, nonce: u8, changes: &[Change]) {
        let payload = Payload::Membership(&codec::encode(&changes));
        self.confirm_runs(append_entries(
            &mut self.open_log(HUB, nonce),
            1,
            0,
            payload,
        ));
    }

    fn commit_proposal(&mut self, proposal: Proposal) {
        let (base, checkpoint) = (self.graph.chain().clone(), &proposal.checkpoint);
        let slices = pack::decode(&proposal.pack.bytes).unwrap();
        assert_eq!(verify_slices(&base, checkpoint, &slices), Ok(()));
        let order = order_checkpoint(checkpoint, &slices).into_iter();
        (self.order)
            .extend(order.map(|item| slices[item.slice as usize].get_id(item.offset as usize)));
        let next = base.apply(checkpoint).unwrap();
        self.graph
            .apply_checkpoint(checkpoint, &proposal.pack.bytes, &next)
            .unwrap();
        let certificate = sign_checkpoint(&base, checkpoint, HUB);
        self.proposals.push((proposal, certificate));
    }

    /// Confirms at most `part_count` parts, and returns the counts of new and of omitted entries.
    fn merge_chain(
        &mut self,
        lost: &[(Proposal, Certificate)],
        runs: &[Run],
        mut part_count: usize,
    ) -> Result<(u64, u64), LostChainError> {
        let mut reader = LostChainReader::default();
        for (Proposal { checkpoint, pack }, certificate) in lost {
            reader.add_checkpoint(
                self.graph.chain(),
                checkpoint.clone(),
                &pack.bytes,
                Some(certificate),
            )?;
        }
        runs.iter()
            .try_for_each(|run| reader.add_run(self.graph.chain(), run))?;
        reader.finish_checkpoints()?;
        let author = Author {
            key: create_keypair(HUB).public_key(),
            timestamp_ms: 0,
        };
        let (mut new_count, mut omitted_count) = (0, 0);
        for _ in 0..2 {
            while let Some(entries) = reader.poll_entries() {
                let counts = entries.count_entries(self.graph.chain())?;
                new_count += counts.new_count;
                omitted_count += counts.forked_count;
                if let Some(proposal) = entries.build_checkpoint(self.graph.chain(), author)? {
                    self.commit_proposal(proposal);
                }
                part_count -= 1;
                if part_count == 0 {
                    return Ok((new_count, omitted_count));
                }
            }
            omitted_count += reader.finish_runs(self.graph.chain());
        }
        Ok((new_count, omitted_count))
    }
}

fn sign_checkpoint(base: &ChainState, checkpoint: &Checkpoint, signer: u8) -> Certificate {
    let vote = Vote {
        epoch: base.confirmers().epoch,
        ballot: Ballot::default(),
        index: checkpoint.index,
        hash: checkpoint.compute_hash(),
    };
    let signatures = vec![(0, vote.sign(&create_keypair(signer), base.database()))];
    Certificate { vote, signatures }
}

/// Later entries have earlier timestamps, so only the checkpoints give their order.
fn append_entries(
    log: &mut LogWriter,
    count: usize,
    checkpoint_count: u64,
    payload: Payload<'_>,
) -> Vec<Run> {
    let mut builder = EntriesBuilder::default();
    for _ in 0..count {
        builder.push(&EntryFields {
            timestamp_ms: -(checkpoint_count as i64),
            checkpoint_count,
            heads: &[],
            payload,
        });
    }
    log.append(&builder.finish())
}

fn append_operations(log: &mut LogWriter, count: usize, checkpoint_count: u64) -> Vec<Run> {
    let payload = Payload::Operation {
        bytes: b"operation",
        writer_applied: true,
    };
    append_entries(log, count, checkpoint_count, payload)
}

#[test]
fn lost_entries_keep_their_order_and_are_confirmed_once_after_an_interruption() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut logs = [lost.open_log(1, 0), lost.open_log(2, 0)];
    let mut shared_runs = Vec::new();
    for count in 0..6 {
        let runs = append_operations(&mut logs[count % 2], 2, count as u64);
        if count == 0 {
            shared_runs = runs.clone();
        }
        lost.confirm_runs(runs);
    }
    chosen.confirm_runs(append_operations(&mut chosen.open_log(HUB, 0), 1, 0));
    chosen.confirm_runs(shared_runs);
    let runs = append_operations(&mut logs[0], 70_000, 6);
    for (part_count, expected) in [(2, 10 + 65_536), (9, 70_000 - 65_536), (9, 0)] {
        assert_eq!(
            chosen.merge_chain(&lost.proposals, &runs, part_count),
            Ok((expected, 0))
        );
    }
    chosen.order.retain(|id| lost.order.contains(id));
    assert_eq!(chosen.order, lost.order);
}

#[test]
fn a_forged_certificate_or_run_and_a_gap_are_refused() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut log = lost.open_log(1, 0);
    for count in 0..2 {
        lost.confirm_runs(append_operations(&mut log, 1, count));
    }
    let gap = LostChainError::Gap(lost.order[0]);
    assert_eq!(chosen.merge_chain(&lost.proposals[1..], &[], 9), Err(gap));

    let (proposal, _) = lost.proposals[0].clone();
    for (certificate, expected) in [
        (
            sign_checkpoint(chosen.graph.chain(), &proposal.checkpoint, 1),
            CertificateError::Signature,
        ),
        (
            Certificate::from_takeover(0, &proposal.checkpoint),
            CertificateError::Takeover(0),
        ),
    ] {
        let result = chosen.merge_chain(&[(proposal.clone(), certificate)], &[], 9);
        assert_eq!(result, Err(expected.into()));
    }
    let mut runs = append_operations(&mut lost.open_log(2, 0), 1, 0);
    runs[0].signature = append_operations(&mut log, 1, 0)[0].signature;
    let expected = RunError::Signature(runs[0].slice.log);
    assert_eq!(chosen.merge_chain(&[], &runs, 9), Err(expected.into()));
    assert_eq!(chosen.order, []);
}

#[test]
fn a_losing_branch_and_a_non_member_do_not_block_other_entries() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut forked_log = lost.open_log(1, 0);
    chosen.confirm_runs(append_entries(
        &mut forked_log.clone(),
        1,
        0,
        Payload::Empty,
    ));
    lost.confirm_runs(append_operations(&mut forked_log, 2, 0));
    let logs = [forked_log, lost.open_log(2, 0), lost.open_log(9, 0)];
    let runs = logs
        .map(|mut log| append_operations(&mut log, 1, 1))
        .concat();
    assert_eq!(chosen.merge_chain(&lost.proposals, &runs, 9), Ok((1, 3)));
}

#[test]
fn the_chosen_chain_keeps_its_confirmers_removals_and_names() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let build_put = |name, index, roles: &[Role]| Change::Put(create_member(name, index, roles));
    let build_removal = |name: &str| Change::Remove(name.to_owned());
    chosen.confirm_changes(
        0,
        &[
            build_removal("first"),
            build_put("first", 3, &[Role::Writer]),
        ],
    );
    lost.confirm_changes(1, &[build_put("first", 1, &[Role::Admin])]);
    lost.confirm_changes(
        2,
        &[
            build_removal("first"),
            build_removal("second"),
            build_put("first", 4, &[Role::Confirmer, Role::Writer]),
        ],
    );
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((2, 0)));
    let new_name = format!("first-{:.8}", create_keypair(4).public_key());
    let expected = [
        create_member("first", 3, &[Role::Writer]),
        create_member(&new_name, 4, &[Role::Writer]),
        create_member("hub", HUB, &Role::ALL),
    ];
    assert!(chosen.graph.chain().membership().members().eq(&expected));
}

#[test]
fn a_state_leads_only_to_later_states_of_its_own_chain() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut log = lost.open_log(1, 0);
    lost.confirm_runs(append_operations(&mut log, 1, 0));
    let state = lost.graph.chain().clone();
    lost.confirm_runs(append_operations(&mut log, 1, 1));
    for nonce in 0..2 {
        chosen.confirm_runs(append_operations(&mut chosen.open_log(2, nonce), 1, 0));
    }
    assert!(state.can_lead_to(lost.graph.chain()));
    assert!(!state.can_lead_to(chosen.graph.chain()));
}
