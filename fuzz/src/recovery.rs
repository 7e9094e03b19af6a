//! What the recovery from two confirmed chains reads: the bundle of the lost chain, and the record of the choice.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use kumo_chain::{ChainState, Checkpoint};
use kumo_log::{batch::Batch, codec};
use kumo_order::recovery::{ChainPosition, ChosenHistory, LostChainError, LostChainReader};
use kumo_sync::replication::Message;

use crate::network::{DEFAULT_CONFIRMER_COUNT, DEVICE, Network};
use crate::seeds::{OPERATIONS, export_bundle, run_sample_network, sign_legacy_page};
use crate::{encode_step, split_steps, take_byte};

/// The chosen chain. It has the first `shared_count` checkpoints of the sample network.
struct ChosenChain {
    state: ChainState,
    checkpoints: Vec<Checkpoint>,
    shared_count: u64,
}

static CHOSEN_CHAIN: LazyLock<ChosenChain> = LazyLock::new(|| {
    let mut network = Network::start(DEFAULT_CONFIRMER_COUNT);
    let shared_count = network.nodes[&0]
        .replica
        .storage()
        .history()
        .checkpoint_count();
    network.write_operation(DEVICE, OPERATIONS[0]).unwrap();
    network.run_for(Duration::from_secs(1));
    let storage = network.nodes[&0].replica.storage();
    let read_checkpoint = |index| storage.history().read_header(index).unwrap().0;
    ChosenChain {
        state: storage.chain().unwrap().clone(),
        checkpoints: Vec::from_iter((0..storage.history().checkpoint_count()).map(read_checkpoint)),
        shared_count,
    }
});

/// Decodes `input` as a choice record, checks its round trip, and returns whether it contradicts `chain`.
fn compare_choice_record(input: &[u8], chain: &kumo_chain::ChainState) -> Option<bool> {
    let record = kumo_store::ChosenCheckpoint::decode_record(input)?;
    assert_eq!(
        kumo_store::ChosenCheckpoint::decode_record(&kumo_log::codec::encode(&record)),
        Some(record.clone())
    );
    Some(record.contradicts_state(chain))
}

pub fn check_choice_record(input: &[u8]) {
    compare_choice_record(input, &CHOSEN_CHAIN.state);
}

/// Reads each step as a bundle record, as `recover follow` and `recover choose-chain` do.
pub fn check_recovery_bundle(input: &[u8]) {
    let _ = count_lost_entries(input);
}

/// Bit 0 of the first byte allows missing checkpoints. With bit 1, the hub has pruned the shared ones.
fn count_lost_entries(mut input: &[u8]) -> Result<u64, LostChainError> {
    let (options, chain) = (take_byte(&mut input), &CHOSEN_CHAIN.state);
    let mut reader = LostChainReader::new(Vec::new(), Vec::new());
    reader.set_allows_missing(options & 1 != 0);
    if options & 2 == 0 {
        reader.set_shared_count(CHOSEN_CHAIN.shared_count);
    }
    for (_, record) in split_steps(input) {
        let record = Bytes::copy_from_slice(record);
        let _ = kumo_node::decode_slices(Message::decode(&record)?, &mut BTreeMap::new());
        match Message::decode(&record)? {
            Message::Checkpoints(mut items) => {
                items.retain(|item| !CHOSEN_CHAIN.checkpoints.contains(&item.checkpoint));
                for item in items {
                    reader.infer_shared_count(chain, &item.checkpoint, &item.pack)?;
                    reader.add_checkpoint(
                        chain,
                        item.checkpoint,
                        &item.pack,
                        item.certificate.as_ref(),
                    )?;
                }
            }
            Message::Batch(bytes)
                if !kumo_replica::is_legacy_page(&bytes)
                    && !kumo_replica::is_snapshot_record(&bytes) =>
            {
                match ChainPosition::decode_batch(&bytes) {
                    Some(position) => reader.add_position(position)?,
                    None => (Batch::decode(bytes)?.runs().iter())
                        .try_for_each(|run| reader.add_run(chain, run))?,
                }
            }
            _ => {}
        }
    }
    reader.finish_checkpoints()?;
    // No part is confirmed here, so a valid bundle fails wherever it depends on an earlier one.
    let _ = reader.finish_runs(chain);
    let mut history =
        ChosenHistory::new(|index| CHOSEN_CHAIN.checkpoints.get(index as usize).cloned());
    let mut entry_count = 0;
    while let Some(entries) = reader.poll_entries() {
        let entries = history.adapt_entries(chain, reader.shared_count(), entries)?;
        entry_count += (entries.count_entries(chain)).map_or(0, |counts| counts.new_count);
    }
    Ok(entry_count)
}

pub(crate) fn generate_lost_chain_bundles() -> Vec<Vec<u8>> {
    let mut network = run_sample_network(DEFAULT_CONFIRMER_COUNT);
    let bundle = export_bundle(&mut network, false);
    let mut seeds = Vec::from_iter((0..4).map(|options| [&[options], &bundle[..]].concat()));
    assert!(count_lost_entries(&seeds[0]).unwrap() > 0);
    let position = ChainPosition {
        checkpoint_count: CHOSEN_CHAIN.shared_count,
        last_hash: CHOSEN_CHAIN.state.last_hash(),
    };
    let log_ends = [(0, CHOSEN_CHAIN.checkpoints[0].logs[0].clone())];
    let records = [
        Message::Batch(position.encode_batch(&log_ends)).encode(),
        sign_legacy_page(&network),
    ];
    seeds.extend(records.map(|record| [vec![1], encode_step(0, &record)].concat()));
    seeds
}

pub(crate) fn generate_choice_records() -> Vec<Vec<u8>> {
    let encode_record = |checkpoint: &Checkpoint| {
        let record = codec::encode(&Some((
            checkpoint.index,
            checkpoint.compute_hash(),
            &checkpoint.logs,
        )));
        // Each zero byte is an absent optional field.
        let mut records = (0..3).map(|length| [&record[..], &vec![0; length]].concat());
        let is_valid =
            |record: &Vec<u8>| compare_choice_record(record, &CHOSEN_CHAIN.state) == Some(false);
        records.find(is_valid).unwrap()
    };
    CHOSEN_CHAIN.checkpoints.iter().map(encode_record).collect()
}
