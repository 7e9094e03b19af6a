//! The fleet, the backlogs and the fault of an overload run.

use std::fmt;
use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_sync::replication::admission::DEFAULT_WINDOW_ENTRIES;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::workload::ENTRY_SIZE_RATIO;
use crate::config::choose;
use crate::{ClusterConfig, Defect, Resources, SiteLink};

/// The entry bytes of the largest real batch from a camp.
const UPLOAD_BATCH_BYTES: usize = 1 << 20;
/// About 100 times the events of a large run.
const MAX_EVENT_COUNT: u64 = 200_000_000;
/// The bytes per second of 1 Mbit/s.
const MEGABIT: u64 = 125_000;
const HUB_DELAY: Duration = Duration::from_millis(25);
const SLOW_HUB_RATE: u64 = MEGABIT;
const SLOW_VIEW_FACTOR: u32 = 8;
const CAMP_LINKS: [SiteLink; 3] = [
    // A geostationary satellite.
    build_camp_link(MEGABIT / 2, 2 * MEGABIT, 275),
    // A satellite in a low orbit.
    build_camp_link(10 * MEGABIT, 50 * MEGABIT, 20),
    // A cable.
    build_camp_link(50 * MEGABIT, 50 * MEGABIT, 5),
];

const fn build_camp_link(upload_rate: u64, download_rate: u64, delay_ms: u64) -> SiteLink {
    SiteLink {
        upload_rate,
        download_rate: Some(download_rate),
        delay: Duration::from_millis(delay_ms),
    }
}

/// What happens to the hubs during the merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HubFault {
    /// A majority is suspended for this long.
    PausedMajority(Duration),
    /// The leader stops until the backlogs are confirmed.
    LostLeader,
    /// So does the largest minority, with the leader in it.
    LostMinority,
    /// The hubs and the camps are in two parts for this long from the start.
    Split(Duration),
    /// The last hub sends only 1 Mbit/s.
    SlowUplink,
    /// The view of the last hub takes eight times as long.
    SlowView,
    /// The core thread of the last hub takes this many times as long.
    SlowCore(u32),
}

/// A fleet whose camps all return at once.
#[derive(Clone, Debug)]
pub struct OverloadScenario {
    /// Determines keys, delays and operations.
    pub seed: u64,
    /// All of them are confirmers.
    pub hub_count: usize,
    /// The bytes per second that each hub sends in total.
    pub hub_upload_rate: u64,
    /// The link of each camp.
    pub camp_links: Vec<SiteLink>,
    /// The entries that each device writes while its camp is offline. Device `index` is in camp `index % camp_count`.
    pub backlogs: Vec<u64>,
    /// The entries that the first device writes each second during the first part of the merge.
    pub flood_rate: u64,
    /// See [`Resources::scale`]. It also divides the limits on entries in memory.
    pub scale: u32,
    /// The fault, if any.
    pub fault: Option<HubFault>,
    /// A deliberate bug, to show that a checker can fail.
    pub defect: Option<Defect>,
}

impl OverloadScenario {
    /// Draws the scenario of `seed`. Its remainder modulo 8 selects the fault or the flood.
    pub fn draw(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(4);
        let hub_count = choose(random, &[3, 5, 7, 9, 15, 15]);
        let camp_count = random.random_range(hub_count..=2 * hub_count).max(6);
        let device_count = camp_count + random.random_range(0..=camp_count / 2);
        let scale = choose(random, &[128, 256]);
        let entry_count = random.random_range(4_000_000..10_000_000) / u64::from(scale);
        // The largest backlog has up to 30 times the entries of the smallest.
        let weights = Vec::from_iter((0..device_count).map(|_| 30_f64.powf(random.random())));
        let unit = entry_count as f64 / weights.iter().sum::<f64>();
        let link_choices = choose(
            random,
            &[&CAMP_LINKS[..], &CAMP_LINKS[..1], &CAMP_LINKS[1..]],
        );
        let pause = Duration::from_millis(choose(random, &[500, 1800, 4000]));
        Self {
            seed,
            hub_count,
            hub_upload_rate: choose(random, &[8, 16, 32, 100]) * MEGABIT,
            camp_links: Vec::from_iter((0..camp_count).map(|_| choose(random, link_choices))),
            backlogs: Vec::from_iter(weights.iter().map(|weight| (weight * unit) as u64)),
            flood_rate: u64::from(seed % 8 == 1) * 200_000 / u64::from(scale),
            scale,
            fault: match seed % 8 {
                2 => Some(HubFault::PausedMajority(pause)),
                3 => Some(HubFault::LostLeader),
                4 => Some(HubFault::LostMinority),
                5 => Some(HubFault::Split(pause * 4)),
                6 => Some(HubFault::SlowUplink),
                7 => Some(HubFault::SlowView),
                _ => None,
            },
            defect: None,
        }
    }

    /// The simulated entries that all hubs together may admit.
    pub(super) fn get_window_entries(&self) -> u64 {
        DEFAULT_WINDOW_ENTRIES / u64::from(self.scale)
    }

    /// The divisor of the limits on the bytes of entries.
    fn get_byte_scale(&self) -> usize {
        self.scale as usize / ENTRY_SIZE_RATIO
    }

    pub(super) fn build_resources(&self) -> Resources {
        let build_hub_link = |hub| SiteLink {
            upload_rate: match self.fault {
                Some(HubFault::SlowUplink) if hub + 1 == self.hub_count => SLOW_HUB_RATE,
                _ => self.hub_upload_rate,
            },
            download_rate: None,
            delay: HUB_DELAY,
        };
        let hub_links = (0..self.hub_count).map(build_hub_link);
        Resources {
            scale: self.scale,
            window_credits: match self.defect {
                Some(Defect::UnlimitedAdmission) => DEFAULT_WINDOW_ENTRIES,
                _ => self.get_window_entries() * ENTRY_SIZE_RATIO as u64,
            },
            max_batch_bytes: UPLOAD_BATCH_BYTES / self.get_byte_scale(),
            site_links: hub_links.chain(self.camp_links.iter().copied()).collect(),
            slow_core: match self.fault {
                Some(HubFault::SlowCore(factor)) => Some((self.hub_count - 1, factor)),
                _ => None,
            },
            slow_view: (self.fault == Some(HubFault::SlowView))
                .then_some((self.hub_count - 1, SLOW_VIEW_FACTOR)),
        }
    }

    /// Divides the production limits on entries by `scale`, and keeps those on time and on the network's bytes.
    pub(super) fn build_config(&self) -> ClusterConfig {
        let mut config = ClusterConfig::new(self.hub_count, self.backlogs.len());
        (config.seed, config.defect) = (self.seed, self.defect);
        config.camp_count = NonZeroUsize::new(self.camp_links.len());
        config.resources = Some(self.build_resources());
        config.is_genesis_preinstalled = true;
        config.max_event_count = MAX_EVENT_COUNT;
        config.network.max_delay = Duration::from_millis(1);
        let scale = self.scale as usize;
        let byte_scale = self.get_byte_scale();
        config.storage.tail_memory_bytes /= byte_scale;
        config.storage.block_cache_bytes /= byte_scale;
        config.view.overlay_bytes /= byte_scale;
        config.view.step_entry_count /= scale;
        config.view.min_deferred_entry_count /= scale as u64;
        config.snapshots.interval /= scale as u64;
        config.snapshots.retained_entry_count /= scale as u64;
        config.snapshots.replay_limits.margin_bytes /= byte_scale as u64;
        config.snapshots.replay_limits.streaming_margin_bytes /= byte_scale as u64;
        config
    }
}

impl fmt::Display for OverloadScenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let links = self.camp_links.iter();
        write!(
            formatter,
            "{} hubs at {} Mbit/s, {} camps ({} geostationary), {} devices, {} entries at scale {}, flood rate {}, fault {:?}",
            self.hub_count,
            self.hub_upload_rate / MEGABIT,
            self.camp_links.len(),
            links
                .filter(|link| link.delay >= CAMP_LINKS[0].delay)
                .count(),
            self.backlogs.len(),
            self.backlogs.iter().sum::<u64>(),
            self.scale,
            self.flood_rate,
            self.fault
        )
    }
}
