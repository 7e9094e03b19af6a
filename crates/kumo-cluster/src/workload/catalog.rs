//! The keys of the standard workload and their distributions.

use std::fmt;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

/// The number of sites, unless more camps return.
pub(super) const SITE_COUNT: usize = 150;
pub(super) const LOT_COUNT: usize = 3;
const NOTE_PROBABILITY: f64 = 0.1;
const MAX_QUANTITY: usize = 100;
const VOCABULARY_SIZE: usize = 1_000;

/// Independent random streams of one seed.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    Catalog,
    Setup,
    Scenario,
    RichCatalog,
    Device(usize),
    Live(usize),
}

impl Stream {
    pub(super) fn create_generator(self, seed: u64) -> ChaCha8Rng {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(match self {
            Stream::Catalog => 0,
            Stream::Setup => 1,
            Stream::Scenario => 2,
            Stream::RichCatalog => 3,
            Stream::Device(index) => (1 << 32) + index as u64,
            Stream::Live(index) => (2 << 32) + index as u64,
        });
        generator
    }
}

/// A Zipf distribution with exponent 1 over `0..count`.
#[derive(Clone)]
pub(super) struct Zipf {
    sampler: WeightedAliasIndex<f64>,
    weight_sum: f64,
}

impl Zipf {
    pub(super) fn new(count: usize) -> Zipf {
        Zipf::from_weights((1..=count.max(1)).map(|rank| 1.0 / rank as f64).collect())
    }

    /// Creates a sampler with other `weights`, for which [`Zipf::get_probability`] does not hold.
    pub(super) fn from_weights(weights: Vec<f64>) -> Zipf {
        let weight_sum = weights.iter().sum();
        let sampler = WeightedAliasIndex::new(weights).expect("the weights are positive");
        Zipf {
            sampler,
            weight_sum,
        }
    }

    /// Divides the indexes into `part_count` sets of nearly equal probability, and returns a sampler of each.
    /// No index may have a probability above that of a set.
    pub(super) fn split_evenly(&self, index_count: usize, part_count: usize) -> Vec<Zipf> {
        let mut parts = vec![(0.0, vec![0.0; index_count]); part_count];
        for index in 0..index_count {
            parts.sort_by(|left, right| f64::total_cmp(&left.0, &right.0));
            let (sum, weights) = &mut parts[0];
            weights[index] = self.get_probability(index);
            *sum += weights[index];
        }
        let create_part = |(_, weights)| Zipf {
            sampler: WeightedAliasIndex::new(weights).expect("each part has an index"),
            weight_sum: self.weight_sum,
        };
        parts.into_iter().map(create_part).collect()
    }

    pub(super) fn sample(&self, generator: &mut ChaCha8Rng) -> usize {
        self.sampler.sample(generator)
    }

    pub(super) fn get_probability(&self, index: usize) -> f64 {
        1.0 / ((index + 1) as f64 * self.weight_sum)
    }
}

/// A random version 4 UUID.
#[derive(Clone, Copy)]
pub(super) struct Uuid(u128);

impl Uuid {
    pub(super) fn generate(generator: &mut ChaCha8Rng) -> Uuid {
        const FIXED_MASK: u128 = 0xf << 76 | 0b11 << 62;
        const FIXED_BITS: u128 = 0x4 << 76 | 0b10 << 62;
        Uuid(generator.random::<u128>() & !FIXED_MASK | FIXED_BITS)
    }
}

impl fmt::Display for Uuid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = |shift: u32, width: u32| (self.0 >> shift) as u64 & ((1 << width) - 1);
        let parts = [
            bits(96, 32),
            bits(80, 16),
            bits(64, 16),
            bits(48, 16),
            bits(0, 48),
        ];
        let [a, b, c, d, e] = parts;
        write!(formatter, "{a:08x}-{b:04x}-{c:04x}-{d:04x}-{e:012x}")
    }
}

/// A stock key whose only pallet several offline devices try to issue.
#[derive(Clone, Copy)]
pub(super) struct ScarceLot {
    pub(super) site: usize,
    pub(super) item: usize,
    pub(super) serial: usize,
}

/// Names and distributions that all streams of one workload share.
#[derive(Clone)]
pub(super) struct Catalog {
    /// The share of all operations that are counts.
    pub(super) count_percent: u8,
    pub(super) site_names: Vec<String>,
    pub(super) item_names: Vec<String>,
    /// One set of lots for all items, or one for each item.
    pub(super) lot_names: Vec<String>,
    pub(super) sites: Zipf,
    pub(super) items: Zipf,
    pub(super) lots: Zipf,
    pub(super) quantities: Zipf,
    pub(super) words: Zipf,
    pub(super) vocabulary: Vec<String>,
    /// Tasks of the setup that several offline devices try to claim.
    pub(super) contested_tasks: Vec<Uuid>,
    pub(super) scarce_lots: Vec<ScarceLot>,
}

impl Catalog {
    pub(super) fn new(
        seed: u64,
        site_count: usize,
        item_count: usize,
        contested_count: usize,
        count_percent: u8,
    ) -> Catalog {
        let generator = &mut Stream::Catalog.create_generator(seed);
        let (sites, items) = (Zipf::new(site_count), Zipf::new(item_count));
        Catalog {
            count_percent,
            site_names: (0..site_count)
                .map(|index| format!("site-{index:03}"))
                .collect(),
            item_names: (0..item_count)
                .map(|index| format!("item-{index:04}"))
                .collect(),
            lot_names: (0..LOT_COUNT).map(|index| format!("lot-{index}")).collect(),
            lots: Zipf::new(LOT_COUNT),
            quantities: Zipf::new(MAX_QUANTITY),
            words: Zipf::new(VOCABULARY_SIZE),
            vocabulary: (0..VOCABULARY_SIZE)
                .map(|_| generate_word(generator))
                .collect(),
            contested_tasks: (0..contested_count)
                .map(|_| Uuid::generate(generator))
                .collect(),
            scarce_lots: (0..contested_count)
                .map(|serial| ScarceLot {
                    site: sites.sample(generator),
                    item: items.sample(generator),
                    serial,
                })
                .collect(),
            sites,
            items,
        }
    }

    pub(super) fn sample_site(&self, generator: &mut ChaCha8Rng) -> &str {
        &self.site_names[self.sites.sample(generator)]
    }

    pub(super) fn sample_item(&self, generator: &mut ChaCha8Rng) -> &str {
        &self.item_names[self.items.sample(generator)]
    }

    pub(super) fn sample_lot(&self, generator: &mut ChaCha8Rng) -> &str {
        &self.lot_names[self.lots.sample(generator)]
    }

    pub(super) fn get_lot_name(&self, item: usize, lot: usize) -> &str {
        &self.lot_names[(item * LOT_COUNT + lot) % self.lot_names.len()]
    }

    /// Returns the JSON members of an issue of a scarce lot, or of a claim of a contested task.
    pub(super) fn sample_contested_fields(&self, generator: &mut ChaCha8Rng) -> String {
        let index = generator.random_range(0..self.scarce_lots.len());
        if generator.random_bool(0.5) {
            let fields = self.format_scarce_fields(self.scarce_lots[index]);
            format!(r#""type":"stock.issue",{fields}"#)
        } else {
            let task = self.contested_tasks[index];
            format!(r#""type":"task.claim","task":"{task}""#)
        }
    }

    /// Returns the operation that opens the stock row with the JSON members `row`.
    pub(super) fn format_opening_stock(&self, row: &str, quantity: u64) -> String {
        match self.count_percent {
            0 => format!(r#"{{"type":"stock.receive",{row},"quantity":{quantity}}}"#),
            _ => format!(r#"{{"type":"stock.count",{row},"counted":{quantity}}}"#),
        }
    }

    /// May return the JSON members of a count of `row`, to replace a kind of operation that is `replaced_percent` of
    /// all. The figure is independent of the balance, so it compresses worse than a real one.
    pub(super) fn sample_count(
        &self,
        generator: &mut ChaCha8Rng,
        row: &str,
        replaced_percent: u32,
    ) -> Option<String> {
        (self.count_percent > 0
            && generator.random_ratio(self.count_percent.into(), replaced_percent))
        .then(|| {
            let counted = generator.random_range(1_000..2_000);
            format!(r#""type":"stock.count",{row},"counted":{counted}"#)
        })
    }

    /// Returns the JSON object with the members `fields`, and sometimes a note.
    pub(super) fn finish_operation(&self, generator: &mut ChaCha8Rng, fields: &str) -> String {
        if !generator.random_bool(NOTE_PROBABILITY) {
            return format!("{{{fields}}}");
        }
        let word_count = generator.random_range(3..=8);
        let note = self.sample_text(generator, word_count);
        format!(r#"{{{fields},"note":"{note}"}}"#)
    }

    pub(super) fn sample_quantity(&self, generator: &mut ChaCha8Rng) -> usize {
        self.quantities.sample(generator) + 1
    }

    /// Returns `word_count` words separated by spaces. They need no JSON escaping.
    pub(super) fn sample_text(&self, generator: &mut ChaCha8Rng, word_count: usize) -> String {
        let words = (0..word_count).map(|_| self.vocabulary[self.words.sample(generator)].as_str());
        words.collect::<Vec<_>>().join(" ")
    }

    /// Returns the JSON members that name one unit of `scarce_lot`.
    pub(super) fn format_scarce_fields(&self, scarce_lot: ScarceLot) -> String {
        let ScarceLot { site, item, serial } = scarce_lot;
        let (site, item) = (&self.site_names[site], &self.item_names[item]);
        format!(r#""site":"{site}","item":"{item}","lot":"pallet-{serial}","quantity":1"#)
    }

    /// Returns the JSON members of a `task.create` of `task`.
    pub(super) fn format_task_creation(&self, generator: &mut ChaCha8Rng, task: Uuid) -> String {
        let (site, title) = (self.sample_site(generator), self.sample_text(generator, 2));
        format!(r#""type":"task.create","task":"{task}","site":"{site}","title":"{title}""#)
    }
}

fn generate_word(generator: &mut ChaCha8Rng) -> String {
    const CONSONANTS: &[u8] = b"bcdfghklmnprstvw";
    const VOWELS: &[u8] = b"aeiou";
    let letter_count = generator.random_range(3..=8);
    (0..letter_count)
        .map(|index| {
            let letters = if index % 2 == 0 { CONSONANTS } else { VOWELS };
            char::from(letters[generator.random_range(0..letters.len())])
        })
        .collect()
}
