//! Opens authenticated connections in both directions, within limits on their number and time.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use kumo_sync::topology::Address;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use crate::{
    engine::Input,
    enrolment::{EnrolmentRequest, serve_enrolment},
    socket::{self, ByteCounters, Socket},
    tls::{Session, Tls},
};

/// The time for TCP's and TLS's handshakes together. It allows a round trip of 20 s.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(45);
/// The most inbound handshakes in progress. A new one replaces the oldest.
const MAX_INBOUND_HANDSHAKES: usize = 256;
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Aborts a task when it is dropped.
pub(crate) struct TaskGuard(pub AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Performs handshakes and reports them to the engine.
#[derive(Clone)]
pub(crate) struct Connector {
    pub tls: Tls,
    pub source_ip: IpAddr,
    pub counters: Arc<ByteCounters>,
    pub inputs: mpsc::UnboundedSender<Input>,
    pub enrolment_requests: mpsc::Sender<EnrolmentRequest>,
}

impl Connector {
    /// Reports [`Input::Accepted`] for each inbound connection that completes its handshake.
    pub async fn accept_connections(self, listener: TcpListener) {
        let mut handshakes = VecDeque::<TaskGuard>::new();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    handshakes.retain(|task| !task.0.is_finished());
                    handshakes.truncate(MAX_INBOUND_HANDSHAKES - 1);
                    let task = tokio::spawn(self.clone().accept_connection(stream));
                    handshakes.push_front(TaskGuard(task.abort_handle()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn accept_connection(self, stream: TcpStream) {
        let handshake = async {
            let socket = Socket::new(stream, self.counters.clone())?;
            timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket)).await?
        };
        match handshake.await {
            Ok(session) if session.is_enrolment() => {
                if let Err(error) = serve_enrolment(session, &self.enrolment_requests).await {
                    tracing::debug!(%error, "enrolment connection failed");
                }
            }
            Ok(session) => drop(self.inputs.send(Input::Accepted(session))),
            Err(error) => tracing::debug!(%error, "inbound handshake failed"),
        }
    }

    async fn dial(&self, address: &Address, is_urgent: bool) -> io::Result<Session> {
        let handshake = async {
            let stream = socket::connect(address, self.source_ip, is_urgent).await?;
            let socket = Socket::new(stream, self.counters.clone())?;
            // The state of a handshake is large, and most dials in flight never reach it.
            Box::pin(self.tls.connect(socket)).await
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}

/// The dials in flight.
#[derive(Default)]
pub(crate) struct Dials {
    tasks: JoinSet<(Address, io::Result<Session>)>,
    by_address: BTreeMap<Address, TaskGuard>,
}

impl Dials {
    pub fn start(&mut self, connector: &Connector, address: Address, is_urgent: bool) {
        let (connector, dialed) = (connector.clone(), address.clone());
        let task = self.tasks.spawn(async move {
            let result = connector.dial(&dialed, is_urgent).await;
            (dialed, result)
        });
        self.by_address.insert(address, TaskGuard(task));
    }

    pub fn cancel(&mut self, address: &Address) {
        self.by_address.remove(address);
    }

    /// Waits for the next result, or returns `None` if no dial is in flight.
    ///
    /// A dial that connected before it was cancelled is still returned: its peer may have chosen
    /// that connection over another.
    pub async fn wait_for_result(&mut self) -> Option<(Address, io::Result<Session>)> {
        loop {
            let Ok((id, (address, result))) = self.tasks.join_next_with_id().await? else {
                continue;
            };
            let task = self.by_address.get(&address);
            if result.is_ok() || task.is_some_and(|task| task.0.id() == id) {
                self.cancel(&address);
                return Some((address, result));
            }
        }
    }
}
