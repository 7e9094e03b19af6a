//! Handshakes with a peer that announces another `min_ack_delay`.

use noq_proto::{
    ConnectError, ConnectionId, VarInt,
    coding::Encodable,
    crypto::{self, Keys, Session, UnsupportedVersion},
    transport_parameters::TransportParameters,
};

use super::*;
use crate::quic::peer_parameters::MIN_ACK_DELAY_ID;

/// A TLS configuration, and the `min_ack_delay` in microseconds that it announces.
struct DelayOverride<T>(T, u32);

fn override_delay(parameters: &TransportParameters, delay_micros: u32) -> TransportParameters {
    const MAX_ACK_DELAY_ID: u32 = 0x0b;
    let mut bytes = Vec::new();
    parameters.write(&mut bytes);
    for (id, value) in [(MAX_ACK_DELAY_ID, 1_000), (MIN_ACK_DELAY_ID, delay_micros)] {
        let length = if value < 1 << 14 { 2 } else { 4 };
        for integer in [id, length, value] {
            VarInt::from_u32(integer).encode(&mut bytes);
        }
    }
    TransportParameters::read(Side::Client, &mut &bytes[..]).unwrap()
}

impl crypto::ClientConfig for DelayOverride<QuicClientConfig> {
    fn start_session(
        &self,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        self.0
            .start_session(version, name, &override_delay(parameters, self.1))
    }
}

impl crypto::ServerConfig for DelayOverride<QuicServerConfig> {
    fn start_session(&self, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        self.0
            .start_session(version, &override_delay(parameters, self.1))
    }

    fn initial_keys(&self, version: u32, id: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_min_ack_delay_ends_only_the_handshake() {
    for side in [Side::Client, Side::Server] {
        for (delay_micros, is_accepted) in [(25_000, true), (25_001, false), (600_000, false)] {
            let [(mut device, device_tls), (mut hub, hub_tls)] = [1, 2].map(create_quic);
            if side.is_client() {
                let config = QuicClientConfig::try_from(device_tls.connector.config().clone());
                device.client =
                    ClientConfig::new(Arc::new(DelayOverride(config.unwrap(), delay_micros)));
            } else {
                let config = QuicServerConfig::try_from(hub_tls.acceptor.config().clone());
                hub.server.crypto = Arc::new(DelayOverride(config.unwrap(), delay_micros));
            }
            let network = Network::new(
                Shape {
                    loss: 0.0,
                    ..Shape::FIELD
                },
                1,
            );
            let server = hub
                .create_endpoint(network.bind_socket(), Side::Server)
                .unwrap();
            let client = device
                .create_endpoint(network.bind_socket(), Side::Client)
                .unwrap();
            let (connected, accepted) = tokio::join!(
                device.connect_from(&client, HUB_ADDRESS.ip(), HUB_ADDRESS),
                async { hub.accept(server.accept().await.unwrap()).await }
            );
            match if side.is_client() {
                accepted
            } else {
                connected
            } {
                Ok(_) => assert!(is_accepted, "{side:?}, {delay_micros}"),
                Err(error) => assert!(
                    !is_accepted && error.to_string().contains("min_ack_delay"),
                    "{error}"
                ),
            }
        }
    }
}
