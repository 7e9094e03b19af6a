//! The ledger's JSON and operation bytes.

use kumo_ledger::query::{self, PageRequest};
use kumo_ledger::{Ledger, format_operation, parse_operation, parse_recorded_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Application, Context, Outcome, Reason, Writer};

use crate::split_steps;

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
                let context = Context {
                    id,
                    writer: &writer,
                };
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

/// Applies any bytes, as a stolen key could sign them.
pub fn check_ledger_operations(input: &[u8]) {
    let mut replay = Replay::new(&Ledger);
    for (index, (opcode, bytes)) in (0..).zip(split_steps(input)) {
        let (writer, id) = create_writer(opcode, index);
        let context = Context {
            id,
            writer: &writer,
        };
        replay.prepare_operation(&context, bytes);
        Ledger.may_use_escrow(bytes);
        Ledger.is_guaranteed(bytes, &context, &replay).unwrap();
        let outcome = replay.apply_operation(&context, bytes, true);
        let is_malformed = format_operation(bytes)
            .get()
            .starts_with(r#"{"type":"malformed""#);
        assert!(!(is_malformed && outcome.is_applied()));
    }
    check_rows(&replay);
}

fn create_writer(selector: u8, index: u64) -> (Writer, EntryId) {
    let writer = Writer {
        key: PublicKey::default(),
        name: (selector % 3).to_string(),
        is_admin: selector % 3 == 2,
        is_revoked: false,
        rules_version: Ledger.rules_version(),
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
    query::list_conflict_groups(replay, Ledger.rules_version(), None, None, ALL).unwrap();
    query::list_early_receipts(replay, ALL).unwrap();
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
