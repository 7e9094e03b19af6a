use kumo_log::{LogId, PublicKey};

use super::*;

const HOUR_MS: i64 = 3_600_000;

/// A machine whose clocks are functions of the true time.
struct Machine {
    key: PublicKey,
    tracker: ClockTracker,
    boot_ms: i64,
    wall_error_ms: i64,
}

impl Machine {
    fn new(number: u8, wall_error_ms: i64) -> Self {
        let mut tracker = ClockTracker::default();
        tracker.start_process(Some("first boot".into()), ClockId([number; 8]));
        Self {
            key: PublicKey([number; 32]),
            tracker,
            boot_ms: 0,
            wall_error_ms,
        }
    }

    fn read_clock(&mut self, hour: i64) -> ClockState {
        self.tracker.read_clock(SystemReading {
            boot_clock_ms: hour * HOUR_MS - self.boot_ms,
            wall_clock_ms: hour * HOUR_MS + self.wall_error_ms,
        })
    }

    /// Loses time on both clocks, as a paused virtual machine does.
    fn stop_clocks(&mut self, hour_count: i64) {
        self.boot_ms += hour_count * HOUR_MS;
        self.wall_error_ms -= hour_count * HOUR_MS;
    }

    fn take_sample(&mut self, hub: &mut Self, hour: i64) -> (ClockId, ClockSample) {
        let local = self.read_clock(hour).reading;
        let sample = ClockSample::from_round_trip(local, hub.read_clock(hour).reading, local);
        (local.clock, sample.unwrap())
    }

    fn contact_hub(&mut self, hub: &mut Self, hour: i64) {
        let (clock, sample) = self.take_sample(hub, hour);
        self.tracker.record_sample(clock, sample);
    }

    fn sample_peer_hub(&mut self, hub: &mut Self, hour: i64) {
        let (clock, sample) = self.take_sample(hub, hour);
        self.tracker.record_hub_sample(clock, sample);
    }

    fn write_entry(&mut self, map: &mut ClockMap, hour: i64) -> Timestamp {
        let state = self.read_clock(hour);
        let evidence = EvidenceSchedule::default().attach_if_due(
            LogId::default(),
            state,
            ClockEvidence::decode,
        );
        map.insert_evidence(self.key, evidence.unwrap());
        self.tracker.record_write(state);
        Timestamp {
            clock: WriterClock {
                writer: self.key,
                clock: state.reading.clock,
            },
            timestamp_ms: hour * HOUR_MS + self.wall_error_ms + state.correction_ms,
        }
    }
}

#[track_caller]
fn assert_difference(map: &ClockMap, start: Timestamp, end: Timestamp, expected_hours: i64) {
    let difference = map.measure_difference(start, end).unwrap();
    let actual_error_ms = difference.estimate_ms.abs_diff(expected_hours * HOUR_MS);
    assert!(actual_error_ms <= difference.error_ms, "{difference:?}");
    assert!(difference.error_ms < 360_000, "{difference:?}");
}

#[test]
fn constant_errors_of_devices_and_hubs_cancel() {
    let [mut leader, mut hub, mut first, mut second] = [(1, -900), (2, 77), (3, 5), (4, -48)]
        .map(|(number, hours)| Machine::new(number, hours * HOUR_MS));
    leader.sample_peer_hub(&mut hub, 0);
    first.contact_hub(&mut leader, 0);
    second.contact_hub(&mut hub, 1);
    let mut map = ClockMap::new(leader.tracker.hub_samples());
    let (start, end) = (
        first.write_entry(&mut map, 90),
        second.write_entry(&mut map, 96),
    );
    let hub_time = hub.write_entry(&mut map, 97);
    assert_difference(&map, start, end, 6);
    assert_difference(&map, hub_time, start, -7);
    assert!(!first.tracker.needs_evidence_entry());
}

#[test]
fn a_contact_after_the_writes_verifies_them_across_a_restart_but_not_a_reboot() {
    for (boot_id, is_verified) in [
        (Some("first boot"), true),
        (Some("second boot"), false),
        (None, false),
    ] {
        let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 9 * HOUR_MS));
        let mut map = ClockMap::new(&HubSamples::default());
        let (start, end) = (
            hub.write_entry(&mut map, 1),
            device.write_entry(&mut map, 3),
        );
        assert_eq!(map.measure_difference(start, end), None);
        device
            .tracker
            .start_process(boot_id.map(String::from), ClockId([9; 8]));
        device.contact_hub(&mut hub, 50);
        assert_eq!(device.tracker.needs_evidence_entry(), is_verified);
        device.write_entry(&mut map, 50);
        match is_verified {
            true => assert_difference(&map, start, end, 2),
            false => assert_eq!(map.measure_difference(start, end), None),
        }
    }
}

#[test]
fn an_idle_device_needs_no_entry() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    for hour in 0..100 {
        device.stop_clocks(i64::from(hour == 50));
        device.contact_hub(&mut hub, hour);
        assert!(!device.tracker.needs_evidence_entry());
    }
}

#[test]
fn steps_that_exceed_the_limit_together_start_an_unverified_clock() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.contact_hub(&mut hub, 0);
    let mut map = ClockMap::new(&HubSamples::default());
    let start = hub.write_entry(&mut map, 1);
    device.wall_error_ms = MAX_STEP_MS as i64;
    let end = device.write_entry(&mut map, 2);
    assert_difference(&map, start, end, 1);
    device.wall_error_ms += 1;
    let end = device.write_entry(&mut map, 3);
    assert_eq!(map.measure_difference(start, end), None);
}

#[test]
fn a_step_of_a_hub_separates_its_samples_until_another_hub_relates_them() {
    for has_peer in [false, true] {
        let [mut leader, mut peer, mut first, mut second] =
            [1, 2, 3, 4].map(|number| Machine::new(number, 0));
        for (device, hour) in [(&mut first, 0), (&mut second, 1)] {
            leader.wall_error_ms -= 30 * HOUR_MS;
            device.contact_hub(&mut leader, hour);
            if has_peer {
                leader.sample_peer_hub(&mut peer, hour);
            }
        }
        let mut map = ClockMap::new(leader.tracker.hub_samples());
        let (start, end) = (
            first.write_entry(&mut map, 5),
            second.write_entry(&mut map, 7),
        );
        match has_peer {
            true => assert_difference(&map, start, end, 2),
            false => assert_eq!(map.measure_difference(start, end), None),
        }
    }
}

#[test]
fn a_device_whose_boot_clock_stopped_withdraws_its_verification() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.contact_hub(&mut hub, 0);
    device.stop_clocks(8);
    let mut map = ClockMap::new(&HubSamples::default());
    let (start, end) = (
        hub.write_entry(&mut map, 5),
        device.write_entry(&mut map, 10),
    );
    device.contact_hub(&mut hub, 20);
    assert!(device.tracker.needs_evidence_entry());
    device.write_entry(&mut map, 20);
    assert_eq!(map.measure_difference(start, end), None);

    let state = device.read_clock(20);
    device.tracker.record_evidence_entry(state);
    device.contact_hub(&mut hub, 20);
    let end = device.write_entry(&mut map, 21);
    assert_difference(&map, start, end, 16);
}

#[test]
fn a_hub_whose_boot_clock_stopped_starts_a_new_clock() {
    let (mut leader, mut peer) = (Machine::new(1, 0), Machine::new(2, 0));
    leader.sample_peer_hub(&mut peer, 0);
    let old_clock = leader.read_clock(0).reading.clock;
    leader.stop_clocks(2);
    leader.sample_peer_hub(&mut peer, 3);
    assert_ne!(leader.read_clock(3).reading.clock, old_clock);
    assert_eq!(leader.tracker.hub_samples(), &HubSamples::default());
}

#[test]
fn evidence_of_another_member_does_not_affect_a_clock() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.contact_hub(&mut hub, 0);
    let mut map = ClockMap::new(&HubSamples::default());
    let (start, end) = (
        hub.write_entry(&mut map, 1),
        device.write_entry(&mut map, 2),
    );
    let other = WriterClock {
        writer: PublicKey([7; 32]),
        ..end.clock
    };
    for local_ms in [i64::MIN, 0, i64::MAX] {
        let sample = Some(ClockSample {
            local_ms,
            hub: hub.read_clock(9).reading,
            error_ms: 0,
        });
        map.insert_evidence(
            other.writer,
            ClockEvidence {
                clock: other.clock,
                sample,
            },
        );
    }
    assert_difference(&map, start, end, 1);
    assert_eq!(
        map.measure_difference(
            start,
            Timestamp {
                clock: other,
                ..end
            }
        ),
        None
    );
}

#[test]
fn hourly_writes_and_contacts_carry_at_most_32_bytes_of_evidence_a_day() {
    const EPOCH_MS: i64 = 1_800_000_000_000;
    let (mut hub, mut device) = (Machine::new(1, EPOCH_MS), Machine::new(2, EPOCH_MS));
    let mut schedule = EvidenceSchedule::default();
    let mut byte_counts = Vec::new();
    for hour in 0..96 {
        device.contact_hub(&mut hub, hour);
        let state = device.read_clock(hour);
        byte_counts
            .extend(schedule.attach_if_due(LogId::default(), state, |bytes| Some(bytes.len())));
    }
    assert_eq!(byte_counts, [31; 4]);
    let state = device.read_clock(95);
    assert!(
        schedule
            .attach_if_due(LogId([1; 16]), state, ClockEvidence::decode)
            .is_some()
    );
}

#[test]
fn the_samples_of_a_hub_stop_growing() {
    let (mut leader, mut peer) = (Machine::new(1, 0), Machine::new(2, 0));
    for day in 0..3 * hub_samples::MAX_SAMPLE_COUNT as i64 {
        leader.sample_peer_hub(&mut peer, 24 * day);
    }
    let byte_count = kumo_log::codec::encode(&leader.tracker).len();
    assert!(
        byte_count < 32 * hub_samples::MAX_SAMPLE_COUNT,
        "{byte_count}"
    );
}

#[test]
fn a_sample_of_a_stepped_hub_clock_verifies_the_entries_since_the_last_sample() {
    for has_written in [true, false] {
        let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
        let mut map = ClockMap::new(&HubSamples::default());
        device.contact_hub(&mut hub, 0);
        let start = has_written.then(|| device.write_entry(&mut map, 1));
        hub.wall_error_ms += 40_000;
        let end = hub.write_entry(&mut map, 2);
        device.contact_hub(&mut hub, 3);
        assert_eq!(device.tracker.needs_evidence_entry(), has_written);
        device.write_entry(&mut map, 3);
        start.inspect(|&start| assert_difference(&map, start, end, 1));
    }
}

#[test]
fn a_corrected_clock_has_the_time_of_the_hub_and_keeps_its_entries_verified() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.contact_hub(&mut hub, 0);
    device
        .tracker
        .start_process(Some("second boot".into()), ClockId([9; 8]));
    device.wall_error_ms = -1000 * HOUR_MS;
    let mut map = ClockMap::new(&HubSamples::default());
    let early = device.write_entry(&mut map, 1);
    device.contact_hub(&mut hub, 2);
    // The entries of the clock that started at the lower bound need its sample first.
    let state = device.read_clock(2);
    assert!(device.tracker.needs_evidence_entry() && state.reading.time_ms == HOUR_MS);
    device.write_entry(&mut map, 2);
    device.tracker.record_evidence_entry(state);
    let state = device.read_clock(5);
    assert_eq!(
        (state.reading.time_ms, state.is_confirmed),
        (5 * HOUR_MS, false)
    );
    let late = device.write_entry(&mut map, 5);
    assert_difference(&map, early, late, 4);
}

#[test]
fn a_clock_that_was_ahead_while_offline_does_not_delay_its_correction_by_hand() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.contact_hub(&mut hub, 1);
    for (hour, error_hours, expected_hour) in [(2, 1000, 1002), (3, 0, 3), (4, -1000, 4), (5, 0, 5)]
    {
        device.wall_error_ms = error_hours * HOUR_MS;
        let time_ms = device.read_clock(hour).reading.time_ms;
        assert!(
            time_ms.abs_diff(expected_hour * HOUR_MS) < MAX_STEP_MS,
            "hour {hour}"
        );
    }
}

#[test]
fn a_device_takes_another_time_only_from_several_hubs_and_keeps_it_across_a_reboot() {
    for (hub_hours, expected_hour) in [
        (&[50][..], 1),
        (&[50, 0], 1),
        (&[50, 70], 1),
        (&[0, 50, 50], 51),
    ] {
        let mut device = Machine::new(9, 0);
        let mut hubs = Vec::from_iter(
            (1..)
                .zip(hub_hours)
                .map(|(number, hours)| Machine::new(number, hours * HOUR_MS)),
        );
        let (clocks, samples): (Vec<_>, Vec<_>) = hubs
            .iter_mut()
            .map(|hub| device.take_sample(hub, 1))
            .unzip();
        (device.tracker).record_compared_sample(clocks[0], samples[0], &samples);
        assert_eq!(
            device.read_clock(1).reading.time_ms,
            expected_hour * HOUR_MS
        );
        device
            .tracker
            .start_process(Some("second boot".into()), ClockId([8; 8]));
        assert_eq!(
            device.read_clock(1).reading.time_ms,
            expected_hour * HOUR_MS
        );
        device.tracker.end_correction();
        assert_eq!(device.read_clock(1).reading.time_ms, HOUR_MS);
    }
}

#[test]
fn a_device_keeps_an_only_hubs_time_across_a_reboot_until_its_next_sample() {
    let (mut device, mut hub) = (Machine::new(9, -50 * HOUR_MS), Machine::new(1, 0));
    device.contact_hub(&mut hub, 1);
    (device.tracker).start_process(Some("second boot".into()), ClockId([8; 8]));
    let state = device.read_clock(2);
    assert_eq!(
        (state.correction_ms, state.estimate_hub_offset_ms()),
        (0, 49 * HOUR_MS)
    );
    hub.wall_error_ms = device.wall_error_ms;
    device.contact_hub(&mut hub, 3);
    (device.tracker).start_process(Some("third boot".into()), ClockId([7; 8]));
    assert_eq!(device.read_clock(4).estimate_hub_offset_ms(), 0);
}

#[test]
fn only_a_date_that_the_uncorrected_clock_has_shown_removes_the_correction() {
    for (correction_hours, date_hour, expected_hour) in [
        (40, None, 50),
        (40, Some(49), 50),
        (40, Some(9), 10),
        (-40, None, 50),
        (-40, Some(89), 90),
    ] {
        let time = Time {
            wall_clock_ms: 50 * HOUR_MS,
            clock: Some(ClockState {
                correction_ms: correction_hours * HOUR_MS,
                ..Machine::new(9, 0).read_clock(50)
            }),
            ..Time::default()
        };
        let time = time.select_for_date(|| date_hour.map(|hour: i64| hour * HOUR_MS));
        assert_eq!(time.wall_clock_ms, expected_hour * HOUR_MS);
        let offset_ms = time.clock.unwrap().estimate_hub_offset_ms();
        assert_eq!(
            time.wall_clock_ms + offset_ms,
            expected_hour.max(50) * HOUR_MS
        );
    }
}

#[test]
fn a_hub_takes_an_offset_only_from_two_peers_that_agree() {
    for (peer_hours, expected_hours) in [
        (&[5][..], None),
        (&[5, 5], Some(5)),
        (&[5, 9], None),
        (&[0, 5, 5], None),
    ] {
        let mut hub = Machine::new(9, 0);
        for (number, hours) in (1..).zip(peer_hours) {
            hub.sample_peer_hub(&mut Machine::new(number, hours * HOUR_MS), 1);
        }
        let clock = hub.read_clock(1).reading.clock;
        let offset_ms = hub.tracker.hub_samples().find_majority_offset_ms(clock);
        assert_eq!(
            offset_ms,
            expected_hours.map(|hours: i64| hours * HOUR_MS),
            "{peer_hours:?}"
        );
    }
}

#[test]
fn a_hub_and_its_device_record_the_later_time_of_a_step() {
    for (error_hours, expected_hour) in [(-3, 2), (3, 5)] {
        let (mut device, mut hub) = (Machine::new(9, 0), Machine::new(1, error_hours * HOUR_MS));
        device.contact_hub(&mut hub, 1);
        assert_eq!(device.read_clock(1).steps, ClockSteps::default());
        hub.wall_error_ms = 0;
        device.contact_hub(&mut hub, 2);
        let times_ms = [
            hub.read_clock(3).steps.own_time_ms,
            device.read_clock(3).steps.hub_time_ms,
        ];
        assert_eq!(times_ms, [Some(expected_hour * HOUR_MS); 2]);
    }
}

#[test]
fn a_clock_is_confirmed_only_while_its_drift_is_within_the_recording_margin() {
    let (mut hub, mut device) = (Machine::new(1, 0), Machine::new(2, 0));
    device.wall_error_ms = 29_000;
    // The sample is not renewed by a contact within a day.
    for hour in [0, 23] {
        device.contact_hub(&mut hub, hour);
    }
    assert!(device.read_clock(23 + 5 * 24).is_confirmed);
    assert!(!device.read_clock(8 * 24).is_confirmed);
    device.contact_hub(&mut hub, 8 * 24);
    assert!(device.read_clock(8 * 24).is_confirmed);
}

#[test]
fn a_hub_with_a_wrong_clock_stamps_its_entries_with_the_time_of_most_others() {
    let mut hub = Machine::new(1, 400 * HOUR_MS);
    for (number, expected_hour) in [(2, 401), (3, 1)] {
        let (clock, sample) = hub.take_sample(&mut Machine::new(number, 0), 0);
        hub.tracker.record_hub_sample(clock, sample);
        let state = hub.read_clock(1);
        let time = Time {
            wall_clock_ms: state.reading.time_ms,
            clock: Some(state),
            ..Time::default()
        };
        let time = time.apply_hub_correction();
        assert_eq!(
            [state.reading.time_ms, time.wall_clock_ms],
            [401 * HOUR_MS, expected_hour * HOUR_MS]
        );
        assert!(!time.clock.unwrap().is_confirmed);
    }
}
