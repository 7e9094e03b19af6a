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
use crate::operation::SiteList;
use crate::rows::{HoldRow, ItemRow, LotRow, SiteRow, StockRow, Table, decode_key, decode_record};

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
        let ([item], row) = (decode_key(key)?, decode_record::<ItemRow<'_>>(value)?);
        let [name, unit, barcode] =
            [row.name, row.unit, row.barcode].map(|text| text.map(convert_text));
        Ok(filter.matches_any(row.barcode).then_some(CatalogueItem {
            item,
            name,
            unit,
            barcode,
            protected: row.is_protected,
        }))
    })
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
        let ([item, lot], row) = (decode_key(key)?, decode_record::<LotRow>(value)?);
        let expires_on = row.expires_on.and_then(format_date);
        let is_selected = last_date.is_none() || (expires_on.is_some() && expires_on <= last_date);
        Ok(is_selected.then_some(LotItem {
            item,
            lot,
            expires_on,
            held: row.hold_count > 0,
        }))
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
        let ([hold], HoldRow { item, lot }) = (decode_key(key)?, decode_record(value)?);
        Ok(filter.matches_any([item]).then(|| HoldItem {
            hold,
            item: convert_text(item),
            lot: convert_text(lot),
        }))
    })
}

/// Lists by name the members that are limited to some sites.
pub fn list_site_rights(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<SiteRightsItem>, QueryError> {
    list_policies(rows, &[Table::MemberSites as u8], request, |key, value| {
        let [member] = decode_key(key)?;
        Ok(Some(SiteRightsItem {
            member,
            sites: SiteList(value).iter().map(convert_text).collect(),
        }))
    })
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
            let ([site], row) = (decode_key(key)?, decode_record::<SiteRow<'_>>(value)?);
            let [name, escrow_owner] =
                [row.name, row.escrow_owner].map(|text| text.map(convert_text));
            sites.insert(
                site.clone(),
                SiteItem {
                    site,
                    name,
                    escrow_owner,
                },
            );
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
