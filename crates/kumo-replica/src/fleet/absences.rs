//! Finds the devices that are so long gone that a raise of the rules no longer waits for them.
//!
//! A raise cannot be undone, so an absence counts only the running time of this process, and never a wall clock.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

/// Crews are offline for up to four days.
const MIN_ABSENCE: Duration = Duration::from_secs(30 * 86_400);

/// What a hub knows of the last activity of a device.
#[derive(Clone, Copy)]
pub(super) struct Activity {
    /// The time since the last contact, if there was any.
    pub contact_age: Option<Duration>,
    /// The last checkpoint with one of its entries, which may have come in a bundle.
    pub checkpoint_index: Option<u64>,
}

/// By device, its [`Activity::checkpoint_index`], and the monotonic time at which this process first saw that.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<PublicKey, (Option<u64>, Duration)>);

impl Absences {
    /// Records the `activity` of `key` at the monotonic time `now`. Returns whether it has had none for [`MIN_ABSENCE`].
    pub fn record_activity(&mut self, key: PublicKey, activity: Activity, now: Duration) -> bool {
        let (checkpoint_index, since) = self
            .0
            .entry(key)
            .or_insert((activity.checkpoint_index, now));
        if activity.checkpoint_index > *checkpoint_index {
            (*checkpoint_index, *since) = (activity.checkpoint_index, now);
        }
        now.saturating_sub(*since)
            .min(activity.contact_age.unwrap_or(Duration::MAX))
            >= MIN_ABSENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_absent_after_30_days_of_running_time_without_a_contact_or_an_entry() {
        let (mut absences, day) = (Absences::default(), Duration::from_secs(86_400));
        let mut is_absent = |now_days: u32, contact_age_days: Option<u32>, checkpoint_index| {
            let activity = Activity {
                contact_age: contact_age_days.map(|days| days * day),
                checkpoint_index,
            };
            absences.record_activity(PublicKey::default(), activity, now_days * day)
        };
        // A restart with a fast wall clock gives this age.
        assert!(!is_absent(0, Some(365), Some(7)));
        assert!(!is_absent(29, Some(394), Some(7)));
        assert!(is_absent(30, Some(395), Some(7)));
        assert!(!is_absent(31, Some(0), Some(7)));
        assert!(is_absent(61, Some(30), None));
        assert!(!is_absent(62, None, Some(8)));
        assert!(!is_absent(91, None, Some(8)));
        assert!(is_absent(92, None, Some(8)));
    }
}
