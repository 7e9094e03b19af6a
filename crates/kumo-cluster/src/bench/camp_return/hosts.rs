//! `--emulate-uplinks`: each host runs its camps behind emulated links, and signs their backlogs.
//!
//! A host takes the workload from its own command line. Its HTTP service has three routes, whose bodies are in `postcard`:
//! `/links` sets the state of its links, `/backlogs` takes the view with which the camps leave, and `/report` has its
//! thread samples and errors.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header::AUTHORIZATION};
use axum::middleware::{Next, from_fn};
use axum::routing::post;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;

use super::Benchmark;
use super::links::LinkState;
use super::setup::Backlog;
use crate::bench::crew::DepartureView;
use crate::bench::profiler::{HostProfile, MIN_INTERVAL, Profiler};
use crate::client::{NodeClient, create_connection_pool};
use crate::commands::control::run_launcher;
use crate::launcher::{ClusterPlan, HostArgs};
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::verify::{FingerprintsByLog, SavedOperations};

const REPORT_INTERVAL: Duration = Duration::from_secs(4);
/// The samples of 1,500 devices would otherwise take most of a recording.
const DEVICE_PROFILE_INTERVAL: Duration = Duration::from_secs(2);

type HostBacklogs = (Vec<Backlog>, FingerprintsByLog);

/// The benchmark's clients of all hosts.
pub(super) struct Hosts {
    hub_hosts: Vec<NodeClient>,
    camp_hosts: Vec<NodeClient>,
    /// The samples that have not been taken, and the first error.
    reports: Mutex<HostProfile>,
    failed_hosts: Mutex<BTreeSet<String>>,
    /// The limit for a request that waits for a step of the setup.
    timeout: Duration,
}

impl Hosts {
    pub fn new(args: &HostArgs, plan: &ClusterPlan, timeout: Duration) -> anyhow::Result<Self> {
        let shared = (args.hub_hosts.iter()).find(|host| args.camp_hosts.contains(host));
        if let Some(host) = shared {
            anyhow::bail!(
                "{host} is in --hub-hosts and --camp-hosts; --emulate-uplinks needs separate hosts"
            );
        }
        let (http, token) = (create_connection_pool()?, plan.derive_host_token());
        let create_client = |host: &String| {
            let url = format!("http://{}", args.resolve_service_address(host)?);
            anyhow::Ok(NodeClient::new(http.clone(), host, &url, &token))
        };
        let create_clients = |hosts: &[String]| -> anyhow::Result<_> {
            BTreeSet::from_iter(hosts)
                .into_iter()
                .map(create_client)
                .collect()
        };
        Ok(Self {
            hub_hosts: create_clients(&args.hub_hosts)?,
            camp_hosts: create_clients(&args.camp_hosts)?,
            reports: Mutex::default(),
            failed_hosts: Mutex::default(),
            timeout,
        })
    }

    fn list_clients(&self) -> impl Iterator<Item = NodeClient> {
        self.hub_hosts.iter().chain(&self.camp_hosts).cloned()
    }

    pub async fn set_link_state(&self, state: LinkState) -> anyhow::Result<()> {
        let body = Bytes::from(postcard::to_vec(&state)?);
        let send = |client| send_request::<()>(client, "/links", body.clone(), self.timeout);
        map_concurrently(self.list_clients(), usize::MAX, send)
            .await
            .map(drop)
    }

    /// Has every camp host write its backlogs on `view`, and records their operations in `saved`.
    pub async fn write_backlogs(
        &self,
        view: DepartureView,
        saved: &SavedOperations,
    ) -> anyhow::Result<Vec<Backlog>> {
        let body = Bytes::from(tokio::task::spawn_blocking(move || view.encode()).await??);
        let send =
            |client| send_request::<HostBacklogs>(client, "/backlogs", body.clone(), self.timeout);
        let mut all_backlogs = Vec::new();
        for (backlogs, fingerprints) in
            map_concurrently(self.camp_hosts.clone(), usize::MAX, send).await?
        {
            all_backlogs.extend(backlogs);
            saved.add_fingerprints(fingerprints);
        }
        Ok(all_backlogs)
    }

    /// Prints the first error of each host within seconds.
    pub async fn poll_reports(&self) -> Infallible {
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            self.fetch_reports().await;
        }
    }

    /// Returns the samples since the previous call, and the first error of any host.
    pub async fn take_report(&self) -> HostProfile {
        self.fetch_reports().await;
        let mut reports = self.reports.lock();
        HostProfile {
            profiles: std::mem::take(&mut reports.profiles),
            logged_error: reports.logged_error.clone(),
        }
    }

    /// Omits a host that does not answer: the camps' hosts may stop before the plain replay.
    async fn fetch_reports(&self) {
        let fetch = |client: NodeClient| async move {
            let host = client.get_name().to_owned();
            let report =
                send_request::<HostProfile>(client, "/report", Bytes::new(), REPORT_INTERVAL);
            Ok((host, report.await.unwrap_or_default()))
        };
        let results = map_concurrently(self.list_clients(), usize::MAX, fetch).await;
        let mut reports = self.reports.lock();
        for (host, report) in results.unwrap_or_default() {
            for (node, samples) in report.profiles {
                reports.profiles.entry(node).or_default().extend(samples);
            }
            if let Some(error) = report.logged_error
                && self.failed_hosts.lock().insert(host.clone())
            {
                print_step(format_args!("warning: {host}: {error}"));
                reports.logged_error.get_or_insert(error);
            }
        }
    }
}

async fn send_request<T: DeserializeOwned>(
    client: NodeClient,
    path: &'static str,
    body: Bytes,
    timeout: Duration,
) -> anyhow::Result<T> {
    let request = client.build_request(Method::POST, path).timeout(timeout);
    let body = client.fetch_body(request.body(body)).await?;
    postcard::from_bytes(&body)
        .with_context(|| format!("cannot decode {path} of {}", client.get_name()))
}

/// The state of one host's service.
struct Host {
    benchmark: Benchmark,
    profiler: Mutex<Option<Profiler>>,
    crash: Mutex<Option<String>>,
}

impl Benchmark {
    /// Runs the nodes of `own_host`, and serves the benchmark until it is dropped.
    pub(super) async fn serve_host(self, own_host: &str, is_json: bool) -> anyhow::Result<()> {
        let address = self.args.hosts.resolve_service_address(own_host)?;
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on {address}"))?;
        let authorization = format!("Bearer {}", self.cluster.get_plan().derive_host_token());
        let authorize = move |request: Request, next: Next| {
            let is_authorized = (request.headers().get(AUTHORIZATION))
                .is_some_and(|value| *value == *authorization);
            async move {
                match is_authorized {
                    true => Ok(next.run(request).await),
                    false => Err((StatusCode::UNAUTHORIZED, "this host has another --secret")),
                }
            }
        };
        let host = Arc::new(Host {
            benchmark: self,
            profiler: Mutex::default(),
            crash: Mutex::default(),
        });
        let router = Router::new()
            .route(
                "/links",
                post(async |State(host): State<Arc<Host>>, body: Bytes| {
                    encode_response(host.set_link_state(&body).await)
                }),
            )
            .route(
                "/backlogs",
                post(async |State(host): State<Arc<Host>>, body: Bytes| {
                    encode_response(host.write_backlogs(body).await)
                }),
            )
            .route(
                "/report",
                post(async |State(host): State<Arc<Host>>| encode_response(Ok(host.take_report()))),
            )
            .layer(DefaultBodyLimit::disable())
            .layer(from_fn(authorize))
            .with_state(host.clone());
        tokio::select! {
            result = axum::serve(listener, router) => Ok(result?),
            result = host.run_nodes(is_json) => result,
        }
    }
}

fn encode_response(
    result: anyhow::Result<impl Serialize>,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let body = result.and_then(|value| Ok(postcard::to_vec(&value)?));
    body.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}

impl Host {
    /// A hub's host also serves `kumo cluster stop` and the other commands for faults.
    async fn run_nodes(&self, is_json: bool) -> anyhow::Result<()> {
        let cluster = &self.benchmark.cluster;
        if !self.benchmark.has_local_devices() {
            return run_launcher(cluster.clone(), false, None, is_json).await;
        }
        // Hubs accept few unknown keys at once, and a refused device waits for minutes.
        cluster.wait_for_enrolment().await?;
        cluster.start_devices().await?;
        print_step("the devices are running");
        loop {
            let crash = format!("{:#}", cluster.wait_for_crash().await);
            print_step(format_args!("warning: {crash}"));
            self.crash.lock().get_or_insert(crash);
        }
    }

    async fn set_link_state(&self, body: &[u8]) -> anyhow::Result<()> {
        let (benchmark, state) = (&self.benchmark, postcard::from_bytes(body)?);
        benchmark.set_local_link_state(state).await?;
        let interval = match benchmark.has_local_devices() {
            true => DEVICE_PROFILE_INTERVAL,
            false => MIN_INTERVAL,
        };
        match state {
            LinkState::Shaped => {
                *self.profiler.lock() =
                    Some(Profiler::start_with_interval(&benchmark.cluster, interval))
            }
            LinkState::Unshaped => *self.profiler.lock() = None,
            LinkState::Cut | LinkState::Healed { .. } => {}
        }
        Ok(())
    }

    async fn write_backlogs(&self, body: Bytes) -> anyhow::Result<HostBacklogs> {
        let benchmark = &self.benchmark;
        let (rules_version, keys) = (
            benchmark.cluster.get_genesis().rules_version,
            benchmark.saved.keys,
        );
        let view =
            tokio::task::spawn_blocking(move || DepartureView::decode(&body, rules_version, keys));
        let backlogs = benchmark.write_local_backlogs(view.await??).await?;
        Ok((backlogs, benchmark.saved.take_fingerprints()))
    }

    fn take_report(&self) -> HostProfile {
        let logged_error = self.benchmark.cluster.check_logs().err();
        let profiles = self.profiler.lock().as_ref().map(Profiler::take_samples);
        HostProfile {
            profiles: profiles.unwrap_or_default(),
            logged_error: (self.crash.lock().clone())
                .or(logged_error.map(|error| error.to_string())),
        }
    }
}
