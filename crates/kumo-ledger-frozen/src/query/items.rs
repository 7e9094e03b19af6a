//! The items of the ledger's lists.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The stock of one lot at one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StockItem {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity on hand, `reserved` included. It is 0 only with `needs_recount` or `emptied=true`.
    pub quantity: u64,
    /// The sum of the open reservations, at most `quantity`.
    pub reserved: u64,
    /// Whether `quantity` is in doubt until the lot is counted again. Omitted if false.
    #[serde(default, skip_serializing_if = "is_default")]
    pub needs_recount: bool,
    /// With `instances=true`, the value by which a count detects movements since this read.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

/// A site that has stock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteItem {
    /// The site.
    pub site: String,
}

/// The total that handoffs of one lot to one site lost in transit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LossItem {
    /// The destination.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity that was offered and not accepted.
    pub quantity: u64,
}

/// A task that is not completed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TaskItem {
    /// The task's name.
    pub task: String,
    /// The site.
    pub site: String,
    /// The title.
    pub title: String,
    /// The owner's member name, if the task is claimed.
    pub owner: Option<String>,
    /// With `instances=true`, the value that restricts an operation to this use of the name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

/// Stock in transit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HandoffItem {
    /// The handoff's name.
    pub handoff: String,
    /// The site that the stock left.
    pub from: String,
    /// The destination.
    pub to: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The offered quantity.
    pub quantity: u64,
    /// With `instances=true`, the value that restricts an operation to this use of the name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

/// Stock that is set aside for one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservationItem {
    /// The reservation's name.
    pub reservation: String,
    /// The name of the member that may use it.
    pub holder: String,
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity that is left. Never 0.
    pub quantity: u64,
    /// How much of `quantity` may be missing, because reserved goods have left the shelf. Omitted if 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shortfall: u64,
    /// With `instances=true`, the value that restricts an operation to this use of the name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

/// An operation that its writer saw applied and that the view rejects.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictItem {
    /// The entry's id, as `LOG:INDEX`.
    pub id: String,
    /// The writer's member name.
    pub writer: String,
    /// The operation as it was written.
    #[schema(value_type = Object)]
    pub operation: Box<RawValue>,
    /// Why it is rejected.
    pub reason: String,
    /// The goods of each operation that names some.
    #[serde(default)]
    pub goods: Vec<GoodsItem>,
    /// The task of each operation that names one.
    #[serde(default)]
    pub tasks: Vec<ConflictTaskItem>,
}

/// The goods that one operation of a conflict names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GoodsItem {
    /// The type of the operation.
    #[serde(rename = "type")]
    pub operation_type: String,
    /// The site that the goods left, or are reserved at.
    pub from: Option<String>,
    /// The site that the goods went to, or were counted at.
    pub to: Option<String>,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity that was moved, reserved or counted.
    pub quantity: u64,
}

/// The task that one operation of a conflict names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConflictTaskItem {
    /// The task's name.
    pub task: String,
    /// Its title, unless the task is no longer in the view.
    pub title: Option<String>,
}

/// Conflicts that share a cause, and are corrected together.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictGroupItem {
    /// The id of `cause`.
    pub id: String,
    /// A conflict that no other one of the group explains.
    pub cause: ConflictItem,
    /// The number of conflicts in the group.
    pub conflict_count: u64,
    /// The member names of their writers.
    pub writers: Vec<String>,
    /// The first 20 conflicts, starting with `cause`.
    pub conflicts: Vec<ConflictItem>,
    /// What correcting the group does to the stock rows.
    pub changes: Vec<StockChangeItem>,
    /// What it does to handoffs, losses and reservations. Omitted if empty.
    #[serde(default, skip_serializing_if = "is_default")]
    pub other_changes: Vec<OtherChangeItem>,
    /// The number of changes beyond the first 10,000 of either list. A correction makes them too. Omitted if 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub omitted_change_count: u64,
    /// Whether the correction depends on pruned history, and no hub has answered. The preview may then lack a part of a
    /// delivery, and the correction is refused. Omitted if false.
    #[serde(default, skip_serializing_if = "is_default")]
    pub needs_hub: bool,
    /// With `instances=true`, the value that restricts an action to exactly these conflicts.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

impl ConflictGroupItem {
    const MAX_LISTED_CHANGE_COUNT: usize = 10_000;

    /// Appends `change` to `other_changes`, or only counts it if that list is full.
    pub fn add_other_change(&mut self, change: OtherChangeItem) {
        match self.other_changes.len() < Self::MAX_LISTED_CHANGE_COUNT {
            true => self.other_changes.push(change),
            false => self.omitted_change_count += 1,
        }
    }

    /// Limits `changes` like `other_changes`. A search needs all of them, so this follows it.
    pub fn truncate_changes(&mut self) {
        let excess_count = (self.changes.len()).saturating_sub(Self::MAX_LISTED_CHANGE_COUNT);
        self.omitted_change_count += excess_count as u64;
        self.changes.truncate(Self::MAX_LISTED_CHANGE_COUNT);
    }
}

/// What a correction does to one handoff, loss or reservation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OtherChangeItem {
    /// `handoff`, `loss` or `reservation`.
    pub kind: String,
    /// The name of the handoff or reservation.
    pub name: Option<String>,
    /// The site. For a handoff, it is the source.
    pub site: String,
    /// The destination of a handoff.
    pub to: Option<String>,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity now, or 0 if the correction creates the row.
    pub quantity_before: u64,
    /// The quantity after the correction, or 0 if it removes the row.
    pub quantity_after: u64,
}

/// What a correction does to one stock row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StockChangeItem {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity now.
    pub quantity_before: u64,
    /// The quantity after the correction.
    pub quantity_after: u64,
    /// The units that left the shelf although the books lacked them.
    pub shortfall: u64,
    /// The reserved units that are not on hand after the correction.
    pub reservation_shortfall: u64,
    /// Whether the row needs a recount after the correction.
    pub needs_recount: bool,
}

/// A key and its value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ValueItem {
    /// The key.
    pub key: String,
    /// Any JSON, with its numbers as they were written.
    #[schema(value_type = Value)]
    pub value: Box<RawValue>,
}
