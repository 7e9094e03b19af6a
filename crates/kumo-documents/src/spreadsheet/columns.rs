//! The other names that stock systems and people give to a column.

use super::Schema;

/// The aliases of each column without separators, the most specific one first.
const ALIASES: [(&str, &str); 9] = [
    (
        "item",
        "itemcode productcode sku code product itemname productname name",
    ),
    (
        "site",
        "sitecode locationcode facilitycode facility warehouse sitename facilityname",
    ),
    ("name", "itemname productname"),
    ("unit", "unitofmeasure uom"),
    ("barcode", "gtin ean upc"),
    ("lot", "lotnumber lotno batch batchnumber batchno"),
    (
        "expires_on",
        "expirydate expirationdate expiry expiration expires expdate",
    ),
    ("quantity", "qty physicalqoh quantityonhand stockonhand"),
    (
        "counted",
        "count countedquantity physicalcount physicalqoh quantity qty",
    ),
];
/// These replace the aliases of their columns in a list of sites.
const SITE_LIST_ALIASES: [(&str, &str); 2] = [
    (
        "site",
        "sitecode locationcode facilitycode code location facility warehouse sitename facilityname name",
    ),
    ("name", "sitename locationname facilityname"),
];

/// Gives each column of `schema` that `names` lacks to its first alias whose index `has_values` accepts.
pub fn resolve_aliases(
    mut names: Vec<String>,
    schema: &Schema,
    has_values: impl Fn(usize) -> bool,
) -> Vec<String> {
    let overrides = SITE_LIST_ALIASES
        .iter()
        .filter(|_| schema.required == ["site"]);
    for column in schema.iter_columns() {
        let aliases = overrides
            .clone()
            .chain(&ALIASES)
            .find(|(name, _)| *name == column);
        let Some((_, aliases)) = aliases.filter(|_| !names.iter().any(|name| name == column))
        else {
            continue;
        };
        let indexes = Vec::from_iter(aliases.split(' ').filter_map(|alias| {
            names
                .iter()
                .position(|name| name.replace(['_', '.'], "") == alias)
        }));
        // An empty column of counts means that nothing is counted, not that the next alias has the counts.
        let index = indexes
            .iter()
            .find(|&&index| column == "counted" || has_values(index));
        if let Some(&index) = index.or(indexes.first()) {
            names[index] = column.to_owned();
        }
    }
    names
}
