//! Measures a hub's own uplink from the traffic that it carries anyway. It does no I/O.
//!
//! A camp cannot tell a slow hub from its own slow link, but the hub can: while its own uplink is the bottleneck, pings
//! wait in that queue on the way to every other hub. The bytes of all its links are then the uplink's rate.
//! A hub that is busy, or that pauses uploads, has no such queue.

use std::{collections::BTreeMap, time::Duration};

use kumo_sync::topology::LinkId;

use crate::multipath::planner::Load;

/// An uplink with fewer bytes per second in either direction is slow.
const MAX_SLOW_HUB_RATE: f64 = 500e3;
/// Less traffic than this has not caused a queue: the hub's heartbeats alone need as much.
const MIN_HUB_RATE: f64 = 2e3;
/// The links to other hubs that are pinged.
pub(crate) const PINGED_LINK_COUNT: usize = 3;
/// The time between pings while the hub is idle, and while bulk data waits.
const PING_INTERVALS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_millis(500));
/// An uplink is slow after this many periods of this length in a row with a queue.
const SLOW_PERIODS: (u32, Duration) = (2, Duration::from_secs(3));
/// A link counts in a period once it has this many pongs.
const MIN_SAMPLE_COUNT: u32 = 3;
/// The extra one-way delay, in seconds, that shows a queue.
const MIN_QUEUE_DELAY: f64 = 0.025;
/// The most that two hubs' clocks are assumed to drift apart, in seconds per second.
const MAX_CLOCK_DRIFT: f64 = 1e-4;
/// A direction is idle once no link has been busy for this long.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// How long a slow rate is reported, and after how long a new measurement is reported again.
const RATE_LIFETIME: Duration = Duration::from_secs(3_600);
const REPORT_INTERVAL: Duration = Duration::from_secs(600);

/// The samples of one period, and how many of them show a queue.
#[derive(Clone, Copy, Debug, Default)]
struct Samples {
    count: u32,
    delayed_count: u32,
}

impl Samples {
    fn record_delay(&mut self, seconds: f64) {
        self.count += 1;
        self.delayed_count += u32::from(seconds >= MIN_QUEUE_DELAY);
    }
}

#[derive(Debug, Default)]
struct Period {
    started_at: Duration,
    byte_count: u64,
    samples: BTreeMap<LinkId, Samples>,
    /// How late this process's timers were.
    timer_samples: Samples,
}

#[derive(Debug, Default)]
struct Direction {
    busy_until: Duration,
    period: Period,
    slow_period_count: u32,
    /// Each link's one-way delay with no queue, plus the offset between the clocks, and when it was set.
    base_delays: BTreeMap<LinkId, (f64, Duration)>,
    /// The measured rate while it is slow, and the time of its measurement.
    slow_rate: Option<(f64, Duration)>,
}

impl Direction {
    fn finish_period(&mut self, now: Duration, min_link_count: usize) {
        let period = std::mem::take(&mut self.period);
        self.period.started_at = now;
        let rate = period.byte_count as f64 / (now - period.started_at).as_secs_f64();
        let links = (period.samples.values()).filter(|samples| samples.count >= MIN_SAMPLE_COUNT);
        let has_queue = links.clone().count() >= min_link_count.max(1)
            && links
                .clone()
                .all(|samples| 3 * samples.delayed_count >= 2 * samples.count)
            && 4 * period.timer_samples.delayed_count < period.timer_samples.count;
        let is_slow = has_queue && (MIN_HUB_RATE..MAX_SLOW_HUB_RATE).contains(&rate);
        self.slow_period_count = (self.slow_period_count + 1) * u32::from(is_slow);
        self.slow_rate
            .take_if(|(slow_rate, _)| rate > 3.0 * *slow_rate);
        if self.slow_period_count >= SLOW_PERIODS.0
            && self
                .slow_rate
                .is_none_or(|(_, time)| now >= time + REPORT_INTERVAL)
        {
            self.slow_rate = Some((rate, now));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct HubMeter {
    /// What the hub sends, and what it receives.
    directions: [Direction; 2],
    ping_at: Duration,
}

impl HubMeter {
    /// The bytes per second of the slower direction while that is slow, and the time of their measurement.
    pub fn get_slow_rate(&self) -> Option<(u32, Duration)> {
        let rates = self
            .directions
            .iter()
            .filter_map(|direction| direction.slow_rate);
        rates.map(|(rate, time)| (rate as u32, time)).min()
    }

    /// Records a tick of any link to another site.
    pub fn record_loads(&mut self, now: Duration, loads: &[Load; 2]) {
        for (direction, load) in self.directions.iter_mut().zip(loads) {
            if load.is_busy {
                if now >= direction.busy_until {
                    direction.period = Period {
                        started_at: now,
                        ..Period::default()
                    };
                    direction.slow_period_count = 0;
                    self.ping_at = self.ping_at.min(now + PING_INTERVALS.1);
                }
                direction.busy_until = now + IDLE_DELAY;
            }
            direction.period.byte_count += load.byte_counts.values().sum::<u64>();
        }
    }

    /// Records the seconds that a ping took to the hub on `link`, and that its pong took back, each on the two clocks.
    /// A delay is `None` if one of the two processes may have caused it.
    pub fn record_delays(&mut self, now: Duration, link: LinkId, delays: [Option<f64>; 2]) {
        let (mut queue_delays, mut path_growths) = ([None; 2], [0.0; 2]);
        for (index, direction) in self.directions.iter_mut().enumerate() {
            let Some(delay) = delays[index] else { continue };
            let (base, time) = direction.base_delays.entry(link).or_insert((delay, now));
            *base = delay.min(*base + (now - *time).as_secs_f64() * MAX_CLOCK_DRIFT);
            (*time, queue_delays[index]) = (now, Some(delay - *base));
            if now >= direction.busy_until {
                // Without traffic, a longer delay is a longer path.
                path_growths[index] = (delay - *base) / 8.0;
                *base += path_growths[index];
            }
        }
        for (index, direction) in self.directions.iter_mut().enumerate() {
            if now < direction.busy_until
                && let (Some(delay), Some(opposite_delay)) =
                    (queue_delays[index], queue_delays[1 - index])
            {
                // A longer path and a busy machine on the path delay both directions.
                if let Some((base, _)) = direction.base_delays.get_mut(&link) {
                    *base += path_growths[1 - index].min(delay);
                }
                let samples = direction.period.samples.entry(link).or_default();
                samples.record_delay(delay - 2.0 * opposite_delay);
            }
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        for direction in &mut self.directions {
            direction.base_delays.remove(&link);
        }
    }

    pub fn next_deadline(&self) -> Duration {
        self.ping_at
    }

    /// Call it at [`Self::next_deadline`], and then ping [`PINGED_LINK_COUNT`] of the `mesh_link_count` links.
    pub fn handle_timeout(&mut self, now: Duration, mesh_link_count: usize) {
        let lateness = (now - self.ping_at).as_secs_f64();
        self.ping_at = now + PING_INTERVALS.0;
        for direction in &mut self.directions {
            direction
                .slow_rate
                .take_if(|(_, time)| now >= *time + RATE_LIFETIME);
            if now < direction.busy_until {
                self.ping_at = now + PING_INTERVALS.1;
                direction.period.timer_samples.record_delay(lateness);
                if now >= direction.period.started_at + SLOW_PERIODS.1 {
                    direction.finish_period(now, mesh_link_count.min(2));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::multipath::SubflowId;

    /// Sends `rate` bytes per second for 10 s after an idle minute. Meanwhile pings to three hubs wait `queue_ms`, and
    /// timers fire `lateness_ms` late.
    fn measure_hub(rate: u64, queue_ms: [u64; 3], lateness_ms: u64) -> Option<u32> {
        let mut meter = HubMeter::default();
        for millis in (0..70_000).step_by(10) {
            let (now, is_busy) = (Duration::from_millis(millis), millis >= 60_000);
            if is_busy && millis % 250 == 0 {
                let byte_counts = [(SubflowId::PRIMARY, rate / 4)].into();
                let load = Load {
                    is_busy,
                    byte_counts,
                    ..Load::default()
                };
                meter.record_loads(now, &[load, Load::default()]);
            }
            if now >= meter.next_deadline() + Duration::from_millis(lateness_ms) {
                meter.handle_timeout(now, 3);
                for (link, queue_ms) in (0..).zip(queue_ms) {
                    let delay = 7.0 * link as f64 + (queue_ms * u64::from(is_busy)) as f64 / 1e3;
                    meter.record_delays(now, LinkId(link), [Some(delay), Some(-7.0 * link as f64)]);
                }
            }
        }
        meter.get_slow_rate().map(|(rate, _)| rate)
    }

    #[test]
    fn a_queue_towards_every_hub_measures_the_uplink() {
        assert_eq!(measure_hub(8_000, [200; 3], 0), Some(8_000));
    }

    #[test]
    fn a_path_that_becomes_longer_during_a_transfer_is_no_slow_uplink() {
        for has_return_delay in [true, false] {
            let mut meter = HubMeter::default();
            for millis in (0..60_000).step_by(250) {
                let now = Duration::from_millis(millis);
                let load = Load {
                    is_busy: true,
                    byte_counts: [(SubflowId::PRIMARY, 2_000)].into(),
                    ..Load::default()
                };
                meter.record_loads(now, &[load, Load::default()]);
                if now >= meter.next_deadline() {
                    meter.handle_timeout(now, 3);
                    let delay = if millis < 5_000 { 0.0 } else { 0.05 };
                    for link in (0..3).map(LinkId) {
                        meter.record_delays(
                            now,
                            link,
                            [Some(delay), has_return_delay.then_some(delay)],
                        );
                    }
                }
            }
            assert_eq!(meter.get_slow_rate(), None);
        }
    }

    #[test]
    fn a_slow_camp_a_slow_peer_a_fast_uplink_and_a_busy_processor_are_no_slow_uplink() {
        assert_eq!(measure_hub(8_000, [0; 3], 0), None);
        assert_eq!(measure_hub(100, [200; 3], 0), None);
        assert_eq!(measure_hub(8_000, [200, 200, 0], 0), None);
        assert_eq!(measure_hub(12_000_000, [200; 3], 0), None);
        assert_eq!(measure_hub(8_000, [200; 3], 100), None);
    }
}
