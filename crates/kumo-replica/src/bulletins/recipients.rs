//! Which members have received an urgent row, such as a recall.
//!
//! Each confirmer knows that of the members that have subscribed at it, so an admin's node asks all of them. Relays forward
//! the reports unsigned, so they inform an admin, and permit nothing.

use std::{collections::VecDeque, ops::RangeInclusive};

use bytes::Bytes;
use kumo_log::{PublicKey, codec};
use serde::{Deserialize, Serialize};

use super::restrictions::Restrictions;
use crate::{
    context::{Context, records::RecordKind, storage::ChainStorage},
    rpc::{Call, Method, RpcRequest},
};

/// The most requests that wait. Further ones fail.
const MAX_CALL_COUNT: usize = 64;

/// Asks a confirmer for the members that have reported the urgent row with this key. It fails if it lacks that row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecipientsRequest(pub Bytes);

impl RpcRequest for RecipientsRequest {
    const METHOD: Method = Method::RECIPIENTS;
    type Response = Vec<KeyPrefix>;
}

/// Identifies a member in a list for an admin.
pub type KeyPrefix = [u8; 8];

/// Returns the prefix of `key`.
pub fn compute_key_prefix(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

/// Stores the covered checkpoint `count` of `member`. Counts within `known_counts` all stand for the same restrictions.
pub(super) fn store_covered_count(
    storage: &mut ChainStorage,
    member: PublicKey,
    count: u64,
    known_counts: RangeInclusive<u64>,
) {
    let previous: Option<u64> = RecordKind::CoveredCount.read(storage, &member.0);
    let is_equivalent = previous.is_some_and(|previous| {
        previous == count || (known_counts.contains(&previous) && known_counts.contains(&count))
    });
    if !is_equivalent && !storage.get_roles(&member).is_empty() {
        let key = RecordKind::CoveredCount.build_key(&member.0);
        if let Err(error) = storage.put_record(&key, codec::encode(&count)) {
            tracing::debug!("cannot store which urgent rows a member has: {error}");
        }
    }
}

/// The requests that wait for a scan of the view, each with the checkpoint count that the scan must have.
#[derive(Default)]
pub(crate) struct RecipientRequests(VecDeque<(u64, Call<RecipientsRequest>)>);

impl RecipientRequests {
    pub fn add_call(&mut self, call: Call<RecipientsRequest>, context: &mut Context) {
        match context.storage.is_confirmer(&context.env.key()) && self.0.len() < MAX_CALL_COUNT {
            true => self.0.push_back((context.storage.checkpoint_count(), call)),
            false => call.responder.send_failure(&mut context.env),
        }
    }

    /// Answers the requests that the `restrictions` of a view with `scanned_count` checkpoints are new enough for.
    pub(super) fn answer_calls(
        &mut self,
        context: &mut Context,
        (restrictions, scanned_count): (&Restrictions, u64),
    ) {
        while let Some((_, call)) = self.0.pop_front_if(|(count, _)| *count <= scanned_count) {
            let prefixes = restrictions
                .find_row_count(&call.request.0)
                .map(|row_count| {
                    let records = RecordKind::CoveredCount.read_all::<u64>(&context.storage);
                    let keys = records.iter().filter(|(_, count)| *count >= row_count);
                    let own_key = context.env.key();
                    Vec::from_iter(
                        (keys.map(|(key, _)| &key[1..]).chain([&own_key.0[..]]))
                            .filter_map(|key| key.first_chunk().copied()),
                    )
                });
            (call.responder).send_result(&mut context.env, prefixes.as_ref());
        }
    }
}
