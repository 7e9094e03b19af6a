//! Carries packets along a route: each is dropped, or delivered in order after its queueing delay,
//! transmission time and propagation delay.

use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Network;
use super::route::Route;

/// The sending end of one direction of a flow.
pub(super) struct PacketSender {
    network: Arc<Network>,
    route: Route,
    in_flight: mpsc::UnboundedSender<(Option<Instant>, Vec<u8>)>,
}

/// The receiving end of one direction of a flow.
pub(super) struct PacketReceiver {
    network: Arc<Network>,
    pub(super) route: Route,
    in_flight: mpsc::UnboundedReceiver<(Option<Instant>, Vec<u8>)>,
}

/// Creates both ends of the direction from node `source` to node `target`.
pub(super) fn create_packet_channel(
    network: &Arc<Network>,
    source: usize,
    target: usize,
) -> (PacketSender, PacketReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let route = network.build_route(source, target);
    let sender = PacketSender {
        network: network.clone(),
        route: route.clone(),
        in_flight: sender,
    };
    let receiver = PacketReceiver {
        network: network.clone(),
        route,
        in_flight: receiver,
    };
    (sender, receiver)
}

impl PacketSender {
    /// Transmits or drops `packet`, to which the links add `header_size` bytes. It never waits.
    pub(super) fn send_packet(&self, packet: &[u8], header_size: usize) {
        let arrival = match self.network.check_route(&self.route) {
            Err(_) => return,
            Ok(false) => None,
            Ok(true) => {
                let size = packet.len() + header_size;
                let Some(end) = self.route.enqueue_packet(Instant::now(), size) else {
                    return;
                };
                Some(end + self.route.compute_delay())
            }
        };
        // The receiver is gone only if the flow has ended.
        let _ = self.in_flight.send((arrival, packet.to_vec()));
    }
}

impl PacketReceiver {
    /// Returns the next packet that arrives outside of an outage or partition. It is not cancel-safe.
    pub(super) async fn receive_packet(&mut self) -> Option<Vec<u8>> {
        loop {
            let (arrival, packet) = self.in_flight.recv().await?;
            sleep_if_future(arrival).await;
            if self.network.check_route(&self.route).is_ok() {
                return Some(packet);
            }
        }
    }
}

/// A timer for a past instant would still wait for the next millisecond tick.
pub(super) async fn sleep_if_future(deadline: Option<Instant>) {
    if let Some(deadline) = deadline.filter(|&deadline| deadline > Instant::now()) {
        sleep_until(deadline).await;
    }
}
