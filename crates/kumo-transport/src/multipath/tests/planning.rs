//! Tests of the planner, with a model of a site's uplinks.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

use crate::multipath::{
    MAX_FURTHER_SUBFLOWS, SubflowId,
    planner::{Action, Carrier, Load, Planner, Uplink},
};

const TICK: Duration = Duration::from_millis(250);
const QUEUE_DELAY: Duration = Duration::from_millis(100);

/// An uplink's bytes per second and round trip in milliseconds.
type Shape = (u64, u64);

const VSAT: Shape = (64_000, 600);

struct Site {
    planner: Planner,
    now: Duration,
    own: Shape,
    /// Each device's uplink, or `None` if it shares the relay's.
    devices: Vec<Option<Shape>>,
    /// The rate of TCP, if the carrier limits only UDP.
    tcp_rate: Option<u64>,
    /// Whether all bulk data is in flight at once.
    is_drained: bool,
    /// Added to the relay's own probes, as by a busy processor.
    own_probe_delay: Duration,
    subflows: BTreeMap<SubflowId, Carrier>,
    actions: Vec<Action>,
}

fn get_key(index: usize) -> PublicKey {
    PublicKey([index as u8; 32])
}

impl Site {
    fn new(own: Shape, devices: &[Option<Shape>]) -> Self {
        let (mut planner, now) = (Planner::default(), Duration::from_secs(1));
        let round_trip = Duration::from_millis(own.1);
        planner.replace_uplink(
            now,
            Some(Uplink {
                round_trip,
                is_quic: true,
            }),
        );
        planner.set_devices(now, (0..devices.len()).map(get_key).collect());
        Self {
            planner,
            now,
            own,
            devices: devices.to_vec(),
            tcp_rate: None,
            is_drained: false,
            own_probe_delay: Duration::ZERO,
            subflows: BTreeMap::new(),
            actions: Vec::new(),
        }
    }

    fn run_for(&mut self, seconds: u32, is_busy: bool) {
        for tick in 0..4 * seconds {
            self.now += TICK;
            let load = Load {
                is_busy,
                is_drained: self.is_drained,
                byte_counts: self.divide_rates(
                    is_busy && TICK * tick >= Duration::from_millis(self.own.1) - TICK,
                ),
                unreported_bytes: 0,
            };
            (self.planner).record_loads(self.now, TICK, &[load, Load::default()]);
            while let Some(action) = self.planner.poll_action(self.now) {
                self.perform_action(&action, is_busy);
                self.actions.push(action);
            }
            assert!(
                self.planner
                    .next_deadline()
                    .is_none_or(|time| time > self.now)
            );
        }
    }

    fn divide_rates(&self, is_busy: bool) -> BTreeMap<SubflowId, u64> {
        let further = self.subflows.iter().map(|(id, carrier)| match carrier {
            Carrier::Device(key) => (
                *id,
                self.devices[usize::from(key.0[0])].map(|shape| shape.0),
            ),
            Carrier::Tcp => (*id, self.tcp_rate),
        });
        let rates = further.chain([(SubflowId::PRIMARY, None)]);
        let share = self.own.0 / rates.clone().filter(|(_, rate)| rate.is_none()).count() as u64;
        (rates.map(|(id, rate)| (id, rate.unwrap_or(share) / 4 * u64::from(is_busy)))).collect()
    }

    fn perform_action(&mut self, action: &Action, is_busy: bool) {
        match action {
            Action::Probe(keys) => {
                let shared = Duration::from_millis(self.own.1) + QUEUE_DELAY * u32::from(is_busy);
                (self.planner).record_round_trip(None, shared + self.own_probe_delay);
                for key in keys {
                    let shape = self.devices[usize::from(key.0[0])];
                    let round_trip = shape.map_or(shared, |shape| Duration::from_millis(shape.1));
                    self.planner.record_round_trip(Some(*key), round_trip);
                }
            }
            Action::Open(id, carrier) => {
                self.subflows.insert(*id, *carrier);
                assert!(self.planner.handle_opened(self.now, *id));
            }
            Action::Close(id, _) => drop(self.subflows.remove(id)),
            Action::Replace { .. } => {}
        }
    }

    fn count_openings(&self) -> usize {
        let actions = self.actions.iter();
        (actions.filter(|action| matches!(action, Action::Open(..)))).count()
    }

    fn list_replacements(&self) -> Vec<Carrier> {
        let get_carrier = |action: &Action| match action {
            Action::Replace { carrier, .. } => Some(*carrier),
            _ => None,
        };
        self.actions.iter().filter_map(get_carrier).collect()
    }
}

#[test]
fn devices_behind_one_uplink_open_no_subflow_and_are_probed_once() {
    let mut site = Site::new(VSAT, &[None; 29]);
    site.run_for(30, true);
    site.run_for(1_800, false);
    let count_keys = |action: &Action| match action {
        Action::Probe(keys) => keys.len(),
        _ => panic!("expected only probes, got {action:?}"),
    };
    assert_eq!(site.actions.iter().map(count_keys).sum::<usize>(), 29);
}

#[test]
fn equal_uplinks_carry_a_transfer_together_and_nothing_afterwards() {
    let mut site = Site::new(VSAT, &[Some(VSAT), None, Some(VSAT)]);
    for transfer_count in 1..=2 {
        site.run_for(30, true);
        let expected = [0, 2].map(|index| Carrier::Device(get_key(index)));
        assert_eq!(Vec::from_iter(site.subflows.values().copied()), expected);
        site.run_for(10, false);
        assert!(site.subflows.is_empty());
        assert_eq!(site.count_openings(), 2 * transfer_count);
    }
    assert_eq!(site.list_replacements(), []);
}

#[test]
fn a_faster_uplink_replaces_the_relay_after_the_transfer_and_a_much_faster_one_at_once() {
    for (rate, count_in_transfer) in [(250_000, 0), (1_250_000, 1)] {
        let mut site = Site::new(VSAT, &[None, Some((rate, 600))]);
        site.run_for(20, true);
        assert_eq!(site.list_replacements().len(), count_in_transfer);
        site.run_for(10, false);
        assert_eq!(site.list_replacements(), [Carrier::Device(get_key(1))]);
    }
}

#[test]
fn a_much_shorter_round_trip_replaces_an_idle_relay() {
    let mut site = Site::new(VSAT, &[Some((64_000, 300)), Some((1_250_000, 50))]);
    site.run_for(60, false);
    assert_eq!(site.list_replacements(), [Carrier::Device(get_key(1))]);
    assert_eq!(site.count_openings(), 0);
}

#[test]
fn subflows_that_share_the_bottleneck_are_closed_and_replace_nothing() {
    let mut site = Site::new(VSAT, &[None; 29]);
    site.own_probe_delay = QUEUE_DELAY;
    site.run_for(50, true);
    assert!(site.subflows.is_empty(), "{:?}", site.actions);
    assert_eq!(site.count_openings(), MAX_FURTHER_SUBFLOWS);
    site.run_for(10, false);
    assert_eq!(site.list_replacements(), []);
}

#[test]
fn steady_small_writes_start_no_trial_of_tcp() {
    let mut site = Site::new((7_000, 600), &[]);
    site.is_drained = true;
    site.run_for(240, true);
    assert_eq!(site.count_openings(), 0);
}

#[test]
fn tcp_replaces_quic_only_where_it_is_faster() {
    for (tcp_rate, expected) in [(Some(64_000), &[Carrier::Tcp][..]), (None, &[])] {
        let mut site = Site::new((4_000, 600), &[]);
        site.tcp_rate = tcp_rate;
        site.run_for(240, true);
        assert_eq!(site.count_openings(), 1);
        assert_eq!(site.list_replacements(), expected);
    }
}
