//! The versions of the rules, and what each adds.

/// The oldest version that this crate implements, and the first with periods. Those before it are the **earlier rules**.
pub const FIRST_PERIOD_RULES_VERSION: u32 = 5;
/// The version of release 0.4.0, whose outcomes never change. Its raise from version 5 converts no row.
pub const RULES_VERSION_6: u32 = 6;
/// Version 6 with each [`Addition`]. Its raise converts no row.
pub const RULES_VERSION_7: u32 = 7;
/// The newest version that this crate implements.
pub const RULES_VERSION: u32 = RULES_VERSION_7;
/// The version with which a new database starts, and to which a node raises an older one by itself.
pub const DEFAULT_RULES_VERSION: u32 = RULES_VERSION;

/// What a version after 6 adds to the rules. No other code compares a version with 7 or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addition {
    /// The operation types from [`FIRST_EXTENDED_TYPE`](crate::tag::FIRST_EXTENDED_TYPE) on. Without it, an entry with
    /// one is `malformed`, so their rules need no gate of their own.
    ExtendedTypes,
    /// Holders pass shares to each other, so a share is as old as its oldest grant. The owner may reserve out of its own
    /// share. Nodes plan the typed automatic operations.
    Grants,
    /// The table [`UnreservedSince`](crate::rows::Table::UnreservedSince).
    UnreservedAge,
    /// An entry can record protections that its writer had. A protection applies to every site, and the table
    /// [`EarlyStock`](crate::rows::Table::EarlyStock) says which of them wait for it.
    KnownProtections,
    /// The fields `sent`, `waybill` and `closes` of a receipt. Concurrent parts that add up to their dispatch flag nothing.
    Parts,
    /// The field `order` of a dispatch, and the collection of ended orders.
    Orders,
    /// A transit row has the day of its dispatch.
    DispatchDay,
    /// An outdated count that may have missed another subtracts no loss, and leaves that to the reconciler.
    DeferredOutdatedCounts,
}

impl Addition {
    /// The first version of the rules that has it.
    pub const fn first_version(self) -> u32 {
        match self {
            Self::ExtendedTypes
            | Self::Grants
            | Self::UnreservedAge
            | Self::KnownProtections
            | Self::Parts
            | Self::Orders
            | Self::DispatchDay
            | Self::DeferredOutdatedCounts => RULES_VERSION_7,
        }
    }

    /// Whether `rules_version` has it.
    #[inline(always)]
    pub const fn is_in(self, rules_version: u32) -> bool {
        rules_version >= self.first_version()
    }
}
