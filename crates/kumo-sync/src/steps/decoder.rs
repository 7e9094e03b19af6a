//! Turns the modeled frames of a step into plain ones, and reads those.

use std::{cell::RefCell, collections::VecDeque};

use kumo_chain::ChainState;
use kumo_compress::{Change, ChangeDecoder, ChangeEncoder};
use kumo_log::{DecodeError, Domain};
use kumo_store::{FrameList, StoreError};

use super::{
    ChangeList, StepFrame, StepHeader,
    change_list::{compress_bytes, decompress_bytes},
    frame::extend_hash,
};

/// The receiver's view at the start of a step.
pub trait BaseRows {
    /// Why a read fails.
    type Error: From<DecodeError>;

    /// Calls `visit(index, value)` for each of the ascending `keys` that has a row.
    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), Self::Error>;

    /// Calls `visit(index, key, value)` with the first row that does not sort before each of the ascending `prefixes`.
    fn seek_prefixes(
        &self,
        prefixes: &[&[u8]],
        visit: &mut impl FnMut(usize, &[u8], &[u8]),
    ) -> Result<(), Self::Error>;
}

/// The model of one step.
#[derive(Default)]
pub struct StepDecoder {
    model: ChangeDecoder,
    /// Present from [`Self::learn_frame`] until the next decoded frame.
    encoder: Option<ChangeEncoder>,
}

impl StepDecoder {
    /// Brings the model past the next frame, of which this node has only the plain form. A step that began at one relay
    /// can then continue at another.
    pub fn learn_frame<B: BaseRows>(
        &mut self,
        plain_frame: &[u8],
        base: &B,
    ) -> Result<(), B::Error> {
        let StepFrame::Piece(_, bytes) = StepFrame::decode(plain_frame)? else {
            return Ok(());
        };
        let mut list = ChangeList::default();
        list.decode(&decompress_bytes(&bytes)?, false)?;
        let mut changes = list.list_abbreviated();
        if changes.len() > kumo_compress::MAX_PIECE_ROWS
            || changes.first().is_some_and(|change| change.key.is_empty())
            || !changes.is_sorted_by(|left, right| left.key < right.key)
        {
            return Err(DecodeError::Invalid("keys of a piece").into());
        }
        let mut bases = vec![None; changes.len()];
        read_bases(base, &changes, &mut |index, value| {
            bases[index] = Some(value.to_vec())
        })?;
        for (change, base) in changes.iter_mut().zip(&bases) {
            change.base = base.as_deref();
        }
        let bytes = self.encoder.get_or_insert_default().encode_piece(&changes);
        self.decode_piece(&bytes, base).map(drop)
    }

    /// Returns the plain form of the next modeled `frame`. Only [`read_plain_pieces`] verifies the result.
    pub fn decode_frame<B: BaseRows>(
        &mut self,
        frame: &[u8],
        base: &B,
    ) -> Result<Vec<u8>, B::Error> {
        let StepFrame::Piece(progress, bytes) = StepFrame::decode(frame)? else {
            return Ok(frame.to_vec());
        };
        self.encoder = None;
        let changes = self.decode_piece(&bytes, base)?;
        Ok(StepFrame::Piece(progress, compress_bytes(&changes.encode(false)).into()).encode())
    }

    fn decode_piece<B: BaseRows>(
        &mut self,
        bytes: &[u8],
        base: &B,
    ) -> Result<ChangeList, B::Error> {
        let (mut changes, whole_keys) = (ChangeList::default(), RefCell::new(VecDeque::new()));
        self.model.decode_piece(
            bytes,
            |changes, visit| {
                read_bases(base, changes, visit).map(|keys| *whole_keys.borrow_mut() = keys)
            },
            |change| {
                let change = Change {
                    base: None,
                    ..change
                };
                match change.is_abbreviated {
                    true => {
                        let key = whole_keys.borrow_mut().pop_front().unwrap_or_default();
                        changes.push(
                            Change {
                                key: &key,
                                ..change
                            },
                            change.key.len(),
                        );
                    }
                    false => changes.push(change, 0),
                }
            },
        )?;
        Ok(changes)
    }
}

/// Passes the index and the value of each of `changes` that has a known row to `visit`. Returns the whole form of each
/// abbreviated key.
fn read_bases<B: BaseRows>(
    base: &B,
    changes: &[Change<'_>],
    visit: &mut dyn FnMut(usize, &[u8]),
) -> Result<VecDeque<Vec<u8>>, B::Error> {
    let select_keys = |is_abbreviated| -> (Vec<_>, Vec<_>) {
        let changes = changes.iter().enumerate();
        let selected = changes
            .filter(|(_, change)| change.is_base_known && change.is_abbreviated == is_abbreviated);
        selected.map(|(index, change)| (index, change.key)).unzip()
    };
    let (indexes, keys) = select_keys(false);
    base.get_sorted(&keys, &mut |offset, value| visit(indexes[offset], value))?;
    let ((indexes, prefixes), mut whole_keys) = (select_keys(true), VecDeque::new());
    base.seek_prefixes(&prefixes, &mut |offset, key, value| {
        if key.starts_with(prefixes[offset]) {
            whole_keys.push_back(key.to_vec());
            visit(indexes[offset], value);
        }
    })?;
    match whole_keys.len() == prefixes.len() {
        true => Ok(whole_keys),
        false => Err(DecodeError::Invalid("abbreviated key of a piece").into()),
    }
}

/// Passes each piece of the plain step with `header` to `visit`. It then fails unless a confirmer of `chain` has signed them.
pub fn read_plain_pieces<E: From<StoreError>>(
    frames: &FrameList,
    header: &StepHeader,
    chain: &ChainState,
    mut visit: impl FnMut(&ChangeList) -> Result<(), E>,
) -> Result<(), E> {
    let (mut hash, mut changes) = (header.compute_initial_hash(), ChangeList::default());
    let mut read_piece = |index, changes: &mut ChangeList| -> Result<bool, StoreError> {
        match StepFrame::decode(&frames.read_frame(index)?)? {
            StepFrame::Piece(_, bytes) => {
                let rows = decompress_bytes(&bytes)?;
                hash = extend_hash(hash, &rows);
                changes.decode(&rows, false)?;
                Ok(true)
            }
            StepFrame::End(signed) => Ok(signed
                .verify(chain, Domain::StepRows, &hash.0)
                .map(|()| false)?),
            StepFrame::Header(..) => Err(DecodeError::Invalid("later frame of a step").into()),
        }
    };
    let mut index = 1;
    while read_piece(index, &mut changes)? {
        visit(&changes)?;
        index += 1;
    }
    Ok(())
}
