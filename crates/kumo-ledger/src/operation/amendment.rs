//! The line of a target that an `entry.amend` selects, and the target after its amendments.

use super::{Action, Line, Lines, Movement, MovementKind, Target};
use crate::rows::AmendedLine;

/// The client's fields of an `entry.amend`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amendment<'a> {
    /// A site whose stock the line changes.
    pub site: Option<&'a [u8]>,
    /// The line's item.
    pub item: &'a [u8],
    /// The line's lot.
    pub lot: &'a [u8],
    /// Replaces the line's quantity.
    pub quantity: Option<u64>,
    /// Replaces what a receipt's line expected.
    pub expected: Option<u64>,
}

/// One line of a [`Target`].
#[derive(Clone)]
pub struct TargetLine<'a> {
    /// The index in [`Target::operations`].
    pub operation_index: usize,
    /// The index in that operation's lines.
    pub line_index: usize,
    /// The operation, without its other lines.
    pub movement: Movement<'a>,
}

impl<'a> Target<'a> {
    /// Returns each line that satisfies `is_selected`. With `site`, it must also change the stock of that site.
    pub fn select_lines(
        &self,
        site: Option<&[u8]>,
        is_selected: impl Fn(&Line<'a>) -> bool,
    ) -> Vec<TargetLine<'a>> {
        let mut lines = Vec::new();
        for (operation_index, operation) in self.operations.iter().enumerate() {
            if let Action::Move(movement) = &operation.action
                && (site.is_none() || [movement.source, movement.destination].contains(&site))
            {
                let selected =
                    (movement.lines.iter().enumerate()).filter(|(_, line)| is_selected(line));
                lines.extend(selected.map(|(line_index, &line)| TargetLine {
                    operation_index,
                    line_index,
                    movement: Movement {
                        lines: Lines::One(line),
                        ..*movement
                    },
                }));
            }
        }
        lines
    }

    /// Returns the line that `amendment` selects, unless there are none or several.
    pub fn find_line(&self, amendment: &Amendment<'_>) -> Option<TargetLine<'a>> {
        let is_selected =
            |line: &Line<'a>| [line.item, line.lot] == [amendment.item, amendment.lot];
        let [line] = self
            .select_lines(amendment.site, is_selected)
            .try_into()
            .ok()?;
        Some(line)
    }

    /// Gives each line the figures that it has in `amended_lines`.
    pub fn apply_amendments(&mut self, amended_lines: &[AmendedLine]) {
        for amended in amended_lines {
            if let Some(operation) = self.operations.get_mut(amended.indexes[0])
                && let Action::Move(movement) = &mut operation.action
                && let Some(line) = movement.lines.get_mut(amended.indexes[1])
            {
                (line.quantity, line.expected) = (amended.quantity, amended.expected);
            }
        }
    }
}

impl Amendment<'_> {
    /// Whether it amends a partial delivery. An amendment of only `expected` accompanies that of its dispatch, or another part.
    pub(crate) fn is_of_part(&self) -> bool {
        self.quantity.is_some() && self.expected.is_some()
    }

    /// Returns `movement`, which has only the selected line, with the new figures.
    pub fn build_movement<'a>(&self, movement: &Movement<'a>) -> Movement<'a> {
        let mut amended = movement.clone();
        let line = &mut amended.lines[0];
        line.quantity = self.quantity.unwrap_or(line.quantity);
        line.expected = match movement.kind {
            MovementKind::Receipt(_) => self.expected.unwrap_or(line.expected),
            _ => line.quantity,
        };
        amended
    }
}
