//! The queries and answers of release 0.4.0 keep their fields. Never regenerate `tests/fixtures/queries-0.4.0.jsonl`.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::service::Query;
use super::{card, lot, missed_receipts, page, pruned_targets, repeats, report, successors};

/// Asserts that `expected` is a `T`, which encodes to the same fields.
#[track_caller]
fn check_message<T: Serialize + DeserializeOwned>(expected: &Value) -> T {
    let message: T = serde_json::from_str(&expected.to_string()).unwrap();
    assert_eq!(json!(message), *expected);
    message
}

#[test]
fn each_recorded_query_and_its_answer_keep_their_fields() {
    let lines = include_str!("../../tests/fixtures/queries-0.4.0.jsonl").lines();
    for line in lines {
        let [query, answer]: [Value; 2] = serde_json::from_str(line).unwrap();
        match check_message(&query) {
            Query::Card(_) => _ = check_message::<card::PartialCard>(&answer),
            Query::Period(_) => _ = check_message::<report::PartialReport>(&answer),
            Query::Lot(_) => _ = check_message::<lot::LotOutflows>(&answer),
            Query::Writer(_) => _ = check_message::<page::PartialPage>(&answer),
            Query::MissedReceipts(_) => {
                _ = check_message::<missed_receipts::ReceiptAnswer>(&answer)
            }
            Query::Targets(_) => _ = check_message::<Vec<pruned_targets::PrunedTarget>>(&answer),
            Query::Repeats(_) => _ = check_message::<repeats::RepeatAnswer>(&answer),
            Query::Successors(_) => _ = check_message::<successors::SuccessorPage>(&answer),
            // The answer is a page of a run, as in a site index.
            Query::ExtractV1(_) | Query::CurrentExtractV1(_) => {}
            _ => panic!("{query} has decoded to another kind"),
        }
    }
}
