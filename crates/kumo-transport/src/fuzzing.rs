//! Entry points to this crate's private decoders, for the targets in `fuzz/`. They do no I/O.

use std::time::Duration;

use kumo_sync::topology::{LinkId, SiteId, Topology};

use crate::{TransportConfig, address_book::AddressBook, connection::inbox::Inbox, gossip::Gossip};

/// Parses `bytes` as a connection's stream that arrives in reads of `read_length` bytes. Describes
/// each message and signal up to the first error.
pub fn parse_stream(bytes: &[u8], read_length: usize) -> Vec<String> {
    let (mut inbox, mut items) = (Inbox::new(Default::default()), Vec::new());
    for mut input in bytes.chunks(read_length) {
        while let Some(result) = inbox.parse(&mut input).transpose() {
            items.push(format!("{result:?}"));
            if result.is_err() {
                return items;
            }
        }
    }
    items
}

/// Handles `bytes` as a gossip message and as an address file. Returns how many of the two accept it.
pub fn decode_addresses(config: &TransportConfig, topology: &mut Topology, bytes: &[u8]) -> usize {
    let (now, link) = (Duration::ZERO, LinkId(0));
    let mut gossip = Gossip::open(config, topology);
    gossip.update_link(now, link, Some(SiteId::from_name(&config.site)), false);
    let is_message = gossip.handle_message(now, link, bytes, topology).is_ok();
    let mut book = AddressBook::new(config.database, config.keypair.clone());
    usize::from(is_message) + usize::from(book.load_file(bytes).is_ok())
}
