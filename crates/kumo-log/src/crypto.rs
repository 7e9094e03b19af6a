//! Ed25519 keys and domain-separated signatures.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::work::{WorkKind, record_work};
use crate::{DatabaseId, Hash, id::implement_hex};

/// The purpose of a signature. A signature is valid in one domain of one database only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    /// A writer's signature of its log's length and chain hash.
    Run = 1,
    /// A confirmer's acknowledgment of a checkpoint.
    Acknowledgment = 2,
    /// A message between confirmers that another one may relay.
    ConfirmerMessage = 3,
    /// The answer to a quorum or readiness probe.
    Probe = 4,
    /// A confirmer's signature of a snapshot manifest.
    Snapshot = 5,
    /// A member's statement of the legacy rows.
    LegacyRows = 6,
    /// A confirmer's signature of the header of a step.
    StepHeader = 12,
    /// A confirmer's signature of the rows of a step.
    StepRows = 13,
    /// The response to a member's request.
    Response = 15,
    /// A member's announcement of its address.
    Address = 16,
    /// A member's request, which other nodes forward.
    Request = 20,
    /// A confirmer's statement of which entries of a removed member are rejected.
    Revocation = 21,
    /// A member's signature of a checkpoint hash, which shows a removed member that it is one.
    MembershipProof = 22,
    /// A confirmer's statement of confirmed facts that the receiver's view lacks.
    Bulletin = 35,
}

impl Domain {
    fn hash_message(self, database: &DatabaseId, message: &[u8]) -> Hash {
        Hash::compute("kumo signature 1", &[&[self as u8], &database.0, message])
    }
}

/// A member's public key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PublicKey(pub [u8; 32]);
implement_hex!(PublicKey, 32, "a public key (64 hex digits)");

/// The order of the bytes. The first word nearly always decides, which spares a call of `memcmp`.
impl Ord for PublicKey {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let get_word = |key: &Self| u64::from_be_bytes(std::array::from_fn(|index| key.0[index]));
        (get_word(self).cmp(&get_word(other))).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for PublicKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl PublicKey {
    /// Whether the bytes are a curve point that can verify signatures.
    pub fn is_valid(&self) -> bool {
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }

    /// Whether `signature` is this key's signature of `message`.
    #[must_use]
    pub fn verify(
        &self,
        domain: Domain,
        database: &DatabaseId,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        record_work(WorkKind::Verification, 1);
        let digest = domain.hash_message(database, message);
        let signature = ed25519_dalek::Signature::from_bytes(&signature.to_bytes());
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }
}

/// Whether each signature is its key's signature of `message`, at half the cost of checking them one
/// by one.
///
/// A signer could craft a signature that passes only here, so the keys must be those of confirmers,
/// which are trusted to follow the protocol. Nobody else can turn a valid signature into such a one.
#[must_use]
pub fn verify_confirmer_signatures(
    domain: Domain,
    database: &DatabaseId,
    message: &[u8],
    signers: &[(PublicKey, Signature)],
) -> bool {
    record_work(WorkKind::Verification, signers.len().div_ceil(2));
    let digest = domain.hash_message(database, message);
    let parse = |(key, signature): &(PublicKey, Signature)| {
        let key = VerifyingKey::from_bytes(&key.0).ok()?;
        Some((
            key,
            ed25519_dalek::Signature::from_bytes(&signature.to_bytes()),
        ))
    };
    let parsed: Option<(Vec<_>, Vec<_>)> = signers.iter().map(parse).collect();
    parsed.is_some_and(|(keys, signatures)| {
        ed25519_dalek::verify_batch(&vec![&digest.0[..]; keys.len()], &signatures, &keys).is_ok()
    })
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl Signature {
    /// Wraps the 64 bytes of a signature.
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self([halves[0], halves[1]])
    }

    /// The 64 bytes of the signature.
    pub fn to_bytes(&self) -> [u8; 64] {
        std::array::from_fn(|index| self.0.as_flattened()[index])
    }
}

impl std::fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Hash(self.0[0]).fmt(formatter)
    }
}

/// A member's secret key.
#[derive(Clone)]
pub struct Keypair(SigningKey);

impl Keypair {
    /// Derives the key from 32 secret random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The secret bytes that the key was derived from.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public half.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `message` for `domain` of `database`.
    pub fn sign(&self, domain: Domain, database: &DatabaseId, message: &[u8]) -> Signature {
        record_work(WorkKind::Signature, 1);
        Signature::from_bytes(
            self.0
                .sign(&domain.hash_message(database, message).0)
                .to_bytes(),
        )
    }
}

impl std::fmt::Debug for Keypair {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Keypair")
            .field(&self.public_key())
            .finish()
    }
}
