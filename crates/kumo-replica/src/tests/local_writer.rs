use kumo_log::{Hash, Head};

use super::*;
use crate::{
    Idempotency, Reply, RequestError,
    context::{group_commit::GroupCommit, records::RecordKind},
    local_log::writer::{LocalWriter, Write},
};

fn open_writer(seed: u8) -> (Fixture, LocalWriter) {
    let mut node = Fixture::new(seed);
    node.publish_view();
    let writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    (node, writer)
}

/// Returns the end of the write.
fn write_operation(
    node: &mut Fixture,
    writer: &mut LocalWriter,
    idempotency: Option<Idempotency>,
) -> Result<Head, RequestError> {
    let write = Write {
        operations: &[vec![1]],
        precheck: false,
        idempotency,
    };
    let (storage, commit) = (&mut node.context.storage, GroupCommit::default());
    match writer.write_operations(
        storage,
        &node.readiness,
        &commit,
        &mut node.context.env,
        write,
    )? {
        Reply::Written {
            first, entry_count, ..
        } => Ok(Head {
            log: first.log,
            length: first.index + entry_count,
        }),
        reply => panic!("{reply:?} does not answer a write"),
    }
}

#[test]
fn each_write_may_be_sent_only_after_its_own_sync() {
    let (mut node, mut writer) = open_writer(DEVICE);
    // The second round follows a moment at which the whole log was durable.
    for _ in 0..2 {
        let ends = [(); 2].map(|()| write_operation(&mut node, &mut writer, None).unwrap());
        assert_eq!(ends.map(|end| writer.is_durable(end)), [false, false]);
        writer.record_durable(ends[0]);
        assert_eq!(ends.map(|end| writer.is_durable(end)), [true, false]);
        writer.record_durable(ends[1]);
        assert_eq!(ends.map(|end| writer.is_durable(end)), [true, true]);
    }
}

#[test]
fn a_retry_saves_nothing_and_must_repeat_the_body() {
    let (mut node, mut writer) = open_writer(DEVICE);
    let mut write_body = |byte| {
        let (key, body) = (Hash([0; 32]), Hash([byte; 32]));
        write_operation(&mut node, &mut writer, Some(Idempotency { key, body }))
    };
    let end = write_body(1).unwrap();
    assert_eq!(write_body(1), Ok(end));
    assert_eq!(write_body(2), Err(RequestError::IdempotencyMismatch));
    assert_eq!(node.context.storage.graph().counts().held, 1);
}

#[test]
fn a_forked_log_is_not_continued() {
    let (mut node, mut writer) = open_writer(DEVICE);
    let log = write_operation(&mut node, &mut writer, None).unwrap().log;
    writer.handle_fork(log);
    assert_ne!(
        write_operation(&mut node, &mut writer, None).unwrap().log,
        log
    );
}

#[test]
fn a_non_member_saves_nothing() {
    let (mut node, mut writer) = open_writer(9);
    let sequence = node.context.storage.sequence();
    assert_eq!(
        write_operation(&mut node, &mut writer, None),
        Err(RequestError::NotWriter)
    );
    assert_eq!(node.context.storage.sequence(), sequence);
}

#[test]
fn a_write_restores_a_lost_or_stale_record_of_its_receivers() {
    let (mut node, mut writer) = open_writer(DEVICE);
    write_operation(&mut node, &mut writer, None).unwrap();
    let key = RecordKind::Receivers.build_key(&[]);
    let expected = node.context.storage.get_record(&key).unwrap().clone();
    // The record starts with `last_effect_count`.
    let mut stale_value = expected.to_vec();
    stale_value[0] += 1;
    for damaged_value in [None, Some(stale_value)] {
        match damaged_value {
            None => node.context.storage.delete_record(&key).unwrap(),
            Some(value) => node.context.storage.put_record(&key, value).unwrap(),
        }
        write_operation(&mut node, &mut writer, None).unwrap();
        assert_eq!(node.context.storage.get_record(&key), Some(&expected));
    }
}

#[test]
fn idempotency_keys_expire_by_running_time_and_in_their_order() {
    const DAY: Duration = Duration::from_secs(86_400);
    let (mut node, mut writer) = open_writer(DEVICE);
    let set_clocks = |node: &mut Fixture, monotonic, wall_clock_days: i64| {
        let wall_clock_ms = wall_clock_days * DAY.as_millis() as i64;
        node.context.env.set_time(
            Time {
                monotonic,
                wall_clock_ms,
                clock: None,
            },
            Duration::MAX,
        );
    };
    let write_key = |node: &mut Fixture, writer: &mut LocalWriter, byte| {
        let (key, body) = (Hash([byte; 32]), Hash::default());
        write_operation(node, writer, Some(Idempotency { key, body })).unwrap();
        RecordKind::Idempotency.build_key(&key.0)
    };
    let oldest_key = write_key(&mut node, &mut writer, 1);
    set_clocks(&mut node, DAY, 1);
    let key = write_key(&mut node, &mut writer, 2);
    let value = node.context.storage.get_record(&key).unwrap().clone();
    let copies = (0..50_000_u32).map(|index| {
        let key = RecordKind::Idempotency.build_key(&index.to_le_bytes());
        kumo_store::RecordChange::put(&key, value.clone())
    });
    node.context
        .storage
        .change_records(copies.collect())
        .unwrap();
    set_clocks(&mut node, 2 * DAY, -30);
    let newest_key = write_key(&mut node, &mut writer, 3);

    // After a restart, the wall clock is far ahead.
    writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    for (day, is_oldest_kept) in [(2, true), (3, true), (4, true), (12, false)] {
        set_clocks(&mut node, day * DAY, 1000);
        writer
            .idempotency_records_mut()
            .expire_records(&mut node.context.storage, &node.context.env);
        let are_kept =
            [&oldest_key, &newest_key].map(|key| node.context.storage.get_record(key).is_some());
        assert_eq!(are_kept, [is_oldest_kept, true], "day {day}");
    }
}

/// Replaces an operation by its request part, and applies each part once.
struct DeduplicatingApplication;

impl Application for DeduplicatingApplication {
    fn name(&self) -> &'static str {
        EmptyApplication.name()
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[]
    }

    fn declare_keys(&self, _: &[u8], _: &mut KeyList) {}

    fn attach_request(
        &self,
        _: &[u8],
        request: kumo_view::RequestPart,
        _: &kumo_view::Writer,
    ) -> Option<Vec<u8>> {
        Some([&[0, request.index as u8][..], &request.request_hash].concat())
    }

    fn apply(
        &self,
        operation: &[u8],
        _: &kumo_view::Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        let slot = transaction.resolve_key(operation);
        if transaction.get(slot).is_some() {
            return Outcome::Rejected(Reason::DUPLICATE);
        }
        transaction.put(slot, &[]);
        Outcome::Applied
    }
}

#[test]
fn a_retry_whose_key_was_lost_passes_the_precheck_and_is_a_duplicate() {
    let mut node = Fixture::new(DEVICE);
    let (application, history) = (
        Arc::new(DeduplicatingApplication),
        node.context.storage.history().clone(),
    );
    (node.view, node.worker) = open_view(
        ViewConfig::default(),
        application,
        ViewStores::in_memory(),
        history,
    );
    node.publish_view();
    let mut writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    for bytes in [[1, 1], [1, 1], [1, 2], [2, 1]] {
        let [key, body] = bytes.map(|byte| Hash([byte; 32]));
        let write = Write {
            operations: &[vec![1], vec![1]],
            precheck: true,
            idempotency: Some(Idempotency { key, body }),
        };
        let (storage, commit) = (&mut node.context.storage, GroupCommit::default());
        writer
            .write_operations(
                storage,
                &node.readiness,
                &commit,
                &mut node.context.env,
                write,
            )
            .unwrap();
        storage
            .delete_record(&RecordKind::Idempotency.build_key(&key.0))
            .unwrap();
    }
    node.view.finish_sync(u64::MAX);
    let history = node
        .view
        .read(kumo_view::ViewKind::Latest)
        .unwrap()
        .read_history(0, 10)
        .unwrap();
    let applied = Vec::from_iter(history.iter().map(|item| item.outcome.is_applied()));
    assert_eq!(applied, [true, true, false, false, true, true, true, true]);
}

#[test]
fn a_future_timestamp_of_an_earlier_release_expires_no_key_early() {
    const DAY: Duration = Duration::from_secs(86_400);
    let (mut node, mut writer) = open_writer(DEVICE);
    let build_record = |index: u32| {
        let timestamp_ms = i64::from(index) + i64::from(index == 0) * 30 * DAY.as_millis() as i64;
        let first = kumo_log::EntryId {
            log: Default::default(),
            index: index.into(),
        };
        let value = kumo_log::codec::encode(&(Hash::default(), first, 1_u64, timestamp_ms));
        kumo_store::RecordChange::put(
            &RecordKind::Idempotency.build_key(&index.to_le_bytes()),
            value,
        )
    };
    node.context
        .storage
        .change_records((0..50_010).map(build_record).collect())
        .unwrap();
    for (day, expected_count) in [(0, 50_010), (1, 50_010), (8, 50_010), (10, 50_000)] {
        let time = Time {
            monotonic: day * DAY,
            wall_clock_ms: 0,
            clock: None,
        };
        node.context.env.set_time(time, Duration::MAX);
        writer
            .idempotency_records_mut()
            .expire_records(&mut node.context.storage, &node.context.env);
        let prefix = RecordKind::Idempotency.build_key(&[]);
        assert_eq!(
            node.context.storage.iter_records(&prefix).count(),
            expected_count,
            "day {day}"
        );
    }
}
