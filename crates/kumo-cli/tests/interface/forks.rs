//! The receipts of a device whose copy has forked its log.

use std::process::Command;

use crate::support::{TestNode, copy_directory, wait_until};
use crate::waivers::put_value;

/// Gives every process the same 32-byte seed, and so the same log, as a memory snapshot does.
const SEED_LIBRARY_SOURCE: &str = "
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
long getrandom(void *buffer, size_t length, unsigned flags) {
    if (length != 32) return syscall(SYS_getrandom, buffer, length, flags);
    memset(buffer, 7, length);
    return length;
}";

#[test]
fn a_write_on_the_losing_branch_has_no_receipt_and_its_retry_gets_no_client_error() {
    check_losing_write(|_| {});
}

#[test]
fn a_write_on_the_losing_branch_has_no_receipt_if_no_local_checkpoint_names_its_log() {
    check_losing_write(|hub| drop(hub.run_json(&["member", "remove", "tablet"])));
}

/// Calls `prepare_hub` once the winning branch is confirmed, before the losing copy reconnects.
fn check_losing_write(prepare_hub: impl FnOnce(&TestNode)) {
    let mut hub = TestNode::start_founder();
    let mut losing = hub.start_member("tablet", &["writer"]);
    assert!(losing.terminate() && hub.terminate());
    let mut winning = TestNode::create();
    copy_directory(&losing.data_directory(), &winning.data_directory());
    winning.token = losing.token.clone();

    let (source, library) = (hub.get_path("seed.c"), hub.get_path("seed.so"));
    std::fs::write(&source, SEED_LIBRARY_SOURCE).unwrap();
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "-o"])
        .args([&library, &source])
        .status();
    assert!(status.unwrap().success());
    let [losing_id, winning_id] =
        [(&mut losing, "losing"), (&mut winning, "winning")].map(|(node, key)| {
            node.environment
                .push(("LD_PRELOAD", library.clone().into()));
            node.start(&["--peer", &hub.listen_address]);
            node.environment.clear();
            node.wait_until_ready();
            let id = put_value(node, key).expect_ok()["id"].take();
            assert!(node.terminate());
            id
        });
    assert_eq!(losing_id, winning_id);
    let path = format!("/v1/operations/{}", losing_id.as_str().unwrap());

    hub.start(&["--site", "hub"]);
    winning.start(&["--peer", &hub.listen_address]);
    wait_until("the winning branch is confirmed", || {
        hub.get(&path).body["status"] == "confirmed"
    });
    winning.kill();
    prepare_hub(&hub);
    losing.start(&["--peer", &hub.listen_address]);
    wait_until("the losing copy reports the fork", || {
        losing.get(&path).status == 409
    });
    // The timeout exceeds that of the client.
    losing
        .get(&format!("{path}?wait=confirmed&timeout_ms=300000"))
        .assert_error(409, "log_forked", "may be lost");
    let retry = put_value(&losing, "losing");
    retry.assert_error(503, "log_forked", "may be lost");
    assert_eq!(retry.body["error"]["possibly_saved"], true);
}
