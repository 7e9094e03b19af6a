//! The interface between the engine and an application's rules.

use std::ops::ControlFlow;

use kumo_chain::{Membership, Periods, Role};
use kumo_log::{EntryFields, EntryId, PublicKey};

use crate::{Outcome, Preparation, Reason, ViewError, WriterView};

/// An application's keys start with a byte below this one. The others belong to the engine.
pub const FIRST_RESERVED_KEY_BYTE: u8 = 0xf0;

/// The longest value of a row.
pub const MAX_VALUE_BYTES: usize = 8 << 20;

/// The most bytes of values that one operation may write, in all its calls of [`Transaction::put`].
pub const MAX_WRITTEN_BYTES: usize = 32 << 20;

/// Deterministic rules that fold operations into ordered rows.
///
/// No method may use a clock, floating point, randomness or hash iteration order, and none may panic:
/// a stolen key can write any operation bytes.
pub trait Application: Send + Sync + 'static {
    /// The name that a database's genesis record pins.
    fn name(&self) -> &'static str;

    /// The newest version of the rules that this code implements. The engine stops applying at a
    /// checkpoint that pins a newer one.
    fn rules_version(&self) -> u32;

    /// The version with which a new database starts, unless its founder chooses one.
    fn default_rules_version(&self) -> u32 {
        self.rules_version()
    }

    /// Every reason that [`apply`](Self::apply) gives, other than [`Reason::MALFORMED`].
    fn reasons(&self) -> &'static [Reason];

    /// Declares the keys that follow from `operation` alone. The engine reads the declared keys of a
    /// whole batch at once, and the `n`th one is [`Slot::declared`]`(n)` in the transaction. `keys`
    /// may hold the keys of other operations, so this only pushes to it.
    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList);

    /// Executes `operation`. The engine discards the transaction's writes if it is rejected.
    ///
    /// The result and the writes must depend only on the arguments and on the values of the
    /// transaction's slots.
    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome;

    /// Whether a hub's [`ExecutionTrace`](crate::ExecutionTrace) needs [`apply_traced`](Self::apply_traced) for `operation`.
    fn needs_trace(&self, _operation: &[u8]) -> bool {
        false
    }

    /// Has the same result and writes as [`apply`](Self::apply). It also appends to `details` what the application's index of
    /// history needs to know of the rows.
    fn apply_traced(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        _details: &mut Vec<u8>,
    ) -> Outcome {
        self.apply(operation, context, transaction)
    }

    /// Runs after the view has rejected, for `reason`, an operation that its writer saw applied. Returns
    /// whether the entry is a [`Conflict`](crate::Conflict).
    ///
    /// The writes of [`apply`](Self::apply) have been discarded. Those to `transaction` are kept, and
    /// must be as deterministic.
    fn record_rejection(
        &self,
        _operation: &[u8],
        _reason: Reason,
        _context: &Context<'_>,
        _transaction: &mut dyn Transaction,
    ) -> bool {
        true
    }

    /// Like [`record_rejection`](Self::record_rejection), for an operation that its writer saw rejected too.
    /// That is never a conflict.
    fn record_expected_rejection(
        &self,
        _operation: &[u8],
        _reason: Reason,
        _context: &Context<'_>,
        _transaction: &mut dyn Transaction,
    ) {
    }

    /// Runs before [`prepare`](Self::prepare) if the write has a client's idempotency key, and may return other bytes
    /// that carry `request`. The engine rejects retries by itself, so only released rules that record requests need this.
    fn attach_request(
        &self,
        _operation: &[u8],
        _request: RequestPart,
        _writer: &Writer,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Under rules that no longer attach requests, does so if `rows` have a record of `request` from earlier rules.
    fn attach_earlier_request(
        &self,
        _operation: &[u8],
        _request: RequestPart,
        _writer: &Writer,
        _rows: &dyn Rows,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(None)
    }

    /// Returns the request that earlier rules attached to `operation`, if `rules_version` no longer attaches any. The engine
    /// then matches it with the attempts that were written under `rules_version`.
    fn read_earlier_request(&self, _operation: &[u8], _rules_version: u32) -> Option<RequestPart> {
        None
    }

    /// Runs before [`prepare`](Self::prepare), with the `rows` before the write. Returns other bytes for an
    /// operation that has several spellings. `is_member` says whether a member has exactly the given name.
    fn normalize_operation(
        &self,
        _operation: &[u8],
        _rows: &dyn Rows,
        _is_member: &dyn Fn(&str) -> bool,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(None)
    }

    /// Runs once on the writer's node, before the operation is signed. Returns other bytes for it if
    /// it must record something that the writer sees. Writes to `transaction` are discarded.
    fn prepare(
        &self,
        _operation: &[u8],
        _context: &Context<'_>,
        _transaction: &mut dyn Transaction,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Replaces [`prepare`](Self::prepare) in an application that needs the writer's whole `view`, or explains a refusal.
    fn prepare_entry(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        _view: WriterView<'_>,
    ) -> Result<Preparation, ViewError> {
        Ok(Preparation {
            operation: self.prepare(operation, context, transaction),
            refusal: None,
        })
    }

    /// Hashes fields of `operation` that [`normalize_operation`](Self::normalize_operation) and
    /// [`prepare`](Self::prepare) never change. A client's idempotency key then adds 4 bytes to the entry instead of 6.
    fn hash_client_fields(&self, _operation: &[u8]) -> Option<u64> {
        None
    }

    /// Selects how the engine recognizes retries under `rules_version`, which is part of those rules. Release 0.3.0
    /// implements version 1. Version 2 also finds another body under a client's key, for 4 more bytes per write.
    /// Version 3 also rejects every operation of a superseded write.
    fn get_request_version(&self, _rules_version: u32) -> u32 {
        1
    }

    /// Whether [`apply`](Self::apply) gets `operation` although it [may be a duplicate](Context::may_be_duplicate),
    /// because repeating it is harmless or is flagged. Otherwise it is rejected as [`Reason::RETRY_UNDECIDABLE`].
    fn tolerates_duplicate(&self, _operation: &[u8], _rules_version: u32) -> bool {
        false
    }

    /// Hashes `operation` so that its prepared form has the same hash. Returns `None` if `rules_version` attaches
    /// requests. Entries of releases before 0.3.0 otherwise have no request, so a wiped node compares a retry with
    /// those by this hash. Only that node asks, so this is no part of the rules.
    fn hash_untagged_operation(&self, operation: &[u8], _rules_version: u32) -> Option<u64> {
        (self.hash_client_fields(operation)).or_else(|| Some(xxhash_rust::xxh3::xxh3_64(operation)))
    }

    /// Returns the operations that the node of `writer` saves by itself, given its latest `rows` and its wall clock.
    /// Every writer's node asks about once a second while its view changes, so this is no part of the rules. None asks
    /// while it may lack its own writes. `writer_role_start` is [that of the precheck](WriterView::writer_role_start).
    fn plan_automatic_writes(
        &self,
        _rows: &dyn Rows,
        _membership: &Membership,
        _writer: &Writer,
        _writer_role_start: u64,
        _now_ms: i64,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Like [`plan_automatic_writes`](Self::plan_automatic_writes), for what only the node of `writer` knows: its `site`
    /// setting, and the last operation that its precheck has refused since the previous call, or no bytes.
    fn plan_requests(
        &self,
        _rows: &dyn Rows,
        _membership: &Membership,
        _writer: &Writer,
        _site: Option<&str>,
        _refused_operation: &[u8],
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Returns the automatic writes that must not wait for the next of those plans, and those that end the `shortages`
    /// of this node's waiting writes. A node with [restrictions](Self::list_restrictions) asks up to 20 times a second
    /// while its view changes, so the application skips what `cache` shows to be unchanged.
    fn plan_incremental_writes(
        &self,
        _input: &crate::PlanInput<'_>,
        _shortages: &[crate::Shortage],
        _cache: &mut crate::PlanCache,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Returns what the refused `operations` lack, if other members can supply all of it. The write then waits for that.
    fn list_shortages(
        &self,
        _input: &crate::PlanInput<'_>,
        _operations: &[Vec<u8>],
    ) -> Result<Vec<crate::Shortage>, ViewError> {
        Ok(Vec::new())
    }

    /// Returns the restrictions in `rows`, sorted by name, including those that have ended. The node stores
    /// them outside its directory before its automatic writes, and [shows them](WriterView::restrictions) to each precheck.
    fn list_restrictions(&self, _rows: &dyn Rows) -> Result<Vec<crate::Restriction>, ViewError> {
        Ok(Vec::new())
    }

    /// Returns what every node must know as soon as the confirmed `rows` have it, such as a recall. Bulletins bring each new
    /// or changed one to the nodes whose views lag. A confirmer asks several times a second, so there should be few.
    fn list_urgent_rows(&self, _rows: &dyn Rows) -> Result<Vec<crate::UrgentRow>, ViewError> {
        Ok(Vec::new())
    }

    /// Whether `operation` may create an [urgent row](Self::list_urgent_rows). A site with a budget uploads it at once.
    fn is_urgent_operation(&self, _operation: &[u8]) -> bool {
        false
    }

    /// Whether the `urgent_rows` refuse writes that a current view could accept. A budget then does not delay the view.
    fn needs_current_view(&self, _urgent_rows: &dyn Rows) -> bool {
        false
    }

    /// Returns why `writer` must not save the prepared `operation`, given the `urgent_rows` that its latest `rows` may
    /// lack. It is asked only after the view has accepted the write, so it can only refuse more.
    fn find_urgent_refusal(
        &self,
        _operation: &[u8],
        _writer: &Writer,
        _urgent_rows: &dyn Rows,
        _rows: &dyn Rows,
        _has_precheck: bool,
    ) -> Result<Option<crate::Refusal>, ViewError> {
        Ok(None)
    }

    /// The first bytes of the keys for which [`is_expired`](Self::is_expired) may be true.
    fn list_expiring_prefixes(&self, _rules_version: u32) -> &'static [u8] {
        &[]
    }

    /// Whether the engine deletes a row in `period`. It sweeps the rows over the first checkpoints of each period, so
    /// operations may still meet an expired one.
    fn is_expired(&self, _key: &[u8], _value: &[u8], _rules_version: u32, _period: i64) -> bool {
        false
    }

    /// Converts the rows after the checkpoint that raises the rules' version. `rows` does not show the writes, which
    /// may include those of [`Conflict`](crate::Conflict) rows. Only an error of `rows` may be returned.
    fn migrate_rows(
        &self,
        _raise: Raise,
        _rows: &dyn Rows,
        _write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        Ok(())
    }

    /// Returns why a write with a precheck refuses the prepared `operation`, although it applies. `read_row` sees
    /// its changes. Only its writer asks, so this is no part of the rules.
    fn find_refusal(
        &self,
        _operation: &[u8],
        _read_row: &RowReader<'_>,
    ) -> Result<Option<Reason>, ViewError> {
        Ok(None)
    }

    /// Whether the [`Refusal`](crate::Refusal) of the prepared `operation` also binds a write without a precheck. `outcome`
    /// is the one that `writer` sees, and `rows` are those before the write. `restrictions` are
    /// [those of the precheck](WriterView::restrictions). Only its writer asks, so this is no part of the rules.
    fn requires_precheck(
        &self,
        _operation: &[u8],
        _outcome: Outcome,
        _writer: &Writer,
        _rows: &dyn Rows,
        _restrictions: &[crate::Restriction],
    ) -> Result<bool, ViewError> {
        Ok(false)
    }

    /// Returns what an inviter saves before it enrols `member`, given the invitation's `operations` and its latest `rows`.
    /// The enrolment may fail, and the result may be merged days later, when another key has that name.
    /// With `is_repeated`, another inviter may have saved such a result for this key.
    fn prepare_enrolment(
        &self,
        operations: Vec<Vec<u8>>,
        _member: &kumo_chain::Member,
        _is_repeated: bool,
        _rows: &dyn Rows,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(operations)
    }

    /// Returns the names of the members to which `operation` gives or limits rights. The merge of a lost chain stops if
    /// one of them belongs to another key on the chosen chain.
    fn list_member_names(&self, _operation: &[u8]) -> Vec<String> {
        Vec::new()
    }

    /// Whether a merge may make `operation` use far more stored values than it did on its writer's node, which then
    /// refuses to save it. `outcome` is the one that `writer` sees, and `rows` are those before the write. Only its
    /// writer asks, so this is no part of the rules.
    fn may_exceed_row_limit(
        &self,
        _operation: &[u8],
        _outcome: Outcome,
        _writer: &Writer,
        _rows: &dyn Rows,
    ) -> Result<bool, ViewError> {
        Ok(false)
    }

    /// Returns the prepared `operation` with the writer's clock `evidence`, which must not change its effect. Only an
    /// application whose [`Reconciler`](crate::Reconciler) compares the times of entries needs this.
    fn attach_clock_evidence(&self, _operation: &[u8], _evidence: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns an operation without effect. A node saves it to carry the clock evidence that its earlier entries lack.
    fn build_clock_operation(&self, _rules_version: u32) -> Option<Vec<u8>> {
        None
    }

    /// Whether the saved `operation` is one of [`build_clock_operation`](Self::build_clock_operation).
    fn is_clock_operation(&self, _operation: &[u8]) -> bool {
        false
    }

    /// Returns the work that the leader does in the background under `rules_version`.
    fn create_reconciler(&self, _rules_version: u32) -> Option<Box<dyn crate::Reconciler>> {
        None
    }

    /// The application's searches of history, which each confirmer's node then answers for devices.
    fn get_history_service(&self) -> Option<&dyn crate::HistoryService> {
        None
    }

    /// Returns the earliest absolute time in the client's `operation`. If its user may have read that from a wrong wall
    /// clock, the entry gets the time of that clock instead of the corrected one.
    fn find_absolute_time_ms(&self, _operation: &[u8]) -> Option<i64> {
        None
    }

    /// Whether an `operation` with such a time also has a part that only its entry's timestamp dates.
    fn has_undated_part(&self, _operation: &[u8]) -> bool {
        false
    }

    /// Whether `operation` could reduce what was set aside for its writer. While such an operation is
    /// unconfirmed and rejected, a merge may still apply it, so no later one of its writer is guaranteed.
    fn may_use_escrow(&self, _operation: &[u8]) -> bool {
        false
    }

    /// Whether no merge can reject an unconfirmed operation, given the `confirmed` rows. It is asked
    /// only about operations that the latest view applied with [`Transaction::mark_escrowed`].
    fn is_guaranteed(
        &self,
        _operation: &[u8],
        _context: &Context<'_>,
        _confirmed: &dyn Rows,
    ) -> Result<bool, ViewError> {
        Ok(false)
    }

    /// The table that the 0.2.0 preview wrote under rules version 1 too. Only the ledger has one.
    fn get_legacy_table(&self) -> Option<crate::LegacyTable> {
        None
    }
}

/// Returns the value of a key.
pub type RowReader<'a> = dyn Fn(&[u8]) -> Result<Option<Vec<u8>>, ViewError> + 'a;

/// Sets the value of a key, or deletes its row.
pub type RowWriter<'a> = dyn FnMut(&[u8], Option<&[u8]>) + 'a;

/// A change of the rules' version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Raise {
    /// The version that wrote the rows.
    pub old_version: u32,
    /// The version of the next entries, which are in its period 0.
    pub new_version: u32,
    /// The last period of `old_version`.
    pub last_period: i64,
}

/// One operation of a write that has an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestPart {
    /// A hash of the writer's key, the idempotency key and the request's body.
    pub request_hash: [u8; 16],
    /// The operation's index in the write.
    pub index: u64,
}

/// What an operation may know about its entry.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The entry's id.
    pub id: EntryId,
    /// The entry's writer.
    pub writer: &'a Writer,
    /// The writer's wall clock, in milliseconds since 1970. It may be wrong.
    pub timestamp_ms: i64,
    /// The number of checkpoints in the writer's view.
    pub checkpoint_count: u64,
    /// Whether the entry may be a retry of a request that the view no longer remembers. See
    /// [`Application::tolerates_duplicate`].
    pub may_be_duplicate: bool,
}

impl<'a> Context<'a> {
    /// Describes an entry that was written in the current period, at time 0.
    pub fn new(id: EntryId, writer: &'a Writer) -> Self {
        Self {
            id,
            writer,
            timestamp_ms: 0,
            checkpoint_count: writer.periods.min_current_count(),
            may_be_duplicate: false,
        }
    }

    /// Describes the entry with `fields`.
    #[inline]
    pub fn from_entry(id: EntryId, writer: &'a Writer, fields: &EntryFields<'_>) -> Self {
        Self {
            id,
            writer,
            timestamp_ms: fields.timestamp_ms,
            checkpoint_count: fields.checkpoint_count,
            may_be_duplicate: false,
        }
    }

    /// [`MAX_WRITTEN_BYTES`], except under the first protocol version, whose outcomes are released.
    #[inline]
    pub(crate) fn max_written_bytes(&self) -> usize {
        match self.writer.periods.is_enabled() {
            true => MAX_WRITTEN_BYTES,
            false => usize::MAX,
        }
    }

    /// The period at the entry's position. Each rules version starts with period 0.
    #[inline]
    pub fn period(&self) -> i64 {
        self.writer.periods.current()
    }

    /// The period in which the entry was written, or -1 if that was under earlier rules. Its writer had seen every
    /// entry of the periods before it.
    #[inline]
    pub fn writer_period(&self) -> i64 {
        self.writer.periods.find_period(self.checkpoint_count)
    }

    /// Whether the entry was written under earlier rules or before the previous period, or its writer may have seen
    /// entries that a waiver, a fork or a merged chain has left out of the order.
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.writer.periods.is_outdated(self.checkpoint_count)
    }

    /// The version of the rules that is in force at the entry's position. An entry that was written
    /// before the version was raised can be ordered after that, so each version must accept the
    /// operations of the earlier ones.
    #[inline]
    pub fn rules_version(&self) -> u32 {
        self.writer.rules_version
    }
}

/// The member that wrote an entry, with what the membership says at the entry's position in the order.
/// The engine executes an unconfirmed entry again when any of it changes.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Writer {
    /// The member's key.
    pub key: PublicKey,
    /// The member's name.
    pub name: String,
    /// Whether the member is an admin.
    pub is_admin: bool,
    /// Whether the member is a confirmer.
    pub is_confirmer: bool,
    /// Whether the member has lost the writer role. The engine rejects its operations by itself.
    pub is_revoked: bool,
    /// The version of the rules that its entry is executed with.
    pub rules_version: u32,
    /// The periods up to its entry's position.
    pub periods: Periods,
}

impl Writer {
    /// Describes a member that has only the writer role, in period 0.
    pub fn new(key: PublicKey, name: impl Into<String>, rules_version: u32) -> Self {
        Self {
            key,
            name: name.into(),
            is_admin: false,
            is_confirmer: false,
            is_revoked: false,
            rules_version,
            periods: Periods::default(),
        }
    }

    /// Describes `key` for an entry that is ordered after exactly `checkpoint_count` checkpoints.
    pub fn from_chain(
        chain: &kumo_chain::ChainState,
        key: PublicKey,
        checkpoint_count: u64,
    ) -> Self {
        let membership = chain.membership();
        let roles = membership.get_roles_at(&key, checkpoint_count);
        let member = membership.get_member(&key);
        Self {
            key,
            name: member.map_or_else(String::new, |member| member.name.clone()),
            is_admin: roles.contains(Role::Admin),
            is_confirmer: roles.contains(Role::Confirmer),
            is_revoked: !roles.contains(Role::Writer),
            rules_version: membership.get_rules_version_at(checkpoint_count),
            periods: chain.get_periods_at(checkpoint_count),
        }
    }
}

/// A row that one operation accesses. It is valid in that operation's transaction only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub(crate) usize);

impl Slot {
    /// The slot of the `index`th key that [`Application::declare_keys`] declared.
    #[inline]
    pub const fn declared(index: usize) -> Self {
        Self(index)
    }

    /// The slot's index in its transaction, for an implementation of [`Transaction`].
    pub const fn index(self) -> usize {
        self.0
    }
}

/// The rows as one operation sees them.
///
/// A key has 1 to 4,096 bytes, and starts below [`FIRST_RESERVED_KEY_BYTE`] unless it is the key of a
/// [`Conflict`](crate::Conflict), which may be read and deleted. An operation that writes any other
/// key, or uses a slot that it does not have, is rejected as [`Reason::MALFORMED`].
pub trait Transaction {
    /// Returns the slot of a key that depends on the value of another row. Unless an operation of the
    /// same batch declared the key, this costs a point read.
    fn resolve_key(&mut self, key: &[u8]) -> Slot;

    /// The row's value, or `None` if there is no row.
    fn get(&mut self, slot: Slot) -> Option<&[u8]>;

    /// Sets the row's value, of at most [`MAX_VALUE_BYTES`]. Values of up to 7 bytes are the fastest.
    fn put(&mut self, slot: Slot, value: &[u8]);

    /// Deletes the row, if there is one.
    fn delete(&mut self, slot: Slot);

    /// In [`Application::prepare_entry`], returns keys with `prefix`, among which is each row that the write has created
    /// and [`WriterView::latest`] lacks. A key may have no row.
    fn list_written_keys(&mut self, _prefix: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Records that the operation draws only on what was set aside for its writer. Its receipt is then
    /// `guaranteed` once it is confirmed, or while [`Application::is_guaranteed`] says so.
    fn mark_escrowed(&mut self);

    /// In [`Application::apply`], whether the entry's writer saw it rejected. This is true while the writer
    /// evaluates a new entry, so use it only for entries that were written under an earlier rules version.
    fn is_rejected_by_writer(&self) -> bool {
        false
    }
}

/// The keys that operations declare.
#[derive(Clone, Debug, Default)]
pub struct KeyList {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl KeyList {
    /// Declares `key`.
    #[inline]
    pub fn push(&mut self, key: &[u8]) {
        self.push_with(|output| output.extend_from_slice(key));
    }

    /// Declares the key that `write` appends to the buffer.
    #[inline]
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.ends.push(self.bytes.len());
    }

    /// The number of keys.
    #[inline]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The keys, in the order of their declaration.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        let ends = self.ends.iter();
        ends.map(move |&end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }

    /// Removes all keys.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }
}

/// Receives each key and value of a scan, and says whether to continue.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Read access to the rows of one view.
pub trait Rows {
    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError>;

    /// Visits the rows with `start <= key < end` in ascending order. `None` is no upper bound.
    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError>;

    /// The value of `key` in the confirmed prefix of the view, if the source has one, or else its value.
    fn get_confirmed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.get(key)
    }

    /// The version of the rules whose format the rows have, if their source knows it.
    fn find_rules_version(&self) -> Option<u32> {
        None
    }
}

/// Whether an application may set a row with `key`.
#[inline]
pub(crate) fn is_application_key(key: &[u8]) -> bool {
    key.len() <= kumo_store::view_store::MAX_KEY_BYTES
        && key
            .first()
            .is_some_and(|&byte| byte < FIRST_RESERVED_KEY_BYTE)
}
