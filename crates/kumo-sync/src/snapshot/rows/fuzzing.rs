//! The check behind the `row_assembly` fuzz target.

use std::sync::LazyLock;

use kumo_log::Hash;

use super::{
    fixture::{LINK, Rows, Transfer, generate_rows},
    *,
};
use crate::snapshot::SnapshotMessage;

const MAX_STEP_COUNT: usize = 48;
const ACTION_COUNT: u8 = 8;
const CHANGE_COUNT: u8 = 11;

/// The base's rows and the snapshot's. Large unchanged values give a chunk several pieces at little cost.
static VIEWS: LazyLock<[Rows; 2]> = LazyLock::new(|| {
    let mut base_rows = generate_rows(1, 24, 4);
    (base_rows.values_mut().take(10)).for_each(|value| value.resize(48 << 10, 0));
    let mut rows = base_rows.clone();
    rows.extend(generate_rows(2, 12, 4));
    rows.pop_first();
    [base_rows, rows]
});

/// Reads each 3 bytes of `input` as an action on a row stream: a request, a piece that is delivered, lost,
/// repeated or changed, or a step of a decoding job. Panics if a wrong chunk is stored, or if an undisturbed
/// transfer cannot finish afterwards.
pub fn check_row_assembly(input: &[u8]) {
    let mut transfer = Transfer::new(&VIEWS[0], &VIEWS[1]);
    let hashes = Vec::from_iter(transfer.hub_store.list_chunks().unwrap());
    let mut running_job = None;
    transfer.send_request(LINK);
    for &[action, selector, value] in input.as_chunks().0.iter().take(MAX_STEP_COUNT) {
        let hash = hashes[usize::from(value) % hashes.len()];
        let mut piece = None;
        match action % ACTION_COUNT {
            0 => piece = try_encode_piece(&mut transfer),
            1 => drop(try_encode_piece(&mut transfer)),
            2 => {
                piece = try_encode_piece(&mut transfer)
                    .map(|piece| change_piece(piece, selector, value, hash))
            }
            3 => piece = transfer.sent_pieces.get(usize::from(selector)).cloned(),
            4 => drop(transfer.send_request(LINK)),
            5 => send_changed_request(&mut transfer, (hash, widen_index(selector))),
            6 if running_job.is_none() => {
                running_job = transfer.receiver.poll_job(&transfer.device_store)
            }
            _ => finish_decoding(&mut transfer, running_job.take()),
        }
        if let Some(piece) = piece {
            transfer.sent_pieces.push(piece.clone());
            transfer.receiver.handle_piece(LINK, piece).unwrap();
        }
    }
    finish_decoding(&mut transfer, running_job);
    finish_transfer(&mut transfer);
    transfer.assert_complete();
}

/// A changed request can make the encoder fail, which ends its stream.
fn try_encode_piece(transfer: &mut Transfer) -> Option<RowPiece> {
    if let Some(mut job) = transfer.sender.poll_job(|_| true) {
        let piece = job.run().ok();
        let has_failed = piece.is_none();
        let failed_streams = transfer.sender.finish_job(job, piece);
        assert!(has_failed || failed_streams.is_empty());
    }
    Some(transfer.sender.poll_piece(|_| true)?.1)
}

/// Maps half of the bytes to small indexes, and the others to the largest ones.
fn widen_index(byte: u8) -> u32 {
    byte as i8 as u32
}

fn change_piece(mut piece: RowPiece, selector: u8, value: u8, hash: Hash) -> RowPiece {
    let (index, mut bytes) = (widen_index(value), piece.bytes.to_vec());
    let offset = usize::from(value) % bytes.len();
    match (selector % CHANGE_COUNT, &mut piece.base_rows) {
        (0, _) => piece.stream_id = index,
        (1, _) => piece.rows.chunk = hash,
        (2, _) => piece.rows.indexes.start = index,
        (3, _) => piece.rows.indexes.end = index,
        (4, _) => piece.is_chunk_end ^= true,
        (5, _) => bytes.truncate(offset),
        (6, _) => bytes[offset] ^= selector,
        (7, Some(base)) => base.chunk = hash,
        (8, Some(base)) => base.indexes.start = index,
        (9, Some(base)) => base.indexes.end = index,
        _ => piece.base_rows = None,
    }
    piece.bytes = bytes.into();
    piece
}

/// Has the sender resume at `partial_chunk`, whatever the receiver has.
fn send_changed_request(transfer: &mut Transfer, partial_chunk: (Hash, u32)) {
    transfer.sender.stop_stream(LINK);
    let message = (transfer.receiver).build_request(LINK, 2, 1, transfer.list_missing());
    if let SnapshotMessage::RowRequest(mut request) = message {
        request.partial_chunk = Some(partial_chunk);
        transfer.start_stream(LINK, &request);
    }
}

/// Finishes `running_job`, and decodes every queued piece.
fn finish_decoding(transfer: &mut Transfer, running_job: Option<DecodingJob>) {
    let result = running_job.map(|job| transfer.run_decoding_job(job));
    if result.is_some_and(|result| result.is_err()) || transfer.decode_pieces().is_err() {
        transfer.receiver.record_failure();
    }
}

/// Changed rows that are already decoded may fail one stream. The next one must succeed, unless the
/// receiver asks for plain chunks.
fn finish_transfer(transfer: &mut Transfer) {
    transfer.send_request(LINK);
    while transfer.deliver_piece().is_some() {}
    finish_decoding(transfer, None);
    if transfer.send_request(LINK) {
        return transfer.finish_stream();
    }
    for hash in transfer.list_missing() {
        let bytes = transfer.hub_store.read_compressed(&hash).unwrap();
        (transfer.device_store.write_compressed(&hash, &bytes)).unwrap();
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    #[test]
    fn random_actions_store_no_wrong_chunk_and_do_not_block_the_transfer() {
        for seed in 0..20 {
            super::check_row_assembly(&ChaCha8Rng::seed_from_u64(seed).random::<[u8; 60]>());
        }
    }
}
