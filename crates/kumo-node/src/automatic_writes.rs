//! Saves the operations that the application [plans by itself](kumo_view::Application::plan_automatic_writes).

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kumo_replica::RequestError;
use kumo_view::{PlanCache, PlanInput, Restriction, ViewKind, ViewReader, Writer};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::restrictions::RestrictionRecord;
use crate::shortages::WaitingWrites;
use crate::{Node, NodeError, WriteOptions};

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// An unchanged view is examined again after this time, since a plan may depend on the date.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// The interval between complete plans is this many times as long as the last one took.
const INTERVAL_FACTOR: u32 = 200;
/// Without a restriction, this factor applies instead. Only a complete plan notices the first one, and an overloaded core
/// stretches even an empty plan.
const UNRESTRICTED_INTERVAL_FACTOR: u32 = 10;
const MIN_INCREMENTAL_INTERVAL: Duration = Duration::from_millis(50);
/// Each limit of the interval after an incremental plan, with the multiple of that plan's duration that applies up to it.
/// A share passes through up to six plans while a client waits, so a slow or overloaded node gives them more of a core.
const INCREMENTAL_INTERVAL_STEPS: [(u32, Duration); 3] = [
    (100, Duration::from_millis(200)),
    (20, Duration::from_millis(500)),
    (4, MAX_IDLE_INTERVAL),
];
/// Incremental plans of an unchanged view continue for this time after a saved plan, which may have set a deadline.
const FOLLOW_UP_DURATION: Duration = Duration::from_secs(8);
/// Clients' writes can run between the requests of a large plan.
const MAX_REQUEST_LENGTH: usize = 1000;

/// The owned parts of a [`PlanInput`].
pub(crate) struct PlanSource {
    pub reader: ViewReader,
    writer: Writer,
    now_ms: i64,
    site: Option<String>,
}

impl PlanSource {
    pub fn new(node: &Node, reader: ViewReader) -> Self {
        let chain = reader.chain();
        Self {
            writer: Writer::from_chain(chain, node.public_key(), chain.checkpoint_count()),
            now_ms: (node.read_wall_clock_ms()).saturating_add(node.read_hub_offset_ms()),
            site: node.settings().site.clone(),
            reader,
        }
    }

    pub fn build_input(&self) -> PlanInput<'_> {
        PlanInput {
            rows: &self.reader,
            membership: self.reader.chain().membership(),
            writer: &self.writer,
            writer_role_start: self.reader.find_writer_role_start(&self.writer.key),
            now_ms: self.now_ms,
            site: self.site.as_deref(),
        }
    }

    /// A request precedes the operations that acknowledge a restriction, so no node has those without it.
    fn plan_complete_writes(
        &self,
        refused_operation: &[u8],
    ) -> Result<Vec<Vec<u8>>, kumo_view::ViewError> {
        let (application, input) = (self.reader.application(), self.build_input());
        let (rows, membership, writer) = (input.rows, input.membership, input.writer);
        let mut operations =
            application.plan_requests(rows, membership, writer, input.site, refused_operation)?;
        operations.extend(application.plan_automatic_writes(
            rows,
            membership,
            writer,
            input.writer_role_start,
            input.now_ms,
        )?);
        Ok(operations)
    }
}

fn compute_incremental_interval(duration: Duration) -> Duration {
    (INCREMENTAL_INTERVAL_STEPS.iter())
        .map(|&(factor, limit)| (duration * factor).min(limit))
        .fold(MIN_INCREMENTAL_INTERVAL, Duration::max)
}

/// Returns once the waiting writes change. Otherwise it waits for `min_interval`, and then for up to [`MIN_INTERVAL`] until
/// the view changes.
async fn wait_for_change<T>(
    min_interval: Duration,
    views: &mut watch::Receiver<T>,
    writes: &mut watch::Receiver<WaitingWrites>,
) {
    let wait_for_view = async {
        tokio::time::sleep(min_interval).await;
        let _ = tokio::time::timeout(MIN_INTERVAL, views.changed()).await;
    };
    tokio::select! {
        () = wait_for_view => {}
        Ok(()) = writes.changed() => writes.mark_changed(),
    }
}

/// Runs until `get_node` returns `None`, or the node has stopped.
pub(crate) async fn save_automatic_writes(
    get_node: impl Fn() -> Option<Node>,
    mut record: RestrictionRecord,
) {
    let Some((mut views, mut waiting_writes)) = get_node().map(|node| {
        let writes = node.shortage_registry().waiting_writes.subscribe();
        (node.shared().changes.subscribe(), writes)
    }) else {
        return;
    };
    // Of the complete plans.
    let (mut interval, mut last_run) = (MIN_INTERVAL, None::<(_, Instant)>);
    let mut next_run_time = Instant::now();
    // Of the incremental plans, which only a view with restrictions has.
    let (mut incremental_interval, mut incremental_state) = (None, None);
    let mut cache = PlanCache::new();
    let mut last_save_time = Instant::now();
    let mut reversal_task = None;
    // The checkpoint count from which the view has every restriction that a hub had confirmed.
    let (mut catch_up_count, mut was_suspended) = (None, false);
    let mut is_loss_accepted = false;
    loop {
        match incremental_interval {
            Some(interval) => wait_for_change(interval, &mut views, &mut waiting_writes).await,
            None => tokio::time::sleep(interval).await,
        }
        let Some(node) = get_node() else { return };
        // A suspension ends after the view with the missing writes is published, so the plan uses a later view.
        let is_suspended =
            (node.read_view(ViewKind::Latest)).map_or(true, |reader| reader.may_lack_own_writes());
        let reader = match node.read_view(ViewKind::Latest) {
            Ok(reader) => reader,
            Err(NodeError::Stopped) => return,
            Err(_) => {
                (interval, incremental_interval) = (MIN_INTERVAL, None);
                continue;
            }
        };
        let (chain, state) = (reader.chain(), (reader.length(), reader.confirmed_length()));
        let checkpoint_count = chain.checkpoint_count();
        let is_only_confirmer = chain.confirmers().keys[..] == [node.public_key()];
        let source = PlanSource::new(&node, reader);
        was_suspended |= is_suspended;
        if node.take_loss_acceptance() {
            (is_loss_accepted, last_run) = (true, None);
        }
        if source.writer.is_revoked || is_suspended {
            (interval, incremental_interval) = (MIN_INTERVAL, None);
            continue;
        }
        let is_due = incremental_interval.is_none() || Instant::now() >= next_run_time;
        // A reversal may wait for a hub, which must not delay the other writes.
        if is_due && reversal_task.as_ref().is_none_or(JoinHandle::is_finished) {
            let node = node.clone();
            reversal_task = Some(tokio::spawn(async move {
                if let Err(error) = crate::repeated_writes::reverse_repeated_writes(&node).await {
                    tracing::debug!("cannot reverse the retries that were applied twice: {error}");
                }
                if let Err(error) = crate::lost_decisions::repeat_lost_decisions(&node).await {
                    tracing::debug!(
                        "cannot repeat the decisions that have lost their targets: {error}"
                    );
                }
            }));
        }
        let refused_operation = match is_due {
            true => source.reader.take_refused_operation(),
            false => Vec::new(),
        };
        let is_complete = is_due
            && (!refused_operation.is_empty()
                || last_run.is_none_or(|(last_state, time)| {
                    last_state != state || time.elapsed() >= MAX_IDLE_INTERVAL
                }));
        let is_changed = incremental_state != Some(state)
            || waiting_writes.has_changed().unwrap_or(false)
            || last_save_time.elapsed() < FOLLOW_UP_DURATION;
        if !(is_complete || is_changed && incremental_interval.is_some()) {
            continue;
        }
        let shortages = match is_complete {
            true => Vec::new(),
            false => Vec::from_iter(
                waiting_writes
                    .borrow_and_update()
                    .values()
                    .flatten()
                    .cloned(),
            ),
        };
        let (start, mut moved_cache) = (Instant::now(), std::mem::take(&mut cache));
        let plan = move || {
            let application = source.reader.application();
            let operations = match is_complete {
                true => source.plan_complete_writes(&refused_operation),
                false => application.plan_incremental_writes(
                    &source.build_input(),
                    &shortages,
                    &mut moved_cache,
                ),
            };
            let add_restrictions =
                |operations| Ok((operations, application.list_restrictions(&source.reader)?));
            (operations.and_then(add_restrictions), moved_cache)
        };
        let Ok((plan, returned_cache)) = tokio::task::spawn_blocking(plan).await else {
            return;
        };
        let duration = start.elapsed();
        cache = returned_cache;
        let has_restrictions =
            (plan.as_ref()).is_ok_and(|(_, restrictions)| !restrictions.is_empty());
        if is_complete {
            let factor = match has_restrictions {
                true => INTERVAL_FACTOR,
                false => UNRESTRICTED_INTERVAL_FACTOR,
            };
            interval = (duration * factor).clamp(MIN_INTERVAL, MAX_IDLE_INTERVAL);
            (last_run, next_run_time) = (Some((state, start)), Instant::now() + interval);
            // An incremental plan follows, although the view may stay unchanged.
            incremental_state = None;
            views.mark_changed();
        } else {
            incremental_state = Some(state);
        }
        (node.shortage_registry().is_enabled).store(has_restrictions, Ordering::Relaxed);
        incremental_interval = has_restrictions.then(|| match is_complete {
            true => MIN_INCREMENTAL_INTERVAL,
            false => compute_incremental_interval(duration),
        });
        let result = match plan {
            // The operations may acknowledge a restriction.
            Ok((operations, mut restrictions)) => {
                let mut missing = record.list_missing(&restrictions);
                let mut loss_problem = None;
                // A merge may have rejected a restriction, which only a view that has caught up can tell from a loss.
                if missing.is_empty() {
                    catch_up_count = None;
                } else if is_only_confirmer {
                    missing.retain(|Restriction { name, .. }| {
                        !(was_suspended || is_loss_accepted)
                            && Restriction::find_version(&restrictions, name).is_none()
                    });
                    loss_problem = missing.first().map(describe_lost_restriction);
                } else if catch_up_count.is_some_and(|count| count <= checkpoint_count) {
                    missing.clear();
                } else {
                    let status = node.get_status().await.ok();
                    catch_up_count = catch_up_count.or(status
                        .filter(|status| status.has_quorum)
                        .map(|status| status.known_checkpoint_count));
                    last_run = None;
                }
                // The sort is stable, so the missing version of a name remains.
                restrictions.splice(..0, missing);
                restrictions.sort_by(|first, second| first.name.cmp(&second.name));
                restrictions.dedup_by(|first, second| first.name == second.name);
                node.shared().view.set_restrictions(&restrictions);
                let problem = record.store_restrictions(restrictions).await;
                node.set_restriction_problem(problem.clone().or(loss_problem));
                if problem.is_some() {
                    (last_run, incremental_interval) = (None, None);
                    continue;
                }
                let result = save_accepted_operations(&node, &operations).await;
                // A saved plan may have been truncated, or be one step of several.
                if has_restrictions && result.as_ref().is_ok_and(|&saved_count| saved_count > 0) {
                    incremental_interval = Some(MIN_INCREMENTAL_INTERVAL);
                    last_save_time = Instant::now();
                }
                result.map(drop)
            }
            Err(error) => Err(error.into()),
        };
        if let Err(error) = result {
            tracing::debug!("cannot save the application's automatic writes: {error}");
            // The operator ends this refusal without a change of the view.
            if matches!(error, NodeError::UnmergedWrites) {
                last_run = None;
            }
        }
    }
}

/// The status problem of an only hub, which no other hub can bring up to date.
fn describe_lost_restriction(Restriction { name, .. }: &Restriction) -> String {
    format!(
        "this hub has lost the protection of {name:?}, and refuses to spend it; connect a device or import a backup that \
         has it, or run `kumo confirmer trust-disk --accept-data-loss`"
    )
}

/// Saves `operations` in order, except those that the precheck refuses. Returns the number of saved ones.
pub(crate) async fn save_accepted_operations(
    node: &Node,
    operations: &[Vec<u8>],
) -> Result<u64, NodeError> {
    let mut parts = Vec::from_iter(operations.chunks(MAX_REQUEST_LENGTH).rev());
    let mut saved_count = 0;
    while let Some(part) = parts.pop() {
        if part.is_empty() {
            continue;
        }
        match (node.save_operations(part.to_vec(), WriteOptions::default())).await {
            Err(error @ NodeError::Request(RequestError::Rejected { index, .. })) => {
                tracing::debug!("dropping an automatic operation: {error}");
                // This refusal must not cause another plan.
                node.read_view(ViewKind::Latest)?.take_refused_operation();
                parts.extend([&part[index + 1..], &part[..index]]);
            }
            result => saved_count += result?.entry_count,
        }
    }
    Ok(saved_count)
}
