//! Link parameters: the named profiles and their overrides.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};

use crate::names::{SiteKind, parse_camp_index};

const FIRST_CAMP: &str = "camp-00";
/// The largest value of a key in a [`LinkOverride`].
const MAX_OVERRIDE_VALUE: f64 = 1e9;
const MAX_LOSS_PERCENT: f64 = 50.0;

/// The parameters of one link. The default is unshaped.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkShape {
    /// Propagation delay, there and back.
    pub round_trip: Duration,
    /// Bytes per second away from a site. Links inside a site and between hubs use it both ways.
    pub up_rate: Option<f64>,
    /// Bytes per second towards a site.
    pub down_rate: Option<f64>,
    /// The probability that a packet is lost. In a proxied TCP connection, it arrives one round trip
    /// late instead, with everything behind it, and the sender does not slow down.
    pub loss_probability: f64,
    /// Determines which packets are lost.
    pub loss_seed: u64,
    /// The longest wait in the link's queue; a packet that would wait longer is dropped. `None` is 1 s.
    pub max_queue_delay: Option<Duration>,
    /// How long a flapping link works in each period.
    pub online_duration: Duration,
    /// How long a flapping link silently passes nothing in each period. Zero disables flapping.
    pub offline_duration: Duration,
}

impl LinkShape {
    fn new(round_trip_ms: u64, down_kbit: f64, up_kbit: f64) -> LinkShape {
        LinkShape {
            round_trip: Duration::from_millis(round_trip_ms),
            up_rate: Some(convert_kbit_to_bytes(up_kbit)),
            down_rate: Some(convert_kbit_to_bytes(down_kbit)),
            ..LinkShape::default()
        }
    }

    /// Returns the time from `start`, which counts from the start of shaping, until the link has been online for `duration`.
    pub fn add_outages(&self, start: Duration, duration: Duration) -> Duration {
        if self.offline_duration.is_zero() || self.online_duration.is_zero() {
            return duration;
        }
        let [start, duration, online, offline] =
            [start, duration, self.online_duration, self.offline_duration]
                .map(|time| time.as_secs_f64());
        let phase = start % (online + offline);
        let total = phase.min(online) + duration;
        Duration::from_secs_f64((total + (total / online).floor() * offline - phase).max(0.0))
    }

    /// Returns the rest of the current outage at `elapsed` after the start of shaping, if any.
    pub(super) fn compute_remaining_outage(&self, elapsed: Duration) -> Option<Duration> {
        if self.offline_duration.is_zero() {
            return None;
        }
        let period = self.online_duration + self.offline_duration;
        let phase = Duration::from_nanos((elapsed.as_nanos() % period.as_nanos()) as u64);
        (phase >= self.online_duration).then(|| period - phase)
    }
}

fn convert_kbit_to_bytes(kbit: f64) -> f64 {
    kbit * 1_000.0 / 8.0
}

/// The shapes of all links of a cluster. The default is the `lan` profile.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkProfile {
    /// The uplink that all devices of a camp share.
    pub camp_uplink: LinkShape,
    /// The uplink that some camps have instead.
    pub mixed_uplink: LinkShape,
    /// The percentage of those camps.
    pub mixed_percent: u8,
    /// The uplink that all devices of a truck share.
    pub truck_uplink: LinkShape,
    /// The own uplink of each of the first `extra_uplink_count` devices of a camp or truck.
    pub extra_uplink: LinkShape,
    /// The number of those devices.
    pub extra_uplink_count: u8,
    /// All connections from one hub to the other hubs, together.
    pub hub_link: LinkShape,
    /// Each connection inside a camp or truck.
    pub site_link: LinkShape,
    /// Whether the links carry the nodes' IP packets; see [`LinkArgs::enter_namespace`].
    pub uses_tunnel: bool,
    /// Whether the trucks are on the LAN of the first camp, and behind its uplink.
    pub is_truck_in_camp: bool,
    /// Whether the real network adds no delay on the way to other hosts, so that the emulated links are the whole path.
    pub has_fast_network: bool,
    /// The index of a hub that has an uplink like a camp's.
    pub uplinked_hub: Option<usize>,
}

impl LinkProfile {
    /// Whether the camp `site` has the `mixed_uplink`. Those camps are evenly spaced.
    pub fn has_mixed_uplink(&self, site: &str) -> bool {
        let count_mixed = |camp_count: usize| camp_count * usize::from(self.mixed_percent) / 100;
        parse_camp_index(site).is_some_and(|index| count_mixed(index + 1) > count_mixed(index))
    }

    /// Returns the uplink of the camp `site`.
    pub fn get_camp_uplink(&self, site: &str) -> LinkShape {
        match self.has_mixed_uplink(site) {
            true => self.mixed_uplink,
            false => self.camp_uplink,
        }
    }

    /// Returns the site whose LAN and uplink the nodes of `site` use.
    pub(super) fn get_location<'a>(&self, site: &'a str) -> &'a str {
        match self.is_truck_in_camp && SiteKind::classify(site) == SiteKind::Truck {
            true => FIRST_CAMP,
            false => site,
        }
    }

    /// Whether the nodes of the sites `first` and `second` are on one LAN.
    pub fn is_same_lan(&self, first: &str, second: &str) -> bool {
        self.get_location(first) == self.get_location(second)
    }
}

/// The name of a [`LinkProfile`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProfileName {
    /// Unshaped.
    #[default]
    Lan,
    /// VSAT uplinks of 600 ms, 2 Mbit/s down, 512 kbit/s up and 1% loss; hubs 100 ms apart, each sending the others 100 Mbit/s in total;
    /// site links of 2 ms and 100 Mbit/s.
    Field,
    /// Like `field`, with uplinks of 1,100 ms, 256 kbit/s each way and 1% loss.
    Bgan,
    /// Like `field`, with uplinks of 40 ms, 100 Mbit/s down, 10 Mbit/s up and 0.5% loss.
    Starlink,
}

/// Command-line options that select a [`LinkProfile`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LinkArgs {
    /// Link profile.
    #[arg(long, value_enum, default_value_t)]
    pub links: ProfileName,
    /// Overrides for every uplink, as KEY=NUMBER,... with the keys rtt_ms, kbit, up_kbit,
    /// down_kbit, loss_percent, seed, queue_ms, and online_s with offline_s for a link that flaps.
    #[arg(long, value_name = "OVERRIDES")]
    pub uplink: Option<LinkOverride>,
    /// The profile of the uplinks of --mixed-percent of the camps. --uplink does not change it.
    #[arg(long, value_enum)]
    pub mixed_links: Option<ProfileName>,
    /// The percentage of camps with --mixed-links.
    #[arg(long, default_value_t = 50, requires = "mixed_links", value_parser = clap::value_parser!(u8).range(..=100))]
    pub mixed_percent: u8,
    /// Overrides for the uplinks of trucks, applied after --uplink.
    #[arg(long, value_name = "OVERRIDES")]
    pub truck_link: Option<LinkOverride>,
    /// Gives this many devices of each camp and truck an uplink of their own.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub extra_uplinks: u8,
    /// Overrides for those uplinks, applied after --uplink.
    #[arg(long, value_name = "OVERRIDES", requires = "extra_uplinks")]
    pub extra_uplink: Option<LinkOverride>,
    /// Overrides for the links between hubs. A rate limits what one hub sends to all others together.
    #[arg(long, value_name = "OVERRIDES")]
    pub hub_link: Option<LinkOverride>,
    /// Overrides for the links inside a camp or truck.
    #[arg(long, value_name = "OVERRIDES")]
    pub site_link: Option<LinkOverride>,
    /// Carries TCP as packets too, with the kernel's congestion control and retransmissions. Runs the
    /// cluster in a private network namespace.
    // Turn it on to measure links with loss or outages. It is off because it needs user namespaces, hides
    // the APIs from other programs and costs CPU time. See journal/testing/packet-links.md.
    #[arg(long)]
    pub packets: bool,
    /// Puts the trucks on the LAN of camp-00, behind its uplink.
    #[arg(long)]
    pub truck_in_camp: bool,
}

impl LinkArgs {
    /// With `--packets`, restarts this program in a new network namespace, and returns only there.
    pub fn enter_namespace(&self) -> anyhow::Result<()> {
        if self.packets {
            super::namespace::enter_namespace()?;
        }
        Ok(())
    }

    /// Returns the named profile with the overrides applied.
    pub fn build_profile(&self) -> LinkProfile {
        let build_shapes = |uplink, loss_probability| {
            [
                LinkShape {
                    loss_probability,
                    ..uplink
                },
                LinkShape::new(100, 100_000.0, 100_000.0),
                LinkShape::new(2, 100_000.0, 100_000.0),
            ]
        };
        let select_shapes = |name| match name {
            ProfileName::Lan => [LinkShape::default(); 3],
            ProfileName::Field => build_shapes(LinkShape::new(600, 2_000.0, 512.0), 0.01),
            ProfileName::Bgan => build_shapes(LinkShape::new(1_100, 256.0, 256.0), 0.01),
            ProfileName::Starlink => build_shapes(LinkShape::new(40, 100_000.0, 10_000.0), 0.005),
        };
        let [uplink, hub_link, site_link] = select_shapes(self.links);
        let apply =
            |overrides: Option<LinkOverride>, shape| overrides.unwrap_or_default().apply(shape);
        let camp_uplink = apply(self.uplink, uplink);
        LinkProfile {
            camp_uplink,
            mixed_uplink: select_shapes(self.mixed_links.unwrap_or_default())[0],
            mixed_percent: self.mixed_links.map_or(0, |_| self.mixed_percent),
            truck_uplink: apply(self.truck_link, camp_uplink),
            extra_uplink: apply(self.extra_uplink, camp_uplink),
            extra_uplink_count: self.extra_uplinks,
            hub_link: apply(self.hub_link, hub_link),
            site_link: apply(self.site_link, site_link),
            uses_tunnel: self.packets,
            is_truck_in_camp: self.truck_in_camp,
            has_fast_network: false,
            uplinked_hub: None,
        }
    }
}

/// Changes to a [`LinkShape`], parsed from text such as `rtt_ms=2000,kbit=20`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkOverride {
    round_trip: Option<Duration>,
    up_rate: Option<f64>,
    down_rate: Option<f64>,
    loss_probability: Option<f64>,
    loss_seed: Option<u64>,
    max_queue_delay: Option<Duration>,
    online_duration: Option<Duration>,
    offline_duration: Option<Duration>,
}

impl LinkOverride {
    fn apply(self, shape: LinkShape) -> LinkShape {
        LinkShape {
            round_trip: self.round_trip.unwrap_or(shape.round_trip),
            up_rate: self.up_rate.or(shape.up_rate),
            down_rate: self.down_rate.or(shape.down_rate),
            loss_probability: self.loss_probability.unwrap_or(shape.loss_probability),
            loss_seed: self.loss_seed.unwrap_or(shape.loss_seed),
            max_queue_delay: self.max_queue_delay.or(shape.max_queue_delay),
            online_duration: self.online_duration.unwrap_or(shape.online_duration),
            offline_duration: self.offline_duration.unwrap_or(shape.offline_duration),
        }
    }
}

impl FromStr for LinkOverride {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<LinkOverride> {
        let mut result = LinkOverride::default();
        for pair in text.split(',') {
            let (key, value) = pair
                .split_once('=')
                .and_then(|(key, value)| Some((key, value.parse::<f64>().ok()?)))
                .with_context(|| format!("{pair:?} is not of the form KEY=NUMBER"))?;
            let minimum = if key.ends_with("kbit") { 1.0 } else { 0.0 };
            ensure!(
                (minimum..=MAX_OVERRIDE_VALUE).contains(&value),
                "{key} is {value}; expected {minimum} to {MAX_OVERRIDE_VALUE}"
            );
            let (rate, duration) = (
                Some(convert_kbit_to_bytes(value)),
                Duration::from_secs_f64(value),
            );
            match key {
                "rtt_ms" => result.round_trip = Some(duration / 1_000),
                "kbit" => (result.up_rate, result.down_rate) = (rate, rate),
                "up_kbit" => result.up_rate = rate,
                "down_kbit" => result.down_rate = rate,
                "loss_percent" if value <= MAX_LOSS_PERCENT => {
                    result.loss_probability = Some(value / 100.0)
                }
                "loss_percent" => {
                    bail!("loss_percent is {value}; expected at most {MAX_LOSS_PERCENT}")
                }
                "seed" => result.loss_seed = Some(value as u64),
                "queue_ms" => result.max_queue_delay = Some(duration / 1_000),
                "online_s" => result.online_duration = Some(duration),
                "offline_s" => result.offline_duration = Some(duration),
                _ => bail!(
                    "unknown key {key:?}; expected rtt_ms, kbit, up_kbit, down_kbit, loss_percent, seed, queue_ms, online_s or offline_s"
                ),
            }
        }
        ensure!(
            result.online_duration.is_some() == result.offline_duration.is_some(),
            "{text:?} has only one of online_s and offline_s; expected both"
        );
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truck_override_changes_only_the_named_values_of_the_truck() {
        let truck_link = Some("rtt_ms=2000,up_kbit=20".parse().unwrap());
        let args = LinkArgs {
            links: ProfileName::Field,
            truck_link,
            ..LinkArgs::default()
        };
        let profile = args.build_profile();
        let add_loss = |shape| LinkShape {
            loss_probability: 0.01,
            ..shape
        };
        assert_eq!(
            profile.truck_uplink,
            add_loss(LinkShape::new(2_000, 2_000.0, 20.0))
        );
        assert_eq!(
            profile.camp_uplink,
            add_loss(LinkShape::new(600, 2_000.0, 512.0))
        );
    }

    #[test]
    fn mixed_links_replace_the_uplinks_of_evenly_spaced_camps() {
        let args = LinkArgs {
            links: ProfileName::Bgan,
            mixed_links: Some(ProfileName::Starlink),
            mixed_percent: 34,
            ..LinkArgs::default()
        };
        let round_trips = [0, 1, 2, 3, 4, 5].map(|index| {
            let site = crate::names::format_camp_name(index);
            let uplink = args.build_profile().get_camp_uplink(&site);
            uplink.round_trip.as_millis()
        });
        assert_eq!(round_trips, [1_100, 1_100, 40, 1_100, 1_100, 40]);
    }

    #[test]
    fn invalid_overrides_name_the_key() {
        for (text, key) in [
            ("kbit=0", "kbit"),
            ("rtt_ms=-1", "rtt_ms"),
            ("jitter=1", "jitter"),
            ("loss_percent=51", "loss_percent"),
            ("rtt_ms", "rtt_ms"),
            ("offline_s=1", "online_s"),
        ] {
            assert!(
                text.parse::<LinkOverride>()
                    .unwrap_err()
                    .to_string()
                    .contains(key),
                "{text}"
            );
        }
    }

    #[test]
    fn flapping_link_alternates() {
        let shape = "online_s=3,offline_s=2"
            .parse::<LinkOverride>()
            .unwrap()
            .apply(LinkShape::default());
        let outages = [0, 2, 3, 4, 5, 8].map(|second| {
            shape
                .compute_remaining_outage(Duration::from_secs(second))
                .map(|rest| rest.as_secs())
        });
        assert_eq!(outages, [None, None, Some(2), Some(1), None, Some(2)]);
    }

    #[test]
    fn outages_are_added_from_the_phase_at_the_start() {
        let seconds = Duration::from_secs;
        let shape = LinkShape {
            online_duration: seconds(4),
            offline_duration: seconds(8),
            ..LinkShape::default()
        };
        for (start, duration, expected) in [(1, 2, 2), (1, 5, 13), (17, 9, 32)] {
            assert_eq!(
                shape.add_outages(seconds(start), seconds(duration)),
                seconds(expected)
            );
        }
    }
}
