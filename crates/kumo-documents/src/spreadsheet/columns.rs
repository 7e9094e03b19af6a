//! The other names that stock systems and people give to a column.

use super::Schema;

/// The aliases of each column without separators, the most specific one first.
const ALIASES: [(&str, &str); 12] = [
    ("device", "devicename tablet tabletname member name"),
    ("site_name", "sitename campname"),
    ("role", "roles"),
    (
        "item",
        "itemcode productcode sku code product itemname productname name",
    ),
    (
        "site",
        "sitecode locationcode facilitycode facility warehouse camp sitename facilityname",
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

/// For some columns, the words of which a further alias has at least one, and its other possible words.
const COMPOUND_ALIASES: [(&str, &str, &str); 3] = [
    ("lot", "lot batch", "serial number no nr id code"),
    (
        "counted",
        "count counted physical actual",
        "qty quantity stock",
    ),
    ("expires_on", "expiry expiration exp", "date of"),
];

fn is_compound_alias(column: &str, name: &str) -> bool {
    let words = || {
        (name.split(|character: char| !character.is_alphanumeric())).filter(|word| !word.is_empty())
    };
    let contains_word = |list: &str, word| list.split(' ').any(|other| other == word);
    COMPOUND_ALIASES
        .iter()
        .any(|(other, key_words, other_words)| {
            *other == column
                && words().any(|word| contains_word(key_words, word))
                && words()
                    .all(|word| contains_word(key_words, word) || contains_word(other_words, word))
        })
}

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
        let mut indexes = Vec::from_iter(aliases.split(' ').filter_map(|alias| {
            names
                .iter()
                .position(|name| name.replace(['_', '.'], "") == alias)
        }));
        // Beside a column of counts, this one has the ledger's quantity.
        let is_ledger =
            |&index: &usize| column == "counted" && ["quantity", "qty"].contains(&&*names[index]);
        let mut compound_indexes = Vec::from_iter(
            (0..names.len()).filter(|&index| is_compound_alias(column, &names[index])),
        );
        if indexes.iter().all(is_ledger) && !compound_indexes.is_empty() {
            // Some programs call their own quantity the actual one.
            if compound_indexes
                .iter()
                .any(|&index| names[index].contains("actual"))
            {
                compound_indexes.append(&mut indexes);
            }
            // These have no order of preference, so the caller refuses several.
            compound_indexes
                .into_iter()
                .for_each(|index| names[index] = column.to_owned());
            continue;
        }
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
