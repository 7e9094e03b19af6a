//! Imports of items and sites, and of stock that is checked against them.

use serde_json::json;

use crate::support::{TestNode, build_receive};

const IMPORT_ITEMS: &[&str] = &["import", "items", "-"];
const IMPORT_STOCK: &[&str] = &["import", "stock", "-"];
const ITEMS: &[u8] = b"Code;Name;UnitOfMeasure;UPC\nINS;Insulin 10 ml;vial;\nORS;Oral salts;sachet;4006381333931\nRICE;Rice, red;bag;\n";
/// The worksheets North and South have a title, a numeric lot, a date cell, a numeric barcode and an inexact quantity.
const WORKBOOK: &[u8] = include_bytes!("../fixtures/workbooks/stock.xlsx");

#[test]
fn a_known_name_is_not_split_at_its_unquoted_comma() {
    let node = TestNode::start_with_rules(5);
    node.write(build_receive("camp,east", "oil", 1));
    for item in ["rice", "rice,red", "oil", "east"] {
        node.write(json!({"type": "item.set", "item": item}));
    }
    for (rows, fragment) in [
        ("5,north,rice,red\n", "row 2: \"rice,red\" is a known item"),
        (
            "1,north,oil,A1\n5,north,rice,red\n",
            "row 3: \"rice,red\" is a known item",
        ),
        ("5,camp,east,rice\n", "row 2: \"camp,east\" is a known site"),
        (
            "5,north,beans,black\n",
            "row 2: the catalogue has no item \"beans\"",
        ),
    ] {
        node.assert_command_fails(
            IMPORT_STOCK,
            format!("quantity,site,item,lot\n{rows}").as_bytes(),
            fragment,
        );
    }
    node.run_text(
        IMPORT_STOCK,
        b"quantity,site,item,lot\n5,north,\"rice\",red\n6,north,\"rice,red\",\n",
    );
    assert_eq!(
        node.get_quantities("?site=north"),
        json!({"north/rice/red": 5, "north/rice,red/": 6})
    );
}

#[test]
fn a_file_whose_rows_all_have_a_comma_in_the_form_of_text_is_refused() {
    let (node, arguments) = (TestNode::create(), [IMPORT_STOCK, &["--dry-run"]].concat());
    for (file, fragment) in [
        (
            "site,item,quantity,lot\nnorth,rice,1,200\nnorth,oil,12,000\n",
            "row 2: \"1,200\" may be one quantity",
        ),
        (
            "site,item,quantity,note\nnorth,rice,1,200\n",
            "row 2: \"1,200\" may be one quantity",
        ),
        (
            "site,quantity,item,lot\nnorth,5,rice, red\nnorth,9,oil, palm\n",
            "row 2: \"rice, red\" may be one item",
        ),
    ] {
        node.assert_command_fails(&arguments, file.as_bytes(), fragment);
    }
    for file in [
        "site,item,quantity,lot\nnorth,rice,1,200\nnorth,oil,12,A1\n",
        "site,item,quantity,lot\nnorth,rice,1,\"200\"\nnorth,oil,12,201\n",
        "site, quantity, item, lot\nnorth, 5, rice, A1\nnorth, 9, oil, A2\n",
    ] {
        assert_eq!(
            node.run_text(&arguments, file.as_bytes()).lines().count(),
            2
        );
    }
}

#[test]
fn an_import_of_items_changes_only_the_given_cells() {
    let node = TestNode::start_with_rules(5);
    node.write(json!({"type": "item.set", "item": "INS", "protected": true}));
    assert!(
        node.run_text(IMPORT_ITEMS, ITEMS)
            .contains("Imported 3 rows")
    );
    let export = node.run_text(&["items", "--csv"], b"");
    for file in [ITEMS, export.as_bytes()] {
        assert!(
            node.run_text(IMPORT_ITEMS, file)
                .contains("nothing was saved")
        );
    }
    node.run_text(IMPORT_ITEMS, b"item,barcode\nINS,0042\n");
    assert_eq!(
        node.get_items("/v1/items?barcode=0042"),
        json!([{"item": "INS", "name": "Insulin 10 ml", "unit": "vial", "barcode": "0042", "protected": true}])
    );
    for (file, fragment) in [
        (
            "item,barcode\nORS,0042\n",
            "row 2: barcode \"0042\" also belongs to the item \"INS\"",
        ),
        (
            "item;barcode\nRICE;4 006 381 333 931\n",
            "also belongs to the item \"ORS\"",
        ),
        ("item\nRICE\n---\n", "only punctuation"),
        ("item,barcode\nORS,4.00638E+12\n", "has rounded"),
        (
            "item,unit\nA,kg\nA,bag\n",
            "row 3: item \"A\" has other values in row 2",
        ),
        ("item,protected\nA,maybe\n", "expected yes or no"),
    ] {
        node.assert_command_fails(IMPORT_ITEMS, file.as_bytes(), fragment);
    }
    node.run_text(IMPORT_ITEMS, b"Product\nProductCode,Name\n,Zinc 20mg\n");
    assert_eq!(node.get_items("/v1/items")[3]["item"], "Zinc 20mg");
}

#[test]
fn stock_at_a_site_outside_the_catalogue_is_refused() {
    let node = TestNode::start_with_rules(5);
    node.run_text(
        &["import", "sites", "-"],
        b"Code,Name\ncamp-1,River camp\ncamp-2,\n",
    );
    node.assert_command_fails(
        IMPORT_STOCK,
        b"site,item,quantity\ncamp-2,rice,1\nCamp-1,rice,5\n",
        "row 3",
    );
    assert_eq!(node.get_quantities(""), json!({}));
}

#[test]
fn a_workbook_gives_stock_and_expiry_dates_by_code_barcode_or_name() {
    let hub = TestNode::start_with_rules(5);
    hub.run_text(IMPORT_ITEMS, ITEMS);
    let tablet = hub.start_member("tablet", &["writer"]);
    tablet.wait_for_same_view(&hub);
    let arguments = [IMPORT_STOCK, &["--site", "north", "--sheet", "North"]].concat();
    tablet.assert_command_fails(IMPORT_STOCK, WORKBOOK, "pass --site");
    tablet.assert_command_fails(&arguments[..5], WORKBOOK, "select one with --sheet");
    tablet.assert_command_fails(&arguments, &WORKBOOK[..999], "no intact .xlsx workbook");
    let output = tablet.run_text(&arguments, WORKBOOK);
    assert!(output.contains("and 1 expiry dates"), "{output}");
    tablet.wait_for_same_view(&hub);
    let output = hub.run_text(&arguments, WORKBOOK);
    assert!(
        output.contains("already imported these rows, so nothing was saved"),
        "{output}"
    );
    assert_eq!(
        hub.get_quantities(""),
        json!({"north/INS/37627": 1200, "north/ORS/007": 110, "north/RICE/": 5})
    );
    assert_eq!(hub.get_items("/v1/stock")[0]["expires_on"], "2031-02-01");
    let file = b"site,item,lot,quantity,expiry\nsouth,INS,37627,1,2031-02-02\n";
    hub.assert_command_fails(IMPORT_STOCK, file, "but on 2031-02-01 in the database");
}

#[test]
fn lots_whose_column_an_earlier_release_ignored_do_not_count_again() {
    let node = TestNode::start_with_rules(5);
    node.run_text(IMPORT_STOCK, b"site,item,quantity\nnorth,rice,5\n");
    node.assert_command_fails(
        IMPORT_STOCK,
        b"site,item,batch,quantity\nnorth,rice,A1,5\n",
        "stock without a lot",
    );
}
