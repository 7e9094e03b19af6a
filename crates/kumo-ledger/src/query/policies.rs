//! Lists of the rows that admins write. Only sites exist before rules version 5.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_view::{Rows, ViewError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::stock::seek_site;
use super::{
    NameFilter, Page, PageBuilder, PageRequest, QueryError, convert_page, convert_text,
    decode_cursor, frozen, has_earlier_rules, is_default, list_rows, scan_prefix,
};
use crate::rows::{
    EscrowRow, HoldRow, ItemRow, LotRow, PolicyCounts, SiteLimits, SiteRow, StockRow, Table,
    compute_key_id, decode_key, decode_record,
};

/// The last `item.set` of an item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CatalogueItem {
    /// The code that operations use.
    pub item: String,
    /// The name for people.
    pub name: Option<String>,
    /// What a quantity of 1 is.
    pub unit: Option<String>,
    /// The text of its barcode.
    pub barcode: Option<String>,
    /// Whether its stock is in escrow.
    pub protected: bool,
}

/// A site that has stock or a `site.set`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteItem {
    /// The code that operations use.
    pub site: String,
    /// The name for people. Omitted if there is none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub name: Option<String>,
    /// The member that owns the site's protected stock. Omitted if there is none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub escrow_owner: Option<String>,
    /// The member that still owns that stock, until its node has transferred it to `escrow_owner`. Omitted afterwards.
    #[serde(default, skip_serializing_if = "is_default")]
    pub previous_escrow_owner: Option<String>,
}

impl From<frozen::SiteItem> for SiteItem {
    fn from(frozen::SiteItem { site }: frozen::SiteItem) -> Self {
        Self {
            site,
            ..Self::default()
        }
    }
}

/// A lot that has an expiry date or a hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LotItem {
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The last day on which it may be used, as `YYYY-MM-DD`.
    pub expires_on: Option<String>,
    /// Whether it has a hold.
    pub held: bool,
}

/// A `lot.hold` that is not released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldItem {
    /// The hold's name.
    pub hold: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
}

/// A member that may change the stock of only some sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteRightsItem {
    /// The member's name.
    pub member: String,
    /// Those sites.
    pub sites: Vec<String>,
}

/// Lists the catalogue, or those of its items that have `barcode`.
pub fn list_items(
    rows: &dyn Rows,
    barcode: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<CatalogueItem>, QueryError> {
    let filter = NameFilter::new(barcode);
    list_policies(rows, &[Table::Item as u8], request, |key, value| {
        let item = decode_item(key, value)?;
        Ok(filter
            .matches_any(item.barcode.as_deref().map(str::as_bytes))
            .then_some(item))
    })
}

fn decode_item(key: &[u8], value: &[u8]) -> Result<CatalogueItem, ViewError> {
    let ([item], row) = (decode_key(key)?, decode_record::<ItemRow<'_>>(value)?);
    let [name, unit, barcode] =
        [row.name, row.unit, row.barcode].map(|text| text.map(convert_text));
    Ok(CatalogueItem {
        item,
        name,
        unit,
        barcode,
        protected: row.is_protected,
    })
}

fn decode_site(rows: &dyn Rows, key: &[u8], value: &[u8]) -> Result<SiteItem, ViewError> {
    let ([site], row) = (decode_key(key)?, decode_record::<SiteRow<'_>>(value)?);
    let [name, escrow_owner] = [row.name, row.escrow_owner].map(|text| text.map(convert_text));
    let owner = match EscrowRow::find_value(rows, site.as_bytes())? {
        Some(value) => Some(convert_text(decode_record::<EscrowRow<'_>>(&value)?.owner)),
        None => None,
    };
    Ok(SiteItem {
        site,
        name,
        previous_escrow_owner: owner
            .filter(|owner| escrow_owner.as_ref().is_some_and(|next| next != owner)),
        escrow_owner,
    })
}

fn decode_lot(key: &[u8], value: &[u8]) -> Result<LotItem, ViewError> {
    let ([item, lot], row) = (decode_key(key)?, decode_record::<LotRow>(value)?);
    Ok(LotItem {
        item,
        lot,
        expires_on: row.expires_on.and_then(format_date),
        held: row.hold_count > 0,
    })
}

/// Returns the last `item.set` of `item`.
pub fn get_item(rows: &dyn Rows, item: &str) -> Result<Option<CatalogueItem>, ViewError> {
    get_policy(
        rows,
        &Table::Item.encode_key(&[item.as_bytes()]),
        decode_item,
    )
}

/// Returns the last `site.set` of `site`.
pub fn get_site(rows: &dyn Rows, site: &str) -> Result<Option<SiteItem>, ViewError> {
    get_policy(
        rows,
        &Table::Site.encode_key(&[site.as_bytes()]),
        |key, value| decode_site(rows, key, value),
    )
}

/// Returns `lot` of `item`, if it has an expiry date or a hold.
pub fn get_lot(rows: &dyn Rows, item: &str, lot: &str) -> Result<Option<LotItem>, ViewError> {
    get_policy(
        rows,
        &Table::Lot.encode_key(&[item, lot].map(str::as_bytes)),
        decode_lot,
    )
}

/// Whether the precheck refuses new stock of an item without an `item.set`.
pub fn has_item_catalogue(rows: &dyn Rows) -> Result<bool, ViewError> {
    Ok(get_policy_counts(rows)?.is_some_and(|counts| counts.catalogue_item_count > 0))
}

/// Whether it refuses new stock at a site without a `site.set`.
pub fn has_site_catalogue(rows: &dyn Rows) -> Result<bool, ViewError> {
    Ok(get_policy_counts(rows)?.is_some_and(|counts| counts.catalogue_site_count > 0))
}

fn get_policy_counts(rows: &dyn Rows) -> Result<Option<PolicyCounts>, ViewError> {
    get_policy(rows, PolicyCounts::KEY, |_, value| {
        Ok(decode_record(value)?)
    })
}

fn get_policy<T>(
    rows: &dyn Rows,
    key: &[u8],
    decode: impl Fn(&[u8], &[u8]) -> Result<T, ViewError>,
) -> Result<Option<T>, ViewError> {
    let value = rows.get(key)?.filter(|_| !has_earlier_rules(rows));
    value.map(|value| decode(key, &value)).transpose()
}

/// Lists the lots of `item` by item and lot. With `expires_by`, only those that expire on that day or earlier.
pub fn list_lots(
    rows: &dyn Rows,
    item: Option<&str>,
    expires_by: Option<jiff::civil::Date>,
    request: PageRequest<'_>,
) -> Result<Page<LotItem>, QueryError> {
    let prefix = match NameFilter::new(item).0 {
        Some(item) => Table::Lot.encode_key(&[item.as_bytes(), b""]),
        None => vec![Table::Lot as u8],
    };
    let last_date = expires_by.map(|date| date.to_string());
    list_policies(rows, &prefix, request, |key, value| {
        let lot = decode_lot(key, value)?;
        let is_selected =
            last_date.is_none() || (lot.expires_on.is_some() && lot.expires_on <= last_date);
        Ok(is_selected.then_some(lot))
    })
}

/// Lists the holds of `item` by name.
pub fn list_holds(
    rows: &dyn Rows,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<HoldItem>, QueryError> {
    let filter = NameFilter::new(item);
    list_policies(rows, &[Table::Hold as u8], request, |key, value| {
        let ([hold], HoldRow { item, lot }) = (decode_key(key)?, HoldRow::decode(value)?);
        Ok(filter.matches_any([item]).then(|| HoldItem {
            hold,
            item: convert_text(item),
            lot: convert_text(lot),
        }))
    })
}

/// Lists by name the members that are limited to some sites. A name that `membership` lacks has its last limit.
pub fn list_site_rights(
    rows: &dyn Rows,
    membership: &kumo_chain::Membership,
    request: PageRequest<'_>,
) -> Result<Page<SiteRightsItem>, QueryError> {
    list_policies(rows, &[Table::MemberSites as u8], request, |key, value| {
        let ([member], limits) = (decode_key(key)?, SiteLimits(Some(value)));
        let limit = match membership.find_member(&member) {
            Some(member) => limits.find_limit(compute_key_id(&member.key)),
            None => limits.iter().last().unwrap_or_default(),
        };
        Ok(limit.sites.map(|sites| SiteRightsItem {
            member,
            sites: sites.iter().map(convert_text).collect(),
        }))
    })
}

/// Returns whether the site limit of the present or removed `member` includes `site`.
pub fn is_site_allowed(
    rows: &dyn Rows,
    member: &kumo_chain::Member,
    site: &str,
) -> Result<bool, QueryError> {
    if has_earlier_rules(rows) {
        return Ok(true);
    }
    let value = rows.get(&Table::MemberSites.encode_key(&[member.name.as_bytes()]))?;
    let limit = SiteLimits(value.as_deref()).find_limit(compute_key_id(&member.key));
    Ok(limit.allows_site(site.as_bytes()))
}

/// Lists the sites that have stock or a `site.set`, with one seek for each.
pub fn list_sites(rows: &dyn Rows, request: PageRequest<'_>) -> Result<Page<SiteItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_sites(rows, request).map(convert_page);
    }
    let (mut start, mut sites) = (decode_cursor(Table::Stock as u8, request)?, BTreeMap::new());
    // One more of either kind shows that the list continues.
    let max_count = request.limit.max(1).saturating_add(1);
    let prefix = [Table::Site as u8];
    scan_prefix(
        rows,
        &prefix,
        &[&prefix, &start[1..]].concat(),
        |key, value| {
            let item = decode_site(rows, key, value)?;
            sites.insert(item.site.clone(), item);
            Ok(if sites.len() < max_count {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        },
    )?;
    let is_listed = |value: &[u8]| StockRow::decode(value).map_or(true, |row| row.is_listed());
    for _ in 0..max_count {
        let Some(site) = seek_site(rows, &mut start, is_listed)? else {
            break;
        };
        sites.entry(site.clone()).or_insert(SiteItem {
            site,
            ..SiteItem::default()
        });
    }
    let mut page = PageBuilder::new(request);
    let _ = sites.into_iter().try_for_each(|(site, item)| {
        page.push(item, 0, || {
            hex::encode(Table::Stock.encode_key(&[site.as_bytes(), b""])) + "ff"
        })
    });
    Ok(page.page)
}

/// Earlier rules use the same first bytes for other tables.
fn list_policies<T>(
    rows: &dyn Rows,
    prefix: &[u8],
    request: PageRequest<'_>,
    decode: impl Fn(&[u8], &[u8]) -> Result<Option<T>, ViewError>,
) -> Result<Page<T>, QueryError> {
    match has_earlier_rules(rows) {
        true => Ok(PageBuilder::new(request).page),
        false => list_rows(rows, prefix, request, decode),
    }
}

pub(super) fn format_date(days_since_1970: u64) -> Option<String> {
    let time =
        jiff::Timestamp::from_second(i64::try_from(days_since_1970).ok()?.checked_mul(86_400)?)
            .ok()?;
    Some(time.strftime("%F").to_string())
}
