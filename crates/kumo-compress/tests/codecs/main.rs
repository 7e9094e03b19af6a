//! Seeded round trips, limits and damaged input for both codecs.

mod entries;
mod fixtures;
mod requests;
mod rows;
mod values;
