//! Explains in the status why a node has no links.

use kumo_replica::Status;
use kumo_transport::DialFailure;

use crate::Node;

/// The most addresses in one message.
const MAX_LISTED_FAILURES: usize = 3;

impl Node {
    /// Adds to the `status` of a node without peers why its configured addresses fail.
    pub fn add_dial_failures(&self, status: &mut Status) {
        let mut failures = self.transport().list_dial_failures();
        failures.sort_by_key(|(_, failure)| {
            (
                *failure != DialFailure::NotMember,
                *failure != DialFailure::OtherDatabase,
            )
        });
        let (Some(cause), Some((_, first_failure)), []) = (
            &mut status.confirmation_wait,
            failures.first(),
            &status.peers[..],
        ) else {
            return;
        };
        let texts = (failures.iter().take(MAX_LISTED_FAILURES))
            .map(|(address, failure)| format!("{address}: {failure}"));
        let list = Vec::from_iter(texts).join("; ");
        *cause = match first_failure {
            DialFailure::OtherDatabase => format!(
                "a peer refuses this node ({list}); compare the database id and the release that `kumo status` shows on both"
            ),
            DialFailure::NotMember => format!(
                "this node is not a member yet, or was removed ({list}); an admin adds it with `kumo member add`, and it then connects within five minutes, or at once if you restart it"
            ),
            DialFailure::Other(_) => format!("{cause} (last errors: {list})"),
        };
    }
}
