//! One request and one response between a key that is no member yet and the node that invited it.

use std::{io, net::Ipv4Addr, sync::Arc, time::Duration};

use kumo_log::{DatabaseId, Keypair, PublicKey};
use kumo_sync::topology::Address;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

use crate::{
    socket::{self, Socket},
    tls::{HANDSHAKE_TIMEOUT, Protocol, Session, Tls},
};

/// The longest request or response of an enrolment.
pub const MAX_ENROLMENT_BYTES: usize = 2048;
/// The most requests that wait for the transport's user.
pub(crate) const MAX_QUEUED_ENROLMENTS: usize = 16;
/// The time for a request, the membership change that it causes, and the response.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(60);

/// A request from a key that asks to become a member. Dropping it closes the connection.
#[derive(Debug)]
pub struct EnrolmentRequest {
    /// The key that the sender proved to hold.
    pub peer: PublicKey,
    /// The request.
    pub bytes: Vec<u8>,
    /// Takes the response.
    pub response: oneshot::Sender<Vec<u8>>,
}

/// Sends `request` to the first of `addresses` at which the node with the key `inviter` answers.
/// Returns that address and the response. No other node sees the request.
pub async fn request_enrolment(
    keypair: &Keypair,
    database: &DatabaseId,
    inviter: PublicKey,
    addresses: &[Address],
    request: &[u8],
) -> io::Result<(Address, Vec<u8>)> {
    let tls = Tls::new(keypair, database, Protocol::Enrolment);
    let mut attempts = JoinSet::new();
    for address in addresses {
        let (tls, address) = (tls.clone(), address.clone());
        attempts.spawn(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, connect(&tls, &address, inviter)).await;
            (address, result.unwrap_or_else(|error| Err(error.into())))
        });
    }
    let mut causes = Vec::new();
    while let Some(attempt) = attempts.join_next().await {
        match attempt? {
            (address, Ok(mut session)) => {
                let exchange = async {
                    write_message(&mut session, request).await?;
                    read_message(&mut session).await
                };
                return Ok((address, timeout(EXCHANGE_TIMEOUT, exchange).await??));
            }
            (address, Err(error)) => causes.push(format!("{address}: {error}")),
        }
    }
    Err(io::Error::other(causes.join("; ")))
}

async fn connect(tls: &Tls, address: &Address, inviter: PublicKey) -> io::Result<Session> {
    let stream = socket::connect(address, Ipv4Addr::UNSPECIFIED.into(), true).await?;
    let session = tls.connect(Socket::new(stream, Arc::default())?).await?;
    match session.peer == inviter {
        true => Ok(session),
        false => Err(io::Error::other(
            "another node than the inviter answers there",
        )),
    }
}

/// Passes the request of an inbound `session` to `requests`, and sends the response.
pub(crate) async fn serve_enrolment(
    mut session: Session,
    requests: &mpsc::Sender<EnrolmentRequest>,
) -> io::Result<()> {
    let exchange = async {
        let (peer, bytes) = (session.peer, read_message(&mut session).await?);
        let (response, receiver) = oneshot::channel();
        let request = EnrolmentRequest {
            peer,
            bytes,
            response,
        };
        requests.send(request).await.map_err(io::Error::other)?;
        write_message(&mut session, &receiver.await.map_err(io::Error::other)?).await
    };
    timeout(EXCHANGE_TIMEOUT, exchange).await?
}

fn check_length(length: usize) -> io::Result<usize> {
    match length {
        ..=MAX_ENROLMENT_BYTES => Ok(length),
        _ => Err(io::Error::other(format!(
            "an enrolment message of {length} bytes is above the limit of {MAX_ENROLMENT_BYTES}"
        ))),
    }
}

async fn write_message(session: &mut Session, message: &[u8]) -> io::Result<()> {
    let length = (check_length(message.len())? as u16).to_be_bytes();
    session
        .stream
        .write_all(&[&length, message].concat())
        .await?;
    session.stream.flush().await
}

async fn read_message(session: &mut Session) -> io::Result<Vec<u8>> {
    let mut message = vec![0; check_length(session.stream.read_u16().await?.into())?];
    session.stream.read_exact(&mut message).await?;
    Ok(message)
}
