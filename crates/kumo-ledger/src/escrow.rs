//! Divides protected stock into shares. The escrow owner's node reserves them, and each holder's node returns its own.
//!
//! This is no part of the rules. A share or an escrow is taken only from a member that has lost the writer role. The entry
//! that does so may stay unsent for days, so a member that regains the role returns its shares and renews its escrows.
//! So does one that has lost data. Either may have spent goods in writes that nobody has, so their rows need a recount.

mod division;
mod protection;
mod requests;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_chain::{Membership, Periods, Role};
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Restriction, Rows, ViewError, Writer};

use self::division::{Division, OwnerPart};
pub(crate) use self::protection::{
    ACKNOWLEDGEMENT_NOTE, Obstacle, REMOVAL_NOTE, ReplacedLimits, find_obstacle, observe_sites,
};
pub(crate) use self::requests::{REQUEST_NOTE, plan_request};
use crate::operation::SiteList;
use crate::rows::{
    EscrowRow, ItemRow, LotRow, ProtectionRow, Reservation, SHARE_PREFIX, SiteLimits, SiteRow,
    StockKey, StockRow, Table, compute_key_id, decode_key, decode_record, format_share_name,
};
use crate::{SECONDS_PER_DAY, tag};

/// If more unlimited devices than this could use a site, only those that request its shares get any.
const MAX_UNLIMITED_HOLDER_COUNT: usize = 64;
/// The `note` of a planned release. Its rejection is no conflict, and it may state the quantity to return.
pub(crate) const RELEASE_NOTE: &[u8] = b"automatic release of an unusable share";
/// The `note` of the adjustments by 0 that precede the transfer of an escrow whose owner may have unknown writes.
const RECOUNT_NOTE: &[u8] = b"automatic recount request: the escrow owner was removed or restored";
/// The `note` of an `escrow.transfer` that transfers nothing, and has the checkpoint count of a member's loss as `previous_grant`.
pub(crate) const LOSS_NOTE: &[u8] =
    b"automatic notice: a member was removed or restored, so earlier deliveries need a recount";
/// The `note` of an adjustment by 0 for a named reservation that its writer may have spent in lost writes.
pub(crate) const HOLDER_LOSS_NOTE: &[u8] =
    b"automatic recount request: the holder of a reservation was restored or reinstated";
/// The next call plans the transfers, reservations and releases beyond this number.
const MAX_OPERATION_COUNT: usize = 1000;

/// Returns the transfers, reservations and releases that the node of `writer` should save at `now_ms`.
/// `role_start` is its [`writer_role_start`](kumo_view::WriterView::writer_role_start).
pub(crate) fn plan_shares(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    role_start: u64,
    now_ms: i64,
) -> Result<Vec<Vec<u8>>, ViewError> {
    let policies = Policies::load(rows, membership)?;
    let day = u64::try_from(now_ms / 1000).unwrap_or(0) / SECONDS_PER_DAY;
    let planner = Planner {
        role_start,
        day,
        ..Planner::new(rows, membership, &policies, writer)
    };
    let mut operations = planner.plan_transfers(writer.is_admin)?;
    if !operations.is_empty() {
        return Ok(operations);
    }
    operations = planner.plan_acknowledgements()?;
    operations.extend(planner.plan_reservation_recounts()?);
    operations.extend(planner.plan_releases(writer.is_admin)?);
    let mut sites = if policies.default_owner == writer.name {
        list_stock_sites(rows)?
    } else {
        BTreeSet::new()
    };
    for (site, owner) in &policies.owners {
        match *owner == writer.name {
            true => sites.insert(site.clone()),
            false => sites.remove(site),
        };
    }
    for site in sites
        .iter()
        .filter(|site| policies.is_site_allowed(&writer.name, site))
    {
        operations.extend(planner.plan_refills(site)?);
    }
    operations.truncate(MAX_OPERATION_COUNT);
    Ok(operations)
}

/// Returns each item that is or was protected, with its [`ProtectionRow::version`].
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
fn list_stock_sites(rows: &dyn Rows) -> Result<BTreeSet<Vec<u8>>, ViewError> {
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

/// Empty unless an item has been protected.
#[derive(Default)]
struct Policies {
    protected_items: BTreeSet<Vec<u8>>,
    /// The owner of each site without an entry in `owners`.
    default_owner: String,
    /// The owner of each site that has an [`EscrowRow`].
    owners: BTreeMap<Vec<u8>, String>,
    /// The [`EscrowRow::granted_at`] of each row, the default one included.
    grants: BTreeMap<Vec<u8>, u64>,
    /// The [`SiteRow::escrow_owner`] of each site that has one.
    designated_owners: BTreeMap<Vec<u8>, String>,
    /// The [`SiteList`] of each current member that has one.
    member_sites: BTreeMap<String, Vec<u8>>,
    /// The [`SiteList`] of each current member that has requested shares.
    requested_sites: BTreeMap<String, Vec<u8>>,
    /// The row of each item whose protection has started or ended under version 6.
    protections: BTreeMap<Vec<u8>, ProtectionRow>,
    /// The earlier site limits of each name whose limit has changed after a protection of existing stock.
    replaced_limits: BTreeMap<String, ReplacedLimits>,
}

impl Policies {
    fn load(rows: &dyn Rows, membership: &Membership) -> Result<Self, ViewError> {
        let mut policies = Self::default();
        if EscrowRow::find_value(rows, EscrowRow::DEFAULT_SITE)?.is_none() {
            return Ok(policies);
        }
        for table in [
            Table::Escrow,
            Table::Item,
            Table::Site,
            Table::Protection,
            Table::ShareRequest,
            Table::MemberSites,
        ] {
            scan_prefix(rows, &[table as u8], |key, value| {
                let [name] = decode_key(key)?;
                match table {
                    Table::Escrow => {
                        let EscrowRow {
                            owner, granted_at, ..
                        } = decode_record(value)?;
                        policies.grants.insert(name.clone().into(), granted_at);
                        let owner = String::from_utf8_lossy(owner).into();
                        match name.as_bytes() {
                            EscrowRow::DEFAULT_SITE => policies.default_owner = owner,
                            site => drop(policies.owners.insert(site.into(), owner)),
                        }
                    }
                    Table::Item => {
                        let is_protected = decode_record::<ItemRow<'_>>(value)?.is_protected;
                        policies
                            .protected_items
                            .extend(is_protected.then(|| name.into()));
                    }
                    Table::Site => {
                        let owner = decode_record::<SiteRow<'_>>(value)?.escrow_owner;
                        policies.designated_owners.extend(
                            owner.map(|owner| (name.into(), String::from_utf8_lossy(owner).into())),
                        );
                    }
                    Table::Protection => {
                        policies
                            .protections
                            .insert(name.into(), decode_record(value)?);
                    }
                    Table::ShareRequest => {
                        let (key_id, sites): (u64, &[u8]) = decode_record(value)?;
                        if (membership.find_member(&name))
                            .is_some_and(|member| compute_key_id(&member.key) == key_id)
                        {
                            policies.requested_sites.insert(name, sites.to_vec());
                        }
                    }
                    _ => {
                        let sites = membership.find_member(&name).and_then(|member| {
                            SiteLimits(Some(value))
                                .find_limit(compute_key_id(&member.key))
                                .sites
                        });
                        (policies.member_sites).extend(sites.map(|sites| (name, sites.0.to_vec())));
                    }
                }
                Ok(())
            })?;
        }
        let prefix = Table::Acknowledgement.encode_key(&[b"", b""]);
        scan_prefix(rows, &prefix, |key, value| {
            if key != prefix {
                let [_, name] = decode_key(key)?;
                policies.replaced_limits.insert(name, decode_record(value)?);
            }
            Ok(())
        })?;
        Ok(policies)
    }

    fn get_owner(&self, site: &[u8]) -> &str {
        self.owners.get(site).unwrap_or(&self.default_owner)
    }

    fn is_site_allowed(&self, member: &str, site: &[u8]) -> bool {
        self.member_sites
            .get(member)
            .is_none_or(|sites| SiteList(sites).contains(site))
    }
}

struct Planner<'a> {
    rows: &'a dyn Rows,
    membership: &'a Membership,
    policies: &'a Policies,
    writer: &'a str,
    periods: &'a Periods,
    /// The result of [`Self::list_conflicted_rows`].
    conflicted_rows: OnceCell<BTreeSet<[Vec<u8>; 3]>>,
    /// The grants to `writer` before this checkpoint count are obsolete.
    role_start: u64,
    day: u64,
    has_rules_6: bool,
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
            role_start: 0,
            day: 0,
            has_rules_6: writer.rules_version >= crate::RULES_VERSION_6,
        }
    }

    /// The owner's node passes each site to its designated owner, or else renews a row that precedes its writer role.
    /// From version 6 on, only a member that may use a site gets or keeps it.
    /// If `is_admin`, this node passes the site of an owner that cannot write, and takes it if no successor can write.
    fn plan_transfers(&self, is_admin: bool) -> Result<Vec<Vec<u8>>, ViewError> {
        let Some(default_grant) = self.policies.grants.get(EscrowRow::DEFAULT_SITE) else {
            return Ok(Vec::new());
        };
        let (mut transfers, mut recount_sites) = (Vec::new(), BTreeSet::new());
        let policies = self.policies;
        let mut sites = BTreeSet::from_iter(
            (policies
                .designated_owners
                .keys()
                .chain(policies.owners.keys()))
            .cloned(),
        );
        if policies.default_owner == self.writer && policies.member_sites.contains_key(self.writer)
        {
            sites.extend(list_stock_sites(self.rows)?);
        }
        for site in (sites.iter().map(Vec::as_slice)).chain([EscrowRow::DEFAULT_SITE]) {
            let successor = match site {
                EscrowRow::DEFAULT_SITE => Some(self.writer),
                _ => policies.designated_owners.get(site).map(String::as_str),
            };
            let (owner, grant) = (
                self.policies.get_owner(site),
                self.policies.grants.get(site),
            );
            let granted_at = *grant.unwrap_or(default_grant);
            let is_takeover = is_admin && !self.membership.can_write(owner);
            let is_obsolete = owner == self.writer && granted_at < self.role_start;
            let next_owner = if let Some(successor) = successor
                && owner != successor
                && (owner == self.writer || is_takeover)
                && self.can_own(successor, site)
            {
                successor
            } else if owner == self.writer
                && !self.can_own(owner, site)
                && let Some(substitute) = self.find_substitute_owner(site)
            {
                substitute
            } else if grant.is_some() && (is_obsolete || is_takeover && self.was_member(owner)) {
                self.writer
            } else {
                continue;
            };
            if self.has_rules_6 && (is_obsolete || is_takeover && self.was_member(owner)) {
                if let Some(notice) = self.plan_loss_notice(site, owner, owner)? {
                    transfers.extend(notice);
                    continue;
                }
                match site {
                    EscrowRow::DEFAULT_SITE => recount_sites.extend(
                        (list_stock_sites(self.rows)?.into_iter())
                            .filter(|site| !self.policies.owners.contains_key(site)),
                    ),
                    _ => drop(recount_sites.insert(site.to_vec())),
                }
            }
            transfers.push(encode_transfer(site, [owner, next_owner], granted_at));
            if transfers.len() >= MAX_OPERATION_COUNT {
                break;
            }
        }
        // No node may have a transfer without the flags of its rows.
        let mut operations = Vec::new();
        for site in &recount_sites {
            // An item that was protected may be protected again.
            let items = BTreeSet::from_iter(
                policies
                    .protected_items
                    .iter()
                    .chain(policies.protections.keys()),
            );
            self.visit_unreserved_rows(site, items, |stock, _| {
                operations.push(encode_recount_request(stock, RECOUNT_NOTE));
                Ok(())
            })?;
        }
        operations.extend(transfers);
        Ok(operations)
    }

    /// An admin on release 0.3.0 would pass a site back to a designated owner that may not use it.
    fn can_own(&self, member: &str, site: &[u8]) -> bool {
        match self.has_rules_6 && site != EscrowRow::DEFAULT_SITE {
            true => self.can_draw(member, site),
            false => self.membership.can_write(member),
        }
    }

    /// Returns the default owner, an admin, a limited member or any writer: the first of these that may use `site`.
    fn find_substitute_owner(&self, site: &[u8]) -> Option<&str> {
        let members =
            (self.membership.members()).filter(|member| self.can_draw(&member.name, site));
        let member = members.min_by_key(|member| {
            (
                member.name != self.policies.default_owner,
                !member.roles.contains(Role::Admin),
                !self.policies.member_sites.contains_key(&member.name),
                !member.roles.contains(Role::Confirmer),
            )
        });
        member.map(|member| member.name.as_str())
    }

    /// Returns `None` once a notice of the loss of `member` at `site` is confirmed, and else that notice, if it is missing.
    /// The rules flag the entries that follow the notice, so the recount requests must have seen all that precede it.
    /// `sender` is this node's member, or the site's owner.
    fn plan_loss_notice(
        &self,
        site: &[u8],
        member: &str,
        sender: &str,
    ) -> Result<Option<Vec<Vec<u8>>>, ViewError> {
        let key = Table::OwnerLoss.encode_key(&[site]);
        if self.covers_loss(self.rows.get_confirmed(&key)?, member)? {
            return Ok(None);
        }
        if self.covers_loss(self.rows.get(&key)?, member)? {
            return Ok(Some(Vec::new()));
        }
        let count = match member == self.writer {
            true => self.role_start,
            false => crate::MAX_QUANTITY,
        };
        let mut notice = encode_transfer(site, [sender; 2], count);
        write_bytes(&mut notice, tag::NOTE, LOSS_NOTE);
        Ok(Some(vec![notice]))
    }

    /// Whether `value`, of [`Table::OwnerLoss`], follows the loss of this node's data or of the role of another `owner`.
    fn covers_loss(&self, value: Option<Vec<u8>>, owner: &str) -> Result<bool, ViewError> {
        let count = value.as_deref().map_or(Ok(0), decode_record)?;
        Ok(match owner == self.writer {
            true => count >= self.role_start,
            false => (self.membership.iter_names_changed_after(count)).all(|name| name != owner),
        })
    }

    fn was_member(&self, name: &str) -> bool {
        self.membership.count_keys_named(name) > 0
    }

    /// Calls `visit` with each row of `items` at `site` that has unreserved stock, until it fails.
    fn visit_unreserved_rows<'b>(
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
                match row.unreserved_quantity() {
                    0 => Ok(()),
                    _ => visit(StockKey { site, item, lot }, &row),
                }
            })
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
                let is_protected = self.policies.protected_items.contains(stock.item);
                let is_owner = is_protected && self.policies.get_owner(stock.site) == self.writer;
                let quantity = if holder != self.writer.as_bytes() {
                    let is_abandoned = (is_owner || is_admin)
                        && !self.membership.can_write(&String::from_utf8_lossy(holder));
                    share.quantity * u64::from(is_abandoned)
                } else if !is_protected
                    || is_owner
                    || share.granted_at < self.role_start
                    || !self.can_draw(self.writer, stock.site)
                    || self.read_lot(stock)?.hold_count > 0
                {
                    share.quantity
                } else {
                    let holders = (site_holders.entry(stock.site.to_vec()))
                        .or_insert_with(|| self.list_holders(stock.site));
                    self.compute_excess(&share, holders)?
                };
                if quantity > 0
                    && let [name] = decode_key(key)?
                    && name == format_share_name(holder, stock)
                {
                    let mut bytes = encode_operation(tag::STOCK_RELEASE, &name);
                    if quantity < share.quantity {
                        write_integer(&mut bytes, tag::COUNTER, quantity);
                    }
                    write_bytes(&mut bytes, tag::NOTE, RELEASE_NOTE);
                    operations.push(bytes);
                }
                Ok(())
            },
        )?;
        Ok(operations)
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
                operations.insert(encode_recount_request(stock, HOLDER_LOSS_NOTE));
            }
            Ok(())
        })?;
        Ok(Vec::from_iter(operations))
    }

    /// Returns what this node must return of its `share`, so that its row can be divided among `holders`.
    fn compute_excess(&self, share: &Reservation<'_>, holders: &[&str]) -> Result<u64, ViewError> {
        if !holders.contains(&self.writer) {
            // An owner on release 0.3.0 selects other holders, and would grant it again.
            return Ok(share.quantity * u64::from(self.has_rules_6));
        }
        let value = self
            .rows
            .get(&Table::Stock.encode_key(&share.stock.names()))?;
        let row = value.as_deref().map(StockRow::decode).transpose()?;
        let Some(row) = row.filter(|row| !row.needs_recount()) else {
            return Ok(0);
        };
        let division = self.divide_row(share.stock, &row, holders)?;
        Ok(match division.compute_excess(share.quantity) {
            0 => 0,
            excess if self.has_rules_6 => excess,
            // An owner on release 0.3.0 divides differently, and would grant the same share again.
            _ => share.quantity * u64::from(row.deficit() > 0),
        })
    }

    /// Refills each share at `site` that has less than half of an equal part of its row.
    fn plan_refills(&self, site: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        let (holders, mut operations) = (self.list_holders(site), Vec::new());
        let mut items = Vec::new();
        for item in &self.policies.protected_items {
            match self.find_obstacle(site, item)? {
                None => items.push(item),
                Some(obstacle) => operations.extend(self.plan_recounts(site, item, obstacle)?),
            }
        }
        // Several items may wait for the same notice.
        operations.dedup();
        self.visit_unreserved_rows(site, items, |stock, row| {
            if !row.needs_recount() && self.is_usable(stock)? {
                let refills = self.divide_row(stock, row, &holders)?.list_refills();
                for (holder, quantity) in holders.iter().zip(refills) {
                    operations
                        .extend((quantity > 0).then(|| encode_refill(holder, stock, quantity)));
                }
            }
            Ok(())
        })?;
        Ok(operations)
    }

    fn divide_row(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        holders: &[&str],
    ) -> Result<Division, ViewError> {
        let shares = holders.iter().map(|holder| self.read_share(holder, stock));
        let has_limited_holder =
            (holders.iter()).any(|holder| self.policies.member_sites.contains_key(*holder));
        let owner_part = match self.is_owner_at_site(stock.site) {
            true => OwnerPart::Always,
            // A default owner does not work at a site that has its own members.
            false if has_limited_holder => OwnerPart::Never,
            false => OwnerPart::AfterHolders,
        };
        Ok(Division::new(
            row,
            shares.collect::<Result<_, _>>()?,
            owner_part,
        ))
    }

    /// Returns the members that get shares at `site`.
    fn list_holders(&self, site: &[u8]) -> Vec<&str> {
        let (mut holders, needs_request) = self.list_candidates(site);
        if needs_request {
            let requests = &self.policies.requested_sites;
            holders.retain(|holder| {
                (requests.get(*holder)).is_some_and(|sites| SiteList(sites).contains(site))
            });
        }
        holders
    }

    /// Returns the first of these groups that has a writer, without the escrow owner: the devices that are limited to
    /// `site`, such hubs, the unlimited devices, and the other hubs. Also returns whether they must request their shares.
    fn list_candidates(&self, site: &[u8]) -> (Vec<&str>, bool) {
        let (owner, mut groups) = (self.policies.get_owner(site), <[Vec<&str>; 4]>::default());
        for member in (self.membership.members()).filter(|member| self.can_draw(&member.name, site))
        {
            let (name, is_hub) = (member.name.as_str(), member.roles.contains(Role::Confirmer));
            let is_limited = self.policies.member_sites.contains_key(name);
            if name != owner || !is_hub && (is_limited || self.is_owner_at_site(site)) {
                groups[2 * usize::from(!is_limited) + usize::from(is_hub)].push(name);
            }
        }
        let index = groups.iter().position(|group| !group.is_empty());
        let mut holders = index.map_or(Vec::new(), |index| std::mem::take(&mut groups[index]));
        holders.retain(|holder| *holder != owner);
        let needs_request = index == Some(2) && holders.len() > MAX_UNLIMITED_HOLDER_COUNT;
        (holders, needs_request)
    }

    /// Whether the owner of `site` works there. An admin may own it merely by default, or after a takeover.
    fn is_owner_at_site(&self, site: &[u8]) -> bool {
        let owner = self.policies.get_owner(site);
        let has_role = |role| {
            (self.membership.find_member(owner)).is_some_and(|member| member.roles.contains(role))
        };
        let is_designated =
            (self.policies.designated_owners.get(site)).is_some_and(|name| name == owner);
        (self.policies.owners.contains_key(site) && (is_designated || !has_role(Role::Admin)))
            || (self.policies.member_sites.contains_key(owner) && !has_role(Role::Confirmer))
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

    /// Whether the lot of `stock` is neither held nor expired. Only the owner asks, since clocks may disagree.
    fn is_usable(&self, stock: StockKey<'_>) -> Result<bool, ViewError> {
        let lot = self.read_lot(stock)?;
        Ok(lot.hold_count == 0
            && lot
                .expires_on
                .is_none_or(|expires_on| expires_on >= self.day))
    }

    fn read_share(&self, holder: &str, stock: StockKey<'_>) -> Result<u64, ViewError> {
        let value = self.rows.get(
            &Table::Reservation
                .encode_key(&[format_share_name(holder.as_bytes(), stock).as_bytes()]),
        )?;
        Ok(value
            .as_deref()
            .map(Reservation::decode)
            .transpose()?
            .map_or(0, |share| share.quantity))
    }
}

fn encode_transfer(site: &[u8], [from, to]: [&str; 2], granted_at: u64) -> Vec<u8> {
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

fn encode_recount_request(stock: StockKey<'_>, note: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_integer(&mut bytes, tag::STOCK_ADJUST, 0);
    write_stock_key(&mut bytes, stock);
    write_integer(&mut bytes, tag::DELTA, 0);
    write_integer(&mut bytes, tag::REQUESTS_RECOUNT, 1);
    write_bytes(&mut bytes, tag::NOTE, note);
    bytes
}

fn write_stock_key(bytes: &mut Vec<u8>, stock: StockKey<'_>) {
    for (field_tag, name) in [tag::SITE, tag::ITEM, tag::LOT]
        .into_iter()
        .zip(stock.names())
    {
        write_bytes(bytes, field_tag, name);
    }
}

fn encode_operation(type_tag: u8, reservation: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_integer(&mut bytes, type_tag, 0);
    write_bytes(&mut bytes, tag::RESERVATION, reservation.as_bytes());
    bytes
}

fn encode_refill(holder: &str, stock: StockKey<'_>, quantity: u64) -> Vec<u8> {
    let mut bytes = encode_operation(
        tag::STOCK_RESERVE,
        &format_share_name(holder.as_bytes(), stock),
    );
    write_stock_key(&mut bytes, stock);
    write_integer(&mut bytes, tag::QUANTITY, quantity);
    write_bytes(&mut bytes, tag::MEMBER, holder.as_bytes());
    bytes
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
