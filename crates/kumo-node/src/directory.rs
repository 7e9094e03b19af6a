//! The files of one node.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use crate::identity::{IdentityFile, generate_keypair};
use crate::marker;
use crate::{DEFAULT_API_ADDRESS, Identity, Secrets, Settings, SetupError, generate_random_bytes};

const IDENTITY_FILE: &str = "identity.json";
const TOKEN_FILE: &str = "api-token";
const SETTINGS_FILE: &str = "kumo.toml";
const DATA_DIRECTORY: &str = "data";
const API_ADDRESS_FILE: &str = "api-address";

/// A node's directory: `identity.json`, `api-token`, `kumo.toml`, and everything else under `data/`.
///
/// Deleting `data/`, or putting back an old copy of the whole directory, is safe while the node is
/// stopped: it catches up from its peers before it votes.
#[derive(Clone, Debug)]
pub struct DataDirectory {
    path: PathBuf,
    runtime_directory: PathBuf,
    secrets: Option<Secrets>,
    pub(crate) run_mode: RunMode,
}

/// What a node may do with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunMode {
    /// Everything that its roles permit.
    Member,
    /// It neither votes nor appends entries.
    Observer,
    /// It is an observer on a second directory, which the key's markers and growth record do not describe.
    Download,
}

impl DataDirectory {
    /// Refers to the directory at `path`, without accessing it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            runtime_directory: marker::get_default_runtime_directory(),
            secrets: None,
            run_mode: RunMode::Member,
        }
    }

    /// Keeps the boot marker under `runtime_directory`, as if that were `XDG_RUNTIME_DIR`. Every
    /// use of one identity must have the same value, outside the data directory and its backups.
    pub fn with_runtime_directory(self, runtime_directory: impl Into<PathBuf>) -> Self {
        Self {
            runtime_directory: runtime_directory.into(),
            ..self
        }
    }

    /// Uses `secrets` instead of `api-token` and the secret key in `identity.json`, and writes neither to a file.
    pub fn with_secrets(self, secrets: Secrets) -> Self {
        Self {
            secrets: Some(secrets),
            ..self
        }
    }

    /// An identity for `database`, with the key of [`Self::with_secrets`] or else a new one.
    pub(crate) fn generate_identity(&self, database: kumo_log::DatabaseId) -> Identity {
        let mut identity = Identity::generate(database);
        if let Some(secrets) = &self.secrets {
            identity.keypair = secrets.keypair.clone();
        }
        identity
    }

    pub(crate) fn with_run_mode(self, run_mode: RunMode) -> Self {
        Self { run_mode, ..self }
    }

    /// The directory's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The path of `data/`.
    pub fn data_path(&self) -> PathBuf {
        self.path.join(DATA_DIRECTORY)
    }

    /// Creates `data/` for this user only, or restricts an existing one to that, and returns its path.
    pub(crate) fn prepare_data_path(&self) -> Result<PathBuf, SetupError> {
        let path = self.data_path();
        create_private_directory(&path)?;
        // This fails if another user owns the directory, or its file system has no permissions.
        if let Err(error) = kumo_platform::restrict_directory(&path) {
            tracing::warn!(path = %path.display(), "cannot restrict the directory to this user: {error}");
        }
        Ok(path)
    }

    /// Whether the directory has an identity.
    pub fn is_initialized(&self) -> bool {
        self.path.join(IDENTITY_FILE).exists()
    }

    /// Creates the directory for a newly generated `identity`, with a random API token and a boot
    /// marker that says that the key has never voted. `settings` override those of an existing `kumo.toml`.
    pub fn initialize(&self, identity: &Identity, settings: &Settings) -> Result<(), SetupError> {
        settings.validate()?;
        if (self.secrets.as_ref())
            .is_some_and(|secrets| secrets.keypair.public_key() != identity.public_key())
        {
            return Err(SetupError::invalid_file(
                &self.path,
                "the identity's key differs from that of the secrets",
            ));
        }
        create_private_directory(&self.path)?;
        let lock = self.acquire_lock();
        let has_data = fs::read_dir(self.data_path()).is_ok_and(|mut entries| {
            !entries.all(|entry| {
                entry.is_ok_and(|entry| {
                    marker::is_unused_key_file(&entry.file_name().to_string_lossy())
                })
            })
        });
        if self.is_initialized() || has_data {
            return Err(SetupError::AlreadyInitialized(self.path.clone()));
        }
        let _lock = lock?;
        if let Some(directory) = &settings.durable_marker_directory {
            marker::get_durable_path(
                &self.path.join(directory),
                &self.prepare_data_path()?,
                identity,
            )?;
        }
        crate::recovery::UnmergedWrites::remove_record(&self.path)?;
        marker::create_marker(&self.runtime_directory, identity)?;
        if !self.path.join(SETTINGS_FILE).exists() || *settings != Settings::default() {
            self.update_settings(settings.clone())?;
        }
        if self.secrets.is_none() {
            self.write_api_token(&hex::encode(generate_random_bytes::<32>()))?;
        }
        sync_directory(&self.path.join(".."))?;
        marker::record_unused_key(&self.prepare_data_path()?, &self.runtime_directory)?;
        // The identity comes last, so that an interrupted call can be repeated.
        write_private_file(
            &self.path.join(IDENTITY_FILE),
            &identity.to_json(self.secrets.is_none()),
        )
    }

    /// Reads `identity.json`.
    pub fn read_identity(&self) -> Result<Identity, SetupError> {
        let (path, text) = self.read_file(IDENTITY_FILE)?;
        Identity::parse_json(&text, self.secrets.as_ref())
            .map_err(|cause| SetupError::invalid_file(&path, cause))
    }

    /// A new key for the database of `identity.json`, whose own secret key is not read.
    pub(crate) fn generate_substitute_identity(&self) -> Result<Identity, SetupError> {
        let (path, text) = self.read_file(IDENTITY_FILE)?;
        (IdentityFile::parse_json(&text).and_then(|file| file.build_identity(generate_keypair())))
            .map_err(|cause| SetupError::invalid_file(&path, cause))
    }

    /// Reads `api-token`.
    pub fn read_api_token(&self) -> Result<String, SetupError> {
        if let Some(secrets) = &self.secrets {
            return Ok(secrets.api_token.clone());
        }
        let (path, text) = self.read_file(TOKEN_FILE)?;
        match text.trim() {
            "" => Err(SetupError::invalid_file(&path, "the token is empty")),
            token if is_valid_token(token) => Ok(token.to_owned()),
            _ => Err(SetupError::invalid_file(
                &path,
                "the token must be one line of printable ASCII",
            )),
        }
    }

    /// Replaces `api-token`. A running node keeps the token that it started with.
    pub fn write_api_token(&self, token: &str) -> Result<(), SetupError> {
        write_private_file(&self.path.join(TOKEN_FILE), &format!("{token}\n"))
    }

    /// Reads `kumo.toml`. A missing file gives the defaults.
    pub fn read_settings(&self) -> Result<Settings, SetupError> {
        let mut settings = self.parse_settings()?;
        settings.peers_file = settings.peers_file.map(|file| self.path.join(file));
        let marker_directory = settings.durable_marker_directory;
        settings.durable_marker_directory = marker_directory.map(|path| self.path.join(path));
        Ok(settings)
    }

    /// Adds `overrides` to the settings in `kumo.toml`, and keeps its comments.
    pub(crate) fn update_settings(&self, overrides: Settings) -> Result<(), SetupError> {
        let mut settings = overrides.merge(self.parse_settings()?);
        let mut seen_peers = BTreeSet::new();
        (settings.peers).retain(|peer| seen_peers.insert(peer.clone()));
        if !self.path.join(SETTINGS_FILE).exists() {
            return self.write_settings(&settings);
        }
        let (path, text) = self.read_file(SETTINGS_FILE)?;
        let text = (settings.update_toml(&text))
            .map_err(|cause| SetupError::invalid_file(&path, cause))?;
        write_private_file(&path, &text)
    }

    /// Returns the settings as written, with a `peers_file` that may be relative to the directory.
    fn parse_settings(&self) -> Result<Settings, SetupError> {
        if !self.path.join(SETTINGS_FILE).exists() {
            return Ok(Settings::default());
        }
        let (path, text) = self.read_file(SETTINGS_FILE)?;
        toml::from_str(&text).map_err(|cause| SetupError::invalid_file(&path, cause))
    }

    /// Replaces `kumo.toml`.
    pub fn write_settings(&self, settings: &Settings) -> Result<(), SetupError> {
        let path = self.path.join(SETTINGS_FILE);
        let text = settings
            .to_toml()
            .map_err(|cause| SetupError::invalid_file(&path, cause))?;
        write_private_file(&path, &text)
    }

    /// Records the address that the running node's HTTP API is bound to.
    pub fn write_api_address(&self, address: SocketAddr) -> Result<(), SetupError> {
        let path = self.data_path().join(API_ADDRESS_FILE);
        fs::write(&path, format!("{address}\n")).map_err(SetupError::for_file(&path))
    }

    /// Returns the address at which a local client reaches the HTTP API: the recorded one, or else
    /// the configured one.
    pub fn read_api_address(&self) -> Result<SocketAddr, SetupError> {
        let recorded = fs::read_to_string(self.data_path().join(API_ADDRESS_FILE)).ok();
        let mut address = match recorded.and_then(|text| text.trim().parse().ok()) {
            Some(address) => address,
            None => self.read_settings()?.api.unwrap_or(DEFAULT_API_ADDRESS),
        };
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        Ok(address)
    }

    /// The path of the boot marker of `identity`, which is outside the directory.
    pub fn get_marker_path(&self, identity: &Identity) -> PathBuf {
        marker::get_marker_path(&self.runtime_directory, identity)
    }

    pub(crate) fn prepare_marker_path(&self, identity: &Identity) -> Result<PathBuf, SetupError> {
        marker::prepare_marker_path(&self.runtime_directory, identity)
    }

    /// Whether opening the directory migrates it, after which the release that wrote it refuses it.
    pub fn needs_migration(&self) -> Result<bool, SetupError> {
        Ok(crate::data_format::read_outdated_identity(&self.path.join(IDENTITY_FILE))?.is_some())
    }

    /// Locks the directory, and raises its format version so that this release may change it.
    pub(crate) fn lock(&self) -> Result<kumo_platform::PathLock, SetupError> {
        let lock = self.acquire_lock()?;
        crate::data_format::raise_format_version(&self.path.join(IDENTITY_FILE))?;
        Ok(lock)
    }

    /// Takes the directory's exclusive lock, which lasts until it is dropped or the process ends.
    fn acquire_lock(&self) -> Result<kumo_platform::PathLock, SetupError> {
        kumo_platform::try_lock_path(&self.path)
            .map_err(SetupError::for_file(&self.path))?
            .ok_or_else(|| SetupError::Locked(self.path.clone()))
    }

    fn read_file(&self, name: &str) -> Result<(PathBuf, String), SetupError> {
        let path = self.path.join(name);
        match fs::read_to_string(&path) {
            Ok(text) => Ok((path, text)),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound && !self.is_initialized() => {
                Err(SetupError::NotInitialized(self.path.clone()))
            }
            Err(cause) => Err(SetupError::File { path, cause }),
        }
    }
}

/// Whether an HTTP header can carry `token`.
pub fn is_valid_token(token: &str) -> bool {
    token.bytes().all(|byte| (b' '..=b'~').contains(&byte))
}

/// Durably creates `path` and its missing parents for this user only.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), SetupError> {
    create_directory_levels(path, sync_directory)
}

/// Calls `sync_parent` with each directory that has gained an entry.
fn create_directory_levels(
    path: &Path,
    sync_parent: impl FnMut(&Path) -> Result<(), SetupError>,
) -> Result<(), SetupError> {
    let absolute_path = std::path::absolute(path).map_err(SetupError::for_file(path))?;
    let levels = absolute_path.ancestors();
    let missing_count = levels.take_while(|level| !level.exists()).count();
    kumo_platform::create_private_directory(path).map_err(SetupError::for_file(path))?;
    levels.skip(1).take(missing_count).try_for_each(sync_parent)
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), SetupError> {
    kumo_platform::sync_directory(path).map_err(SetupError::for_file(path))
}

/// Replaces the file at `path` atomically and durably. Only this user can access it.
pub(crate) fn write_private_file(path: &Path, text: &str) -> Result<(), SetupError> {
    let directory = path.parent().unwrap_or(Path::new("."));
    let write = || {
        let mut file =
            tempfile::Builder::new().make_in(directory, kumo_platform::create_private_file)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write().map_err(SetupError::for_file(path))?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_directory() -> (tempfile::TempDir, DataDirectory, Identity) {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path().join("node"))
            .with_runtime_directory(root.path().join("run"));
        let identity = Identity::generate_founder("hub", &kumo_ledger::Ledger).unwrap();
        let settings = Settings {
            site: Some("north".into()),
            ..Settings::default()
        };
        directory.initialize(&identity, &settings).unwrap();
        (root, directory, identity)
    }

    #[test]
    fn an_interrupted_initialization_can_be_repeated() {
        let (_root, directory, identity) = create_directory();
        let initialize =
            || directory.initialize(&Identity::generate(identity.database), &Settings::default());
        let remove_identity = || fs::remove_file(directory.path().join(IDENTITY_FILE)).unwrap();
        remove_identity();
        initialize().unwrap();

        // A file at the path of `data/` fails the record of the unused key.
        remove_identity();
        fs::remove_dir_all(directory.data_path()).unwrap();
        fs::write(directory.data_path(), "").unwrap();
        initialize().unwrap_err();
        fs::remove_file(directory.data_path()).unwrap();
        initialize().unwrap();
    }

    #[test]
    fn the_parent_of_each_created_level_is_synced() {
        let (root, mut synced_paths) = (tempfile::tempdir().unwrap(), Vec::new());
        let record_sync = |path: &Path| {
            assert_eq!(fs::read_dir(path).unwrap().count(), 1);
            synced_paths.push(path.to_owned());
            Ok(())
        };
        create_directory_levels(&root.path().join("a/b/c"), record_sync).unwrap();
        assert_eq!(
            synced_paths,
            ["a/b", "a", ""].map(|name| root.path().join(name))
        );
    }

    #[test]
    fn initialize_writes_private_files_that_read_back() {
        let (_root, directory, identity) = create_directory();
        #[cfg(unix)]
        for name in [IDENTITY_FILE, TOKEN_FILE] {
            use std::os::unix::fs::PermissionsExt;
            let mode = fs::metadata(directory.path().join(name))
                .unwrap()
                .permissions()
                .mode();
            assert_eq!(mode & 0o777, 0o600, "{name}");
        }
        let stored = directory.read_identity().unwrap();
        assert_eq!(
            (stored.public_key(), &stored.genesis),
            (identity.public_key(), &identity.genesis)
        );
        assert_eq!(directory.read_api_token().unwrap().len(), 64);
        assert_eq!(
            directory.read_settings().unwrap().site.as_deref(),
            Some("north")
        );
    }

    #[test]
    fn initialize_never_replaces_an_identity() {
        let (_root, directory, identity) = create_directory();
        let result =
            directory.initialize(&Identity::generate(identity.database), &Settings::default());
        assert!(
            matches!(result, Err(SetupError::AlreadyInitialized(_))),
            "{result:?}"
        );
        assert_eq!(
            directory.read_identity().unwrap().public_key(),
            identity.public_key()
        );
    }

    #[test]
    fn initialize_merges_settings_into_an_existing_file() {
        let root = tempfile::tempdir().unwrap();
        let directory =
            DataDirectory::new(root.path()).with_runtime_directory(root.path().join("run"));
        let text = "site = \"south\"\npeers_file = \"peers.txt\"";
        fs::write(root.path().join(SETTINGS_FILE), text).unwrap();
        let mut settings = Settings {
            site: Some("north".into()),
            ..Settings::default()
        };
        let identity = Identity::generate_founder("hub", &kumo_ledger::Ledger).unwrap();
        directory.initialize(&identity, &settings).unwrap();
        settings.peers_file = Some("peers.txt".into());
        assert_eq!(directory.parse_settings().unwrap(), settings);
    }

    #[test]
    fn lock_is_exclusive_until_dropped() {
        let (_root, directory, _) = create_directory();
        let lock = directory.lock().unwrap();
        assert!(matches!(directory.lock(), Err(SetupError::Locked(_))));
        drop(lock);
        assert!(directory.lock().is_ok());
    }

    #[test]
    fn unknown_setting_is_named() {
        let (_root, directory, _) = create_directory();
        fs::write(
            directory.path().join(SETTINGS_FILE),
            "lisen = \"127.0.0.1:1\"",
        )
        .unwrap();
        let message = directory.read_settings().unwrap_err().to_string();
        assert!(
            message.contains("kumo.toml") && message.contains("lisen"),
            "{message}"
        );
    }
}
