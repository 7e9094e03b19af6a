//! Turns the modeled frames of a step into plain ones, and reads those.

use kumo_chain::ChainState;
use kumo_compress::{Change, ChangeDecoder, ChangeEncoder};
use kumo_log::{DecodeError, Domain};
use kumo_store::{FrameList, StoreError};

use super::{
    ChangeList, StepFrame, StepHeader,
    change_list::{compress_bytes, decompress_bytes},
    frame::extend_hash,
};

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
    pub fn learn_frame<E: From<DecodeError>>(
        &mut self,
        plain_frame: &[u8],
        read_base: impl Fn(&[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<(), E>,
    ) -> Result<(), E> {
        let StepFrame::Piece(bytes) = StepFrame::decode(plain_frame)? else {
            return Ok(());
        };
        let mut changes = ChangeList::default();
        changes.decode(&decompress_bytes(&bytes)?, false)?;
        let keys = Vec::from_iter(changes.iter().map(|change| change.key));
        if keys.len() > kumo_compress::MAX_PIECE_ROWS
            || keys.first().is_some_and(|key| key.is_empty())
            || !keys.is_sorted_by(|left, right| left < right)
        {
            return Err(DecodeError::Invalid("keys of a piece").into());
        }
        let mut bases = vec![None; keys.len()];
        read_base(&keys, &mut |index, value| {
            bases[index] = Some(value.to_vec())
        })?;
        let changes = (changes.iter().zip(&bases)).map(|(change, base)| Change {
            base: base.as_deref().filter(|_| change.is_base_known),
            ..change
        });
        let bytes = (self.encoder.get_or_insert_default()).encode_piece(&Vec::from_iter(changes));
        self.model.decode_piece(&bytes, read_base, |_| ())
    }

    /// Returns the plain form of the next modeled `frame`. `read_base` reads the view at the step's start, as for
    /// [`ChangeDecoder::decode_piece`]. Only [`read_plain_pieces`] verifies the result.
    pub fn decode_frame<E: From<DecodeError>>(
        &mut self,
        frame: &[u8],
        read_base: impl FnOnce(&[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<(), E>,
    ) -> Result<Vec<u8>, E> {
        let StepFrame::Piece(bytes) = StepFrame::decode(frame)? else {
            return Ok(frame.to_vec());
        };
        let mut changes = ChangeList::default();
        self.encoder = None;
        (self.model).decode_piece(&bytes, read_base, |change| changes.push(change))?;
        Ok(StepFrame::Piece(compress_bytes(&changes.encode(false)).into()).encode())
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
            StepFrame::Piece(bytes) => {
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
