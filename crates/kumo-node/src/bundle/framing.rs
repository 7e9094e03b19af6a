//! The header and the records of a bundle's file.

use std::io;

use kumo_log::{DatabaseId, codec};
use kumo_transport::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::encryption::{KeyTable, MAX_OVERHEAD_BYTES};
use super::{BundleError, BundleKey, BundleKeys, decode_length_record};
use crate::Node;

const MAGIC: [u8; 8] = *b"KUMOBNDL";
const UNENCRYPTED_VERSION: u8 = 1;
pub(super) const ENCRYPTED_VERSION: u8 = 2;
/// Seeds the checksum of the key table.
const KEY_TABLE_INDEX: u64 = u64::MAX;

/// What precedes the records of a bundle.
pub struct BundleHeader {
    pub(super) database: DatabaseId,
    pub(super) key_table: Option<KeyTable>,
}

impl BundleHeader {
    pub(super) fn new_unencrypted(database: DatabaseId) -> Self {
        Self {
            database,
            key_table: None,
        }
    }

    /// Reads it from the start of a bundle.
    pub async fn read(input: &mut (impl AsyncRead + Unpin)) -> Result<Self, BundleError> {
        let mut magic = [0; MAGIC.len()];
        if input.read_exact(&mut magic).await.is_err() || magic != MAGIC {
            return Err(BundleError::NotABundle);
        }
        let version = input.read_u8().await?;
        if ![UNENCRYPTED_VERSION, ENCRYPTED_VERSION].contains(&version) {
            return Err(BundleError::Version(version));
        }
        let mut header = Self::new_unencrypted(DatabaseId::default());
        input.read_exact(&mut header.database.0).await?;
        if version == ENCRYPTED_VERSION {
            let record = read_record(input, KEY_TABLE_INDEX, MAX_MESSAGE_BYTES).await?;
            let table = record.and_then(|record| codec::decode("key table", &record).ok());
            header.key_table = Some(table.ok_or(BundleError::Damaged(0))?);
        }
        Ok(header)
    }

    /// Returns the bytes that [`Self::read`] takes.
    pub fn encode(&self) -> Vec<u8> {
        let encode_start = |version| [&MAGIC[..], &[version], &self.database.0].concat();
        match self.key_table.as_ref().map(codec::encode) {
            None => encode_start(UNENCRYPTED_VERSION),
            Some(table) => {
                let prefix = encode_record_prefix(KEY_TABLE_INDEX, &table);
                [&encode_start(ENCRYPTED_VERSION)[..], &prefix, &table].concat()
            }
        }
    }

    /// Whether the records need a key.
    pub fn is_encrypted(&self) -> bool {
        self.key_table.is_some()
    }

    /// Returns the keys, if the bundle is encrypted and `secret` is its key or that of a recipient.
    pub fn decrypt_keys(&self, secret: &BundleKey) -> Option<BundleKeys> {
        self.key_table.as_ref()?.decrypt_keys(secret)
    }

    pub(super) fn check_database(&self, expected: DatabaseId) -> Result<(), BundleError> {
        match self.database {
            actual if actual == expected => Ok(()),
            actual => Err(BundleError::Database { expected, actual }),
        }
    }

    pub(super) fn get_max_record_bytes(&self) -> usize {
        MAX_MESSAGE_BYTES + MAX_OVERHEAD_BYTES * usize::from(self.is_encrypted())
    }
}

/// Reads the records of a bundle.
pub(crate) struct BundleReader<R> {
    input: R,
    key: Option<BundleKey>,
    max_record_bytes: usize,
    pub(super) record_count: u64,
}

impl<R: AsyncRead + Unpin> BundleReader<R> {
    /// Reads the header, which must name the database of `node`.
    pub async fn open(mut input: R, node: &Node) -> Result<Self, BundleError> {
        let header = BundleHeader::read(&mut input).await?;
        let keys = node.decrypt_bundle_keys(&header).await?;
        Self::new(input, &header, keys.as_ref().map(|keys| &keys.key))
    }

    /// `input` follows `header`. An encrypted bundle needs `secret`.
    pub(super) fn new(
        input: R,
        header: &BundleHeader,
        secret: Option<&BundleKey>,
    ) -> Result<Self, BundleError> {
        let keys = secret.and_then(|secret| header.decrypt_keys(secret));
        if header.is_encrypted() && keys.is_none() {
            return Err(BundleError::NotRecipient);
        }
        Ok(Self {
            key: keys.map(|keys| keys.key),
            ..Self::new_without_decryption(input, header)
        })
    }

    /// The records of this reader stay encrypted.
    pub(super) fn new_without_decryption(input: R, header: &BundleHeader) -> Self {
        Self {
            input,
            key: None,
            max_record_bytes: header.get_max_record_bytes(),
            record_count: 0,
        }
    }

    /// The next record that has data of the database, or `None` at the bundle's end.
    pub async fn read_record(&mut self) -> Result<Option<Vec<u8>>, BundleError> {
        loop {
            match self.read_any_record().await? {
                Some(record) if decode_length_record(&record).is_some() => {}
                record => return Ok(record),
            }
        }
    }

    /// Unlike [`Self::read_record`], it also returns a record with the stated length.
    pub(super) async fn read_any_record(&mut self) -> Result<Option<Vec<u8>>, BundleError> {
        let index = self.record_count;
        let record = read_record(&mut self.input, index, self.max_record_bytes).await?;
        let record = match (record, &self.key) {
            (Some(record), _) if record.is_empty() => return Ok(None),
            (Some(record), Some(key)) => (key.decrypt_record(&record))
                .filter(|record| (1..=MAX_MESSAGE_BYTES).contains(&record.len())),
            (record, _) => record,
        };
        let record = record.ok_or(BundleError::Damaged(index))?;
        self.record_count += 1;
        Ok(Some(record))
    }
}

fn encode_record_prefix(index: u64, record: &[u8]) -> Vec<u8> {
    let checksum = xxh3_64_with_seed(record, index);
    [
        &(record.len() as u32).to_le_bytes()[..],
        &checksum.to_le_bytes(),
    ]
    .concat()
}

pub(super) async fn write_record(
    output: &mut (impl AsyncWrite + Unpin),
    index: u64,
    record: &[u8],
) -> io::Result<()> {
    output
        .write_all(&encode_record_prefix(index, record))
        .await?;
    output.write_all(record).await
}

/// Returns `None` if the record is damaged.
async fn read_record(
    input: &mut (impl AsyncRead + Unpin),
    index: u64,
    max_bytes: usize,
) -> io::Result<Option<Vec<u8>>> {
    let length = input.read_u32_le().await? as usize;
    let checksum = input.read_u64_le().await?;
    if length > max_bytes {
        return Ok(None);
    }
    let mut record = vec![0; length];
    input.read_exact(&mut record).await?;
    Ok((xxh3_64_with_seed(&record, index) == checksum).then_some(record))
}

/// Checks that the records which `input` starts with are written back as the same bytes.
#[cfg(feature = "fuzzing")]
pub async fn check_bundle_framing(input: &[u8]) {
    let (mut rest, mut output) = (input, Vec::new());
    for index in 0.. {
        let Ok(Some(record)) = read_record(&mut rest, index, MAX_MESSAGE_BYTES).await else {
            break;
        };
        write_record(&mut output, index, &record)
            .await
            .expect("a vector accepts every write");
    }
    assert!(input.starts_with(&output));
}

#[cfg(feature = "fuzzing")]
fn get_fuzzing_keypair() -> kumo_log::Keypair {
    kumo_log::Keypair::from_seed([1; 32])
}

/// Returns inputs for [`check_bundle_encryption`]: a key table and a record.
#[cfg(feature = "fuzzing")]
pub fn build_encryption_seeds() -> Vec<Vec<u8>> {
    let keypair = get_fuzzing_keypair();
    let (key, recipient) = (
        BundleKey::from_keypair(&keypair),
        super::BundleRecipient::from_member_key(&keypair.public_key()),
    );
    let keys = BundleKeys {
        key: BundleKey::generate(),
        previous_key: Some(key.clone()),
    };
    let table = KeyTable::new(&keys, recipient.into_iter().collect());
    vec![codec::encode(&table), key.encrypt_record(b"record")]
}

/// Decrypts `input` as a key table and as a record. Only the plaintexts of [`build_encryption_seeds`] may result.
#[cfg(feature = "fuzzing")]
pub fn check_bundle_encryption(input: &[u8]) {
    let secret = BundleKey::from_keypair(&get_fuzzing_keypair());
    let table = codec::decode::<KeyTable>("key table", input).ok();
    if let Some(keys) = table.and_then(|table| table.decrypt_keys(&secret))
        && let Some(previous_key) = keys.previous_key
    {
        assert_eq!(previous_key.expose_text(), secret.expose_text());
    }
    if let Some(record) = secret.decrypt_record(input) {
        assert!(
            record == b"record"
                || String::from_utf8_lossy(&record)
                    .parse::<BundleKey>()
                    .is_ok()
        );
    }
}
