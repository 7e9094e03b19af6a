//! Server-sent events, resumable across disconnections and restarts.

use std::convert::Infallible;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use kumo_ledger::audit::EntryWriter;
use kumo_log::EntryId;
use kumo_node::is_confirmed;
use kumo_view::{Event, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::access::find_account;
use super::entry_schema::HistoryItem;
use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::limits::MAX_SMALL_RESPONSE_BYTES;
use super::operations::{Decision, OutcomeName, get_reason_name};
use super::read::Cost;
use super::request::ViewName;
use super::request::{Parameters, serialize_as_text};
use super::state::ApiState;

/// The most events that one step reads.
const MAX_STEP_EVENT_COUNT: usize = 64;
/// An `entries` event for more entries has only their range.
const MAX_INLINE_ENTRY_COUNT: u64 = 100;
/// The approximate size of a [`DecidedEntry`] as JSON.
const DECIDED_ENTRY_BYTES: usize = 128;
/// How long a resumed stream waits for the view to reach the confirmed length of its cursor.
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);
/// How often an idle stream checks its token.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// Also send the events `decisions` and `bulletin`, which a client of release 0.4.0 does not know.
    #[serde(default)]
    bulletins: bool,
}

/// The data of an event. `type` is also the event's name.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventData {
    /// The first event of a stream that resumes nothing.
    Start { confirmed_length: u64, length: u64 },
    /// The order has new entries at the positions from `start` up to `end`.
    Entries {
        start: u64,
        end: u64,
        /// The entries now at those positions, if they are at most 100. Otherwise read the history.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<Vec<HistoryItem>>)]
        items: Option<Vec<Box<RawValue>>>,
    },
    /// The positions from `start` up to `end` are confirmed.
    Confirmed { start: u64, end: u64 },
    /// The entries and outcomes from `position` on may have changed.
    Reorder {
        position: u64,
        /// Whether an `outcome` event follows for every changed outcome.
        outcomes_listed: bool,
    },
    /// A reorder changed the outcome of an entry.
    Outcome {
        #[serde(serialize_with = "serialize_as_text")]
        #[schema(value_type = String)]
        id: EntryId,
        outcome: OutcomeName,
        #[schema(required)]
        reason: Option<&'static str>,
    },
    /// A hub has reported the final results of entries that the view has not confirmed yet.
    Decisions { items: Vec<DecidedEntry> },
    /// A hub has reported holds or protections that the view lacks. The status lists the holds.
    Bulletin,
}

/// An entry and its final result.
#[derive(Serialize, ToSchema)]
pub struct DecidedEntry {
    #[serde(serialize_with = "serialize_as_text")]
    #[schema(value_type = String)]
    id: EntryId,
    decision: Decision,
}

impl EventData {
    fn encode(&self, cursor: Cursor) -> sse::Event {
        let name = match self {
            Self::Start { .. } => "start",
            Self::Entries { .. } => "entries",
            Self::Confirmed { .. } => "confirmed",
            Self::Reorder { .. } => "reorder",
            Self::Outcome { .. } => "outcome",
            Self::Decisions { .. } => "decisions",
            Self::Bulletin => "bulletin",
        };
        let event = sse::Event::default().id(cursor.to_string()).event(name);
        event
            .json_data(self)
            .expect("event data has only string keys")
    }
}

/// What a client has received. The sequence number is valid in one process; the confirmed length is
/// valid everywhere.
#[derive(Clone, Copy)]
struct Cursor {
    process_nonce: u32,
    next_sequence: u64,
    confirmed_length: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{}-{}",
            self.process_nonce, self.next_sequence, self.confirmed_length
        )
    }
}

impl FromStr for Cursor {
    type Err = ApiError;

    fn from_str(text: &str) -> ApiResult<Self> {
        let parse = || {
            let mut parts = text.splitn(3, '-');
            Some(Self {
                process_nonce: parts.next()?.parse().ok()?,
                next_sequence: parts.next()?.parse().ok()?,
                confirmed_length: parts.next()?.parse().ok()?,
            })
        };
        parse().ok_or_else(|| {
            ApiError::bad_request(format!(
                "Last-Event-ID or `after` is {text:?}; expected the id of an event"
            ))
        })
    }
}

struct Subscription {
    state: ApiState,
    /// Those of the request, whose token must stay valid.
    headers: HeaderMap,
    cursor: Cursor,
    includes_bulletins: bool,
    _permit: OwnedSemaphorePermit,
    /// The size of the items in the last step's events.
    step_bytes: usize,
    /// Their share of the budget for responses.
    step_permit: Option<OwnedSemaphorePermit>,
}

impl Subscription {
    /// Waits for the next events. Returns `None` once the node stops, or the token is no longer valid.
    async fn wait_for_events(mut self) -> Option<(Vec<sse::Event>, Self)> {
        // The connection asks for more events only once it has nearly sent the previous ones.
        (self.step_bytes, self.step_permit) = (0, None);
        let node = self.state.node.clone();
        let is_own_cursor = self.cursor.process_nonce == self.state.process_nonce;
        let probe = || {
            // Reading the sequence number before the view can repeat a change, but never skip one.
            let end_sequence = node.get_next_event_sequence();
            let has_news = !is_own_cursor || end_sequence != self.cursor.next_sequence;
            has_news
                .then(|| Some((end_sequence, node.read_view(ViewKind::Latest).ok()?)))
                .flatten()
                .filter(|(_, reader)| reader.confirmed_length() >= self.cursor.confirmed_length)
        };
        let news = tokio::select! {
            news = node.wait_until(Duration::MAX, probe) => news,
            () = wait_until_unauthorized(&self.headers, &self.state) => None,
        };
        let (end_sequence, reader) =
            news.filter(|_| find_account(&self.headers, &self.state).is_ok())?;
        let step = move || {
            let limit = end_sequence
                .saturating_sub(self.cursor.next_sequence)
                .min(MAX_STEP_EVENT_COUNT as u64);
            let page = node.read_events(self.cursor.next_sequence, limit as usize);
            let events = match is_own_cursor && page.first_sequence == self.cursor.next_sequence {
                true => self.convert_events(page.events, &reader),
                false => self.summarize_gap(end_sequence, &reader),
            };
            Ok((events, self))
        };
        Cost::Heavy.run(step).await.ok()
    }

    /// Converts a prefix of `events`, which ends once its items are large.
    fn convert_events(&mut self, events: Vec<Event>, reader: &ViewReader) -> Vec<sse::Event> {
        let convert = |event| {
            (self.step_bytes <= MAX_SMALL_RESPONSE_BYTES).then(|| self.convert_event(event, reader))
        };
        events.into_iter().map_while(convert).flatten().collect()
    }

    /// The event has only the range if its entries are many, or do not fit into the budget for responses.
    fn build_entries_event(&mut self, positions: Range<u64>, reader: &ViewReader) -> EventData {
        let Range { start, end } = positions;
        let items = (end - start <= MAX_INLINE_ENTRY_COUNT)
            .then(|| self.read_items(start, (end - start) as usize, reader));
        EventData::Entries {
            start,
            end,
            items: items.flatten(),
        }
    }

    fn read_items(
        &mut self,
        start: u64,
        count: usize,
        reader: &ViewReader,
    ) -> Option<Vec<Box<RawValue>>> {
        let items = reader
            .read_history(start, count)
            .ok()
            .filter(|items| items.len() == count)?;
        let mut writer = EntryWriter::new(reader);
        let items = Vec::from_iter(items.iter().map(|item| writer.format_item(item)));
        self.step_bytes += items.iter().map(|item| item.get().len()).sum::<usize>();
        if self.step_bytes > MAX_SMALL_RESPONSE_BYTES {
            self.step_permit = Some(
                self.state
                    .responses
                    .reserve_bytes(self.step_bytes as u64)
                    .ok()?,
            );
        }
        Some(items)
    }

    /// A cursor's confirmed length can come from a view that is newer than its next `event`, so this omits what
    /// the event says about the positions below it.
    fn convert_event(&mut self, event: Event, reader: &ViewReader) -> Option<sse::Event> {
        self.cursor.next_sequence += 1;
        let confirmed_length = self.cursor.confirmed_length;
        let is_final = |id| {
            is_confirmed(reader, id)
                && matches!(reader.get_receipt(id), Ok(Some(receipt)) if receipt.position < confirmed_length)
        };
        let data = match event {
            Event::Appended { end, .. } if end <= confirmed_length => return None,
            Event::Appended { start, end } => {
                self.build_entries_event(start.max(confirmed_length)..end, reader)
            }
            Event::Confirmed { end, .. } if end <= self.cursor.confirmed_length => return None,
            Event::Confirmed { end, .. } => {
                let start = std::mem::replace(&mut self.cursor.confirmed_length, end);
                EventData::Confirmed { start, end }
            }
            Event::Reordered {
                position,
                are_changes_listed,
            } => EventData::Reorder {
                position: position.max(confirmed_length),
                outcomes_listed: are_changes_listed,
            },
            Event::OutcomeChanged { id, .. } if is_final(id) => return None,
            Event::OutcomeChanged { id, outcome } => EventData::Outcome {
                id,
                outcome: OutcomeName::new(outcome.is_applied()),
                reason: get_reason_name(outcome),
            },
            Event::Decided { .. } | Event::UrgentRowsReported if !self.includes_bulletins => {
                return None;
            }
            Event::Decided { first, entry_count } => {
                // An entry that has been confirmed since has its own event.
                let items = (first.index..first.index + entry_count).filter_map(|index| {
                    let id = EntryId { index, ..first };
                    let decision = reader.find_reported_decision(id)?.into();
                    Some(DecidedEntry { id, decision })
                });
                let items = Some(Vec::from_iter(items)).filter(|items| !items.is_empty())?;
                self.step_bytes += items.len() * DECIDED_ENTRY_BYTES;
                EventData::Decisions { items }
            }
            Event::UrgentRowsReported => EventData::Bulletin,
        };
        Some(data.encode(self.cursor))
    }

    /// Replaces events that this process does not have by ones that cover all that the client may
    /// lack: everything after its confirmed length. Only the last one advances the cursor.
    fn summarize_gap(&mut self, end_sequence: u64, reader: &ViewReader) -> Vec<sse::Event> {
        let start = self.cursor.confirmed_length;
        // A part of a summary invalidates the old sequence number. No process has nonce 0, so each summarizes again.
        let partial_cursor = Cursor {
            process_nonce: 0,
            next_sequence: 0,
            confirmed_length: start,
        };
        let mut events = vec![EventData::Reorder {
            position: start,
            outcomes_listed: false,
        }];
        if reader.length() > start {
            events.push(self.build_entries_event(start..reader.length(), reader));
        }
        if reader.confirmed_length() > start {
            events.push(EventData::Confirmed {
                start,
                end: reader.confirmed_length(),
            });
        }
        self.cursor = Cursor {
            process_nonce: self.state.process_nonce,
            next_sequence: end_sequence,
            confirmed_length: reader.confirmed_length().max(start),
        };
        let select_cursor = |index| {
            if index + 1 == events.len() {
                self.cursor
            } else {
                partial_cursor
            }
        };
        events
            .iter()
            .enumerate()
            .map(|(index, data)| data.encode(select_cursor(index)))
            .collect()
    }
}

async fn wait_until_unauthorized(headers: &HeaderMap, state: &ApiState) {
    while find_account(headers, state).is_ok() {
        tokio::time::sleep(TOKEN_CHECK_INTERVAL).await;
    }
}

/// A view that lacks the client's confirmed prefix may have other entries at its positions.
async fn wait_for_confirmed_prefix(state: &ApiState, expected_length: u64) -> ApiResult<()> {
    let has_prefix = |reader: &ViewReader| reader.confirmed_length() >= expected_length;
    let reader = state
        .node
        .wait_for_view(ViewKind::Latest, RESUME_TIMEOUT, has_prefix)
        .await?;
    if has_prefix(&reader) {
        return Ok(());
    }
    let message = format!(
        "the last event has confirmed length {expected_length}, and this node has {}; retry later, or use another node",
        reader.confirmed_length()
    );
    Err(ApiError::catching_up(message).with_lengths((&reader).into()))
}

/// Streams changes to the latest view.
///
/// To resume, also after a restart or on another node, pass the id of the last event received. A
/// change may then be repeated or summarized, and is never skipped. A node that has confirmed less
/// than the client answers 503 `catching_up`.
#[utoipa::path(get, path = "/v1/events",
    params(("Last-Event-ID" = Option<String>, Header, nullable = false, description = "The id of the last event received."),
        ("after" = Option<String>, Query, description = "The same, for a client that cannot set the header."), EventQuery),
    responses((status = 200, description = "An endless stream; this is the data of each event", body = EventData, content_type = "text/event-stream")))]
pub async fn stream_events(
    State(state): State<ApiState>,
    headers: HeaderMap,
    mut parameters: Parameters<EventQuery>,
) -> ApiResult {
    // The events continue the latest view, so `start` must describe that one.
    parameters.read.view = ViewName::Latest;
    if parameters.read.view_id.is_some() {
        return Err(ApiError::bad_request("an event stream takes no `view_id`"));
    }
    let header = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let resumed: Option<Cursor> = header
        .filter(|text| !text.is_empty())
        .or(parameters.page.after)
        .map(|text| text.parse())
        .transpose()?;
    if let Some(cursor) = resumed {
        wait_for_confirmed_prefix(&state, cursor.confirmed_length).await?;
    }
    let next_sequence = state.node.get_next_event_sequence();
    let lengths = Lengths::from(&parameters.read.open_view(&state).await?);
    let Lengths {
        confirmed_length,
        length,
    } = lengths;
    let cursor = resumed.unwrap_or(Cursor {
        process_nonce: state.process_nonce,
        next_sequence,
        confirmed_length,
    });
    let first_event = match resumed {
        Some(_) => sse::Event::default().comment("resumed"),
        None => EventData::Start {
            confirmed_length,
            length,
        }
        .encode(cursor),
    };
    let subscription = Subscription {
        _permit: state.acquire_permit()?,
        state,
        headers,
        cursor,
        includes_bulletins: parameters.route.bulletins,
        step_bytes: 0,
        step_permit: None,
    };
    let events = stream::unfold(subscription, Subscription::wait_for_events).flat_map(stream::iter);
    let events = stream::iter([first_event])
        .chain(events)
        .map(Ok::<_, Infallible>);
    // Without this header, nginx holds the events back until its buffer is full.
    let proxy_headers = [("x-accel-buffering", "no")];
    Ok(lengths.attach((
        proxy_headers,
        Sse::new(events).keep_alive(KeepAlive::default()),
    )))
}
