//! The commands that print a list of the API: `stock`, `tasks`, `history` and the like.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use kumo_documents::spreadsheet::CsvExport;
use serde::Serialize;
use serde_json::value::RawValue;

use super::cells::parse_cells;
use crate::client::pages::{ListRange, PageEnd, ViewSelection};
use crate::client::{Client, ResponseError};
use crate::output::{PrintedFailure, Table, create_progress_bar};

/// A list of the API, and the fields that a table or CSV file shows.
pub struct List {
    pub path: &'static str,
    columns: &'static [&'static str],
    table_columns: &'static [&'static str],
}

impl List {
    const fn new(path: &'static str, columns: &'static [&'static str]) -> Self {
        Self {
            path,
            columns,
            table_columns: columns,
        }
    }

    const fn with_table_columns(self, table_columns: &'static [&'static str]) -> Self {
        Self {
            table_columns,
            ..self
        }
    }
}

pub const STOCK: List = List::new(
    "/v1/stock",
    &[
        "site",
        "item",
        "lot",
        "quantity",
        "reserved",
        "needs_recount",
    ],
)
.with_table_columns(&[
    "site",
    "item",
    "lot",
    "quantity",
    "reserved",
    "needs_recount",
    "remarks",
]);
pub const SHIPMENTS: List = List::new("/v1/shipments", &["shipment", "from", "to", "lines"])
    .with_table_columns(&[
        "shipment",
        "waybill",
        "from",
        "to",
        "dispatched_on",
        "lines",
    ]);
pub const EQUAL_PARTS: List = List::new("/v1/equal-parts", &["shipment", "site", "id", "key"]);
pub const ORDERS: List = List::new(
    "/v1/orders",
    &["site", "order", "from", "state", "created_at", "lines"],
);
pub const DELIVERIES: List = List::new(
    "/v1/deliveries",
    &[
        "shipment",
        "waybill",
        "from",
        "to",
        "state",
        "lines",
        "dispatches",
        "receipts",
    ],
);
pub const LOSSES: List = List::new("/v1/losses", &["site", "item", "lot", "quantity"]);
pub const ITEMS: List = List::new(
    "/v1/items",
    &["item", "name", "unit", "barcode", "protected"],
);
pub const SITES: List = List::new(
    "/v1/sites",
    &["site", "name", "escrow_owner", "previous_escrow_owner"],
);
pub const LOTS: List = List::new("/v1/lots", &["item", "lot", "expires_on", "held"]);
pub const HOLDS: List = List::new("/v1/holds", &["hold", "item", "lot"]);
pub const SITE_RIGHTS: List = List::new("/v1/site-rights", &["member", "sites"]);
pub const PERIOD_REPORT: List = List::new(
    "/v1/reports/period",
    &[
        "site", "item", "opening", "imported", "received", "issued", "lost", "disposed",
        "adjusted", "closing",
    ],
);
pub const STOCK_CARD: List = List::new(
    "/v1/stock-card",
    &[
        "time",
        "type",
        "lot",
        "other_site",
        "change",
        "lot_balance",
        "balance",
        "status",
        "writer",
        "operator",
        "note",
        "id",
        "counted",
        "shipment",
        "reason",
    ],
);
pub const FLEET: List = List::new(
    "/v1/fleet",
    &[
        "name",
        "site",
        "version",
        "connected",
        "last_contact",
        "unconfirmed_count",
        "site_bytes_today",
    ],
);
pub const TASKS: List = List::new("/v1/tasks", &["task", "site", "owner", "title"]);
pub const HANDOFFS: List = List::new(
    "/v1/handoffs",
    &["handoff", "from", "to", "item", "lot", "quantity"],
);
pub const EARLY_RECEIPTS: List = List {
    path: "/v1/early-receipts",
    ..HANDOFFS
};
pub const RESERVATIONS: List = List::new(
    "/v1/reservations",
    &[
        "reservation",
        "holder",
        "site",
        "item",
        "lot",
        "quantity",
        "shortfall",
    ],
);
pub const CONFLICTS: List = List::new("/v1/conflicts", &["id", "writer", "reason", "operation"]);
pub const CONFLICT_GROUPS: List = List::new(
    "/v1/conflict-groups",
    &[
        "id",
        "conflict_count",
        "writers",
        "changes",
        "cause",
        "other_changes",
        "omitted_change_count",
        "needs_hub",
    ],
);
pub const KEY_VALUES: List = List::new("/v1/kv", &["key", "value"]);
pub const ACCOUNTS: List = List::new("/v1/accounts", &["name", "scope"]);
pub const MEMBERS: List = List::new("/v1/members", &["name", "roles", "public_key"]);
pub const HISTORY: List = List::new(
    "/v1/history",
    &[
        "position",
        "id",
        "writer",
        "kind",
        "outcome",
        "reason",
        "operation",
        "time",
        "writer_key",
    ],
)
.with_table_columns(&[
    "position",
    "id",
    "writer",
    "kind",
    "outcome",
    "reason",
    "time",
    "remarks",
    "operation",
]);

/// Options of every list command.
#[derive(Debug, clap::Args)]
pub struct ListOptions {
    /// The view to read.
    #[arg(long, value_parser = ["latest", "confirmed"], default_value = "latest")]
    view: String,
    /// Wait until at least this many entries are confirmed on the node.
    #[arg(long)]
    min_confirmed_length: Option<u64>,
    /// How long to wait for --min-confirmed-length.
    #[arg(long)]
    timeout_ms: Option<u64>,
    /// Print at most this many items [default: all].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Continue after this cursor, the `next` of an earlier output.
    #[arg(long)]
    after: Option<String>,
    /// Print CSV for a spreadsheet.
    #[arg(long)]
    csv: bool,
}

/// A list command: the filter `F`, which is sent as query parameters, and the shared options.
#[derive(Debug, clap::Args)]
pub struct ListArguments<F: clap::Args> {
    #[command(flatten)]
    filter: F,
    #[command(flatten)]
    options: ListOptions,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct NoFilter {}

#[derive(Debug, clap::Args, Serialize)]
pub struct FleetFilter {
    /// Only members of this site.
    #[arg(long)]
    site: Option<String>,
    /// Only members that are in contact, or only the others.
    #[arg(long)]
    connected: Option<bool>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct StockFilter {
    /// Only this site.
    #[arg(long)]
    site: Option<String>,
    /// Only this item.
    #[arg(long)]
    item: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct StockRowFilter {
    #[command(flatten)]
    #[serde(flatten)]
    names: StockFilter,
    /// Only rows that must be counted again.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    needs_recount: bool,
    /// Only rows whose lot expires on this day or earlier.
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "needs_recount")]
    expires_by: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct SiteFilter {
    /// Only this site.
    #[arg(long)]
    site: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct DeliveryFilter {
    /// The source or the destination.
    #[arg(long)]
    site: String,
    /// Only the shipment with this code or name.
    #[arg(long)]
    shipment: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct ItemFilter {
    /// Only this item.
    #[arg(long)]
    item: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct CatalogueFilter {
    /// Only items whose code, name or barcode contain all these words.
    #[arg(long)]
    search: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct LotFilter {
    /// Only this item.
    #[arg(long)]
    item: Option<String>,
    /// Only lots that expire on this day or earlier.
    #[arg(long, value_name = "YYYY-MM-DD")]
    expires_by: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct PeriodFilter {
    /// Only this site.
    #[arg(long)]
    site: Option<String>,
    /// The first day of the period, or a time such as 2027-01-01T00:00:00+03:00 [default: before every entry].
    #[arg(long, value_parser = |text: &str| super::reports::parse_period_bound(text, 0))]
    from: Option<String>,
    /// Its last day, or its exclusive end as a time [default: after every entry].
    #[arg(long, value_parser = |text: &str| super::reports::parse_period_bound(text, 1))]
    to: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct CardFilter {
    /// The site.
    #[arg(long)]
    site: String,
    /// The item, with all its lots.
    #[arg(long)]
    item: String,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct TaskFilter {
    /// Only tasks at this site.
    #[arg(long)]
    site: Option<String>,
    /// Only tasks that this member owns.
    #[arg(long)]
    owner: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct ConflictFilter {
    /// Only operations that this member wrote.
    #[arg(long)]
    writer: Option<String>,
    /// Only operations that name this site.
    #[arg(long)]
    site: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct KeyFilter {
    /// Only keys that start with this text.
    #[arg(long)]
    prefix: Option<String>,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct HistoryFilter {
    /// First position, from 0.
    #[arg(long)]
    from: Option<u64>,
    /// Only the entries of the present or removed member with this name or public key.
    #[arg(long)]
    writer: Option<String>,
}

enum Format {
    Json,
    Table(Table),
    Csv(CsvExport),
}

impl Format {
    /// Writes `items`, which follow `previous_count` earlier items.
    fn write_items(
        &mut self,
        output: &mut impl Write,
        items: &[Box<RawValue>],
        previous_count: u64,
    ) -> Result<()> {
        let parse_items = || {
            items
                .iter()
                .map(|item| parse_cells(item))
                .collect::<serde_json::Result<Vec<_>>>()
        };
        match self {
            Format::Table(table) => table.write_rows(output, &parse_items()?)?,
            Format::Csv(export) => export.write_rows(output, &parse_items()?)?,
            Format::Json => {
                for (index, item) in (previous_count..).zip(items) {
                    let prefix = if index == 0 { r#"{"items":["# } else { "," };
                    write!(output, "{prefix}{}", item.get())?;
                }
            }
        }
        Ok(())
    }

    fn write_end(&self, output: &mut impl Write, end: &PageEnd, item_count: u64) -> Result<()> {
        match self {
            Format::Json => {
                let prefix = if item_count == 0 { r#"{"items":["# } else { "" };
                writeln!(output, "{prefix}],{}", &serde_json::to_string(end)?[1..])?;
            }
            Format::Table(_) => {
                let PageEnd {
                    confirmed_length,
                    length,
                    ..
                } = end;
                writeln!(
                    output,
                    "\nRows: {item_count}. Confirmed entries: {confirmed_length} of {length}."
                )?;
                if let Some(cursor) = &end.next {
                    writeln!(output, "More rows follow: repeat with --after {cursor}")?;
                }
            }
            Format::Csv(_) => {}
        }
        Ok(output.flush()?)
    }
}

/// Prints `list` page by page, so that memory use does not depend on its length.
pub async fn print_list<F: clap::Args + Serialize>(
    client: &Client,
    list: &List,
    arguments: ListArguments<F>,
    is_json: bool,
) -> Result<()> {
    let ListArguments { filter, options } = arguments;
    anyhow::ensure!(
        !(is_json && options.csv),
        "--json and --csv exclude each other"
    );
    let mut format = match (is_json, options.csv) {
        (true, _) => Format::Json,
        (_, true) => Format::Csv(CsvExport::new(list.columns)),
        _ => Format::Table(Table::new(list.table_columns)),
    };
    let progress = (!io::stdout().is_terminal()).then(|| create_progress_bar("rows", None));
    let mut output = BufWriter::new(io::stdout());
    let range = ListRange {
        view: ViewSelection {
            view: Some(options.view),
            min_confirmed_length: options.min_confirmed_length,
            timeout_ms: options.timeout_ms,
        },
        after: options.after,
        limit: options.limit,
    };
    let mut item_count = 0;
    let write_page = |items: Vec<Box<RawValue>>| {
        format.write_items(&mut output, &items, item_count)?;
        item_count += items.len() as u64;
        progress.iter().for_each(|bar| bar.set_position(item_count));
        Ok(())
    };
    match client
        .visit_pages(list.path, &filter, range, write_page)
        .await
    {
        Ok(end) => {
            if item_count == 0
                && [PERIOD_REPORT.path, STOCK_CARD.path].contains(&list.path)
                && let Some(site) = serde_json::to_value(&filter)?["site"].as_str()
            {
                super::reports::check_site(client, site).await?;
            }
            format.write_end(&mut output, &end, item_count)
        }
        // The document is open, so the error becomes its last member.
        Err(error) if is_json && item_count > 0 && !error.is::<io::Error>() => {
            let error = error
                .downcast()
                .unwrap_or_else(|error| ResponseError::new("failed", format!("{error:#}")));
            let _ = writeln!(output, r#"],"error":{}}}"#, serde_json::json!(error));
            Err(PrintedFailure(error).into())
        }
        Err(error) => Err(error),
    }
}
