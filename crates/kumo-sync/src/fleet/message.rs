//! What members tell each other for the fleet page.

use kumo_log::{Head, PublicKey};
use serde::{Deserialize, Serialize};

use super::progress::MergeProgress;
use crate::{
    replication::{Access, Message, Peers, Topic, TopicMessage},
    topology::LinkId,
};

/// The most logs that are reported or kept for one member.
pub const MAX_BACKLOG_LOGS: usize = 64;
/// The longest site or version.
const MAX_TEXT_BYTES: usize = 128;

/// The messages of [`Topic::FLEET`].
#[derive(Debug, Serialize, Deserialize)]
pub enum FleetMessage {
    /// Changes since the previous reports on the link.
    Members(Vec<MemberReport>),
    /// The sender has discarded reports, because it did not know their members yet.
    ResendRequest,
    /// Precedes a confirmer's reports to another.
    Clock(ClockReading),
    /// How far the receiver and its site are.
    Progress(ProgressReport),
}

impl TopicMessage for FleetMessage {
    const TOPIC: Topic = Topic::FLEET;
}

impl FleetMessage {
    /// Queues the message, unless the peer of `link` is no member.
    pub fn send_to(&self, peers: &mut Peers, link: LinkId) {
        if (peers.get(link)).is_some_and(|peer| peer.access == Access::Member) {
            peers.send(link, &self.to_message());
        }
    }
}

/// A member's site and program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberProfile {
    /// Its site.
    pub site: Option<String>,
    /// The version of its program.
    pub version: Option<String>,
    /// The newest rules version that its program implements.
    pub rules_version: Option<u32>,
    /// Whether it has been seen only with a release that has an older link protocol.
    pub needs_upgrade: bool,
}

impl MemberProfile {
    /// The profile of a program of `release` that implements the rules up to `rules_version`.
    pub fn new(site: Option<String>, release: &str, rules_version: u32) -> Self {
        Self {
            site,
            version: Some(release.to_owned()),
            rules_version: Some(rules_version),
            needs_upgrade: false,
        }
    }

    /// The message with which a relay reports `keys` as connected members with this profile.
    pub fn report_connected(&self, keys: impl Iterator<Item = PublicKey>) -> Message {
        let reports = keys.map(|key| MemberReport {
            key,
            contact: Contact::Connected,
            profile: Some(self.clone()),
            backlog: None,
            merge: None,
        });
        FleetMessage::Members(reports.collect()).to_message()
    }

    /// Orders what is known about the member's release. An upgrade cannot be undone, so a greater rank is newer.
    pub fn get_rank(&self) -> (bool, bool) {
        (self.rules_version.is_some(), self.needs_upgrade)
    }
}

/// A member's contact with the sender of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// The sender only knows of the member's entries.
    Unknown,
    /// It lasts until another report, or until the link fails.
    Connected,
    /// It has ended.
    Lost {
        /// The time since it ended.
        age_ms: u64,
        /// Whether `age_ms` includes a downtime that only a wall clock has measured.
        is_estimate: bool,
    },
}

/// `None` leaves the receiver's value unchanged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    /// The member.
    pub key: PublicKey,
    /// Its last contact.
    pub contact: Contact,
    /// Its site and program.
    pub profile: Option<MemberProfile>,
    /// The ends of the member's logs that the receiver may lack.
    pub backlog: Option<Vec<Head>>,
    /// Its merge.
    pub merge: Option<MergeProgress>,
}

impl MemberReport {
    /// Whether its texts and its backlog are short enough to be stored.
    pub fn is_within_limits(&self) -> bool {
        let texts = self
            .profile
            .iter()
            .flat_map(|profile| [&profile.site, &profile.version]);
        texts.flatten().all(|text| text.len() <= MAX_TEXT_BYTES)
            && self.backlog.as_ref().map_or(0, Vec::len) <= MAX_BACKLOG_LOGS
    }
}

/// The monotonic clock of one process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// Identifies the process.
    pub process_nonce: u64,
    /// Its monotonic time.
    pub monotonic_ms: i64,
}

/// For a peer that lags, or whose site merges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressReport {
    /// The confirmed length that the receiver is to reach.
    pub confirmed_length: u64,
    /// The merge of the receiver's site.
    pub merge: MergeProgress,
}
