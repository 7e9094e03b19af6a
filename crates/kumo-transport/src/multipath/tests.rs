//! Tests of segments on simulated subflows.

mod planning;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use kumo_log::PublicKey;
use proptest::{collection::vec, prelude::*};

use super::{
    SubflowId,
    message::{Acknowledgment, Packet, Segment, SubflowKey},
    receiver::SegmentReceiver,
    sender::SegmentSender,
};

const STEP: Duration = Duration::from_millis(10);

/// A bottleneck with an unbounded queue.
#[derive(Clone, Debug, Default)]
struct Path {
    bytes_per_second: f64,
    round_trip: Duration,
    /// From when it delivers nothing, and whether the sender is told.
    failure: Option<(Duration, bool)>,
    idle_at: Duration,
    segments: VecDeque<(Duration, Segment)>,
    acknowledgments: VecDeque<(Duration, Acknowledgment)>,
    byte_count: usize,
}

fn create_path(kbit: u32, round_trip_ms: u64) -> Path {
    Path {
        bytes_per_second: f64::from(kbit) * 125.0,
        round_trip: Duration::from_millis(round_trip_ms),
        ..Path::default()
    }
}

/// Sends `byte_count` bytes over `paths`, of which the first is the primary subflow. Returns the seconds until all have arrived in order.
fn run_transfer(paths: &mut [Path], byte_count: usize) -> f64 {
    let expected = Bytes::from_iter((0..byte_count).map(|index| (index % 251) as u8));
    let (mut unsent, mut actual, mut now) = (expected.clone(), Vec::new(), Duration::ZERO);
    let mut sender = SegmentSender::new(Some(paths[0].round_trip));
    let mut receiver = SegmentReceiver::default();
    (1..paths.len()).for_each(|index| sender.add_subflow(SubflowId(index as u64)));
    while actual.len() < byte_count {
        now += STEP;
        assert!(now.as_secs() < 3_600, "stalled at {} bytes", actual.len());
        for (id, path) in (0..).map(SubflowId).zip(&mut *paths) {
            if let Some((_, is_reported)) = path.failure.filter(|(time, _)| now >= *time) {
                if is_reported {
                    sender.remove_subflow(id);
                }
                continue;
            }
            while let Some((_, segment)) = path.segments.pop_front_if(|(time, _)| *time <= now) {
                let acknowledgment = receiver.insert_segment(id, segment).unwrap();
                let time = now + path.round_trip / 2;
                (path.acknowledgments).extend(acknowledgment.map(|value| (time, value)));
            }
            while let Some((_, value)) = path.acknowledgments.pop_front_if(|(time, _)| *time <= now)
            {
                sender.handle_acknowledgment(now, id, value).unwrap();
            }
        }
        while let Some(frames) = receiver.take_frames(0) {
            actual.extend_from_slice(&frames);
        }
        let time = now + paths[0].round_trip / 2;
        (paths[0].acknowledgments).extend(receiver.poll_window_update().map(|value| (time, value)));
        while let Some((id, segment)) =
            sender.poll_segment(now, paths[0].idle_at < now + 20 * STEP, 0, |length| {
                (!unsent.is_empty()).then(|| unsent.split_to(length.min(unsent.len())))
            })
        {
            let (length, path) = (segment.frames.len(), &mut paths[id.0 as usize]);
            path.byte_count += length;
            path.idle_at = path.idle_at.max(now)
                + Duration::from_secs_f64(length as f64 / path.bytes_per_second);
            (path.segments).push_back((path.idle_at + path.round_trip / 2, segment));
        }
    }
    assert!(actual == expected, "the bytes differ");
    now.as_secs_f64()
}

#[test]
fn the_rates_of_subflows_add_up_and_almost_nothing_is_sent_twice() {
    for links in [
        &[(512, 600); 3][..],
        &[(512, 2); 3],
        &[(256, 1_100), (512, 600), (1_000, 80)],
        &[(20, 1_200), (8_000, 50)],
        &[(2_000, 600), (20, 1_200)],
    ] {
        let mut paths = Vec::from_iter(links.iter().map(|(kbit, ms)| create_path(*kbit, *ms)));
        let rate: f64 = paths.iter().map(|path| path.bytes_per_second).sum();
        let byte_count = 20 * rate as usize;
        let seconds = run_transfer(&mut paths, byte_count);
        let sent_count: usize = paths.iter().map(|path| path.byte_count).sum();
        assert!(seconds < 24.0, "{links:?} took {seconds} s");
        assert!(
            sent_count < byte_count * 104 / 100,
            "{links:?} sent {sent_count} of {byte_count} bytes"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_byte_arrives_in_order_while_further_subflows_stall_and_end(
        primary in (100..4_000_u32, 2..1_200_u64),
        further in vec((10..20_000_u32, 2..1_200_u64, proptest::option::of((0..8_000_u64, any::<bool>()))), 1..5),
        byte_count in 1..6_000_000_usize,
    ) {
        let mut paths = vec![create_path(primary.0, primary.1)];
        paths.extend(further.into_iter().map(|(kbit, round_trip_ms, failure)| Path {
            failure: failure.map(|(ms, is_reported)| (Duration::from_millis(ms), is_reported)),
            ..create_path(kbit, round_trip_ms)
        }));
        let primary_seconds = byte_count as f64 / paths[0].bytes_per_second;
        let seconds = run_transfer(&mut paths, byte_count);
        prop_assert!(seconds < 1.1 * primary_seconds + 15.0, "{seconds} s, against {primary_seconds} s alone");
    }
}

fn create_segment(sequence: u64, control_count: u64, length: usize) -> Segment {
    Segment {
        sequence,
        control_count,
        needs_acknowledgment: true,
        frames: vec![1; length].into(),
    }
}

#[test]
fn a_segment_overtakes_no_control_message() {
    let mut receiver = SegmentReceiver::default();
    (receiver.insert_segment(SubflowId(1), create_segment(0, 3, 10))).unwrap();
    assert_eq!(
        [2, 3].map(|count| receiver.take_frames(count).is_some()),
        [false, true]
    );
}

#[test]
fn waiting_segments_have_a_limit() {
    let mut receiver = SegmentReceiver::default();
    let segments = (1..=10).map(|sequence| create_segment(sequence, 0, 1 << 20));
    let results = segments.map(|segment| receiver.insert_segment(SubflowId(1), segment));
    assert_eq!(results.take_while(Result::is_ok).count(), 7);
}

#[test]
fn a_forwarder_cannot_alter_or_reflect_a_packet_or_use_the_token_of_another() {
    let [dialer, acceptor] = [true, false].map(|is_dialer| SubflowKey::new(&[7; 32], is_dialer));
    let packet = Packet::Segment(create_segment(5, 1, 100));
    let mut bytes = dialer.seal_packet(&packet).to_vec();
    assert_eq!(acceptor.open_packet(&bytes).unwrap(), packet);
    assert!(dialer.open_packet(&bytes).is_err());
    bytes[50] ^= 1;
    assert!(acceptor.open_packet(&bytes).is_err());
    let keys = [1, 2].map(|byte| PublicKey([byte; 32]));
    let token = dialer.compute_token(&keys[0]);
    assert_eq!(
        keys.map(|key| acceptor.is_valid_token(&key, &token)),
        [true, false]
    );
}
