//! A node in this process, with a view whose every row can be predicted.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Result, ensure};
use kumo_http::serve_api;
use kumo_ledger::query::{PageRequest, list_stock};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::EntryId;
use kumo_node::{DataDirectory, Identity, Node, NodeOptions, Settings, WriteOptions};
use kumo_view::ViewKind;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::client::Client;
use crate::commands::serve::build_runtime;
use crate::output::create_progress_bar;

/// The rows are spread evenly over this many sites.
pub const SITE_COUNT: u64 = 100;
/// The site of the benchmark's own writes. It sorts after the others.
const WRITE_SITE: &str = "writes";
const WRITE_ITEM_COUNT: u64 = 5_000;
const LOAD_BATCH_LENGTH: usize = 10_000;
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Fixture {
    pub node: Node,
    pub client: Client,
    pub directory: DataDirectory,
    /// Stock row `index` has the quantity `index + 1`, and is the entry at that position.
    pub row_count: u64,
    pub first_entry: EntryId,
    written_count: Cell<u64>,
    random: RefCell<ChaCha8Rng>,
    _root: TempDir,
}

pub fn format_site(index: u64) -> String {
    format!("site-{:03}", index % SITE_COUNT)
}

pub fn format_item(index: u64) -> String {
    format!("item-{:07}", index / SITE_COUNT)
}

fn format_receive(site: &str, item: &str, quantity: u64) -> String {
    format!(r#"{{"type":"stock.receive","site":"{site}","item":"{item}","quantity":{quantity}}}"#)
}

impl Fixture {
    /// Starts the node with the threads of a device, and loads `row_count` rows, rounded down to
    /// whole tasks at every site.
    pub async fn create(row_count: u64) -> Result<Self> {
        let row_count = row_count - row_count % (10 * SITE_COUNT);
        let root = tempfile::tempdir()?;
        let directory =
            DataDirectory::new(root.path().join("node")).with_runtime_directory(root.path());
        let loopback = Some("127.0.0.1:0".parse()?);
        let settings = Settings {
            listen: loopback,
            api: loopback,
            discovery: Some(false),
            ..Settings::default()
        };
        directory.initialize(&Identity::generate_founder("bench", &Ledger)?, &settings)?;

        let runtime = build_runtime(Some(1), false)?;
        let (node, address, server) = {
            let _context = runtime.enter();
            let node = Node::start(&directory, Ledger, NodeOptions::default())?;
            let (address, server) = serve_api(&node, &directory)?;
            (node, address, server)
        };
        std::thread::spawn(move || runtime.block_on(server));
        node.wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
            .await?;
        Ok(Self {
            client: Client::new(&address.to_string(), directory.read_api_token()?)?,
            first_entry: load_rows(&node, row_count).await?,
            node,
            directory,
            row_count,
            written_count: Cell::new(0),
            random: RefCell::new(ChaCha8Rng::seed_from_u64(row_count)),
            _root: root,
        })
    }

    /// Returns a uniformly random number below `end`, which defeats caches.
    pub fn draw_index(&self, end: u64) -> u64 {
        self.random.borrow_mut().random_range(0..end)
    }

    /// Returns `count` lines of operations, which the caller must write exactly once.
    pub fn generate_writes(&self, count: u64) -> String {
        self.written_count.set(self.written_count.get() + count);
        let format_line = |_| {
            format_receive(
                WRITE_SITE,
                &self.draw_index(WRITE_ITEM_COUNT).to_string(),
                1,
            ) + "\n"
        };
        (0..count).map(format_line).collect()
    }

    /// Checks that every generated write is applied exactly once.
    pub async fn verify_and_stop(self) -> Result<()> {
        let request = PageRequest {
            after: None,
            limit: WRITE_ITEM_COUNT as usize,
        };
        let page = list_stock(
            &self.node.read_view(ViewKind::Latest)?,
            Some(WRITE_SITE),
            None,
            request,
        )?;
        let (total, expected) = (
            page.items.iter().map(|row| row.quantity).sum::<u64>(),
            self.written_count.get(),
        );
        ensure!(
            total == expected,
            "the writes add up to {total}; expected {expected}"
        );
        Ok(self.node.shutdown().await?)
    }
}

/// Returns the id of the first stock row's entry.
async fn load_rows(node: &Node, row_count: u64) -> Result<EntryId> {
    let stock = (0..row_count)
        .map(|index| format_receive(&format_site(index), &format_item(index), index + 1));
    let tasks = (0..row_count / 10).map(|index| {
        format!(r#"{{"type":"task.create","task":"task-{index:07}","site":"{}","title":"Unload truck {index}"}}"#, format_site(index))
    });
    let mut lines =
        create_progress_bar("rows", Some(row_count + row_count / 10)).wrap_iter(stock.chain(tasks));
    let mut batches = Vec::new();
    loop {
        let operations = lines
            .by_ref()
            .take(LOAD_BATCH_LENGTH)
            .map(|line| parse_operation(line.as_bytes()));
        let operations = operations.collect::<Result<Vec<_>, _>>()?;
        if operations.is_empty() {
            break;
        }
        batches.push(
            node.write_operations(operations, WriteOptions::default())
                .await?,
        );
    }
    let receipt = node
        .wait_for_confirmation(batches[batches.len() - 1].last(), TIMEOUT)
        .await?;
    ensure!(
        receipt.is_confirmed,
        "the rows are not confirmed after {TIMEOUT:?}"
    );
    Ok(batches[0].first)
}
