//! The goods that an operation moves, whatever its type.

use crate::observed::Observed;
use crate::operation::Operation;
use crate::rows::StockKey;

/// A movement of goods out of one stock row, into one, or both.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct GoodsMovement<'a> {
    pub debited: Option<StockKey<'a>>,
    pub credited: Option<StockKey<'a>>,
    pub quantity: u64,
}

impl<'a> GoodsMovement<'a> {
    /// Returns `None` if `operation` moves no goods, or does not say which.
    pub fn from_operation(operation: &Operation<'a>, observed: &Observed<'a>) -> Option<Self> {
        let (debited, credited, quantity) = match *operation {
            Operation::Receive(stock, quantity) => (None, Some(stock), quantity),
            Operation::Issue(issue) => (Some(issue.stock), None, issue.quantity),
            Operation::Adjust(stock, delta @ 0..) => (None, Some(stock), delta.unsigned_abs()),
            Operation::Adjust(stock, delta) => (Some(stock), None, delta.unsigned_abs()),
            Operation::Move(transfer) => (
                Some(transfer.source.stock),
                Some(transfer.destination()),
                transfer.source.quantity,
            ),
            Operation::OfferHandoff(_, transfer) => {
                (Some(transfer.source.stock), None, transfer.source.quantity)
            }
            Operation::AcceptHandoff(_, acceptance) => match acceptance.route {
                Some(route) => (None, Some(route.destination()), acceptance.quantity?),
                None => {
                    let handoff = observed.handoff?;
                    let quantity = acceptance.quantity.unwrap_or(handoff.quantity);
                    (None, Some(handoff.destination), quantity)
                }
            },
            Operation::CancelHandoff(_) => {
                let handoff = observed.handoff?;
                let source = handoff.destination.with_site(handoff.from?);
                (None, Some(source), handoff.quantity)
            }
            _ => return None,
        };
        Some(Self {
            debited,
            credited,
            quantity,
        })
    }
}
