//! Legacy rows with a member's signature, as bundles, responses and the stored record have them.

use crate::{AdditiveHash, LegacyRows};
use bytes::Bytes;
use kumo_log::{DatabaseId, DecodeError, Domain, LogId, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

/// Starts a page in a bundle: the directory of a batch without runs, a tag and its version.
const LEGACY_PAGE_PREFIX: &[u8] = b"\x01\x00legacy\x01";
const PAGE_BYTES: usize = 16 << 10;
/// Starts the signed bytes of a page. The 1 is the format version.
const PAGE_PREFIX: (LogId, u64, u64) = (LogId([0; 16]), 1, u64::MAX);

/// What the signer states about the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance(u8);

impl Provenance {
    /// A majority of confirmers has shown them.
    pub const CERTIFIED: Self = Self(2);
    /// They are the whole table of its view, including the rows of later rules.
    pub const SHOWN: Self = Self(4);
}

/// The prefix, the hash of all parts, an offset and one part of an encoded provenance and rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedPage {
    signer: PublicKey,
    bytes: Vec<u8>,
    signature: Signature,
}

/// Complete pages, and their content.
pub struct SignedRows {
    /// The member that signed them.
    pub signer: PublicKey,
    /// What it states about the rows.
    pub provenance: Provenance,
    /// The rows.
    pub rows: LegacyRows,
    /// The pages.
    pub pages: Vec<SignedPage>,
}

/// Splits `rows` into pages, and signs each.
pub fn sign_rows(
    keypair: &kumo_log::Keypair,
    database: &DatabaseId,
    provenance: Provenance,
    rows: &LegacyRows,
) -> Vec<SignedPage> {
    let content = codec::encode(&(provenance, rows));
    let hash = AdditiveHash::from_row(&[], &content);
    let sign_page = |(index, part): (usize, &[u8])| {
        let bytes = codec::encode(&(PAGE_PREFIX, hash, index * PAGE_BYTES, part));
        let signature = keypair.sign(Domain::LegacyRows, database, &bytes);
        SignedPage {
            signer: keypair.public_key(),
            bytes,
            signature,
        }
    };
    content
        .chunks(PAGE_BYTES)
        .enumerate()
        .map(sign_page)
        .collect()
}

/// Joins the consecutive pages of one signer.
#[derive(Default)]
pub struct PageAssembly {
    pages: Vec<SignedPage>,
    content: Vec<u8>,
}

impl PageAssembly {
    /// Returns the rows if `page` completes them.
    pub fn add_page(
        &mut self,
        database: &DatabaseId,
        page: SignedPage,
    ) -> Result<Option<SignedRows>, DecodeError> {
        let signer = page.signer;
        let (prefix, hash, offset, part): ((LogId, u64, u64), AdditiveHash, usize, &[u8]) =
            codec::decode("legacy page", &page.bytes)?;
        if prefix != PAGE_PREFIX
            || !signer.verify(Domain::LegacyRows, database, &page.bytes, &page.signature)
        {
            return Err(DecodeError::Invalid("signature of the legacy rows"));
        }
        if offset == 0
            || self
                .pages
                .first()
                .is_some_and(|first| first.signer != signer)
        {
            *self = Self::default();
        }
        if offset == self.content.len() {
            self.content.extend_from_slice(part);
            self.pages.push(page);
        }
        if AdditiveHash::from_row(&[], &self.content) != hash {
            return Ok(None);
        }
        let Self { pages, content } = std::mem::take(self);
        let (provenance, rows) = codec::decode("legacy rows", &content)?;
        Ok(Some(SignedRows {
            signer,
            provenance,
            rows,
            pages,
        }))
    }
}

/// Whether the batch record `bytes` of a bundle has a page of legacy rows instead of entries.
pub fn is_legacy_page(bytes: &[u8]) -> bool {
    bytes.starts_with(LEGACY_PAGE_PREFIX)
}

/// `legacy_end` is the checkpoint count at which the exporter's chain reached rules version 2.
pub fn encode_batch(legacy_end: u64, page: &SignedPage) -> Bytes {
    [LEGACY_PAGE_PREFIX, &codec::encode(&(legacy_end, page))]
        .concat()
        .into()
}

/// The inverse of [`encode_batch`].
pub fn decode_batch(bytes: &[u8]) -> Result<(u64, SignedPage), DecodeError> {
    codec::decode(
        "legacy page",
        bytes.strip_prefix(LEGACY_PAGE_PREFIX).unwrap_or_default(),
    )
}
