//! The unreliable datagrams of a connection: probes, their reports, and parity.

use std::pin::pin;

use kumo_log::codec;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{parity::Parity, path::SharedPath};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Datagram {
    /// Requests a report.
    Probe {
        sequence: u64,
    },
    /// The receiver's clock and its count of UDP payload bytes when the probe arrived.
    Report {
        sequence: u64,
        clock_micros: u64,
        received_bytes: u64,
    },
    Parity {
        is_bulk: bool,
        part: Parity,
    },
}

pub(super) fn send_datagram(connection: &noq::Connection, datagram: &Datagram) {
    // The streams report the end of the connection.
    connection
        .send_datagram(codec::encode(datagram).into())
        .ok();
}

/// Handles the peer's datagrams until the connection ends. An invalid one ends it.
pub(super) async fn receive_datagrams(
    connection: &noq::Connection,
    path: &SharedPath,
    parts: [mpsc::Sender<Parity>; 2],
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
            Ok(Datagram::Parity { is_bulk, part }) => {
                drop(parts[usize::from(is_bulk)].try_send(part))
            }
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
