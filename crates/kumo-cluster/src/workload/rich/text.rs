//! Generated text in several scripts, with Zipf words and preferred successors.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::workload::catalog::Zipf;

const VOCABULARY_SIZE: usize = 6_000;
const SUCCESSOR_COUNT: usize = 4;
const SUCCESSOR_PROBABILITY: f64 = 0.35;
const NUMBER_PROBABILITY: f64 = 0.06;

/// The consonants and vowels of each script. Any sequence of them is in NFC.
const SCRIPTS: [(&str, &str); 5] = [
    ("bcdfghklmnnprrsstttvw", "aaeeeiou"),
    ("bcdfgjllmnnpqrrsstv", "aaeeéèiou"),
    ("بتجحخدرزسشصطعفقكللممنه", "اااويي"),
    ("कखगचजटतदधनपबभमयररलवशसह", "ाािीुेो"),
    ("бвгдзклмннпррссттхчш", "аеиіооуя"),
];

pub(super) struct Language {
    vocabulary: Vec<String>,
    successors: Vec<[usize; SUCCESSOR_COUNT]>,
    words: Zipf,
}

impl Language {
    /// Returns one language per script. The first is ASCII.
    pub(super) fn generate_all(generator: &mut ChaCha8Rng) -> Vec<Language> {
        let generate = |(consonants, vowels): (&str, &str)| {
            let letters = [consonants, vowels].map(|text| Vec::from_iter(text.chars()));
            let words = Zipf::new(VOCABULARY_SIZE);
            Language {
                vocabulary: (0..VOCABULARY_SIZE)
                    .map(|rank| generate_word(generator, &letters, rank))
                    .collect(),
                successors: (0..VOCABULARY_SIZE)
                    .map(|_| std::array::from_fn(|_| words.sample(generator)))
                    .collect(),
                words,
            }
        };
        SCRIPTS.map(generate).into()
    }

    /// Returns `word_count` words and numbers separated by spaces.
    pub(super) fn sample_text(&self, generator: &mut ChaCha8Rng, word_count: usize) -> String {
        let mut word = self.words.sample(generator);
        let tokens = (0..word_count).map(|_| {
            if generator.random_bool(NUMBER_PROBABILITY) {
                return generator.random_range(1..500).to_string();
            }
            word = match generator.random_bool(SUCCESSOR_PROBABILITY) {
                true => self.successors[word][generator.random_range(0..SUCCESSOR_COUNT)],
                false => self.words.sample(generator),
            };
            self.vocabulary[word].clone()
        });
        tokens.collect::<Vec<_>>().join(" ")
    }

    /// Returns a word of uniform rank, as a proper name has.
    pub(super) fn sample_name(&self, generator: &mut ChaCha8Rng) -> &str {
        &self.vocabulary[generator.random_range(0..VOCABULARY_SIZE)]
    }
}

/// A word of lower `rank` is shorter. The longest has 10 letters.
fn generate_word(generator: &mut ChaCha8Rng, letters: &[Vec<char>; 2], rank: usize) -> String {
    let min_length = 2 + (rank + 1).ilog2() as usize / 3;
    let letter_count = generator.random_range(min_length..=min_length + 4);
    (0..letter_count)
        .filter_map(|index| letters[index % 2].choose(generator))
        .collect()
}
