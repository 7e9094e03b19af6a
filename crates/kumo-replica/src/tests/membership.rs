use kumo_chain::Change;
use kumo_sync::replication::{Probe, ProbeAnswer, ProbeReply};

use super::*;
use crate::{
    ChangeOptions, RequestError, RequestId,
    local_log::writer::LocalWriter,
    membership::{ChangeRequest, MembershipChanges},
};

struct Admin {
    node: Fixture,
    membership: MembershipChanges,
    writer: LocalWriter,
}

impl Admin {
    /// Requests the removal of the device, and returns the probe for a majority.
    fn request_removal() -> (Self, Probe) {
        let (mut node, mut membership) = (Fixture::new(HUB), MembershipChanges::default());
        let request = ChangeRequest {
            id: RequestId(1),
            changes: vec![Change::Remove(DEVICE.to_string())],
            options: ChangeOptions::default(),
            earlier_key_count: None,
        };
        membership
            .start_request(
                &node.context.storage,
                &node.readiness,
                &node.context.env,
                request,
            )
            .unwrap();
        let writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
        let mut admin = Self {
            node,
            membership,
            writer,
        };
        assert_eq!(admin.advance_request(), 0);
        let [Event::ProbeArrived(probe)] = admin.node.take_events()[..] else {
            panic!("the request started no probe");
        };
        (admin, probe)
    }

    /// Returns the number of appended entries.
    fn advance_request(&mut self) -> u64 {
        let Fixture {
            context,
            view,
            readiness,
            ..
        } = &mut self.node;
        self.membership
            .advance(context, view, &mut self.writer, readiness);
        context.storage.graph().counts().held
    }

    fn answer_probe(&mut self, signer: u8, probe: Probe) {
        let Fixture { context, .. } = &mut self.node;
        let reply = ProbeReply::sign(
            &get_keypair(signer),
            &context.env.database(),
            probe,
            ProbeAnswer::Satisfied,
        );
        self.membership.handle_probe_reply(context, reply);
    }
}

#[test]
fn a_change_is_appended_only_after_a_confirmer_answers_its_probe() {
    let (mut admin, probe) = Admin::request_removal();
    for (signer, expected_count) in [(DEVICE, 0), (HUB, 1), (HUB, 1)] {
        admin.answer_probe(signer, probe);
        assert_eq!(admin.advance_request(), expected_count);
    }
}

#[test]
fn a_refused_change_is_not_appended_after_a_late_answer() {
    let (mut admin, probe) = Admin::request_removal();
    admin.node.advance_clock(Duration::from_secs(60));
    admin.advance_request();
    assert!(matches!(
        admin.node.take_outputs()[..],
        [Output::Reply {
            reply: Err(RequestError::NoQuorum),
            ..
        }]
    ));
    admin.answer_probe(HUB, probe);
    assert_eq!(admin.advance_request(), 0);
}

#[test]
fn a_device_accepts_only_its_own_revocation_from_a_confirmer() {
    use crate::{
        context::records::RecordKind,
        membership::revocations::{RevocationMessage, Revocations},
        membership::signed_revocation::SignedRevocation,
    };

    for (signer, writer, is_expected) in [
        (HUB, DEVICE, true),
        (DEVICE, DEVICE, false),
        (HUB, HUB, false),
    ] {
        let (mut node, mut revocations) = (Fixture::new(DEVICE), Revocations::default());
        let link = node.add_peer(HUB, Access::Member);
        let Fixture { context, view, .. } = &mut node;
        let status = kumo_sync::replication::Status {
            is_receiver_removed: true,
            ..Default::default()
        };
        context.peers.handle_status(link, status);
        let mut local_writer =
            crate::local_log::writer::LocalWriter::new(view.clone(), &mut context.env);
        revocations.advance(context, view, &mut local_writer);
        let revocation = kumo_view::Revocation {
            writer: get_keypair(writer).public_key(),
            checkpoint_count: 1,
            confirmed_lengths: Default::default(),
            rejections: Default::default(),
            first_known_indexes: Default::default(),
        };
        let signed = SignedRevocation::sign(
            &Fixture::new(signer).context,
            (revocation, Vec::new(), Vec::new()),
            0,
        );
        revocations.handle_message(context, view, link, RevocationMessage::Answer(signed));
        assert_eq!(
            RecordKind::Revocation.is_present(&context.storage),
            is_expected,
            "signer {signer}, writer {writer}"
        );
    }
}

#[test]
fn a_revocation_record_without_outcomes_is_read_and_states_no_outcome() {
    use crate::{
        context::records::RecordKind, membership::signed_revocation::read_stored_revocation,
    };

    let (log, writer) = (kumo_log::LogId([7; 16]), get_keypair(DEVICE).public_key());
    // The signer's key begins where a current record has the length of `rejections`.
    for signer_byte in [0, 1, 0x80, 0xff] {
        let lengths = std::collections::BTreeMap::from([(log, 3_u64)]);
        let mut node = Fixture::new(DEVICE);
        let content = kumo_log::codec::encode(&(writer, 5_u64, &lengths));
        let signature = get_keypair(HUB).sign(
            kumo_log::Domain::Revocation,
            &node.context.env.database(),
            &content,
        );
        let trailer = kumo_log::codec::encode(&(kumo_log::PublicKey([signer_byte; 32]), signature));
        let key = RecordKind::Revocation.build_key(&[]);
        let context = &mut node.context;
        let change = kumo_store::RecordChange::put(&key, [content, trailer].concat());
        context.storage.change_records(vec![change]).unwrap();

        let revocation = read_stored_revocation(&context.storage).unwrap().revocation;
        assert_eq!(
            (revocation.writer, revocation.checkpoint_count),
            (writer, 5)
        );
        assert_eq!(revocation.confirmed_lengths, lengths);
        assert!(revocation.rejections.is_empty());
        assert!(!revocation.has_outcome(kumo_log::EntryId { log, index: 2 }));
    }
}

#[test]
fn a_removed_device_accepts_only_a_fresh_attestation_of_its_peer_by_a_majority() {
    use kumo_log::codec;
    use kumo_sync::replication::{Message, Status};

    use crate::membership::proofs::MembershipProofs;

    const STRANGER: u8 = 9;
    for (signer, member, is_fresh, is_expected) in [
        (HUB, STRANGER, true, true),
        (STRANGER, STRANGER, true, false),
        (HUB, STRANGER, false, false),
        (HUB, HUB, true, false),
    ] {
        let (mut node, mut proofs) = (Fixture::new(DEVICE), MembershipProofs::default());
        let link = node.add_peer(STRANGER, Access::Unknown);
        let status = Status {
            is_receiver_removed: true,
            ..Default::default()
        };
        node.context.peers.handle_status(link, status);
        proofs.advance(&mut node.context, false);
        let Some(Message::Topic { body, .. }) = node.take_messages().pop() else {
            panic!("the device sent no request");
        };
        let (_, nonce, epoch): (u8, [u8; 16], u64) = codec::decode("request", &body).unwrap();
        let statement = (
            if is_fresh { nonce } else { [0; 16] },
            epoch,
            get_keypair(member).public_key(),
        );
        let (keypair, database) = (get_keypair(signer), node.context.env.database());
        let signature = keypair.sign(
            kumo_log::Domain::MembershipProof,
            &database,
            &codec::encode(&statement),
        );
        let attestation = codec::encode(&(1_u8, keypair.public_key(), signature, 0_u8));
        proofs.handle_message(
            &mut node.context,
            link,
            codec::decode("attestation", &attestation).unwrap(),
        );
        assert_eq!(
            !proofs.get_proven_keys().is_empty(),
            is_expected,
            "signer {signer}, member {member}"
        );
    }
}

#[test]
fn a_commit_that_fails_after_extending_the_history_reports_the_new_chain() {
    use kumo_log::{LogWriter, batch::Batch};

    use kumo_sync::test_support::append_run;

    let mut node = Fixture::new(DEVICE);
    let config = StorageConfig {
        tail_memory_bytes: 0,
        ..Default::default()
    };
    let mut storage =
        ChainStorage::new(Storage::open(Arc::new(node.disk.clone()), config).unwrap());
    let base = storage.chain().clone();
    let mut log = LogWriter::new(get_keypair(HUB), *base.database(), [0; 16]);
    // The checkpoint confirms the first of two spilled entries, so the graph must read their block.
    let [proposal, _] = [0, 1].map(|byte| {
        let batch = Batch::encode(vec![append_run(&mut log, &[], &[byte])]);
        storage.append_batch(batch, Vec::new()).unwrap();
        storage
            .graph_mut()
            .propose(&base, &Default::default())
            .unwrap()
            .unwrap()
    });
    storage.maintain().and_then(|_| storage.sync_now()).unwrap();
    for (path, _) in node.disk.list_files() {
        if path.starts_with("wal/") {
            node.disk.truncate_file(&path, Some(0));
        }
    }
    let record = kumo_store::HistoryRecord {
        certificate: Some(kumo_chain::Certificate::from_takeover(
            0,
            &proposal.checkpoint,
        )),
        checkpoint: proposal.checkpoint,
        pack: proposal.pack.bytes,
        audit_signatures: Vec::new(),
    };
    assert!(
        storage
            .commit_records(&mut node.context.env, vec![record])
            .is_err()
    );
    assert_eq!(storage.checkpoint_count(), 1);
    assert!(matches!(node.take_events()[..], [Event::ChainChanged]));
}

#[test]
fn a_removed_device_shows_a_final_receipt_only_once_its_revocation_is_durable() {
    use kumo_log::batch::Batch;
    use kumo_view::{ConfirmedOutcome, OutcomeCode, Revocation, ViewKind};

    use crate::membership::{
        revocations::{RevocationMessage, Revocations},
        signed_revocation::SignedRevocation,
    };

    let (mut node, mut revocations) = (Fixture::new(DEVICE), Revocations::default());
    let link = node.add_peer(HUB, Access::Member);
    let storage = &mut node.context.storage;
    let run = kumo_sync::test_support::write_first_run(storage.graph(), DEVICE, 0, &[], b"");
    let id = run.slice.get_id(0);
    (storage.append_batch(Batch::encode(vec![run.clone()]), Vec::new())).unwrap();
    let status = kumo_sync::replication::Status {
        is_receiver_removed: true,
        ..Default::default()
    };
    node.context.peers.handle_status(link, status);
    let mut writer =
        crate::local_log::writer::LocalWriter::new(node.view.clone(), &mut node.context.env);
    // Returns whether the view has the final receipt, and whether it applies the revocation.
    let mut advance = |node: &mut Fixture, revocations: &mut Revocations| {
        revocations.advance(&mut node.context, &node.view, &mut writer);
        node.publish_view();
        let view = node.view.read(ViewKind::Latest).unwrap();
        (
            view.find_reported_outcome(id).is_some(),
            view.revocation().is_some(),
        )
    };
    assert_eq!(advance(&mut node, &mut revocations), (false, false));

    let revocation = Revocation {
        writer: node.context.env.key(),
        checkpoint_count: 1,
        confirmed_lengths: Default::default(),
        rejections: Default::default(),
        first_known_indexes: Default::default(),
    };
    let outcome = ConfirmedOutcome {
        position: 1,
        outcome: OutcomeCode::from_reason(Reason::WRITER_REVOKED),
    };
    let statement = (
        revocation,
        Vec::new(),
        vec![(id, vec![outcome], run.end_hash)],
    );
    let signed = SignedRevocation::sign(&Fixture::new(HUB).context, statement, 0);
    // The disk has space for the record of the outcome, and not for that of the revocation.
    node.context.storage.sync_now().unwrap();
    node.disk.set_free_bytes(Some(120));
    let message = RevocationMessage::Answer(signed);
    revocations.handle_message(&mut node.context, &node.view, link, message);
    node.disk.set_free_bytes(None);
    let record_count = |node: &Fixture| {
        let prefix = crate::context::records::RecordKind::Revocation.build_key(&[]);
        node.context.storage.iter_records(&prefix).count()
    };
    assert_eq!(record_count(&node), 1);
    node.context.storage.sync_now().unwrap();
    assert_eq!(advance(&mut node, &mut revocations), (false, false));
    assert_eq!(record_count(&node), 2);
    node.context.storage.sync_now().unwrap();
    assert_eq!(advance(&mut node, &mut revocations), (true, true));
}
