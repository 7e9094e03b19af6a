//! A plain replay over a [`BTreeMap`], against which the engine's results are checked.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Included, Unbounded},
};

use kumo_log::{Entry, EntryId, Payload};

use crate::{
    AdditiveHash, Application, Conflict, Context, Digest, KeyList, Outcome, Reason, RowVisitor,
    Rows, Slot, Transaction, ViewError, Writer, application::is_application_key,
};

/// The rows that result from applying entries one by one.
#[derive(Clone)]
pub struct Replay<'a> {
    application: &'a dyn Application,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    length: u64,
    rejections: std::collections::BTreeMap<EntryId, Reason>,
    applied_ids: std::collections::BTreeSet<EntryId>,
    order_hash: AdditiveHash,
}

impl<'a> Replay<'a> {
    /// Starts with no entries and no rows.
    pub fn new(application: &'a dyn Application) -> Self {
        Self {
            application,
            rows: BTreeMap::new(),
            length: 0,
            rejections: Default::default(),
            applied_ids: Default::default(),
            order_hash: AdditiveHash::default(),
        }
    }

    /// Has the operation `id` rejected for `reason`, as a [`Revocation`](crate::Revocation) can.
    pub fn insert_rejection(&mut self, id: EntryId, reason: Reason) {
        self.rejections.insert(id, reason);
    }

    /// Has the operation `id` count as applied. It changes no row if the application rejects it.
    pub fn insert_applied_id(&mut self, id: EntryId) {
        self.applied_ids.insert(id);
    }

    /// Applies the next entry of the order, given as its canonical bytes. An entry that is not an
    /// operation counts as applied.
    pub fn apply_entry(
        &mut self,
        id: EntryId,
        writer: &Writer,
        bytes: &[u8],
    ) -> Result<Outcome, ViewError> {
        let payload = Entry::parse(bytes)?.payload;
        self.order_hash += AdditiveHash::from_entry(self.length, id, bytes);
        self.length += 1;
        Ok(match payload {
            Payload::Operation {
                bytes,
                writer_applied,
            } => self.apply_operation(&Context { id, writer }, bytes, writer_applied),
            _ => Outcome::Applied,
        })
    }

    /// Applies an operation to the rows alone, for a caller that does not have canonical entry bytes.
    pub fn apply_operation(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        writer_applied: bool,
    ) -> Outcome {
        let mut transaction = self.begin_transaction(operation);
        transaction.is_rejected_by_writer = !writer_applied;
        let outcome = if context.writer.is_revoked {
            Outcome::Rejected(Reason::WRITER_REVOKED)
        } else if let Some(reason) = self.rejections.get(&context.id) {
            Outcome::Rejected(*reason)
        } else {
            self.application.apply(operation, context, &mut transaction)
        };
        let outcome = match transaction.is_malformed {
            true => Outcome::Rejected(Reason::MALFORMED),
            false => outcome,
        };
        if !outcome.is_applied() && self.applied_ids.contains(&context.id) {
            return Outcome::Applied;
        }
        let mut conflict = None;
        if let Outcome::Rejected(reason) = outcome {
            transaction = self.begin_transaction(operation);
            if !writer_applied {
                (self.application).record_expected_rejection(
                    operation,
                    reason,
                    context,
                    &mut transaction,
                );
            } else if (self.application).record_rejection(
                operation,
                reason,
                context,
                &mut transaction,
            ) {
                conflict = Some(Conflict::new(context, operation, reason));
            }
        }
        if !transaction.is_malformed {
            for (key, value) in transaction.writes {
                match value {
                    Some(value) => self.rows.insert(key, value),
                    None => self.rows.remove(&key),
                };
            }
        }
        if let Some(conflict) = conflict {
            let mut value = Vec::new();
            conflict.write_value(&mut value);
            let key = Conflict::encode_key(context.id);
            self.rows.insert(key.to_vec(), value);
        }
        outcome
    }

    /// Returns the bytes that a writer with these rows would sign for `operation`.
    pub fn prepare_operation(&self, context: &Context<'_>, operation: &[u8]) -> Vec<u8> {
        let mut transaction = self.begin_transaction(operation);
        let prepared = self
            .application
            .prepare(operation, context, &mut transaction);
        prepared.unwrap_or_else(|| operation.to_vec())
    }

    /// Every row, conflicts included.
    pub fn rows(&self) -> &BTreeMap<Vec<u8>, Vec<u8>> {
        &self.rows
    }

    /// Hashes every row. The length and the order hash count [`apply_entry`](Self::apply_entry) only.
    pub fn compute_digest(&self) -> Digest {
        let terms = self.rows.iter();
        let terms = terms.map(|(key, value)| AdditiveHash::from_row(key, value));
        Digest {
            length: self.length,
            order_hash: self.order_hash,
            view_hash: terms.fold(AdditiveHash::default(), |sum, term| sum + term),
        }
    }

    fn begin_transaction(&self, operation: &[u8]) -> BufferedTransaction<'_> {
        let mut keys = KeyList::default();
        self.application.declare_keys(operation, &mut keys);
        BufferedTransaction {
            rows: &self.rows,
            keys: keys.iter().map(<[u8]>::to_vec).collect(),
            writes: BTreeMap::new(),
            is_malformed: false,
            is_rejected_by_writer: false,
        }
    }
}

impl Rows for Replay<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let end = end.map_or(Unbounded, |end| Excluded(end.max(start)));
        let mut rows = self.rows.range::<[u8], _>((Included(start), end));
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

struct BufferedTransaction<'a> {
    rows: &'a BTreeMap<Vec<u8>, Vec<u8>>,
    keys: Vec<Vec<u8>>,
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    is_malformed: bool,
    is_rejected_by_writer: bool,
}

impl Transaction for BufferedTransaction<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        self.keys.push(key.to_vec());
        Slot(self.keys.len() - 1)
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        self.is_malformed |= slot.0 >= self.keys.len();
        let key = self.keys.get(slot.0)?;
        match self.writes.get(key) {
            Some(value) => value.as_deref(),
            None => self.rows.get(key).map(Vec::as_slice),
        }
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        match self.keys.get(slot.0) {
            Some(key) if is_application_key(key) && value.len() <= crate::MAX_VALUE_BYTES => {
                self.writes.insert(key.clone(), Some(value.to_vec()));
            }
            _ => self.is_malformed = true,
        }
    }

    fn delete(&mut self, slot: Slot) {
        match self.keys.get(slot.0) {
            Some(key) if is_application_key(key) || Conflict::is_key(key) => {
                self.writes.insert(key.clone(), None);
            }
            _ => self.is_malformed = true,
        }
    }

    fn is_rejected_by_writer(&self) -> bool {
        self.is_rejected_by_writer
    }

    fn mark_escrowed(&mut self) {}
}
