//! The row of a task.

use kumo_ledger_frozen::formats::{self as frozen, Identity, RowBuffer};
use kumo_log::DecodeError;

use crate::operation::Instance;

/// Whether `name` ends with a UUID.
#[inline]
pub(crate) fn is_unique_name(name: &[u8]) -> bool {
    name.last_chunk::<36>()
        .is_some_and(|end| end[8] == b'-' && end[23] == b'-' && frozen::has_uuid(end))
        || name
            .last_chunk::<32>()
            .is_some_and(|end| end.iter().all(u8::is_ascii_hexdigit))
}

/// An open task.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Task<'a> {
    /// Identifies the entry that created the row. It is 0 if rules version 1 did, or the name ends with a UUID
    /// and has not been used twice.
    pub stamp: u64,
    pub site: &'a [u8],
    pub title: &'a [u8],
    pub owner: Option<&'a [u8]>,
}

impl<'a> Task<'a> {
    #[inline]
    pub(crate) fn encode(&self) -> RowBuffer {
        let header = self.stamp << 1 | u64::from(self.owner.is_some());
        frozen::encode_record(
            header,
            [self.site, self.title, self.owner.unwrap_or_default()],
        )
    }

    /// Decodes the row's `value`.
    #[inline]
    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (header, [site, title, owner]) = frozen::decode_record(value)?;
        Ok(Self {
            stamp: header >> 1,
            site,
            title,
            owner: (header & 1 != 0).then_some(owner),
        })
    }

    /// Returns the API's `instance`.
    pub fn compute_instance(&self) -> u64 {
        super::hash_instance(&(self.stamp, self.site, self.title))
    }

    /// Whether an operation on this row needs to record no instance besides its `name`.
    #[inline]
    pub(crate) fn is_identified_by(&self, name: &[u8]) -> bool {
        self.stamp == 0 && is_unique_name(name)
    }

    /// Whether this row of `name` is the `instance` that a writer recorded, under any version of the rules.
    pub(crate) fn is_instance(&self, name: &[u8], instance: Instance) -> bool {
        let Self {
            stamp,
            site,
            title,
            owner,
        } = *self;
        let earlier = frozen::Task {
            site,
            title,
            owner,
            stamp,
            id: Identity::ZERO,
        };
        match instance {
            Instance::Stamp(observed) => {
                observed == stamp || observed == frozen::compute_task_instance(name, &earlier)
            }
            Instance::Identity(observed) => {
                super::convert_identity(observed) == stamp
                    || observed == earlier.compute_identity().to_bytes()
            }
        }
    }
}
