//! Refuses to take protected stock from a member that may still spend it offline.

use std::cmp::Reverse;

use kumo_view::{Refusal, Restriction, Rows, ViewError, Writer};

use super::Preparer;
use crate::Addition;
use crate::escrow::{Obstacle, find_obstacle};
use crate::operation::{Action, DecisionKind, EscrowAction, Observed, decode_operations};
use crate::reason::NOT_OWNER;
use crate::rows::{
    EscrowRow, ItemRow, ProtectionRow, RecountCauses, Reservation, SiteLimits, StockKey, Table,
    compute_key_id, decode_record, format_share_name,
};
use crate::rules::{describe_stock, quote_name};

/// A refusal names this many holders, and counts the others.
const MAX_NAMED_HOLDER_COUNT: usize = 8;
const LOST_PROTECTION_PROBLEM: &str = "this node has lost the write that protected it; reach a hub";

/// Whether the entry `bytes` takes, reserves or releases protected stock without `override_escrow`.
pub(crate) fn takes_protected_stock(
    bytes: &[u8],
    rows: &dyn Rows,
    restrictions: &[Restriction],
) -> Result<bool, ViewError> {
    let items = list_claimed_items(bytes, Some(rows))?;
    for item in &items {
        let value = rows.get(&Table::Protection.encode_key(&[item]))?;
        let protection = value.as_deref().map(decode_record).transpose()?;
        if lacks_protection(restrictions, item, protection) {
            return Ok(true);
        }
    }
    has_protected_item(
        items.iter().map(|item| Table::Item.encode_key(&[item])),
        rows,
    )
}

/// Refuses the entry `bytes` in a view with earlier rules, if it claims an item whose protection the node has lost.
pub(crate) fn find_earlier_refusal(bytes: &[u8], restrictions: &[Restriction]) -> Option<Refusal> {
    restrictions.first()?;
    let items = list_claimed_items(bytes, None).ok()?;
    let item = (items.iter()).find(|item| lacks_protection(restrictions, item, None))?;
    Some(Refusal {
        reason: NOT_OWNER,
        message: format!(
            "{} is protected, and {LOST_PROTECTION_PROBLEM}",
            quote_name(item)
        ),
    })
}

/// Returns the items that the entry `bytes` takes or reserves without `override_escrow`, or releases in `rows`.
pub(super) fn list_claimed_items(
    bytes: &[u8],
    rows: Option<&dyn Rows>,
) -> Result<Vec<Vec<u8>>, ViewError> {
    let mut items = Vec::new();
    let mut add_item = |item: &[u8]| items.push(item.to_vec());
    for operation in decode_operations(bytes).unwrap_or_default() {
        match operation.action {
            Action::Move(movement)
                if movement.source.is_some() && !movement.options.overrides_escrow =>
            {
                movement.lines.iter().for_each(|line| add_item(line.item));
            }
            Action::Reserve { stock, .. } => add_item(stock.item),
            Action::Decide(decision) => {
                if let DecisionKind::Amend(amendment) = &decision.kind
                    && amendment.quantity > operation.observed.counter
                    && let Some(line) =
                        (decision.target.as_ref()).and_then(|target| target.find_line(amendment))
                    && line.movement.source.is_some()
                    && !line.movement.options.overrides_escrow
                {
                    add_item(amendment.item);
                }
            }
            Action::ReleaseReservation(name) => {
                if let Some(rows) = rows
                    && let Some(value) = rows.get(&Table::Reservation.encode_key(&[name]))?
                {
                    add_item(Reservation::decode(&value)?.stock.item);
                }
            }
            _ => {}
        }
    }
    Ok(items)
}

/// Whether the stored `restrictions` protect `item` since a start that a view with the row `protection` may lack.
fn lacks_protection(
    restrictions: &[Restriction],
    item: &[u8],
    protection: Option<ProtectionRow>,
) -> bool {
    Restriction::find_version(restrictions, item).is_some_and(|version| match protection {
        Some(row) => version % 2 == 1 && version > row.version,
        None => version % 2 == 1 || version == 0,
    })
}

/// Whether the entry `bytes` names a protected row of a site that `writer` may not use. Its rejection would flag that
/// row, and so stop it.
pub(crate) fn names_foreign_protected_stock(
    bytes: &[u8],
    writer: &Writer,
    rows: &dyn Rows,
) -> Result<bool, ViewError> {
    let value = rows.get(&Table::MemberSites.encode_key(&[writer.name.as_bytes()]))?;
    let limit = SiteLimits(value.as_deref()).find_limit(compute_key_id(&writer.key));
    if limit.sites.is_none() {
        return Ok(false);
    }
    let (mut operations, mut keys) = (decode_operations(bytes).unwrap_or_default(), Vec::new());
    while let Some(operation) = operations.pop() {
        match operation.action {
            Action::Move(movement) => keys.extend(movement.postings().map(|posting| posting.key)),
            Action::Count(count) => keys.push(count.stock),
            Action::Decide(decision) => operations.extend(
                decision
                    .target
                    .into_iter()
                    .flat_map(|target| target.operations),
            ),
            _ => {}
        }
    }
    keys.retain(|key| !limit.allows_site(key.site));
    has_protected_item(
        keys.iter().map(|key| Table::Item.encode_key(&[key.item])),
        rows,
    )
}

fn has_protected_item(
    item_keys: impl IntoIterator<Item = Vec<u8>>,
    rows: &dyn Rows,
) -> Result<bool, ViewError> {
    for key in item_keys {
        if let Some(value) = rows.get(&key)?
            && decode_record::<ItemRow<'_>>(&value)?.is_protected
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Preparer<'_> {
    /// Whether another member may have released `reservation`, or this node may have spent it in lost writes.
    fn is_obsolete(&self, name: &[u8], reservation: &Reservation<'_>) -> bool {
        reservation.is_obsolete(name, self.view.writer_role_start, self.view.membership)
    }

    /// Refuses a claim on protected `stock` that another member may spend too, or that this node may have spent.
    /// `reservation` is the one that the claim names. Unless it `exceeds_share`, an owner claims as any holder does.
    /// Returns whether the claim passes.
    pub(super) fn check_spender(
        &mut self,
        stock: StockKey<'_>,
        reservation: Option<&[u8]>,
        exceeds_share: bool,
        may_have_obstacle: bool,
    ) -> Result<bool, ViewError> {
        let restrictions = self.view.restrictions;
        let is_owner = self.executor.is_escrow_owner(stock);
        // Version 0 is a protection that started under earlier rules, which only the item's row shows.
        let is_protection_lost = Restriction::find_version(restrictions, stock.item)
            .is_some_and(|version| version > 0 || is_owner.is_none())
            && lacks_protection(
                restrictions,
                stock.item,
                self.executor.find_protection(stock.item),
            );
        let Some(is_owner) = is_owner.or(is_protection_lost.then_some(false)) else {
            return Ok(true);
        };
        let takes_unreserved_stock = is_owner && reservation.is_none() && exceeds_share;
        let problem = if self.view.may_lack_own_writes {
            Some("this node may have lost writes that spent it; reach a hub")
        } else if is_protection_lost {
            Some(LOST_PROTECTION_PROBLEM)
        } else if takes_unreserved_stock
            && self.executor.has_rules_6()
            && EscrowRow::is_first_owner_undecided(
                EscrowRow::find_value(self.view.confirmed, EscrowRow::DEFAULT_SITE)?,
                self.view.membership,
            )
        {
            Some(
                "the database's first protection, which decides its owner, is not confirmed; reach a hub",
            )
        } else if takes_unreserved_stock && self.has_unconfirmed_escrow(stock.site)? {
            Some("the transfer of its escrow to this member is not confirmed; reach a hub")
        } else {
            let share_name = format_share_name(self.executor.writer(), stock);
            let name = reservation.unwrap_or(share_name.as_bytes());
            let value = self.copy_reservation(name);
            Reservation::decode(&value)
                .is_ok_and(|row| row.holder == self.executor.writer() && self.is_obsolete(name, &row))
                .then_some(match name == share_name.as_bytes() {
                    true => "this member got its share before it lost data or the writer role; reach a hub",
                    false => "this member got that reservation before it lost data or the writer role; release it, count the row and reserve it again",
                })
        };
        if let Some(problem) = problem {
            self.executor.reject(NOT_OWNER, || {
                format!(
                    "{} is protected, and {problem}, or set `override_escrow`",
                    describe_stock(stock)
                )
            });
        }
        let is_pending = may_have_obstacle
            && reservation.is_none()
            && !self.check_protection_start(stock, takes_unreserved_stock)?;
        let mut causes = self.executor.find_stock(stock).recount_causes();
        if !takes_unreserved_stock {
            // What a removed or restored member may have spent is unreserved now, so the other holders continue.
            causes -= RecountCauses::REQUESTED;
        }
        let needs_recount = !causes.is_empty();
        if needs_recount {
            self.executor.reject(NOT_OWNER, || {
                format!("{} is protected, and its quantity is in doubt; count it with `stock.count`, or set `override_escrow`", describe_stock(stock))
            });
        }
        Ok(problem.is_none() && !needs_recount && !is_pending)
    }

    /// Checks and records what an automatic operation depends on. `planned_stamp` is as in [`Self::observe_division`].
    pub(super) fn observe_escrow_action(
        &mut self,
        action: &EscrowAction<'_>,
        planned_stamp: Option<u64>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        match *action {
            EscrowAction::Acknowledge { item } => self.observe_acknowledgement(item, observed)?,
            EscrowAction::Divide(stock, _) => {
                self.observe_division(stock, planned_stamp, observed)?
            }
            EscrowAction::Grant(stock, _) => drop(self.check_spender(stock, None, false, false)?),
            EscrowAction::Return(stock, share) => {
                let name = format_share_name(share.holder, stock);
                self.observe_release(name.as_bytes(), None, observed);
                self.observe_reservation(name.as_bytes(), observed);
                observed.counter = None;
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks a reservation of the unreserved `stock`, and records the protection whose wait that ends. The planner has found
    /// no obstacle to the protection with `planned_stamp`.
    pub(super) fn observe_division(
        &mut self,
        stock: StockKey<'_>,
        planned_stamp: Option<u64>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        let stamp = self.executor.find_pending_protection(stock);
        let is_accepted = self.check_spender(stock, None, true, planned_stamp != stamp)?;
        observed.counter = stamp.filter(|_| is_accepted);
        // A merge can still put unseen stock before an unconfirmed protection.
        if observed.counter.is_some()
            && let Some(row) = self.executor.find_protection(stock.item)
            && !self.executor.has_seen_stock(stock, &row)
        {
            let value = (self.view.confirmed).get(&Table::Protection.encode_key(&[stock.item]))?;
            if !row.is_stored_in(value)? {
                observed.counter = None;
            }
        }
        Ok(())
    }

    /// Whether the owner's named reservation of `quantity` exceeds the unreserved `stock`, and so draws on its share first.
    pub(super) fn needs_own_share(
        &mut self,
        stock: StockKey<'_>,
        quantity: u64,
    ) -> Result<bool, ViewError> {
        let is_needed = self.executor.has(Addition::Grants)
            && self.executor.is_escrow_owner(stock) == Some(true)
            && quantity > self.executor.find_stock(stock).unreserved_quantity();
        if is_needed {
            self.describe_holders(stock, quantity)?;
        }
        Ok(is_needed)
    }

    /// If the writer may not take `quantity` of protected `stock`, gives the refusal the members that have the rest.
    pub(super) fn describe_holders(
        &mut self,
        stock: StockKey<'_>,
        quantity: u64,
    ) -> Result<(), ViewError> {
        let Some(is_owner) = self.executor.is_escrow_owner(stock) else {
            return Ok(());
        };
        let (row, own_share) = (
            self.executor.find_stock(stock),
            self.executor.read_reserved_quantity(None, stock),
        );
        if quantity <= own_share + u64::from(is_owner) * row.unreserved_quantity() {
            return Ok(());
        }
        let (mut shares, mut rest) = (Vec::new(), row.reserved.saturating_sub(own_share));
        for member in self.view.membership.members() {
            let name = member.name.as_bytes();
            if rest > 0
                && name != self.executor.writer()
                && let share_name = format_share_name(name, stock)
                && let Some(value) = (self.view.latest)
                    .get(&Table::Reservation.encode_key(&[share_name.as_bytes()]))?
            {
                let share = Reservation::decode(&value)?.quantity;
                rest = rest.saturating_sub(share);
                shares.push((Reverse(share), name));
            }
        }
        shares.sort();
        let other_shares = shares.split_off(shares.len().min(MAX_NAMED_HOLDER_COUNT));
        let mut parts = Vec::from_iter(
            (shares.iter())
                .map(|(Reverse(share), name)| format!("{} holds {share}", quote_name(name))),
        );
        if !other_shares.is_empty() {
            let sum: u64 = other_shares.iter().map(|(Reverse(share), _)| share).sum();
            parts.push(format!("{} other members hold {sum}", other_shares.len()));
        }
        let owner =
            quote_name((self.executor.find_escrow(stock.site)).map_or(b"", |row| row.owner));
        if !is_owner && row.unreserved_quantity() > 0 {
            parts.push(format!(
                "the escrow owner {owner} holds {}",
                row.unreserved_quantity()
            ));
        }
        parts.extend((rest > 0).then(|| format!("other reservations have {rest}")));
        let advice = if quantity > row.quantity() {
            format!("only {} are on hand", row.quantity())
        } else if quantity > row.quantity().saturating_sub(rest) {
            format!(
                "{}; use or release those reservations, or set `override_escrow`",
                parts.join(", ")
            )
        } else {
            let advice = match self.executor.has(Addition::Grants) {
                true => "connect this node with them and retry, ",
                false => "",
            };
            format!(
                "{}; {advice}issue those goods on their nodes, or set `override_escrow`",
                parts.join(", ")
            )
        };
        (self.executor.share_advice).push((Table::Stock.encode_key(&stock.names()), advice));
        Ok(())
    }

    /// Whether the escrow row of `site` is unconfirmed, or precedes a loss of this node's data or role.
    fn has_unconfirmed_escrow(&mut self, site: &[u8]) -> Result<bool, ViewError> {
        let value = EscrowRow::find_value(self.view.confirmed, site)?;
        let confirmed_row = value.as_deref().map(decode_record).transpose()?;
        let role_start = self.view.writer_role_start;
        Ok(self.executor.find_escrow(site).is_some_and(|row| {
            row.granted_at < role_start
                || confirmed_row.is_some_and(|confirmed: EscrowRow<'_>| confirmed != row)
        }))
    }

    /// Refuses a claim on `stock` while its protection has an [`Obstacle`]. Returns whether the claim passes.
    fn check_protection_start(
        &mut self,
        stock: StockKey<'_>,
        takes_unreserved_stock: bool,
    ) -> Result<bool, ViewError> {
        if self.executor.find_pending_protection(stock).is_none()
            || (!takes_unreserved_stock && self.executor.read_reserved_quantity(None, stock) > 0)
        {
            return Ok(true);
        }
        let (writer, names) = (self.executor.context.writer, [stock.site, stock.item]);
        let problem = match find_obstacle(
            self.view.latest,
            self.view.membership,
            writer,
            self.view.writer_role_start,
            names,
        )? {
            None => return Ok(true),
            Some(Obstacle::UnawareDevice(device)) => format!(
                "`{device}` may issue it until it has received that; let that device reach a hub"
            ),
            Some(Obstacle::FormerDevice(names)) => format!(
                "`{}` may have issued it before its removal; count it once the escrow owner has flagged it",
                names[0]
            ),
            Some(Obstacle::Conflicts(_)) => {
                "an earlier outflow of it is a conflict; decide that, or count its row".into()
            }
        };
        self.executor.reject(NOT_OWNER, || {
            format!(
                "{} has become protected, and {problem}, or set `override_escrow`",
                describe_stock(stock)
            )
        });
        Ok(false)
    }

    /// Refuses the release of the reservation `name` while another member may spend it as protected stock, and records
    /// what a holder returns of its share: `planned_quantity`, or else all.
    pub(super) fn observe_release(
        &mut self,
        name: &[u8],
        planned_quantity: Option<u64>,
        observed: &mut Observed,
    ) {
        let value = self.copy_reservation(name);
        let Ok(reservation) = Reservation::decode(&value) else {
            return;
        };
        let is_share = (self.executor).is_share(name, Some(reservation.holder), reservation.stock);
        let is_protected = self.executor.is_escrow_owner(reservation.stock).is_some();
        let is_own = reservation.holder == self.executor.writer();
        if !is_own
            && (is_share || is_protected)
            && (self.view.can_write)(&String::from_utf8_lossy(reservation.holder))
        {
            let holder = quote_name(reservation.holder);
            self.executor.reject(NOT_OWNER, || format!(
                "{holder} may still spend this {} offline; release it on that device, or remove that member", if is_share { "share" } else { "reservation" }));
        }
        if !self.executor.has_rules_6() {
            return;
        }
        if is_own && is_share {
            observed.counter = planned_quantity.or(Some(reservation.quantity));
        }
        // Its holder may have spent it in writes that this node lacks. An item that has shares may be protected again.
        if (is_protected || is_share)
            && (!is_own || self.view.may_lack_own_writes || self.is_obsolete(name, &reservation))
        {
            observed.recount_causes |= RecountCauses::REQUESTED;
        }
    }

    /// Returns the value of the reservation `name`, or no bytes.
    fn copy_reservation(&mut self, name: &[u8]) -> Vec<u8> {
        let slot = self.executor.resolve_row(Table::Reservation, &[name]);
        (self.executor.transaction.get(slot).unwrap_or_default()).to_vec()
    }
}
