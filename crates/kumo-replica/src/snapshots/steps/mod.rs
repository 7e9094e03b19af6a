//! Advancing by [steps](kumo_sync::steps) instead of checkpoints.
//!
//! A confirmer records differences, and encodes each step once for all its subscribers. A device stores a step as it
//! arrives, passes it on to its site, and installs it like a snapshot. It builds the next certified snapshot from its own
//! view, which audits the steps before it.

pub(crate) mod encodings;
pub(crate) mod receiver;
pub(crate) mod recorder;
pub(crate) mod store;
pub(crate) mod supply;

use kumo_store::StoreError;
use kumo_sync::steps::{DifferenceInfo, Encoding, StepDecoder, StepEncoder, StepId};
use kumo_view::ViewError;

use crate::{context::jobs::JobOutput, snapshots::SnapshotJobOutput};

/// What a job for steps computed.
pub(crate) enum StepJobOutput {
    Recorded(Result<DifferenceInfo, ViewError>),
    /// The encoder, unless the step is complete.
    Encoded(
        (StepId, Encoding),
        Result<Option<Box<StepEncoder>>, StoreError>,
    ),
    /// For the stored step with this serial number: the decoder, unless the step is complete.
    Decoded(u64, Result<Option<Box<StepDecoder>>, ViewError>),
}

impl From<StepJobOutput> for JobOutput {
    fn from(output: StepJobOutput) -> Self {
        SnapshotJobOutput::Step(output).into()
    }
}
