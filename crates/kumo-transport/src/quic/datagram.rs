//! The unreliable datagrams of a connection: probes, their reports, and copies of control data.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use kumo_log::codec;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::path::SharedPath;

/// The most control bytes in one copy.
pub(super) const MAX_COPY_BYTES: usize = 1_100;
/// The time from control data to its copy, so that the two leave in different packets.
const COPY_DELAY: Duration = Duration::from_millis(60);
/// The most bytes per second of copies, as a share of the path's rate and in total.
const COPY_RATE: (f64, f64) = (0.04, 2_000.0);
/// The share during a transfer, which every copy delays.
const BUSY_COPY_SHARE: f64 = 0.004;
/// The headers of a copy's packet and of its acknowledgment.
const COPY_OVERHEAD_BYTES: usize = 120;
/// A path gets no copies after this many packets with no loss, or if a retransmission takes under this many seconds.
const COPY_THRESHOLD: (u64, f64) = (1_000, 0.2);

/// A part of the control stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub offset: u64,
    pub bytes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Datagram {
    /// Requests a report.
    Probe { sequence: u64 },
    /// The receiver's clock and its count of UDP payload bytes when the probe arrived.
    Report {
        sequence: u64,
        clock_micros: u64,
        received_bytes: u64,
    },
    /// Repeats control data, so that a lost packet does not delay it by a round trip.
    Copy(Segment),
}

fn send_datagram(connection: &noq::Connection, datagram: &Datagram) {
    // The streams report the end of the connection.
    connection
        .send_datagram(codec::encode(datagram).into())
        .ok();
}

/// Handles the peer's datagrams until the connection ends. An invalid one ends it.
pub(super) async fn receive_datagrams(
    connection: &noq::Connection,
    path: &SharedPath,
    copies: mpsc::Sender<Segment>,
) {
    let started_at = Instant::now();
    while let Ok(bytes) = connection.read_datagram().await {
        if path.state.lock().record_datagram() {
            let window = path.state.lock().compute_bulk_window();
            connection.set_send_window(window);
        }
        match codec::decode("datagram", &bytes) {
            Ok(Datagram::Probe { sequence }) => {
                let report = Datagram::Report {
                    sequence,
                    clock_micros: started_at.elapsed().as_micros() as u64,
                    received_bytes: connection.stats().udp_rx.bytes,
                };
                send_datagram(connection, &report);
            }
            Ok(Datagram::Report {
                sequence,
                clock_micros,
                received_bytes,
            }) => (path.state.lock()).record_report(sequence, clock_micros, received_bytes),
            Ok(Datagram::Copy(segment)) => drop(copies.try_send(segment)),
            Err(error) => connection.close(1_u8.into(), error.to_string().as_bytes()),
        }
    }
}

pub(super) fn send_probe(connection: &noq::Connection, path: &SharedPath) {
    let sequence = path.state.lock().start_probe();
    send_datagram(connection, &Datagram::Probe { sequence });
}

pub(super) async fn send_probes(connection: &noq::Connection, path: &SharedPath) {
    let mut timer = pin!(sleep_until(Instant::now()));
    loop {
        let probe_time = path.state.lock().get_probe_time();
        match probe_time {
            Some(time) if time <= Instant::now() => send_probe(connection, path),
            Some(time) => {
                timer.as_mut().reset(time);
                tokio::select! {
                    biased;
                    () = path.schedule_changed.notified() => {}
                    () = &mut timer => {}
                }
            }
            None => path.schedule_changed.notified().await,
        }
    }
}

/// Repeats each of `segments` once, within a budget. Adjacent ones share a datagram.
pub(super) async fn send_copies(
    connection: &noq::Connection,
    path: &SharedPath,
    mut segments: mpsc::Receiver<Segment>,
) {
    const MAX_BURST: Duration = Duration::from_secs(2);
    let (mut budget_used_until, mut next) = (Instant::now(), None);
    loop {
        if next.is_none() {
            next = segments.recv().await;
        }
        let Some(Segment { offset, bytes }) = next.take() else {
            return;
        };
        tokio::time::sleep(COPY_DELAY).await;
        let mut bytes = Vec::from(bytes);
        while next.is_none()
            && let Ok(segment) = segments.try_recv()
        {
            let is_adjacent = segment.offset == offset + bytes.len() as u64;
            match is_adjacent && bytes.len() + segment.bytes.len() <= MAX_COPY_BYTES {
                true => bytes.extend_from_slice(&segment.bytes),
                false => next = Some(segment),
            }
        }
        let Some(rate) = compute_copy_rate(path) else {
            continue;
        };
        let cost = Duration::from_secs_f64((bytes.len() + COPY_OVERHEAD_BYTES) as f64 / rate);
        let (now, bytes) = (Instant::now(), bytes.into());
        if budget_used_until.max(now) + cost <= now + MAX_BURST {
            budget_used_until = budget_used_until.max(now) + cost;
            send_datagram(connection, &Datagram::Copy(Segment { offset, bytes }));
        }
    }
}

/// The budget for copies in bytes per second, or `None` if the path needs none.
fn compute_copy_rate(path: &SharedPath) -> Option<f64> {
    let state = path.state.lock();
    let is_useful = state.packets_since_loss < COPY_THRESHOLD.0
        && state.controller.get_round_trip() > COPY_THRESHOLD.1;
    let share = if state.is_transferring() {
        BUSY_COPY_SHARE
    } else {
        COPY_RATE.0
    };
    is_useful.then(|| (share * state.controller.get_delivery_rate()).min(COPY_RATE.1))
}
