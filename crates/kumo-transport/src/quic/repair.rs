//! Sends parity for the last bytes of a stream when the sender pauses, so that a lost packet costs no round trip.
//!
//! A saturated link gets none for its bulk data: retransmissions take fewer bytes, and only the end of a transfer waits for them.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    datagram::{Datagram, send_datagram},
    parity::{MAX_PARITY_ROWS, MAX_RANGE_BYTES, ROW_BYTES, encode_parity},
    path::SharedPath,
};

/// The accepted probability that a range loses more packets than it has parity rows.
const MAX_FAILURE_PROBABILITY: f64 = 0.005;
/// A path that loses a smaller share of its packets gets no parity.
const MIN_LOSS: f64 = 0.001;
/// The most parity as a share of the path's rate: while the link has idle time, and while bulk data waits.
const PARITY_SHARES: (f64, f64) = (0.06, 0.004);
/// For how long an unused share is saved up.
const MAX_BURST: Duration = Duration::from_secs(3);
/// With a shorter round trip, in seconds, a retransmission is soon enough.
const MIN_ROUND_TRIP: f64 = 0.2;
/// Parity doubles the bytes of a short message. So a hub gives a shorter range of bulk data none, unless bulk data has
/// arrived or a longer range was sent within this time: the site then waits for a confirmation, or for the end of a merge.
const AWAITED_THRESHOLD: (usize, Duration) = (8 * ROW_BYTES, Duration::from_secs(2));
/// The headers of a parity row's packets, and their acknowledgment.
const ROW_OVERHEAD_BYTES: usize = 120;
/// Parity also covers two earlier pings and two pongs, since their loss would delay the bytes after them.
const MAX_PREFIX_BYTES: usize = 24;

/// The end of an outgoing stream.
#[derive(Default)]
pub(super) struct StreamTail {
    state: Mutex<TailState>,
    needs_parity: Notify,
}

#[derive(Default)]
struct TailState {
    /// The last written bytes that have no parity.
    bytes: VecDeque<u8>,
    end_offset: u64,
    /// Whether any of them are urgent.
    is_urgent: bool,
    /// Whether more bytes wait for the send window.
    is_blocked: bool,
    /// Until when the peer is likely to wait for short messages.
    awaited_until: Option<Instant>,
}

impl StreamTail {
    /// Records written `bytes`. Unless they are `is_urgent`, they get parity only together with later ones.
    pub fn record_write(&self, bytes: &[u8], is_urgent: bool) {
        let mut state = self.state.lock();
        state.bytes.extend(bytes);
        state.is_urgent |= is_urgent;
        let max_length = if state.is_urgent {
            MAX_RANGE_BYTES
        } else {
            MAX_PREFIX_BYTES
        };
        let excess_count = state.bytes.len().saturating_sub(max_length);
        state.bytes.drain(..excess_count);
        state.end_offset += bytes.len() as u64;
        state.is_blocked = false;
        if is_urgent {
            self.needs_parity.notify_one();
        }
    }

    pub fn record_awaited(&self) {
        self.state.lock().awaited_until = Some(Instant::now() + AWAITED_THRESHOLD.1);
    }

    /// Returns the bytes that have no parity, their end offset, and whether the peer is likely to wait for them.
    fn take_bytes(&self) -> (VecDeque<u8>, u64, bool) {
        if self.state.lock().bytes.len() >= AWAITED_THRESHOLD.0 {
            self.record_awaited();
        }
        let mut state = self.state.lock();
        state.is_urgent = false;
        let is_awaited = Some(Instant::now()) < state.awaited_until;
        (
            std::mem::take(&mut state.bytes),
            state.end_offset,
            is_awaited,
        )
    }

    pub fn record_blocked(&self) {
        self.state.lock().is_blocked = true;
    }
}

/// Sends the parity of the stream with `stream_index`, within a budget. The last of `tails` is the bulk stream's.
pub(super) async fn send_parity(
    connection: &noq::Connection,
    path: &SharedPath,
    tails: &[StreamTail; 2],
    stream_index: usize,
) {
    let (tail, is_bulk) = (&tails[stream_index], stream_index == 1);
    let mut budget_used_until = Instant::now();
    loop {
        tail.needs_parity.notified().await;
        // The wait puts the parity in a later packet than its data.
        let is_saturated = loop {
            let delay = path.state.lock().compute_pause_duration();
            sleep(delay).await;
            let is_saturated = tails[1].state.lock().is_blocked;
            if !is_bulk || is_saturated || path.state.lock().has_paused() {
                break is_saturated;
            }
        };
        if is_bulk && is_saturated {
            continue;
        }
        let (rate, round_trip, loss) = {
            let state = path.state.lock();
            (
                state.controller.get_delivery_rate(),
                state.controller.get_round_trip(),
                state.get_loss_probability(),
            )
        };
        let (mut bytes, end_offset, is_awaited) = tail.take_bytes();
        if is_bulk && !is_awaited && connection.side().is_server() {
            continue;
        }
        // Earlier losses have been retransmitted.
        let length = bytes.len().min((2.0 * rate * round_trip) as usize);
        if length == 0 || round_trip < MIN_ROUND_TRIP || loss < MIN_LOSS {
            continue;
        }
        let (now, share) = (
            Instant::now(),
            if is_saturated || (!is_bulk && path.state.lock().is_transferring()) {
                PARITY_SHARES.1
            } else {
                PARITY_SHARES.0
            },
        );
        let row_cost = Duration::from_secs_f64(
            (length.min(ROW_BYTES) + ROW_OVERHEAD_BYTES) as f64 / (share * rate),
        );
        let affordable_count = MAX_BURST
            .saturating_sub(budget_used_until - now)
            .div_duration_f64(row_cost);
        let row_count = compute_row_count(length, loss).min(affordable_count as u8);
        budget_used_until = budget_used_until.max(now) + row_cost * row_count.into();
        tracing::debug!(is_bulk, length, row_count, "sending parity");
        let start = bytes.len() - length;
        for part in encode_parity(
            end_offset - length as u64,
            &bytes.make_contiguous()[start..],
            row_count,
        ) {
            send_datagram(connection, &Datagram::Parity { is_bulk, part });
        }
    }
}

/// The parity rows for `length` bytes on a path that loses each packet with probability `loss`.
fn compute_row_count(length: usize, loss: f64) -> u8 {
    let is_sufficient = |row_count: &u8| {
        let packet_count = length.div_ceil(ROW_BYTES) + usize::from(*row_count);
        let mut probability = (1.0 - loss).powi(packet_count as i32);
        let mut failure_probability = 1.0 - probability;
        for lost_count in 0..usize::from(*row_count) {
            probability *=
                (packet_count - lost_count) as f64 / (lost_count + 1) as f64 * loss / (1.0 - loss);
            failure_probability -= probability;
        }
        failure_probability <= MAX_FAILURE_PROBABILITY
    };
    (1..MAX_PARITY_ROWS)
        .find(is_sufficient)
        .unwrap_or(MAX_PARITY_ROWS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_count_grows_with_the_length_and_the_loss() {
        for (length, loss, expected) in [
            (200, 0.1, 2),
            (200, 0.01, 1),
            (85_000, 0.01, 3),
            (85_000, 0.2, MAX_PARITY_ROWS),
        ] {
            assert_eq!(
                compute_row_count(length, loss),
                expected,
                "{length}, {loss}"
            );
        }
    }
}
