//! Conflicts, with the goods and tasks that they concern.

use std::borrow::Cow;
use std::ops::ControlFlow;

use kumo_log::EntryId;
use kumo_view::{Conflict, Rows, ViewError};

use super::items::{ConflictItem, ConflictTaskItem, GoodsItem};
use super::matches_filter;
use super::page::{Page, PageBuilder, PageRequest, QueryError, count_json_bytes};
use super::waybills::find_legacy_source;
use crate::goods::GoodsMovement;
use crate::json::normalize_name;
use crate::observed::Observed;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::{StockKey, Table, Task};
use crate::rules::{decode_observed_reservation, is_observed_task};
use crate::{Ledger, format_operation};

/// Lists unresolved conflicts by id. `site` matches an operation's `site`, or its sites `from` and
/// `to`, also inside a batch.
pub fn list_conflicts(
    rows: &dyn Rows,
    writer: Option<&str>,
    site: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<ConflictItem>, QueryError> {
    let filter = ConflictFilter::new(writer, site);
    let (mut page, mut result) = (PageBuilder::new(request), Ok(()));
    Conflict::scan(rows, parse_id_cursor(request)?, |conflict| {
        if !filter.matches(&conflict) {
            return ControlFlow::Continue(());
        }
        match describe_conflict(rows, &conflict) {
            Ok(item) => {
                let byte_count = count_json_bytes(&item);
                page.push(item, byte_count, || conflict.id.to_string())
            }
            Err(error) => {
                result = Err(error);
                ControlFlow::Break(())
            }
        }
    })?;
    Ok(result.map(|()| page.page)?)
}

/// Returns the id in the cursor of `request`.
pub fn parse_id_cursor(request: PageRequest<'_>) -> Result<Option<EntryId>, QueryError> {
    let parse = |cursor: &str| {
        cursor
            .parse()
            .map_err(|_| QueryError::InvalidCursor(cursor.into()))
    };
    request.after.map(parse).transpose()
}

pub(super) struct ConflictFilter<'a> {
    writer: Option<Cow<'a, str>>,
    site: Option<Cow<'a, str>>,
}

impl<'a> ConflictFilter<'a> {
    pub fn new(writer: Option<&'a str>, site: Option<&'a str>) -> Self {
        Self {
            writer: writer.map(normalize_name),
            site: site.map(normalize_name),
        }
    }

    pub fn matches(&self, conflict: &Conflict<'_>) -> bool {
        let mut has_site = self.site.is_none();
        if let Some(site) = &self.site {
            let _ =
                visit_operations::<false, Malformed>(conflict.operation, |operation, observed| {
                    let sites = match *operation {
                        Operation::CreateTask { site, .. } => [Some(site), None],
                        _ => Goods::new(operation, observed).map_or([None; 2], |goods| goods.sites),
                    };
                    has_site |= sites.contains(&Some(site.as_bytes()));
                    Ok(())
                });
        }
        has_site && matches_filter(&self.writer, Some(conflict.writer.as_bytes()))
    }
}

/// The goods that an operation names.
struct Goods<'a> {
    /// Gives the item and the lot.
    stock: StockKey<'a>,
    /// Where the goods come from, and where they go.
    sites: [Option<&'a [u8]>; 2],
    quantity: u64,
}

impl<'a> Goods<'a> {
    fn new(operation: &Operation<'a>, observed: &Observed<'a>) -> Option<Self> {
        let (stock, sites, quantity) = match *operation {
            Operation::Count(ref count) => {
                (count.stock, [None, Some(count.stock.site)], count.counted)
            }
            Operation::Reserve {
                stock, quantity, ..
            } => (stock, [Some(stock.site), None], quantity),
            _ => {
                let movement = GoodsMovement::from_operation(operation, observed)?;
                let [from, to] =
                    [movement.debited, movement.credited].map(|stock| Some(stock?.site));
                let sites = match operation {
                    Operation::OfferHandoff(_, transfer) => [from, Some(transfer.to)],
                    Operation::AcceptHandoff(_, acceptance) => {
                        let route = acceptance.route.or_else(|| observed.handoff?.get_route());
                        [route.map(|route| route.source.site), to]
                    }
                    Operation::CancelHandoff(_) => [to, Some(observed.handoff?.destination.site)],
                    _ => [from, to],
                };
                (
                    movement.debited.or(movement.credited)?,
                    sites,
                    movement.quantity,
                )
            }
        };
        Some(Self {
            stock,
            sites,
            quantity,
        })
    }

    fn build_item(&self, operation: &Operation<'_>) -> GoodsItem {
        let [from, to] = self.sites.map(|site| site.map(convert_text));
        GoodsItem {
            operation_type: operation.type_name().to_owned(),
            from,
            to,
            item: convert_text(self.stock.item),
            lot: convert_text(self.stock.lot),
            quantity: self.quantity,
        }
    }
}

/// Returns `conflict` with its goods and tasks.
pub fn describe_conflict(
    rows: &dyn Rows,
    conflict: &Conflict<'_>,
) -> Result<ConflictItem, ViewError> {
    let reason = conflict.outcome.decode(&Ledger).reason();
    let mut item = ConflictItem {
        id: conflict.id.to_string(),
        writer: conflict.writer.to_owned(),
        operation: format_operation(conflict.operation),
        reason: reason.map(|reason| reason.to_string()).unwrap_or_default(),
        goods: Vec::new(),
        tasks: Vec::new(),
    };
    let mut failure = None;
    // A malformed entry is described as far as it can be read.
    let _ = visit_operations::<true, Malformed>(conflict.operation, |operation, observed| {
        if let Err(error) = describe_operation(rows, operation, observed, &mut item) {
            failure = Some(error);
        }
        Ok(())
    });
    failure.map_or(Ok(item), Err)
}

fn describe_operation(
    rows: &dyn Rows,
    operation: &Operation<'_>,
    observed: &Observed<'_>,
    item: &mut ConflictItem,
) -> Result<(), ViewError> {
    let mut push_task = |name, title: Option<&[u8]>| {
        item.tasks.push(ConflictTaskItem {
            task: convert_text(name),
            title: title.map(convert_text),
        });
    };
    match *operation {
        Operation::CreateTask { task, title, .. } => push_task(task, Some(title)),
        Operation::ChangeTask(name, _) => {
            let row = rows.get(&Table::Task.encode_key(&[name]))?;
            let task = row
                .as_deref()
                .map(Task::decode)
                .transpose()?
                .filter(|task| is_observed_task(name, task, observed));
            push_task(name, task.map(|task| task.title));
        }
        Operation::ReleaseReservation(name) => {
            let row = rows.get(&Table::Reservation.encode_key(&[name]))?;
            if let Ok(reservation) = decode_observed_reservation(row.as_deref(), observed) {
                let goods = Goods {
                    stock: reservation.stock,
                    sites: [Some(reservation.stock.site), None],
                    quantity: reservation.quantity,
                };
                item.goods.push(goods.build_item(operation));
            }
        }
        Operation::AcceptHandoff(name, _) => {
            if let Some(mut goods) =
                Goods::new(operation, observed).map(|goods| goods.build_item(operation))
            {
                if goods.from.is_none() {
                    goods.from = find_legacy_source(rows, name, observed)?
                        .as_deref()
                        .map(convert_text);
                }
                item.goods.push(goods);
            }
        }
        _ => (item.goods)
            .extend(Goods::new(operation, observed).map(|goods| goods.build_item(operation))),
    }
    Ok(())
}

fn convert_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
