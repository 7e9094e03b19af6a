//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! There are no certificates, so no clock is involved. The handshake proves which key the peer
//! holds; the topology and the replica decide what that key may do.

use std::{io, net::Ipv4Addr, sync::Arc, time::Duration};

use kumo_log::{DatabaseId, Hash, Keypair, PublicKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    time_provider::TimeProvider,
};
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{outdated_handshakes::OutdatedHandshakes, socket::Socket};

/// The time for TCP's and TLS's handshakes together. It allows a round trip of 20 s.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(45);
/// The DER bytes before the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes before the seed in an Ed25519 PKCS #8 key (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// An authenticated connection.
pub(crate) struct Session {
    pub stream: Box<TlsStream<Socket>>,
    pub peer: PublicKey,
    pub protocol: Protocol,
}

/// Performs the handshakes of one node.
#[derive(Clone)]
pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    /// Replaces `acceptor` while `outdated_handshakes` are paused.
    pub strict_acceptor: TlsAcceptor,
    pub outdated_handshakes: OutdatedHandshakes,
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    Link,
    /// A link to release 0.4.0, which has no subflows and no uplinks channel.
    SingleConnectionLink,
    /// A further connection of a link.
    Subflow,
    /// Redeems an invitation.
    Enrolment,
    /// An older link protocol. The handshake only identifies the key that needs an upgrade, and nothing follows it.
    OutdatedLink,
}

/// The ALPN names that a listener accepts, before the database's tag.
const PROTOCOL_NAMES: [(&str, Protocol); 6] = [
    ("kumo/4/", Protocol::Link),
    ("kumo/3/", Protocol::SingleConnectionLink),
    ("kumo-subflow/1/", Protocol::Subflow),
    ("kumo-enrol/2/", Protocol::Enrolment),
    ("kumo/2/", Protocol::OutdatedLink),
    ("kumo/1/", Protocol::OutdatedLink),
];

impl Protocol {
    pub fn is_link(self) -> bool {
        matches!(self, Self::Link | Self::SingleConnectionLink)
    }

    /// Parses the ALPN name of a completed handshake.
    pub fn parse(negotiated: Option<&[u8]>) -> io::Result<Self> {
        let negotiated = negotiated.unwrap_or_default();
        (PROTOCOL_NAMES.iter())
            .find_map(|(name, protocol)| {
                negotiated.starts_with(name.as_bytes()).then_some(*protocol)
            })
            .ok_or_else(|| io::Error::other("the peer named no protocol"))
    }
}

/// Names a database in cleartext, without revealing its id.
pub(crate) fn compute_database_tag(database: &DatabaseId) -> String {
    format!("{:.32}", Hash::compute("kumo protocol 1", &[&database.0]))
}

impl Tls {
    /// Creates handshakes that authenticate as `keypair`. Outgoing connections offer only the protocol `offered`,
    /// or each protocol of a link.
    ///
    /// The ALPN names include the tag of `database`, so a peer of another database or version is
    /// refused before it learns this node's key. A client that offers no name is refused after the
    /// handshake.
    pub fn new(keypair: &Keypair, database: &DatabaseId, offered: Protocol) -> Self {
        let tag = compute_database_tag(database);
        let format_name = |(name, _): &(&str, _)| format!("{name}{tag}").into_bytes();
        const VERSION_ERROR: &str = "the ring provider supports TLS 1.3";
        // A post-quantum key exchange would add 2.2 KB to each handshake on a satellite link.
        #[allow(deprecated)]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let secret_key = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &keypair.seed()].concat());
        let signing_key = ring::sign::any_eddsa_type(&secret_key);
        let key = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_KEY_PREFIX, &keypair.public_key().0].concat().into()],
            signing_key.expect("any 32 bytes are an Ed25519 seed"),
        ));
        let verifier = Arc::new(KeyVerifier(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSION_ERROR)
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        let offered_names = PROTOCOL_NAMES.iter().filter(|(_, protocol)| {
            *protocol == offered || (protocol.is_link() && offered.is_link())
        });
        client.alpn_protocols = offered_names.map(format_name).collect();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSION_ERROR)
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = PROTOCOL_NAMES.iter().map(format_name).collect();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        let mut strict_server = server.clone();
        let current_names =
            (PROTOCOL_NAMES.iter()).filter(|(_, protocol)| *protocol != Protocol::OutdatedLink);
        strict_server.alpn_protocols = current_names.map(format_name).collect();
        Self {
            connector: Arc::new(client).into(),
            strict_acceptor: Arc::new(strict_server).into(),
            outdated_handshakes: OutdatedHandshakes::default(),
            acceptor: Arc::new(server).into(),
        }
    }

    pub async fn connect(&self, socket: Socket) -> io::Result<Session> {
        // An IP address as the name makes rustls omit the server name extension.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        Session::new(self.connector.connect(name, socket).await?.into())
    }

    pub async fn accept(&self, socket: Socket) -> io::Result<Session> {
        let acceptor = match self.outdated_handshakes.is_paused(Instant::now()) {
            true => &self.strict_acceptor,
            false => &self.acceptor,
        };
        let session = Session::new(acceptor.accept(socket).await?.into())?;
        (self.outdated_handshakes).record_handshake(Instant::now(), session.protocol);
        Ok(session)
    }
}

impl Session {
    fn new(stream: TlsStream<Socket>) -> io::Result<Self> {
        let (_, state) = stream.get_ref();
        let protocol = Protocol::parse(state.alpn_protocol())?;
        let peer = identify_peer(state.peer_certificates())?;
        let stream = Box::new(stream);
        Ok(Self {
            stream,
            peer,
            protocol,
        })
    }

    pub fn socket(&self) -> &Socket {
        self.stream.get_ref().0
    }
}

/// The key that the peer proved to hold, given what it presented in a completed handshake.
pub(crate) fn identify_peer(keys: Option<&[CertificateDer<'_>]>) -> io::Result<PublicKey> {
    let key = keys.and_then(|keys| keys.first());
    let key = key.ok_or_else(|| io::Error::other("the peer presented no key"))?;
    parse_public_key(key).map_err(io::Error::other)
}

fn parse_public_key(der: &[u8]) -> Result<PublicKey, rustls::Error> {
    let bytes = der.strip_prefix(PUBLIC_KEY_PREFIX);
    let key = bytes.and_then(|bytes| bytes.try_into().ok()).map(PublicKey);
    key.filter(PublicKey::is_valid)
        .ok_or(CertificateError::BadEncoding.into())
}

/// Keeps handshakes working when the wall clock is before 1970.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}

/// Accepts any peer that proves possession of an Ed25519 key.
#[derive(Debug)]
struct KeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that the client's and the server's verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    implement_signature_checks!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    implement_signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_link_protocols_4_and_3_are_offered_and_open_a_link() {
        let tls = Tls::new(
            &Keypair::from_seed([1; 32]),
            &DatabaseId([0; 32]),
            Protocol::Link,
        );
        let offered = &tls.connector.config().alpn_protocols;
        assert!(
            matches!(&offered[..], [new, old] if new.starts_with(b"kumo/4/") && old.starts_with(b"kumo/3/"))
        );
        for name in &tls.acceptor.config().alpn_protocols {
            assert_eq!(
                Protocol::parse(Some(name)).unwrap().is_link(),
                offered.contains(name)
            );
        }
    }
}
