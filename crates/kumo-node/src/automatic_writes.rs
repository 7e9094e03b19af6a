//! Saves the operations that the application [plans by itself](kumo_view::Application::plan_automatic_writes).

use std::time::{Duration, Instant};

use kumo_replica::RequestError;
use kumo_view::{Restriction, ViewKind, Writer};
use tokio::task::JoinHandle;

use crate::restrictions::RestrictionRecord;
use crate::{Node, NodeError, WriteOptions};

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// An unchanged view is examined again after this time, since a plan may depend on the date.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// The interval is this many times as long as the last planning took.
const INTERVAL_FACTOR: u32 = 200;

/// Runs until `get_node` returns `None`, or the node has stopped.
pub(crate) async fn save_automatic_writes(
    get_node: impl Fn() -> Option<Node>,
    mut record: RestrictionRecord,
) {
    let (mut interval, mut last_run) = (MIN_INTERVAL, None::<(_, Instant)>);
    let mut reversal_task = None;
    // The checkpoint count from which the view has every restriction that a hub had confirmed.
    let (mut catch_up_count, mut was_suspended) = (None, false);
    let mut is_loss_accepted = false;
    loop {
        tokio::time::sleep(interval).await;
        let Some(node) = get_node() else { return };
        // A suspension ends after the view with the missing writes is published, so the plan uses a later view.
        let is_suspended =
            (node.read_view(ViewKind::Latest)).map_or(true, |reader| reader.may_lack_own_writes());
        let reader = match node.read_view(ViewKind::Latest) {
            Ok(reader) => reader,
            Err(NodeError::Stopped) => return,
            Err(_) => continue,
        };
        let (chain, state) = (reader.chain(), (reader.length(), reader.confirmed_length()));
        let writer = Writer::from_chain(chain, node.public_key(), chain.checkpoint_count());
        let checkpoint_count = chain.checkpoint_count();
        let is_only_confirmer = chain.confirmers().keys[..] == [writer.key];
        was_suspended |= is_suspended;
        if node.take_loss_acceptance() {
            (is_loss_accepted, last_run) = (true, None);
        }
        if writer.is_revoked || is_suspended {
            continue;
        }
        // A reversal may wait for a hub, which must not delay the other writes.
        if reversal_task.as_ref().is_none_or(JoinHandle::is_finished) {
            let node = node.clone();
            reversal_task = Some(tokio::spawn(async move {
                if let Err(error) = crate::repeated_writes::reverse_repeated_writes(&node).await {
                    tracing::debug!("cannot reverse the retries that were applied twice: {error}");
                }
            }));
        }
        let refused_operation = reader.take_refused_operation();
        if refused_operation.is_empty()
            && last_run.is_some_and(|(last_state, time)| {
                last_state == state && time.elapsed() < MAX_IDLE_INTERVAL
            })
        {
            continue;
        }
        let offset_ms = node.read_hub_offset_ms();
        let (start, now_ms) = (
            Instant::now(),
            node.read_wall_clock_ms().saturating_add(offset_ms),
        );
        let site = node.settings().site.clone();
        let plan = move || {
            let (application, membership) = (reader.application(), reader.chain().membership());
            let role_start = reader.find_writer_role_start(&writer.key);
            let mut operations = application
                .plan_automatic_writes(&reader, membership, &writer, role_start, now_ms)?;
            operations.extend(application.plan_requests(
                &reader,
                membership,
                &writer,
                site.as_deref(),
                &refused_operation,
            )?);
            Ok::<_, kumo_view::ViewError>((operations, application.list_restrictions(&reader)?))
        };
        let Ok(plan) = tokio::task::spawn_blocking(plan).await else {
            return;
        };
        interval = (start.elapsed() * INTERVAL_FACTOR).clamp(MIN_INTERVAL, MAX_IDLE_INTERVAL);
        last_run = Some((state, start));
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
                    last_run = None;
                    continue;
                }
                save_accepted_operations(&node, &operations).await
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

/// Saves `operations` in order, except those that the precheck refuses.
pub(crate) async fn save_accepted_operations(
    node: &Node,
    operations: &[Vec<u8>],
) -> Result<(), NodeError> {
    let mut parts = vec![operations];
    while let Some(part) = parts.pop() {
        if part.is_empty() {
            continue;
        }
        match (node.write_operations(part.to_vec(), WriteOptions::default())).await {
            Err(error @ NodeError::Request(RequestError::Rejected { index, .. })) => {
                tracing::debug!("dropping an automatic operation: {error}");
                // This refusal must not cause another plan.
                node.read_view(ViewKind::Latest)?.take_refused_operation();
                parts.extend([&part[index + 1..], &part[..index]]);
            }
            result => drop(result?),
        }
    }
    Ok(())
}
