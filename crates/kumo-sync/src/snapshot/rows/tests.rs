use std::{collections::BTreeMap, time::Duration};

use kumo_log::Hash;

use super::{
    fixture::{LINK, Rows, Transfer, generate_rows},
    receiver::WindowExceeded,
    sender::MAX_JOB_COUNT,
    *,
};
use crate::{
    snapshot::{MAX_ROW_ENCODING_COUNT, RowRequest},
    topology::LinkId,
};

const SLOW_LINK: IdleLink = IdleLink {
    round_trip: Duration::from_millis(600),
    send_rate: Some(250_000),
};

fn measure_transfer(base_rows: &Rows, rows: &Rows) -> u64 {
    let mut transfer = Transfer::new(base_rows, rows);
    assert!(transfer.send_request(LINK));
    transfer.finish_stream();
    transfer.assert_complete();
    transfer.sent_pieces.iter().map(count_window_bytes).sum()
}

#[test]
fn the_bytes_depend_on_the_changed_rows_and_not_on_the_size_of_the_base() {
    let [small_bytes, large_bytes] = [3_000, 30_000].map(|row_count| {
        let base_rows = generate_rows(1, row_count, 200);
        let mut rows = base_rows.clone();
        for (index, key) in base_rows.keys().step_by(row_count / 300).enumerate() {
            match index % 2 {
                0 => rows.remove(key),
                _ => rows.insert(key.clone(), vec![index as u8]),
            };
        }
        rows.extend(generate_rows(2, 300, 200));
        measure_transfer(&base_rows, &rows)
    });
    assert!(small_bytes < 300 * 200 * 3 / 2, "{small_bytes}");
    assert!(large_bytes < small_bytes * 12 / 10, "{large_bytes}");
}

#[test]
fn tables_may_be_unchanged_new_or_removed() {
    let all_rows = generate_rows(1, 400, 20);
    let select_tables = |tables: &[u8]| {
        let mut rows = all_rows.clone();
        rows.retain(|key, _| tables.contains(&key[0]));
        rows
    };
    for (base_tables, tables) in [
        ("", "0123"),
        ("0123", "03"),
        ("3", "01"),
        ("01", "3"),
        ("02", "123"),
    ] {
        let mut rows = select_tables(tables.as_bytes());
        rows.pop_last();
        measure_transfer(&select_tables(base_tables.as_bytes()), &rows);
    }
}

#[test]
fn a_new_stream_continues_within_a_chunk_and_repeats_no_row() {
    let rows = generate_rows(1, 4_000, 200);
    let mut transfer = Transfer::new(&generate_rows(1, 3_000, 200), &rows);
    for connection_index in 0.. {
        if !transfer.send_request(LINK) {
            break;
        }
        transfer.deliver_piece().unwrap();
        // The link drops with this piece in flight, and sometimes before the previous one is decoded.
        transfer.encode_piece();
        if connection_index % 3 == 0 {
            transfer.decode_pieces().unwrap();
        }
    }
    transfer.decode_pieces().unwrap();
    transfer.assert_complete();
    let pieces = transfer.sent_pieces.iter();
    assert!(pieces.clone().any(|piece| piece.rows.indexes.start > 0));
    let row_count: usize = pieces.map(|piece| piece.rows.indexes.len()).sum();
    assert_eq!(row_count, rows.len());
}

#[test]
fn a_new_process_continues_within_a_chunk_and_repeats_no_row() {
    let rows = generate_rows(1, 4_000, 400);
    let mut transfer = Transfer::new(&Rows::new(), &rows);
    while transfer.send_request(LINK) {
        transfer.deliver_piece().unwrap();
        let mut job = transfer.receiver.poll_job(&transfer.device_store).unwrap();
        job.stores_partial_chunk = true;
        assert!(transfer.run_decoding_job(job).unwrap());
        transfer.receiver = RowReceiver::resume(&transfer.device_store);
        let pieces = transfer.sent_pieces.iter();
        let row_count: usize = pieces.map(|piece| piece.rows.indexes.len()).sum();
        assert!(row_count <= rows.len());
    }
    transfer.assert_complete();
    assert!(transfer.sent_pieces.len() > 8);
}

#[test]
fn an_invalid_piece_stores_nothing_and_the_next_request_depends_on_less() {
    let changes: [fn(&mut RowPiece); 7] = [
        |piece| piece.bytes = piece.bytes.iter().map(|byte| byte ^ 1).collect(),
        |piece| piece.bytes.truncate(piece.bytes.len() / 2),
        |piece| piece.rows.chunk = Hash([1; 32]),
        |piece| piece.rows.indexes.start += 1,
        |piece| piece.base_rows.as_mut().unwrap().indexes.start += 1,
        |piece| piece.base_rows.as_mut().unwrap().indexes.end = u32::MAX,
        |piece| piece.base_rows.as_mut().unwrap().chunk = Hash([1; 32]),
    ];
    for change_piece in changes {
        let mut transfer = Transfer::new(&generate_rows(1, 100, 8), &generate_rows(1, 200, 8));
        let expected = transfer.list_missing();
        transfer.send_request(LINK);
        let mut piece = transfer.encode_piece().unwrap();
        change_piece(&mut piece);
        assert_eq!(transfer.receiver.handle_piece(LINK, piece), Ok(true));
        assert!(transfer.decode_pieces().is_err());
        transfer.receiver.record_failure();
        assert_eq!(transfer.list_missing(), expected);

        let stale_piece = transfer.encode_piece().unwrap();
        assert!(transfer.send_request(LINK));
        assert_eq!(transfer.receiver.handle_piece(LINK, stale_piece), Ok(false));
        transfer.deliver_piece().unwrap();
        transfer.decode_pieces().unwrap();
        assert_eq!(transfer.sent_pieces[0].base_rows, None);
        assert_eq!(transfer.list_missing(), expected[1..]);

        transfer.receiver.record_failure();
        assert!(!transfer.send_request(LINK));
    }
}

#[test]
fn a_slow_decoder_stops_the_stream_and_gets_the_next_chunk_plain() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 2_000, 1_000));
    transfer.send_request(LINK);
    assert_eq!(transfer.sender.poll_plain_chunk(|_| Some(SLOW_LINK)), None);
    while transfer.deliver_piece().is_some() {}
    let excess_piece = transfer.sent_pieces[0].clone();
    assert_eq!(
        transfer.receiver.handle_piece(LINK, excess_piece),
        Err(WindowExceeded)
    );

    let last_chunk = transfer.list_missing().pop().unwrap();
    assert_eq!(transfer.sender.poll_plain_chunk(|_| None), None);
    assert_eq!(
        transfer.sender.poll_plain_chunk(|_| Some(SLOW_LINK)),
        Some((LINK, last_chunk))
    );
    transfer.finish_stream();
    assert_eq!(transfer.list_missing(), [last_chunk]);
}

#[test]
fn only_a_link_that_may_be_fast_gets_plain_chunks_while_it_waits_for_the_encoder() {
    for (round_trip_ms, send_rate, is_fast) in [
        (40, None, true),
        (40, Some(30_000), false),
        (600, None, false),
        (600, Some(1 << 20), true),
    ] {
        let round_trip = Duration::from_millis(round_trip_ms);
        let find_idle_link = |_| {
            Some(IdleLink {
                round_trip,
                send_rate,
            })
        };
        let mut transfer = Transfer::new(&generate_rows(1, 8, 8), &generate_rows(2, 800, 1_000));
        transfer.send_request(LINK);
        transfer.deliver_piece().unwrap();
        assert_eq!(transfer.sender.poll_plain_chunk(find_idle_link), None);
        transfer.decode_pieces().unwrap();
        assert_eq!(transfer.sender.poll_plain_chunk(|_| None), None);
        let expected = is_fast.then_some((LINK, transfer.list_missing()[1]));
        assert_eq!(transfer.sender.poll_plain_chunk(find_idle_link), expected);
    }
}

/// Starts a stream of every chunk on `link`, from `first_row` on. Its id is that of the link.
fn start_stream(transfer: &mut Transfer, link: LinkId, first_row: u32) -> bool {
    let hashes = transfer.snapshot.manifest.row_chunks.clone();
    let request = RowRequest {
        stream_id: link.0 as u32,
        checkpoint_count: 2,
        base_count: 1,
        partial_chunk: Some((hashes[0], first_row)),
        hashes,
    };
    transfer.start_stream(link, &request)
}

/// Sends the pieces of the links that `has_capacity`, without acknowledgments. Returns them, and the number of jobs.
fn send_pieces(
    sender: &mut RowSender,
    has_capacity: impl Fn(LinkId) -> bool,
) -> (BTreeMap<LinkId, Vec<RowPiece>>, usize) {
    let (mut pieces, mut job_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
    loop {
        while let Some((link, piece)) = sender.poll_piece(&has_capacity) {
            assert_eq!(u64::from(piece.stream_id), link.0);
            pieces.entry(link).or_default().push(RowPiece {
                stream_id: 0,
                ..piece
            });
        }
        let Some(mut job) = sender.poll_job(&has_capacity) else {
            return (pieces, job_count);
        };
        let piece = job.run().unwrap();
        assert_eq!(sender.finish_job(job, Some(piece)), []);
        job_count += 1;
    }
}

#[test]
fn streams_with_the_same_base_and_target_are_encoded_once_and_none_waits_for_another() {
    let mut transfer = Transfer::new(&generate_rows(1, 300, 20), &generate_rows(1, 400, 20));
    let (stalled_link, late_link) = (LinkId(0), LinkId(20));
    assert!((0..20).all(|link| start_stream(&mut transfer, LinkId(link), 0)));
    let (pieces, job_count) = send_pieces(&mut transfer.sender, |link| link != stalled_link);
    let expected = &pieces[&LinkId(1)];
    assert_eq!((pieces.len(), job_count), (19, expected.len()));
    assert!(pieces.values().all(|actual| actual == expected));
    for link in [stalled_link, late_link] {
        assert!(link == stalled_link || start_stream(&mut transfer, link, 0));
        let (pieces, job_count) = send_pieces(&mut transfer.sender, |_| true);
        assert_eq!((&pieces[&link], job_count), (expected, 0));
    }
    assert_eq!(transfer.sender.iter_snapshots().count(), 0);
}

#[test]
fn an_idle_link_of_a_shared_encoding_gets_its_last_chunk_plain() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 2_400, 500));
    let (idle_link, other_link) = (LinkId(0), LinkId(1));
    assert!(
        start_stream(&mut transfer, idle_link, 0) && start_stream(&mut transfer, other_link, 0)
    );
    let (chunks, sender) = (&transfer.snapshot.manifest.row_chunks, &mut transfer.sender);
    let mut job = sender.poll_job(|_| true).unwrap();
    let piece = job.run().unwrap();
    sender.finish_job(job, Some(piece));
    sender.poll_piece(|link| link == idle_link).unwrap();
    sender.handle_acknowledgment(idle_link, 0, 1);
    let fast_link = IdleLink::default();
    let plain_chunk = sender.poll_plain_chunk(|link| (link == idle_link).then_some(fast_link));
    assert_eq!(plain_chunk, Some((idle_link, chunks[chunks.len() - 1])));
    assert_eq!(sender.stop_stream(idle_link), chunks[..chunks.len() - 1]);
    assert_eq!(sender.stop_stream(other_link), chunks[..]);
}

#[test]
fn encodings_are_limited_and_take_turns_at_parallel_jobs() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 80, 8));
    let started =
        (0..10).filter(|index| start_stream(&mut transfer, LinkId(*index), *index as u32));
    assert_eq!(started.count(), MAX_ROW_ENCODING_COUNT);
    let ids = Vec::from_iter(1..=MAX_ROW_ENCODING_COUNT as u64);
    for expected in ids.repeat(MAX_JOB_COUNT).chunks(MAX_JOB_COUNT) {
        let jobs = Vec::from_iter(std::iter::from_fn(|| transfer.sender.poll_job(|_| true)));
        assert_eq!(
            Vec::from_iter(jobs.iter().map(|job| job.encoding_id)),
            expected
        );
        for mut job in jobs {
            let piece = job.run().unwrap();
            transfer.sender.finish_job(job, Some(piece));
            assert!(transfer.sender.poll_piece(|_| true).is_some());
        }
    }
    // The failure of a job ends no later stream.
    let job = transfer.sender.poll_job(|_| true).unwrap();
    transfer.sender.retain_streams(|_| false);
    assert!(start_stream(&mut transfer, LINK, 0));
    assert_eq!(transfer.sender.finish_job(job, None), []);
    let job = transfer.sender.poll_job(|_| true).unwrap();
    assert_eq!(
        transfer.sender.finish_job(job, None),
        [(LINK, transfer.list_missing())]
    );
}

#[test]
fn only_a_slow_decoder_asks_for_plain_chunks_after_the_last_piece() {
    for (decoded_count, expected) in [(1, Some(LINK)), (2, None)] {
        let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 400, 20));
        transfer.send_request(LINK);
        while transfer.deliver_piece().is_some() {}
        let missing = transfer.list_missing().into_iter().rev();
        assert!(transfer.receiver.iter_queued_chunks().eq(missing));
        transfer.receiver.record_stream_end(Default::default());
        for _ in 0..decoded_count {
            let job = transfer.receiver.poll_job(&transfer.device_store).unwrap();
            transfer.run_decoding_job(job).unwrap();
        }
        assert_eq!(transfer.receiver.poll_idle_link(), expected);
        assert_eq!(transfer.receiver.poll_idle_link(), None);
        transfer.decode_pieces().unwrap();
        transfer.assert_complete();
    }
}

#[test]
fn an_interrupted_first_piece_has_the_same_bytes_on_the_next_link() {
    let mut transfer = Transfer::new(&generate_rows(1, 10, 200), &generate_rows(2, 1_000, 200));
    let pieces = [1, 2, 2].map(|link| {
        assert!(transfer.send_request(LinkId(link)));
        let piece = transfer.encode_piece().unwrap();
        transfer.sender.stop_stream(LinkId(link));
        piece
    });
    assert!(pieces[0] == pieces[1]);
    // The piece of the previous request may still arrive on the same link.
    assert_ne!(pieces[1].stream_id, pieces[2].stream_id);
}
