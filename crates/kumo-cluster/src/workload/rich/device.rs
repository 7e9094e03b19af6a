//! The operation stream of one device in a rich workload.

use std::fmt::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Languages, generate_code, select};
use crate::workload::catalog::{Catalog, Uuid, Zipf};
use crate::workload::device::remove_random;

const OWN_SITE_COUNT: usize = 4;
const OWN_ITEM_COUNT: usize = 60;
const OPERATOR_COUNT: usize = 4;
const HOME_SITE_PROBABILITY: f64 = 0.8;
const OTHER_ITEM_PROBABILITY: f64 = 0.05;
const NOTE_PROBABILITY: f64 = 0.1;
const SHIFT_CHANGE_PROBABILITY: f64 = 0.01;
/// The number of keys that one device keeps JSON records under.
const RECORD_COUNT: usize = 150;

/// How a device's client names tasks and handoffs.
#[derive(Clone, Copy)]
enum NameStyle {
    Uuid,
    RandomCode,
    Sequential,
}

/// An unbounded stream of operations on a few sites and items. About half of the tasks and handoffs that
/// it creates stay open.
pub(in crate::workload) struct RichOperations {
    catalog: Arc<Catalog>,
    languages: Arc<Languages>,
    generator: ChaCha8Rng,
    contested_probability: f64,
    language_index: usize,
    /// Distinct sites, the home site first.
    sites: Vec<usize>,
    items: Vec<usize>,
    item_ranks: Zipf,
    /// Empty if the client sets no operator. The first is on duty.
    operators: Vec<String>,
    device_code: String,
    name_style: NameStyle,
    name_count: usize,
    open_tasks: Vec<String>,
    claimed_tasks: Vec<String>,
    open_handoffs: Vec<String>,
}

impl RichOperations {
    pub(in crate::workload) fn new(
        catalog: Arc<Catalog>,
        languages: Arc<Languages>,
        mut generator: ChaCha8Rng,
        contested_probability: f64,
    ) -> Self {
        use NameStyle::{RandomCode, Sequential, Uuid};
        let language_index = generator.random_range(0..languages.0.len());
        let operator_count = OPERATOR_COUNT * generator.random_range(0..2);
        let mut sample_name = || languages.0[language_index].sample_name(&mut generator);
        Self {
            operators: (0..operator_count)
                .map(|_| format!("{} {}", sample_name(), sample_name()))
                .collect(),
            sites: rand::seq::index::sample(
                &mut generator,
                catalog.site_names.len(),
                OWN_SITE_COUNT,
            )
            .into_vec(),
            items: (0..OWN_ITEM_COUNT)
                .map(|_| catalog.items.sample(&mut generator))
                .collect(),
            item_ranks: Zipf::new(OWN_ITEM_COUNT),
            device_code: generate_code(&mut generator, 7),
            name_style: *select(&[Uuid, Uuid, RandomCode, Sequential], &mut generator),
            name_count: 0,
            open_tasks: Vec::new(),
            claimed_tasks: Vec::new(),
            open_handoffs: Vec::new(),
            language_index,
            contested_probability,
            catalog,
            languages,
            generator,
        }
    }

    /// Makes `home_site`, if there is one, the site of most operations.
    pub(in crate::workload) fn with_home_site(mut self, home_site: Option<usize>) -> Self {
        if let Some(site) = home_site {
            let index = self.sites.iter().position(|&other| other == site);
            self.sites.swap(0, index.unwrap_or(0));
            self.sites[0] = site;
        }
        self
    }

    /// Returns the JSON members of the next operation.
    fn generate_fields(&mut self) -> String {
        if self.generator.random_bool(self.contested_probability) {
            return self.catalog.sample_contested_fields(&mut self.generator);
        }
        match self.generator.random_range(0..100) {
            0..29 => self.generate_single_site("stock.receive"),
            29..58 => self.generate_single_site("stock.issue"),
            58..70 => format!(r#""type":"stock.move",{}"#, self.generate_transfer()),
            70..78 => self.generate_task_creation(),
            78..84 => self.generate_claim(),
            84..89 => self.generate_completion(),
            89..93 => self.generate_offer(),
            93..96 => self.generate_acceptance(),
            _ => self.generate_record(),
        }
    }

    fn sample_text(&mut self, word_counts: RangeInclusive<usize>) -> String {
        let word_count = self.generator.random_range(word_counts);
        self.languages.0[self.language_index].sample_text(&mut self.generator, word_count)
    }

    fn sample_site(&mut self) -> String {
        let site = match self.generator.random_bool(HOME_SITE_PROBABILITY) {
            true => self.sites[0],
            false => *select(&self.sites[1..], &mut self.generator),
        };
        self.catalog.site_names[site].clone()
    }

    /// Returns the members `item` and `lot`, and a quantity that is a multiple of its item's pack size.
    fn generate_goods(&mut self) -> (String, usize) {
        let (catalog, generator) = (&self.catalog, &mut self.generator);
        let index = match generator.random_bool(OTHER_ITEM_PROBABILITY) {
            true => catalog.items.sample(generator),
            false => self.items[self.item_ranks.sample(generator)],
        };
        let item = &catalog.item_names[index];
        let lot = catalog.get_lot_name(index, catalog.lots.sample(generator));
        let quantity = catalog.sample_quantity(generator).div_ceil(4) * [1, 1, 2, 5][index % 4];
        (format!(r#""item":"{item}","lot":"{lot}""#), quantity)
    }

    fn generate_single_site(&mut self, kind: &str) -> String {
        let (site, (goods, quantity)) = (self.sample_site(), self.generate_goods());
        let row = format!(r#""site":"{site}",{goods}"#);
        (self.catalog.sample_count(&mut self.generator, &row, 58))
            .unwrap_or_else(|| format!(r#""type":"{kind}",{row},"quantity":{quantity}"#))
    }

    fn generate_transfer(&mut self) -> String {
        let (goods, quantity) = self.generate_goods();
        let mut sites = [
            self.sites[0],
            *select(&self.sites[1..], &mut self.generator),
        ];
        sites.rotate_left(self.generator.random_range(0..2));
        let [from, to] = sites.map(|site| &self.catalog.site_names[site]);
        format!(r#""from":"{from}","to":"{to}",{goods},"quantity":{quantity}"#)
    }

    fn generate_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        match self.name_style {
            NameStyle::Uuid => Uuid::generate(&mut self.generator).to_string(),
            NameStyle::RandomCode => format!("{prefix}_{}", generate_code(&mut self.generator, 16)),
            NameStyle::Sequential => {
                format!("{prefix}-{}-{:06}", self.device_code, self.name_count)
            }
        }
    }

    fn generate_task_creation(&mut self) -> String {
        let (task, site) = (self.generate_name("TASK"), self.sample_site());
        let title = self.sample_text(2..=7);
        self.open_tasks.push(task.clone());
        format!(r#""type":"task.create","task":"{task}","site":"{site}","title":"{title}""#)
    }

    fn generate_claim(&mut self) -> String {
        let Some(task) = remove_random(&mut self.open_tasks, &mut self.generator) else {
            return self.generate_task_creation();
        };
        self.claimed_tasks.push(task.clone());
        format!(r#""type":"task.claim","task":"{task}""#)
    }

    fn generate_completion(&mut self) -> String {
        match remove_random(&mut self.claimed_tasks, &mut self.generator) {
            Some(task) => format!(r#""type":"task.complete","task":"{task}""#),
            None => self.generate_claim(),
        }
    }

    fn generate_offer(&mut self) -> String {
        let (handoff, transfer) = (self.generate_name("WB"), self.generate_transfer());
        self.open_handoffs.push(handoff.clone());
        format!(r#""type":"handoff.offer","handoff":"{handoff}",{transfer}"#)
    }

    fn generate_acceptance(&mut self) -> String {
        match remove_random(&mut self.open_handoffs, &mut self.generator) {
            Some(handoff) => format!(r#""type":"handoff.accept","handoff":"{handoff}""#),
            None => self.generate_offer(),
        }
    }

    fn generate_record(&mut self) -> String {
        let index = self.generator.random_range(0..RECORD_COUNT);
        let (site, remark) = (self.sample_site(), self.sample_text(0..=5));
        let generator = &mut self.generator;
        let (kind, value) = if index % 3 == 0 {
            let readings = (0..4).map(|_| f64::from(generator.random_range(20..80)) / 10.0);
            let readings: Vec<f64> = readings.collect();
            let value = serde_json::json!({
                "site": site,
                "temperatures_c": readings,
                "power": select(&["solar", "solar", "grid", "generator"], generator),
                "alarm": generator.random_bool(0.03),
                "remark": remark,
            });
            ("cold-chain", value)
        } else {
            let language = &self.languages.0[self.language_index];
            let names = [(); 2].map(|()| language.sample_name(generator));
            let value = serde_json::json!({
                "head": names.join(" "),
                "members": {"adults": generator.random_range(1..5), "children": generator.random_range(0..8)},
                "shelter": format!("block {}/{}", generator.random_range(1..30), generator.random_range(1..200)),
                "needs": [select(&["food", "water", "medical", "shelter"], generator)],
                "remark": remark,
            });
            ("household", value)
        };
        let code = &self.device_code;
        format!(r#""type":"kv.put","key":"{kind}/{code}/{index:04}","value":{value}"#)
    }
}

impl Iterator for RichOperations {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        let mut line = format!("{{{}", self.generate_fields());
        if self.generator.random_bool(NOTE_PROBABILITY) {
            write!(line, r#","note":"{}""#, self.sample_text(3..=14)).ok()?;
        }
        if !self.operators.is_empty() {
            let is_shift_change = self.generator.random_bool(SHIFT_CHANGE_PROBABILITY);
            self.operators.rotate_left(is_shift_change.into());
            write!(line, r#","operator":"{}""#, self.operators[0]).ok()?;
        }
        Some(line + "}")
    }
}
