//! The first record of a database.

use kumo_log::{DatabaseId, Hash, codec};
use serde::{Deserialize, Serialize};

use crate::{Change, Member, Parameters, Role, parameters::VersionedField};

/// The most confirmers of a database with one first confirmer that states no plan. Earlier releases let three of
/// them resume by themselves, which restored disk images of those releases still do.
pub const DEFAULT_PLANNED_CONFIRMER_COUNT: u8 = 4;
/// What a new database states if it has no plan. No confirmer set is near it, so none resumes by itself.
pub const UNPLANNED_CONFIRMER_COUNT: u8 = u8::MAX;
/// A nonce with this prefix has the planned confirmer count in its next byte. A new field would change
/// the record's encoding, which every release must be able to read and hash.
const PLANNED_COUNT_PREFIX: &[u8] = b"planned";

/// The first record of a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "GenesisRecord", into = "GenesisRecord")]
pub struct Genesis {
    /// Random, so that databases with the same members differ. It may state the planned confirmer count.
    pub nonce: [u8; 16],
    /// The name of the application whose operations the database holds.
    pub application: String,
    /// The first version of the application's rules.
    pub rules_version: u32,
    /// The first members, with at least one admin and one confirmer.
    pub members: Vec<Member>,
    /// The engine's first settings.
    pub parameters: Parameters,
}

impl Genesis {
    /// The database's id.
    pub fn compute_id(&self) -> DatabaseId {
        DatabaseId(Hash::compute("kumo genesis 1", &[&codec::encode(self)]).0)
    }

    /// A raise from this rules version or a later one continues the numbering of periods. Other applications' stored
    /// outcomes depend on a restart at each raise.
    pub(crate) fn get_last_period_restart_version(&self) -> u32 {
        match self.application.as_str() {
            "kumo-ledger" => 5,
            _ => u32::MAX,
        }
    }

    /// The changes that lead from no membership to the first.
    pub(crate) fn list_changes(&self) -> Vec<Change> {
        let (stated, first) = (self.parameters, Parameters::FIRST);
        let mut changes = Vec::from_iter(self.members.iter().cloned().map(Change::Put));
        changes.push(Change::SetRulesVersion(self.rules_version));
        if stated != first {
            changes.push(Change::SetProtocolVersion(stated.protocol_version));
            changes.push(Change::SetPeriodLength(stated.period_length));
        }
        changes
    }

    /// States how many confirmers the deployment plans to have. This changes the database's id.
    pub fn set_planned_confirmer_count(&mut self, count: u8) {
        let prefix = [PLANNED_COUNT_PREFIX, &[count]].concat();
        self.nonce[..prefix.len()].copy_from_slice(&prefix);
    }

    /// The number of confirmers in the first epoch.
    pub fn count_confirmers(&self) -> usize {
        let is_confirmer = |member: &&Member| member.roles.contains(Role::Confirmer);
        self.members.iter().filter(is_confirmer).count()
    }

    /// The most confirmers that the database may grow to. `planned_count` replaces this record's.
    pub fn get_max_confirmer_count(&self, planned_count: Option<u8>) -> usize {
        let planned_count = planned_count.unwrap_or_else(|| self.get_planned_confirmer_count());
        self.count_confirmers().max(planned_count.into())
    }

    /// The plan under which rebooted confirmers may resume. Restored disk images then do too, so a database with one
    /// first confirmer has one only if it is stated.
    pub fn get_resumption_plan(&self) -> u8 {
        match self.nonce.starts_with(PLANNED_COUNT_PREFIX) || self.count_confirmers() > 1 {
            true => self.get_planned_confirmer_count(),
            false => UNPLANNED_CONFIRMER_COUNT,
        }
    }

    /// The stated count. If a database with several first confirmers states none, a majority of them
    /// resumes by itself after a reboot, even if the others have been removed.
    pub fn get_planned_confirmer_count(&self) -> u8 {
        if let Some(rest) = self.nonce.strip_prefix(PLANNED_COUNT_PREFIX) {
            return rest[0];
        }
        match self.count_confirmers() {
            1 => DEFAULT_PLANNED_CONFIRMER_COUNT,
            count => {
                let get_majority = |count: usize| count / 2 + 1;
                count.min(2 * get_majority(get_majority(count))) as u8
            }
        }
    }
}

/// The encoding of a [`Genesis`], which for [`Parameters::FIRST`] is that of earlier releases.
#[derive(Serialize, Deserialize)]
struct GenesisRecord {
    nonce: [u8; 16],
    application: String,
    rules_version: u32,
    rest: VersionedField<Member, (Parameters, Vec<Member>)>,
}

impl From<Genesis> for GenesisRecord {
    fn from(genesis: Genesis) -> Self {
        let (parameters, members) = (genesis.parameters, genesis.members);
        Self {
            nonce: genesis.nonce,
            application: genesis.application,
            rules_version: genesis.rules_version,
            rest: match parameters == Parameters::FIRST && !members.is_empty() {
                true => VersionedField::First(members),
                false => VersionedField::Later((parameters, members)),
            },
        }
    }
}

impl From<GenesisRecord> for Genesis {
    fn from(record: GenesisRecord) -> Self {
        let (parameters, members) = match record.rest {
            VersionedField::First(members) => (Parameters::FIRST, members),
            VersionedField::Later(fields) => fields,
        };
        Self {
            nonce: record.nonce,
            application: record.application,
            rules_version: record.rules_version,
            members,
            parameters,
        }
    }
}
