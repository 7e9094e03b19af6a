//! The automatic operations that move shares, and with which a node states something about itself.

use kumo_ledger_frozen::formats::FieldReader;
use kumo_log::field::{write_bytes, write_integer};

use super::{Malformed, SiteList};
use crate::rows::{EscrowRow, StockKey};
use crate::{MAX_QUANTITY, tag};

/// An operation whose `type` starts with `escrow.`, other than a transfer. `docs/ledger.md` describes the fields.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum EscrowAction<'a> {
    Request {
        own_site: Option<&'a [u8]>,
        sites: SiteList<'a>,
        /// The [`granted_at`](EscrowRow::granted_at) of the escrow of `own_site`, if the writer offers to take that over.
        claimed_grant: Option<u64>,
    },
    Acknowledge {
        item: &'a [u8],
    },
    /// `site` may be [`EscrowRow::DEFAULT_SITE`].
    ReportLoss {
        site: &'a [u8],
        member: &'a [u8],
        checkpoint_count: u64,
    },
    Recount(StockKey<'a>, RecountCause),
    /// The owner reserves unreserved stock.
    Divide(StockKey<'a>, Vec<Share<'a>>),
    /// A holder passes parts of its own share.
    Grant(StockKey<'a>, Vec<Share<'a>>),
    Return(StockKey<'a>, Share<'a>),
    /// The quantity 0 withdraws the writer's demand.
    Demand(StockKey<'a>, u64),
    Offer {
        stock: StockKey<'a>,
        member: &'a [u8],
        /// The [stamp](crate::rows::DemandRow::stamp) of the demand of `member`.
        demand: u64,
        /// The value 0 withdraws the writer's offer.
        deadline_ms: u64,
    },
    Accept(StockKey<'a>, Vec<Share<'a>>),
}

/// A quantity of one member's share.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Share<'a> {
    pub holder: &'a [u8],
    pub quantity: u64,
}

/// The cause of a recount request that the rules record, so that no planner repeats it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecountCause {
    /// A member lost the writer role before it had acknowledged the item's protection.
    Removal,
    /// The writer may have spent a named reservation in lost writes.
    HolderLoss,
}

impl RecountCause {
    const fn get_name(self) -> &'static [u8] {
        match self {
            Self::Removal => b"removal",
            Self::HolderLoss => b"holder_loss",
        }
    }
}

fn read_share<'a, const CHECK_TEXT: bool>(
    reader: &mut FieldReader<'a, CHECK_TEXT>,
) -> Result<Share<'a>, Malformed> {
    Ok(Share {
        holder: reader.read_name(tag::MEMBER)?,
        quantity: reader.read_quantity()?,
    })
}

impl<'a> EscrowAction<'a> {
    /// Reads the fields of an operation of the type `type_tag`.
    pub(super) fn read_fields<const CHECK_TEXT: bool>(
        type_tag: u8,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<Self, Malformed> {
        Ok(match type_tag {
            tag::ESCROW_REQUEST => Self::Request {
                own_site: reader.read_optional_name(tag::SITE)?,
                sites: super::decode::read_sites(reader)?.ok_or(Malformed)?,
                claimed_grant: reader.read_optional_amount(tag::BALANCE)?,
            },
            tag::ESCROW_ACKNOWLEDGE => Self::Acknowledge {
                item: reader.read_name(tag::ITEM)?,
            },
            tag::ESCROW_LOSS => Self::ReportLoss {
                site: (reader.read_optional_name(tag::SITE)?).unwrap_or(EscrowRow::DEFAULT_SITE),
                member: reader.read_name(tag::MEMBER)?,
                checkpoint_count: reader.read_integer(tag::COUNTER, 0, MAX_QUANTITY)?,
            },
            tag::ESCROW_RECOUNT => {
                let (stock, name) = (reader.read_stock_key()?, reader.read_name(tag::REASON)?);
                let mut causes = [RecountCause::Removal, RecountCause::HolderLoss].into_iter();
                let cause = causes.find(|cause| cause.get_name() == name);
                Self::Recount(stock, cause.ok_or(Malformed)?)
            }
            tag::ESCROW_DIVIDE => {
                Self::Divide(reader.read_stock_key()?, reader.read_list(read_share)?)
            }
            tag::ESCROW_GRANT => {
                Self::Grant(reader.read_stock_key()?, reader.read_list(read_share)?)
            }
            tag::ESCROW_RETURN => Self::Return(reader.read_stock_key()?, read_share(reader)?),
            tag::ESCROW_DEMAND => Self::Demand(
                reader.read_stock_key()?,
                reader.read_integer(tag::QUANTITY, 0, MAX_QUANTITY)?,
            ),
            tag::ESCROW_OFFER => Self::Offer {
                stock: reader.read_stock_key()?,
                member: reader.read_name(tag::MEMBER)?,
                demand: reader.read_integer(tag::COUNTER, 0, MAX_QUANTITY)?,
                deadline_ms: reader.read_integer(tag::BALANCE, 0, MAX_QUANTITY)?,
            },
            tag::ESCROW_ACCEPT => {
                Self::Accept(reader.read_stock_key()?, reader.read_list(read_share)?)
            }
            _ => return Err(Malformed),
        })
    }

    /// Returns the bytes of the operation, before its node has recorded anything.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let output = &mut bytes;
        let write_start = |output: &mut Vec<u8>, type_tag, stock| {
            tag::write_type(output, type_tag, 0);
            write_stock_key(output, stock);
        };
        let write_share = |output: &mut Vec<u8>, share: &Share<'_>| {
            write_bytes(output, tag::MEMBER, share.holder);
            write_integer(output, tag::QUANTITY, share.quantity);
        };
        let write_shares = |output: &mut Vec<u8>, type_tag, stock, shares: &[Share<'_>]| {
            write_start(output, type_tag, stock);
            write_integer(output, tag::LIST_LENGTH, shares.len() as u64);
            shares.iter().for_each(|share| write_share(output, share));
        };
        match *self {
            Self::Request {
                own_site,
                sites,
                claimed_grant,
            } => {
                tag::write_type(output, tag::ESCROW_REQUEST, 0);
                own_site.inspect(|site| write_bytes(output, tag::SITE, site));
                write_integer(output, tag::SITE_COUNT, sites.iter().count() as u64);
                output.extend_from_slice(sites.0);
                claimed_grant.inspect(|&grant| write_integer(output, tag::BALANCE, grant));
            }
            Self::Acknowledge { item } => {
                tag::write_type(output, tag::ESCROW_ACKNOWLEDGE, 0);
                write_bytes(output, tag::ITEM, item);
            }
            Self::ReportLoss {
                site,
                member,
                checkpoint_count,
            } => {
                tag::write_type(output, tag::ESCROW_LOSS, 0);
                if site != EscrowRow::DEFAULT_SITE {
                    write_bytes(output, tag::SITE, site);
                }
                write_bytes(output, tag::MEMBER, member);
                write_integer(output, tag::COUNTER, checkpoint_count);
            }
            Self::Recount(stock, cause) => {
                write_start(output, tag::ESCROW_RECOUNT, stock);
                write_bytes(output, tag::REASON, cause.get_name());
            }
            Self::Divide(stock, ref shares) => {
                write_shares(output, tag::ESCROW_DIVIDE, stock, shares)
            }
            Self::Grant(stock, ref shares) => {
                write_shares(output, tag::ESCROW_GRANT, stock, shares)
            }
            Self::Return(stock, share) => {
                write_start(output, tag::ESCROW_RETURN, stock);
                write_share(output, &share);
            }
            Self::Demand(stock, quantity) => {
                write_start(output, tag::ESCROW_DEMAND, stock);
                write_integer(output, tag::QUANTITY, quantity);
            }
            Self::Offer {
                stock,
                member,
                demand,
                deadline_ms,
            } => {
                write_start(output, tag::ESCROW_OFFER, stock);
                write_bytes(output, tag::MEMBER, member);
                write_integer(output, tag::COUNTER, demand);
                write_integer(output, tag::BALANCE, deadline_ms);
            }
            Self::Accept(stock, ref shares) => {
                write_shares(output, tag::ESCROW_ACCEPT, stock, shares)
            }
        }
        bytes
    }

    /// Returns the members whose rights it changes, other than its writer.
    pub(crate) fn list_members(&self) -> Vec<&'a [u8]> {
        match self {
            Self::Divide(_, shares) | Self::Grant(_, shares) => {
                Vec::from_iter(shares.iter().map(|share| share.holder))
            }
            Self::ReportLoss { member, .. } => vec![member],
            _ => Vec::new(),
        }
    }
}

/// Appends the site, the item and the lot of `stock`.
pub(crate) fn write_stock_key(bytes: &mut Vec<u8>, stock: StockKey<'_>) {
    for (field_tag, name) in [tag::SITE, tag::ITEM, tag::LOT]
        .into_iter()
        .zip(stock.names())
    {
        write_bytes(bytes, field_tag, name);
    }
}
