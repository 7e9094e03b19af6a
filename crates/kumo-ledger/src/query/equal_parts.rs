//! Lists the parts that only a clerk can tell from a repetition.

use kumo_view::Rows;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    NameFilter, Page, PageRequest, QueryError, convert_text, has_earlier_rules, list_rows,
};
use crate::rows::{Table, TransitRow, decode_key};

/// A part that has the same goods as a concurrent one. It flags no row once all parts add up to the dispatch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EqualPartItem {
    /// The name of the shipment.
    pub shipment: String,
    /// The site that has received it.
    pub site: String,
    /// The entry of the later part. Reverse it if both parts are the same goods.
    pub id: String,
    /// If they are different goods, put any value under this key.
    pub key: String,
}

/// Lists by shipment the equal parts at `site` on which no clerk has decided.
pub fn list_equal_parts(
    rows: &dyn Rows,
    site: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<EqualPartItem>, QueryError> {
    let (site, has_parts) = (NameFilter::new(site), !has_earlier_rules(rows));
    list_rows(rows, &[Table::Transit as u8], request, |key, value| {
        let mut items = Vec::new();
        let row = has_parts.then(|| TransitRow::decode(value)).transpose()?;
        let records = row.into_iter().flat_map(|row| row.parts);
        for part in records.filter_map(|parts| parts.equal_part) {
            let [shipment]: [String; 1] = decode_key(key)?;
            let key = format!("equal-parts/{}", part.id);
            if site.matches_any([&part.site[..]])
                && rows
                    .get(&Table::Value.encode_key(&[key.as_bytes()]))?
                    .is_none()
            {
                items.push(EqualPartItem {
                    shipment,
                    site: convert_text(&part.site),
                    id: part.id.to_string(),
                    key,
                });
            }
        }
        Ok(items)
    })
}
