//! The lengths of a view, which responses and errors report.

use axum::http::HeaderMap;
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The lengths of the view that a response was read from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Lengths {
    /// The number of entries in the confirmed prefix.
    pub confirmed_length: u64,
    /// The number of entries in the view's order.
    pub length: u64,
}

impl From<&ViewReader> for Lengths {
    fn from(reader: &ViewReader) -> Self {
        Self {
            confirmed_length: reader.confirmed_length(),
            length: reader.length(),
        }
    }
}

impl Lengths {
    /// Sets `Kumo-Confirmed-Length` and `Kumo-Length`.
    pub fn insert_headers(self, headers: &mut HeaderMap) {
        headers.insert("kumo-confirmed-length", self.confirmed_length.into());
        headers.insert("kumo-length", self.length.into());
    }
}
