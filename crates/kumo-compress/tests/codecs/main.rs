//! Seeded round trips, limits and damaged input for all codecs.

mod changes;
mod entries;
mod fixtures;
mod requests;
mod rows;
mod values;
