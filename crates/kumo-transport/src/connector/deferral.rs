//! Postpones a handshake that would compete with a better way to a hub, such as the site's open connection.
//!
//! A deferred dial finds its peer with small packets, and then gives the better way time to succeed. If that does, the
//! topology cancels the dial. See `journal/merge/short-contacts.md`.

use std::{future::pending, io, time::Duration};

use kumo_sync::topology::Address;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Connector, DialOptions, race::EARLY_TIMEOUT};
use crate::{resolver::resolve_address, socket::Socket};

/// A peer with a shorter round trip is not behind the site's uplink.
const MIN_DEFERRED_ROUND_TRIP: Duration = Duration::from_millis(30);
/// The round trips of the peer's first answer that a deferral lasts, besides its `delay`.
const DEFERRAL_ROUND_TRIPS: u32 = 3;
/// For how long one handshake has a thin link to itself.
const RESERVATION_DURATION: Duration = Duration::from_secs(12);

/// How a dial waits between its peer's first answer and its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Deferral {
    pub delay: Duration,
    /// Whether the handshake needs the [`Reservation`].
    pub is_exclusive: bool,
    /// Whether this node has a silent QUIC connection to a hub. A nearby proxy's answer then starts no handshake, since
    /// that would finish as soon as the connection resumes.
    pub has_suspended_link: bool,
}

/// The right to perform a handshake over a constrained uplink.
#[derive(Default)]
pub(crate) struct Reservation(Mutex<ReservationState>);

#[derive(Default)]
struct ReservationState {
    ends_at: Option<Instant>,
    /// The hub whose deferral has ended last. Its dials are no longer deferred, since a contact may be too short for that.
    promoted_hub: Option<Address>,
}

impl Reservation {
    /// Makes deferred dials wait for a handshake that starts at `start_time`.
    pub fn extend_from(&self, start_time: Instant) {
        let ends_at = &mut self.0.lock().ends_at;
        *ends_at = Some(start_time + RESERVATION_DURATION).max(*ends_at);
    }

    pub fn is_promoted(&self, address: &Address) -> bool {
        self.0.lock().promoted_hub.as_ref() == Some(address)
    }

    /// Defers all dials again, because the site has a hub.
    pub fn reset(&self) {
        *self.0.lock() = ReservationState::default();
    }

    /// Fails with the end of another handshake's reservation.
    fn try_acquire(&self, address: &Address) -> Result<(), Instant> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if let Some(ends_at) = state.ends_at.filter(|ends_at| now < *ends_at) {
            return Err(ends_at);
        }
        state.ends_at = Some(now + RESERVATION_DURATION);
        state.promoted_hub = Some(address.clone());
        Ok(())
    }
}

/// A peer's first answer.
enum Answer {
    /// It has crossed the uplink, with this round trip.
    Remote(Duration),
    /// A connection that ends at a nearby peer or proxy.
    Local(Socket),
}

impl Connector {
    /// Returns once the handshake may start, with a socket for it if TCP is the only choice.
    pub(super) async fn defer_handshake(
        &self,
        address: &Address,
        options: DialOptions,
        deferral: Deferral,
    ) -> io::Result<Option<Socket>> {
        loop {
            let round_trip = match self.wait_for_answer(address, options, deferral).await? {
                Answer::Local(socket) => return Ok(Some(socket)),
                Answer::Remote(round_trip) if round_trip < MIN_DEFERRED_ROUND_TRIP => {
                    return Ok(None);
                }
                Answer::Remote(round_trip) => round_trip,
            };
            sleep(deferral.delay + DEFERRAL_ROUND_TRIPS * round_trip).await;
            let reservation = &self.race.reservation;
            match deferral
                .is_exclusive
                .then(|| reservation.try_acquire(address))
            {
                Some(Err(ends_at)) => sleep_until(ends_at).await,
                _ => return Ok(None),
            }
        }
    }

    async fn wait_for_answer(
        &self,
        address: &Address,
        options: DialOptions,
        deferral: Deferral,
    ) -> io::Result<Answer> {
        let udp = async {
            let remote = *resolve_address(address).await.ok()?.first()?;
            Some(self.wait_for_udp(remote, false).await)
        };
        let socket = self.connect_socket(address, options.is_urgent).await?;
        let round_trip = socket.query_round_trip().unwrap_or_default();
        if round_trip >= MIN_DEFERRED_ROUND_TRIP {
            return Ok(Answer::Remote(round_trip));
        }
        if !options.tries_quic {
            return Ok(Answer::Local(socket));
        }
        // Behind a proxy, only UDP shows when the uplink works.
        let tcp = async {
            match deferral.has_suspended_link {
                true => pending().await,
                false => sleep(EARLY_TIMEOUT).await,
            }
        };
        tokio::select! {
            Some(round_trip) = udp => Ok(Answer::Remote(round_trip)),
            () = tcp => Ok(Answer::Local(socket)),
        }
    }
}
