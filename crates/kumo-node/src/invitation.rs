//! Invitations: expiring, single-use tokens with which a new device enrols itself.
//!
//! The inviter stores only the operations that accompany an enrolment. A token carries its terms and an authenticator that only the
//! inviter's secret key can compute. It is single-use because it names the member, and counts how
//! many keys have had that name: the confirmed membership, which no restore rolls back, decides.

mod operations;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use kumo_chain::{Change, ChangeError, Member, Role, Roles};
use kumo_log::{DatabaseId, Hash, Keypair, PublicKey, codec};
use kumo_replica::Request;
use kumo_transport::{Address, request_enrolment};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use xxhash_rust::xxh3::xxh3_64;

use crate::erasure::{QUERY_PREFIX, REPEATED_JOIN_FORMAT};
use crate::{DataDirectory, Identity, Node, NodeError, RequestError, Settings, SetupError};

/// The longest lifetime of an invitation.
pub const MAX_INVITATION_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The text before a token's base64, which includes the format's version.
const TOKEN_PREFIX: &str = "kumo1_";
const CHECKSUM_BYTES: usize = 4;
/// The most addresses of the inviter in a token.
const MAX_ADDRESSES: usize = 8;
/// How long the inviter waits for the confirmation of a new member.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);

/// An invitation could not be created or used.
#[derive(Debug, thiserror::Error)]
pub enum InvitationError {
    /// The text is not a token, or was changed in copying.
    #[error("the token is incomplete or mistyped; copy all of it, from `{TOKEN_PREFIX}` on")]
    InvalidToken,
    /// The lifetime is zero or too long.
    #[error("the lifetime is {} s; expected 1 to {}", .0.as_secs(), MAX_INVITATION_LIFETIME.as_secs())]
    Lifetime(Duration),
    /// The roles include `confirmer`.
    #[error(
        "roles cannot include confirmer; invite the node with another role, and promote it once it has caught up"
    )]
    ConfirmerRole,
    /// The directory has an identity for another database.
    #[error("the data directory belongs to database {0}, and the token to another")]
    OtherDatabase(DatabaseId),
    /// The inviter did not answer.
    #[error(
        "cannot reach the inviting node ({0}); check that it runs, or give its address with --peer"
    )]
    Unreachable(std::io::Error),
    /// The inviter did not enrol this node, for the given reason.
    #[error("the inviting node answered: {0}")]
    Refused(String),
    /// The enrolled node lost its peers before it had a view.
    #[error("no peer is reachable")]
    NoView,
    /// The enrolled node's disk is full or has failed.
    #[error("cannot store the download: {0}")]
    Download(String),
    /// The invitation's operations could not be stored.
    #[error("cannot store the invitation: {0}")]
    Storage(std::io::Error),
    /// This node cannot invite now.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The data directory could not be prepared.
    #[error(transparent)]
    Setup(#[from] SetupError),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    name: String,
    roles: Roles,
    /// By the inviter's wall clock, in milliseconds since 1970.
    expires_at_ms: i64,
    /// The number of keys that had `name` before the invitation.
    earlier_key_count: u64,
}

/// What the new device presents to the inviter.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Credential {
    terms: Terms,
    authenticator: [u8; 16],
}

/// A secret that lets one device become a member. Its text form is the token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    database: DatabaseId,
    inviter: PublicKey,
    addresses: Vec<Address>,
    credential: Credential,
}

/// The inviter's answer.
#[derive(Serialize, Deserialize)]
enum Response {
    Enrolled,
    Refused(String),
    /// The new member needs these codes to verify the chain.
    EnrolledAfterTakeovers(Vec<Hash>),
}

impl Terms {
    fn compute_authenticator(
        &self,
        inviter: &Keypair,
        database: &DatabaseId,
        operations: &[Vec<u8>],
    ) -> [u8; 16] {
        let parts = [
            &inviter.seed()[..],
            &database.0,
            &codec::encode(self),
            &operations.concat(),
        ];
        let hash = Hash::compute("kumo invitation 1", &parts);
        std::array::from_fn(|index| hash.0[index])
    }

    fn build_member(&self, key: PublicKey) -> Member {
        let (name, roles) = (self.name.clone(), self.roles);
        Member { name, key, roles }
    }
}

impl Invitation {
    /// The name that the new member gets.
    pub fn name(&self) -> &str {
        &self.credential.terms.name
    }

    /// When the invitation expires, by the inviter's clock, in milliseconds since 1970.
    pub fn expires_at_ms(&self) -> i64 {
        self.credential.terms.expires_at_ms
    }

    /// The addresses at which the new device looks for the inviter.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Enrols the node in `directory`, and adds the inviter to its peers. The peers in `settings`
    /// are tried besides the token's addresses.
    ///
    /// The directory is initialized first if it has no identity, so that a failed or interrupted
    /// call can be repeated, with this or another invitation.
    pub async fn join_database(
        &self,
        directory: &DataDirectory,
        mut settings: Settings,
    ) -> Result<Identity, InvitationError> {
        settings.validate()?;
        let mut addresses = self.addresses.clone();
        addresses.extend(settings.parse_peers()?.into_iter().map(|peer| peer.address));
        let is_repeated = directory.is_initialized();
        if !is_repeated {
            directory.initialize(
                &directory.generate_identity(self.database),
                &Settings::default(),
            )?;
        }
        let identity = directory.read_identity()?;
        if identity.database != self.database {
            return Err(InvitationError::OtherDatabase(identity.database));
        }
        let send_credential = async |prefix: &[u8]| {
            let request = [prefix, &codec::encode(&self.credential)].concat();
            request_enrolment(
                &identity.keypair,
                &self.database,
                self.inviter,
                &addresses,
                &request,
            )
            .await
            .map_err(InvitationError::Unreachable)
        };
        let mut result = None;
        if is_repeated {
            let prefix = [QUERY_PREFIX, &[REPEATED_JOIN_FORMAT]].concat();
            result = Some(send_credential(&prefix).await?)
                .filter(|(_, response)| !is_unknown_format(response));
        }
        let (address, response) = match result {
            Some(result) => result,
            None => send_credential(&[]).await?,
        };
        match codec::decode("enrolment response", &response) {
            Ok(Response::Enrolled) => {}
            Ok(Response::EnrolledAfterTakeovers(codes)) => {
                settings.accepted_takeovers.extend(codes)
            }
            Ok(Response::Refused(cause)) => return Err(InvitationError::Refused(cause)),
            Err(error) => return Err(InvitationError::Refused(error.to_string())),
        }

        settings.peers.push(address.to_string());
        directory.update_settings(settings)?;
        Ok(identity)
    }
}

/// Whether `response` is that of a release up to 0.3.0 to [`REPEATED_JOIN_FORMAT`].
fn is_unknown_format(response: &[u8]) -> bool {
    matches!(
        codec::decode("enrolment response", response),
        Ok(Response::Refused(cause)) if cause == "this node did not issue the token"
    )
}

impl fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(self);
        bytes.extend(compute_checksum(&bytes));
        write!(
            formatter,
            "{TOKEN_PREFIX}{}",
            BASE64_URL_SAFE_NO_PAD.encode(bytes)
        )
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Invitation")
            .field("name", &self.name())
            .finish_non_exhaustive()
    }
}

impl FromStr for Invitation {
    type Err = InvitationError;

    /// Ignores whitespace, which mail and chat programs insert into long lines.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text: String = text.split_whitespace().collect();
        let parse = || {
            let bytes = BASE64_URL_SAFE_NO_PAD
                .decode(text.strip_prefix(TOKEN_PREFIX)?)
                .ok()?;
            let (content, checksum) = bytes.split_last_chunk()?;
            let invitation: Self = codec::decode("invitation", content).ok()?;
            let is_valid = compute_checksum(content) == *checksum
                && invitation.addresses.len() <= MAX_ADDRESSES;
            is_valid.then_some(invitation)
        };
        parse().ok_or(InvitationError::InvalidToken)
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

impl Node {
    /// Creates an invitation for a member with `name` and `roles`. This node must be an admin, and
    /// must be running and reach a majority of confirmers when the invitation is used.
    pub fn create_invitation(
        &self,
        name: &str,
        roles: Roles,
        lifetime: Duration,
    ) -> Result<Invitation, InvitationError> {
        self.create_invitation_with(name, roles, lifetime, Vec::new())
    }

    /// As [`Self::create_invitation`]. This node saves `operations` when the device joins, before it enrols that.
    pub fn create_invitation_with(
        &self,
        name: &str,
        roles: Roles,
        lifetime: Duration,
        operations: Vec<Vec<u8>>,
    ) -> Result<Invitation, InvitationError> {
        if lifetime.is_zero() || lifetime > MAX_INVITATION_LIFETIME {
            return Err(InvitationError::Lifetime(lifetime));
        }
        if roles.contains(Role::Confirmer) {
            return Err(InvitationError::ConfirmerRole);
        }
        let reader = self.read_view(ViewKind::Latest)?;
        let membership = reader.chain().membership();
        if !membership
            .get_roles(&self.public_key())
            .contains(Role::Admin)
        {
            return Err(NodeError::from(RequestError::NotAdmin).into());
        }
        let terms = Terms {
            name: name.to_owned(),
            roles,
            expires_at_ms: self
                .read_wall_clock_ms()
                .saturating_add(lifetime.as_millis() as i64),
            earlier_key_count: membership.count_keys_named(name),
        };
        // A trial with a new key reports an invalid or taken name now, and not on the device.
        let change = Change::Put(terms.build_member(crate::generate_keypair().public_key()));
        membership
            .apply(&[change], reader.chain().checkpoint_count() + 1)
            .map_err(|error| NodeError::from(RequestError::from(error)))?;
        let mut addresses = self.transport().list_addresses();
        addresses.truncate(MAX_ADDRESSES);
        let authenticator =
            terms.compute_authenticator(self.keypair(), &self.database(), &operations);
        if !operations.is_empty() {
            self.store_invitation_operations(&authenticator, &operations)
                .map_err(InvitationError::Storage)?;
        }
        Ok(Invitation {
            database: self.database(),
            inviter: self.public_key(),
            addresses,
            credential: Credential {
                terms,
                authenticator,
            },
        })
    }

    /// Returns the response to an enrolment request from `key`. Calls must not overlap.
    pub(crate) async fn answer_enrolment(&self, key: PublicKey, request: &[u8]) -> Vec<u8> {
        let result = match request.strip_prefix(QUERY_PREFIX) {
            Some([REPEATED_JOIN_FORMAT, request @ ..]) => {
                self.redeem_invitation(key, request, true).await
            }
            Some(query) => return self.answer_copy_query(key, query).await,
            None => self.redeem_invitation(key, request, false).await,
        };
        match &result {
            Ok(()) => tracing::info!(%key, "an invitation was used"),
            Err(cause) => tracing::debug!(%key, cause, "an invitation was refused"),
        }
        codec::encode(&match (result, &self.settings().accepted_takeovers[..]) {
            (Err(cause), _) => Response::Refused(cause),
            (Ok(()), []) => Response::Enrolled,
            (Ok(()), codes) => Response::EnrolledAfterTakeovers(codes.to_vec()),
        })
    }

    async fn redeem_invitation(
        &self,
        key: PublicKey,
        request: &[u8],
        is_repeated: bool,
    ) -> Result<(), String> {
        const UNKNOWN_TOKEN: &str = "this node did not issue the token, or has lost its terms";
        let Credential {
            terms,
            authenticator,
        } = codec::decode("credential", request).map_err(|_| UNKNOWN_TOKEN)?;
        // The authenticator covers the operations, so their loss invalidates the token.
        let operations = self
            .load_invitation_operations(&authenticator)
            .unwrap_or_default();
        let expected = terms.compute_authenticator(self.keypair(), &self.database(), &operations);
        if !bool::from(expected.ct_eq(&authenticator)) {
            return Err(UNKNOWN_TOKEN.to_owned());
        }
        let name = &terms.name;
        let describe_failure = |error: NodeError| format!("{error}; repeat the command later");

        if !operations.is_empty() {
            (self.wait_for_known_checkpoints().await).map_err(describe_failure)?;
        }
        let reader = self.read_view(ViewKind::Latest).map_err(describe_failure)?;
        let membership = reader.chain().membership();
        if membership
            .find_member(name)
            .is_some_and(|member| member.key == key)
        {
            return Ok(());
        }
        let used_error = format!("the token for {name:?} has already been used");
        if membership.count_keys_named(name) != terms.earlier_key_count {
            return Err(used_error);
        }
        // Enrolling a removed key again would leave the count, and so the token, unchanged.
        if membership.get_member(&key).is_some() {
            return Err("this key has been a member before; use a new data directory".to_owned());
        }
        if self.read_wall_clock_ms() >= terms.expires_at_ms {
            return Err(format!("the token for {name:?} has expired"));
        }
        let member = terms.build_member(key);
        // An inviter that cannot save an operation leaves the key's limit as it is.
        let is_repeated =
            is_repeated && (membership.get_roles(&self.public_key())).contains(Role::Writer);
        let operations = (reader.application())
            .prepare_enrolment(operations, &member, is_repeated, &reader)
            .map_err(|error| describe_failure(error.into()))?;
        drop(reader);
        // They come first, so that no failure leaves a member without its limits.
        self.save_invitation_operations(operations).await?;

        // This view may be stale, so the replica compares the count again once it has caught up.
        let request = Request::EnrolMember {
            member,
            earlier_key_count: terms.earlier_key_count,
        };
        let id = match self.save_entries(request).await {
            Ok(saved) => saved.first,
            Err(NodeError::Request(
                RequestError::Superseded | RequestError::Change(ChangeError::NameTaken(_)),
            )) => return Err(used_error),
            Err(error) => return Err(describe_failure(error)),
        };
        let receipt = self.wait_for_confirmation(id, CONFIRMATION_TIMEOUT).await;
        match receipt.map_err(describe_failure)? {
            receipt if !receipt.is_confirmed => Err(
                "the enrolment is saved and not confirmed yet; repeat the command later".to_owned(),
            ),
            receipt if receipt.outcome.reason().is_some() => Err(used_error),
            _ => Ok(()),
        }
    }
}

/// Parses `content` as a token with a valid checksum, and as each side of an enrolment.
#[cfg(feature = "fuzzing")]
pub fn check_invitation(content: &[u8]) {
    let bytes = [content, &compute_checksum(content)].concat();
    let token = format!("{TOKEN_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes));
    if let Ok(invitation) = token.parse::<Invitation>() {
        let reparsed: Invitation = invitation.to_string().parse().expect("a token parses");
        assert_eq!(codec::encode(&reparsed), codec::encode(&invitation));
    }
    _ = codec::decode::<Credential>("credential", content);
    _ = codec::decode::<Response>("enrolment response", content);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_invitation() -> Invitation {
        let terms = Terms {
            name: "tablet".to_owned(),
            roles: [Role::Writer].into(),
            expires_at_ms: 1,
            earlier_key_count: 0,
        };
        Invitation {
            database: DatabaseId([1; 32]),
            inviter: PublicKey([2; 32]),
            addresses: vec![Address::new("127.0.0.1:1")],
            credential: Credential {
                terms,
                authenticator: [3; 16],
            },
        }
    }

    #[test]
    fn token_survives_line_wrapping() {
        let mut token = create_invitation().to_string();
        token.insert_str(60, "\r\n  ");
        assert_eq!(token.parse::<Invitation>().unwrap(), create_invitation());
    }

    #[test]
    fn truncated_or_mistyped_token_is_invalid() {
        let token = create_invitation().to_string();
        for index in 0..token.len() {
            let mut mistyped = token.clone().into_bytes();
            mistyped[index] = if mistyped[index] == b'A' { b'B' } else { b'A' };
            assert!(
                str::from_utf8(&mistyped)
                    .unwrap()
                    .parse::<Invitation>()
                    .is_err()
            );
            assert!(token[..index].parse::<Invitation>().is_err());
        }
    }

    #[tokio::test]
    async fn token_with_changed_terms_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let create_directory =
            |name| DataDirectory::new(root.path().join(name)).with_runtime_directory(root.path());
        let settings = Settings {
            listen: Some(([127, 0, 0, 1], 0).into()),
            ..Settings::default()
        };
        let identity = Identity::generate_founder("hub", &kumo_ledger::Ledger).unwrap();
        create_directory("hub")
            .initialize(&identity, &settings)
            .unwrap();
        let hub = Node::start(
            &create_directory("hub"),
            kumo_ledger::Ledger,
            Default::default(),
        )
        .unwrap();
        let lifetime = Duration::from_secs(600);
        hub.wait_for_view(ViewKind::Latest, lifetime, |_| true)
            .await
            .unwrap();
        let invitation = hub
            .create_invitation("tablet", [Role::Reader].into(), lifetime)
            .unwrap();

        let (mut promoted, mut redirected) = (invitation.clone(), invitation.clone());
        promoted.credential.terms.roles = [Role::Admin].into();
        redirected.inviter = crate::generate_keypair().public_key();
        let directory = create_directory("tablet");
        for (changed, cause) in [(promoted, "did not issue"), (redirected, "another node")] {
            let error = changed
                .join_database(&directory, Settings::default())
                .await
                .unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
        invitation
            .join_database(&directory, Settings::default())
            .await
            .unwrap();
    }
}
