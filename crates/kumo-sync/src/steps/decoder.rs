//! Turns the modeled frames of a step into plain ones, and reads those.

use kumo_chain::ChainState;
use kumo_compress::{Change, ChangeDecoder};
use kumo_log::{DecodeError, Domain};
use kumo_store::{FrameList, StoreError};

use super::{
    ChangeList, StepFrame, StepHeader,
    change_list::{compress_bytes, decompress_bytes},
    frame::extend_hash,
};

/// The model of one step.
#[derive(Default)]
pub struct StepDecoder(ChangeDecoder);

impl StepDecoder {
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
        self.0.decode_piece(&bytes, read_base, |key, value| {
            changes.push(Change {
                key,
                value,
                ..Change::default()
            })
        })?;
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
