//! Derives from history which rows of an export may have changed.

use std::collections::BTreeSet;

use serde_json::Value;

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
    pub fn add_object(&mut self, object: &Value, outer_sites: &[&str]) {
        let get_name = |field| {
            object[field]
                .as_str()
                .or_else(|| object[format!("observed_{field}")].as_str())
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
            .extend::<&[_]>(match object["type"].as_str().unwrap_or_default() {
                "handoff.accept" | "handoff.cancel" if !has_route() => &["movements", "stock"],
                "conflict.correct" | "conflict.resolve"
                    if !object["observed_operations"].is_array() =>
                {
                    &["movements", "stock"]
                }
                "lot.set" | "lot.hold" | "lot.release" | "stock.release" | "shipment.join" => {
                    &["stock"]
                }
                "item.set" => &["items"],
                _ => &[],
            });
        let fields = object
            .as_object()
            .into_iter()
            .flat_map(|fields| fields.values());
        for element in fields.filter_map(Value::as_array).flatten() {
            self.add_object(element, &sites);
        }
    }
}
