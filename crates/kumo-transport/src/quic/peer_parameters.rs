//! Ends a handshake whose peer sends transport parameters on which the QUIC library panics.

use std::any::Any;

use noq_proto::{
    ConnectError, ConnectionId, Side, TransportError, TransportErrorCode, VarInt,
    coding::Decodable,
    crypto::{
        ClientConfig, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig,
        Session, UnsupportedVersion,
    },
    transport_parameters::TransportParameters,
};

pub(super) const MIN_ACK_DELAY_ID: u32 = 0xff04_de1b;
/// `noq-proto` clamps its requested delay to `min_ack_delay..=max(rtt, 25 ms)`, and panics if that range is empty.
pub(super) const MIN_ACK_DELAY_LIMIT_MICROS: u64 = 25_000;

/// A TLS configuration or session that checks the peer's transport parameters.
pub(super) struct ParameterCheck<T>(pub T);

/// The library has no accessor for the parameter, so it is read from the encoding.
pub(crate) fn read_min_ack_delay_micros(parameters: &TransportParameters) -> Option<u64> {
    let mut bytes = Vec::new();
    parameters.write(&mut bytes);
    let read_integer = |input: &mut &[u8]| VarInt::decode(input).ok().map(VarInt::into_inner);
    let mut input = &bytes[..];
    loop {
        let (id, length) = (read_integer(&mut input)?, read_integer(&mut input)?);
        let mut value = input.split_off(..length as usize)?;
        if id == u64::from(MIN_ACK_DELAY_ID) {
            return read_integer(&mut value);
        }
    }
}

impl<T: ClientConfig> ClientConfig for ParameterCheck<T> {
    fn start_session(
        &self,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let session = self.0.start_session(version, server_name, parameters)?;
        Ok(Box::new(ParameterCheck(session)))
    }
}

impl<T: ServerConfig> ServerConfig for ParameterCheck<T> {
    fn start_session(&self, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        Box::new(ParameterCheck(self.0.start_session(version, parameters)))
    }

    fn initial_keys(&self, version: u32, id: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

impl Session for ParameterCheck<Box<dyn Session>> {
    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let parameters = self.0.transport_parameters()?;
        match parameters.as_ref().and_then(read_min_ack_delay_micros) {
            Some(delay) if delay > MIN_ACK_DELAY_LIMIT_MICROS => Err(TransportError::new(
                TransportErrorCode::TRANSPORT_PARAMETER_ERROR,
                format!(
                    "min_ack_delay is {delay} microseconds, above {MIN_ACK_DELAY_LIMIT_MICROS}"
                ),
            )),
            _ => Ok(parameters),
        }
    }

    fn initial_keys(&self, id: ConnectionId, side: Side) -> Keys {
        self.0.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.0.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.0.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.0.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.0.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }

    fn read_handshake(&mut self, input: &[u8]) -> Result<bool, TransportError> {
        self.0.read_handshake(input)
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        self.0.write_handshake(output)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.0.next_1rtt_keys()
    }

    fn is_valid_retry(&self, id: ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.0.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.0.export_keying_material(output, label, context)
    }
}
