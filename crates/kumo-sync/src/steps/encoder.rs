//! Encodes and signs the frames of a step.

use std::sync::Arc;

use kumo_chain::ChainState;
use kumo_compress::ChangeEncoder;
use kumo_log::{DatabaseId, DecodeError, Domain, Hash, Keypair};
use kumo_store::{FileSystem, FrameList, StoreError};

use super::{
    ChangeList, DifferenceInfo, Encoding, Signed, StepFrame, StepHeader, StepId, StepMerger,
    change_list::compress_bytes, difference::DIRECTORY, frame::extend_hash,
};

const TYPICAL_MODELED_PIECE_BYTES: u64 = 4 << 10;

/// Encodes one step. Its methods read files and take long, so they run in jobs.
pub struct StepEncoder {
    keypair: Keypair,
    database: DatabaseId,
    output: FrameList,
    reserved_bytes: u64,
    merger: StepMerger,
    model: Option<ChangeEncoder>,
    hash: Hash,
}

impl StepEncoder {
    /// Creates the list for the frames of a step. Its file has no name, so nothing of it outlasts the process.
    pub fn create_output(file_system: &Arc<dyn FileSystem>) -> Result<FrameList, StoreError> {
        let output = FrameList::create(file_system, &format!("{DIRECTORY}/step"))?;
        FrameList::remove_files(&**file_system, [output.path().to_owned()])?;
        Ok(output)
    }

    /// Opens the `differences` of the step `id`, which leads to `chain`, and appends its header to `output`.
    /// `is_chain_end` says whether view metadata is that of the end of `chain`.
    pub fn start(
        file_system: &Arc<dyn FileSystem>,
        (id, encoding, estimated_bytes): (StepId, Encoding, u64),
        differences: &[DifferenceInfo],
        (chain, is_chain_end): (&ChainState, impl Fn(&[u8]) -> bool),
        keypair: Keypair,
        (output, reserved_bytes): (FrameList, u64),
    ) -> Result<Self, StoreError> {
        let (merger, view_metadata) =
            StepMerger::open(file_system, differences, id.last_start_count)?;
        if !is_chain_end(&view_metadata) {
            return Err(DecodeError::Invalid("end of a difference").into());
        }
        let estimates = [
            estimated_bytes / TYPICAL_MODELED_PIECE_BYTES + 2,
            estimated_bytes,
        ];
        let (header, database) = (
            StepHeader::new(id, chain, view_metadata, estimates),
            *chain.database(),
        );
        output.append_frame(&header.sign(&keypair, &database).encode(), reserved_bytes)?;
        Ok(Self {
            keypair,
            database,
            output,
            reserved_bytes,
            merger,
            model: (encoding == Encoding::Modeled).then(ChangeEncoder::default),
            hash: header.compute_initial_hash(),
        })
    }

    /// Appends up to `piece_count` pieces to the output. Returns whether the step is complete.
    pub fn encode_pieces(&mut self, piece_count: usize) -> Result<bool, StoreError> {
        let mut changes = ChangeList::default();
        for _ in 0..piece_count {
            self.merger.merge_piece(&mut changes)?;
            if changes.is_empty() {
                let signed = Signed::new(
                    &self.keypair,
                    Domain::StepRows,
                    &self.database,
                    &self.hash.0,
                );
                (self.output)
                    .append_frame(&StepFrame::End(signed).encode(), self.reserved_bytes)?;
                return Ok(true);
            }
            let rows = changes.encode(false);
            self.hash = extend_hash(self.hash, &rows);
            let bytes = match &mut self.model {
                Some(model) => model.encode_piece(&changes.list_abbreviated()),
                None => compress_bytes(&rows),
            };
            (self.output).append_frame(
                &StepFrame::Piece(self.merger.measure_progress(), bytes.into()).encode(),
                self.reserved_bytes,
            )?;
        }
        Ok(false)
    }
}
