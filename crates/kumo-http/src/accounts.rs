//! The named tokens and the clerks of one node, and the sessions of those clerks. Nothing here is replicated.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kumo_log::Hash;
use kumo_node::generate_random_bytes;
use ring::pbkdf2;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::supervision::allowance::Allowances;

const FILE_NAME: &str = "accounts.json";
/// Version 1 lacks supervisors and allowances.
const FILE_VERSION: u32 = 2;
const PIN_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(100_000).unwrap();
/// After this many wrong PINs in succession, each further attempt doubles the wait.
const FREE_ATTEMPT_COUNT: u32 = 5;
const FIRST_LOCKOUT: Duration = Duration::from_secs(30);
const MAX_LOCKOUT_DOUBLINGS: u32 = 7;
pub const SESSION_LIFETIME: Duration = Duration::from_secs(12 * 3600);
const MAX_SESSION_COUNT: usize = 1024;

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Everything. Only the file `api-token` has it.
    Owner,
    /// Reads and drafts.
    Read,
    /// Those, and signing in as a clerk. It is for the browser of a shared device.
    Shared,
    /// Those, and writing operations that name the clerk as their `operator`.
    Clerk,
    /// Like a clerk, without a limit on write-offs. It may override a protection, and approve both for a clerk.
    Supervisor,
}

impl Scope {
    /// Whether it is that of a person who signs in.
    pub fn has_pin(self) -> bool {
        matches!(self, Self::Clerk | Self::Supervisor)
    }
}

/// Whose token a request has.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Account {
    /// The name of the token or clerk. It is empty for the owner.
    pub name: String,
    pub scope: Scope,
}

/// The salted hash of a PIN.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PinHash {
    salt: [u8; 16],
    hash: [u8; 32],
}

impl PinHash {
    pub fn new(pin: &str) -> Self {
        let (salt, mut hash) = (generate_random_bytes(), [0; 32]);
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            PIN_ITERATION_COUNT,
            &salt,
            pin.as_bytes(),
            &mut hash,
        );
        Self { salt, hash }
    }

    pub fn matches(&self, pin: &str) -> bool {
        pbkdf2::verify(
            pbkdf2::PBKDF2_HMAC_SHA256,
            PIN_ITERATION_COUNT,
            &self.salt,
            pin.as_bytes(),
            &self.hash,
        )
        .is_ok()
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Credential {
    Token { scope: Scope, hash: String },
    Pin(PinHash),
    Supervisor(PinHash),
}

impl Credential {
    fn get_scope(&self) -> Scope {
        match self {
            Self::Token { scope, .. } => *scope,
            Self::Pin(_) => Scope::Clerk,
            Self::Supervisor(_) => Scope::Supervisor,
        }
    }

    fn get_pin_hash(&self) -> Option<&PinHash> {
        match self {
            Self::Token { .. } => None,
            Self::Pin(hash) | Self::Supervisor(hash) => Some(hash),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct AccountsFile {
    version: u32,
    accounts: BTreeMap<String, Credential>,
    #[serde(default)]
    link_generation: u64,
    #[serde(default)]
    attempt_counts: BTreeMap<String, u32>,
    #[serde(default)]
    allowances: Allowances,
}

struct Session {
    token_hash: String,
    clerk: String,
    expires_at: Duration,
}

/// Times are those of the boot clock, which runs while a tablet is suspended.
pub struct Accounts {
    directory: PathBuf,
    credentials: BTreeMap<String, Credential>,
    /// The number of shared tokens that were added. Each ends the earlier links of `kumo console`.
    pub link_generation: u64,
    sessions: Vec<Session>,
    /// The number of each clerk's attempts since the last success, and the time of the last one.
    attempts: HashMap<String, (u32, Duration)>,
    allowances: Allowances,
}

/// Returns a new token and its hash.
pub fn generate_token() -> (String, String) {
    let token = hex::encode(generate_random_bytes::<32>());
    (token.clone(), hash_token(&token))
}

fn hash_token(token: &str) -> String {
    Hash::compute("kumo api token 1", &[token.as_bytes()]).to_string()
}

impl Accounts {
    /// A damaged file must not stop the node, so it only leaves the owner's token valid.
    pub fn load(directory: PathBuf) -> Self {
        let path = directory.join(FILE_NAME);
        let read_file = || {
            let file: AccountsFile = match std::fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    return Ok(AccountsFile::default());
                }
                bytes => serde_json::from_slice(&bytes?)?,
            };
            ensure!(
                (1..=FILE_VERSION).contains(&file.version),
                "it has version {}; expected 1 to {FILE_VERSION}",
                file.version
            );
            Ok(file)
        };
        let file = read_file().unwrap_or_else(|error| {
            tracing::error!(
                "cannot read {}, so add the tokens and clerks again: {error}",
                path.display()
            );
            AccountsFile::default()
        });
        // A lockout starts again with the process.
        let now = kumo_platform::read_boot_clock();
        Self {
            directory,
            credentials: file.accounts,
            link_generation: file.link_generation,
            sessions: Vec::new(),
            allowances: file.allowances,
            attempts: (file.attempt_counts.into_iter())
                .map(|(name, count)| (name, (count, now)))
                .collect(),
        }
    }

    pub fn list_accounts(&self) -> Vec<Account> {
        let describe_account = |(name, credential): (&String, &Credential)| Account {
            name: name.clone(),
            scope: credential.get_scope(),
        };
        self.credentials.iter().map(describe_account).collect()
    }

    pub fn find_scope(&self, name: &str) -> Option<Scope> {
        self.credentials.get(name).map(Credential::get_scope)
    }

    pub fn get_write_off_limit(&self) -> u64 {
        self.allowances.limit
    }

    pub fn set_write_off_limit(&mut self, limit: u64) -> Result<()> {
        let mut file = self.build_file();
        file.allowances.limit = limit;
        self.write_file(&file)?;
        self.allowances.limit = limit;
        Ok(())
    }

    /// Stores the allowances if `update` succeeds.
    pub fn update_allowances<E>(
        &mut self,
        update: impl FnOnce(&mut Allowances) -> Result<(), E>,
    ) -> Result<(), E> {
        update(&mut self.allowances)?;
        self.store_counts();
        Ok(())
    }

    pub fn find_account(&self, token: &str, now: Duration) -> Option<Account> {
        let token_hash = hash_token(token);
        if let Some(session) = self
            .sessions
            .iter()
            .find(|session| session.token_hash == token_hash && now < session.expires_at)
        {
            return Some(Account {
                name: session.clerk.clone(),
                scope: self.find_scope(&session.clerk)?,
            });
        }
        self.credentials
            .iter()
            .find_map(|(name, credential)| match credential {
                Credential::Token { scope, hash } if *hash == token_hash => Some(Account {
                    name: name.clone(),
                    scope: *scope,
                }),
                _ => None,
            })
    }

    /// Replaces or removes the account `name` durably, and ends its sessions. Returns whether it existed.
    pub fn set_credential(&mut self, name: &str, credential: Option<Credential>) -> Result<bool> {
        let mut file = self.build_file();
        file.link_generation += u64::from(matches!(
            credential,
            Some(Credential::Token {
                scope: Scope::Shared,
                ..
            })
        ));
        file.attempt_counts.remove(name);
        let has_existed = file.accounts.remove(name).is_some();
        file.accounts
            .extend(credential.map(|credential| (name.to_owned(), credential)));
        self.write_file(&file)?;
        (self.credentials, self.link_generation) = (file.accounts, file.link_generation);
        self.sessions.retain(|session| session.clerk != name);
        self.attempts.remove(name);
        Ok(has_existed)
    }

    fn build_file(&self) -> AccountsFile {
        AccountsFile {
            version: FILE_VERSION,
            accounts: self.credentials.clone(),
            link_generation: self.link_generation,
            allowances: self.allowances.clone(),
            attempt_counts: (self.attempts.iter())
                .map(|(name, (count, _))| (name.clone(), *count))
                .collect(),
        }
    }

    fn write_file(&self, file: &AccountsFile) -> Result<()> {
        let write_file = || {
            let mut temporary_file = tempfile::NamedTempFile::new_in(&self.directory)?;
            temporary_file.write_all(&serde_json::to_vec(file)?)?;
            temporary_file.as_file().sync_all()?;
            temporary_file.persist(self.directory.join(FILE_NAME))?;
            kumo_platform::sync_directory(&self.directory)
        };
        write_file()
            .with_context(|| format!("cannot write {FILE_NAME} in {}", self.directory.display()))
    }

    /// A full disk must not keep clerks from signing in.
    fn store_counts(&self) {
        if let Err(error) = self.write_file(&self.build_file()) {
            tracing::warn!(
                "cannot store the numbers of wrong PINs and written-off units: {error:#}"
            );
        }
    }

    /// Counts an attempt to sign in as `clerk`, and returns the hash to check. An error has the remaining lockout.
    pub fn start_attempt(
        &mut self,
        clerk: &str,
        now: Duration,
    ) -> Result<Option<PinHash>, Duration> {
        let Some(hash) = self
            .credentials
            .get(clerk)
            .and_then(Credential::get_pin_hash)
        else {
            return Ok(None);
        };
        let (count, last_time) = self.attempts.entry(clerk.to_owned()).or_default();
        if let Some(doublings) = count.checked_sub(FREE_ATTEMPT_COUNT) {
            let end_time = *last_time + FIRST_LOCKOUT * (1 << doublings.min(MAX_LOCKOUT_DOUBLINGS));
            if now < end_time {
                return Err(end_time - now);
            }
        }
        (*count, *last_time) = (*count + 1, now);
        self.store_counts();
        Ok(Some(hash.clone()))
    }

    /// Ends the count of wrong PINs. Returns false if the clerk's PIN is no longer that of `checked_hash`.
    pub fn finish_attempt(&mut self, clerk: &str, checked_hash: &PinHash) -> bool {
        let is_current = self
            .credentials
            .get(clerk)
            .and_then(Credential::get_pin_hash)
            == Some(checked_hash);
        if is_current && self.attempts.remove(clerk).is_some() {
            self.store_counts();
        }
        is_current
    }

    /// Returns the token of a new session, unless the clerk's PIN is no longer that of `checked_hash`.
    pub fn open_session(
        &mut self,
        clerk: &str,
        checked_hash: PinHash,
        now: Duration,
    ) -> Option<String> {
        self.finish_attempt(clerk, &checked_hash).then_some(())?;
        self.sessions
            .drain(..(self.sessions.len() + 1).saturating_sub(MAX_SESSION_COUNT));
        let (token, token_hash) = generate_token();
        self.sessions.push(Session {
            token_hash,
            clerk: clerk.to_owned(),
            expires_at: now + SESSION_LIFETIME,
        });
        Some(token)
    }

    pub fn close_sessions(&mut self, clerk: &str) {
        self.sessions.retain(|session| session.clerk != clerk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lockout_doubles_and_a_session_expires() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), PinHash::new("1234"));
        let mut accounts = Accounts::load(directory.path().into());
        accounts
            .set_credential("clerk", Some(Credential::Pin(hash.clone())))
            .unwrap();
        for _ in 0..FREE_ATTEMPT_COUNT {
            assert!(accounts.start_attempt("clerk", Duration::ZERO).is_ok());
        }
        assert_eq!(
            accounts.start_attempt("clerk", Duration::ZERO).err(),
            Some(FIRST_LOCKOUT)
        );
        assert!(accounts.start_attempt("clerk", FIRST_LOCKOUT).is_ok());
        assert_eq!(
            accounts.start_attempt("clerk", FIRST_LOCKOUT).err(),
            Some(2 * FIRST_LOCKOUT)
        );
        let mut restarted = Accounts::load(directory.path().into());
        assert!(
            restarted
                .start_attempt("clerk", kumo_platform::read_boot_clock())
                .is_err()
        );
        let token = accounts
            .open_session("clerk", hash, Duration::ZERO)
            .unwrap();
        assert!(
            accounts
                .find_account(&token, SESSION_LIFETIME / 2)
                .is_some()
        );
        assert!(accounts.find_account(&token, SESSION_LIFETIME).is_none());
    }
}
