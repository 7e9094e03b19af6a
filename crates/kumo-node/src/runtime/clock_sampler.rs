//! Takes the samples that verify this node's clock. `docs/formats/clocks.md` has the schedule.

use std::sync::Arc;
use std::time::Duration;

use kumo_clock::{ClockId, ClockSample};
use kumo_log::codec;
use kumo_replica::{
    ClockStepRequest, Destination, PingRequest, PingResponse, Reply, Request, RpcRequest,
};
use kumo_view::ViewKind;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::background::BackgroundClient;

const DEVICE_INTERVAL: Duration = Duration::from_secs(3600);
const HUB_INTERVAL: Duration = Duration::from_secs(60);
/// The running time that a power cut may remove from the tracker's lower bound of the time.
const SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// The number of hubs that a device asks if its wall clock differs from the nearest one's.
const MAX_COMPARED_HUB_COUNT: usize = 5;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const DEVICE_TIMEOUT: Duration = Duration::from_secs(20);
/// An unreachable hub delays each reconciliation by this.
const HUB_TIMEOUT: Duration = Duration::from_secs(3);
/// A virtual machine sets its wall clock soon after it resumes, which explains a contradiction as a step. A
/// contradiction therefore counts only after these further attempts.
const CONTRADICTION_RETRY_COUNT: usize = 3;
const CONTRADICTION_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Samples the hubs' clocks, stores the result, and saves the evidence that earlier entries lack.
pub(super) async fn run_sampler(client: &Arc<BackgroundClient>) {
    let (clock, mut routes) = (&client.shared.clock, client.shared.hub_route.subscribe());
    let (mut due_at, mut retry_interval, mut last_inputs) =
        (Instant::now(), MIN_RETRY_INTERVAL, None);
    // The hub clock whose earlier steps this process has asked for.
    let mut step_clock = None;
    loop {
        let route = *routes.borrow_and_update();
        if route.confirmer_epoch.is_some() {
            clock.with_tracker(kumo_clock::ClockTracker::end_correction);
        }
        let inputs = Some((
            clock.read_state().reading.clock,
            route.is_in_hub_contact,
            route.confirmer_epoch,
        ));
        if std::mem::replace(&mut last_inputs, inputs) != inputs {
            (due_at, retry_interval) = (Instant::now(), MIN_RETRY_INTERVAL);
        }
        let mut has_succeeded = true;
        if due_at <= Instant::now() {
            due_at = Instant::now() + DEVICE_INTERVAL;
            if route.confirmer_epoch.is_some() {
                has_succeeded = sample_other_hubs(client).await;
                due_at = Instant::now() + HUB_INTERVAL;
            } else if route.is_in_hub_contact {
                has_succeeded = sample_nearest_hub(client).await
                    && fetch_hub_step(client, &mut step_clock).await;
                // More hubs may be reachable soon, or the wrong clock may be set.
                if clock.read_state().has_unresolved_difference() {
                    due_at = Instant::now() + retry_interval;
                    retry_interval = DEVICE_INTERVAL.min(2 * retry_interval);
                }
            }
        }
        if !(save_evidence_entry(client).await && has_succeeded) {
            due_at = Instant::now() + retry_interval;
            retry_interval = HUB_INTERVAL.min(2 * retry_interval);
        }
        clock.save_file();
        tokio::select! {
            () = sleep_until(due_at.min(Instant::now() + SAVE_INTERVAL)) => {}
            () = clock.changed.notified() => {}
            _ = routes.changed() => {}
        }
    }
}

async fn sample_nearest_hub(client: &Arc<BackgroundClient>) -> bool {
    let Some((clock, sample)) =
        take_sample(client, Destination::NearestConfirmer, DEVICE_TIMEOUT).await
    else {
        return false;
    };
    let shared_clock = &client.shared.clock;
    let samples = match shared_clock.with_tracker(|tracker| tracker.shows_wrong_clock(&sample)) {
        // The nearest hub's clock may be the wrong one.
        true => sample_several_hubs(client, clock).await,
        false => Vec::new(),
    };
    shared_clock.with_tracker(|tracker| tracker.record_compared_sample(clock, sample, &samples));
    true
}

/// Asks an only hub for the steps of its clock, unless the sampled one is `step_clock`. Its counts had no other clock to
/// show that their times were wrong. Returns false if it must be repeated.
async fn fetch_hub_step(client: &BackgroundClient, step_clock: &mut Option<ClockId>) -> bool {
    let clock = &client.shared.clock;
    let hub_clock = clock.read_state().sample.map(|sample| sample.hub.clock);
    let has_only_hub = (client.shared.view.read(ViewKind::Latest))
        .map(|reader| reader.chain().confirmers().keys.len() == 1);
    if has_only_hub.is_none() {
        return false;
    } else if hub_clock == *step_clock || has_only_hub == Some(false) {
        return true;
    }
    let call = Request::Call(ClockStepRequest.to_call(Destination::NearestConfirmer));
    let Ok(Ok(Reply::Answer(body))) = timeout(DEVICE_TIMEOUT, client.send_request(call)).await
    else {
        return false;
    };
    // A hub of release 0.4.0 lacks the method.
    if let Some(Ok(time_ms)) = body.map(|body| codec::decode("response", &body)) {
        clock.with_tracker(|tracker| tracker.record_hub_step(time_ms));
    }
    *step_clock = hub_clock;
    true
}

/// Returns the samples that `clock` takes of up to [`MAX_COMPARED_HUB_COUNT`] hubs.
async fn sample_several_hubs(client: &Arc<BackgroundClient>, clock: ClockId) -> Vec<ClockSample> {
    let reader = client.shared.view.read(ViewKind::Latest);
    let keys = reader.map_or(Vec::new(), |reader| {
        reader.chain().confirmers().keys.clone()
    });
    let tasks = keys.into_iter().take(MAX_COMPARED_HUB_COUNT).map(|key| {
        let client = Arc::clone(client);
        async move { take_sample(&client, Destination::Member(key), HUB_TIMEOUT).await }
    });
    let results = JoinSet::from_iter(tasks).join_all().await.into_iter();
    Vec::from_iter((results.flatten()).filter_map(|(id, sample)| (id == clock).then_some(sample)))
}

/// Returns whether every other hub has answered.
pub(super) async fn sample_other_hubs(client: &Arc<BackgroundClient>) -> bool {
    let mut tasks = JoinSet::new();
    let (reader, epoch) = (
        client.shared.view.read(ViewKind::Latest),
        client.shared.hub_route.borrow().confirmer_epoch,
    );
    let Some(confirmers) = reader.map(|reader| reader.chain().confirmers().clone()) else {
        return false;
    };
    for &key in confirmers.keys.iter().filter(|&&key| key != client.key) {
        let client = Arc::clone(client);
        tasks.spawn(async move {
            let (clock, sample) =
                take_sample(&client, Destination::Member(key), HUB_TIMEOUT).await?;
            client
                .shared
                .clock
                .with_tracker(|tracker| tracker.record_hub_sample(clock, sample));
            Some(())
        });
    }
    tasks.join_all().await.iter().all(Option::is_some) && epoch == Some(confirmers.epoch)
}

/// Returns a sample of `destination`, and the local clock that took it.
async fn take_sample(
    client: &BackgroundClient,
    destination: Destination,
    call_timeout: Duration,
) -> Option<(ClockId, ClockSample)> {
    let (clock, mut retry_count) = (&client.shared.clock, 0);
    loop {
        let start = clock.read_state().reading;
        let call = client.send_request(Request::Call(PingRequest.to_call(destination.clone())));
        let Ok(Ok(Reply::Answer(Some(body)))) = timeout(call_timeout, call).await else {
            return None;
        };
        let response: PingResponse = codec::decode("response", &body).ok()?;
        let sample =
            ClockSample::from_round_trip(start, response.clock?, clock.read_state().reading)?;
        let is_contradiction =
            clock.with_tracker(|tracker| tracker.is_contradicted_by(start.clock, &sample));
        if !is_contradiction || retry_count == CONTRADICTION_RETRY_COUNT {
            return Some((start.clock, sample));
        }
        retry_count += 1;
        sleep(CONTRADICTION_RETRY_INTERVAL).await;
    }
}

/// Returns false if an entry is needed, and cannot be saved now.
async fn save_evidence_entry(client: &BackgroundClient) -> bool {
    let clock = &client.shared.clock;
    let state = clock.read_state();
    if !clock.with_tracker(|tracker| tracker.needs_evidence_entry()) {
        return true;
    }
    let Some(reader) = client.shared.view.read(ViewKind::Latest) else {
        return false;
    };
    let operation = reader
        .application()
        .build_clock_operation(reader.rules_version());
    drop(reader);
    if let Some(operation) = operation
        && client.save_operations(vec![operation]).await.is_err()
    {
        return false;
    }
    clock.with_tracker(|tracker| tracker.record_evidence_entry(state));
    true
}
