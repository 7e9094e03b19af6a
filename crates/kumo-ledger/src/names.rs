//! The one spelling of a name that people type, paste or scan.
//!
//! It is applied before an operation is signed, and never by the rules: it depends on the Unicode version.

use std::borrow::Cow;
use std::ops::ControlFlow;

pub use kumo_ledger_frozen::names::{NameError, clean_name};
use kumo_log::field::{Value, read_field, write_bytes, write_integer};
use kumo_schema::{Field, Kind};
use kumo_view::{Rows, ViewError};

use crate::operation::{Action, Policy, TaskChange, decode_operations};
use crate::rows::{StockRow, Table, TransitRow};
use crate::shipment_code::ShipmentCode;
use crate::{json, tag};

/// Returns the members that the operations of the entry `bytes` name. Malformed bytes name none.
pub(crate) fn list_member_names(bytes: &[u8]) -> Vec<String> {
    let operations = decode_operations(bytes).unwrap_or_default().into_iter();
    let names = operations.flat_map(|operation| match operation.action {
        Action::Reserve { holder, .. } => Vec::from_iter(holder),
        Action::ChangeTask(_, TaskChange::HandOff(member))
        | Action::SetPolicy(Policy::SetMemberSites { member, .. }) => vec![member],
        Action::SetPolicy(Policy::SetSite(_, row)) => Vec::from_iter(row.escrow_owner),
        Action::TransferEscrow { from, to, .. } => vec![from, to],
        Action::Escrow(action) => action.list_members(),
        _ => Vec::new(),
    });
    Vec::from_iter(names.map(|name| String::from_utf8_lossy(name).into_owned()))
}

/// Returns the text of a field that holds a name. A key is a program's identifier, and stays exact.
fn get_name<'a>((field_tag, value): (u8, Value<'a>)) -> Option<&'a str> {
    match (field_tag, value) {
        (
            tag::SITE..=tag::OPERATOR | tag::HOLD..=tag::WAYBILL | tag::ORDER,
            Value::Bytes(bytes),
        ) => str::from_utf8(bytes).ok(),
        _ => None,
    }
}

pub(crate) fn iter_fields(mut operation: &[u8]) -> impl Iterator<Item = (u8, Value<'_>)> {
    std::iter::from_fn(move || read_field(&mut operation).ok())
}

/// Returns the key of the key-value row that marks the import of the opening stock of a site, item and lot.
pub fn compute_import_marker(names: [&str; 3]) -> String {
    const HEX_DIGIT_COUNT: usize = 20;
    let hash = kumo_log::Hash::compute(
        "kumo stock import 2",
        &[names.map(clean_name).join("\0").as_bytes()],
    );
    format!(
        "{}{}",
        crate::IMPORT_MARKER_PREFIX,
        &hash.to_string()[..HEX_DIGIT_COUNT]
    )
}

/// Returns what all spellings of `lot` share: its letters and digits in lower case, without leading zeros.
pub fn fold_lot(lot: &str) -> String {
    let letters = lot.chars().filter(|letter| letter.is_alphanumeric());
    let folded = String::from_iter(
        (letters.skip_while(|&letter| letter == '0')).flat_map(char::to_lowercase),
    );
    match folded.is_empty() {
        true => clean_name(lot).into_owned(),
        false => folded,
    }
}

/// Whether `name` is a shipment code, or ends with a UUID.
pub fn names_one_trip(name: &[u8]) -> bool {
    crate::rows::is_unique_name(name) || ShipmentCode::parse(name).is_some()
}

/// Whether [`clean_name`] changes a name in the bytes of a parsed `operation`.
pub fn has_unclean_name(operation: &[u8]) -> bool {
    iter_fields(operation)
        .any(|field| get_name(field).is_some_and(|name| clean_field(field.0, name) != name))
}

/// Returns the spelling that a new entry gives the shipment `name`.
pub fn clean_shipment_name(name: &str) -> Cow<'_, str> {
    clean_field(tag::HANDOFF, name)
}

/// Like [`clean_name`], but also gives a shipment code the spelling in which it was generated.
fn clean_field(field_tag: u8, name: &str) -> Cow<'_, str> {
    let name = clean_name(name);
    match ShipmentCode::parse(name.as_bytes()) {
        Some(code) if field_tag == tag::HANDOFF => code.to_string().into(),
        _ => name,
    }
}

/// Returns a parsed `operation` with clean names. A name stays as it is if `rows` or a member has exactly that
/// spelling, so that what an earlier release stored can still be changed.
pub fn clean_operation(
    operation: &[u8],
    rows: &dyn Rows,
    is_member: &dyn Fn(&str) -> bool,
) -> Result<Vec<u8>, NameError> {
    if crate::has_earlier_rules(rows) {
        return kumo_ledger_frozen::names::clean_operation(operation, rows, is_member);
    }
    let (mut output, mut scope) = (Vec::with_capacity(operation.len()), Scope::default());
    for (field_tag, value) in iter_fields(operation) {
        if field_tag <= tag::LAST_TYPE {
            scope = Scope {
                type_tag: field_tag,
                ..Scope::default()
            };
        }
        if let (tag::TYPE, Value::Bytes(&[type_tag])) = (field_tag, value) {
            scope.type_tag = type_tag;
        }
        match (get_name((field_tag, value)), value) {
            (Some(name), _) => {
                let mut resolved = clean_field(field_tag, name);
                if resolved != name
                    && ((field_tag == tag::MEMBER && is_member(name))
                        || scope.is_stored(field_tag, name.as_bytes(), rows)?)
                {
                    resolved = name.into();
                }
                if resolved.is_empty() && field_tag != tag::LOT {
                    return Err(NameError::Blank(scope.find_field_name(field_tag)));
                }
                write_bytes(&mut output, field_tag, resolved.as_bytes());
                scope.add_name(field_tag, resolved);
            }
            (None, Value::Bytes(bytes)) => write_bytes(&mut output, field_tag, bytes),
            (None, Value::Integer(integer)) => write_integer(&mut output, field_tag, integer),
        }
    }
    Ok(output)
}

/// The earlier fields of one operation. Its sites precede each item, and that its lot.
#[derive(Default)]
struct Scope<'a> {
    type_tag: u8,
    sites: Vec<Cow<'a, str>>,
    item: Cow<'a, str>,
    shipment: Option<Cow<'a, str>>,
}

impl<'a> Scope<'a> {
    fn add_name(&mut self, field_tag: u8, name: Cow<'a, str>) {
        match field_tag {
            tag::SITE => self.sites.push(name),
            tag::ITEM => self.item = name,
            tag::HANDOFF => self.shipment = Some(name),
            _ => {}
        }
    }

    /// Returns the JSON name of the next field, which has `field_tag`.
    fn find_field_name(&self, field_tag: u8) -> &'static str {
        let fields = json::find_type(self.type_tag).map_or(&[][..], |found| found.fields);
        let find_name = |field: &Field| match field.kind {
            Kind::Objects { fields, .. } => fields
                .iter()
                .find(|field| field.tag == field_tag)
                .map(|field| field.name),
            Kind::List(element) => (element.tag == field_tag).then_some(field.name),
            _ => (field.tag == field_tag).then_some(field.name),
        };
        let earlier_count = match field_tag {
            tag::SITE => self.sites.len(),
            _ => usize::from(field_tag == tag::HANDOFF && self.shipment.is_some()),
        };
        fields
            .iter()
            .filter_map(find_name)
            .take(earlier_count + 1)
            .last()
            .unwrap_or_default()
    }

    fn is_stored(&self, field_tag: u8, name: &[u8], rows: &dyn Rows) -> Result<bool, ViewError> {
        let has_row = |table: Table| Ok(rows.get(&table.encode_key(&[name]))?.is_some());
        let names: &[&[u8]] = match field_tag {
            tag::TASK => return has_row(Table::Task),
            tag::HANDOFF => return has_row(Table::Transit),
            tag::RESERVATION => return has_row(Table::Reservation),
            tag::SITE | tag::ITEM => &[name, b""],
            tag::LOT => &[self.item.as_bytes(), name],
            _ => return Ok(false),
        };
        // Goods in transit may have no stock row.
        if let Some(shipment) = &self.shipment
            && let Some(value) = rows.get(&Table::Transit.encode_key(&[shipment.as_bytes()]))?
            && TransitRow::decode(&value)?
                .lines
                .iter()
                .any(|line| line.names().contains(&name))
        {
            return Ok(true);
        }
        let table = if self.type_tag == tag::LOSS_ACKNOWLEDGE {
            Table::Loss
        } else {
            Table::Stock
        };
        let is_whole_key = field_tag == tag::LOT;
        if field_tag == tag::SITE {
            return has_balance(rows, &table.encode_key(names), |_| true);
        }
        // A policy names no site, so any may have the spelling.
        let mut suffix = table.encode_key(names);
        suffix[0] = 0;
        let is_match = |key: &[u8]| {
            let after_site = &key[key.iter().position(|&byte| byte == 0).unwrap_or(0)..];
            if is_whole_key {
                after_site == suffix
            } else {
                after_site.starts_with(&suffix)
            }
        };
        if self.sites.is_empty() {
            return has_balance(rows, &[table as u8], is_match);
        }
        self.sites.iter().try_fold(false, |is_found, site| {
            Ok(is_found
                || has_balance(
                    rows,
                    &[table.encode_key(&[site.as_bytes()]), suffix.clone()].concat(),
                    is_match,
                )?)
        })
    }
}

/// Whether a stock or loss row that is in use has a key with `prefix` that `is_match` accepts.
fn has_balance(
    rows: &dyn Rows,
    prefix: &[u8],
    is_match: impl Fn(&[u8]) -> bool,
) -> Result<bool, ViewError> {
    let mut is_found = false;
    // No key contains the byte 0xff.
    rows.scan(
        prefix,
        Some(&[prefix, &[0xff]].concat()),
        &mut |key, value| {
            is_found |= is_match(key)
                && (key[0] == Table::Loss as u8
                    || StockRow::decode(value)
                        .is_ok_and(|row| row.is_listed() || row.reserved > 0));
            if is_found {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        },
    )?;
    Ok(is_found)
}
