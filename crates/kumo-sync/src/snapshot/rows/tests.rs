use std::time::Duration;

use kumo_log::Hash;

use super::{
    fixture::{LINK, Rows, Transfer, generate_rows},
    receiver::WindowExceeded,
    sender::MAX_JOB_COUNT,
    *,
};
use crate::{snapshot::MAX_ROW_STREAM_COUNT, topology::LinkId};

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

#[test]
fn streams_are_limited_and_take_turns_at_parallel_jobs() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 8, 8));
    let links: Vec<_> = (0..10)
        .map(LinkId)
        .filter(|link| transfer.send_request(*link))
        .collect();
    assert_eq!(links.len(), MAX_ROW_STREAM_COUNT);
    for expected in links.repeat(MAX_JOB_COUNT).chunks(MAX_JOB_COUNT) {
        let jobs = Vec::from_iter(std::iter::from_fn(|| transfer.sender.poll_job(|_| true)));
        assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.link)), expected);
        for mut job in jobs {
            let piece = job.run().unwrap();
            assert!(transfer.sender.finish_job(job, Some(&piece)));
        }
    }
    let job = transfer.sender.poll_job(|_| true).unwrap();
    transfer.sender.retain_streams(|_| false);
    assert!(transfer.send_request(job.link));
    assert!(!transfer.sender.finish_job(job, None));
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
