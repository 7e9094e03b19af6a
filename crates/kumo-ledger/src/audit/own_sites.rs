//! Selects the sites whose postings a device keeps.

use kumo_view::{LocalIndexOwner, LocalIndexStep, Rows, SearchContext, ViewError};

use crate::postings::SiteIndex;
use crate::query::{convert_text, scan_prefix};
use crate::rows::{SiteLimits, Table, compute_key_id};

/// A member that is limited to more sites keeps the first ones.
const MAX_SITE_COUNT: usize = 4;

/// Does one step for the first site of `owner` whose index is incomplete.
pub(super) fn update_site_indexes(
    owner: &LocalIndexOwner<'_>,
    answer: Option<&[u8]>,
    context: SearchContext<'_>,
) -> Result<LocalIndexStep, ViewError> {
    let sites = list_own_sites(owner, context)?;
    let indexes = Vec::from_iter(sites.iter().map(|site| SiteIndex::new(site, context)));
    // A start without `--site`, or a view that is being rebuilt, deletes nothing.
    if !indexes.is_empty() {
        SiteIndex::remove_other_indexes(&indexes, context.data_directory);
    }
    // A replacement waits for a hub, so it follows every update.
    for run_step in [SiteIndex::update_index, SiteIndex::replace_index] {
        for index in &indexes {
            match run_step(index, owner, answer)? {
                LocalIndexStep::Complete => {}
                step => return Ok(step),
            }
        }
    }
    Ok(LocalIndexStep::Complete)
}

/// Returns the sites that the member is limited to, or else its node's site if that has a stock row or an index.
fn list_own_sites(
    owner: &LocalIndexOwner<'_>,
    context: SearchContext<'_>,
) -> Result<Vec<String>, ViewError> {
    let reader = context.reader;
    let member = reader.chain().membership().get_member(&owner.key);
    let Some(member) = member.filter(|_| !crate::has_earlier_rules(reader)) else {
        return Ok(Vec::new());
    };
    let value = reader.get(&Table::MemberSites.encode_key(&[member.name.as_bytes()]))?;
    if let Some(sites) = (SiteLimits(value.as_deref()).find_limit(compute_key_id(&owner.key))).sites
    {
        return Ok(sites
            .iter()
            .take(MAX_SITE_COUNT)
            .map(convert_text)
            .collect());
    }
    let Some(site) = owner.site else {
        return Ok(Vec::new());
    };
    let mut is_used = SiteIndex::new(site, context).is_stored();
    let prefix = Table::Stock.encode_key(&[site.as_bytes(), b""]);
    scan_prefix(reader, &prefix, &prefix, |_, _| {
        is_used = true;
        Ok(std::ops::ControlFlow::Break(()))
    })?;
    Ok(Vec::from_iter(is_used.then(|| site.to_owned())))
}
