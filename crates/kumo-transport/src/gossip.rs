//! Spreads address records over links between members, and remembers them on disk.
//!
//! A link first carries the records in its scope: the confirmers, the sites of its two ends and a
//! fixed sample of members. Both ends compute the same scope, so equal digests end the exchange.
//! The other records follow at a low rate, unless a second digest shows that the peer has them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{DecodeError, Keypair, PublicKey, codec};
use kumo_sync::topology::{Address, AddressSource, LinkId, MemberSet, SiteId, Topology};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    TransportConfig,
    address_book::{self, AddressBook, Record, StoredRecord},
};

/// The number of members, by ascending key, whose records every node gets at once.
const SAMPLE_SIZE: usize = 48;
const MAX_RECORDS_PER_MESSAGE: usize = 32;
/// How long changes are collected before they are sent, once there are more records than the sample.
const SEND_DELAY: Duration = Duration::from_millis(250);
/// How long changes are collected before the file is written.
const SAVE_DELAY: Duration = Duration::from_millis(250);
/// Changes of other sites' devices wait [`SAVE_DELAY`] for each this many records, which bounds the rate of disk writes.
const RECORDS_PER_SAVE_DELAY: usize = 16;
/// The time from the start of a write of the file to the check of its result.
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The delay of the first message with records outside a link's scope, and the time between later ones.
const BACKGROUND_DELAYS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// The sum of the hashes of the sender's records in the link's scope. A second digest covers the others.
    Digest([u8; 8]),
    Records(Vec<Record>),
}

#[derive(Debug)]
struct Peer {
    /// The site of the peer, or `None` if the link's scope is every record.
    site: Option<SiteId>,
    /// The digest that was sent, and the book's sequence number at that time.
    sent_digest: Option<([u8; 8], u64)>,
    received_digest: Option<[u8; 8]>,
    /// The peer has every record up to this sequence number. `None` until digests are compared.
    synced_sequence: Option<u64>,
    /// The same for the records outside the scope.
    background_sequence: u64,
    background_digest: Option<[u8; 8]>,
    /// When the next of those records are sent, if there are any.
    background_at: Option<Duration>,
}

/// The gossip state of one node.
#[derive(Debug)]
pub(crate) struct Gossip {
    book: AddressBook,
    site: SiteId,
    path: Option<PathBuf>,
    /// The book's sequence number in the file. The lock orders concurrent writes.
    saved_sequence: Arc<Mutex<u64>>,
    peers: BTreeMap<LinkId, Peer>,
    /// The topology has every record up to this sequence number.
    applied_sequence: u64,
    send_at: Option<Duration>,
    save_at: Option<Duration>,
    /// When the result of the last write of the file is checked.
    save_check_at: Option<Duration>,
    /// The book's sequence number at that write.
    attempted_sequence: u64,
    /// The earliest `background_at` of the peers.
    background_at: Option<Duration>,
}

impl Gossip {
    /// Loads the remembered records, and gives their addresses to `topology`.
    pub fn open(config: &TransportConfig, topology: &mut Topology) -> Self {
        let mut book = AddressBook::new(config.database, config.keypair.clone());
        for path in (config.address_file.iter()).chain(&config.fallback_address_file) {
            if (book.records()).any(|stored| stored.record.key != book.get_own_key()) {
                break;
            }
            let result =
                fs::read(path).and_then(|bytes| book.load_file(&bytes).map_err(io::Error::other));
            if let Some(error) = result
                .err()
                .filter(|error| error.kind() != io::ErrorKind::NotFound)
            {
                tracing::warn!(%error, path = %path.display(), "ignoring the address file");
            }
        }
        let mut gossip = Self {
            book,
            site: SiteId::from_name(&config.site),
            path: config.address_file.clone(),
            saved_sequence: Arc::default(),
            peers: BTreeMap::new(),
            applied_sequence: 0,
            send_at: None,
            save_at: None,
            save_check_at: None,
            attempted_sequence: 0,
            background_at: None,
        };
        gossip.apply_changes(Duration::ZERO, topology);
        gossip.save_at = None;
        gossip.update_members(Duration::ZERO, topology);
        gossip
    }

    pub fn set_own_address(&mut self, now: Duration, address: Address, topology: &mut Topology) {
        self.book.set_own_location(self.site, address);
        self.apply_changes(now, topology);
    }

    pub fn publish_address(
        &mut self,
        now: Duration,
        keypair: &Keypair,
        address: Address,
        topology: &mut Topology,
    ) {
        self.book
            .store_signed_record(keypair, 0, self.site, address);
        self.apply_changes(now, topology);
    }

    pub fn update_members(&mut self, now: Duration, topology: &mut Topology) {
        self.book.update_members(topology.members());
        self.apply_changes(now, topology);
    }

    /// Starts or stops the exchange on `link`. `site` is set while the link is up and each end
    /// knows the other as a member.
    pub fn update_link(
        &mut self,
        now: Duration,
        link: LinkId,
        site: Option<SiteId>,
        is_mesh: bool,
    ) {
        let Some(site) = site else {
            self.peers.remove(&link);
            return;
        };
        let site = (!is_mesh).then_some(site);
        let peer = self.peers.entry(link).or_insert_with(|| Peer::new(site));
        if peer.site != site {
            peer.site = site;
            peer.synced_sequence = peer.synced_sequence.map(|_| 0);
        }
        if peer.sent_digest.is_none() || peer.synced_sequence == Some(0) {
            self.send_at = Some(now);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Duration,
        link: LinkId,
        bytes: &[u8],
        topology: &mut Topology,
    ) -> Result<(), DecodeError> {
        let message = codec::decode("gossip message", bytes)?;
        let Some(peer) = self.peers.get_mut(&link) else {
            return Ok(());
        };
        match message {
            Message::Digest(digest) => {
                match peer.received_digest.is_some() || peer.synced_sequence.is_some() {
                    true => peer.background_digest = Some(digest),
                    false => peer.received_digest = Some(digest),
                }
                self.send_at = Some(now);
            }
            Message::Records(records) => {
                for record in records {
                    self.book.merge(record, link, topology.members());
                }
                self.apply_changes(now, topology);
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.send_at
            .into_iter()
            .chain(self.save_at)
            .chain(self.save_check_at)
            .chain(self.background_at)
            .min()
    }

    pub fn has_confirmer_records(&self, members: &MemberSet) -> bool {
        (members.confirmers.iter()).all(|key| self.book.get_member_record(key).is_some())
    }

    /// Writes the file on another thread, and then calls `on_finished`. A failed write is retried.
    pub fn save_file(&mut self, now: Duration, on_finished: impl FnOnce() + Send + 'static) {
        let Some(path) = self.path.clone() else {
            return on_finished();
        };
        self.save_at = None;
        self.save_check_at = Some(now + SAVE_RETRY_DELAY);
        let (bytes, sequence) = (self.book.encode_file(), self.book.sequence());
        self.attempted_sequence = sequence;
        let saved_sequence = self.saved_sequence.clone();
        tokio::task::spawn_blocking(move || {
            let mut saved_sequence = saved_sequence.lock();
            if *saved_sequence < sequence {
                match address_book::write_file(&path, &bytes) {
                    Ok(()) => *saved_sequence = sequence,
                    Err(error) => {
                        tracing::warn!(%error, path = %path.display(), "cannot save the address file")
                    }
                }
            }
            on_finished();
        });
    }

    /// Writes the file if that is due, and returns the messages that are due.
    pub fn handle_timeout(&mut self, now: Duration, members: &MemberSet) -> Vec<(LinkId, Bytes)> {
        if self.save_check_at.take_if(|time| *time <= now).is_some() {
            match self.saved_sequence.try_lock().map(|sequence| *sequence) {
                None => self.save_check_at = Some(now + SAVE_RETRY_DELAY),
                Some(sequence) if sequence < self.attempted_sequence => self.save_at = Some(now),
                Some(_) => {}
            }
        }
        if self.save_at.take_if(|time| *time <= now).is_some() {
            self.save_file(now, || {});
        }
        let mut output = Vec::new();
        if self.send_at.take_if(|time| *time <= now).is_some()
            || self.background_at.is_some_and(|time| time <= now)
        {
            let scope = Scope {
                members,
                own_site: self.site,
                sample_end: members.members.iter().nth(SAMPLE_SIZE),
            };
            for (&link, peer) in &mut self.peers {
                let is_first = peer.sent_digest.is_none();
                let mut messages = peer.build_messages(link, &self.book, &scope);
                messages
                    .extend(peer.build_background_message(now, link, &self.book, &scope, is_first));
                output.extend(
                    messages
                        .iter()
                        .map(|message| (link, codec::encode(message).into())),
                );
            }
            self.background_at = self
                .peers
                .values()
                .filter_map(|peer| peer.background_at)
                .min();
        }
        output
    }

    fn apply_changes(&mut self, now: Duration, topology: &mut Topology) {
        if self.applied_sequence == self.book.sequence() {
            return;
        }
        // This node's stored record may have an address that is now another node's.
        let own_key = self.book.get_own_key();
        let mut save_delay =
            SAVE_DELAY * self.book.record_count().div_ceil(RECORDS_PER_SAVE_DELAY) as u32;
        for stored in self.book.iter_changes(self.applied_sequence) {
            let Record { key, site, .. } = stored.record;
            if key != own_key {
                topology.add_address(&stored.record.address, AddressSource::Member { key, site });
            }
            if site == self.site || topology.members().confirmers.contains(&key) {
                save_delay = SAVE_DELAY;
            }
        }
        self.applied_sequence = self.book.sequence();
        let is_large = self.book.record_count() > SAMPLE_SIZE;
        self.send_at
            .get_or_insert(if is_large { now + SEND_DELAY } else { now });
        self.save_at = self.save_at.into_iter().chain([now + save_delay]).min();
    }
}

struct Scope<'a> {
    members: &'a MemberSet,
    own_site: SiteId,
    /// The smallest member key outside the sample.
    sample_end: Option<&'a PublicKey>,
}

impl Scope<'_> {
    /// The records in the scope that have changed after `sequence`.
    fn list_changes<'a>(
        &self,
        book: &'a AddressBook,
        peer_site: Option<SiteId>,
        sequence: u64,
    ) -> Vec<&'a StoredRecord> {
        let Some(site) = peer_site.filter(|_| book.sequence() - sequence > SAMPLE_SIZE as u64)
        else {
            let changes = book.iter_changes(sequence);
            return changes
                .filter(|stored| self.includes(stored, peer_site))
                .collect();
        };
        let keys = (book.iter_first_keys(self.sample_end))
            .chain(&self.members.confirmers)
            .chain(book.iter_site_keys(site))
            .chain(book.iter_site_keys(self.own_site));
        let records = BTreeSet::from_iter(keys)
            .into_iter()
            .filter_map(|key| book.get_member_record(key));
        records
            .filter(|stored| stored.sequence > sequence)
            .collect()
    }

    fn includes(&self, stored: &StoredRecord, peer_site: Option<SiteId>) -> bool {
        let Record { key, site, .. } = &stored.record;
        stored.is_member
            && (peer_site.is_none_or(|peer_site| peer_site == *site)
                || self.own_site == *site
                || self.sample_end.is_none_or(|end| key < end)
                || self.members.confirmers.contains(key))
    }
}

impl Peer {
    fn new(site: Option<SiteId>) -> Self {
        Self {
            site,
            sent_digest: None,
            received_digest: None,
            synced_sequence: None,
            background_sequence: 0,
            background_digest: None,
            background_at: None,
        }
    }

    /// The digest of the records outside the scope if `is_first` is set, and later those that are due.
    fn build_background_message(
        &mut self,
        now: Duration,
        link: LinkId,
        book: &AddressBook,
        scope: &Scope<'_>,
        is_first: bool,
    ) -> Option<Message> {
        let site = self.site;
        let compute_other_digest = || {
            book.member_digest()
                .wrapping_sub(compute_digest(&scope.list_changes(book, site, 0)))
        };
        if is_first {
            let digest = compute_other_digest();
            return (digest != 0).then(|| Message::Digest(digest.to_le_bytes()));
        }
        if (self.background_digest.take())
            .is_some_and(|digest| digest == compute_other_digest().to_le_bytes())
        {
            self.background_sequence = book.sequence();
        }
        let mut records = (book.iter_changes(self.background_sequence))
            .filter(|stored| stored.source != Some(link) && !scope.includes(stored, site))
            .peekable();
        self.background_sequence = records
            .peek()
            .map_or(book.sequence(), |stored| stored.sequence - 1);
        if records.peek().is_none() || self.synced_sequence.is_none() {
            self.background_at = None;
            return None;
        }
        if now < *self.background_at.get_or_insert(now + BACKGROUND_DELAYS.0) {
            return None;
        }
        let records = Vec::from_iter(records.take(MAX_RECORDS_PER_MESSAGE));
        self.background_sequence = records.last()?.sequence;
        self.background_at = Some(now + BACKGROUND_DELAYS.1);
        Some(Message::Records(
            records.iter().map(|stored| stored.record.clone()).collect(),
        ))
    }

    fn build_messages(
        &mut self,
        link: LinkId,
        book: &AddressBook,
        scope: &Scope<'_>,
    ) -> Vec<Message> {
        let site = self.site;
        let list_records = |sequence| scope.list_changes(book, site, sequence);
        let mut messages = Vec::new();
        let (digest, digest_sequence) = *self.sent_digest.get_or_insert_with(|| {
            let digest = compute_digest(&list_records(0)).to_le_bytes();
            messages.push(Message::Digest(digest));
            (digest, book.sequence())
        });
        if let Some(received) = self.received_digest.take() {
            let sequence = if received == digest {
                digest_sequence
            } else {
                0
            };
            self.synced_sequence.get_or_insert(sequence);
        }
        if let Some(sequence) = &mut self.synced_sequence
            && *sequence < book.sequence()
        {
            let missing = list_records(*sequence)
                .into_iter()
                .filter(|stored| stored.source != Some(link));
            let records: Vec<_> = missing.map(|stored| stored.record.clone()).collect();
            let chunks = records.chunks(MAX_RECORDS_PER_MESSAGE);
            messages.extend(chunks.map(|chunk| Message::Records(chunk.to_vec())));
            *sequence = book.sequence();
        }
        messages
    }
}

fn compute_digest(records: &[&StoredRecord]) -> u64 {
    records
        .iter()
        .fold(0, |digest, stored| digest.wrapping_add(stored.hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEVICE_COUNT: u8 = 160;

    fn create_keypair(seed: u8) -> Keypair {
        Keypair::from_seed([seed; 32])
    }

    /// Returns a node with seed 0 that has every member's record. Each has changed its site once.
    fn create_gossip() -> (Gossip, Topology) {
        let config = TransportConfig::new(
            Default::default(),
            create_keypair(0),
            ([127, 0, 0, 1], 0).into(),
        );
        let members = MemberSet {
            members: (0..=DEVICE_COUNT)
                .map(|seed| create_keypair(seed).public_key())
                .collect(),
            confirmers: [create_keypair(1).public_key()].into(),
            ..MemberSet::default()
        };
        let mut topology =
            Topology::new(config.keypair.public_key(), SiteId::from_name(""), members);
        let mut gossip = Gossip::open(&config, &mut topology);
        for (version, site_count) in [(0, 3), (1, 20)] {
            for seed in 1..=DEVICE_COUNT {
                let site = SiteId::from_name(&(seed % site_count).to_string());
                (gossip.book).store_signed_record(
                    &create_keypair(seed),
                    version,
                    site,
                    Address::new("a:1"),
                );
            }
        }
        gossip.apply_changes(Duration::ZERO, &mut topology);
        (gossip, topology)
    }

    #[test]
    fn indexed_scope_and_digest_equal_those_of_a_scan() {
        let (Gossip { book, .. }, topology) = create_gossip();
        let members = topology.members();
        let scope = Scope {
            members,
            own_site: SiteId::from_name("1"),
            sample_end: members.members.iter().nth(SAMPLE_SIZE),
        };
        assert_eq!(
            book.member_digest(),
            compute_digest(&Vec::from_iter(book.records()))
        );
        for site in [None, Some(SiteId::from_name("2"))] {
            for sequence in 0..=book.sequence() {
                let expected = (book.records())
                    .filter(|stored| stored.sequence > sequence && scope.includes(stored, site));
                assert_eq!(
                    compute_digest(&scope.list_changes(&book, site, sequence)),
                    compute_digest(&Vec::from_iter(expected))
                );
            }
        }
    }

    #[test]
    fn large_address_file_is_rewritten_at_once_only_for_a_hub_or_the_own_site() {
        let (mut gossip, mut topology) = create_gossip();
        for (seed, site, expected_delay) in [
            (1, "x", SAVE_DELAY),
            (2, "", SAVE_DELAY),
            (3, "x", 10 * SAVE_DELAY),
        ] {
            gossip.save_at = None;
            (gossip.book).store_signed_record(
                &create_keypair(seed),
                2,
                SiteId::from_name(site),
                Address::new("b:1"),
            );
            gossip.apply_changes(Duration::ZERO, &mut topology);
            assert_eq!(gossip.save_at, Some(expected_delay));
        }
    }
}
