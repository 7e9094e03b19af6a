//! `kumo serve`.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kumo_http::clock::convert_clock_offset;
use kumo_http::{divide_blocking_pool, serve_api};
use kumo_ledger::Ledger;
use kumo_node::{DataDirectory, Node, NodeOptions, Settings, resolve_address};
use kumo_view::ViewKind;
use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::output::print_json;

/// How long responses in progress may take after the node has stopped.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a starting node holds requests back before it answers `catching_up`.
const STARTUP_TIMEOUT: Duration = Duration::from_millis(250);
/// The time after which a hub tries again to replace an abandoned chain.
const FOLLOW_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// Lets the transport close its sockets, and limits the rate of restarts.
pub(super) const RESTART_DELAY: Duration = Duration::from_secs(2);
/// A hub serves many links, so it uses up to this many network threads. A device uses one.
const MAX_HUB_NETWORK_THREADS: usize = 4;

/// The flags that `kumo.toml` can also set.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Network (also in kumo.toml)")]
pub struct NetworkArguments {
    /// Address for peers [default: 0.0.0.0:7400].
    #[arg(long, value_name = "ADDR", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
    /// Address of the HTTP API and the console [default: 127.0.0.1:7401].
    #[arg(long, value_name = "ADDR", value_parser = resolve_address)]
    api: Option<SocketAddr>,
    /// Address that peers dial, if it differs from --listen.
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// Name of this node's LAN. Give each hub a site whose first word is `hub`, such as hub-north.
    #[arg(long)]
    site: Option<String>,
    /// A known node, as HOST:PORT or SITE=HOST:PORT. Repeat it for several.
    #[arg(long = "peer", value_name = "ADDR")]
    peers: Vec<String>,
    /// A file with one known node per line.
    #[arg(long, value_name = "FILE")]
    peers_file: Option<PathBuf>,
    /// Do not announce this node or look for others on the LAN (mDNS).
    #[arg(long)]
    no_discovery: bool,
    /// Use only TCP between devices and hubs.
    #[arg(long, env = "KUMO_NO_QUIC")]
    no_quic: bool,
    /// Megabytes a day for the site's uplink, in both directions together. The budget delays the view, and never a
    /// recall or a write that a client waits for. The smallest one among the site's devices applies [default: none].
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    uplink_budget_mb_per_day: Option<kumo_node::UplinkBudget>,
    /// Run the budget's clock this many times faster. It is for `kumo bench follow`.
    #[arg(long, hide = true)]
    budget_speedup: Option<std::num::NonZeroU16>,
}

impl NetworkArguments {
    pub fn into_settings(self) -> Result<Settings> {
        Ok(Settings {
            listen: self.listen,
            api: self.api,
            advertise: self.advertise,
            site: self.site,
            peers: self.peers,
            peers_file: self.peers_file.map(std::path::absolute).transpose()?,
            discovery: self.no_discovery.then_some(false),
            quic: self.no_quic.then_some(false),
            uplink_budget_mb_per_day: self.uplink_budget_mb_per_day,
            budget_speedup: self.budget_speedup,
            ..Settings::default()
        })
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Debug, clap::Args)]
pub struct ServeArguments {
    /// The directory that `kumo init` created.
    #[arg(long, env = "KUMO_DATA_DIR")]
    data_dir: PathBuf,
    /// error, warn, info, debug or trace. Logs go to standard error.
    #[arg(long, env = "KUMO_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Format of the log lines [default: text, or json with --json].
    #[arg(long, env = "KUMO_LOG_FORMAT")]
    log_format: Option<LogFormat>,
    /// Threads for peers and HTTP [default: up to 4 on a hub's site, otherwise 1].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    network_threads: Option<u16>,
    /// Shift the wall clock that the node stamps on entries. It is for tests.
    #[arg(long, default_value_t = 0.0, allow_negative_numbers = true)]
    clock_offset_seconds: f64,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Runs the node until SIGINT or SIGTERM. With `is_json`, it prints its addresses once it listens.
pub fn serve_node(arguments: ServeArguments, is_json: bool) -> Result<()> {
    run_server(arguments, is_json, async |directory, mut options| {
        run_node(&directory, &mut options, is_json, async |_, _| {
            std::future::pending().await
        })
        .await
    })
}

/// Sets up the log and the network threads, and runs `serve` on them.
pub(super) fn run_server(
    arguments: ServeArguments,
    is_json: bool,
    serve: impl AsyncFnOnce(DataDirectory, NodeOptions) -> Result<()>,
) -> Result<()> {
    // A thread writes the log, and drops lines beyond its queue, so a blocked standard error cannot stop the node.
    let (log_writer, _flush_guard) = tracing_appender::non_blocking::NonBlockingBuilder::default()
        .buffered_lines_limit(4096)
        .thread_name("kumo-log")
        .finish(std::io::stderr());
    let logger = tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(log_writer)
        .log_internal_errors(false);
    // The library's only warning is about the size of its cache, which holds no filter or index here.
    let filter = Targets::new()
        .with_default(arguments.log_level)
        .with_target("lsm_tree", LevelFilter::ERROR);
    match arguments.log_format.unwrap_or(if is_json {
        LogFormat::Json
    } else {
        LogFormat::Text
    }) {
        LogFormat::Text => logger
            .with_ansi(std::io::stderr().is_terminal())
            .finish()
            .with(filter)
            .init(),
        LogFormat::Json => logger
            .json()
            .flatten_event(true)
            .finish()
            .with(filter)
            .init(),
    }
    if let Err(error) = kumo_platform::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // The view's store resolves a relative default path that it never uses, and panics if that fails.
    if std::env::current_dir().is_err() {
        std::env::set_current_dir(&arguments.data_dir)
            .map_err(|error| anyhow!("the working directory has been deleted, and the data directory cannot replace it: {error}"))?;
    }
    let directory = DataDirectory::new(arguments.data_dir);
    let options = NodeOptions {
        settings: arguments.network.into_settings()?,
        clock_offset_ms: convert_clock_offset(arguments.clock_offset_seconds)
            .map_err(|message| anyhow!(message))?,
    };
    let site = options
        .settings
        .site
        .clone()
        .or(directory.read_settings()?.site);
    let runtime = build_runtime(
        arguments.network_threads,
        site.is_some_and(|site| kumo_node::is_hub_site(&site)),
    )?;
    let result = runtime.block_on(serve(directory, options));
    // A read that is still running has nothing to save.
    runtime.shutdown_background();
    result
}

/// `thread_count` overrides the default for a hub or a device.
pub fn build_runtime(thread_count: Option<u16>, is_hub: bool) -> Result<Runtime> {
    let get_hub_count = || {
        std::thread::available_parallelism()
            .map_or(1, usize::from)
            .min(MAX_HUB_NETWORK_THREADS)
    };
    let thread_count =
        thread_count.map_or_else(|| if is_hub { get_hub_count() } else { 1 }, usize::from);
    let mut builder = if thread_count == 1 {
        Builder::new_current_thread()
    } else {
        Builder::new_multi_thread()
    };
    builder
        .worker_threads(thread_count)
        .max_blocking_threads(divide_blocking_pool(thread_count))
        .on_thread_park(kumo_node::release_thread_memory)
        .thread_name("kumo-network");
    builder
        .enable_all()
        .build()
        .context("cannot start the network threads")
}

/// Why a node has stopped.
enum StopCause {
    Shutdown,
    Damage,
    /// It has copied an abandoned chain, and the hub at this address has the chosen one.
    AbandonedChain(String),
}

/// Runs the node, and starts it again on the same addresses after damage, or after replacing an abandoned chain.
/// `supervise` gets each started node and the URL of its API. Its return is a request to stop.
pub(super) async fn run_node(
    directory: &DataDirectory,
    options: &mut NodeOptions,
    mut is_json: bool,
    supervise: impl AsyncFn(&Node, &str),
) -> Result<()> {
    let mut shutdown_request = std::pin::pin!(kumo_platform::listen_for_shutdown()?);
    let mut follow_delay = Duration::ZERO;
    loop {
        let is_json = std::mem::take(&mut is_json);
        match run_until_stopped(
            directory,
            options,
            is_json,
            follow_delay,
            &mut shutdown_request,
            &supervise,
        )
        .await?
        {
            StopCause::Shutdown => break,
            StopCause::Damage => {
                tracing::warn!("stored data is damaged; starting the node again to recover")
            }
            StopCause::AbandonedChain(peer) => {
                tracing::warn!(
                    "this hub has copied an abandoned chain; downloading the chosen one from {peer}"
                );
                follow_delay = FOLLOW_RETRY_DELAY;
                tokio::select! {
                    _ = &mut shutdown_request => break,
                    result = kumo_node::follow_chain(directory, Ledger, &peer, false) => if let Err(error) = result {
                        tracing::error!("cannot follow the chosen chain: {error}");
                    },
                }
            }
        }
        if tokio::time::timeout(RESTART_DELAY, &mut shutdown_request)
            .await
            .is_ok()
        {
            break;
        }
    }
    Ok(())
}

/// Stores the bound addresses in `options`. The node looks for a chain to follow after `follow_delay`.
async fn run_until_stopped(
    directory: &DataDirectory,
    options: &mut NodeOptions,
    is_json: bool,
    follow_delay: Duration,
    shutdown_request: impl Future,
    supervise: impl AsyncFn(&Node, &str),
) -> Result<StopCause> {
    let node = Node::start(directory, Ledger, options.clone())?;
    let (address, server) = serve_api(&node, directory)?;
    // A node with data is readable within milliseconds, so its first requests wait instead of failing.
    let _ = node
        .wait_for_view(ViewKind::Latest, STARTUP_TIMEOUT, |_| true)
        .await;
    let api_url = format!("http://{address}");
    tracing::info!(api_url, listen = %node.listen_address(), public_key = %node.public_key(), database_id = %node.database(), "node started");
    if is_json {
        print_json(&json!({"api_url": api_url, "listen": node.listen_address()}))?;
    }
    let server = tokio::spawn(server);
    (options.settings.api, options.settings.listen) = (Some(address), Some(node.listen_address()));
    let chosen_peer = async {
        tokio::time::sleep(follow_delay).await;
        node.wait_for_chosen_peer(directory).await
    };
    let cause = tokio::select! {
        _ = shutdown_request => StopCause::Shutdown,
        _ = supervise(&node, &api_url) => StopCause::Shutdown,
        _ = node.wait_until_stopped() => StopCause::Shutdown,
        _ = node.wait_until_restart_needed() => StopCause::Damage,
        peer = chosen_peer => StopCause::AbandonedChain(peer),
    };
    let result = node.shutdown().await;
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, server).await;
    tracing::info!("node stopped");
    result?;
    Ok(cause)
}
