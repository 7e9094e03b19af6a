//! The record of the requests that have added readers, with which a later process completes them.

use std::collections::BTreeSet;

use kumo_chain::Change;
use kumo_log::{PublicKey, codec};
use kumo_store::StoreError;
use serde::{Deserialize, Serialize};

use super::{Enrolment, MembershipChanges, PendingChange, RequestKey};
use crate::{
    ChangeOptions,
    context::{environment::Environment, records::RecordKind, storage::ChainStorage},
};

/// The record of an earlier release has no suffix, and is not read: an entry of its time may hide a withdrawal.
const VERSION_SUFFIX: &[u8] = &[2];

#[derive(Serialize, Deserialize)]
struct StoredPromotion {
    changes: Vec<Change>,
    options: ChangeOptions,
    removed_keys: BTreeSet<PublicKey>,
    earlier_key_count: Option<u64>,
    enrolment: Enrolment,
}

impl MembershipChanges {
    /// Schedules the stored requests as retries, which first learn of every withdrawal.
    pub(super) fn restore_promotions(
        &mut self,
        storage: &ChainStorage,
        env: &Environment,
    ) -> Result<(), StoreError> {
        if self.is_restored {
            return Ok(());
        }
        let promotions =
            RecordKind::PendingPromotions.read::<Vec<StoredPromotion>>(storage, VERSION_SUFFIX);
        for (index, stored) in promotions.into_iter().flatten().enumerate() {
            self.own_changes.restore_entries(storage, env.key())?;
            let mut request = PendingChange {
                is_promotion: true,
                is_answered: true,
                earlier_key_count: stored.earlier_key_count,
                enrolment: Some(stored.enrolment),
                ..PendingChange::new(
                    env.now(),
                    stored.changes,
                    stored.options,
                    stored.removed_keys,
                )
            };
            request.schedule_retry(env.now());
            self.requests.insert(RequestKey::Stored(index), request);
        }
        self.is_restored = true;
        Ok(())
    }

    /// Updates the record if it differs from the requests. The next call repeats a failed write.
    pub(super) fn store_promotions(&self, storage: &mut ChainStorage) {
        if !self.is_restored {
            return;
        }
        let requests = (self.requests.values()).filter(|request| !request.is_cancelled);
        let promotions = Vec::from_iter(requests.filter_map(|request| {
            Some(StoredPromotion {
                enrolment: request.enrolment.clone()?,
                changes: request.changes.clone(),
                options: request.options,
                earlier_key_count: request.earlier_key_count,
                removed_keys: request.removed_keys.clone(),
            })
        }));
        let key = RecordKind::PendingPromotions.build_key(VERSION_SUFFIX);
        let value = (!promotions.is_empty()).then(|| codec::encode(&promotions));
        let result = match value {
            _ if storage.get_record(&key).map(|stored| &stored[..]) == value.as_deref() => return,
            Some(value) => storage.put_record(&key, value),
            None => storage.delete_record(&key),
        };
        if let Err(error) = result {
            tracing::debug!("cannot store the pending promotions: {error}");
        }
    }
}
