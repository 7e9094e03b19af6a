//! The row with the site limits of one member name, and of the keys that have had it.

use kumo_log::PublicKey;
use kumo_log::codec::{read_varint, write_varint};

use crate::operation::SiteList;

/// Starts a value that has limits of keys. Any other value is the [`SiteList`] of the name.
const KEY_LIMITS_MARKER: u8 = 0;

/// Returns the number, from 1 to 2^52, that identifies `key` among the keys of one member name.
#[inline]
pub fn compute_key_id(key: &PublicKey) -> u64 {
    1 + (u64::from_le_bytes(std::array::from_fn(|index| key.0[index])) >> 12)
}

/// The sites of one key, or of each key of a name that has no limit of its own.
#[derive(Clone, Copy, Default)]
pub struct SiteLimit<'a> {
    /// The [id of the key](compute_key_id), or [`Self::ANY_KEY`].
    pub key_id: u64,
    /// Whether the key has had these sites since its enrolment.
    pub is_initial: bool,
    /// `None` allows every site.
    pub sites: Option<SiteList<'a>>,
}

impl SiteLimit<'_> {
    /// The `key_id` of the limit of a name.
    pub const ANY_KEY: u64 = 0;

    /// Whether the member may change the stock of `site`.
    #[inline]
    pub fn allows_site(&self, site: &[u8]) -> bool {
        self.sites.is_none_or(|sites| sites.contains(site))
    }

    /// Returns what an invitation's `member.set_sites` records of the limit that it replaces.
    pub(crate) fn compute_instance(&self) -> u64 {
        match (self.key_id, self.sites.map(|sites| sites.0)) {
            (Self::ANY_KEY, None) => 0,
            (Self::ANY_KEY, Some(sites)) => super::hash_instance(&sites),
            (_, sites) => super::hash_instance(&(self.is_initial, sites)),
        }
    }
}

/// The value of a row of [`Table::MemberSites`](super::Table::MemberSites), or `None` if the name has no row.
#[derive(Clone, Copy)]
pub struct SiteLimits<'a>(pub Option<&'a [u8]>);

impl<'a> SiteLimits<'a> {
    /// Returns the limits in the order of their last change. That of the name is the first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = SiteLimit<'a>> {
        let (name_sites, mut input) = match self.0 {
            Some([KEY_LIMITS_MARKER, records @ ..]) => (None, records),
            value => (value.map(SiteList), &[][..]),
        };
        let name_limit = name_sites.map(|sites| SiteLimit {
            sites: Some(sites),
            ..SiteLimit::default()
        });
        name_limit.into_iter().chain(std::iter::from_fn(move || {
            if input.is_empty() {
                return None;
            }
            let (key_id, header) = (read_varint(&mut input).ok()?, read_varint(&mut input).ok()?);
            let sites = input.split_off(..usize::try_from(header >> 2).ok()?)?;
            Some(SiteLimit {
                key_id,
                is_initial: header & 2 != 0,
                sites: (header & 1 != 0).then_some(SiteList(sites)),
            })
        }))
    }

    /// Returns the limit that applies to the key with `key_id`.
    #[inline]
    pub fn find_limit(self, key_id: u64) -> SiteLimit<'a> {
        (self.iter())
            .filter(|limit| limit.key_id == key_id || limit.key_id == SiteLimit::ANY_KEY)
            .last()
            .unwrap_or_default()
    }

    /// Returns the value after `limit` is set, or `None` for no row. The limit of the name replaces those of all its keys.
    pub(crate) fn encode_with(self, limit: SiteLimit<'_>) -> Option<Vec<u8>> {
        if limit.key_id == SiteLimit::ANY_KEY {
            return limit.sites.map(|sites| sites.0.to_vec());
        }
        // An invitation may fail, so its limit leaves that of the name to the current key.
        let mut limits = Vec::from_iter(self.iter().filter(|old| {
            old.key_id != limit.key_id && (limit.is_initial || old.key_id != SiteLimit::ANY_KEY)
        }));
        limits.push(limit);
        let mut value = vec![KEY_LIMITS_MARKER];
        for limit in limits {
            let sites = limit.sites.unwrap_or_default().0;
            let flags = u64::from(limit.is_initial) << 1 | u64::from(limit.sites.is_some());
            write_varint(&mut value, limit.key_id);
            write_varint(&mut value, (sites.len() as u64) << 2 | flags);
            value.extend_from_slice(sites);
        }
        Some(value)
    }
}
