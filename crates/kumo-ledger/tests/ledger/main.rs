//! Tests of the current rules, one module for each kind of operation.

mod amended_trips;
mod amendments;
mod counts;
mod decisions;
mod encoding;
mod escrow;
mod fixture;
mod late_decisions;
mod losses;
mod migration;
mod periods;
mod pinned;
mod policies;
mod protected_rows;
mod receipts;
mod rejected_dispatches;
mod repeated_deliveries;
mod reservations;
mod share_holders;
mod shipment_codes;
mod shipments;
mod short_receipts;
mod site_limits;
mod spenders;
mod stock;
mod tasks_and_values;
