//! Attributes an encoder's output to the parts of its input.

use std::collections::BTreeMap;

use super::Model;

/// A part of the input of an encoder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Part {
    /// Directories, signatures and the counts of inserted rows.
    Headers,
    /// The log and the timestamp of each entry.
    Schedule,
    /// Heads and checkpoint counts.
    Dependencies,
    /// Payload kinds, tags, requests and opaque bodies.
    Shapes,
    /// The fields with `tag` in the operations whose first tag is `operation_type`.
    Field { tag: u8, operation_type: u8 },
    /// The keys of the inserted rows whose first byte is `table`.
    Keys { table: u8 },
    /// Whether each base row is kept, changed or deleted.
    Actions { table: u8 },
    /// The layouts of values.
    Layouts { table: u8 },
    /// The segments at `index` of their layouts.
    Segment { table: u8, index: u8 },
}

/// The encoded bytes of each part.
pub type Costs = BTreeMap<Part, usize>;

impl Model {
    /// Attributes the output since the last call to `part`, if costs are recorded.
    #[inline(always)]
    pub fn record_cost(&mut self, part: Part) {
        if let Some(costs) = &mut self.costs {
            add_cost(costs, part, self.predictor.coder.take_new_byte_count());
        }
    }
}

#[cold]
pub fn add_cost(costs: &mut Costs, part: Part, byte_count: usize) {
    *costs.entry(part).or_default() += byte_count;
}
