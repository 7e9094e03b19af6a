//! Orders. They move no goods, and no state of an order rejects a dispatch in a merge.

use kumo_log::codec;

use super::{Executor, Mode, quote_name};
use crate::operation::{Movement, OrderChange, OrderStep};
use crate::reason::{ALREADY_EXISTS, EXCESS_QUANTITY, NOT_FOUND};
use crate::rows::{OrderRow, Table, decode_record};
use crate::{MAX_LIST_LENGTH, MAX_QUANTITY};

/// Dispatches add no further items to an order with this many lines.
const MAX_LINE_COUNT: usize = 2 * MAX_LIST_LENGTH;

fn describe_order([site, name]: [&[u8]; 2]) -> String {
    format!("the order {} of {}", quote_name(name), quote_name(site))
}

impl Executor<'_> {
    /// Returns the slot and a copy of the row of the order with `names`. An expired row reads as missing.
    fn copy_order(&mut self, names: [&[u8]; 2]) -> Option<(kumo_view::Slot, Vec<u8>)> {
        let slot = self.measure_row(|this| this.resolve_row(Table::Order, &names))?;
        let period = self.period;
        let value = (self.transaction.get(slot)).filter(|value| {
            decode_record(value).is_ok_and(|row: OrderRow<'_>| !row.is_expired(period))
        });
        Some((slot, value.unwrap_or_default().to_vec()))
    }

    fn write_order(&mut self, slot: kumo_view::Slot, row: OrderRow<'_>) {
        let row = OrderRow {
            period: self.period,
            ..row
        };
        self.transaction.put(slot, &codec::encode(&row));
    }

    #[cold]
    pub(super) fn change_order(&mut self, change: &OrderChange<'_>) {
        let names = [change.site, change.name];
        let Some((slot, value)) = self.copy_order(names) else {
            return;
        };
        let mut row: OrderRow<'_> = decode_record(&value).unwrap_or_default();
        match (change.step, row.supplier) {
            (OrderStep::Create { supplier }, old_supplier) => {
                self.check_site(change.site);
                if old_supplier.is_some() {
                    self.reject(ALREADY_EXISTS, || {
                        format!("{} exists", describe_order(names))
                    });
                }
                for &(item, quantity) in &change.lines {
                    let line = row.insert_line(item);
                    line.ordered = (line.ordered + quantity).min(MAX_QUANTITY);
                    line.approved = line.ordered;
                }
                row.created_at = self
                    .describe_recording(None, &Default::default())
                    .recorded_at;
                (row.supplier, row.is_closed) = (Some(supplier), false);
            }
            (OrderStep::Approve, Some(supplier)) => {
                self.check_site(supplier);
                for &(item, quantity) in &change.lines {
                    let ordered = row
                        .find_index(item)
                        .map_or(0, |index| row.lines[index].ordered);
                    if quantity > ordered {
                        self.reject(EXCESS_QUANTITY, || {
                            format!(
                                "{} has only {ordered} of {}",
                                describe_order(names),
                                quote_name(item)
                            )
                        });
                    } else if ordered > 0 {
                        row.insert_line(item).approved = quantity;
                    }
                }
                row.is_approved = true;
            }
            (OrderStep::Close, supplier) if !value.is_empty() => {
                if !supplier.is_some_and(|supplier| self.is_site_allowed(supplier)) {
                    self.check_site(change.site);
                }
                row.is_closed = true;
            }
            _ => self.reject(NOT_FOUND, || {
                format!("this view lacks {}", describe_order(names))
            }),
        }
        self.write_order(slot, row);
    }

    /// Adds `sign` times the lines of `movement` to the order that it names, if it is a dispatch with one.
    #[inline]
    pub(super) fn post_to_order(&mut self, movement: &Movement<'_>, sign: i64) {
        if let Some((name, shipment)) = movement.options.order.zip(movement.shipment())
            && sign != 0
        {
            self.add_dispatched_lines([shipment.to, name], movement, sign);
        }
    }

    #[cold]
    fn add_dispatched_lines(&mut self, names: [&[u8]; 2], dispatch: &Movement<'_>, sign: i64) {
        let Some((slot, value)) = self.copy_order(names) else {
            return;
        };
        let mut row: OrderRow<'_> = decode_record(&value).unwrap_or_default();
        for line in dispatch.lines.iter() {
            if row.find_index(line.item).is_ok() || row.lines.len() < MAX_LINE_COUNT {
                let dispatched = &mut row.insert_line(line.item).dispatched;
                *dispatched = dispatched.saturating_add_signed(sign * line.quantity as i64);
            }
        }
        self.write_order(slot, row);
    }

    /// The precheck refuses a new `dispatch` for a closed order.
    pub(super) fn check_order(&mut self, dispatch: &Movement<'_>) {
        if self.mode == Mode::Precheck
            && let Some((name, shipment)) = dispatch.options.order.zip(dispatch.shipment())
            && let Some((_, value)) = self.copy_order([shipment.to, name])
            && decode_record(&value).is_ok_and(|row: OrderRow<'_>| row.is_closed)
        {
            self.reject(NOT_FOUND, || {
                format!(
                    "{} is closed; omit `order` to send the goods anyway",
                    describe_order([shipment.to, name])
                )
            });
        }
    }
}
