//! Encrypts each record of a bundle to a random key, and that key to each member.

// Members have only Ed25519 keys, which convert to X25519 and to no post-quantum key.
#![expect(deprecated)]

use std::collections::BTreeSet;
use std::io::Write;
use std::str::FromStr;

use age::secrecy::ExposeSecret;
use age::x25519;
use bech32::{Bech32, Hrp};
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{SigningKey, VerifyingKey};
use kumo_log::{Keypair, PublicKey};
use serde::{Deserialize, Serialize};

const RECIPIENT_PREFIX: Hrp = Hrp::parse_unchecked("age");
const SECRET_KEY_PREFIX: Hrp = Hrp::parse_unchecked("AGE-SECRET-KEY-");
/// The recipients of one age file. That file fits in one enrolment message.
const GROUP_LENGTH: usize = 12;
/// The header of an age file with that many recipients is shorter. age parses a header in quadratic time.
const MAX_AGE_HEADER_BYTES: usize = 4 << 10;
/// What encryption adds at most to the largest record.
pub(super) const MAX_OVERHEAD_BYTES: usize = 16 << 10;

/// A secret that decrypts a bundle: the bundle's own key, or that of one of its recipients.
#[derive(Clone)]
pub struct BundleKey(x25519::Identity);

/// The public key of someone who can decrypt a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BundleRecipient([u8; 32]);

/// Text is not the expected kind of key.
#[derive(Debug, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseKeyError(&'static str);

/// The first record of an encrypted bundle.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyTable {
    /// Ascending by recipient.
    groups: Vec<KeyGroup>,
    /// The key of the previous bundle of a series, or the empty text, encrypted to the bundle's key.
    previous_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct KeyGroup {
    first_recipient: BundleRecipient,
    /// The bundle's key, encrypted to each recipient from `first_recipient` up to the next group's.
    age_file: Vec<u8>,
}

/// The keys that a bundle has for its recipients.
#[derive(Clone, Debug)]
pub struct BundleKeys {
    /// Decrypts this bundle.
    pub key: BundleKey,
    /// Decrypts the previous encrypted bundle of its series.
    pub previous_key: Option<BundleKey>,
}

impl BundleKey {
    pub(super) fn generate() -> Self {
        Self(x25519::Identity::generate())
    }

    pub(super) fn from_keypair(keypair: &Keypair) -> Self {
        let scalar = SigningKey::from_bytes(&keypair.seed()).to_scalar_bytes();
        let text = bech32::encode_upper::<Bech32>(SECRET_KEY_PREFIX, &scalar);
        (text.ok().and_then(|text| text.parse().ok())).expect("any 32 bytes are an X25519 key")
    }

    /// Returns the secret in age's format.
    pub fn expose_text(&self) -> String {
        self.0.to_string().expose_secret().to_owned()
    }

    pub(super) fn encrypt_record(&self, record: &[u8]) -> Vec<u8> {
        encrypt_to_recipients(&[self.0.to_public()], record)
    }

    /// Returns `None` unless `age_file` is intact and encrypted to this key.
    pub(super) fn decrypt_record(&self, age_file: &[u8]) -> Option<Vec<u8>> {
        let mut windows = age_file.windows(5).take(MAX_AGE_HEADER_BYTES);
        windows.position(|bytes| bytes == b"\n--- ")?;
        age::decrypt(&self.0, age_file).ok()
    }

    pub(super) fn decrypt_text(&self, age_file: &[u8]) -> Option<String> {
        String::from_utf8(self.decrypt_record(age_file)?).ok()
    }
}

impl std::fmt::Debug for BundleKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BundleKey").finish_non_exhaustive()
    }
}

impl FromStr for BundleKey {
    type Err = ParseKeyError;

    /// Reads the first key of `text`, which may have the comments of `age-keygen`.
    fn from_str(text: &str) -> Result<Self, ParseKeyError> {
        let mut lines = text.trim_start_matches('\u{feff}').lines();
        let key = lines.find_map(|line| line.trim().to_uppercase().parse().ok());
        key.map(Self).ok_or(ParseKeyError(
            "a line with an intact key that starts with AGE-SECRET-KEY-1",
        ))
    }
}

impl BundleRecipient {
    /// Returns `None` unless `key` can verify signatures.
    pub(super) fn from_member_key(key: &PublicKey) -> Option<Self> {
        let key = VerifyingKey::from_bytes(&key.0).ok()?;
        (!key.is_weak()).then(|| Self(key.to_montgomery().0))
    }

    fn parse_age_key(text: &str) -> Option<Self> {
        let (prefix, bytes) = bech32::decode(text).ok()?;
        let point = MontgomeryPoint(bytes.try_into().ok()?);
        // age panics on a point of small order.
        (prefix == RECIPIENT_PREFIX && point.mul_clamped([1; 32]).0 != [0; 32])
            .then_some(Self(point.0))
    }

    fn to_age_key(self) -> x25519::Recipient {
        let text = bech32::encode::<Bech32>(RECIPIENT_PREFIX, &self.0);
        (text.ok().and_then(|text| text.parse().ok())).expect("any 32 bytes are an X25519 key")
    }
}

impl FromStr for BundleRecipient {
    type Err = ParseKeyError;

    fn from_str(text: &str) -> Result<Self, ParseKeyError> {
        let member_key = text
            .parse()
            .ok()
            .and_then(|key| Self::from_member_key(&key));
        (member_key.or_else(|| Self::parse_age_key(text))).ok_or(ParseKeyError(
            "a node's public key (64 hex digits), or an X25519 key of age (age1 and 58 characters)",
        ))
    }
}

fn encrypt_to_recipients(recipients: &[x25519::Recipient], plaintext: &[u8]) -> Vec<u8> {
    let recipients = recipients.iter().map(|recipient| recipient as _);
    let encryptor = age::Encryptor::with_recipients(recipients)
        .expect("there are only X25519 recipients, and at least one");
    let output = Vec::with_capacity(plaintext.len() + plaintext.len() / 4096 + 512);
    let age_file = encryptor.wrap_output(output).and_then(|mut writer| {
        writer.write_all(plaintext)?;
        writer.finish()
    });
    age_file.expect("a vector accepts every write")
}

impl KeyTable {
    pub(super) fn new(keys: &BundleKeys, recipients: BTreeSet<BundleRecipient>) -> Self {
        let (recipients, key_text) = (Vec::from_iter(recipients), keys.key.expose_text());
        let build_group = |recipients: &[BundleRecipient]| KeyGroup {
            first_recipient: recipients[0],
            age_file: encrypt_to_recipients(
                &Vec::from_iter(recipients.iter().map(|recipient| recipient.to_age_key())),
                key_text.as_bytes(),
            ),
        };
        let previous_text = keys.previous_key.as_ref().map(BundleKey::expose_text);
        Self {
            groups: recipients.chunks(GROUP_LENGTH).map(build_group).collect(),
            previous_key: (keys.key).encrypt_record(previous_text.unwrap_or_default().as_bytes()),
        }
    }

    fn find_file(&self, recipient: BundleRecipient) -> Option<&[u8]> {
        let group = (self.groups.iter()).rfind(|group| group.first_recipient <= recipient)?;
        Some(&group.age_file)
    }

    /// Returns the only age file that the member with `key` may be able to decrypt.
    pub(super) fn find_member_file(&self, key: &PublicKey) -> Option<&[u8]> {
        self.find_file(BundleRecipient::from_member_key(key)?)
    }

    /// Returns `None` unless `secret` is the bundle's key or a recipient's.
    pub(super) fn decrypt_keys(&self, secret: &BundleKey) -> Option<BundleKeys> {
        let recipient = BundleRecipient::parse_age_key(&secret.0.to_public().to_string())?;
        let key = (self
            .find_file(recipient)
            .and_then(|file| secret.decrypt_text(file)?.parse().ok()))
        .unwrap_or_else(|| secret.clone());
        let previous_key = key.decrypt_text(&self.previous_key)?.parse().ok();
        Some(BundleKeys { key, previous_key })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keypair(index: u8) -> Keypair {
        Keypair::from_seed([index; 32])
    }

    #[test]
    fn each_recipient_of_several_groups_decrypts_the_keys_and_nobody_else() {
        let keys = BundleKeys {
            key: BundleKey::generate(),
            previous_key: Some(BundleKey::generate()),
        };
        let recipient_count = 2 * GROUP_LENGTH as u8 + 1;
        let recipients = (0..recipient_count).map(|index| {
            BundleRecipient::from_member_key(&create_keypair(index).public_key()).unwrap()
        });
        let table = KeyTable::new(&keys, recipients.collect());
        let describe_keys = |keys: BundleKeys| {
            (
                keys.key.expose_text(),
                keys.previous_key.map(|key| key.expose_text()),
            )
        };
        for index in 0..recipient_count + 20 {
            let actual = table.decrypt_keys(&BundleKey::from_keypair(&create_keypair(index)));
            let expected = (index < recipient_count).then(|| keys.clone());
            assert_eq!(
                actual.map(describe_keys),
                expected.map(describe_keys),
                "member {index}"
            );
        }
        assert!(table.groups[0].age_file.len() < kumo_transport::MAX_ENROLMENT_BYTES - 256);
        assert!(table.decrypt_keys(&keys.key).is_some());
        assert!(table.decrypt_keys(&keys.previous_key.unwrap()).is_none());
    }

    #[test]
    fn the_largest_record_stays_within_the_overhead() {
        let (key, record) = (
            BundleKey::generate(),
            vec![7; kumo_transport::MAX_MESSAGE_BYTES],
        );
        let age_file = key.encrypt_record(&record);
        assert!(age_file.len() <= record.len() + MAX_OVERHEAD_BYTES);
        assert!(key.decrypt_record(&age_file) == Some(record));
    }

    #[test]
    fn a_recipient_of_small_order_is_refused() {
        let text = bech32::encode::<Bech32>(RECIPIENT_PREFIX, &[0; 32]).unwrap();
        for text in [text, "00".repeat(32), BundleKey::generate().expose_text()] {
            assert!(text.parse::<BundleRecipient>().is_err(), "{text}");
        }
    }
}
