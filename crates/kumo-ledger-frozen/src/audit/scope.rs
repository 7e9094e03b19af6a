//! What a stock card replays besides the entries of its item.
//!
//! From rules version 3 on, an applied offer and the end that names its instance depend on no other handoff.
//! Any other step may depend on all handoffs with its base name, and those on the counts of their items.

use std::collections::BTreeSet;

use crate::observed::Observed;
use crate::operation::Operation;
use crate::rows::{Route, Table, decode_key, get_base_name};

/// After this many replays, a card takes all entries.
const MAX_REPLAY_COUNT: usize = 8;

/// The entries that a [`StockCard`](super::StockCard) replays. The default is the narrowest.
#[derive(Clone, Default)]
pub struct ReplayScope {
    /// Every entry that names stock at the card's site, or an import marker.
    pub(super) has_site_entries: bool,
    pub(super) has_all_entries: bool,
    handoff_names: BTreeSet<Vec<u8>>,
    pub(super) items: BTreeSet<Vec<u8>>,
    /// Whether the current replay has added a name or an item.
    pub(super) is_extended: bool,
    replay_count: usize,
}

impl ReplayScope {
    /// Returns the scope that has every entry about stock.
    pub fn with_all_entries() -> Self {
        Self {
            has_site_entries: true,
            has_all_entries: true,
            ..Self::default()
        }
    }

    pub(super) fn has_handoff_name(&self, name: &[u8]) -> bool {
        self.has_all_entries || self.handoff_names.contains(get_base_name(name))
    }

    pub(super) fn has_item(&self, item: &[u8]) -> bool {
        self.has_all_entries || self.items.contains(item)
    }

    pub(super) fn add_handoff_name(&mut self, name: &[u8]) {
        if !self.has_handoff_name(name) {
            self.is_extended |= self.handoff_names.insert(get_base_name(name).to_vec());
        }
    }

    /// Adds the handoff names in `keys` and, if there are any, the items.
    pub(super) fn add_handoffs(&mut self, keys: &[Vec<u8>]) {
        let mut has_handoff = false;
        for [name] in decode_keys(keys, Table::Handoff) {
            self.add_handoff_name(name.as_bytes());
            has_handoff = true;
        }
        if has_handoff {
            self.add_items(keys);
        }
    }

    pub(super) fn add_items(&mut self, keys: &[Vec<u8>]) {
        for [_, item, _] in decode_keys(keys, Table::Stock) {
            if !self.has_item(item.as_bytes()) {
                self.is_extended |= self.items.insert(item.into_bytes());
            }
        }
    }

    /// Returns the scope that follows this one after an invalid replay, if there is a wider one.
    pub(super) fn build_next(&self, needs_site_entries: bool) -> Option<Self> {
        let mut scope = self.clone();
        (scope.is_extended, scope.replay_count) = (false, self.replay_count + 1);
        scope.has_site_entries |= needs_site_entries || !self.is_extended;
        if scope.replay_count == MAX_REPLAY_COUNT || (self.has_site_entries && !self.is_extended) {
            scope = Self::with_all_entries();
        }
        (!self.has_all_entries).then_some(scope)
    }
}

fn decode_keys<const N: usize>(
    keys: &[Vec<u8>],
    table: Table,
) -> impl Iterator<Item = [String; N]> {
    let keys = keys.iter().filter(move |key| key[0] == table as u8);
    keys.filter_map(|key| decode_key(key).ok())
}

/// An offer, an acceptance or a cancellation.
#[derive(Clone, Copy)]
pub(super) struct HandoffStep<'a> {
    pub name: &'a [u8],
    /// `None` if the rows may decide it.
    pub route: Option<Route<'a>>,
    /// Whether it was written under version 3 or later, and is an offer or names the instance of one.
    pub has_instance: bool,
}

impl<'a> HandoffStep<'a> {
    pub fn from_operation(operation: &Operation<'a>, observed: &Observed<'a>) -> Option<Self> {
        let (name, route) = match *operation {
            Operation::OfferHandoff(name, transfer) => (name, Some(transfer.route())),
            Operation::AcceptHandoff(name, acceptance) => {
                (name, acceptance.quantity.and(acceptance.route))
            }
            Operation::CancelHandoff(name) => (name, None),
            _ => return None,
        };
        let (route, has_instance) = match (observed.state, observed.handoff) {
            (None, _) => (None, false),
            _ if !operation.is_handoff_end() => (route, true),
            (_, None) => (route, false),
            (Some(state), Some(handoff)) => {
                let route = state.instance.and(handoff.get_route());
                (route, route.is_some())
            }
        };
        Some(Self {
            name,
            route,
            has_instance,
        })
    }
}
