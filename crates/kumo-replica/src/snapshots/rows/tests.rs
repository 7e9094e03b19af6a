use std::{collections::BTreeMap, sync::Arc};

use kumo_chain::{CertifiedSnapshot, Manifest};
use kumo_log::Hash;
use kumo_store::{
    MemoryFileSystem, StoreError,
    snapshot::{RowChunker, SnapshotStore},
};
use kumo_sync::{
    snapshot::{SharedSnapshot, SnapshotMessage},
    topology::LinkId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{receiver::WindowExceeded, sender::MAX_STREAM_COUNT, *};

const LINK: LinkId = LinkId(0);

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Rows with random keys in four tables, and random values.
fn generate_rows(seed: u64, row_count: usize, value_length: usize) -> Rows {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let generate_row = |index| {
        let key = format!("{}/depot/{:08x}", index % 4, random.random::<u32>());
        let value = (0..value_length).map(|_| random.random()).collect();
        (key.into_bytes(), value)
    };
    (0..row_count).map(generate_row).collect()
}

fn create_store() -> SnapshotStore {
    SnapshotStore::new(Arc::new(MemoryFileSystem::default()))
}

fn store_snapshot(store: &SnapshotStore, checkpoint_count: u64, rows: &Rows) -> SharedSnapshot {
    let (mut remaining, mut row_chunks) = (rows.iter().peekable(), Vec::new());
    while remaining.peek().is_some() {
        let mut chunker = RowChunker::default();
        while (remaining.next_if(|(key, value)| chunker.push_row(key, value))).is_some() {}
        row_chunks.push(
            store
                .write_chunk(&chunker.finish_chunk().unwrap())
                .unwrap()
                .0,
        );
    }
    let manifest = Manifest {
        checkpoint_count,
        confirmed_length: checkpoint_count,
        epoch: 0,
        view_metadata: Vec::new(),
        row_count: rows.len() as u64,
        state_chunks: Vec::new(),
        row_chunks,
    };
    Arc::new(CertifiedSnapshot {
        manifest,
        signatures: Vec::new(),
        epoch_proofs: Vec::new(),
        byte_count: 0,
    })
}

/// A hub with two snapshots, and a device that has the earlier one.
struct Transfer {
    hub_store: SnapshotStore,
    device_store: SnapshotStore,
    base: SharedSnapshot,
    snapshot: SharedSnapshot,
    sender: RowSender,
    receiver: RowReceiver,
    sent_pieces: Vec<RowPiece>,
}

impl Transfer {
    fn new(base_rows: &Rows, rows: &Rows) -> Self {
        let (hub_store, device_store) = (create_store(), create_store());
        store_snapshot(&device_store, 1, base_rows);
        Self {
            base: store_snapshot(&hub_store, 1, base_rows),
            snapshot: store_snapshot(&hub_store, 2, rows),
            hub_store,
            device_store,
            sender: RowSender::default(),
            receiver: RowReceiver::default(),
            sent_pieces: Vec::new(),
        }
    }

    fn list_missing(&self) -> Vec<Hash> {
        let stored = self.device_store.list_chunks().unwrap();
        let hashes = self.snapshot.manifest.iter_chunks().copied();
        hashes.filter(|hash| !stored.contains(hash)).collect()
    }

    /// Returns whether a stream starts.
    fn send_request(&mut self, link: LinkId) -> bool {
        self.sender.stop_stream(link);
        let message = self.receiver.build_request(link, 2, 1, self.list_missing());
        let SnapshotMessage::RowRequest(request) = message else {
            return false;
        };
        let base = (request.base_count == 1).then(|| self.base.clone());
        let snapshot = self.snapshot.clone();
        !(self
            .sender
            .start_stream(link, &self.hub_store, &request, snapshot, base))
        .is_empty()
    }

    fn encode_piece(&mut self) -> Option<RowPiece> {
        let mut job = self.sender.poll_job(|_| true)?;
        let piece = job.run().unwrap();
        assert!(self.sender.finish_job(job, Some(&piece)));
        Some(piece)
    }

    fn deliver_piece(&mut self) -> Option<()> {
        let piece = self.encode_piece()?;
        self.sent_pieces.push(piece.clone());
        assert_eq!(self.receiver.handle_piece(LINK, piece), Ok(true));
        Some(())
    }

    fn decode_pieces(&mut self) -> Result<(), StoreError> {
        while let Some(mut job) = self.receiver.poll_job(&self.device_store) {
            if let Some(bytes) = job.run()? {
                (self.device_store).write_compressed(&job.piece.rows.chunk, &bytes)?;
            }
            assert!(self.receiver.finish_job(job));
            if let Some((
                link,
                SnapshotMessage::RowsDecoded {
                    stream_id,
                    byte_count,
                },
            )) = self.receiver.poll_acknowledgment()
            {
                (self.sender).handle_acknowledgment(link, stream_id, byte_count);
            }
        }
        Ok(())
    }

    fn finish_stream(&mut self) {
        self.decode_pieces().unwrap();
        while self.deliver_piece().is_some() {
            self.decode_pieces().unwrap();
        }
    }

    fn assert_complete(&self) {
        for hash in self.snapshot.manifest.iter_chunks() {
            self.device_store.read_chunk(hash).unwrap();
        }
    }
}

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
fn a_slow_decoder_stops_the_stream_and_gets_the_last_chunks_plain() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 2_000, 1_000));
    transfer.send_request(LINK);
    assert_eq!(transfer.sender.poll_plain_chunk(|_| true), None);
    while transfer.deliver_piece().is_some() {}
    let excess_piece = transfer.sent_pieces[0].clone();
    assert_eq!(
        transfer.receiver.handle_piece(LINK, excess_piece),
        Err(WindowExceeded)
    );

    let last_chunk = transfer.list_missing().pop().unwrap();
    assert_eq!(transfer.sender.poll_plain_chunk(|_| false), None);
    assert_eq!(
        transfer.sender.poll_plain_chunk(|_| true),
        Some((LINK, last_chunk))
    );
    transfer.finish_stream();
    assert_eq!(transfer.list_missing(), [last_chunk]);
}

#[test]
fn streams_are_limited_and_take_turns_at_one_job() {
    let mut transfer = Transfer::new(&Rows::new(), &generate_rows(1, 8, 8));
    let links: Vec<_> = (0..10)
        .map(LinkId)
        .filter(|link| transfer.send_request(*link))
        .collect();
    assert_eq!(links.len(), MAX_STREAM_COUNT);
    for expected in links.repeat(2) {
        let mut job = transfer.sender.poll_job(|_| true).unwrap();
        assert_eq!(job.link, expected);
        assert!(transfer.sender.poll_job(|_| true).is_none());
        let piece = job.run().unwrap();
        assert!(transfer.sender.finish_job(job, Some(&piece)));
    }
    let job = transfer.sender.poll_job(|_| true).unwrap();
    transfer.sender.retain_streams(|_| false);
    assert!(transfer.send_request(job.link));
    assert!(!transfer.sender.finish_job(job, None));
}
