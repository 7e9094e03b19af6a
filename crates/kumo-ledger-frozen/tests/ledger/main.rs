//! The ledger through its public API: JSON in, outcomes and query results out.

mod corrections;
mod counts;
mod device;
mod fixture;
mod frozen;
mod frozen_histories;
mod goods_model;
mod instances;
mod json;
mod known_handoff_issues;
mod known_issues;
mod known_row_issues;
mod large_entries;
mod merges;
mod opened;
mod physical;
mod properties;
mod queries;
mod refusal_check;
mod resolutions;
mod spellings;
mod stock;
mod stock_cards;
mod tasks;
mod values;
mod version_differences;
mod versions;

/// The version under which the modules above run.
const RULES_VERSION: u32 = 2;

#[path = "."]
#[allow(
    clippy::duplicate_mod,
    reason = "the same tests run under each rules version"
)]
mod version_3 {
    pub const RULES_VERSION: u32 = 3;

    mod ambiguities;
    mod corrections;
    mod counts;
    mod device;
    mod fixture;
    mod goods_model;
    mod instances;
    mod merges;
    mod queries;
    mod resolutions;
    mod stock;
    mod tasks;
    mod values;
    mod versions;
}

#[path = "."]
#[allow(
    clippy::duplicate_mod,
    reason = "the same tests run under each rules version"
)]
mod version_4 {
    pub const RULES_VERSION: u32 = 4;

    mod ambiguities;
    mod corrections;
    mod counts;
    mod device;
    mod fixture;
    mod goods_model;
    mod instances;
    mod merges;
    mod queries;
    mod resolutions;
    mod stock;
    mod tasks;
    mod values;
    mod versions;
}
