//! Helpers for running asynchronous tasks from a command.

use std::time::Duration;

use anyhow::{Context, bail};
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

const MAX_THREAD_COUNT: usize = 8;

/// A runtime with its own threads, which a task of another runtime may drop.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn start(thread_name: &str) -> std::io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(core_count.div_ceil(2).min(MAX_THREAD_COUNT))
            .thread_name(thread_name)
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only a drop takes it").handle()
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs `command` on a new runtime. SIGINT or SIGTERM drops it, which stops its cluster, and fails.
pub fn run_command<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    match run_until_signal(command)? {
        Some(value) => Ok(value),
        None => bail!("interrupted by a signal"),
    }
}

/// Runs `command` on a new runtime. Returns `None` if SIGINT or SIGTERM arrives first.
pub fn run_until_signal<T>(
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(core_count.min(MAX_THREAD_COUNT))
        .enable_all()
        .build()?
        .block_on(async {
            let (mut interrupt, mut terminate) = (
                signal(SignalKind::interrupt())?,
                signal(SignalKind::terminate())?,
            );
            tokio::select! {
                result = command => result.map(Some),
                _ = interrupt.recv() => Ok(None),
                _ = terminate.recv() => Ok(None),
            }
        })
}

/// Runs `task` for at most `timeout`. `description` completes "timed out waiting for".
pub async fn run_with_timeout<T>(
    timeout: Duration,
    description: &str,
    task: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let result = tokio::time::timeout(timeout, task).await.ok();
    result.with_context(|| format!("timed out after {timeout:?} waiting for {description}"))?
}

/// Spawns `create_task` for each item, at most `max_concurrency` at a time, and returns the results
/// in the order of `items`. The first error cancels the rest.
pub async fn map_concurrently<
    I,
    T: Send + 'static,
    F: Future<Output = anyhow::Result<T>> + Send + 'static,
>(
    items: impl IntoIterator<Item = I>,
    max_concurrency: usize,
    mut create_task: impl FnMut(I) -> F,
) -> anyhow::Result<Vec<T>> {
    let mut items = items
        .into_iter()
        .collect::<Vec<I>>()
        .into_iter()
        .enumerate();
    let (mut tasks, mut results) = (JoinSet::new(), Vec::new());
    loop {
        for (index, item) in items.by_ref().take(max_concurrency - tasks.len()) {
            let task = create_task(item);
            tasks.spawn(async move { task.await.map(|value| (index, value)) });
        }
        match tasks.join_next().await {
            Some(result) => results.push(result??),
            None => break,
        }
    }
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, value)| value).collect())
}
