//! QUIC and TCP links, with mutual TLS, between members.
//!
//! [`Transport::start`] listens, dials the peers that [`kumo_sync::topology`] selects, and reports
//! each link and its messages as [`Event`] values.

mod address_book;
mod carrier;
mod config;
mod connection;
mod connector;
mod discovery;
mod engine;
mod enrolment;
mod event;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gossip;
mod handle;
mod hint_file;
mod hub_meter;
mod listener;
mod multipath;
mod outdated_handshakes;
mod partial_files;
mod quic;
mod resolver;
mod resume;
mod socket;
mod statistics;
mod task;
mod tls;

pub use address_book::read_stored_address;
pub use config::{
    MAX_SITE_BYTES, ParsePeerError, PeerHint, TransportConfig, is_hub_site, parse_address,
    parse_peers_file,
};
pub use connection::{SendBudget, Window};
pub use enrolment::{EnrolmentRequest, MAX_ENROLMENT_BYTES, request_enrolment};
pub use event::{Event, Permit};
pub use handle::{StartError, Transport};
pub use kumo_sync::topology::{Address, Lane, LinkId, LinkKind, MemberSet};
pub use statistics::{DialFailure, LinkInfo};

/// The largest message on either lane.
pub const MAX_MESSAGE_BYTES: usize = 20 << 20;
