//! Gives an idle database the checkpoint that raises its protocol version.

use kumo_chain::PROTOCOL_VERSION;
use kumo_log::Payload;

use crate::{
    context::{Context, confirmers::ConfirmerRole},
    local_log::writer::LocalWriter,
};

/// Appends an empty entry if this node leads a chain of an earlier protocol version, and has nothing to propose.
pub(crate) fn request_protocol_raise(
    role: ConfirmerRole,
    Context { storage, env, .. }: &mut Context,
    writer: &mut LocalWriter,
) {
    if role.is_leader
        && storage.chain().protocol_version() < PROTOCOL_VERSION
        && storage.graph().counts().held == 0
        && let Err(error) = writer.write_control_entry(storage, env, &[], Payload::Empty)
    {
        tracing::debug!("cannot append an entry to raise protocol_version: {error}");
    }
}
