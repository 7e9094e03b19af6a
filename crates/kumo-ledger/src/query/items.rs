//! The items of the ledger's lists.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// The stock of one lot at one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StockItem {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity on hand, `reserved` included. Never 0.
    pub quantity: u64,
    /// The sum of the open reservations.
    pub reserved: u64,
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
