//! Confirms the writes of a hub that follow checkpoints which an operator has given up.
//!
//! Every new write follows them, so no checkpoint would ever be added. The hub therefore confirms empty entries until its
//! chain has the length that those writes name, and then attests them with an entry of the new chain.

use std::{collections::BTreeSet, time::Duration};

use kumo_log::{EntryId, Head, MAX_HEADS, Payload};

use crate::{
    RequestError,
    context::Context,
    local_log::{pending_loss::has_abandoned_checkpoints, writer::LocalWriter},
};

/// The delay before an entry that the disk refused is appended again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Reattachment {
    /// The last entry that only adds a checkpoint.
    padding: Option<EntryId>,
    /// The ends that an entry of this process has attested.
    attested_ends: BTreeSet<Head>,
    retry_at: Duration,
}

impl Reattachment {
    pub fn advance(&mut self, context: &mut Context, writer: &mut LocalWriter) {
        let (storage, chain) = (&context.storage, context.storage.chain());
        let is_padding_pending = self.padding.is_some_and(|id| {
            (chain.get_log_length(&id.log)..storage.graph().get_held_length(&id.log))
                .contains(&id.index)
        });
        // An only hub that has lost checkpoints has no quorum until its disk is trusted. One of several may yet fetch them.
        let key = context.env.key();
        if storage.graph().counts().staged == 0
            || !storage.is_confirmer(&key)
            || (chain.confirmers().keys.len() > 1 && !has_abandoned_checkpoints(storage))
            || context.peers.local_status().quorum_distance.is_none()
            || is_padding_pending
            || !context.env.is_due(self.retry_at)
        {
            return;
        }
        if let Err(error) = self.write_next_entry(context, writer) {
            tracing::debug!("cannot reattach the writes that follow lost checkpoints: {error}");
            self.retry_at = context.env.now() + RETRY_DELAY;
            context.env.wake_at(self.retry_at);
        }
    }

    fn write_next_entry(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        writer: &mut LocalWriter,
    ) -> Result<(), RequestError> {
        let mut ends = storage
            .graph()
            .list_ends_after_unknown_checkpoints(&env.key());
        ends.retain(|end| !self.attested_ends.contains(end));
        ends.truncate(MAX_HEADS);
        if ends.is_empty() {
            return Ok(());
        }
        let mut required_count = 0;
        for Head { log, length } in &ends {
            let slice = storage.graph().load_slice(log, length - 1..*length);
            if let Some(slice) = slice.map_err(kumo_store::StoreError::from)? {
                required_count = required_count.max(slice.entries.get(0).checkpoint_count);
            }
        }
        if storage.checkpoint_count() < required_count {
            self.padding = Some(writer.write_control_entry(storage, env, &[], Payload::Empty)?);
        } else {
            writer.write_control_entry(storage, env, &ends, Payload::Empty)?;
            self.attested_ends.extend(ends);
        }
        env.wake_now();
        Ok(())
    }
}
