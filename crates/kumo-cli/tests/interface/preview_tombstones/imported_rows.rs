//! Legacy rows that a restored hub has imported, and has yet to certify.

use kumo_log::{Domain, LogId, PublicKey, Signature, codec};
use kumo_node::DataDirectory;
use kumo_view::{AdditiveHash, LegacyRows};

use super::*;

/// The length of the tag before the end index and the signed page of a batch record.
const BATCH_PREFIX_LENGTH: usize = 9;

/// Exports the history of `source` with the rows that `modify_rows` leaves, as a hub that showed those would.
fn export_modified_rows(source: &TestNode, modify_rows: impl Fn(&mut LegacyRows)) -> String {
    type SignedPage = (PublicKey, Vec<u8>, Signature);
    type Page = ((LogId, u64, u64), AdditiveHash, usize, Vec<u8>);
    let path = export_history(source, "other.kumo");
    let identity = (DataDirectory::new(source.data_directory()).read_identity()).unwrap();
    replace_legacy_pages(&path, |batch| {
        let (prefix, rest) = batch.split_at(BATCH_PREFIX_LENGTH);
        let (end_index, (signer, bytes, _)): (u64, SignedPage) =
            codec::decode("batch", rest).unwrap();
        let (page_prefix, _, offset, report): Page = codec::decode("page", &bytes).unwrap();
        let (provenance, mut rows): (u8, LegacyRows) = codec::decode("rows", &report).unwrap();
        modify_rows(&mut rows);
        let report = codec::encode(&(provenance, rows));
        let hash = AdditiveHash::from_row(&[], &report);
        let bytes = codec::encode(&(page_prefix, hash, offset, report));
        let signature = (identity.keypair).sign(Domain::LegacyRows, &identity.database, &bytes);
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

#[test]
fn imported_bundles_disagree_after_a_crash_until_the_operator_selects_one() {
    let source = start_preview_node("counted", &[]);
    let paths = [
        export_history(&source, "rows.kumo"),
        export_modified_rows(&source, |rows| {
            // A tombstone ends with a movement hash.
            for value in rows.values_mut().flatten() {
                *value.iter_mut().nth_back(1).unwrap() ^= 1;
            }
        }),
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
        assert_waits_for_rows(&hub, &get_history(&source));
        hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
        wait_until("the hub serves the chosen rows", || {
            !lacks_legacy_rows(&hub) && hub.get("/v1/stock?view=confirmed").status == 200
        });
        wait_for_counted_length(&hub);
        let view_hash = &get_hashes(&hub, "confirmed")[1];
        assert_eq!(view_hash == COUNTED_VIEW_HASH, selected_index == 0);
    }
}

#[test]
fn a_bundle_of_a_node_that_showed_no_legacy_row_does_not_end_the_wait_for_them() {
    let mut hub = start_preview_node("counted", &[]);
    let (expected, rows_path) = (get_history(&hub), export_history(&hub, "rows.kumo"));
    let empty_path = export_modified_rows(&hub, LegacyRows::clear);
    restore_hub(&mut hub, &empty_path);
    assert_waits_for_rows(&hub, &expected);
    hub.run_json(&["bundle", "import", &rows_path]);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}

#[test]
fn a_later_bundle_without_legacy_rows_does_not_discard_the_imported_ones() {
    let source = start_preview_node("counted", &[]);
    let mut hub = copy_preview_node("counted");
    std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    hub.start(&[]);
    for path in [
        export_history(&source, "rows.kumo"),
        export_modified_rows(&source, LegacyRows::clear),
    ] {
        hub.run_json(&["bundle", "import", &path]);
    }
    trust_disk(&mut hub);
    select_imported_rows(&hub, &get_history(&source));
    wait_for_history(&hub, &get_history(&source));
}

/// The exporter may have been the only hub that ran the preview during the resolve.
#[test]
fn the_rows_that_one_hub_showed_count_only_after_an_acknowledgment() {
    let source = start_preview_node("counted", &[]);
    let (expected, path) = (get_history(&source), export_history(&source, "rows.kumo"));
    let [hub, _] = restore_one_of_two_hubs(start_preview_node("counted", &[]));
    hub.run_json(&["bundle", "import", &path]);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}

#[test]
fn a_second_acknowledgment_replaces_the_view_of_the_first() {
    let source = start_preview_node("counted", &[]);
    let (expected, path) = (get_history(&source), export_history(&source, "rows.kumo"));
    let [mut hub, _] = restore_one_of_two_hubs(start_preview_node("counted", &[]));
    assert_waits_for_rows(&hub, &expected);
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    wait_for_counted_length(&hub);
    assert_eq!(find_count(&get_history(&hub))["outcome"], "rejected");

    hub.run_json(&["bundle", "import", &path]);
    wait_for_problem(&hub, "has other hidden rows");
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    wait_for_history(&hub, &expected);
    hub.kill();
    hub.start(&[]);
    wait_for_counted_length(&hub);
    assert_eq!(get_history(&hub), expected);
}

#[test]
fn the_rows_that_release_0_2_0_had_imported_survive_the_upgrade() {
    let expected = read_counted_history();
    let mut hub = copy_preview_node("importing");
    hub.start(&[]);
    assert_waits_for_rows(&hub, &expected);
    hub.kill();
    hub.start(&[]);
    trust_disk(&mut hub);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}
