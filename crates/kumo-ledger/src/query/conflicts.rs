//! Conflicts, with the goods and tasks that they concern.

use std::ops::ControlFlow;

use kumo_ledger_frozen::query::page::count_json_bytes;
use kumo_view::{Conflict, Rows, ViewError};

use super::{
    ConflictItem, ConflictTaskItem, GoodsItem, NameFilter, Page, PageBuilder, PageRequest,
    QueryError, convert_text, frozen, has_earlier_rules,
};
use crate::operation::{Action, MovementKind, Operation, Target, decode_operations};
use crate::rows::{
    AcceptanceSources, DecisionRow, Reservation, StockKey, Table, Task, decode_record,
};
use crate::{Ledger, format_operation};

/// Lists unresolved conflicts by id. `site` matches any site that an operation names, also inside a batch, and
/// that of an open task.
pub fn list_conflicts(
    rows: &dyn Rows,
    writer: Option<&str>,
    site: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<ConflictItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_conflicts(rows, writer, site, request);
    }
    let filter = ConflictFilter::new(writer, site);
    select_conflicts(rows, request, |conflict| filter.matches(rows, conflict))
}

pub(super) fn select_conflicts(
    rows: &dyn Rows,
    request: PageRequest<'_>,
    is_selected: impl Fn(&Conflict<'_>) -> bool,
) -> Result<Page<ConflictItem>, QueryError> {
    let (mut page, mut result) = (PageBuilder::new(request), Ok(()));
    Conflict::scan(
        rows,
        frozen::parse_id_cursor(request)?,
        |conflict| match is_selected(&conflict).then(|| describe_conflict(rows, &conflict)) {
            None => ControlFlow::Continue(()),
            Some(Ok(item)) => {
                let byte_count = count_json_bytes(&item);
                page.push(item, byte_count, || conflict.id.to_string())
            }
            Some(Err(error)) => {
                result = Err(error);
                ControlFlow::Break(())
            }
        },
    )?;
    Ok(result.map(|()| page.page)?)
}

pub(super) struct ConflictFilter {
    writer: NameFilter,
    site: NameFilter,
}

impl ConflictFilter {
    pub fn new(writer: Option<&str>, site: Option<&str>) -> Self {
        Self {
            writer: NameFilter::new(writer),
            site: NameFilter::new(site),
        }
    }

    pub fn matches(&self, rows: &dyn Rows, conflict: &Conflict<'_>) -> bool {
        let operations = std::iter::once(conflict.operation)
            .flat_map(|bytes| decode_operations(bytes).unwrap_or_default());
        self.writer.matches_any([conflict.writer.as_bytes()])
            && (self.site.matches_any(
                (operations.clone())
                    .flat_map(|operation| {
                        get_sites(&operation)
                            .into_iter()
                            .chain([get_planned_destination(&operation)])
                    })
                    .flatten(),
            ) || { operations }.any(|operation| self.matches_task(rows, &operation)))
    }

    /// Whether `operation` changes an open task of the site. A failed read matches, so that the list reports it.
    fn matches_task(&self, rows: &dyn Rows, operation: &Operation<'_>) -> bool {
        let Action::ChangeTask(name, _) = operation.action else {
            return false;
        };
        (rows.get(&Table::Task.encode_key(&[name]))).map_or(true, |value| {
            value.is_some_and(|value| {
                Task::decode(&value).map_or(true, |task| self.site.matches_any([task.site]))
            })
        })
    }
}

/// The site that awaits the goods of a receipt, which may have been diverted.
fn get_planned_destination<'a>(operation: &Operation<'a>) -> Option<&'a [u8]> {
    match operation.action {
        Action::Move(ref movement) => match movement.kind {
            MovementKind::Receipt(shipment) => Some(shipment.to),
            _ => None,
        },
        _ => None,
    }
}

/// Returns where the goods of `operation` come from, and where they go.
fn get_sites<'a>(operation: &Operation<'a>) -> [Option<&'a [u8]>; 2] {
    match operation.action {
        Action::Move(ref movement) => match movement.kind {
            MovementKind::Stock => [movement.source, movement.destination],
            MovementKind::Receipt(shipment)
                if operation.type_tag == crate::tag::SHIPMENT_RECEIVE =>
            {
                [
                    Some(shipment.from),
                    movement.destination.or(Some(shipment.to)),
                ]
            }
            MovementKind::Dispatch(shipment) | MovementKind::Receipt(shipment) => {
                [Some(shipment.from), Some(shipment.to)]
            }
            MovementKind::AcknowledgeLoss(site, _) => [None, Some(site)],
        },
        Action::EndHandoff(end) => [None, end.destination.map(|stock| stock.site)],
        Action::Count(count) => [None, Some(count.stock.site)],
        Action::Reserve {
            stock: StockKey { site, .. },
            ..
        }
        | Action::CreateTask { site, .. } => [Some(site), None],
        _ => [None; 2],
    }
}

/// Returns the operations of `conflict` with the figures that its correction would post.
pub(crate) fn decode_amended_operations<'a>(
    rows: &dyn Rows,
    conflict: &Conflict<'a>,
) -> Result<Vec<Operation<'a>>, ViewError> {
    let mut operations = decode_operations(conflict.operation).unwrap_or_default();
    if !has_earlier_rules(rows)
        && let Some(value) = rows.get(&DecisionRow::encode_key(conflict.id))?
    {
        let mut target = Target::from_entry(conflict.operation);
        target.apply_amendments(&decode_record::<DecisionRow>(&value)?.amended_lines);
        let originals = (operations.iter_mut()).filter(|operation| operation.reports_goods());
        for (original, amended) in originals.zip(target.operations) {
            *original = amended;
        }
    }
    Ok(operations)
}

pub(super) fn describe_conflict(
    rows: &dyn Rows,
    conflict: &Conflict<'_>,
) -> Result<ConflictItem, ViewError> {
    if has_earlier_rules(rows) {
        return frozen::describe_conflict(rows, conflict);
    }
    let reason = conflict.outcome.decode(&Ledger).reason();
    let mut item = ConflictItem {
        id: conflict.id.to_string(),
        writer: conflict.writer.to_owned(),
        operation: format_operation(conflict.operation),
        reason: reason.map(|reason| reason.to_string()).unwrap_or_default(),
        goods: Vec::new(),
        tasks: Vec::new(),
    };
    let value = rows.get(&AcceptanceSources::encode_key(conflict.id))?;
    let sources: Option<AcceptanceSources> = value.as_deref().map(decode_record).transpose()?;
    let mut sources = sources.unwrap_or_default().sites.into_iter();
    for operation in decode_amended_operations(rows, conflict)? {
        let mut goods = list_goods(rows, &operation)?;
        if let (Some(_), [goods]) = (operation.get_sourceless_destination(), &mut goods[..]) {
            goods.from = sources.next().flatten();
        }
        item.goods.extend(goods);
        item.tasks.extend(find_task(rows, &operation)?);
    }
    Ok(item)
}

fn list_goods(rows: &dyn Rows, operation: &Operation<'_>) -> Result<Vec<GoodsItem>, ViewError> {
    let build_item = |item: &[u8], lot: &[u8], quantity| {
        let [from, to] = get_sites(operation).map(|site| site.map(convert_text));
        GoodsItem {
            operation_type: operation.type_name().to_owned(),
            from,
            to,
            item: convert_text(item),
            lot: convert_text(lot),
            quantity,
        }
    };
    Ok(match operation.action {
        Action::Move(ref movement) => Vec::from_iter(
            movement
                .lines
                .iter()
                .map(|line| build_item(line.item, line.lot, line.quantity)),
        ),
        Action::EndHandoff(end) => Vec::from_iter(
            end.destination
                .zip(end.quantity)
                .map(|(stock, quantity)| build_item(stock.item, stock.lot, quantity)),
        ),
        Action::Count(count) => vec![build_item(count.stock.item, count.stock.lot, count.counted)],
        Action::Reserve {
            stock, quantity, ..
        } => vec![build_item(stock.item, stock.lot, quantity)],
        Action::ReleaseReservation(name) => {
            let value = rows.get(&Table::Reservation.encode_key(&[name]))?;
            let row = value.as_deref().map(Reservation::decode).transpose()?;
            let row = row.filter(|row| {
                operation
                    .observed
                    .instance
                    .is_none_or(|instance| row.is_instance(instance))
            });
            Vec::from_iter(row.map(
                |Reservation {
                     stock, quantity, ..
                 }| GoodsItem {
                    from: Some(convert_text(stock.site)),
                    ..build_item(stock.item, stock.lot, quantity)
                },
            ))
        }
        _ => Vec::new(),
    })
}

fn find_task(
    rows: &dyn Rows,
    operation: &Operation<'_>,
) -> Result<Option<ConflictTaskItem>, ViewError> {
    let build_item = |name, title: Option<&[u8]>| ConflictTaskItem {
        task: convert_text(name),
        title: title.map(convert_text),
    };
    Ok(match operation.action {
        Action::CreateTask { task, title, .. } => Some(build_item(task, Some(title))),
        Action::ChangeTask(name, _) => {
            let value = rows.get(&Table::Task.encode_key(&[name]))?;
            let row = value.as_deref().map(Task::decode).transpose()?;
            let row = row.filter(|row| {
                operation
                    .observed
                    .instance
                    .is_none_or(|instance| row.is_instance(name, instance))
            });
            Some(build_item(name, row.map(|row| row.title)))
        }
        _ => None,
    })
}

/// Returns the keys of the rows that `operations` need, and of those that they supply.
pub(crate) fn list_resource_keys(operations: &[Operation<'_>]) -> [Vec<Vec<u8>>; 2] {
    let (mut consumed, mut supplied) = (Vec::new(), Vec::new());
    let encode_stock_key = |stock: StockKey<'_>| Table::Stock.encode_key(&stock.names());
    for operation in operations {
        match operation.action {
            Action::Move(ref movement) => {
                for line in movement.lines.iter() {
                    consumed.extend(
                        movement
                            .source
                            .map(|site| encode_stock_key(line.get_key(site))),
                    );
                    supplied.extend(
                        movement
                            .destination
                            .map(|site| encode_stock_key(line.get_key(site))),
                    );
                }
                consumed.extend(
                    movement
                        .reservation
                        .map(|name| Table::Reservation.encode_key(&[name])),
                );
                match movement.kind {
                    MovementKind::Dispatch(shipment) => {
                        supplied.push(Table::Transit.encode_key(&[shipment.name]))
                    }
                    MovementKind::Receipt(shipment) => {
                        consumed.push(Table::Transit.encode_key(&[shipment.name]))
                    }
                    _ => {}
                }
            }
            Action::EndHandoff(end) => consumed.push(Table::Transit.encode_key(&[end.name])),
            Action::Count(count) => consumed.push(encode_stock_key(count.stock)),
            Action::Reserve {
                reservation, stock, ..
            } => {
                consumed.push(encode_stock_key(stock));
                supplied.push(Table::Reservation.encode_key(&[reservation]));
            }
            Action::ReleaseReservation(name) => {
                consumed.push(Table::Reservation.encode_key(&[name]))
            }
            Action::CreateTask { task, .. } => supplied.push(Table::Task.encode_key(&[task])),
            Action::ChangeTask(name, _) => consumed.push(Table::Task.encode_key(&[name])),
            _ => {}
        }
    }
    [consumed, supplied]
}
