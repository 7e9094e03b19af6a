//! The requests of the benchmark, on each interface.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kumo_http::NDJSON_MEDIA_TYPE;
use kumo_ledger::parse_operation;
use kumo_ledger::query::{PageRequest, list_stock, list_tasks};
use kumo_log::EntryId;
use kumo_node::WriteOptions;
use kumo_view::ViewKind;
use reqwest::{Method, header};
use serde::Serialize;
use serde_json::Value;

use super::fixture::{Fixture, SITE_COUNT, TIMEOUT, format_item, format_site};

const PAGE_LIMIT: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Interface {
    Library,
    Http,
    Cli,
}

impl Interface {
    pub const ALL: [Self; 3] = [Self::Library, Self::Http, Self::Cli];
}

/// The reads come first, so that they see a view of the stated size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// One item at one site.
    PointRead,
    /// The first 1,000 rows of one site.
    SiteStock,
    /// One item at each of 100 sites.
    ItemStock,
    /// The first 1,000 tasks of one site.
    SiteTasks,
    /// The receipt of an old entry.
    Receipt,
    /// 1,000 entries from a random position.
    History,
    /// The hashes of the view.
    Digest,
    /// One durable operation.
    Write,
    /// One operation, until it is confirmed.
    WriteConfirmed,
    /// One operation, until a subscriber has its event.
    Event,
    /// 10,000 durable operations in one request.
    WriteBatch,
}

/// What is checked of an answer: its number of items, and one figure of the last.
#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    item_count: u64,
    last_figure: Option<u64>,
}

pub struct Request {
    case: Case,
    site: Option<String>,
    item: Option<String>,
    /// The position of an entry.
    position: u64,
    lines: String,
    pub expected: Answer,
}

impl Case {
    pub fn supports(self, interface: Interface) -> bool {
        !(interface == Interface::Cli && matches!(self, Self::Event | Self::Digest))
    }

    pub fn build_request(self, fixture: &Fixture) -> Request {
        let end = if self == Self::History {
            fixture.row_count - PAGE_LIMIT + 1
        } else {
            fixture.row_count
        };
        let position = fixture.draw_index(end);
        let site_length = (fixture.row_count / SITE_COUNT).min(PAGE_LIMIT);
        let (item_count, last_figure) = match self {
            Self::PointRead => (1, Some(position + 1)),
            Self::SiteStock => (
                site_length,
                Some((site_length - 1) * SITE_COUNT + position % SITE_COUNT + 1),
            ),
            Self::ItemStock => (SITE_COUNT, Some((position / SITE_COUNT + 1) * SITE_COUNT)),
            Self::SiteTasks => ((fixture.row_count / SITE_COUNT / 10).min(PAGE_LIMIT), None),
            Self::Receipt => (1, Some(position)),
            Self::History => (PAGE_LIMIT, Some(position + PAGE_LIMIT - 1)),
            Self::Digest | Self::Write | Self::WriteConfirmed | Self::Event => (1, None),
            Self::WriteBatch => (10_000, None),
        };
        let is_write = matches!(
            self,
            Self::Write | Self::WriteConfirmed | Self::Event | Self::WriteBatch
        );
        Request {
            case: self,
            site: matches!(self, Self::PointRead | Self::SiteStock | Self::SiteTasks)
                .then(|| format_site(position)),
            item: matches!(self, Self::PointRead | Self::ItemStock).then(|| format_item(position)),
            position,
            lines: fixture.generate_writes(if is_write { item_count } else { 0 }),
            expected: Answer {
                item_count,
                last_figure,
            },
        }
    }
}

impl Request {
    /// Returns the time until the whole answer has arrived. Checking it is not timed.
    pub async fn execute(
        &self,
        fixture: &Fixture,
        interface: Interface,
    ) -> Result<(Duration, Answer)> {
        let (elapsed, body) = match interface {
            Interface::Library => {
                let start = Instant::now();
                let (item_count, last_figure) = self.call_library(fixture).await?;
                return Ok((
                    start.elapsed(),
                    Answer {
                        item_count: item_count as u64,
                        last_figure,
                    },
                ));
            }
            Interface::Http => self.call_http(fixture).await?,
            Interface::Cli => self.call_cli(fixture)?,
        };
        let body: Value = serde_json::from_slice(&body)?;
        let items = body["items"]
            .as_array()
            .map_or(std::slice::from_ref(&body), Vec::as_slice);
        let last = items.last().context("the answer has no items")?;
        ensure!(
            self.case != Case::WriteConfirmed || last["status"] == "confirmed",
            "the write is tentative"
        );
        let last_figure = self
            .expected
            .last_figure
            .and(last["quantity"].as_u64().or(last["position"].as_u64()));
        Ok((
            elapsed,
            Answer {
                item_count: items.len() as u64,
                last_figure,
            },
        ))
    }

    fn get_entry_id(&self, fixture: &Fixture) -> EntryId {
        EntryId {
            index: self.position,
            ..fixture.first_entry
        }
    }

    async fn call_library(&self, fixture: &Fixture) -> Result<(usize, Option<u64>)> {
        let read_view = || fixture.node.read_view(ViewKind::Latest);
        let (site, item) = (self.site.as_deref(), self.item.as_deref());
        let page = PageRequest {
            after: None,
            limit: PAGE_LIMIT as usize,
        };
        Ok(match self.case {
            Case::PointRead | Case::SiteStock | Case::ItemStock => {
                let rows = list_stock(&read_view()?, site, item, page)?.items;
                (rows.len(), rows.last().map(|row| row.quantity))
            }
            Case::SiteTasks => (
                list_tasks(&read_view()?, site, None, page)?.items.len(),
                None,
            ),
            Case::Receipt => (
                1,
                read_view()?
                    .get_receipt(self.get_entry_id(fixture))?
                    .map(|receipt| receipt.position),
            ),
            Case::History => {
                let items = read_view()?.read_history(self.position, page.limit)?;
                (items.len(), items.last().map(|item| item.position))
            }
            Case::Digest => {
                let reader = read_view()?;
                std::hint::black_box((reader.digest(), reader.compute_heads_hash()?));
                (1, None)
            }
            Case::Write | Case::WriteConfirmed | Case::Event | Case::WriteBatch => {
                (self.write_through_library(fixture).await?, None)
            }
        })
    }

    async fn write_through_library(&self, fixture: &Fixture) -> Result<usize> {
        let node = &fixture.node;
        let sequence = node.get_next_event_sequence();
        let operations = self
            .lines
            .lines()
            .map(|line| parse_operation(line.as_bytes()))
            .collect::<Result<_, _>>()?;
        let saved = node
            .write_operations(operations, WriteOptions::default())
            .await?;
        if self.case == Case::WriteConfirmed {
            ensure!(
                node.wait_for_confirmation(saved.first, TIMEOUT)
                    .await?
                    .is_confirmed,
                "the write is tentative"
            );
        }
        if self.case == Case::Event {
            let event = node
                .wait_until(TIMEOUT, || node.read_events(sequence, 1).events.pop())
                .await;
            event.context("the write has no event")?;
        }
        let receipts = node
            .read_view(ViewKind::Latest)?
            .get_receipts(saved.first.log, saved.first.index..saved.last().index + 1)?;
        Ok(receipts.len())
    }

    /// The route or command, and its options by their names in a query.
    fn describe_call(&self) -> (&'static str, Vec<(&'static str, String)>) {
        let filters = [("site", &self.site), ("item", &self.item)];
        let mut options: Vec<_> = filters
            .into_iter()
            .filter_map(|(name, value)| Some((name, value.clone()?)))
            .collect();
        let limit = ("limit", PAGE_LIMIT.to_string());
        let (name, more_options) = match self.case {
            Case::PointRead | Case::SiteStock | Case::ItemStock => ("stock", vec![limit]),
            Case::SiteTasks => ("tasks", vec![limit]),
            Case::History => ("history", vec![limit, ("from", self.position.to_string())]),
            Case::Receipt => ("receipt", vec![]),
            Case::Digest => ("digest", vec![]),
            Case::WriteConfirmed => ("write", vec![("wait", "confirmed".to_owned())]),
            Case::Write | Case::Event | Case::WriteBatch => ("write", vec![]),
        };
        options.extend(more_options);
        (name, options)
    }

    async fn call_http(&self, fixture: &Fixture) -> Result<(Duration, Vec<u8>)> {
        let client = &fixture.client;
        let (name, options) = self.describe_call();
        let request = match name {
            "write" => {
                let media_type = if self.case == Case::WriteBatch {
                    NDJSON_MEDIA_TYPE
                } else {
                    "application/json"
                };
                client
                    .build_request(Method::POST, "/v1/operations")
                    .header(header::CONTENT_TYPE, media_type)
                    .body(self.lines.clone())
            }
            "receipt" => client.build_request(
                Method::GET,
                &format!("/v1/operations/{}", self.get_entry_id(fixture)),
            ),
            _ => client.build_request(Method::GET, &format!("/v1/{name}")),
        };
        let mut events = match self.case {
            Case::Event => Some(
                client
                    .send_request(client.build_request(Method::GET, "/v1/events"))
                    .await?,
            ),
            _ => None,
        };
        let start = Instant::now();
        let body = client
            .send_request(request.query(&options))
            .await?
            .bytes()
            .await?;
        while let Some(stream) = &mut events {
            let chunk = stream.chunk().await?.context("the event stream ended")?;
            events.take_if(|_| memchr::memmem::find(&chunk, b"event: entries").is_some());
        }
        Ok((start.elapsed(), body.into()))
    }

    fn call_cli(&self, fixture: &Fixture) -> Result<(Duration, Vec<u8>)> {
        let (name, options) = self.describe_call();
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args([name, "--json", "--data-dir"])
            .arg(fixture.directory.path());
        command.args(
            options
                .iter()
                .map(|(name, value)| format!("--{name}={value}")),
        );
        command.args((self.case == Case::Receipt).then(|| self.get_entry_id(fixture).to_string()));
        let start = Instant::now();
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        child
            .stdin
            .take()
            .context("the command has no standard input")?
            .write_all(self.lines.as_bytes())?;
        let output = child.wait_with_output()?;
        ensure!(
            output.status.success(),
            "`kumo {name}` ended with {}",
            output.status
        );
        Ok((start.elapsed(), output.stdout))
    }
}
