//! Derives from history which rows of an export may have changed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::value::RawValue;

/// The fields whose elements may name stock. No other is parsed, since a stored value may be any JSON.
const LIST_FIELDS: [&str; 4] = ["operations", "observed_operations", "lines", "changes"];

/// The texts and the lists of a JSON object.
#[derive(Default, Deserialize)]
#[serde(from = "BTreeMap<String, Box<RawValue>>")]
pub struct Object {
    texts: BTreeMap<String, String>,
    lists: BTreeMap<String, Vec<Object>>,
}

impl From<BTreeMap<String, Box<RawValue>>> for Object {
    fn from(fields: BTreeMap<String, Box<RawValue>>) -> Self {
        let mut object = Self::default();
        for (name, json) in fields {
            match LIST_FIELDS.contains(&&*name) {
                true => object
                    .lists
                    .extend(serde_json::from_str(json.get()).map(|list| (name, list))),
                false => object
                    .texts
                    .extend(serde_json::from_str(json.get()).map(|text| (name, text))),
            }
        }
        object
    }
}

impl Object {
    fn get_text(&self, field: &str) -> Option<&str> {
        self.texts.get(field).map(String::as_str)
    }
}

/// An item of history.
#[derive(Deserialize)]
pub struct Entry {
    pub position: i64,
    pub id: String,
    #[serde(default)]
    pub operation: Option<Object>,
}

/// The site and item of a stock card.
pub type CardKey = [String; 2];

#[derive(Default)]
pub struct Changes {
    pub cards: BTreeSet<CardKey>,
    /// The tables in which other rows may have changed too.
    pub whole_tables: BTreeSet<&'static str>,
}

impl Changes {
    pub fn everything() -> Self {
        Self {
            whole_tables: ["movements", "stock", "items"].into(),
            ..Self::default()
        }
    }

    /// Adds what `object` names: an operation, or one of its elements, whose parents name `outer_sites`.
    pub fn add_object(&mut self, object: &Object, outer_sites: &[&str]) {
        let get_name = |field| {
            object
                .get_text(field)
                .or_else(|| object.get_text(&format!("observed_{field}")))
        };
        let own_sites = ["site", "from", "to"].into_iter().filter_map(get_name);
        let sites = Vec::from_iter(own_sites.chain(outer_sites.iter().copied()));
        if let Some(item) = get_name("item") {
            self.cards
                .extend(sites.iter().map(|site| [site, item].map(str::to_owned)));
        }
        // Under earlier rules, an operation can move goods that it does not name.
        let has_route = || {
            ["from", "to", "item"]
                .into_iter()
                .all(|field| get_name(field).is_some())
        };
        self.whole_tables
            .extend::<&[_]>(match object.get_text("type").unwrap_or_default() {
                "handoff.accept" | "handoff.cancel" if !has_route() => &["movements", "stock"],
                "conflict.correct" | "conflict.resolve"
                    if !object.lists.contains_key("observed_operations") =>
                {
                    &["movements", "stock"]
                }
                "lot.set" | "lot.hold" | "lot.release" | "stock.release" | "shipment.join" => {
                    &["stock"]
                }
                "item.set" => &["items"],
                // A raise converts rows that it does not name.
                "rules.set" => &["movements", "stock", "items"],
                _ => &[],
            });
        for element in object.lists.values().flatten() {
            self.add_object(element, &sites);
        }
    }
}
