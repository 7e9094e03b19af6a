//! Members, their roles at every checkpoint count, and changes to them.

use std::collections::BTreeSet;

use imbl::OrdMap;
use kumo_log::{LogId, PublicKey, codec};
use serde::{Deserialize, Serialize};

use crate::{
    PROTOCOL_VERSION, Parameters, PeriodHistory, Periods, RangeWaiver, Role, Roles,
    parameters::VersionedField, retirement::Retirement, term::TermHistory,
};

/// The longest member name.
pub const MAX_NAME_BYTES: usize = 128;
/// The most confirmers in one epoch.
pub const MAX_CONFIRMERS: usize = 64;
/// The most changes in one membership entry.
pub const MAX_CHANGES: usize = 20_000;

/// A named key and its roles.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Unique among current members.
    pub name: String,
    /// The member's key.
    pub key: PublicKey,
    /// Empty once the member is removed.
    pub roles: Roles,
}

/// One item of a membership entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Adds a member, or replaces the roles of the member with that name and key.
    Put(Member),
    /// Removes the member with this name.
    Remove(String),
    /// Raises the version of the application's rules.
    SetRulesVersion(u32),
    /// Raises the version of the engine's rules. The confirmers do that by themselves, and no admin may.
    SetProtocolVersion(u32),
    /// Sets the number of confirmed entries in one period.
    SetPeriodLength(u64),
    /// A leader's random number in the first checkpoint of its term. No admin may make this change.
    StartTerm(u64),
    /// The confirmers that result from the checkpoint's other effects. No admin may make this change.
    StartEpoch(Vec<PublicKey>),
    /// Gives up destroyed entries of a log. It replaces an earlier waiver of that log.
    WaiveEntries(RangeWaiver),
    /// Sets the number of new logs after which the logs of the generation before the last are retired.
    SetGenerationLogCount(u64),
    /// See [`Checkpoint::restored_logs`](crate::Checkpoint::restored_logs). No admin may make this change.
    RestoreLogs(Vec<crate::LogState>),
    /// States that a reader was added only to catch up for its promotion, or was removed because that failed. The next
    /// change that names it ends this.
    MarkCandidate {
        /// The reader.
        key: PublicKey,
        /// The admin that requested the promotion. The reader is removed with that admin's role.
        sponsor: PublicKey,
    },
}

impl Change {
    /// The name of the member that this changes.
    pub fn member_name(&self) -> Option<&str> {
        match self {
            Self::Put(Member { name, .. }) | Self::Remove(name) => Some(name),
            _ => None,
        }
    }

    /// Whether a membership entry may have this change.
    pub fn is_permitted_for_admin(&self) -> bool {
        !matches!(
            self,
            Self::SetProtocolVersion(_)
                | Self::StartTerm(_)
                | Self::StartEpoch(_)
                | Self::RestoreLogs(_)
        )
    }
}

/// Why a list of changes is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    /// The name is empty or too long.
    #[error("name {0:?} must have 1 to {MAX_NAME_BYTES} bytes")]
    InvalidName(String),
    /// The key cannot verify signatures.
    #[error("public_key of member {0:?} is not a valid Ed25519 key")]
    InvalidKey(String),
    /// The member would have no role.
    #[error("roles of member {0:?} must not be empty")]
    NoRoles(String),
    /// Another key has the name.
    #[error("name {0:?} belongs to a member with another public_key; remove that member first")]
    NameTaken(String),
    /// The key is, or was, known under another name.
    #[error("public_key of {name:?} is already enrolled as {existing_name:?}")]
    KeyTaken {
        /// The requested name.
        name: String,
        /// The name that the key has.
        existing_name: String,
    },
    /// No current member has the name.
    #[error("no member is named {0:?}")]
    NotFound(String),
    /// A candidate must be a reader or a removed member, and its sponsor an admin.
    #[error("key {0} is no reader, or its sponsor is no admin")]
    InvalidCandidate(PublicKey),
    /// The database would have no member with this role.
    #[error("the last {0} cannot be removed")]
    LastOfRole(Role),
    /// The database would have too many confirmers.
    #[error("confirmer count {0} is above the limit of {MAX_CONFIRMERS}")]
    TooManyConfirmers(usize),
    /// The rules' version would not increase.
    #[error("rules_version {0} is not above the current one")]
    RulesVersion(u32),
    /// The admin's node could not apply entries under this version.
    #[error("rules_version {0} is above the version that this node's application implements")]
    UnsupportedRulesVersion(u32),
    /// The protocol version would not increase.
    #[error("protocol_version {0} is not above the current one")]
    ProtocolVersion(u32),
    /// This release does not implement the protocol version.
    #[error(
        "protocol_version {0} is above {PROTOCOL_VERSION}, which this program implements; upgrade it"
    )]
    UnsupportedProtocolVersion(u32),
    /// An admin requested a change that only the leader makes.
    #[error("only the hubs make this change, by themselves")]
    LeaderOnly,
    /// A period would have no entries.
    #[error("period_length must be at least 1")]
    PeriodLength,
    /// The ranges of a waiver are malformed.
    #[error(
        "kept_ranges must be 1 to {} non-empty ranges in ascending order",
        crate::MAX_KEPT_RANGES
    )]
    KeptRanges,
}

/// The history of every key's roles. Cloning is O(1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    records: OrdMap<PublicKey, Record>,
    current_names: OrdMap<String, PublicKey>,
    settings: Settings,
}

/// Each value of the database's settings, with the checkpoint count from which it applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SettingsRecord", into = "SettingsRecord")]
struct Settings {
    rules_versions: Vec<(u64, u32)>,
    /// [`Parameters::FIRST`] precedes these.
    parameters: Vec<(u64, Parameters)>,
    periods: PeriodHistory,
    terms: TermHistory,
    waivers: OrdMap<LogId, RangeWaiver>,
    retirement: Retirement,
    /// The sponsor of each [candidate](Change::MarkCandidate).
    sponsors: OrdMap<PublicKey, PublicKey>,
}

/// The encoding of [`Settings`], which under protocol version 1 is that of earlier releases.
type SettingsRecord = VersionedField<
    (u64, u32),
    (
        Vec<(u64, Parameters)>,
        Vec<(u64, u32)>,
        PeriodHistory,
        TermHistory,
        OrdMap<LogId, RangeWaiver>,
        Retirement,
        OrdMap<PublicKey, PublicKey>,
    ),
>;

impl From<Settings> for SettingsRecord {
    fn from(settings: Settings) -> Self {
        match settings.parameters.is_empty() && !settings.rules_versions.is_empty() {
            true => Self::First(settings.rules_versions),
            false => Self::Later((
                settings.parameters,
                settings.rules_versions,
                settings.periods,
                settings.terms,
                settings.waivers,
                settings.retirement,
                settings.sponsors,
            )),
        }
    }
}

impl From<SettingsRecord> for Settings {
    fn from(record: SettingsRecord) -> Self {
        match record {
            VersionedField::First(rules_versions) => Self {
                rules_versions,
                ..Self::default()
            },
            VersionedField::Later((
                parameters,
                rules_versions,
                periods,
                terms,
                waivers,
                retirement,
                sponsors,
            )) => Self {
                rules_versions,
                parameters,
                periods,
                terms,
                waivers,
                retirement,
                sponsors,
            },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    member: Member,
    /// Each set of roles, with the checkpoint count from which it applies.
    history: Vec<(u64, Roles)>,
}

/// The value of a history at `checkpoint_count`.
fn find_value_at<T: Copy>(history: &[(u64, T)], checkpoint_count: u64) -> Option<T> {
    let item = history
        .iter()
        .rfind(|(first_count, _)| *first_count <= checkpoint_count);
    item.map(|(_, value)| *value)
}

/// Like [`find_value_at`], with the default before the first value.
fn get_value_at<T: Copy + Default>(history: &[(u64, T)], checkpoint_count: u64) -> T {
    find_value_at(history, checkpoint_count).unwrap_or_default()
}

impl Membership {
    /// Whether a member or its roles differ from those at `checkpoint_count`.
    pub(crate) fn has_member_change_after(&self, checkpoint_count: u64) -> bool {
        let last_changes = self
            .records
            .values()
            .filter_map(|record| record.history.last());
        last_changes
            .into_iter()
            .any(|(count, _)| *count > checkpoint_count)
    }

    /// Replaces the members by those of `other`, and keeps the settings.
    pub(crate) fn copy_members(&mut self, other: &Self) {
        (self.records, self.current_names) = (other.records.clone(), other.current_names.clone());
    }

    /// The current or removed member with `key`. A key's name never changes.
    pub fn get_member(&self, key: &PublicKey) -> Option<&Member> {
        self.records.get(key).map(|record| &record.member)
    }

    /// The current member named `name`.
    pub fn find_member(&self, name: &str) -> Option<&Member> {
        self.get_member(self.current_names.get(name)?)
    }

    /// Whether `change` gives the confirmer role to a key that lacks it.
    pub(crate) fn is_promotion(&self, change: &Change) -> bool {
        matches!(change, Change::Put(member) if member.roles.contains(Role::Confirmer)
            && !self.get_roles(&member.key).contains(Role::Confirmer))
    }

    /// The number of current members.
    pub fn member_count(&self) -> usize {
        self.current_names.len()
    }

    /// The limit for decoding a member's message, or a bundle's record, on a node with this membership.
    pub fn get_memory_limit(&self) -> codec::MemoryLimit {
        let key_count = self.records.len();
        codec::MemoryLimit::Member { key_count }
    }

    /// The current members, by name.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.current_names
            .values()
            .filter_map(|key| self.get_member(key))
    }

    /// The current and removed members, by key.
    pub fn all_members(&self) -> impl Iterator<Item = &Member> {
        self.records.values().map(|record| &record.member)
    }

    /// The current roles of `key`.
    pub fn get_roles(&self, key: &PublicKey) -> Roles {
        self.get_member(key)
            .map(|member| member.roles)
            .unwrap_or_default()
    }

    /// The roles of `key` in a view that holds `checkpoint_count` checkpoints.
    pub fn get_roles_at(&self, key: &PublicKey, checkpoint_count: u64) -> Roles {
        let history = self
            .records
            .get(key)
            .map_or(&[][..], |record| &record.history);
        get_value_at(history, checkpoint_count)
    }

    /// The number of members with `role` in a view that holds `checkpoint_count` checkpoints.
    pub(crate) fn count_role_at(&self, role: Role, checkpoint_count: u64) -> usize {
        (self.records.values())
            .filter(|record| get_value_at(&record.history, checkpoint_count).contains(role))
            .count()
    }

    /// Whether `key` is removed, by a change that a view with `checkpoint_count` checkpoints lacks.
    pub fn is_removed_after(&self, key: &PublicKey, checkpoint_count: u64) -> bool {
        let last = self
            .records
            .get(key)
            .and_then(|record| record.history.last());
        last.is_some_and(|(first_count, roles)| roles.is_empty() && *first_count > checkpoint_count)
    }

    /// The names of the members with a change that a view with `checkpoint_count` checkpoints lacks.
    pub fn iter_names_changed_after(&self, checkpoint_count: u64) -> impl Iterator<Item = &str> {
        self.records.values().filter_map(move |record| {
            let (first_count, _) = record.history.last()?;
            (*first_count > checkpoint_count).then_some(record.member.name.as_str())
        })
    }

    /// Whether `key` has been a member without interruption since `checkpoint_count`.
    pub fn is_member_since(&self, key: &PublicKey, checkpoint_count: u64) -> bool {
        let mut history = self
            .records
            .get(key)
            .into_iter()
            .flat_map(|record| &record.history);
        !self.get_roles_at(key, checkpoint_count).is_empty()
            && history.all(|(count, roles)| *count <= checkpoint_count || !roles.is_empty())
    }

    /// The checkpoint count from which `key` has had `role` without interruption, in a view that holds
    /// `checkpoint_count` checkpoints. It is `None` if `key` lacks `role` in that view.
    pub fn find_role_start(
        &self,
        key: &PublicKey,
        role: Role,
        checkpoint_count: u64,
    ) -> Option<u64> {
        (self.records.get(key)?.history.iter().rev())
            .skip_while(|(first_count, _)| *first_count > checkpoint_count)
            .take_while(|(_, roles)| roles.contains(role))
            .last()
            .map(|(first_count, _)| *first_count)
    }

    /// The number of changes that have named `key`, including those that kept its roles.
    pub fn count_changes(&self, key: &PublicKey) -> usize {
        self.records
            .get(key)
            .map_or(0, |record| record.history.len())
    }

    /// The number of current and removed keys named `name`.
    pub fn count_keys_named(&self, name: &str) -> u64 {
        let members = self.all_members();
        members.filter(|member| member.name == name).count() as u64
    }

    /// Whether `key` has `role`, or had it at any checkpoint count.
    pub fn has_ever_had_role(&self, key: &PublicKey, role: Role) -> bool {
        self.has_role_before(key, role, u64::MAX)
    }

    /// Whether `key` has `role` for any entry that follows fewer than `checkpoint_count` checkpoints.
    pub fn has_role_before(&self, key: &PublicKey, role: Role, checkpoint_count: u64) -> bool {
        let mut history = (self.records.get(key).into_iter()).flat_map(|record| &record.history);
        history.any(|(first_count, roles)| *first_count < checkpoint_count && roles.contains(role))
    }

    /// Whether a current member named `name` has the writer role.
    pub fn can_write(&self, name: &str) -> bool {
        (self.find_member(name)).is_some_and(|member| member.roles.contains(Role::Writer))
    }

    /// The rules' version for entries that follow `checkpoint_count` checkpoints.
    pub fn get_rules_version_at(&self, checkpoint_count: u64) -> u32 {
        get_value_at(&self.settings.rules_versions, checkpoint_count)
    }

    /// The checkpoint count from which entries have at least `rules_version`, unless the genesis record has it already.
    pub fn find_raise_count(&self, rules_version: u32) -> Option<u64> {
        (self.settings.rules_versions.iter())
            .find(|(_, version)| *version >= rules_version)
            .map(|&(count, _)| count)
            .filter(|&count| count > 0)
    }

    /// The engine's settings for entries that follow `checkpoint_count` checkpoints.
    pub fn get_parameters_at(&self, checkpoint_count: u64) -> Parameters {
        find_value_at(&self.settings.parameters, checkpoint_count).unwrap_or(Parameters::FIRST)
    }

    /// The periods of the entries that follow `checkpoint_count` checkpoints. Each raise restarts them, unless it is
    /// from `last_restart_version` or later.
    pub(crate) fn get_periods_at(
        &self,
        checkpoint_count: u64,
        last_restart_version: u32,
    ) -> Periods {
        if !self.get_parameters_at(checkpoint_count).has_periods() {
            return Periods::default();
        }
        let mut rules_start = 0;
        for &(count, version) in &self.settings.rules_versions {
            if count > checkpoint_count {
                break;
            }
            rules_start = count;
            if version >= last_restart_version {
                break;
            }
        }
        // Requests have had one version since the first rules that continue the periods.
        let mut last_raise_count = 0;
        for &(count, version) in &self.settings.rules_versions {
            if count > checkpoint_count {
                break;
            }
            last_raise_count = count;
            if version > last_restart_version {
                break;
            }
        }
        (self
            .settings
            .periods
            .get_periods_at(rules_start, checkpoint_count))
        .with_last_raise(last_raise_count)
    }

    /// The starts of all periods.
    pub fn period_history(&self) -> &PeriodHistory {
        &self.settings.periods
    }

    /// Records whether `checkpoint`, which follows `previous_length` entries, ends a period or has a gap.
    pub(crate) fn update_periods(&mut self, checkpoint: &crate::Checkpoint, previous_length: u64) {
        let parameters = self.get_parameters_at(checkpoint.index);
        if parameters.has_periods() {
            let (positions, has_gap) = (
                previous_length..checkpoint.confirmed_length,
                checkpoint.has_gap(self),
            );
            (self.settings.periods).push_checkpoint(
                checkpoint.index,
                positions,
                parameters.period_length,
                has_gap,
            );
        }
    }

    /// The first checkpoint count whose protocol version is at least `version`.
    pub fn find_protocol_start(&self, version: u32) -> Option<u64> {
        let mut history = [(0, Parameters::FIRST)]
            .iter()
            .chain(&self.settings.parameters);
        let item = history.find(|(_, parameters)| parameters.protocol_version >= version);
        item.map(|(count, _)| *count)
    }

    /// The newest waiver of entries of `log`.
    pub fn get_waiver(&self, log: &LogId) -> Option<&RangeWaiver> {
        self.settings.waivers.get(log)
    }

    /// The newest waiver of each log that has one.
    pub fn iter_waivers(&self) -> impl Iterator<Item = &RangeWaiver> {
        self.settings.waivers.values()
    }

    /// Whether the last change of `key` has [marked it as a candidate](Change::MarkCandidate).
    pub fn is_candidate(&self, key: &PublicKey) -> bool {
        self.settings.sponsors.contains_key(key)
    }

    /// The candidates of `sponsor` that are still members.
    pub fn iter_candidates(&self, sponsor: PublicKey) -> impl Iterator<Item = &Member> {
        (self.settings.sponsors.iter())
            .filter(move |(_, other)| **other == sponsor)
            .filter_map(|(key, _)| self.get_member(key))
            .filter(|member| !member.roles.is_empty())
    }

    pub(crate) fn retirement(&self) -> &Retirement {
        &self.settings.retirement
    }

    pub(crate) fn retirement_mut(&mut self) -> &mut Retirement {
        &mut self.settings.retirement
    }

    pub(crate) fn terms(&self) -> &TermHistory {
        &self.settings.terms
    }

    pub(crate) fn terms_mut(&mut self) -> &mut TermHistory {
        &mut self.settings.terms
    }

    /// The present key of each name that `changes` remove.
    pub fn collect_removed_keys(&self, changes: &[Change]) -> BTreeSet<PublicKey> {
        let find_key = |change: &Change| match change {
            Change::Remove(name) => Some(self.find_member(name)?.key),
            _ => None,
        };
        changes.iter().filter_map(find_key).collect()
    }

    /// The keys that currently have `role`, in ascending order.
    pub fn get_keys_with_role(&self, role: Role) -> Vec<PublicKey> {
        let members = self
            .all_members()
            .filter(|member| member.roles.contains(role));
        members.map(|member| member.key).collect()
    }

    /// The checkpoint counts from which the set of confirmers differs, in ascending order.
    pub fn list_epoch_starts(&self) -> Vec<u64> {
        let mut counts = BTreeSet::new();
        for Record { history, .. } in self.records.values() {
            let is_confirmer = |count| get_value_at(history, count).contains(Role::Confirmer);
            let changes = history.iter().map(|(count, _)| *count);
            counts.extend(
                changes
                    .filter(|&count| count > 0 && is_confirmer(count - 1) != is_confirmer(count)),
            );
        }
        counts.into_iter().collect()
    }

    /// The indexes of the checkpoints that changed a member or a setting.
    pub fn list_change_indexes(&self) -> BTreeSet<u64> {
        let histories = self.records.values().flat_map(|record| &record.history);
        (histories.map(|(count, _)| count))
            .chain(self.settings.rules_versions.iter().map(|(count, _)| count))
            .chain(self.settings.parameters.iter().map(|(count, _)| count))
            .filter_map(|count| count.checked_sub(1))
            .collect()
    }

    /// Returns the membership after all of `changes`, which apply from `checkpoint_count` on.
    pub fn apply(&self, changes: &[Change], checkpoint_count: u64) -> Result<Self, ChangeError> {
        let mut next = self.clone();
        for change in changes {
            next.apply_change(change, checkpoint_count)?;
        }
        if next.get_keys_with_role(Role::Admin).is_empty() {
            return Err(ChangeError::LastOfRole(Role::Admin));
        }
        match next.get_keys_with_role(Role::Confirmer).len() {
            0 => Err(ChangeError::LastOfRole(Role::Confirmer)),
            1..=MAX_CONFIRMERS => Ok(next),
            count => Err(ChangeError::TooManyConfirmers(count)),
        }
    }

    fn apply_change(&mut self, change: &Change, checkpoint_count: u64) -> Result<(), ChangeError> {
        let member = match change {
            Change::Put(member) => {
                self.check_member(member)?;
                self.current_names.insert(member.name.clone(), member.key);
                member.clone()
            }
            Change::Remove(name) => {
                let key = self.current_names.remove(name);
                let key = key.ok_or_else(|| ChangeError::NotFound(name.clone()))?;
                Member {
                    name: name.clone(),
                    key,
                    roles: Roles::default(),
                }
            }
            Change::SetRulesVersion(version) => {
                let versions = &mut self.settings.rules_versions;
                if (versions.last()).is_some_and(|(_, current)| version <= current) {
                    return Err(ChangeError::RulesVersion(*version));
                }
                versions.push((checkpoint_count, *version));
                return Ok(());
            }
            Change::WaiveEntries(waiver) => {
                waiver.check_ranges()?;
                self.settings.waivers.insert(waiver.log, waiver.clone());
                return Ok(());
            }
            Change::SetGenerationLogCount(count) => {
                self.settings.retirement.generation_log_count = Some(*count);
                return Ok(());
            }
            Change::MarkCandidate { key, sponsor } => {
                let is_reader = (self.get_member(key))
                    .is_some_and(|member| member.roles.iter().all(|role| role == Role::Reader));
                if !is_reader || !self.get_roles(sponsor).contains(Role::Admin) {
                    return Err(ChangeError::InvalidCandidate(*key));
                }
                self.settings.sponsors.insert(*key, *sponsor);
                return Ok(());
            }
            Change::StartTerm(_) | Change::StartEpoch(_) | Change::RestoreLogs(_) => return Ok(()),
            Change::SetProtocolVersion(_) | Change::SetPeriodLength(_) => {
                return self.change_parameters(change, checkpoint_count);
            }
        };
        self.settings.sponsors.remove(&member.key);
        if !member.roles.contains(Role::Admin) {
            for mut candidate in Vec::from_iter(self.iter_candidates(member.key).cloned()) {
                self.current_names.remove(&candidate.name);
                candidate.roles = Roles::default();
                self.record_roles(candidate, checkpoint_count);
            }
        }
        self.record_roles(member, checkpoint_count);
        Ok(())
    }

    fn record_roles(&mut self, member: Member, checkpoint_count: u64) {
        let previous = self.records.remove(&member.key);
        let mut history = previous.map(|record| record.history).unwrap_or_default();
        history.push((checkpoint_count, member.roles));
        self.records.insert(member.key, Record { member, history });
    }

    fn change_parameters(
        &mut self,
        change: &Change,
        checkpoint_count: u64,
    ) -> Result<(), ChangeError> {
        let mut parameters = self.get_parameters_at(checkpoint_count);
        match *change {
            Change::SetProtocolVersion(version) if version > PROTOCOL_VERSION => {
                return Err(ChangeError::UnsupportedProtocolVersion(version));
            }
            Change::SetProtocolVersion(version) if version <= parameters.protocol_version => {
                return Err(ChangeError::ProtocolVersion(version));
            }
            Change::SetProtocolVersion(version) => parameters.protocol_version = version,
            Change::SetPeriodLength(length @ 1..) => parameters.period_length = length,
            _ => return Err(ChangeError::PeriodLength),
        }
        let history = &mut self.settings.parameters;
        history.pop_if(|(count, _)| *count == checkpoint_count);
        history.push((checkpoint_count, parameters));
        Ok(())
    }

    fn check_member(&self, member: &Member) -> Result<(), ChangeError> {
        let name = || member.name.clone();
        if !(1..=MAX_NAME_BYTES).contains(&member.name.len()) {
            return Err(ChangeError::InvalidName(name()));
        }
        if member.roles.is_empty() {
            return Err(ChangeError::NoRoles(name()));
        }
        if self
            .current_names
            .get(&member.name)
            .is_some_and(|key| *key != member.key)
        {
            return Err(ChangeError::NameTaken(name()));
        }
        match self.get_member(&member.key) {
            Some(existing) if existing.name != member.name => Err(ChangeError::KeyTaken {
                name: name(),
                existing_name: existing.name.clone(),
            }),
            None if !member.key.is_valid() => Err(ChangeError::InvalidKey(name())),
            _ => Ok(()),
        }
    }
}
