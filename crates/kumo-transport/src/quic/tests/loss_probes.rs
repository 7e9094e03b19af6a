//! Loss probes on sockets that support segmentation offload.

use std::{
    cell::Cell,
    num::NonZeroUsize,
    panic::{set_hook, take_hook},
};

use super::*;

const SEED_COUNT: u64 = 300;

thread_local! {
    static PANIC_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Loses 25% of the packets, and all of them from shortly after the device's handshake. Returns whether it connected.
async fn run_handshake_and_outage(device: &Quic, hub: Quic, seed: u64) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let shape = Shape {
        round_trip: random.random_range(0.002..0.2),
        loss: 0.25,
        ..Shape::FIELD
    };
    let network = Network::new(shape, random.random());
    network.0.lock().max_segment_count = NonZeroUsize::new(10).unwrap();
    let server = (hub.create_endpoint(network.bind_socket(), Side::Server)).unwrap();
    let client = (device.create_endpoint(network.bind_socket(), Side::Client)).unwrap();
    // The handle keeps the task's output, and so the link, alive.
    let _hub_end = tokio::spawn(async move {
        let session = hub.accept(server.accept().await?).await.ok()?;
        Some(End::start(session, false))
    });
    let connect = device.connect_from(&client, HUB_ADDRESS.ip(), HUB_ADDRESS);
    let Ok(Ok(session)) = timeout(30 * SECOND, connect).await else {
        return false;
    };
    let _device_end = End::start(session, true);
    sleep(SECOND.mul_f64(shape.round_trip * random.random_range(0.0..6.0))).await;
    network.0.lock().shape.loss = 1.0;
    sleep(10 * SECOND).await;
    true
}

#[test]
fn loss_and_an_outage_after_the_handshake_cause_no_panic() {
    // Tokio catches the panics of noq's detached tasks, which run on this thread.
    let previous_hook = take_hook();
    set_hook(Box::new(move |info| {
        PANIC_COUNT.set(PANIC_COUNT.get() + 1);
        previous_hook(info);
    }));
    let mut connection_count = 0;
    for seed in 0..SEED_COUNT {
        let [device, hub] = [1, 2].map(|index| create_quic(index).0);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        connection_count +=
            u64::from(runtime.block_on(run_handshake_and_outage(&device, hub, seed)));
        assert_eq!(PANIC_COUNT.get(), 0, "a task panicked with seed {seed}");
    }
    assert!(
        connection_count > SEED_COUNT / 2,
        "only {connection_count} of {SEED_COUNT} seeds connected"
    );
}
