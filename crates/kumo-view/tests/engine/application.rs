//! A small application with guards, dynamic keys, long values and writer roles.

use kumo_log::{EntryId, LogId};
use kumo_view::{
    Application, Conflict, Context, KeyList, Outcome, Raise, Reason, RowWriter, Rows, Slot,
    Transaction, ViewError,
};

pub const INSUFFICIENT: Reason = Reason::new(0, "insufficient");
pub const NOT_FOUND: Reason = Reason::new(1, "not_found");
pub const NOT_ADMIN: Reason = Reason::new(2, "not_admin");
pub const OUTDATED: Reason = Reason::new(3, "outdated");
pub const POSSIBLE_RETRY: Reason = Reason::new(4, "possible_retry");

/// `[ADD, account, amount]`
pub const ADD: u8 = 0;
/// `[TAKE, account, amount]`
pub const TAKE: u8 = 1;
/// `[MOVE, from, amount, to]` credits first, so a rejection has a write to discard.
pub const MOVE: u8 = 2;
/// `[LINK, link, account, padding]` stores a long value that names an account.
pub const LINK: u8 = 3;
/// `[FOLLOW, link]` deletes the link and credits its account, whose key is not declared.
pub const FOLLOW: u8 = 4;
/// `[CLEAR, account]` needs the admin role.
pub const CLEAR: u8 = 5;
/// `[RESOLVE, log id, index]`
pub const RESOLVE: u8 = 6;
/// `[WRITE_RESERVED]` writes a key that belongs to the engine.
pub const WRITE_RESERVED: u8 = 7;
/// `[OBSERVE, account]`; `prepare` appends the balance, and `apply` requires it.
pub const OBSERVE: u8 = 8;
/// `[DRAW, account, amount]` is a `TAKE` from escrow.
pub const DRAW: u8 = 9;
/// `[GROW, row, row, count, padding..]` writes a row of 64 KiB or more `count` times, one byte longer each time.
pub const GROW: u8 = 10;
/// `[ERASE, row, row]` deletes such a row.
pub const ERASE: u8 = 11;
/// `[CHECK_ROWS, count]` requires the first `256 * count` of those rows.
pub const CHECK_ROWS: u8 = 12;
/// `[ERASE_ROWS, count]` requires and deletes them.
pub const ERASE_ROWS: u8 = 13;
/// Like [`ERASE_ROWS`], without declaring their keys.
pub const ERASE_UNDECLARED_ROWS: u8 = 14;
/// `[FILL_ROWS, count]` gives each of them a value of 64 KiB.
pub const FILL_ROWS: u8 = 15;
/// `[STAMP, row, row]` stores its context in a row that expires after the next period, unless it is outdated.
pub const STAMP: u8 = 16;
/// `[REQUIRE_FIRST]` is rejected if it may be a duplicate.
pub const REQUIRE_FIRST: u8 = 17;

pub struct Accounts;

pub fn encode_resolve(id: EntryId) -> Vec<u8> {
    [&[RESOLVE][..], &id.log.0, &id.index.to_le_bytes()].concat()
}

fn read_balance(transaction: &mut dyn Transaction, slot: Slot) -> u32 {
    let value = transaction.get(slot);
    value.map_or(0, |value| u32::from_le_bytes(value.try_into().unwrap()))
}

fn add_amount(transaction: &mut dyn Transaction, slot: Slot, amount: i32) -> Result<(), Reason> {
    let balance = read_balance(transaction, slot).checked_add_signed(amount);
    match balance.ok_or(INSUFFICIENT)? {
        0 => transaction.delete(slot),
        balance => transaction.put(slot, &balance.to_le_bytes()),
    }
    Ok(())
}

fn execute_operation(
    operation: &[u8],
    context: &Context<'_>,
    transaction: &mut dyn Transaction,
) -> Result<(), Reason> {
    let first = Slot::declared(0);
    match *operation {
        [ADD, _, amount] => add_amount(transaction, first, amount.into())?,
        [TAKE, _, amount] => add_amount(transaction, first, -i32::from(amount))?,
        [DRAW, _, amount] => {
            add_amount(transaction, first, -i32::from(amount))?;
            transaction.mark_escrowed();
        }
        [MOVE, _, amount, _] => {
            add_amount(transaction, Slot::declared(1), amount.into())?;
            add_amount(transaction, first, -i32::from(amount))?;
        }
        [LINK, _, account, padding] => {
            let value = [
                &vec![account; usize::from(padding) + 1],
                context.writer.name.as_bytes(),
            ];
            transaction.put(first, &value.concat());
        }
        [FOLLOW, _] => {
            let account = transaction.get(first).ok_or(NOT_FOUND)?[0];
            transaction.delete(first);
            let slot = transaction.resolve_key(&[b'a', account]);
            add_amount(transaction, slot, 1)?;
        }
        [CLEAR, _] if context.writer.is_admin => transaction.delete(first),
        [CLEAR, _] => return Err(NOT_ADMIN),
        [RESOLVE, ..] => {
            transaction.get(first).ok_or(NOT_FOUND)?;
            transaction.delete(first);
        }
        [GROW, _, _, count, ..] => {
            for _ in 0..count {
                let length = transaction.get(first).map_or(64 << 10, <[u8]>::len);
                transaction.put(first, &vec![length as u8; length + 1]);
                let slot = transaction.resolve_key(b"last-length");
                transaction.put(slot, &(length as u128).to_le_bytes());
            }
        }
        [CHECK_ROWS, count] => {
            for index in 0..256 * usize::from(count) {
                transaction.get(Slot::declared(index)).ok_or(NOT_FOUND)?;
            }
        }
        [ERASE_ROWS | ERASE_UNDECLARED_ROWS, count] => {
            for [high, low] in (0..256 * u16::from(count)).map(u16::to_be_bytes) {
                let slot = transaction.resolve_key(&[b'g', high, low]);
                transaction.get(slot).ok_or(NOT_FOUND)?;
                transaction.delete(slot);
            }
        }
        [FILL_ROWS, count] => {
            for index in 0..256 * usize::from(count) {
                transaction.put(Slot::declared(index), &vec![0; 64 << 10]);
            }
        }
        [STAMP, _, _] if context.is_outdated() => return Err(OUTDATED),
        [STAMP, _, _] => {
            let write_count = transaction
                .get(first)
                .map_or(0, |value| i64::from(value[3]));
            let fields = [
                context.period(),
                context.writer_period(),
                context.timestamp_ms,
                write_count + 1,
            ];
            transaction.put(first, &fields.map(|field| field as u8));
        }
        [REQUIRE_FIRST] if context.may_be_duplicate => return Err(POSSIBLE_RETRY),
        [REQUIRE_FIRST] => {}
        [ERASE, _, _] => transaction.delete(first),
        [WRITE_RESERVED] => transaction.put(first, b"value"),
        [OBSERVE, _, observed] if read_balance(transaction, first) as u8 == observed => {}
        [OBSERVE, _, _] => return Err(NOT_FOUND),
        _ => return Err(Reason::MALFORMED),
    }
    Ok(())
}

impl Application for Accounts {
    fn name(&self) -> &'static str {
        "accounts"
    }

    fn rules_version(&self) -> u32 {
        3
    }

    fn get_request_version(&self, rules_version: u32) -> u32 {
        rules_version
    }

    fn reasons(&self) -> &'static [Reason] {
        &[INSUFFICIENT, NOT_FOUND, NOT_ADMIN, OUTDATED, POSSIBLE_RETRY]
    }

    fn tolerates_duplicate(&self, operation: &[u8], _: u32) -> bool {
        operation == [REQUIRE_FIRST]
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        match *operation {
            [ADD | TAKE | CLEAR | OBSERVE | DRAW, account, ..] => keys.push(&[b'a', account]),
            [MOVE, from, _, to] => {
                keys.push(&[b'a', from]);
                keys.push(&[b'a', to]);
            }
            [LINK | FOLLOW, link, ..] => {
                keys.push(&[&b"link-with-a-long-name-"[..], &[link]].concat())
            }
            [RESOLVE, ref id @ ..] if id.len() == 24 => keys.push(&Conflict::encode_key(EntryId {
                log: LogId(id[..16].try_into().unwrap()),
                index: u64::from_le_bytes(id[16..].try_into().unwrap()),
            })),
            [STAMP, high, low] => keys.push(&[b't', high, low]),
            [GROW | ERASE, high, low, ..] => keys.push(&[b'g', high, low]),
            [CHECK_ROWS | ERASE_ROWS | FILL_ROWS, count] => {
                for [high, low] in (0..256 * u16::from(count)).map(u16::to_be_bytes) {
                    keys.push(&[b'g', high, low]);
                }
            }
            [WRITE_RESERVED] => keys.push(&[0xff]),
            _ => {}
        }
    }

    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        execute_operation(operation, context, transaction).into()
    }

    fn needs_trace(&self, operation: &[u8]) -> bool {
        operation.first() == Some(&TAKE)
    }

    /// The details are the balance before the operation.
    fn apply_traced(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        details: &mut Vec<u8>,
    ) -> Outcome {
        details.extend(read_balance(transaction, Slot::declared(0)).to_le_bytes());
        self.apply(operation, context, transaction)
    }

    fn prepare(
        &self,
        operation: &[u8],
        _: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Option<Vec<u8>> {
        let [OBSERVE, account] = *operation else {
            return None;
        };
        let balance = read_balance(transaction, Slot::declared(0));
        transaction.delete(Slot::declared(0));
        Some(vec![OBSERVE, account, balance as u8])
    }

    fn list_expiring_prefixes(&self, _: u32) -> &'static [u8] {
        b"t"
    }

    fn is_expired(&self, _: &[u8], value: &[u8], _: u32, period: i64) -> bool {
        i64::from(value[0]) + 1 < period
    }

    /// Doubles every balance.
    fn migrate_rows(
        &self,
        _: Raise,
        rows: &dyn Rows,
        write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        rows.scan(b"a", Some(b"b"), &mut |key, value| {
            let balance = u32::from_le_bytes(value.try_into().unwrap());
            write_row(key, Some(&(2 * balance).to_le_bytes()));
            std::ops::ControlFlow::Continue(())
        })
    }

    fn may_use_escrow(&self, operation: &[u8]) -> bool {
        operation.first() == Some(&DRAW)
    }

    fn is_guaranteed(
        &self,
        operation: &[u8],
        _: &Context<'_>,
        confirmed: &dyn Rows,
    ) -> Result<bool, ViewError> {
        Ok(confirmed.get(&[b'a', operation[1]])?.is_some())
    }
}
