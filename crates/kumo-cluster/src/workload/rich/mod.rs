//! Rich data: long names, correlated fields, text in several scripts, and JSON records.

mod device;
mod text;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

pub(super) use device::RichOperations;
use text::Language;

use super::catalog::{Catalog, LOT_COUNT, Stream};

const SITE_KINDS: [&str; 5] = [
    "warehouse",
    "field clinic",
    "transit camp",
    "depot",
    "school",
];
const PACKAGES: [&str; 6] = [
    "mg tablets",
    "ml vial",
    "kg sack",
    "piece kit",
    "l can",
    "m roll",
];

/// What the devices of a rich workload share besides the [`Catalog`].
pub(super) struct Languages(Vec<Language>);

/// Gives `catalog` names of 10 to 40 bytes, and each item its own lots.
pub(super) fn enrich_catalog(catalog: &mut Catalog, seed: u64) -> Languages {
    let generator = &mut Stream::RichCatalog.create_generator(seed);
    let languages = Language::generate_all(generator);
    for (index, name) in catalog.site_names.iter_mut().enumerate() {
        let word = languages[index % 2].sample_name(generator);
        *name = format!("{word} {} {}", select(&SITE_KINDS, generator), index + 1);
    }
    for (index, name) in catalog.item_names.iter_mut().enumerate() {
        let word = languages[0].sample_name(generator);
        let size = select(&[5, 10, 25, 50, 100, 250, 500], generator);
        *name = format!(
            "{word} {size} {} ({index:04})",
            select(&PACKAGES, generator)
        );
    }
    let generate_lot = |_| {
        let (year, month) = (
            generator.random_range(27..31),
            generator.random_range(1..=12),
        );
        format!("{} exp 20{year}-{month:02}", generate_code(generator, 6))
    };
    catalog.lot_names = (0..catalog.item_names.len() * LOT_COUNT)
        .map(generate_lot)
        .collect();
    Languages(languages)
}

fn select<'a, T>(values: &'a [T], generator: &mut ChaCha8Rng) -> &'a T {
    &values[generator.random_range(0..values.len())]
}

/// Returns `length` random base-32 digits.
pub(super) fn generate_code(generator: &mut ChaCha8Rng, length: usize) -> String {
    const DIGITS: &[u8] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    (0..length)
        .map(|_| char::from(*select(DIGITS, generator)))
        .collect()
}
