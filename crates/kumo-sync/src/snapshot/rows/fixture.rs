//! Both ends of a row stream, for tests and the fuzz target.

use std::{collections::BTreeMap, sync::Arc};

use kumo_chain::{CertifiedSnapshot, Manifest};
use kumo_log::Hash;
use kumo_store::{
    MemoryFileSystem, StoreError,
    snapshot::{RowChunker, SnapshotStore},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    snapshot::{RowRequest, SharedSnapshot, SnapshotMessage},
    topology::LinkId,
};

pub const LINK: LinkId = LinkId(0);

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Rows with random keys in four tables, and random values.
pub fn generate_rows(seed: u64, row_count: usize, value_length: usize) -> Rows {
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
pub struct Transfer {
    pub hub_store: SnapshotStore,
    pub device_store: SnapshotStore,
    base: SharedSnapshot,
    pub snapshot: SharedSnapshot,
    pub sender: RowSender,
    pub receiver: RowReceiver,
    pub sent_pieces: Vec<RowPiece>,
}

impl Transfer {
    pub fn new(base_rows: &Rows, rows: &Rows) -> Self {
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

    pub fn list_missing(&self) -> Vec<Hash> {
        let stored = self.device_store.list_chunks().unwrap();
        let hashes = self.snapshot.manifest.iter_chunks().copied();
        hashes.filter(|hash| !stored.contains(hash)).collect()
    }

    /// Returns whether a stream starts.
    pub fn send_request(&mut self, link: LinkId) -> bool {
        self.sender.stop_stream(link);
        let message = self.receiver.build_request(link, 2, 1, self.list_missing());
        matches!(message, SnapshotMessage::RowRequest(request) if self.start_stream(link, &request))
    }

    pub fn start_stream(&mut self, link: LinkId, request: &RowRequest) -> bool {
        let base = (request.base_count == 1).then(|| self.base.clone());
        let snapshot = self.snapshot.clone();
        !(self
            .sender
            .start_stream(link, &self.hub_store, request, snapshot, base))
        .is_empty()
    }

    /// The next piece of a stream. `None` if its window is full, or if it has ended.
    pub fn encode_piece(&mut self) -> Option<RowPiece> {
        if let Some(mut job) = self.sender.poll_job(|_| true) {
            let piece = job.run().unwrap();
            assert_eq!(self.sender.finish_job(job, Some(piece)), []);
        }
        Some(self.sender.poll_piece(|_| true)?.1)
    }

    pub fn deliver_piece(&mut self) -> Option<()> {
        let piece = self.encode_piece()?;
        self.sent_pieces.push(piece.clone());
        assert_eq!(self.receiver.handle_piece(LINK, piece), Ok(true));
        Some(())
    }

    pub fn decode_pieces(&mut self) -> Result<(), StoreError> {
        while let Some(job) = self.receiver.poll_job(&self.device_store) {
            assert!(self.run_decoding_job(job)?);
        }
        Ok(())
    }

    /// Returns false if the receiver has discarded the piece of `job`.
    pub fn run_decoding_job(&mut self, mut job: DecodingJob) -> Result<bool, StoreError> {
        let (result, hash) = (job.run(), job.piece.rows.chunk);
        if !self.receiver.finish_job(job) {
            return Ok(false);
        }
        if let Some(bytes) = result? {
            self.device_store.write_compressed(&hash, &bytes)?;
        }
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
        Ok(true)
    }

    pub fn finish_stream(&mut self) {
        self.decode_pieces().unwrap();
        while self.deliver_piece().is_some() {
            self.decode_pieces().unwrap();
        }
    }

    pub fn assert_complete(&self) {
        for hash in self.snapshot.manifest.iter_chunks() {
            self.device_store.read_chunk(hash).unwrap();
        }
    }
}
