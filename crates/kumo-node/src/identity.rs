//! A node's secret key and the database that it belongs to.

use std::num::{NonZeroU8, NonZeroU64};

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{DatabaseId, Keypair, PublicKey, codec};
use kumo_view::Application;
use serde::{Deserialize, Serialize};

use crate::SetupError;
use crate::data_format::{FORMAT_VERSION, check_format_version};

/// The content of `identity.json`. It survives a wipe of the node's data.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The node's key.
    pub keypair: Keypair,
    /// The database that the key is meant for.
    pub database: DatabaseId,
    /// The database's first record. A node without it fetches it from a peer.
    pub genesis: Option<Genesis>,
}

/// A node's secret key and API token, for a program that stores them outside the node's directory.
#[derive(Clone)]
pub struct Secrets {
    pub(crate) keypair: Keypair,
    pub(crate) api_token: String,
}

impl Secrets {
    /// `seed` must be random, and used for one directory only. Returns `None` unless `api_token` is printable ASCII.
    pub fn new(seed: [u8; 32], api_token: &str) -> Option<Self> {
        let api_token = api_token.trim().to_owned();
        (!api_token.is_empty() && crate::is_valid_token(&api_token)).then(|| Self {
            keypair: Keypair::from_seed(seed),
            api_token,
        })
    }
}

impl std::fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Secrets").finish_non_exhaustive()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct IdentityFile {
    version: u64,
    database_id: DatabaseId,
    public_key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    secret_key: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    genesis: Option<String>,
}

impl IdentityFile {
    pub(crate) fn parse_json(text: &str) -> Result<Self, String> {
        let file: Self = serde_json::from_str(text).map_err(|error| error.to_string())?;
        check_format_version(file.version)?;
        Ok(file)
    }

    pub(crate) fn build_identity(self, keypair: Keypair) -> Result<Identity, String> {
        let parse_genesis = |text: String| {
            let genesis: Option<Genesis> = hex::decode(text)
                .ok()
                .and_then(|bytes| codec::decode("genesis", &bytes).ok());
            genesis
                .filter(|genesis| genesis.compute_id() == self.database_id)
                .ok_or("genesis does not match database_id")
        };
        let genesis = self.genesis.map(parse_genesis).transpose()?;
        Ok(Identity {
            keypair,
            database: self.database_id,
            genesis,
        })
    }
}

impl Identity {
    /// Generates a key for an existing database. An admin must add it as a member.
    pub fn generate(database: DatabaseId) -> Self {
        Self {
            keypair: generate_keypair(),
            database,
            genesis: None,
        }
    }

    /// Generates a key and a database of `application` whose only member, named `name`, is admin,
    /// confirmer and writer.
    pub fn generate_founder(name: &str, application: &dyn Application) -> Result<Self, SetupError> {
        let keypair = generate_keypair();
        let member = Member {
            name: name.to_owned(),
            key: keypair.public_key(),
            roles: [Role::Admin, Role::Confirmer, Role::Writer].into(),
        };
        let genesis = create_genesis(
            application.name(),
            application.default_rules_version(),
            vec![member],
        )?;
        Ok(Self::from_genesis(keypair, genesis))
    }

    /// Limits the new database of [`Self::generate_founder`] to `count` hubs, which changes its id. A
    /// confirmer set near `count` then resumes without an operator after all of it has rebooted.
    pub fn with_planned_hubs(self, count: NonZeroU8) -> Self {
        self.edit_genesis(|genesis| genesis.set_planned_confirmer_count(count.get()))
    }

    /// Starts the new database of [`Self::generate_founder`] with `rules_version`, which changes its id.
    pub fn with_rules_version(self, rules_version: u32) -> Self {
        self.edit_genesis(|genesis| genesis.rules_version = rules_version)
    }

    /// Gives the new database of [`Self::generate_founder`] periods of `entry_count` entries, which changes its id.
    pub fn with_period_length(self, entry_count: NonZeroU64) -> Self {
        self.edit_genesis(|genesis| genesis.parameters.period_length = entry_count.get())
    }

    fn edit_genesis(self, edit: impl FnOnce(&mut Genesis)) -> Self {
        let Some(mut genesis) = self.genesis.clone() else {
            return self;
        };
        edit(&mut genesis);
        Self::from_genesis(self.keypair, genesis)
    }

    /// The identity of a node that knows its database's `genesis`. `keypair` must be newly
    /// generated, and need not be a member yet.
    pub fn from_genesis(keypair: Keypair, genesis: Genesis) -> Self {
        Self {
            keypair,
            database: genesis.compute_id(),
            genesis: Some(genesis),
        }
    }

    /// The public half of the node's key.
    pub fn public_key(&self) -> PublicKey {
        self.keypair.public_key()
    }

    pub(crate) fn to_json(&self, includes_secret_key: bool) -> String {
        let file = IdentityFile {
            version: FORMAT_VERSION,
            database_id: self.database,
            public_key: self.public_key(),
            secret_key: includes_secret_key.then(|| hex::encode(self.keypair.seed())),
            genesis: self
                .genesis
                .as_ref()
                .map(|genesis| hex::encode(codec::encode(genesis))),
        };
        serde_json::to_string_pretty(&file).expect("the fields are strings and integers") + "\n"
    }

    pub(crate) fn parse_json(text: &str, secrets: Option<&Secrets>) -> Result<Self, String> {
        let file = IdentityFile::parse_json(text)?;
        let keypair = match (secrets, &file.secret_key) {
            (Some(secrets), _) => secrets.keypair.clone(),
            (None, Some(text)) => Keypair::from_seed(
                hex::FromHex::from_hex(text).map_err(|_| "secret_key is not 64 hex digits")?,
            ),
            (None, None) => return Err(
                "secret_key is missing; if an app created this directory, only that app can run it"
                    .to_owned(),
            ),
        };
        if keypair.public_key() != file.public_key {
            return Err("secret_key does not match public_key".to_owned());
        }
        file.build_identity(keypair)
    }
}

/// Creates the first record of a new database. `members` needs an admin and a confirmer. It has no
/// planned hub count, so an operator must vouch for the hubs after a majority of them has rebooted.
pub fn create_genesis(
    application: &str,
    rules_version: u32,
    members: Vec<Member>,
) -> Result<Genesis, SetupError> {
    let mut genesis = Genesis {
        nonce: generate_random_bytes(),
        application: application.to_owned(),
        rules_version,
        parameters: Default::default(),
        members,
    };
    genesis.set_planned_confirmer_count(kumo_chain::UNPLANNED_CONFIRMER_COUNT);
    ChainState::new(genesis.clone())?;
    Ok(genesis)
}

/// Generates a member key.
pub fn generate_keypair() -> Keypair {
    Keypair::from_seed(generate_random_bytes())
}

/// Returns bytes from the operating system's random source.
///
/// # Panics
/// If the system has no such source, since no key or nonce would be safe.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    bytes
}
