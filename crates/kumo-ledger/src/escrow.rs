//! Divides protected stock into shares. The escrow owner's node reserves them, and each holder's node returns its own.
//!
//! This is no part of the rules. A share or an escrow is taken only from a member that has lost the writer role. The entry
//! that does so may stay unsent for days, so a member that regains the role returns its shares and renews its escrows.
//! So does one that has lost data. Either may have spent goods in writes that nobody has, so their rows need a recount.

mod balance;
mod demands;
mod division;
mod encoding;
mod grants;
mod holders;
mod policies;
mod protected_sites;
mod protection;
mod requests;
mod transfers;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::ControlFlow;
use std::rc::Rc;

use kumo_chain::{Membership, Periods};
use kumo_view::{PlanCache, PlanInput, Restriction, Rows, Shortage, ViewError, Writer};

use self::division::Division;
pub(crate) use self::encoding::{
    ACKNOWLEDGEMENT_NOTE, HOLDER_LOSS_NOTE, LOSS_NOTE, RELEASE_NOTE, REMOVAL_NOTE, REQUEST_NOTE,
};
use self::holders::WriterIndex;
use self::policies::Policies;
pub(crate) use self::protected_sites::observe_sites;
use self::protection::MemberHistories;
pub(crate) use self::protection::{Obstacle, ReplacedLimits, find_obstacle};
use crate::operation::{RecountCause, Share, SiteList};
use crate::rows::{
    LotRow, Reservation, SHARE_PREFIX, StockKey, StockRow, Table, decode_key, decode_record,
    format_share_name,
};
use crate::{Addition, SECONDS_PER_DAY};

/// If more unlimited devices than this could use a site, only those that request its shares get any.
const MAX_UNLIMITED_HOLDER_COUNT: usize = 64;
/// The next call plans the transfers, reservations and releases beyond this number.
const MAX_OPERATION_COUNT: usize = 1000;

/// An incremental plan ends with the site that exceeds this number of operations. Its cache lacks the remaining sites.
const MAX_INCREMENTAL_OPERATION_COUNT: usize = 5000;

/// Calls `plan` with a planner for `input`.
fn run_planner<T>(
    input: &PlanInput<'_>,
    plan: impl FnOnce(&Planner<'_>) -> Result<T, ViewError>,
) -> Result<T, ViewError> {
    let policies = Policies::load(input.rows, input.membership)?;
    plan(&Planner {
        role_start: input.writer_role_start,
        now_ms: u64::try_from(input.now_ms).unwrap_or(0),
        ..Planner::new(input.rows, input.membership, &policies, input.writer)
    })
}

/// Returns the transfers, reservations and releases that the node should save.
pub(crate) fn plan_shares(input: &PlanInput<'_>) -> Result<Vec<Vec<u8>>, ViewError> {
    run_planner(input, |planner| {
        let mut operations = planner.plan_transfers(input.writer.is_admin)?;
        if !operations.is_empty() {
            return Ok(operations);
        }
        operations = planner.plan_acknowledgements()?;
        operations.extend(planner.plan_reservation_recounts()?);
        operations.extend(planner.plan_releases(input.writer.is_admin)?);
        for site in planner.list_owned_sites()? {
            if operations.len() < MAX_OPERATION_COUNT {
                operations.extend(planner.plan_refills(&site)?);
            }
        }
        operations.truncate(MAX_OPERATION_COUNT);
        Ok(operations)
    })
}

/// See [`Application::plan_requests`](kumo_view::Application::plan_requests).
pub(crate) fn plan_request(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    site: Option<&str>,
    refused_entry: &[u8],
) -> Result<Option<Vec<u8>>, ViewError> {
    let policies = Policies::load(rows, membership)?;
    Planner::new(rows, membership, &policies, writer).plan_request(site, refused_entry)
}

/// Like [`plan_shares`], for the sites that have changed and that the node owns or works at. It reads no reservation of
/// another site. It also states and answers demands.
pub(crate) fn plan_changed_sites(
    input: &PlanInput<'_>,
    shortages: &[Shortage],
    cache: &mut PlanCache,
) -> Result<Vec<Vec<u8>>, ViewError> {
    run_planner(input, |planner| {
        let request = planner.plan_request(input.site, &[])?;
        let (mut operations, policies) = (Vec::from_iter(request), planner.policies);
        let transfers = planner.plan_transfers(input.writer.is_admin)?;
        let demand_steps = planner.plan_demands(shortages)?;
        if !transfers.is_empty() || !demand_steps.is_empty() {
            operations.extend(demand_steps.into_iter().chain(transfers));
            return Ok(operations);
        }
        operations.extend(planner.plan_acknowledgements()?);
        let owned_sites = planner.list_owned_sites()?;
        let limit = (policies.member_sites.get(planner.writer)).map(|sites| SiteList(sites));
        let sites = (owned_sites.iter().map(Vec::as_slice))
            .chain(limit.unwrap_or_default().iter())
            .chain(policies.find_own_site(planner.writer));
        for site in BTreeSet::from_iter(sites) {
            let is_owner = owned_sites.contains(site);
            if operations.len() > MAX_INCREMENTAL_OPERATION_COUNT {
                break;
            } else if !planner.can_draw(planner.writer, site)
                || is_owner && !planner.has_confirmed_escrow(site)?
            {
                continue;
            }
            let hash = planner.hash_site(site)?;
            if cache.get(site) == Some(&hash) {
                continue;
            }
            let old_length = operations.len();
            operations.extend(planner.plan_site_releases(site)?);
            if is_owner {
                operations.extend(planner.plan_refills(site)?);
            }
            // The hash omits the acknowledgements and the demands that a site waits for.
            if !planner.is_waiting.take() && operations.len() == old_length {
                cache.insert(site.to_vec(), hash);
            }
        }
        Ok(operations)
    })
}

/// See [`Application::list_shortages`](kumo_view::Application::list_shortages).
pub(crate) fn list_shortages(
    input: &PlanInput<'_>,
    entries: &[Vec<u8>],
) -> Result<Vec<Shortage>, ViewError> {
    run_planner(input, |planner| planner.list_shortages(entries))
}

/// Returns each item that is or was protected, with its [version](crate::rows::ProtectionRow::version).
pub(crate) fn list_restrictions(rows: &dyn Rows) -> Result<Vec<Restriction>, ViewError> {
    let policies = Policies::load(rows, &Membership::default())?;
    let items = (policies.protected_items.iter()).chain(policies.protections.keys());
    let restrictions = BTreeSet::from_iter(items)
        .into_iter()
        .map(|item| Restriction {
            name: String::from_utf8_lossy(item).into(),
            version: policies.protections.get(item).map_or(0, |row| row.version),
        });
    Ok(restrictions.collect())
}

/// Returns the sites that have stock rows. It reads one row of each.
pub(crate) fn list_stock_sites(rows: &dyn Rows) -> Result<BTreeSet<Vec<u8>>, ViewError> {
    let (mut sites, mut start) = (BTreeSet::new(), vec![Table::Stock as u8]);
    loop {
        let mut names = None;
        rows.scan(&start, Some(&[Table::Stock as u8 + 1]), &mut |key, _| {
            names = Some(decode_key(key));
            ControlFlow::Break(())
        })?;
        let Some([site, _, _]) = names.transpose()? else {
            return Ok(sites);
        };
        start = Table::Stock.encode_key(&[site.as_bytes(), b""]);
        start.push(0xff);
        sites.insert(site.into());
    }
}

fn has_stock_rows(rows: &dyn Rows, site: &[u8]) -> Result<bool, ViewError> {
    let (start, mut has_row) = (Table::Stock.encode_key(&[site, b""]), false);
    rows.scan(
        &start,
        Some(&[&start[..], &[0xff]].concat()),
        &mut |_, _| {
            has_row = true;
            ControlFlow::Break(())
        },
    )?;
    Ok(has_row)
}

struct Planner<'a> {
    rows: &'a dyn Rows,
    membership: &'a Membership,
    policies: &'a Policies,
    writer: &'a str,
    periods: &'a Periods,
    /// The result of [`Self::list_conflicted_rows`].
    conflicted_rows: OnceCell<BTreeSet<[Vec<u8>; 3]>>,
    writer_index: OnceCell<WriterIndex<'a>>,
    /// By item.
    member_histories: RefCell<BTreeMap<Vec<u8>, Rc<MemberHistories<'a>>>>,
    /// Set when a plan skips an item for an [`Obstacle`], or a row for a demand.
    is_waiting: Cell<bool>,
    /// The grants to `writer` before this checkpoint count are obsolete.
    role_start: u64,
    now_ms: u64,
    rules_version: u32,
    has_rules_6: bool,
    has_grants: bool,
}

impl<'a> Planner<'a> {
    fn new(
        rows: &'a dyn Rows,
        membership: &'a Membership,
        policies: &'a Policies,
        writer: &'a Writer,
    ) -> Self {
        Self {
            rows,
            membership,
            policies,
            writer: &writer.name,
            periods: &writer.periods,
            conflicted_rows: OnceCell::new(),
            writer_index: OnceCell::new(),
            member_histories: RefCell::default(),
            is_waiting: Cell::new(false),
            role_start: 0,
            now_ms: 0,
            rules_version: writer.rules_version,
            has_rules_6: writer.rules_version >= crate::RULES_VERSION_6,
            has_grants: Addition::Grants.is_in(writer.rules_version),
        }
    }

    /// Returns the sites that this node owns and may use.
    fn list_owned_sites(&self) -> Result<BTreeSet<Vec<u8>>, ViewError> {
        let policies = self.policies;
        let mut sites = match policies.default_owner == self.writer {
            true => list_stock_sites(self.rows)?,
            false => BTreeSet::new(),
        };
        sites.extend(policies.owners.keys().cloned());
        sites.retain(|site| {
            policies.get_owner(site) == self.writer && policies.is_site_allowed(self.writer, site)
        });
        Ok(sites)
    }

    /// Hashes the protected rows of `site`, its owner and its holders.
    fn hash_site(&self, site: &[u8]) -> Result<u64, ViewError> {
        let (mut hasher, policies) = (xxhash_rust::xxh3::Xxh3Default::new(), self.policies);
        let holders = self.list_holders(site);
        let owner_part = self.select_owner_part(site, &holders);
        (policies.get_owner(site), owner_part, holders).hash(&mut hasher);
        for item in &policies.protected_items {
            let prefix = Table::Stock.encode_key(&[site, item, b""]);
            scan_prefix(self.rows, &prefix, |key, value| {
                (key, value).hash(&mut hasher);
                Ok(())
            })?;
        }
        Ok(hasher.finish())
    }

    /// Calls `visit` with each row of `items` at `site`, until it fails.
    fn visit_rows<'b>(
        &self,
        site: &[u8],
        items: impl IntoIterator<Item = &'b Vec<u8>>,
        mut visit: impl FnMut(StockKey<'_>, &StockRow) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        items.into_iter().try_for_each(|item| {
            let prefix = Table::Stock.encode_key(&[site, item, b""]);
            scan_prefix(self.rows, &prefix, |key, value| {
                let ([_, _, lot], row) = (decode_key(key)?, StockRow::decode(value)?);
                let lot = lot.as_bytes();
                visit(StockKey { site, item, lot }, &row)
            })
        })
    }

    /// Like [`Self::visit_rows`], for those with unreserved stock that a member may have spent before the loss that the
    /// [`Table::OwnerLoss`] row `loss_site` records.
    fn visit_doubtful_rows<'b>(
        &self,
        [site, loss_site]: [&[u8]; 2],
        items: impl IntoIterator<Item = &'b Vec<u8>>,
        mut visit: impl FnMut(StockKey<'_>, &StockRow),
    ) -> Result<(), ViewError> {
        let read_count = |table: Table, names: &[&[u8]]| {
            let value = self.rows.get(&table.encode_key(names))?;
            Ok::<Option<u64>, ViewError>(value.as_deref().map(decode_record).transpose()?)
        };
        let loss_count = read_count(Table::OwnerLoss, &[loss_site])?.unwrap_or(u64::MAX);
        self.visit_rows(site, items, |stock, row| {
            // The rules record the age only while the item is protected.
            let count = read_count(Table::UnreservedSince, &stock.names())?
                .filter(|_| self.policies.protected_items.contains(stock.item));
            let is_doubtful = match count {
                Some(count) => count < loss_count && row.quantity() > 0,
                None => row.unreserved_quantity() > 0,
            };
            if is_doubtful {
                visit(stock, row);
            }
            Ok(())
        })
    }

    /// A holder returns what it may not keep. The owner's node, or if `is_admin` this one, releases the share of a
    /// member that cannot write.
    fn plan_releases(&self, is_admin: bool) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut operations, mut site_holders) = (Vec::new(), BTreeMap::new());
        scan_prefix(
            self.rows,
            &Table::Reservation.encode_key(&[SHARE_PREFIX.as_bytes()]),
            |key, value| {
                let share @ Reservation { holder, stock, .. } = Reservation::decode(value)?;
                let is_own = holder == self.writer.as_bytes();
                let is_abandoned = !is_own
                    && (is_admin || self.is_owner(stock))
                    && !self.membership.can_write(&String::from_utf8_lossy(holder));
                if !(is_own || is_abandoned)
                    || decode_key(key)? != [format_share_name(holder, stock)]
                {
                    return Ok(());
                } else if is_own {
                    let holders = (site_holders.entry(stock.site.to_vec()))
                        .or_insert_with(|| self.list_holders(stock.site));
                    operations.extend(self.plan_own_share(&share, holders)?);
                } else {
                    operations.push(self.encode_release(&share, share.quantity));
                }
                Ok(())
            },
        )?;
        Ok(operations)
    }

    /// Returns what this node may not keep of its shares of the protected rows of `site`.
    fn plan_site_releases(&self, site: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut operations, holders) = (Vec::new(), self.list_holders(site));
        self.visit_rows(site, &self.policies.protected_items, |stock, row| {
            if row.reserved > 0
                && let Some(value) = self.read_share_value(self.writer, stock)?
                && let share = Reservation::decode(&value)?
                && (share.holder, share.stock) == (self.writer.as_bytes(), stock)
            {
                operations.extend(self.plan_own_share(&share, &holders)?);
            }
            Ok(())
        })?;
        Ok(operations)
    }

    /// Whether the item of `stock` is protected, and this node owns its site.
    fn is_owner(&self, stock: StockKey<'_>) -> bool {
        self.policies.protected_items.contains(stock.item)
            && self.policies.get_owner(stock.site) == self.writer
    }

    /// Flags, once for each loss, the rows of this node's obsolete named reservations. Only a user releases those.
    fn plan_reservation_recounts(&self) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut operations = BTreeSet::new();
        if !self.has_rules_6 || self.policies.protected_items.is_empty() {
            return Ok(Vec::new());
        }
        scan_prefix(self.rows, &[Table::Reservation as u8], |key, value| {
            let reservation @ Reservation { holder, stock, .. } = Reservation::decode(value)?;
            if holder == self.writer.as_bytes()
                && self.policies.protected_items.contains(stock.item)
                && let [name] = decode_key(key)?
                && name != format_share_name(holder, stock)
                && reservation.is_obsolete(name.as_bytes(), self.role_start, self.membership)
                && let key =
                    Table::OwnerLoss.encode_key(&[stock.site, stock.item, stock.lot, holder])
                && !self.covers_loss(self.rows.get(&key)?, self.writer)?
            {
                operations.insert(self.encode_recorded_recount(stock, RecountCause::HolderLoss));
            }
            Ok(())
        })?;
        Ok(Vec::from_iter(operations))
    }

    /// Returns the operations with which this node gives up what it may not keep of its `share`, whose row has `holders`.
    fn plan_own_share(
        &self,
        share: &Reservation<'_>,
        holders: &[&str],
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let stock = share.stock;
        let quantity = if !self.policies.protected_items.contains(stock.item)
            || share.granted_at < self.role_start
            || !self.can_draw(self.writer, stock.site)
            || self.read_lot(stock)?.hold_count > 0
        {
            share.quantity
        } else if self.has_grants {
            return self.plan_grants(share, holders);
        } else {
            self.compute_returned_quantity(share, holders)?
        };
        Ok(Vec::from_iter(
            (quantity > 0).then(|| self.encode_release(share, quantity)),
        ))
    }

    /// Returns what this node returns of its `share` under rules without grants, so that the owner can refill `holders`.
    fn compute_returned_quantity(
        &self,
        share: &Reservation<'_>,
        holders: &[&str],
    ) -> Result<u64, ViewError> {
        let (stock, row) = (share.stock, self.read_stock(share.stock)?);
        if !holders.contains(&self.writer) {
            // An owner on release 0.3.0 selects other holders, and would grant it again.
            return Ok(share.quantity * u64::from(self.has_rules_6 || self.is_owner(stock)));
        } else if row.needs_recount() {
            return Ok(0);
        }
        let division = self.divide_row(stock, &row, holders, &self.read_shares(stock, holders)?);
        Ok(match division.compute_excess(share.quantity) {
            0 => 0,
            excess if self.has_rules_6 => excess,
            // An owner on release 0.3.0 divides differently, and would grant the same share again.
            _ => share.quantity * u64::from(row.deficit() > 0),
        })
    }

    /// Divides the unreserved stock of `site`, or refills each share there that has less than half of an equal part of its row.
    fn plan_refills(&self, site: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        let (holders, mut operations) = (self.list_holders(site), Vec::new());
        for item in &self.policies.protected_items {
            let mut rows = Vec::new();
            self.visit_rows(site, [item], |stock, row| {
                rows.push((stock.lot.to_vec(), *row));
                Ok(())
            })?;
            if rows.is_empty() {
                continue;
            } else if let Some(obstacle) = self.find_obstacle(site, item)? {
                self.is_waiting.set(true);
                // Several items may wait for the same notice.
                let recounts = self.plan_recounts(site, item, obstacle)?;
                let is_repeated = recounts.len() == 1 && operations.contains(&recounts[0]);
                operations.extend(recounts.into_iter().filter(|_| !is_repeated));
                continue;
            }
            let mut stamp = self.find_wait_stamp(site, item)?;
            for (lot, row) in &rows {
                let stock = StockKey { site, item, lot };
                if row.unreserved_quantity() == 0 || !self.is_divisible(stock, row)? {
                    continue;
                }
                let shares = match self.has_grants {
                    true => self.list_divided_shares(stock, row, &holders)?,
                    false => self.list_refills(stock, row, &holders)?,
                };
                operations.extend(self.encode_division(stock, shares, &mut stamp));
            }
        }
        Ok(operations)
    }

    /// Returns what the owner adds to the shares of `row` under rules without grants.
    fn list_refills(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        holders: &[&'a str],
    ) -> Result<Vec<Share<'a>>, ViewError> {
        let division = self.divide_row(stock, row, holders, &self.read_shares(stock, holders)?);
        Ok(list_shares(holders, &division.list_refills()))
    }

    /// `shares` are those of `holders`.
    fn divide_row(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        holders: &[&str],
        shares: &[u64],
    ) -> Division {
        let owner_part = self.select_owner_part(stock.site, holders);
        Division::new(row, shares.to_vec(), owner_part)
    }

    fn can_draw(&self, member: &str, site: &[u8]) -> bool {
        self.membership.can_write(member) && self.policies.is_site_allowed(member, site)
    }

    fn read_lot(&self, stock: StockKey<'_>) -> Result<LotRow, ViewError> {
        let value = self
            .rows
            .get(&Table::Lot.encode_key(&[stock.item, stock.lot]))?;
        Ok((value.as_deref().map(decode_record).transpose()?).unwrap_or_default())
    }

    fn read_stock(&self, stock: StockKey<'_>) -> Result<StockRow, ViewError> {
        let value = self.rows.get(&Table::Stock.encode_key(&stock.names()))?;
        Ok((value.as_deref().map(StockRow::decode).transpose()?).unwrap_or_default())
    }

    /// Whether `row` has no flag, and its lot is neither held nor expired. No holder returns a share for that, since clocks
    /// may disagree.
    fn is_divisible(&self, stock: StockKey<'_>, row: &StockRow) -> Result<bool, ViewError> {
        let lot = self.read_lot(stock)?;
        Ok(!row.needs_recount()
            && lot.hold_count == 0
            && (lot.expires_on)
                .is_none_or(|expires_on| expires_on >= self.now_ms / 1000 / SECONDS_PER_DAY))
    }

    fn read_share_value(
        &self,
        holder: &str,
        stock: StockKey<'_>,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        let name = format_share_name(holder.as_bytes(), stock);
        self.rows
            .get(&Table::Reservation.encode_key(&[name.as_bytes()]))
    }

    fn read_share(&self, holder: &str, stock: StockKey<'_>) -> Result<u64, ViewError> {
        let value = self.read_share_value(holder, stock)?;
        let share = value.as_deref().map(Reservation::decode).transpose()?;
        Ok(share.map_or(0, |share| share.quantity))
    }

    fn read_shares(&self, stock: StockKey<'_>, holders: &[&str]) -> Result<Vec<u64>, ViewError> {
        (holders.iter().map(|holder| self.read_share(holder, stock))).collect()
    }
}

/// Returns each of `holders` that has one of `quantities`.
fn list_shares<'a>(holders: &[&'a str], quantities: &[u64]) -> Vec<Share<'a>> {
    let shares = holders
        .iter()
        .zip(quantities)
        .map(|(holder, &quantity)| Share {
            holder: holder.as_bytes(),
            quantity,
        });
    Vec::from_iter(shares.filter(|share| share.quantity > 0))
}

/// Calls `visit` with each row whose key has `prefix`, until it fails.
fn scan_prefix(
    rows: &dyn Rows,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), ViewError>,
) -> Result<(), ViewError> {
    let mut result = Ok(());
    // No key of names contains the byte 0xff.
    rows.scan(
        prefix,
        Some(&[prefix, &[0xff]].concat()),
        &mut |key, value| {
            result = visit(key, value);
            if result.is_ok() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        },
    )?;
    result
}
