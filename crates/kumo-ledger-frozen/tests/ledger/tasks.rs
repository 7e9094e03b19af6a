//! Tasks and their owners.

use kumo_ledger_frozen::query;
use serde_json::{Value, json};

use super::fixture::{ALL, APPLIED, View};

fn build_step(verb: &str) -> Value {
    match verb {
        "create" => json!({"type": "task.create", "task": "t", "site": "north", "title": "Unload"}),
        "handoff" => json!({"type": "task.handoff", "task": "t", "to": "not yet a member"}),
        _ => json!({"type": format!("task.{verb}"), "task": "t"}),
    }
}

fn list_tasks(view: &View) -> Value {
    json!(
        query::list_tasks(&view.replay, None, None, ALL)
            .unwrap()
            .items
    )
}

#[test]
fn first_claim_wins_and_a_completed_name_can_be_reused() {
    let mut view = View::new();
    for (writer, verb, expected) in [
        ("ana", "claim", "not_found"),
        ("admin", "complete", "not_found"),
        ("ana", "create", APPLIED),
        ("bo", "create", "already_exists"),
        ("ana", "complete", "not_owner"),
        ("ana", "claim", APPLIED),
        ("ana", "claim", "already_claimed"),
        ("admin", "claim", "already_claimed"),
        ("ana", "complete", APPLIED),
        ("bo", "create", APPLIED),
    ] {
        assert_eq!(
            view.write(writer, build_step(verb)),
            expected,
            "{writer} {verb}"
        );
    }
    assert_eq!(
        list_tasks(&view),
        json!([{"task": "t", "site": "north", "title": "Unload", "owner": null}])
    );
}

#[test]
fn only_the_owner_or_an_admin_changes_a_claimed_task() {
    let cases = [
        ("release", Some(json!(null))),
        ("handoff", Some(json!("not yet a member"))),
        ("complete", None),
    ];
    for (verb, expected_owner) in cases {
        for writer in ["ana", "admin"] {
            let mut view = View::new();
            view.write("bo", build_step("create"));
            view.write("ana", build_step("claim"));
            assert_eq!(view.write("bo", build_step(verb)), "not_owner");
            assert_eq!(view.write(writer, build_step(verb)), APPLIED);
            assert_eq!(list_tasks(&view)[0].get("owner"), expected_owner.as_ref());
        }
    }
}
