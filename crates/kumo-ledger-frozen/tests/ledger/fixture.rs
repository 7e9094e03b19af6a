//! A view that applies JSON operations in the order in which a test gives them.

use kumo_ledger_frozen::query::{self, PageRequest};
use kumo_ledger_frozen::{Ledger, parse_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Context, Writer};
use serde_json::{Value, json};

use crate::refusal_check::assert_only_flags_changed;

pub const ALL: PageRequest<'static> = PageRequest {
    after: None,
    limit: 10_000,
};
pub const APPLIED: &str = "applied";

/// An operation as its writer signed it.
#[derive(Clone)]
pub struct Signed {
    pub id: EntryId,
    pub writer: Writer,
    pub bytes: Vec<u8>,
}

impl Signed {
    pub fn context(&self) -> Context<'_> {
        Context::new(self.id, &self.writer)
    }
}

pub struct View {
    pub replay: Replay<'static>,
    pub rules_version: u32,
    entry_count: u64,
}

impl View {
    pub fn new() -> Self {
        Self {
            replay: Replay::new(&Ledger),
            rules_version: super::RULES_VERSION,
            entry_count: 0,
        }
    }

    /// Returns a view with `quantity` of rice at the site `north`.
    pub fn with_stock(quantity: u64) -> Self {
        let mut view = Self::new();
        assert_eq!(
            view.write("ana", build_stock("receive", json!({"quantity": quantity}))),
            APPLIED
        );
        view
    }

    /// Prepares an operation on the current rows without applying it, as an offline writer does.
    /// The writers `admin` and `revoked` have those roles.
    pub fn sign(&mut self, writer: &str, operation: impl ToString) -> Signed {
        self.entry_count += 1;
        let mut signed = Signed {
            id: EntryId {
                log: LogId([0xab; 16]),
                index: self.entry_count,
            },
            writer: Writer {
                is_admin: writer == "admin",
                is_revoked: writer == "revoked",
                ..Writer::new(PublicKey::default(), writer, self.rules_version)
            },
            bytes: parse_operation(operation.to_string().as_bytes()).unwrap(),
        };
        signed.bytes = self
            .replay
            .prepare_operation(&signed.context(), &signed.bytes);
        signed
    }

    /// Applies an operation that its writer saw applied. Returns [`APPLIED`] or the reason.
    pub fn merge(&mut self, signed: &Signed) -> &'static str {
        self.apply(signed, true)
    }

    /// Signs and applies an operation. A rejection is no conflict. It must change no row, except as
    /// [`assert_only_flags_changed`] permits from version 3 on, and is then discarded as a failed precheck is.
    pub fn write(&mut self, writer: &str, operation: impl ToString) -> &'static str {
        let signed = self.sign(writer, operation);
        let previous = self.replay.clone();
        let outcome = self.apply(&signed, false);
        if outcome != APPLIED && self.replay.rows() != previous.rows() {
            assert!(self.rules_version >= 3, "a rejection changed a row");
            assert_only_flags_changed(&previous, &self.replay, &signed.bytes, self.rules_version);
            self.replay = previous;
        }
        outcome
    }

    fn apply(&mut self, signed: &Signed, writer_applied: bool) -> &'static str {
        let mut signed = signed.clone();
        signed.writer.rules_version = self.rules_version;
        let outcome = self
            .replay
            .apply_operation(&signed.context(), &signed.bytes, writer_applied);
        outcome.reason().map_or(APPLIED, |reason| reason.name())
    }

    /// Returns the quantity and the reserved quantity of rice at `site`.
    pub fn get_balance(&self, site: &str) -> Option<(u64, u64)> {
        let page = query::list_stock(&self.replay, Some(site), Some("rice"), ALL).unwrap();
        page.items.first().map(|row| (row.quantity, row.reserved))
    }
}

pub fn merge_objects(mut object: Value, fields: Value) -> Value {
    object
        .as_object_mut()
        .unwrap()
        .extend(fields.as_object().unwrap().clone());
    object
}

/// Builds `stock.{verb}` of rice at the site `north`.
pub fn build_stock(verb: &str, fields: Value) -> Value {
    merge_objects(
        json!({"type": format!("stock.{verb}"), "site": "north", "item": "rice"}),
        fields,
    )
}

/// Builds a transfer of rice from `north` to `south`.
pub fn build_transfer(operation_type: &str, fields: Value) -> Value {
    merge_objects(
        json!({"type": operation_type, "from": "north", "to": "south", "item": "rice"}),
        fields,
    )
}

pub fn build_batch(operations: impl IntoIterator<Item = Value>) -> Value {
    json!({"type": "batch", "operations": operations.into_iter().collect::<Value>()})
}

/// Returns the value for the rules version that the test runs under.
pub fn select_by_version<T>(version_2: T, version_3: T) -> T {
    if super::RULES_VERSION == 2 {
        version_2
    } else {
        version_3
    }
}
