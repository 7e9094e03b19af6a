//! Forming a new confirmer set on a stopped node, and accepting it on the others.

use std::sync::Arc;
use std::time::SystemTime;

use kumo_chain::{Certificate, ChainState, Change, ChangeError, Member, Role, Roles};
use kumo_log::{Hash, PublicKey, TIMESTAMP_UNIT_MS};
use kumo_order::recovery::{Author, build_membership_checkpoint};
use kumo_store::{DiskFileSystem, HistoryRecord, Storage, StorageConfig};

use super::RecoveryError;
use crate::{DataDirectory, NodeError, RequestError, Settings, SetupError};

/// A checkpoint that replaces the confirmers without their majority. It locks its directory, and changes
/// nothing until [`commit`](Self::commit).
pub struct Takeover {
    directory: DataDirectory,
    storage: Storage,
    /// Absent if the chain has this takeover already.
    record: Option<HistoryRecord>,
    code: Hash,
    _lock: kumo_platform::PathLock,
}

impl Takeover {
    /// Prepares to make exactly the members `confirmers` the confirmers, and to add `admins` to the admins.
    pub fn prepare(
        directory: &DataDirectory,
        confirmers: &[String],
        admins: &[String],
    ) -> Result<Self, RecoveryError> {
        let key = directory.read_identity()?.public_key();
        let lock = directory.lock()?;
        let storage = directory.open_storage()?;
        let chain = storage
            .chain()
            .ok_or(NodeError::from(RequestError::CatchingUp))?;
        let changes = list_changes(chain, confirmers, admins).map_err(SetupError::from)?;
        let (code, record) = match changes.is_empty() {
            true => (
                find_last_takeover(&storage).ok_or(RecoveryError::SameConfirmers)?,
                None,
            ),
            false => {
                let record = build_record(chain, key, changes)?;
                (record.checkpoint.compute_hash(), Some(record))
            }
        };
        Ok(Self {
            directory: directory.clone(),
            storage,
            record,
            code,
            _lock: lock,
        })
    }

    /// The membership changes that [`commit`](Self::commit) makes.
    pub fn changes(&self) -> &[Change] {
        (self.record.as_ref()).map_or(&[], |record| &record.checkpoint.effects[0].changes)
    }

    /// The codes of the chain's earlier takeovers, which a new or lagging node needs as well. If one may be in
    /// pruned history, they include every code that this node has accepted.
    pub fn list_earlier_codes(&self) -> Result<Vec<Hash>, SetupError> {
        let chain = self.storage.chain().expect("a takeover has a chain");
        let mut codes = std::collections::BTreeSet::new();
        for first_index in chain.membership().list_epoch_starts() {
            match self.storage.history().read_header(first_index - 1) {
                Ok((_, Some(certificate))) if !certificate.signatures.is_empty() => {}
                Ok((_, Some(certificate))) => codes.extend([certificate.vote.hash]),
                _ => codes.extend(self.directory.read_settings()?.accepted_takeovers),
            }
        }
        codes.remove(&self.code);
        Ok(codes.into_iter().collect())
    }

    /// Appends the checkpoint durably, and returns the code for [`DataDirectory::accept_takeover`]. If a
    /// majority of the former confirmers still runs, the database then has two chains.
    pub fn commit(mut self) -> Result<Hash, SetupError> {
        self.directory.accept_takeover(self.code)?;
        if let Some(record) = self.record {
            self.storage.commit_checkpoints(&[record])?;
        }
        self.storage.close()?;
        Ok(self.code)
    }
}

impl DataDirectory {
    /// Lets the node follow the takeover with `code` from its next start on. The code confers the authority
    /// of a confirmer majority, so take it only from the operator who ran the takeover.
    pub fn accept_takeover(&self, code: Hash) -> Result<(), SetupError> {
        self.read_identity()?;
        self.update_settings(Settings {
            accepted_takeovers: vec![code],
            ..Settings::default()
        })
    }

    /// Opens the storage of a node whose directory the caller has locked. A sync would hide damage from the
    /// node's next start, so damaged storage is refused.
    pub(crate) fn open_storage(&self) -> Result<Storage, SetupError> {
        let path = self.prepare_data_path()?;
        crate::origin::detect_data_copy(&path)?;
        let file_system = DiskFileSystem::open(&path).map_err(SetupError::for_file(&path))?;
        let storage = Storage::open(Arc::new(file_system), StorageConfig::default())?;
        match storage.has_unhandled_loss() {
            true => Err(SetupError::invalid_file(
                &path,
                "it is damaged; start the node, read `kumo status`, and stop it again",
            )),
            false => Ok(storage),
        }
    }
}

/// A former confirmer keeps its other roles, so that its unconfirmed writes stay valid.
fn list_changes(
    chain: &ChainState,
    confirmers: &[String],
    admins: &[String],
) -> Result<Vec<Change>, ChangeError> {
    let membership = chain.membership();
    let mut names = confirmers.iter().chain(admins);
    if let Some(name) = names.find(|name| membership.find_member(name).is_none()) {
        return Err(ChangeError::NotFound(name.clone()));
    }
    let build_change = |member: &Member| {
        let kept_roles = member.roles.iter().filter(|role| *role != Role::Confirmer);
        let roles: Roles = kept_roles
            .chain(confirmers.contains(&member.name).then_some(Role::Confirmer))
            .chain(admins.contains(&member.name).then_some(Role::Admin))
            .collect();
        (roles != member.roles).then(|| match roles.is_empty() {
            true => Change::Remove(member.name.clone()),
            false => Change::Put(Member {
                roles,
                ..member.clone()
            }),
        })
    };
    Ok(membership.members().filter_map(build_change).collect())
}

fn build_record(
    chain: &ChainState,
    key: PublicKey,
    changes: Vec<Change>,
) -> Result<HistoryRecord, RecoveryError> {
    let seconds = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs();
    let author = Author {
        key,
        timestamp_ms: seconds as i64 * TIMESTAMP_UNIT_MS,
    };
    let proposal = build_membership_checkpoint(chain, author, changes).map_err(SetupError::from)?;
    // Only a new epoch voids the votes that the confirmers have given for this index.
    let epoch = chain.confirmers().epoch;
    if !(chain.apply(&proposal.checkpoint)).is_ok_and(|next| next.confirmers().epoch > epoch) {
        return Err(RecoveryError::SameConfirmers);
    }
    Ok(HistoryRecord {
        certificate: Some(Certificate::from_takeover(epoch, &proposal.checkpoint)),
        checkpoint: proposal.checkpoint,
        pack: proposal.pack.bytes,
        audit_signatures: Vec::new(),
    })
}

/// The code of the takeover that began the present epoch, if one did.
fn find_last_takeover(storage: &Storage) -> Option<Hash> {
    let index = storage.chain()?.confirmers().first_index.checked_sub(1)?;
    let certificate = storage.history().read_header(index).ok()?.1?;
    certificate
        .signatures
        .is_empty()
        .then_some(certificate.vote.hash)
}
