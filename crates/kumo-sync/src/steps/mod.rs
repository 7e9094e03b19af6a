//! Steps: the rows and the chain state that change between two confirmed positions.
//!
//! A confirmer stores the changes of each snapshot interval as a **difference**. A step is the merge of consecutive
//! differences, as a sequence of frames: a signed header, pieces of rows, and a signature of those. Its cost follows the
//! changed rows at both ends. See `docs/formats/steps.md` and `journal/merge/steps.md`.

mod change_list;
mod decoder;
mod difference;
mod encoder;
mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod merger;
mod message;
mod planner;

pub use change_list::{ChangeList, is_prefix_useful};
pub use decoder::{BaseRows, StepDecoder, read_plain_pieces};
pub use difference::{DifferenceIndex, DifferenceInfo, DifferenceWriter, StepPlan};
pub use encoder::StepEncoder;
pub use frame::{Signed, StepFrame, StepHeader, StepId};
pub use merger::StepMerger;
pub use message::{PartialStep, StepMessage, StepRequest};
pub use planner::{Delivery, StepPlanner, Subscriber};

/// How the pieces of a step are encoded.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Encoding {
    /// Each piece is zstd data with the new values. Any node can verify and apply it by itself.
    Plain,
    /// The pieces share an adaptive model, and are coded against the values that they replace.
    Modeled,
}
