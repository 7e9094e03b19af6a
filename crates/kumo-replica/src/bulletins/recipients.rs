//! Which members have received an urgent row, such as a recall.
//!
//! Each confirmer knows that of the members that have subscribed at it, so an admin's node asks all of them. Relays forward
//! the reports unsigned, so they inform an admin, and permit nothing.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kumo_log::{PublicKey, codec};
use serde::{Deserialize, Serialize};

use super::publisher::Publisher;
use crate::{
    context::{Context, records::RecordKind, storage::ChainStorage},
    rpc::{Call, Method, RpcRequest},
};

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

impl Publisher {
    pub fn answer_recipients_request(&self, call: Call<RecipientsRequest>, context: &mut Context) {
        let restrictions =
            (self.get_restrictions()).filter(|_| context.storage.is_confirmer(&context.env.key()));
        let row_count = restrictions.and_then(|set| set.find_row_count(&call.request.0));
        let prefixes = row_count.map(|row_count| {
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
