//! Holding a large batch in one pass has the result of holding its entries one by one.

use kumo_log::{EntriesBuilder, EntryFields, Head, LogWriter, Payload, Run, batch::Batch};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::fleet::{Fleet, OPERATION, build_keypair};
use crate::{BatchId, Graph};

const MEMBER_COUNT: usize = 5;

/// Returns runs of one entry. A few entries are invalid, on a cycle, no operation, or of a writer that is no member.
fn generate_runs(graph: &Graph, random: &mut ChaCha8Rng) -> Vec<Run> {
    let database = *graph.chain().database();
    let open_log = |index| LogWriter::new(build_keypair(index), database, [0; 16]);
    let mut writers = Vec::from_iter((0..=MEMBER_COUNT).map(open_log));
    let generate_run = |_| {
        let writer_count = MEMBER_COUNT + usize::from(random.random_ratio(1, 20));
        let mut heads = Vec::from_iter(writers.sample(random, 2).map(LogWriter::head));
        heads.retain(|head| head.length > 0);
        heads.sort_unstable();
        if let Some(Head { length, .. }) = heads.first_mut().filter(|_| random.random_ratio(1, 20))
        {
            *length += 1;
        }
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: u64::from(random.random_ratio(1, 100)),
            heads: &heads,
            payload: match random.random_ratio(1, 20) {
                true => Payload::Empty,
                false => OPERATION,
            },
        });
        writers[random.random_range(0..writer_count)].append(&builder.finish())
    };
    (0..40).flat_map(generate_run).collect()
}

#[test]
fn random_batches_leave_the_same_lengths_and_heads_as_single_entries() {
    let chain = Fleet::new(MEMBER_COUNT, 1).chain;
    let (mut held_count, mut staged_count) = (0, 0);
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut graph, mut expected) = (Graph::new(&chain), Graph::new(&chain));
        let mut runs = generate_runs(&graph, &mut random);
        // Each batch then ends with entries that wait for the next one.
        (runs.chunks_mut(15)).for_each(|runs| runs.sort_by_key(|run| run.slice.log));
        let mut ids = (0..).map(BatchId);
        for runs in runs.chunks(random.random_range(3..30)) {
            (graph.insert(Batch::encode(runs.to_vec()), ids.next().unwrap())).unwrap();
            for (run, id) in runs.iter().zip(&mut ids) {
                expected
                    .insert(Batch::encode(vec![run.clone()]), id)
                    .unwrap();
            }
            assert!(graph.iter_logs().eq(expected.iter_logs()), "seed {seed}");
            let [heads, expected_heads] =
                [&graph, &expected].map(|graph| graph.tail().compute_heads(None));
            assert_eq!(heads, expected_heads, "seed {seed}");
        }
        held_count += graph.counts().held;
        staged_count += graph.counts().staged;
    }
    assert!(
        held_count.min(staged_count) > 1000,
        "{held_count}, {staged_count}"
    );
}
