//! Opens a node's files and sockets, and starts its threads.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kumo_replica::{Input, Job, MemberProfile, Replica, ReplicaConfig, collect_members};
use kumo_store::view_store::{DiskViewStore, ViewStore};
use kumo_store::{DiskFileSystem, MemoryBootMarker, Storage, StorageConfig, SyncJob};
use kumo_transport::{Transport, TransportConfig, parse_peers_file};
use kumo_view::{
    Application, LoadJob, Step, StoreJob, ViewConfig, ViewStores, ViewWorker, open_view,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::allocator::{TrimSchedule, collect_pages, iter_jobs};
use super::compute_pool::ComputePools;
use super::core_thread::Core;
use super::disk_watchdog::watch_disk;
use super::{
    Clock, Inbox, LocalWork, Priority, Resources, RunState, Runtime, Shared, spawn_thread,
};
use crate::damaged_inodes::{isolate_damaged_data_entries, isolate_damaged_inodes};
use crate::directory::{RunMode, sync_directory};
use crate::marker::{build_marker, has_unused_key_record, open_marker, record_key_use};
use crate::origin::{detect_data_copy, record_data_origin, renew_data_origin};
use crate::{
    DEFAULT_LISTEN_ADDRESS, DataDirectory, Identity, Settings, SetupError, generate_random_bytes,
};

pub(crate) fn start_runtime(
    directory: &DataDirectory,
    identity: &Identity,
    application: Arc<dyn Application>,
    settings: &Settings,
    clock_offset_ms: i64,
) -> Result<Runtime, SetupError> {
    let mut locks = vec![directory.lock()?];
    let data_path = directory.data_path();
    let mut transport_config = build_transport_config(identity, settings, &data_path)?;
    // A node of an abandoned chain could otherwise supply the download of `recover follow`.
    transport_config.accepts_connections = directory.run_mode == RunMode::Member;
    directory.install_staged_data(identity, settings)?;
    isolate_damaged_data_entries(&data_path)?;
    directory.prepare_data_path()?;
    sync_directory(directory.path())?;

    let is_download = directory.run_mode == RunMode::Download;
    let durable_directory = settings.durable_marker_directory.as_deref();
    let marker_path = directory.get_marker_path(identity);
    let opened_marker = match is_download {
        true => Ok((Box::new(MemoryBootMarker::new()) as _, None)),
        false => (directory.prepare_marker_path(identity))
            .and_then(|path| open_marker(&path, &data_path, identity, durable_directory)),
    };
    let (marker, marker_lock) = match opened_marker {
        Err(error)
            if error.is_disk_full() && durable_directory.is_none() && !marker_path.exists() =>
        {
            tracing::warn!("cannot create the boot marker yet: {error}");
            (Box::new(build_marker(&marker_path, identity)) as _, None)
        }
        result => result?,
    };
    let is_duplicate = marker_lock.is_none() && !is_download && marker_path.exists();
    let duplicate_key = is_duplicate.then(|| identity.public_key());
    locks.extend(marker_lock);

    let is_data_copied = detect_data_copy(&data_path)?;
    isolate_damaged_inodes(&data_path)?;
    let file_system = DiskFileSystem::open(&data_path).map_err(SetupError::for_file(&data_path))?;
    let mut storage = Storage::open(Arc::new(file_system), StorageConfig::default())?;
    check_application(identity, &storage, &*application)?;
    if duplicate_key.is_none() && has_unused_key_record(&data_path) {
        Replica::record_first_disk(&mut storage);
    }
    let members = storage.chain().map(collect_members).unwrap_or_default();
    let (shared, view_worker) =
        open_shared_state(&storage, application, &data_path, clock_offset_ms)?;

    let event_target = Arc::clone(&shared);
    let transport = Transport::start(transport_config, members, move |event| {
        event_target.inbox.push_peer_event(event)
    })?;
    let runtime = Runtime {
        shared,
        transport,
        resources: Mutex::new(Resources {
            threads: Vec::new(),
            locks,
        }),
    };

    let config = ReplicaConfig {
        keypair: identity.keypair.clone(),
        database: identity.database,
        genesis: identity.genesis.clone(),
        planned_confirmer_count: settings.planned_hubs.map(u8::from),
        accepted_takeovers: settings.accepted_takeovers.clone(),
        is_data_copied,
        seed: generate_random_bytes(),
    };
    let mut replica = Replica::open(
        config,
        storage,
        marker,
        runtime.shared.view.clone(),
        runtime.shared.clock.read_time(),
    )?;
    (runtime.shared.is_loading).store(!replica.needs_catch_up(), Ordering::SeqCst);
    if directory.run_mode != RunMode::Member {
        replica.become_observer();
    }
    replica.set_profile(MemberProfile::new(
        settings.site.clone(),
        env!("CARGO_PKG_VERSION"),
        runtime.shared.view.application().rules_version(),
    ));
    let budget = settings
        .uplink_budget_mb_per_day
        .map(|budget| budget.bytes_per_day());
    replica.set_uplink_budget(settings.site.clone(), budget);
    replica.set_budget_speedup(settings.budget_speedup.map_or(1, u16::from).into());
    record_key_use(&data_path)?;
    record_data_origin(&data_path);
    start_threads(&runtime, replica, view_worker, duplicate_key, data_path)?;
    if directory.run_mode == RunMode::Member {
        super::background::start_threads(
            &runtime,
            directory,
            identity.public_key(),
            settings.site.clone(),
        )?;
    }
    Ok(runtime)
}

fn build_transport_config(
    identity: &Identity,
    settings: &Settings,
    data_path: &Path,
) -> Result<TransportConfig, SetupError> {
    let listen = settings.listen.unwrap_or(DEFAULT_LISTEN_ADDRESS);
    let mut config = TransportConfig::new(identity.database, identity.keypair.clone(), listen);
    config.advertise = settings.parse_advertise()?;
    config.site = settings.site.clone().unwrap_or_default();
    config.peers = settings.parse_peers()?;
    if let Some(path) = &settings.peers_file {
        let text = fs::read_to_string(path).map_err(SetupError::for_file(path))?;
        config.peers.extend(
            parse_peers_file(&text).map_err(|cause| SetupError::invalid_file(path, cause))?,
        );
    }
    config.address_file = Some(data_path.join("addresses"));
    config.partial_message_directory = Some(data_path.join("partial-messages"));
    config.fallback_address_file =
        Some(data_path.with_file_name(crate::first_view::JOIN_ADDRESS_FILE));
    config.configured_peers_only = settings.configured_peers_only.unwrap_or(false);
    config.quic = settings.quic.unwrap_or(true);
    config.lan_discovery = settings.discovery.unwrap_or(true);
    Ok(config)
}

fn check_application(
    identity: &Identity,
    storage: &Storage,
    application: &dyn Application,
) -> Result<(), SetupError> {
    match storage
        .chain()
        .map(|chain| chain.genesis())
        .or(identity.genesis.as_ref())
    {
        Some(genesis) if genesis.application != application.name() => {
            Err(SetupError::Application {
                expected: genesis.application.clone(),
                actual: application.name(),
            })
        }
        _ => Ok(()),
    }
}

fn open_shared_state(
    storage: &Storage,
    application: Arc<dyn Application>,
    data_path: &Path,
    clock_offset_ms: i64,
) -> Result<(Arc<Shared>, ViewWorker), SetupError> {
    let open_store = |name| {
        DiskViewStore::open(&data_path.join(name))
            .map(|store| Box::new(store) as Box<dyn ViewStore>)
    };
    let stores = ViewStores {
        confirmed: open_store("view")?,
        overlay: open_store("overlay")?,
        file_system: Arc::clone(storage.file_system()),
    };
    let (view, worker) = open_view(
        ViewConfig::default(),
        application,
        stores,
        storage.history().clone(),
    );
    let shared = Arc::new(Shared {
        inbox: Inbox::default(),
        core_calls: Default::default(),
        sync_calls: Default::default(),
        disk_state: Default::default(),
        clock: Clock::open(data_path, clock_offset_ms),
        demands: Default::default(),
        hub_route: watch::Sender::default(),
        local_index: Default::default(),
        reconciled_length: Default::default(),
        view,
        history: storage.history().clone(),
        is_readable: false.into(),
        is_loading: false.into(),
        needs_restart: watch::Sender::new(false),
        changes: watch::Sender::new(()),
        run_state: watch::Sender::new(RunState::Running),
    });
    let listener = Arc::downgrade(&shared);
    shared.view.set_listener(move || {
        if let Some(shared) = listener.upgrade() {
            shared.inbox.report_new_view();
            shared.changes.send_replace(());
        }
    });
    Ok((shared, worker))
}

fn start_threads(
    runtime: &Runtime,
    replica: Replica,
    mut view_worker: ViewWorker,
    duplicate_key: Option<kumo_log::PublicKey>,
    data_path: PathBuf,
) -> Result<(), SetupError> {
    let threads = &mut runtime.resources.lock().threads;
    let shared = &runtime.shared;
    tokio::spawn(watch_disk(
        Arc::downgrade(shared),
        runtime.transport.clone(),
    ));

    let (sync_sender, sync_jobs) = crossbeam_channel::unbounded::<SyncJob>();
    let run_syncs = serve_jobs(shared, sync_jobs, |shared, job| {
        Input::Synced(shared.sync_calls.track_call(|| job.run()))
    });
    let sync_thread = spawn_thread(shared, "kumo-sync", Priority::Normal, run_syncs)?;

    let (job_sender, jobs) = crossbeam_channel::unbounded::<Job>();
    let run_jobs = serve_jobs(shared, jobs, |_, job| Input::JobFinished(job.run()));
    threads.push(spawn_thread(
        shared,
        "kumo-job",
        Priority::Background,
        run_jobs,
    )?);

    let (shutdown_sender, shutdown) = crossbeam_channel::bounded(0);
    let damage = replica.storage().recovery_report().wal_damage.iter();
    let known_paths = Vec::from_iter(damage.map(|range| range.path.clone()));
    let (scrub_shared, scrub_path, scrub_shutdown) =
        (Arc::clone(shared), data_path.clone(), shutdown.clone());
    threads.push(spawn_thread(
        shared,
        "kumo-scrub",
        Priority::Background,
        move || super::scrub::run_scrubs(&scrub_shared, &scrub_path, &known_paths, &scrub_shutdown),
    )?);
    let run_renewal = move || renew_data_origin(&data_path, &shutdown);
    threads.push(spawn_thread(
        shared,
        "kumo-origin",
        Priority::Normal,
        run_renewal,
    )?);

    let mut core = Core {
        replica,
        shared: Arc::clone(shared),
        transport: runtime.transport.clone(),
        sync_sender,
        job_sender,
        compute_pools: ComputePools::new(shared),
        bulk_inbox: Default::default(),
        duplicate_key,
        peers: HashMap::new(),
        reply_senders: HashMap::new(),
        request_count: 0,
    };
    core.dispatch_outputs();
    let core_thread = spawn_thread(shared, "kumo-core", Priority::Normal, move || {
        let replica = core.run();
        // The final sync must not overlap one that is still running.
        let _ = sync_thread.join();
        replica.close();
        drop(shutdown_sender);
    })?;

    let (flush_sender, flush_jobs) = crossbeam_channel::unbounded::<StoreJob>();
    view_worker.set_job_runner(move |job| drop(flush_sender.send(job)));
    let view = shared.view.clone();
    let run_flushes = move || {
        for job in iter_jobs(flush_jobs) {
            job.run();
            collect_pages(false);
            view.wake_worker();
        }
    };
    threads.push(spawn_thread(
        shared,
        "kumo-flush",
        Priority::View,
        run_flushes,
    )?);

    let (load_sender, load_jobs) = crossbeam_channel::unbounded::<LoadJob>();
    view_worker.set_load_runner(move |job| drop(load_sender.send(job)));
    let run_loads = move || iter_jobs(load_jobs).for_each(LoadJob::run);
    threads.push(spawn_thread(
        shared,
        "kumo-load",
        Priority::View,
        run_loads,
    )?);

    let view_shared = Arc::clone(shared);
    threads.push(spawn_thread(shared, "kumo-view", Priority::Normal, move || {
        let mut worker = run_view(&view_shared, view_worker);
        // The view is saved only up to the durable history.
        let _ = core_thread.join();
        if let Err(error) = worker.flush() {
            tracing::warn!(%error, "the view is not saved; the next start replays its last entries");
        }
    })?);
    Ok(())
}

/// Returns a thread body that runs each job, and passes its result to the core thread.
fn serve_jobs<J: Send>(
    shared: &Arc<Shared>,
    jobs: crossbeam_channel::Receiver<J>,
    run_job: fn(&Shared, J) -> Input,
) -> impl FnOnce() + Send + use<J> {
    let shared = Arc::clone(shared);
    move || {
        for job in iter_jobs(jobs).take_while(|_| !shared.is_stopped()) {
            shared
                .inbox
                .push_local(LocalWork::Input(run_job(&shared, job)));
        }
    }
}

fn run_view(shared: &Shared, mut worker: ViewWorker) -> ViewWorker {
    let mut trim_schedule = TrimSchedule::new(shared.clock.read_monotonic());
    // Every local request waits for the first view, so its replay runs at their priority.
    let mut has_view = false;
    while !shared.is_stopped() {
        if !has_view && (shared.view.read_published(kumo_view::ViewKind::Latest)).is_some() {
            has_view = true;
            Priority::View.apply_to_current_thread();
        }
        let start = shared.clock.read_monotonic();
        let step = worker.step(start);
        let now = shared.clock.read_monotonic();
        trim_schedule.record_step(start, now, || shared.view.get_status().is_spilled);
        if let Step::Idle { deadline } = step {
            let trim_deadline = trim_schedule.trim_if_due(now);
            let deadline = deadline.map_or(trim_deadline, |deadline| deadline.min(trim_deadline));
            shared
                .view
                .wait_for_work(Some(deadline.saturating_sub(now)));
        }
    }
    worker
}
