//! The bytes of the planned operations. Rules without grants lack their types, and give a `note` that effect instead.

use kumo_log::field::{write_bytes, write_integer};

use super::Planner;
use super::requests::Request;
use crate::operation::{EscrowAction, RecountCause, Share, SiteList, write_stock_key};
use crate::rows::{EscrowRow, Reservation, StockKey, format_share_name};
use crate::{MAX_LIST_LENGTH, tag};

/// Makes an `item.set` an [`EscrowAction::Acknowledge`].
pub(crate) const ACKNOWLEDGEMENT_NOTE: &[u8] =
    b"automatic acknowledgement of the protection; it changes no item";
/// Makes a `member.set_sites` an [`EscrowAction::Request`].
pub(crate) const REQUEST_NOTE: &[u8] =
    b"automatic request for the shares of these sites; it sets no limit";
/// Makes a `stock.release` an [`EscrowAction::Return`].
pub(crate) const RELEASE_NOTE: &[u8] = b"automatic release of an unusable share";
/// Makes an `escrow.transfer` an [`EscrowAction::ReportLoss`], with the checkpoint count as `previous_grant`.
pub(crate) const LOSS_NOTE: &[u8] =
    b"automatic notice: a member was removed or restored, so earlier deliveries need a recount";
/// Gives an adjustment by 0 the [`RecountCause::Removal`].
pub(crate) const REMOVAL_NOTE: &[u8] =
    b"automatic recount request: a device was removed before it had received the protection";
/// Gives an adjustment by 0 the [`RecountCause::HolderLoss`].
pub(crate) const HOLDER_LOSS_NOTE: &[u8] =
    b"automatic recount request: the holder of a reservation was restored or reinstated";

impl Planner<'_> {
    pub(super) fn encode_request(&self, request: &Request) -> Vec<u8> {
        let mut sites = Vec::new();
        (request.sites.iter()).for_each(|site| write_bytes(&mut sites, tag::SITE, site));
        if self.has_grants {
            let action = EscrowAction::Request {
                own_site: request.own_site.as_deref(),
                sites: SiteList(&sites),
                claimed_grant: request.claimed_grant,
            };
            return action.encode();
        }
        let mut bytes = Vec::new();
        write_integer(&mut bytes, tag::MEMBER_SET_SITES, 0);
        write_bytes(&mut bytes, tag::MEMBER, self.writer.as_bytes());
        write_integer(&mut bytes, tag::SITE_COUNT, request.sites.len() as u64);
        bytes.extend(sites);
        write_bytes(&mut bytes, tag::NOTE, REQUEST_NOTE);
        bytes
    }

    pub(super) fn encode_acknowledgement(&self, item: &[u8]) -> Vec<u8> {
        if self.has_grants {
            return EscrowAction::Acknowledge { item }.encode();
        }
        let mut bytes = Vec::new();
        write_integer(&mut bytes, tag::ITEM_SET, 0);
        write_bytes(&mut bytes, tag::ITEM, item);
        write_bytes(&mut bytes, tag::NOTE, ACKNOWLEDGEMENT_NOTE);
        bytes
    }

    pub(super) fn encode_loss_notice(&self, site: &[u8], member: &str, count: u64) -> Vec<u8> {
        if self.has_grants {
            let action = EscrowAction::ReportLoss {
                site,
                member: member.as_bytes(),
                checkpoint_count: count,
            };
            return action.encode();
        }
        let mut bytes = encode_transfer(site, [member; 2], count);
        write_bytes(&mut bytes, tag::NOTE, LOSS_NOTE);
        bytes
    }

    pub(super) fn encode_recorded_recount(
        &self,
        stock: StockKey<'_>,
        cause: RecountCause,
    ) -> Vec<u8> {
        match cause {
            _ if self.has_grants => EscrowAction::Recount(stock, cause).encode(),
            RecountCause::Removal => encode_recount_request(stock, REMOVAL_NOTE),
            RecountCause::HolderLoss => encode_recount_request(stock, HOLDER_LOSS_NOTE),
        }
    }

    /// Returns the operation that makes `quantity` of `share` unreserved.
    pub(super) fn encode_release(&self, share: &Reservation<'_>, quantity: u64) -> Vec<u8> {
        let Reservation { holder, stock, .. } = *share;
        if self.has_grants {
            return EscrowAction::Return(stock, Share { holder, quantity }).encode();
        }
        let mut bytes = encode_share_operation(tag::STOCK_RELEASE, holder, stock);
        if quantity < share.quantity {
            write_integer(&mut bytes, tag::COUNTER, quantity);
        }
        write_bytes(&mut bytes, tag::NOTE, RELEASE_NOTE);
        bytes
    }

    /// Returns the operations that reserve `shares`. The first takes `protection_stamp`, which tells the precheck that this
    /// protection has no [`Obstacle`](super::Obstacle) at the site.
    pub(super) fn encode_division(
        &self,
        stock: StockKey<'_>,
        shares: Vec<Share<'_>>,
        protection_stamp: &mut Option<u64>,
    ) -> Vec<Vec<u8>> {
        let encode_reservation = |share: &Share<'_>| {
            let mut bytes = encode_share_operation(tag::STOCK_RESERVE, share.holder, stock);
            write_stock_key(&mut bytes, stock);
            write_integer(&mut bytes, tag::QUANTITY, share.quantity);
            write_bytes(&mut bytes, tag::MEMBER, share.holder);
            bytes
        };
        let encode_shares = |shares: &[_]| EscrowAction::Divide(stock, shares.to_vec()).encode();
        let mut operations = match self.has_grants {
            // Only a division ends a protection's wait, whose check is slow.
            true if shares.is_empty() => {
                Vec::from_iter(protection_stamp.map(|_| encode_shares(&[])))
            }
            true => Vec::from_iter(shares.chunks(MAX_LIST_LENGTH).map(encode_shares)),
            false => Vec::from_iter(shares.iter().map(encode_reservation)),
        };
        if let Some(bytes) = operations.first_mut()
            && let Some(stamp) = protection_stamp.take()
        {
            write_integer(bytes, tag::COUNTER, stamp);
        }
        operations
    }
}

/// Returns an adjustment by 0 that flags `stock`.
pub(super) fn encode_recount_request(stock: StockKey<'_>, note: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_integer(&mut bytes, tag::STOCK_ADJUST, 0);
    write_stock_key(&mut bytes, stock);
    write_integer(&mut bytes, tag::DELTA, 0);
    write_integer(&mut bytes, tag::REQUESTS_RECOUNT, 1);
    write_bytes(&mut bytes, tag::NOTE, note);
    bytes
}

pub(super) fn encode_transfer(site: &[u8], [from, to]: [&str; 2], granted_at: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_integer(&mut bytes, tag::ESCROW_TRANSFER, 0);
    if site != EscrowRow::DEFAULT_SITE {
        write_bytes(&mut bytes, tag::SITE, site);
    }
    write_bytes(&mut bytes, tag::MEMBER, from.as_bytes());
    write_bytes(&mut bytes, tag::MEMBER, to.as_bytes());
    write_integer(&mut bytes, tag::COUNTER, granted_at);
    bytes
}

fn encode_share_operation(type_tag: u8, holder: &[u8], stock: StockKey<'_>) -> Vec<u8> {
    let (mut bytes, name) = (Vec::new(), format_share_name(holder, stock));
    write_integer(&mut bytes, type_tag, 0);
    write_bytes(&mut bytes, tag::RESERVATION, name.as_bytes());
    bytes
}
