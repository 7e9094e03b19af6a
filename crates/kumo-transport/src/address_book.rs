//! The signed address of each member, and the file in which they are remembered.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, Write},
    ops::Bound,
    path::Path,
};

use kumo_log::{DatabaseId, DecodeError, Domain, Keypair, PublicKey, Signature, codec};
use kumo_sync::topology::{Address, LinkId, MemberSet, SiteId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::parse_address;

const FILE_VERSION: u8 = 1;
/// The most records that are kept for keys that are not known members yet.
const MAX_UNKNOWN_RECORDS: usize = 2048;
/// How often a process supersedes another record of its own key. A cloned device would otherwise
/// compete with its original without end.
const MAX_CORRECTIONS: u32 = 3;

/// Where a member accepts connections, signed by that member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub key: PublicKey,
    /// The record with the highest version wins. It is a counter, since clocks may be wrong.
    pub version: u32,
    pub site: SiteId,
    pub address: Address,
    signature: Signature,
}

impl Record {
    pub fn encode_content(&self) -> Vec<u8> {
        codec::encode(&(self.key, self.version, self.site, &self.address))
    }

    fn supersedes(&self, other: &Self) -> bool {
        (self.version, self.site, &self.address) > (other.version, other.site, &other.address)
    }

    fn is_authentic(&self, database: &DatabaseId) -> bool {
        let content = self.encode_content();
        parse_address(self.address.as_str()).is_ok()
            && self
                .key
                .verify(Domain::Address, database, &content, &self.signature)
    }
}

#[derive(Debug)]
pub(crate) struct StoredRecord {
    pub record: Record,
    /// The book's sequence number when the record last became worth sending.
    pub sequence: u64,
    /// The link that supplied the record.
    pub source: Option<LinkId>,
    pub is_member: bool,
    /// Its term in a digest.
    pub hash: u64,
    /// Whether the key was a confirmer's at the last change of members.
    was_confirmer: bool,
}

/// The newest known record of each key.
#[derive(Debug)]
pub(crate) struct AddressBook {
    database: DatabaseId,
    keypair: Keypair,
    records: BTreeMap<PublicKey, StoredRecord>,
    /// The key of each record, by its sequence number.
    keys_by_sequence: BTreeMap<u64, PublicKey>,
    /// The site and the key of each record.
    site_keys: BTreeSet<(SiteId, PublicKey)>,
    /// The sum of the hashes of the members' records.
    member_digest: u64,
    /// Counts the changes to `records`.
    sequence: u64,
    own_location: Option<(SiteId, Address)>,
    correction_count: u32,
}

impl AddressBook {
    pub fn new(database: DatabaseId, keypair: Keypair) -> Self {
        Self {
            database,
            keypair,
            records: BTreeMap::new(),
            keys_by_sequence: BTreeMap::new(),
            site_keys: BTreeSet::new(),
            member_digest: 0,
            sequence: 0,
            own_location: None,
            correction_count: 0,
        }
    }

    pub fn get_own_key(&self) -> PublicKey {
        self.keypair.public_key()
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn records(&self) -> impl Iterator<Item = &StoredRecord> {
        self.records.values()
    }

    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    pub fn member_digest(&self) -> u64 {
        self.member_digest
    }

    /// The record of `key`, if that is a member's.
    pub fn get_member_record(&self, key: &PublicKey) -> Option<&StoredRecord> {
        self.records.get(key).filter(|stored| stored.is_member)
    }

    /// The members' records that have changed after `sequence`, in the order of their changes.
    pub fn iter_changes(&self, sequence: u64) -> impl Iterator<Item = &StoredRecord> {
        (self.keys_by_sequence.range(sequence + 1..))
            .filter_map(|(_, key)| self.get_member_record(key))
    }

    pub fn iter_site_keys(&self, site: SiteId) -> impl Iterator<Item = &PublicKey> {
        let range = (site, PublicKey([0; 32]))..=(site, PublicKey([u8::MAX; 32]));
        self.site_keys.range(range).map(|(_, key)| key)
    }

    /// The keys below `end`, or all of them.
    pub fn iter_first_keys(&self, end: Option<&PublicKey>) -> impl Iterator<Item = &PublicKey> {
        let range = (
            Bound::Unbounded,
            end.map_or(Bound::Unbounded, Bound::Excluded),
        );
        self.records
            .range::<PublicKey, _>(range)
            .map(|(key, _)| key)
    }

    fn store(&mut self, record: Record, source: Option<LinkId>, is_member: bool) {
        self.sequence += 1;
        let sequence = self.sequence;
        let (key, site, hash) = (record.key, record.site, xxh3_64(&record.encode_content()));
        let stored = StoredRecord {
            record,
            hash,
            sequence,
            source,
            is_member,
            was_confirmer: false,
        };
        if let Some(previous) = self.records.insert(key, stored) {
            self.keys_by_sequence.remove(&previous.sequence);
            self.site_keys.remove(&(previous.record.site, key));
            self.member_digest = self
                .member_digest
                .wrapping_sub(previous.hash * u64::from(previous.is_member));
        }
        self.keys_by_sequence.insert(sequence, key);
        self.site_keys.insert((site, key));
        self.member_digest = self.member_digest.wrapping_add(hash * u64::from(is_member));
    }

    /// Signs a new record for this node, unless the current one has `site` and `address`.
    pub fn set_own_location(&mut self, site: SiteId, address: Address) {
        self.own_location = Some((site, address.clone()));
        let key = self.keypair.public_key();
        let current = self.records.get(&key).map(|stored| &stored.record);
        if current.is_some_and(|record| record.site == site && record.address == address) {
            return;
        }
        let version = current.map_or(0, |record| record.version.saturating_add(1));
        self.store_signed_record(&self.keypair.clone(), version, site, address);
    }

    pub fn store_signed_record(
        &mut self,
        keypair: &Keypair,
        version: u32,
        site: SiteId,
        address: Address,
    ) {
        let signature = Signature::default();
        let mut record = Record {
            key: keypair.public_key(),
            version,
            site,
            address,
            signature,
        };
        record.signature = keypair.sign(Domain::Address, &self.database, &record.encode_content());
        self.store(record, None, true);
    }

    /// Stores `record` if it is authentic and newer than the stored one.
    pub fn merge(&mut self, record: Record, source: LinkId, members: &MemberSet) {
        let is_own = record.key == self.keypair.public_key();
        let is_member = is_own || members.members.contains(&record.key);
        let is_acceptable = match self.records.get(&record.key) {
            Some(stored) => record.supersedes(&stored.record),
            None => is_member || self.records.len() < members.members.len() + MAX_UNKNOWN_RECORDS,
        };
        if !is_acceptable || !record.is_authentic(&self.database) {
            return;
        }
        self.store(record, Some(source), is_member);
        if is_own
            && self.correction_count < MAX_CORRECTIONS
            && let Some((site, address)) = self.own_location.clone()
        {
            self.correction_count += 1;
            self.set_own_location(site, address);
        }
    }

    /// Marks the records of new members and confirmers as changed, so that they are used and sent.
    pub fn update_members(&mut self, members: &MemberSet) {
        let own_key = self.keypair.public_key();
        self.member_digest = 0;
        for (key, stored) in &mut self.records {
            let is_member = *key == own_key || members.members.contains(key);
            let is_confirmer = members.confirmers.contains(key);
            if (is_member && !stored.is_member) || (is_confirmer && !stored.was_confirmer) {
                self.sequence += 1;
                self.keys_by_sequence.remove(&stored.sequence);
                self.keys_by_sequence.insert(self.sequence, *key);
                stored.sequence = self.sequence;
            }
            self.member_digest = self
                .member_digest
                .wrapping_add(stored.hash * u64::from(is_member));
            (stored.is_member, stored.was_confirmer) = (is_member, is_confirmer);
        }
    }

    /// Encodes the members' records as a version byte, the records and a checksum.
    pub fn encode_file(&self) -> Vec<u8> {
        let members = self.records().filter(|stored| stored.is_member);
        let records: Vec<_> = members.map(|stored| &stored.record).collect();
        let mut bytes = codec::encode(&(FILE_VERSION, self.database, records));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Adds the records of a file. They count as members' until [`Self::update_members`], so that
    /// a node that lost its membership can still dial them.
    pub fn load_file(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        if xxh3_64(content).to_le_bytes() != *checksum {
            return Err(DecodeError::Invalid("address file checksum"));
        }
        let (header, rest) = codec::decode_prefix::<(u8, DatabaseId)>("address file", content)?;
        if header != (FILE_VERSION, self.database) {
            return Err(DecodeError::Invalid("address file version or database"));
        }
        for record in codec::decode::<Vec<Record>>("address file", rest)? {
            self.store(record, None, true);
        }
        Ok(())
    }
}

/// The address of the member `key` in the address file of the node with `keypair`.
pub fn read_stored_address(
    path: &Path,
    database: DatabaseId,
    keypair: &Keypair,
    key: &PublicKey,
) -> Option<Address> {
    let mut book = AddressBook::new(database, keypair.clone());
    book.load_file(&std::fs::read(path).ok()?).ok()?;
    Some(book.records.remove(key)?.record.address)
}

/// Replaces the file at `path` atomically and durably. It may have the only address of any current hub.
pub(crate) fn write_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = fs::File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    kumo_platform::sync_directory(&path.with_file_name("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_book(seed: u8, address: &str) -> AddressBook {
        let mut book = AddressBook::new(DatabaseId::default(), Keypair::from_seed([seed; 32]));
        book.set_own_location(SiteId::from_name("camp"), Address::new(address));
        book
    }

    fn get_own_record(book: &AddressBook) -> Record {
        book.records[&book.keypair.public_key()].record.clone()
    }

    #[test]
    fn record_with_a_changed_address_is_ignored() {
        let mut book = create_book(1, "a:1");
        let mut record = get_own_record(&create_book(2, "b:1"));
        record.address = Address::new("c:1");
        book.merge(record, LinkId(0), &MemberSet::default());
        assert_eq!(book.records().count(), 1);
    }

    #[test]
    fn wiped_node_supersedes_its_old_record() {
        let mut old_book = create_book(1, "x:1");
        old_book.set_own_location(SiteId::from_name("camp"), Address::new("y:1"));
        let mut book = create_book(1, "a:1");
        book.merge(get_own_record(&old_book), LinkId(0), &MemberSet::default());
        let record = get_own_record(&book);
        assert_eq!((record.version, record.address.as_str()), (2, "a:1"));
    }

    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    #[test]
    fn unsynced_content_does_not_replace_the_file() {
        use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};

        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("addresses");
        write_file(&path, b"old").unwrap();
        let write_with_failing_sync = || {
            let filter = SeccompFilter::new(
                [(libc::SYS_fsync, Vec::new())].into(),
                SeccompAction::Allow,
                SeccompAction::Errno(libc::EIO as u32),
                TargetArch::x86_64,
            );
            seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
            write_file(&path, b"new")
        };
        let result = std::thread::scope(|scope| scope.spawn(write_with_failing_sync).join());
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(result.unwrap().unwrap_err().raw_os_error(), Some(libc::EIO));
    }

    #[test]
    fn file_round_trips_and_damage_is_detected() {
        let bytes = create_book(2, "b:1").encode_file();
        let mut book = create_book(1, "a:1");
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(book.load_file(&damaged).is_err());
            assert!(book.load_file(&bytes[..index]).is_err());
        }
        book.load_file(&bytes).unwrap();
        assert_eq!(book.records().count(), 2);
    }
}
