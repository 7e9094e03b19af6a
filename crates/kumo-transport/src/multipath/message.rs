//! The messages of subflows and of the uplinks channel. `docs/formats/transport.md` describes them.

use bytes::Bytes;
use kumo_log::{DecodeError, PublicKey, codec};
use ring::hmac;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::SubflowId;

/// The label with which both ends of a link export their [`SubflowKey`] from TLS.
pub(crate) const KEY_LABEL: &[u8] = b"EXPORTER kumo subflow 1";
/// The most bytes of bulk messages in one segment.
pub(crate) const MAX_SEGMENT_BYTES: usize = 32 << 10;

/// A message of the uplinks channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UplinkMessage {
    /// From a relay: measure the round trip to `hub`.
    Probe { hub: PublicKey },
    /// The answer to `Probe`, if the hub has answered.
    RoundTrip { micros: u32 },
    /// From a relay: connect to `hub`, send `join`, and forward the packets of subflow `id`.
    Open {
        id: SubflowId,
        hub: PublicKey,
        join: Join,
    },
    /// The answer to `Open`, unless that is `Close`.
    Opened { id: SubflowId },
    /// A sealed [`Packet`] to or from the hub.
    Forward {
        id: SubflowId,
        is_acknowledgment: bool,
        bytes: Bytes,
    },
    /// From either end.
    Close { id: SubflowId },
    /// From a relay: become the relay. Unless `is_rate_measured`, only the round trips were compared.
    TakeOver { is_rate_measured: bool },
    /// The answer to a `TakeOver` that is accepted.
    TakingOver,
    /// From a hub: the bytes per second of its own uplink, while that is slow.
    HubRate { rate: Option<u32> },
    /// From a relay, to its devices and its hub.
    Constraints(Constraints),
}

/// Why handshakes would take much of the time for which a site's uplink works.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Constraints {
    /// Whether the uplink carries less than 80 kbit/s.
    pub is_thin: bool,
    pub has_short_contacts: bool,
}

impl Constraints {
    pub fn is_constrained(self) -> bool {
        self.is_thin || self.has_short_contacts
    }
}

/// The first message of a subflow's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Join {
    /// The node whose link to the hub the subflow belongs to.
    pub relay: PublicKey,
    /// See [`SubflowKey::compute_token`].
    pub token: [u8; 16],
}

/// Consecutive frames of the bulk channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub sequence: u64,
    /// The statuses and control messages of the link that are delivered before `frames`.
    pub control_count: u64,
    pub needs_acknowledgment: bool,
    pub frames: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acknowledgment {
    /// The segments with `needs_acknowledgment` that have arrived on the subflow that carries this.
    pub segment_count: u64,
    /// The length of the frames that the receiver has consumed, from all subflows.
    pub consumed_bytes: u64,
}

/// What a subflow carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Packet {
    Segment(Segment),
    Acknowledgment(Acknowledgment),
}

/// A secret of the two ends of a link. A device that forwards their packets cannot alter them.
#[derive(Clone, Debug)]
pub(crate) struct SubflowKey {
    key: hmac::Key,
    is_dialer: bool,
}

impl SubflowKey {
    pub fn new(secret: &[u8; 32], is_dialer: bool) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { key, is_dialer }
    }

    /// Permits the node with the key `forwarder` to add a subflow to the link.
    pub fn compute_token(&self, forwarder: &PublicKey) -> [u8; 16] {
        self.compute_tag(2, &forwarder.0)
    }

    pub fn is_valid_token(&self, forwarder: &PublicKey, token: &[u8; 16]) -> bool {
        self.compute_token(forwarder).ct_eq(token).into()
    }

    pub fn seal_packet(&self, packet: &Packet) -> Bytes {
        let mut bytes = codec::encode(packet);
        bytes.extend(self.compute_tag(self.is_dialer.into(), &bytes));
        bytes.into()
    }

    /// Decodes a packet that the other end has sealed.
    pub fn open_packet(&self, bytes: &[u8]) -> Result<Packet, DecodeError> {
        let is_authentic = |(body, tag): &(&[u8], &[u8; 16])| {
            (self.compute_tag((!self.is_dialer).into(), body).ct_eq(*tag)).into()
        };
        let (body, _) = (bytes.split_last_chunk().filter(is_authentic))
            .ok_or(DecodeError::Invalid("tag of a subflow packet"))?;
        codec::decode("subflow packet", body)
    }

    fn compute_tag(&self, domain: u8, bytes: &[u8]) -> [u8; 16] {
        let mut context = hmac::Context::with_key(&self.key);
        context.update(&[domain]);
        context.update(bytes);
        let tag = context.sign();
        std::array::from_fn(|index| tag.as_ref()[index])
    }
}
