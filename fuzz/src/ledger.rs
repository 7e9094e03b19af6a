//! The ledger's JSON and operation bytes.

use kumo_chain::Periods;
use kumo_ledger::query::{self, PageRequest};
use kumo_ledger::{Ledger, format_operation, parse_operation, parse_recorded_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Application, Context, Outcome, Raise, Reason, RequestPart, Writer};

use crate::{encode_step, split_steps};

const ALL: PageRequest<'static> = PageRequest {
    after: None,
    limit: 10_000,
};

/// Each line that parses must be well-formed for the rules, and come back from history unchanged.
pub fn check_ledger_json(input: &[u8]) {
    let mut replay = Replay::new(&Ledger);
    for (index, line) in (0..).zip(input.split(|byte| *byte == b'\n')) {
        match parse_operation(line) {
            Err(error) => assert!(error.to_string().len() < 2000),
            Ok(bytes) => {
                let (writer, id) = create_writer(0, index);
                let context = Context::new(id, &writer);
                let bytes = replay.prepare_operation(&context, &bytes);
                let outcome = replay.apply_operation(&context, &bytes, true);
                assert_ne!(outcome, Outcome::Rejected(Reason::MALFORMED));
                assert_eq!(
                    parse_recorded_operation(format_operation(&bytes).get().as_bytes()),
                    Ok(bytes)
                );
            }
        }
    }
    check_rows(&replay);
}

/// The bits of a step's opcode in [`check_ledger_operations`]. The lowest two select the writer.
pub(crate) mod step {
    /// The writer's node records its fields, from the rows at the last step without [`OFFLINE`].
    pub const PREPARED: u8 = 1 << 2;
    pub const OFFLINE: u8 = 1 << 3;
    pub const REVOKED: u8 = 1 << 4;
    /// Its writer saw it rejected.
    pub const UNCHECKED: u8 = 1 << 5;
    /// It has the idempotency key that all such steps share.
    pub const KEYED: u8 = 1 << 6;
    /// It is written under a rules version from 1 to 4, and ordered under that until the first step without this bit.
    pub const LEGACY: u8 = 1 << 7;
    /// In the first step, these bits also select the rules version of the [`LEGACY`] steps.
    pub const VERSION_MASK: u8 = PREPARED | OFFLINE;
}

/// Applies any bytes, as a stolen key could sign them, among concurrent and legacy entries. After the raise, a step
/// without bytes starts a period.
pub fn check_ledger_operations(input: &[u8]) {
    let mut replay = Replay::new(&Ledger);
    let mut offline_replay = replay.clone();
    // After the raise, the rows of a writer that has not received it.
    let mut unmigrated_replay = None;
    let (mut period, mut offline_period) = (0, 0);
    let first_opcode = input.first().copied().unwrap_or_default();
    let legacy_version = 1 + u32::from((first_opcode & step::VERSION_MASK) / step::PREPARED);
    for (index, (opcode, bytes)) in (0..).zip(split_steps(input)) {
        let has_bit = |bit: u8| opcode & bit != 0;
        let (mut writer, id) = create_writer(opcode & 3, index);
        if has_bit(step::LEGACY) {
            writer.rules_version = legacy_version;
        } else if unmigrated_replay.is_none() {
            unmigrated_replay = Some(offline_replay.clone());
            let raise = Raise {
                old_version: legacy_version,
                new_version: writer.rules_version,
                last_period: 0,
            };
            replay.migrate_rows(raise);
            offline_replay.migrate_rows(raise);
        }
        if bytes.is_empty() && !has_bit(step::LEGACY) {
            period += 1;
            writer.periods = Periods::from_starts(0..=period);
            replay.collect_garbage(&writer);
            continue;
        }
        if !has_bit(step::OFFLINE) {
            (offline_replay, offline_period) = (replay.clone(), period);
        }
        // Each period has one checkpoint.
        let checkpoint_count = if has_bit(step::LEGACY) {
            0
        } else {
            offline_period
        };
        writer.periods = Periods::from_starts(0..=checkpoint_count);
        let request = RequestPart {
            request_hash: [1; 16],
            index: 0,
        };
        let keyed = Ledger
            .attach_request(bytes, request, &writer)
            .filter(|_| has_bit(step::KEYED));
        let bytes = keyed.as_deref().unwrap_or(bytes);
        let writer_replay = match &unmigrated_replay {
            Some(rows) if has_bit(step::LEGACY) => rows,
            _ => &offline_replay,
        };
        let prepared =
            writer_replay.prepare_operation(&create_context(id, &writer, checkpoint_count), bytes);
        let bytes = if has_bit(step::PREPARED) {
            &prepared
        } else {
            bytes
        };
        writer.is_revoked = has_bit(step::REVOKED);
        if unmigrated_replay.is_some() {
            writer.rules_version = Ledger.default_rules_version();
        }
        writer.periods = Periods::from_starts(0..=period);
        let context = create_context(id, &writer, checkpoint_count);
        Ledger.may_use_escrow(bytes);
        Ledger.is_guaranteed(bytes, &context, &replay).unwrap();
        let outcome = replay.apply_operation(&context, bytes, !has_bit(step::UNCHECKED));
        let is_malformed = format_operation(bytes)
            .get()
            .starts_with(r#"{"type":"malformed""#);
        assert!(!(is_malformed && outcome.is_applied()));
    }
    check_rows(&replay);
}

/// Returns inputs in which `operations` are applied, and then become conflicts that are corrected and resolved.
pub(crate) fn generate_ledger_steps(operations: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut inputs = Vec::new();
    for verb in ["correct", "resolve"] {
        let decisions = (operations.len()..2 * operations.len()).map(|index| {
            let id = create_writer(0, index as u64).1;
            parse_operation(format!(r#"{{"type":"conflict.{verb}","id":"{id}"}}"#).as_bytes())
                .unwrap()
        });
        let steps = [0, step::REVOKED]
            .into_iter()
            .flat_map(|opcode| operations.iter().map(move |bytes| (opcode, bytes.clone())));
        let steps = Vec::from_iter(steps.chain(decisions.map(|bytes| (0, bytes))));
        for bits in [
            0,
            step::PREPARED,
            step::LEGACY,
            step::LEGACY | step::PREPARED,
            step::LEGACY | step::OFFLINE,
            step::LEGACY | step::VERSION_MASK,
        ] {
            inputs.push(Vec::from_iter(steps.iter().enumerate().flat_map(
                |(index, (opcode, bytes))| {
                    let bits = if index == 0 {
                        bits
                    } else if index < 2 * operations.len() {
                        bits & !step::OFFLINE
                    } else {
                        step::PREPARED
                    };
                    encode_step(opcode | bits, bytes)
                },
            )));
        }
        // This input contains the recorded fields, so that mutations forge them.
        let mut replay = Replay::new(&Ledger);
        inputs.push(Vec::from_iter((0..).zip(&steps).flat_map(
            |(index, (opcode, bytes))| {
                let (mut writer, id) = create_writer(0, index);
                writer.is_revoked = *opcode == step::REVOKED;
                let context = Context::new(id, &writer);
                let bytes = replay.prepare_operation(&context, bytes);
                replay.apply_operation(&context, &bytes, true);
                encode_step(*opcode, &bytes)
            },
        )));
    }
    inputs
}

/// Returns inputs in which an admin or a confirmer writes `operations` twice, with up to three period starts in between.
pub(crate) fn generate_period_steps(operations: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let encode_steps = |opcode| {
        Vec::from_iter(
            operations
                .iter()
                .flat_map(|bytes| encode_step(opcode, bytes)),
        )
    };
    let mut inputs = Vec::new();
    for period_count in 0..4 {
        for bits in [
            2,
            3,
            2 | step::OFFLINE,
            1 | step::OFFLINE | step::KEYED,
            1 | step::LEGACY,
        ] {
            let starts = encode_step(0, &[]).repeat(period_count);
            inputs.push(
                [
                    encode_steps(2 | step::PREPARED),
                    starts,
                    encode_steps(bits | step::PREPARED),
                ]
                .concat(),
            );
        }
    }
    inputs
}

/// Entries are one minute apart.
fn create_context(id: EntryId, writer: &Writer, checkpoint_count: u64) -> Context<'_> {
    Context {
        timestamp_ms: 60_000 * id.index as i64,
        checkpoint_count,
        ..Context::new(id, writer)
    }
}

fn create_writer(selector: u8, index: u64) -> (Writer, EntryId) {
    let writer = Writer {
        is_admin: selector % 3 == 2,
        is_confirmer: selector == 3,
        ..Writer::new(
            PublicKey::default(),
            (selector % 3).to_string(),
            Ledger.default_rules_version(),
        )
    };
    (
        writer,
        EntryId {
            log: LogId::default(),
            index,
        },
    )
}

/// Every list is readable, and each stock row's `reserved` is the part of its reservations on hand.
fn check_rows(replay: &Replay<'_>) {
    query::list_tasks(replay, None, None, ALL).unwrap();
    query::list_handoffs(replay, ALL).unwrap();
    query::list_losses(replay, None, Some("rice"), ALL).unwrap();
    query::list_values(replay, "", ALL).unwrap();
    query::list_conflicts(replay, None, Some("north"), ALL).unwrap();
    if kumo_ledger::has_earlier_rules(replay) {
        use kumo_ledger_frozen::query::{EndedOffers, list_conflict_groups};
        let version = kumo_ledger_frozen::Ledger.rules_version();
        let offers = EndedOffers::new(replay, version).unwrap();
        list_conflict_groups(replay, version, &offers, None, None, ALL).unwrap();
    }
    query::list_early_receipts(replay, ALL).unwrap();
    query::list_shipments(replay, None, ALL).unwrap();
    query::list_items(replay, None, ALL).unwrap();
    query::list_lots(replay, None, None, ALL).unwrap();
    query::list_holds(replay, None, ALL).unwrap();
    query::list_site_rights(replay, &Default::default(), ALL).unwrap();
    let mut reservations = query::list_reservations(replay, ALL).unwrap().items;
    for row in query::list_stock(replay, None, None, ALL).unwrap().items {
        let key = (&row.site, &row.item, &row.lot);
        let of_row =
            reservations.extract_if(.., |other| (&other.site, &other.item, &other.lot) == key);
        let reserved: u64 = of_row.map(|reservation| reservation.quantity).sum();
        assert_eq!(reserved.min(row.quantity), row.reserved);
        assert!(row.quantity > 0 || row.needs_recount);
    }
    assert!(reservations.iter().all(|row| row.shortfall == row.quantity));
}
