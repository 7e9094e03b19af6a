//! `kumo export`: copies the confirmed view into a SQLite database.
//!
//! A later entry can change an earlier line of a stock card, so each update replaces the cards that its entries name.

mod changes;
mod row;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kumo_http::limits::MAX_PAGE_LIMIT;
use reqwest::Method;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params_from_iter};
use serde::Deserialize;
use serde_json::{Value, json};

use self::changes::{CardKey, Changes, Entry, Object};
use self::row::Row;
use crate::client::{Client, InterruptedResponse, ResponseError};
use crate::output::print_result;

/// The ASCII of "kumo".
const APPLICATION_ID: i32 = 0x6b75_6d6f;
const SCHEMA_VERSION: i32 = 1;
const SCHEMA: &str = "
    CREATE TABLE movements (site TEXT, item TEXT, lot TEXT, position INTEGER, id TEXT, time TEXT, type TEXT, change INTEGER,
        lot_balance INTEGER, balance INTEGER, counted INTEGER, other_site TEXT, shipment TEXT, reason TEXT, writer TEXT,
        operator TEXT, note TEXT, reverses TEXT, amends TEXT, corrected_by TEXT);
    CREATE INDEX movements_by_card ON movements (site, item);
    CREATE TABLE stock (site TEXT, item TEXT, lot TEXT, quantity INTEGER, reserved INTEGER, expires_on TEXT,
        needs_recount INTEGER NOT NULL ON CONFLICT REPLACE DEFAULT 0, held INTEGER NOT NULL ON CONFLICT REPLACE DEFAULT 0);
    CREATE INDEX stock_by_card ON stock (site, item);
    CREATE TABLE items (item TEXT PRIMARY KEY, name TEXT, unit TEXT, barcode TEXT, protected INTEGER);
    CREATE TABLE export_state (database_id TEXT, confirmed_length INTEGER, last_entry_id TEXT);";
/// The columns of [`SCHEMA`] by table. A user may add others to the file.
static OWN_COLUMNS: LazyLock<BTreeMap<&str, Vec<String>>> = LazyLock::new(|| {
    let list_columns = |table| -> rusqlite::Result<(_, Vec<_>)> {
        let database = Connection::open_in_memory()?;
        database.execute_batch(SCHEMA)?;
        let selection = database.prepare(&format!("SELECT * FROM {table}"))?;
        let columns = selection.column_names().map(str::to_owned);
        Ok((table, columns.collect()))
    };
    (["movements", "stock", "items"]
        .map(list_columns)
        .into_iter())
    .collect::<Result<_, _>>()
    .expect("SCHEMA has these tables")
});
const CONCURRENT_REQUEST_COUNT: usize = 4;
/// The request for the next page proceeds after this many insertions.
const INSERTION_STEP_ROW_COUNT: usize = 250;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Subcommand)]
pub enum ExportCommand {
    /// Create or update a SQLite database with the tables movements, stock and items.
    Sqlite {
        /// The database file.
        file: PathBuf,
        /// Keep it up to date until the command is stopped.
        #[arg(long)]
        follow: bool,
    },
}

pub async fn export_view(
    client: &Client,
    ExportCommand::Sqlite { file, follow }: ExportCommand,
    is_json: bool,
) -> Result<()> {
    let mut database =
        open_database(&file).with_context(|| format!("cannot export to {}", file.display()))?;
    let opened_file_id = file_id::get_file_id(&file)?;
    let (mut printed_length, mut has_reached_node) = (None, false);
    loop {
        // SQLite would go on writing to the deleted file.
        ensure!(
            file_id::get_file_id(&file).is_ok_and(|id| id == opened_file_id),
            "{} was deleted or replaced during the export; run the command again",
            file.display()
        );
        let started_at = Instant::now();
        match update_database(client, &mut database).await {
            Ok(length) if printed_length.replace(length) == Some(length) => {}
            Ok(length) => print_result(
                is_json,
                &json!({"confirmed_length": length}),
                &format!("Exported {length} confirmed entries."),
            )?,
            Err(error) => {
                let code = error
                    .downcast_ref::<ResponseError>()
                    .map(|error| &*error.code);
                let is_transient = error.is::<InterruptedResponse>()
                    || matches!(code, Some("catching_up" | "view_expired"));
                has_reached_node |= is_transient;
                // Before the first update, another error means a wrong file, address or token.
                if printed_length.is_none() && !(follow && has_reached_node) {
                    return Err(error);
                }
                eprintln!("warning: {error:#}; retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
        if !follow {
            return Ok(());
        }
        // A long update leaves the node some idle time.
        tokio::time::sleep(
            started_at
                .elapsed()
                .clamp(MIN_POLL_INTERVAL, RETRY_INTERVAL),
        )
        .await;
    }
}

fn open_database(path: &Path) -> Result<Connection> {
    let database = Connection::open(path)?;
    if database.query_row("SELECT count(*) = 0 FROM sqlite_schema", [], |row| {
        row.get(0)
    })? {
        database.execute_batch(&format!(
            "PRAGMA journal_mode = WAL; BEGIN; PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {SCHEMA_VERSION}; {SCHEMA} COMMIT;"
        ))?;
    }
    let read_pragma = |name| database.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
    ensure!(
        read_pragma("application_id")? == APPLICATION_ID
            && read_pragma("user_version")? == SCHEMA_VERSION,
        "it is no export of schema version {SCHEMA_VERSION}; give a new file"
    );
    Ok(database)
}

/// Brings `database` to the node's confirmed view in one transaction, and returns that view's length.
async fn update_database(client: &Client, database: &mut Connection) -> Result<i64> {
    let status: Value = client.get_json("/v1/status").await?;
    let request = client.build_request(Method::POST, "/v1/views?view=confirmed");
    let view = ConfirmedView {
        client,
        pinned: client.fetch_json(request).await?,
    };
    let result = copy_view(&view, &status, database).await;
    // The view also expires by itself.
    let _ = client
        .send_request(client.build_request(
            Method::DELETE,
            &format!("/v1/views/{}", view.pinned.view_id),
        ))
        .await;
    result.map(|()| view.pinned.confirmed_length)
}

async fn copy_view(
    view: &ConfirmedView<'_>,
    status: &Value,
    database: &mut Connection,
) -> Result<()> {
    let (database_id, length) = (status["database_id"].as_str(), view.pinned.confirmed_length);
    let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let state: Option<(String, i64, Option<String>)> = transaction
        .query_row("SELECT * FROM export_state", [], |row| row.try_into())
        .optional()?;
    let mut changes = Changes::everything();
    if let Some((stored_id, stored_length, last_entry_id)) = state {
        ensure!(
            database_id == Some(&stored_id),
            "the file is an export of the database {stored_id}; give a new file"
        );
        ensure!(
            stored_length <= length,
            "the file has {stored_length} confirmed entries, and the node only {length}; let it catch up"
        );
        if stored_length == length && last_entry_id == view.find_last_entry_id().await? {
            return Ok(());
        }
        changes = view.list_changes(stored_length, last_entry_id).await?;
    }
    for (table, path) in [("movements", "/v1/stock-card"), ("stock", "/v1/stock")] {
        if !changes.whole_tables.contains(table) {
            copy_cards(view, &transaction, table, path, &changes.cards).await?;
        }
    }
    let tables = changes.whole_tables.iter();
    futures_util::future::try_join_all(tables.map(|table| copy_list(view, &transaction, table)))
        .await?;
    transaction.execute("DELETE FROM export_state", [])?;
    transaction.execute(
        "INSERT INTO export_state VALUES (?, ?, ?)",
        (database_id, length, view.find_last_entry_id().await?),
    )?;
    Ok(transaction.commit()?)
}

/// Replaces the rows of each of `cards` in `table` by those in the list at `path`.
async fn copy_cards(
    view: &ConfirmedView<'_>,
    database: &Connection,
    table: &str,
    path: &str,
    cards: &BTreeSet<CardKey>,
) -> Result<()> {
    let mut responses = stream::iter(cards)
        .map(|key| view.read_card(path, key))
        .buffered(CONCURRENT_REQUEST_COUNT);
    while let Some((key, rows)) = responses.try_next().await? {
        database
            .prepare_cached(&format!("DELETE FROM {table} WHERE site = ? AND item = ?"))?
            .execute(params_from_iter(key))?;
        insert_rows(database, table, &rows)?;
    }
    Ok(())
}

/// Replaces the rows of `table` by the list of the same name.
async fn copy_list(view: &ConfirmedView<'_>, database: &Connection, table: &str) -> Result<()> {
    database.execute(&format!("DELETE FROM {table}"), [])?;
    view.visit_pages(
        &format!("/v1/{table}"),
        json!({}),
        async |rows: Vec<Row>| {
            for chunk in rows.chunks(INSERTION_STEP_ROW_COUNT) {
                tokio::task::yield_now().await;
                insert_rows(database, table, chunk)?;
            }
            Ok(())
        },
    )
    .await
}

/// Gives each of the export's own columns of `table` the field of the same name.
fn insert_rows(database: &Connection, table: &str, rows: &[Row]) -> Result<()> {
    // SQLite rolls back by itself on a full disk, while another table's copy may still run.
    ensure!(
        !database.is_autocommit(),
        "cannot write the file; is its disk full?"
    );
    // A cached statement would have a column that the user has dropped since.
    let selection = database.prepare(&format!("SELECT * FROM {table}"))?;
    let mut columns = OWN_COLUMNS[table].clone();
    columns.retain(|column| selection.column_index(column).is_ok());
    let mut insertion = database.prepare_cached(&format!(
        "INSERT INTO {table} ({}) VALUES ({})",
        columns.join(","),
        vec!["?"; columns.len()].join(",")
    ))?;
    for row in rows {
        let convert_field = |column: &String| match row.get_field(column) {
            Value::String(text) => ValueRef::Text(text.as_bytes()),
            Value::Bool(is_true) => ValueRef::Integer((*is_true).into()),
            value => value.as_i64().map_or(ValueRef::Null, ValueRef::Integer),
        };
        insertion.execute(params_from_iter(columns.iter().map(convert_field)))?;
    }
    Ok(())
}

#[derive(Deserialize)]
struct PinnedView {
    view_id: u64,
    confirmed_length: i64,
}

struct ConfirmedView<'a> {
    client: &'a Client,
    pinned: PinnedView,
}

impl ConfirmedView<'_> {
    /// Requests each page while `visit` has the previous one.
    async fn visit_pages<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        mut query: Value,
        mut visit: impl AsyncFnMut(Vec<T>) -> Result<()>,
    ) -> Result<()> {
        #[derive(Deserialize)]
        struct Page<T> {
            items: Vec<T>,
            next: Option<String>,
        }
        (query["view_id"], query["limit"]) = (self.pinned.view_id.into(), MAX_PAGE_LIMIT.into());
        let fetch_page = |cursor: Option<String>| {
            let request = self.client.build_request(Method::GET, path).query(&query);
            self.client
                .fetch_json::<Page<T>>(request.query(&[("after", cursor)]))
        };
        let mut next_page = Some(fetch_page(None).await);
        while let Some(page) = next_page.transpose()? {
            let result;
            (next_page, result) = tokio::join!(
                futures_util::future::OptionFuture::from(
                    page.next.map(|cursor| fetch_page(Some(cursor)))
                ),
                visit(page.items)
            );
            result?;
        }
        Ok(())
    }

    /// Visits the entries from position `start` on. Returns false if the node has pruned them.
    async fn visit_history(&self, start: i64, mut visit: impl FnMut(&Entry)) -> Result<bool> {
        let visit_page = async |entries: Vec<Entry>| {
            entries.iter().for_each(&mut visit);
            Ok(())
        };
        match self
            .visit_pages("/v1/history", json!({"from": start.max(0)}), visit_page)
            .await
        {
            Err(error)
                if error
                    .downcast_ref::<ResponseError>()
                    .is_some_and(|error| error.code == "pruned") =>
            {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    async fn find_last_entry_id(&self) -> Result<Option<String>> {
        let mut id = None;
        self.visit_history(self.pinned.confirmed_length - 1, |entry| {
            id = Some(entry.id.clone())
        })
        .await?;
        Ok(id)
    }

    /// Returns what the entries after the first `length` may have changed. That is everything if the node now follows a
    /// chain whose prefix does not end with `last_entry_id`.
    async fn list_changes(&self, length: i64, last_entry_id: Option<String>) -> Result<Changes> {
        let (mut changes, mut has_same_prefix) = (Changes::default(), true);
        let add_entry = |entry: &Entry| match entry.position == length - 1 {
            true => has_same_prefix = Some(&entry.id) == last_entry_id.as_ref(),
            false => {
                (entry.operation.iter()).for_each(|operation| changes.add_object(operation, &[]))
            }
        };
        if !self.visit_history(length - 1, add_entry).await? || !has_same_prefix {
            return Ok(Changes::everything());
        }
        // An entry can flag the rows of other early receipts that have its shipment's name.
        let add_receipts = async |receipts: Vec<Object>| {
            receipts
                .iter()
                .for_each(|receipt| changes.add_object(receipt, &[]));
            Ok(())
        };
        self.visit_pages("/v1/early-receipts", json!({}), add_receipts)
            .await?;
        Ok(changes)
    }

    async fn read_card<'k>(
        &self,
        path: &str,
        key @ [site, item]: &'k CardKey,
    ) -> Result<(&'k CardKey, Vec<Row>)> {
        let mut lines = Vec::<Row>::new();
        let add_page = async |page: Vec<Row>| {
            lines.extend(page);
            Ok(())
        };
        self.visit_pages(path, json!({"site": site, "item": item}), add_page)
            .await?;
        // The node also tries the clean spelling of a filter.
        lines.retain(|line| line.site.is_null() || (line.site == *site && line.item == *item));
        for line in &mut lines {
            (line.site, line.item) = (json!(site), json!(item));
        }
        Ok((key, lines))
    }
}
