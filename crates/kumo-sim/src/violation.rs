//! The result of a failed check.

/// What a checker guards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// P1: every saved write appears exactly once, and a refused one never.
    ExactlyOnce,
    /// P2: a confirmed prefix never changes on any peer.
    StablePrefix,
    /// P3: a write is ordered after everything that its writer had seen.
    CausalOrder,
    /// P4: a view is a function of the entries that it shows, and hides none in an outage.
    IdenticalViews,
    /// P5: without a majority, writes are accepted and membership changes are refused.
    Availability,
    /// A non-member receives no data, and a removed member none that is newer than its removal.
    Access,
    /// While a saved write is not progressing, the status of its node names a true cause.
    Diagnosis,
    /// Once faults stop, all members converge and then become idle.
    Liveness,
    /// A node panicked, failed to start, or reported damage to an intact disk.
    Robustness,
    /// More work never lowers the hubs' throughput, or costs them their quorum.
    Overload(crate::Invariant),
}

/// A property that did not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// What was observed.
    pub message: String,
}

impl Violation {
    pub(crate) fn at_node(self, node: crate::NodeId) -> Self {
        let message = format!("node {node}: {}", self.message);
        Self { message, ..self }
    }
}

/// Returns a [`Violation`] of `$property` with the formatted message unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $property:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::violation::violation!($property, $($message)+));
        }
    };
}

macro_rules! violation {
    ($property:ident, $($message:tt)+) => {
        $crate::Violation {
            property: $crate::Property::$property,
            message: format!($($message)+),
        }
    };
}

pub(crate) use {ensure, violation};
