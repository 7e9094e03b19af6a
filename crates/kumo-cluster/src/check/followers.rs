//! The clients that move between nodes: subscribers of the event stream, and readers that pass
//! `min_confirmed_length`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::fault::read_clock;
use super::record::{Body, Failure, Lengths, Receipt, Request};
use super::recorder::{MALFORMED_RESPONSE, Recorder};

const CLIENT_COUNT: u64 = 4;
const REQUEST_GAP: Duration = Duration::from_millis(200);
const MAX_CONNECTION_SECONDS: u64 = 15;
/// Bounds the record's size.
const MAX_RECORDED_ITEM_COUNT: usize = 50;

/// Starts the clients. They end after [`Recorder::stop_clients`].
pub fn spawn_clients(recorder: &Arc<Recorder>, seed: u64, tasks: &mut JoinSet<()>) {
    for client in 1..=CLIENT_COUNT {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(client);
        let reader_random = ChaCha8Rng::from_rng(&mut random);
        tasks.spawn(read_without_regression(recorder.clone(), reader_random));
        tasks.spawn(follow_events(recorder.clone(), random));
    }
}

/// Half of the draws are hubs.
fn draw_node(recorder: &Recorder, random: &mut ChaCha8Rng) -> usize {
    match random.random_bool(0.5) {
        true => random.random_range(0..recorder.hub_count),
        false => random.random_range(0..recorder.clients.len()),
    }
}

/// Asks each node for at least the confirmed length of the previous response.
async fn read_without_regression(recorder: Arc<Recorder>, mut random: ChaCha8Rng) {
    let mut min_confirmed_length = 0;
    while !recorder.is_stopping() {
        sleep(REQUEST_GAP).await;
        let node = draw_node(&recorder, &mut random);
        let http_request = recorder.clients[node].build_request(
            Method::GET,
            format_args!(
                "/v1/digest?view=confirmed&min_confirmed_length={min_confirmed_length}&timeout_ms=1000"
            ),
        );
        let request = Request::BoundedDigest {
            min_confirmed_length,
        };
        if let Ok((lengths, _)) = (recorder.send_request(node, request, true, http_request)).await {
            min_confirmed_length = lengths.confirmed_length;
        }
    }
}

/// Follows one stream throughout the run, and resumes it on the same node or on another.
async fn follow_events(recorder: Arc<Recorder>, mut random: ChaCha8Rng) {
    let (mut subscriber, mut node) = (Subscriber::default(), 0);
    while !recorder.is_stopping() {
        if random.random_bool(0.5) {
            node = draw_node(&recorder, &mut random);
        }
        let duration = Duration::from_secs(random.random_range(1..=MAX_CONNECTION_SECONDS));
        // The other clients of the node record its failures.
        let _ = timeout(duration, subscriber.read_stream(&recorder, node)).await;
        sleep(REQUEST_GAP).await;
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum StreamEvent {
    Start {
        confirmed_length: u64,
    },
    Entries {
        #[serde(default)]
        items: Vec<Receipt>,
    },
    Confirmed {
        start: u64,
        end: u64,
    },
    Reorder {
        position: u64,
    },
    Outcome,
}

/// What a client knows from its events.
#[derive(Default)]
struct Subscriber {
    last_event_id: String,
    confirmed_length: u64,
    /// The unconfirmed items that no reorder has withdrawn, by position.
    items: BTreeMap<u64, Receipt>,
}

impl Subscriber {
    async fn read_stream(&mut self, recorder: &Recorder, node: usize) -> reqwest::Result<()> {
        let start = read_clock();
        let request = recorder.clients[node].build_request(Method::GET, "/v1/events");
        let request = request.header("last-event-id", &self.last_event_id);
        let mut response = request.send().await?.error_for_status()?;
        let mut buffer = Vec::new();
        while let Some(chunk) = response.chunk().await?.filter(|_| !recorder.is_stopping()) {
            buffer.extend(chunk);
            while let Some(end) = buffer.windows(2).position(|pair| pair == b"\n\n") {
                let bytes: Vec<u8> = buffer.drain(..end + 2).collect();
                let result = self.apply_event(&String::from_utf8_lossy(&bytes));
                let result = result.map_err(|error| Failure {
                    status: Some(200),
                    code: MALFORMED_RESPONSE.into(),
                    message: format!("{error:#}"),
                });
                if let Some(response) = result.transpose() {
                    recorder.add_event(node, start, Request::ConfirmedEvent, true, response);
                }
            }
        }
        Ok(())
    }

    /// Applies one server-sent event. Returns the items that it makes final, if it is `confirmed`.
    fn apply_event(&mut self, text: &str) -> anyhow::Result<Option<(Lengths, Body)>> {
        let find_field = |name| text.lines().find_map(|line| line.strip_prefix(name));
        let Some((id, data)) = find_field("id: ").zip(find_field("data: ")) else {
            return Ok(None);
        };
        id.clone_into(&mut self.last_event_id);
        match serde_json::from_str(data)? {
            StreamEvent::Start { confirmed_length } => self.confirmed_length = confirmed_length,
            StreamEvent::Entries { items } => {
                (self.items).extend(items.into_iter().map(|item| (item.position, item)));
            }
            StreamEvent::Reorder { position } => drop(self.items.split_off(&position)),
            StreamEvent::Confirmed { start, end } => return self.confirm(start, end).map(Some),
            StreamEvent::Outcome => {}
        }
        Ok(None)
    }

    fn confirm(&mut self, start: u64, end: u64) -> anyhow::Result<(Lengths, Body)> {
        let expected_start = std::mem::replace(&mut self.confirmed_length, end);
        ensure!(
            start == expected_start && start < end,
            "the event confirms {start} to {end}; expected a range from {expected_start}"
        );
        let unconfirmed = self.items.split_off(&end);
        let confirmed = std::mem::replace(&mut self.items, unconfirmed).split_off(&start);
        let items = confirmed.into_values().take(MAX_RECORDED_ITEM_COUNT);
        let lengths = Lengths {
            confirmed_length: end,
            length: end,
        };
        Ok((lengths, Body::Entries(items.collect())))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn confirmed_event_returns_the_items_since_the_last_reorder_and_allows_no_gap() {
        let mut subscriber = Subscriber::default();
        let mut apply = |data: Value| subscriber.apply_event(&format!("id: 1\ndata: {data}\n\n"));
        let log = kumo_log::LogId([1; 16]);
        let items =
            [5, 6, 7].map(|index| json!({"id": format!("{log}:{index}"), "position": index}));
        apply(json!({"type": "start", "confirmed_length": 5})).unwrap();
        apply(json!({"type": "entries", "items": items})).unwrap();
        apply(json!({"type": "reorder", "position": 6})).unwrap();
        apply(json!({"type": "outcome", "id": "a", "outcome": "applied"})).unwrap();
        let confirmed = apply(json!({"type": "confirmed", "start": 5, "end": 8})).unwrap();
        assert!(matches!(confirmed, Some((_, Body::Entries(items))) if items.len() == 1));
        assert!(apply(json!({"type": "confirmed", "start": 9, "end": 10})).is_err());
        assert!(apply(json!({"type": "confirmed", "start": 9, "end": 11})).is_err());
    }
}
