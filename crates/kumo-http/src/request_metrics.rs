//! The metrics of the API's requests.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// Counts and times the authenticated requests.
pub struct RequestMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    durations: Family<[(&'static str, &'static str); 1], Histogram>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        Self {
            responses: Family::default(),
            durations: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.000_25, 4.0, 9))
            }),
        }
    }
}

impl RequestMetrics {
    pub fn record_request(&self, is_read: bool, status: StatusCode, duration: Duration) {
        self.responses
            .get_or_create(&[("status", status.as_u16())])
            .inc();
        let kind = if is_read { "read" } else { "write" };
        self.durations
            .get_or_create(&[("kind", kind)])
            .observe(duration.as_secs_f64());
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "http_responses",
            "Responses of the API",
            self.responses.clone(),
        );
        registry.register(
            "http_request_seconds",
            "Duration of requests, waits included",
            self.durations.clone(),
        );
    }
}
