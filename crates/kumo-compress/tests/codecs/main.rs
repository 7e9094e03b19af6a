//! Seeded round trips, limits and damaged input for both codecs.

mod entries;
mod rows;
mod values;
