//! Variations of the standard workload, so that the pack codec is not tuned to one generator.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

/// A change to the names or the text of operations.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Style {
    /// No change.
    Standard,
    /// Tasks and handoffs are numbered.
    SequentialIds,
    /// Tasks and handoffs have 26 random base-32 characters.
    Base32Ids,
    /// Sites and items have random names, whose order is unrelated to their frequency.
    RandomNames,
    /// Notes and titles are in Cyrillic, Arabic or Chinese characters.
    MixedScripts,
    /// One operation in 100 is a `kv.put` of about 4 KiB.
    LargeValues,
}

impl Style {
    /// Every style.
    pub const ALL: [Self; 6] = [
        Self::Standard,
        Self::SequentialIds,
        Self::Base32Ids,
        Self::RandomNames,
        Self::MixedScripts,
        Self::LargeValues,
    ];
}

/// Returns the JSON operations `lines` in `style`.
pub fn apply_style(lines: &[String], style: Style) -> Vec<String> {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let mut new_names = BTreeMap::new();
    let restyle = |line: &String| {
        if matches!(style, Style::LargeValues) && random.random_bool(0.01) {
            return generate_large_put(random).to_string();
        }
        let mut operation: BTreeMap<String, Value> =
            serde_json::from_str(line).expect("generated JSON is valid");
        for (field, value) in &mut operation {
            let Value::String(text) = value else { continue };
            let name_count = new_names.len();
            let new_name = match (style, field.as_str()) {
                (Style::SequentialIds, "task" | "handoff") => format!("{field}-{name_count:06}"),
                (Style::Base32Ids, "task" | "handoff") => generate_base32(random, 26),
                (Style::RandomNames, "site" | "from" | "to" | "item") => {
                    generate_base32(random, 10)
                }
                (Style::MixedScripts, "note" | "title") => {
                    let first_letter = [0x430, 0x628, 0x4e00][random.random_range(0..3)];
                    *text = text
                        .chars()
                        .map(|letter| transliterate(letter, first_letter))
                        .collect();
                    continue;
                }
                _ => continue,
            };
            *text = new_names.entry(text.clone()).or_insert(new_name).clone();
        }
        json!(operation).to_string()
    };
    lines.iter().map(restyle).collect()
}

fn transliterate(letter: char, first_letter: u32) -> char {
    let offset = u32::from(letter).checked_sub(u32::from('a'));
    offset
        .and_then(|offset| char::from_u32(first_letter + offset))
        .unwrap_or(letter)
}

fn generate_base32(random: &mut ChaCha8Rng, length: usize) -> String {
    const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    (0..length)
        .map(|_| char::from(ALPHABET[random.random_range(0..32)]))
        .collect()
}

fn generate_large_put(random: &mut ChaCha8Rng) -> Value {
    let readings: Value = (0..100)
        .map(|minute| json!({"minute": minute, "celsius": random.random_range(0..90), "ok": true}))
        .collect();
    json!({"type": "kv.put", "key": generate_base32(random, 4), "value": readings})
}
