//! The inputs of an application's [incremental plan](crate::Application::plan_incremental_writes).

use std::collections::BTreeMap;

use kumo_chain::Membership;

use crate::{Rows, Writer};

/// What the node of `writer` knows when it plans.
#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    /// The latest view.
    pub rows: &'a dyn Rows,
    /// The members of that view.
    pub membership: &'a Membership,
    /// The node's member.
    pub writer: &'a Writer,
    /// See [`WriterView::writer_role_start`](crate::WriterView::writer_role_start).
    pub writer_role_start: u64,
    /// The wall clock, corrected by a hub's.
    pub now_ms: i64,
    /// The node's `site` setting.
    pub site: Option<&'a str>,
}

/// The application's hash of each part of the view that needed no write at the last plan. It starts empty with each process.
pub type PlanCache = BTreeMap<Vec<u8>, u64>;

/// Rights that a refused write lacks, and that the automatic writes of other members can pass to its writer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortage {
    /// The key of the row that the rights belong to.
    pub key: Vec<u8>,
    /// What the write needs.
    pub required_quantity: u64,
    /// What the writer has, plus what other members have offered it.
    pub offered_quantity: u64,
    /// The members that are likely to have some. They are asked to keep their views current meanwhile.
    pub suppliers: Vec<String>,
}
