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
    merged_prefixes: Vec<MergedPrefix>,
    first_stored_index: u64,
    allows_missing: bool,
}

impl TestChain {
    fn new() -> Self {
        let genesis = Genesis {
            nonce: [0; 16],
            application: String::new(),
            rules_version: 2,
            parameters: Default::default(),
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
            merged_prefixes: Vec::new(),
            first_stored_index: 0,
            allows_missing: false,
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
        let entry = MembershipEntry::new(self.graph.chain().membership(), changes.to_vec());
        let payload = Payload::Membership(&entry.encode());
        self.confirm_runs(append_entries(
            &mut self.open_log(HUB, nonce),
            1,
            self.graph.chain().checkpoint_count(),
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
        let mut reader = LostChainReader::new(Vec::new(), self.merged_prefixes.clone());
        reader.set_allows_missing(self.allows_missing);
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
                let mut history = ChosenHistory::new(|index| {
                    (index >= self.first_stored_index)
                        .then(|| self.proposals[index as usize].0.checkpoint.clone())
                });
                let entries =
                    history.adapt_entries(self.graph.chain(), reader.shared_count(), entries)?;
                let counts = entries.count_entries(self.graph.chain())?;
                new_count += counts.new_count;
                omitted_count += counts.forked_count;
                if let Some(proposal) = entries.build_checkpoint(self.graph.chain(), author)? {
                    self.commit_proposal(proposal);
                }
                let repeated = entries.build_checkpoint(self.graph.chain(), author)?;
                assert!(repeated.is_none());
                part_count -= 1;
                if part_count == 0 {
                    return Ok((new_count, omitted_count));
                }
            }
            self.merged_prefixes.extend(reader.build_merged_prefix());
            omitted_count += reader.finish_runs(self.graph.chain())?;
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
        request: None,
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
            CertificateError::Takeover(0, proposal.checkpoint.compute_hash()),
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

fn build_enrolment(name: &str, index: u8) -> Change {
    Change::Put(create_member(name, index, &[Role::Writer]))
}

fn is_member(chain: &TestChain, index: u8) -> bool {
    let key = create_keypair(index).public_key();
    !chain.graph.chain().membership().get_roles(&key).is_empty()
}

#[test]
fn a_removal_in_a_pruned_bundle_waits_for_the_earlier_changes_and_removes_their_key() {
    for first_index in [1, 2] {
        let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
        chosen.confirm_changes(0, &[build_enrolment("tablet", 3)]);
        lost.confirm_changes(1, &[build_enrolment("tablet", 4)]);
        lost.confirm_runs(append_operations(&mut lost.open_log(1, 0), 1, 1));
        lost.confirm_changes(2, &[Change::Remove("tablet".into())]);
        let pruned = &lost.proposals[first_index..];
        let expected = LostChainError::UnknownMembers(lost.order[2]);
        assert_eq!(chosen.merge_chain(pruned, &[], 9), Err(expected));
        assert_eq!(chosen.merge_chain(&lost.proposals[..2], &[], 9), Ok((2, 0)));
        assert_eq!(chosen.merge_chain(pruned, &[], 9), Ok((1, 0)));
        assert_eq!([3, 4].map(|index| is_member(&chosen, index)), [true, false]);
    }
}

#[test]
fn a_readmission_reverts_a_merged_removal_but_not_one_of_the_chosen_chain() {
    for part_count in [1, 9] {
        let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
        let removals = ["first", "second"].map(|name| Change::Remove(name.into()));
        chosen.confirm_changes(0, &removals[1..]);
        lost.confirm_changes(1, &removals);
        lost.confirm_changes(
            2,
            &[build_enrolment("first", 1), build_enrolment("second", 2)],
        );
        for part_count in [part_count, 9] {
            chosen
                .merge_chain(&lost.proposals, &[], part_count)
                .unwrap();
        }
        assert_eq!([1, 2].map(|index| is_member(&chosen, index)), [true, false]);
    }
}

#[test]
fn an_unconfirmed_removal_takes_effect_only_if_an_admin_wrote_it() {
    // Earlier releases write a removal without the member's key.
    for states_key in [false, true] {
        let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
        lost.confirm_runs(append_operations(&mut lost.open_log(1, 0), 1, 0));
        let runs = [(HUB, "first"), (1, "second")].map(|(writer, name)| {
            let mut changes = Vec::from_iter(states_key.then(|| build_enrolment(name, writer + 1)));
            changes.push(Change::Remove(name.into()));
            append_entries(
                &mut lost.open_log(writer, 1),
                1,
                1,
                Payload::Membership(&codec::encode(&changes)),
            )
        });
        assert_eq!(
            chosen.merge_chain(&lost.proposals, &runs.concat(), 9),
            Ok((3, 0))
        );
        assert_eq!([1, 2].map(|index| is_member(&chosen, index)), [false, true]);
    }
}

#[test]
fn the_removal_of_the_last_admin_is_merged_after_its_successor_or_refused() {
    let build_admin = |name, index| Change::Put(create_member(name, index, &[Role::Admin]));
    let demotion = Change::Put(create_member("hub", HUB, &[Role::Confirmer]));
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    chosen.confirm_changes(0, &[build_admin("first", 1), demotion]);
    lost.confirm_changes(1, &[Change::Remove("first".into())]);
    let expected = LostChainError::LastAdmin(lost.order[0]);
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Err(expected));

    let mut lost = TestChain::new();
    lost.confirm_changes(
        2,
        &[Change::Remove("first".into()), build_admin("second", 2)],
    );
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((1, 0)));
    assert!(!is_member(&chosen, 1));
}

#[test]
fn a_merged_fork_proof_closes_its_log() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let run = append_operations(&mut lost.open_log(1, 0), 1, 0).remove(0);
    let body = codec::encode(&ForkProof {
        header: run.header,
        losing_branch: run.signed_head(),
    });
    lost.confirm_runs(append_entries(
        &mut lost.open_log(HUB, 0),
        1,
        0,
        Payload::ForkProof(&body),
    ));
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((1, 0)));
    let state = chosen.graph.chain().logs().get(&run.slice.log);
    assert!(state.is_some_and(|state| state.is_closed));
}

#[test]
fn entries_after_a_lost_entry_are_counted_and_block_no_other_log() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut logs = [lost.open_log(1, 0), lost.open_log(2, 0)];
    lost.confirm_runs(append_operations(&mut logs[0], 1, 0));
    append_operations(&mut logs[1], 1, 1);
    let runs = logs
        .map(|mut log| append_operations(&mut log, 2, 1))
        .concat();
    assert_eq!(chosen.merge_chain(&lost.proposals, &runs, 9), Ok((3, 2)));
}

#[test]
fn a_pruned_bundle_is_verified_with_the_confirmers_of_the_merged_prefix() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let members = [
        create_member("second", 2, &Role::ALL),
        create_member("hub", HUB, &[Role::Admin]),
    ];
    lost.confirm_changes(1, &members.map(Change::Put));
    for nonce in 0..2 {
        let base = lost.graph.chain().clone();
        lost.confirm_runs(append_operations(&mut lost.open_log(1, nonce), 1, 1));
        let (proposal, certificate) = lost.proposals.last_mut().unwrap();
        *certificate = sign_checkpoint(&base, &proposal.checkpoint, 2);
    }
    assert_eq!(chosen.merge_chain(&lost.proposals[..2], &[], 9), Ok((2, 0)));
    assert_eq!(chosen.merge_chain(&lost.proposals[1..], &[], 9), Ok((1, 0)));
}

#[test]
fn entries_that_were_merged_into_a_shorter_chain_show_no_shared_checkpoint() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    for index in 0..6 {
        let runs = append_operations(&mut lost.open_log(1, index), 1, index.into());
        if index < 2 {
            chosen.confirm_runs(runs.clone());
        }
        lost.confirm_runs(runs);
    }
    assert_eq!(chosen.merge_chain(&lost.proposals[2..], &[], 9), Ok((4, 0)));
    let finder = SharedPrefixFinder::new(chosen.graph.chain());
    let counts = lost.proposals.iter().map(|(proposal, _)| {
        let slices = pack::decode(&proposal.pack.bytes).unwrap();
        finder.count_shared_checkpoints(&proposal.checkpoint, &slices)
    });
    assert_eq!(Vec::from_iter(counts), [0, 1, 0, 0, 0, 0]);
}

#[test]
fn a_readmission_is_refused_while_another_key_has_the_name() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let removal = [Change::Remove("first".into())];
    lost.confirm_changes(1, &removal);
    lost.confirm_changes(2, &[build_enrolment("first", 1)]);
    assert_eq!(chosen.merge_chain(&lost.proposals[..1], &[], 9), Ok((1, 0)));
    chosen.confirm_changes(3, &[build_enrolment("first", 3)]);
    let expected = LostChainError::NameTaken(lost.order[1], "first".into());
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Err(expected));
    chosen.confirm_changes(4, &removal);
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((1, 0)));
    assert!(is_member(&chosen, 1));
}

#[test]
fn a_confirmed_enrolment_takes_effect_once_after_an_earlier_merge_had_it_unconfirmed() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    lost.confirm_runs(append_operations(&mut lost.open_log(1, 0), 1, 0));
    let body =
        MembershipEntry::new(&Membership::default(), vec![build_enrolment("tablet", 3)]).encode();
    let runs = append_entries(&mut lost.open_log(HUB, 1), 1, 1, Payload::Membership(&body));
    lost.confirm_runs(runs.clone());
    assert!(is_member(&lost, 3));
    assert_eq!(
        chosen.merge_chain(&lost.proposals[..1], &runs, 9),
        Ok((2, 0))
    );
    chosen.merge_chain(&lost.proposals, &[], 9).unwrap();
    assert!(
        is_member(&chosen, 3),
        "the confirmed enrolment has no effect"
    );
    let effects = &chosen.proposals.last().unwrap().0.checkpoint.effects;
    assert!(!chosen.order.contains(&effects[0].entry));
    chosen.confirm_changes(2, &[Change::Remove("tablet".into())]);
    let checkpoint_count = chosen.proposals.len();
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((0, 0)));
    assert_eq!(chosen.proposals.len(), checkpoint_count);

    // The deferred effect survives a merge of its own chain.
    let mut third = TestChain::new();
    (third.merge_chain(&chosen.proposals[..checkpoint_count - 1], &[], 9)).unwrap();
    assert!(is_member(&third, 3));
}

#[test]
fn a_write_is_refused_until_the_checkpoint_that_its_bundle_lacks_is_merged() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut log = lost.open_log(1, 0);
    for count in 0..2 {
        lost.confirm_runs(append_operations(&mut log, 1, count));
    }
    let runs = append_operations(&mut lost.open_log(2, 0), 1, 2);
    assert_eq!(
        chosen.merge_chain(&lost.proposals[..1], &runs, 9),
        Err(LostChainError::MissingCheckpoints(2))
    );
    assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((1, 0)));
    assert_eq!(
        chosen.merge_chain(&lost.proposals[..1], &runs, 9),
        Ok((1, 0))
    );
    let positions = [lost.order[1], runs[0].slice.get_id(0)]
        .map(|id| chosen.order.iter().position(|other| *other == id).unwrap());
    assert!(
        positions.is_sorted(),
        "the write precedes an entry that it had seen"
    );
}

#[test]
fn a_write_that_follows_a_missing_entry_is_merged_only_if_that_is_allowed() {
    let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
    let mut log = lost.open_log(1, 0);
    lost.confirm_runs(append_operations(&mut log, 1, 0));
    let missing = append_operations(&mut log, 1, 1)[0].slice.get_id(0);
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 1,
        heads: &[log.head()],
        payload: Payload::Empty,
    });
    let runs = lost.open_log(2, 0).append(&builder.finish());
    let expected = LostChainError::MissingDependency(runs[0].slice.get_id(0), missing);
    assert_eq!(chosen.merge_chain(&lost.proposals, &runs, 9), Err(expected));
    chosen.allows_missing = true;
    assert_eq!(chosen.merge_chain(&lost.proposals, &runs, 9), Ok((1, 0)));
}

#[test]
fn a_merge_that_lacks_a_revocation_names_the_command_that_lets_it_finish() {
    for name in ["कुमार", "-Ana's \"$HOME\" tablet"] {
        let (mut lost, mut chosen) = (TestChain::new(), TestChain::new());
        lost.confirm_changes(0, &[build_enrolment(name, 3)]);
        lost.confirm_changes(1, &[Change::Remove(name.into())]);
        let hub = create_member(name, 3, &[Role::Confirmer, Role::Writer]);
        lost.confirm_changes(2, &[Change::Put(hub.clone())]);
        assert_eq!(chosen.merge_chain(&lost.proposals[..2], &[], 9), Ok((2, 0)));
        chosen.first_stored_index = 2;
        let error = chosen.merge_chain(&lost.proposals, &[], 9).unwrap_err();
        let arguments = shlex::split(error.to_string().split('`').nth(1).unwrap()).unwrap();
        let (key, name_argument) = (hub.key.to_string(), format!("--name={name}"));
        assert_eq!(
            arguments,
            [
                "kumo",
                "member",
                "add",
                &key,
                &name_argument,
                "--role",
                "writer",
                "--readmit"
            ]
        );
        chosen.confirm_changes(3, &[build_enrolment(name, 3)]);
        assert_eq!(chosen.merge_chain(&lost.proposals, &[], 9), Ok((1, 0)));
    }
}

#[test]
fn a_hub_that_has_forgotten_a_log_does_not_confirm_its_entries_again() {
    let mut chosen = TestChain::new();
    chosen.confirm_changes(0, &[Change::SetGenerationLogCount(1)]);
    let runs = append_entries(&mut chosen.open_log(1, 0), 2, 0, Payload::Empty);
    chosen.confirm_runs(runs.clone());
    for nonce in 1..8 {
        let mut log = chosen.open_log(2, nonce);
        chosen.confirm_runs(append_entries(&mut log, 1, 0, Payload::Empty));
    }
    assert_eq!(chosen.merge_chain(&[], &runs, 9), Ok((0, 0)));

    chosen.graph = Graph::new(&chosen.graph.chain().without_retired_logs());
    let expected = LostChainError::UnknownLog(runs[0].slice.log);
    assert_eq!(chosen.merge_chain(&[], &runs, 9), Err(expected));
}
