//! Which confirmers may elect a leader, given what each knows about its own disk.

use serde::{Deserialize, Serialize};

/// What a confirmer knows about its durable state. Both states other than `Current` are `recovering`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// It has no boot marker, so its disk is either intact or an old copy.
    Unverified,
    /// It has forgotten no vote.
    Current,
    /// Its disk was wiped, damaged or behind its marker. It knows neither its votes nor the epoch.
    Lost,
}

/// Why some confirmers are no election quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum QuorumError {
    /// They are no majority.
    NoMajority,
    /// No majority is `current`, and they are not all confirmers.
    MissingConfirmers,
    /// No majority has kept its data.
    LostMajority,
    /// The epoch is so small that a minority of the planned confirmers, restored from old backups,
    /// could hide that it has ended.
    SmallEpoch {
        /// The planned number of confirmers.
        planned_count: u8,
    },
}

/// The election quorums of one epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QuorumRule {
    pub(crate) confirmer_count: usize,
    pub(crate) planned_count: u8,
}

impl QuorumRule {
    /// Checks that distinct confirmers with `states` form an election quorum.
    pub(crate) fn check_quorum(
        self,
        states: impl IntoIterator<Item = DiskState>,
    ) -> Result<(), QuorumError> {
        let (mut count, mut current_count, mut lost_count) = (0, 0, 0);
        for state in states {
            count += 1;
            current_count += usize::from(state == DiskState::Current);
            lost_count += usize::from(state == DiskState::Lost);
        }
        let Self {
            confirmer_count,
            planned_count,
        } = self;
        assert!(
            count <= confirmer_count,
            "{count} states for {confirmer_count} confirmers"
        );
        let majority = confirmer_count / 2 + 1;
        // If the epoch has ended, one of these confirmers voted for that and remembers it.
        let intersects_every_majority = current_count + majority > confirmer_count;
        // A minority of the planned confirmers may be the majority that ended the epoch, and forgot it.
        let is_small =
            2 * majority < planned_count.into() || 2 * confirmer_count <= planned_count.into();
        if current_count >= majority {
            Ok(())
        } else if confirmer_count - lost_count < majority {
            Err(QuorumError::LostMajority)
        } else if count < majority {
            Err(QuorumError::NoMajority)
        } else if is_small && !intersects_every_majority {
            Err(QuorumError::SmallEpoch { planned_count })
        } else if count < confirmer_count {
            Err(QuorumError::MissingConfirmers)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {

    use super::{DiskState::*, QuorumError::*, *};

    #[test]
    fn quorum_depends_on_states_epoch_size_and_planned_count() {
        let cases: [(usize, u8, &[DiskState], _); 16] = [
            (3, 15, &[Current, Current], Ok(())),
            (3, 3, &[Current], Err(NoMajority)),
            (3, 3, &[Current, Unverified], Err(MissingConfirmers)),
            (3, 3, &[Current, Lost], Err(MissingConfirmers)),
            (3, 4, &[Unverified, Unverified, Lost], Ok(())),
            (14, 15, &[Unverified; 14], Ok(())),
            (2, 4, &[Unverified; 2], Err(SmallEpoch { planned_count: 4 })),
            (3, 3, &[Current, Lost, Lost], Err(LostMajority)),
            (3, 5, &[Unverified; 3], Err(SmallEpoch { planned_count: 5 })),
            (
                3,
                7,
                &[Current, Unverified, Unverified],
                Err(SmallEpoch { planned_count: 7 }),
            ),
            (2, 15, &[Current, Unverified], Ok(())),
            (2, 2, &[Current, Lost], Err(LostMajority)),
            (1, 15, &[Current], Ok(())),
            (1, 1, &[Unverified], Ok(())),
            (1, 2, &[Unverified], Err(SmallEpoch { planned_count: 2 })),
            (1, 1, &[Lost], Err(LostMajority)),
        ];
        for (confirmer_count, planned_count, states, expected) in cases {
            let rule = QuorumRule {
                confirmer_count,
                planned_count,
            };
            assert_eq!(
                rule.check_quorum(states.iter().copied()),
                expected,
                "{rule:?}, {states:?}"
            );
        }
    }
}
