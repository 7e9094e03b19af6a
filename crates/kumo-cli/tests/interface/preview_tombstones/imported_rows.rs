//! Legacy rows that a restored hub has imported, and has yet to choose.

use kumo_log::{Domain, LogId, PublicKey, Signature, codec};
use kumo_node::DataDirectory;
use kumo_view::AdditiveHash;

use super::*;

/// The length of the tag before the end index and the signed page of a batch record.
const BATCH_PREFIX_LENGTH: usize = 9;

/// Exports the history of `source` with another value in its last legacy row, as a device that showed that value would.
fn export_other_rows(source: &TestNode) -> String {
    type SignedPage = (PublicKey, Vec<u8>, Signature);
    type Page = ((LogId, u64, u64), AdditiveHash, usize, Vec<u8>);
    let path = export_history(source, "other.kumo");
    let identity = (DataDirectory::new(source.data_directory()).read_identity()).unwrap();
    replace_legacy_pages(&path, |batch| {
        let (prefix, rest) = batch.split_at(BATCH_PREFIX_LENGTH);
        let (end_index, (signer, bytes, _)): (u64, SignedPage) =
            codec::decode("batch", rest).unwrap();
        let (page_prefix, _, offset, mut report): Page = codec::decode("page", &bytes).unwrap();
        // The report ends with a movement hash of the tombstone.
        *report.iter_mut().nth_back(1).unwrap() ^= 1;
        let hash = AdditiveHash::from_row(&[], &report);
        let bytes = codec::encode(&(page_prefix, hash, offset, report));
        let signature = (identity.keypair).sign(Domain::Outcomes, &identity.database, &bytes);
        Some(
            [
                prefix,
                &codec::encode(&(end_index, (signer, bytes, signature))),
            ]
            .concat(),
        )
    });
    path
}

#[track_caller]
fn wait_for_problem(hub: &TestNode, expected: &str) {
    wait_until(expected, || {
        let problems = get_problems(hub).to_string();
        assert!(problems.contains("may differ"), "the hub has chosen rows");
        problems.contains(expected)
    });
}

#[test]
fn imported_bundles_disagree_after_a_crash_until_the_operator_selects_one() {
    let source = start_preview_node("counted", &[]);
    let paths = [
        export_history(&source, "rows.kumo"),
        export_other_rows(&source),
    ];
    for (selected_index, selected_path) in paths.iter().enumerate() {
        let mut hub = copy_preview_node("counted");
        std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
        for path in &paths {
            hub.start(&[]);
            hub.run_json(&["bundle", "import", path]);
            hub.kill();
        }
        hub.start(&[]);
        trust_disk(&mut hub);
        wait_for_problem(&hub, "to use one bundle, import it again");
        hub.run_json(&["bundle", "import", selected_path]);
        wait_for_problem(&hub, "to use only the bundle");
        hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
        wait_until("the hub serves the chosen rows", || {
            !has_unverified_view(&hub) && hub.get("/v1/stock?view=confirmed").status == 200
        });
        wait_for_counted_length(&hub);
        let view_hash = &get_hashes(&hub, "confirmed")[1];
        assert_eq!(view_hash == COUNTED_VIEW_HASH, selected_index == 0);
    }
}
