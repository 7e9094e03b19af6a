//! The record of the requests that have added readers, with which a later process completes them.

use kumo_chain::{Change, Effect};
use kumo_log::{PublicKey, codec};
use kumo_store::StoreError;
use serde::{Deserialize, Serialize};

use super::{Enrolment, MembershipChanges, PendingChange, RequestKey};
use crate::{
    ChangeOptions,
    context::{environment::Environment, records::RecordKind, storage::ChainStorage},
};

/// The most checkpoint headers that are read for one request in one step.
const MAX_SCANNED_HEADERS: usize = 256;

#[derive(Serialize, Deserialize)]
struct StoredPromotion {
    changes: Vec<Change>,
    options: ChangeOptions,
    removed_keys: Vec<PublicKey>,
    earlier_key_count: Option<u64>,
    enrolment: Enrolment,
}

impl Enrolment {
    /// Searches the new checkpoints for an entry that may be a withdrawal. Returns whether the search is complete.
    ///
    /// Under rules version 1, and on a release that implements at most version 2, a request for the role `reader`
    /// omits a member that has that role already. So an empty entry counts, and before version 3 any entry.
    pub(super) fn scan_withdrawals(&mut self, storage: &ChainStorage) -> bool {
        let (chain, Some(start)) = (storage.chain(), self.scanned_count) else {
            return true;
        };
        for index in (start..chain.last_effect_count()).take(MAX_SCANNED_HEADERS) {
            let may_withdraw = |effect: &Effect| {
                effect.entry != self.entry
                    && effect.closed_log.is_none()
                    && (effect.changes.is_empty()
                        || chain.membership().get_rules_version_at(index) < 3)
            };
            let header = storage.history().read_header(index);
            if !header.is_ok_and(|(checkpoint, _)| !checkpoint.effects.iter().any(may_withdraw)) {
                self.scanned_count = None;
                return true;
            }
            self.scanned_count = Some(index + 1);
        }
        self.scanned_count >= Some(chain.last_effect_count())
    }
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
        let promotions = RecordKind::PendingPromotions.read::<Vec<StoredPromotion>>(storage, &[]);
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
            let enrolment = request.enrolment.clone();
            Some(StoredPromotion {
                enrolment: enrolment.filter(|enrolment| enrolment.scanned_count.is_some())?,
                changes: request.changes.clone(),
                options: request.options,
                earlier_key_count: request.earlier_key_count,
                removed_keys: request.removed_keys.clone(),
            })
        }));
        let result = if promotions.is_empty() {
            RecordKind::PendingPromotions.set_present(storage, false)
        } else {
            let key = RecordKind::PendingPromotions.build_key(&[]);
            let value = codec::encode(&promotions);
            if (storage.get_record(&key)).is_some_and(|stored| *stored == value) {
                return;
            }
            storage.put_record(&key, value)
        };
        if let Err(error) = result {
            tracing::debug!("cannot store the pending promotions: {error}");
        }
    }
}
