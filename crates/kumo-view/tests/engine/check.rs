//! Compares a view with a plain replay.

use std::{collections::BTreeMap, ops::ControlFlow};

use kumo_chain::Role;
use kumo_log::{Anchor, EntryId, Payload, codec};
use kumo_order::reference as rule;
use kumo_view::{
    HistoryItem, Outcome, Reason, Rows, ViewKind, ViewReader, Writer, reference::Replay,
};

use crate::{
    application::Accounts,
    world::{History, NEAR, World},
};

pub fn read_all_rows(rows: &dyn Rows) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut found = Vec::new();
    let mut push_row = |key: &[u8], value: &[u8]| {
        found.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    rows.scan(&[], None, &mut push_row).unwrap();
    assert!(found.is_sorted_by(|a, b| a.0 < b.0));
    found.into_iter().collect()
}

/// Reads the history in pages that do not align with checkpoints.
pub fn read_all_history(reader: &ViewReader) -> Vec<HistoryItem> {
    let mut items = Vec::new();
    while (items.len() as u64) < reader.length() {
        items.extend(
            reader
                .read_history(items.len() as u64, 37 + items.len())
                .unwrap(),
        );
    }
    items
}

/// Checks that the outcomes, receipts, rows and digest of `reader` result from its history, and returns that.
pub fn check_replay(reader: &ViewReader, history: &History) -> Vec<HistoryItem> {
    let items = read_all_history(reader);
    let checkpoints = history.0.lock().unwrap().checkpoints.clone();
    let checkpoints = &checkpoints[..reader.chain().checkpoint_count() as usize];
    let mut replay = Replay::new(&Accounts);
    let mut expected_receipts = BTreeMap::<_, Vec<_>>::new();
    for (item, position) in items.iter().zip(0..) {
        let index =
            checkpoints.partition_point(|(checkpoint, _)| checkpoint.confirmed_length <= position);
        let writer = Writer::from_chain(reader.chain(), item.writer, index as u64);
        let mut expected = replay.apply_entry(item.id, &writer, item.bytes()).unwrap();
        if let (Payload::Membership(_), Some((checkpoint, _))) =
            (item.entry().payload, checkpoints.get(index))
            && checkpoint
                .effects
                .iter()
                .all(|effect| effect.entry != item.id)
        {
            expected = Outcome::Rejected(Reason::INVALID_CHANGE);
        }
        assert_eq!((item.position, item.outcome), (position, expected));
        if let Some((checkpoint, slices)) = checkpoints.get(index)
            && checkpoint.confirmed_length == position + 1
        {
            let entry_count = slices.iter().map(|slice| slice.entries.len() as u64).sum();
            replay.finish_checkpoint(reader.chain(), index as u64 + 1, entry_count);
        }
        let receipt = (item.id, position, index < checkpoints.len(), expected);
        expected_receipts
            .entry(item.id.log)
            .or_default()
            .push(receipt);
    }
    for (log, expected) in expected_receipts {
        let receipts = reader.get_receipts(log, 0..u64::MAX).unwrap();
        let actual = receipts.iter().map(|receipt| {
            (
                receipt.id,
                receipt.position,
                receipt.is_confirmed,
                receipt.outcome,
            )
        });
        assert_eq!(actual.collect::<Vec<_>>(), expected);
        let middle = receipts[receipts.len() / 2];
        assert_eq!(reader.get_receipt(middle.id).unwrap(), Some(middle));
        let index = receipts.len() as u64;
        assert_eq!(reader.get_receipt(EntryId { log, index }).unwrap(), None);
    }
    let rows = read_all_rows(reader);
    for key in rows.keys().chain(replay.rows().keys()) {
        assert_eq!(rows.get(key), replay.rows().get(key), "row {key:02x?}");
    }
    for key in replay
        .rows()
        .keys()
        .cloned()
        .chain((0..16).map(|account| vec![b'a', account]))
    {
        assert_eq!(reader.get(&key).unwrap().as_ref(), replay.rows().get(&key));
    }
    assert_eq!(reader.digest(), replay.compute_digest());
    assert_eq!(
        reader.compute_rows_hash().unwrap(),
        kumo_view::Digest::compute_rows_hash(&replay).unwrap()
    );
    items
}

/// Checks that `items`, the history of `reader`, are in the rule's order.
pub fn check_order(reader: &ViewReader, items: &[HistoryItem], history: &History) {
    let describe_entry = |item: &HistoryItem| {
        let entry = item.entry();
        let is_confirmer = reader
            .chain()
            .membership()
            .get_roles(&item.writer)
            .contains(Role::Confirmer);
        let anchor_weight = match entry.payload {
            Payload::Anchor(body) if is_confirmer => {
                Some(codec::decode::<Anchor>("anchor", body).unwrap().weight)
            }
            _ => None,
        };
        rule::Entry {
            id: item.id,
            timestamp_ms: entry.timestamp_ms,
            heads: entry.heads.collect(),
            anchor_weight,
        }
    };
    let entries: Vec<_> = items.iter().map(describe_entry).collect();
    let history = history.0.lock().unwrap();
    let checkpoints = history
        .checkpoints
        .iter()
        .take(reader.chain().checkpoint_count() as usize);
    let cuts = checkpoints.flat_map(|(checkpoint, _)| checkpoint.compute_cuts());
    let cuts: Vec<_> = cuts
        .map(|cut| cut.iter().map(|head| (head.log, head.length)).collect())
        .collect();
    let actual: Vec<_> = items.iter().map(|item| item.id).collect();
    assert_eq!(actual, rule::compute_order(&entries, &cuts));
}

/// Runs the worker to the near side's entries, and checks both views.
pub fn check_converged(world: &mut World) {
    world.run_until_published();
    let (latest, graph) = (world.read(ViewKind::Latest), &world.graphs[NEAR]);
    assert_eq!(latest.confirmed_length(), graph.chain().confirmed_length());
    assert_eq!(
        latest.length(),
        latest.confirmed_length() + graph.counts().held
    );
    assert_eq!(
        latest.compute_heads_hash().unwrap(),
        graph.snapshot().compute_heads_hash().unwrap()
    );
    let items = check_replay(&latest, &world.history);
    check_order(&latest, &items, &world.history);
    check_replay(&world.read(ViewKind::Confirmed), &world.history);
}
