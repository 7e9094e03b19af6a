//! Binds the site limit of an invitation to the key that joins, so that a failed join limits no other device.

use kumo_chain::Member;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Rows, ViewError};

use crate::operation::{Action, Policy, decode_operations};
use crate::rows::{SiteLimit, SiteLimits, Table, compute_key_id};
use crate::tag;

/// See [`Application::prepare_enrolment`](kumo_view::Application::prepare_enrolment).
pub(crate) fn prepare_enrolment(
    mut entries: Vec<Vec<u8>>,
    member: &Member,
    is_repeated: bool,
    rows: &dyn Rows,
) -> Result<Vec<Vec<u8>>, ViewError> {
    let (name, key_id) = (member.name.as_bytes(), compute_key_id(&member.key));
    let value = rows.get(&Table::MemberSites.encode_key(&[name]))?;
    let limits = SiteLimits(value.as_deref());
    // The key has the limit of another invitation, whose join failed, or may still get it. It keeps only that of its name.
    if entries.is_empty() && (is_repeated || limits.find_limit(key_id).key_id == key_id) {
        let mut bytes = Vec::new();
        write_integer(&mut bytes, tag::MEMBER_SET_SITES, 0);
        write_bytes(&mut bytes, tag::MEMBER, name);
        if let Some(sites) = limits.find_limit(SiteLimit::ANY_KEY).sites {
            write_integer(&mut bytes, tag::SITE_COUNT, sites.iter().count() as u64);
            bytes.extend_from_slice(sites.0);
        }
        entries.push(bytes);
    }
    let bind_entry = |bytes: &[u8]| {
        let [mut operation] = decode_operations(bytes).ok()?.try_into().ok()?;
        matches!(operation.action, Action::SetPolicy(Policy::SetMemberSites { member, .. }) if member == name).then(|| {
            let mut output = Vec::new();
            operation.observed.client_instance = Some(key_id);
            operation.encode(0, &mut output);
            output
        })
    };
    Ok(Vec::from_iter(
        (entries.into_iter()).map(|bytes| bind_entry(&bytes).unwrap_or(bytes)),
    ))
}
