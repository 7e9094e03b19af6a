//! Runs a search on this node, with a hub's help for confirmed history that this node has pruned.
//!
//! The hub searches only the prefix that is confirmed in the device's view. The device adds its own
//! unconfirmed entries, so the result is of one view, and has nothing that is not durable on the device.

use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use kumo_node::{MAX_ANSWER_BYTES, Node};
use kumo_view::{ViewError, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::card::CardSearch;
use super::card_index::{CardIndex, SEGMENT_LENGTH};
use super::page::PartialPage;
use super::reversal::collect_descending;
use super::unmarked::UnmarkedSearch;
use super::writer::WriterSearch;
use crate::error::{ApiError, ApiResult};
use crate::history::explain_history_error;
use crate::read::run_scan;
use crate::rules;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// After a failed query, a hub that answers a ping within this time is reachable.
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a hub waits until its view has a device's confirmed prefix.
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);
const INDEXING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub enum Search {
    Card(CardSearch),
    Writer(WriterSearch),
    /// Its `start` is the exclusive upper bound of the positions.
    DescendingWriter(WriterSearch),
    Unmarked(UnmarkedSearch),
}

/// What a device sends to a hub, as JSON. A hub answers no version that it does not know.
#[derive(Serialize, Deserialize)]
enum HubQuery {
    Version1 {
        search: Search,
        confirmed_length: u64,
    },
}

impl Search {
    /// Returns one page of the matches in the view of `reader`.
    pub async fn read_page(self, node: &Node, reader: &ViewReader) -> ApiResult<PartialPage> {
        let Self::DescendingWriter(mut search) = self else {
            return self.read_from_confirmed(node, reader).await;
        };
        let (tail_search, tail_reader) = (search.clone(), reader.clone());
        let mut page =
            run_scan(move |_| Ok(tail_search.search_descending(&tail_reader, false)?)).await?;
        if !page.is_full {
            search.start = search.start.min(reader.confirmed_length());
            search.limit -= page.item_count();
            page.append_page(
                Self::DescendingWriter(search)
                    .read_from_confirmed(node, reader)
                    .await?,
            );
        }
        Ok(page)
    }

    /// Returns the confirmed matches, followed in an ascending search by the unconfirmed ones.
    async fn read_from_confirmed(self, node: &Node, reader: &ViewReader) -> ApiResult<PartialPage> {
        let end = reader.confirmed_length();
        let mut page = match self.search_confirmed(node, reader, end).await? {
            Err(error @ ViewError::Pruned(_)) => self.fetch_hub_page(node, reader).await?.ok_or_else(|| {
                let cause = "no hub answered: this needs a link to one, and neither it nor the site's relay may run release 0.1.0";
                explain_history_error(node, error).with_detail(Some(cause.to_owned()))
            })?,
            result => result?,
        };
        let reader = reader.clone();
        run_scan(move |cancellation| {
            match self {
                _ if page.is_full => {}
                Self::DescendingWriter(_) => {}
                Self::Card(search) => search.search_tail(&reader, &mut page, cancellation)?,
                Self::Writer(search) => search.search_tail(&reader, &mut page, cancellation)?,
                Self::Unmarked(search) => {
                    search.search_range(&reader, end..reader.length(), &mut page, cancellation)?
                }
            }
            Ok(page)
        })
        .await
    }

    async fn search_confirmed(
        &self,
        node: &Node,
        reader: &ViewReader,
        end: u64,
    ) -> ApiResult<Result<PartialPage, ViewError>> {
        let (search, node, reader) = (self.clone(), node.clone(), reader.clone());
        run_scan(move |cancellation| {
            Ok(match search {
                Self::Card(search) => {
                    search.search_confirmed(&node, &open_index(&node), &reader, end, cancellation)
                }
                Self::Writer(search) => search.search_confirmed(&reader, end),
                Self::DescendingWriter(search) => search.search_descending(&reader, true),
                Self::Unmarked(search) => {
                    let mut page = PartialPage::default();
                    search
                        .search_range(&reader, 0..end, &mut page, cancellation)
                        .map(|()| page)
                }
            })
        })
        .await
    }

    /// Returns the confirmed matches from a hub, which may run an earlier release.
    async fn fetch_hub_page(
        &self,
        node: &Node,
        reader: &ViewReader,
    ) -> ApiResult<Option<PartialPage>> {
        match (
            self.clone(),
            self.query_hub(node, reader.confirmed_length()).await,
        ) {
            // A hub of release 0.2.0 answers neither this search nor a ping.
            (Self::DescendingWriter(search), Ok(None)) => {
                collect_descending(search.start, search.limit, |positions| {
                    let search = Self::Writer(WriterSearch {
                        start: positions.start,
                        ..search.clone()
                    });
                    async move { search.query_hub(node, positions.end).await }
                })
                .await
            }
            (Self::Card(search), Ok(Some(page))) => {
                let rows = reader.to_confirmed();
                run_scan(move |_| search.check_hub_page(&page, &rows).map(|()| Some(page))).await
            }
            (_, result) => result,
        }
    }

    async fn query_hub(
        &self,
        node: &Node,
        confirmed_length: u64,
    ) -> ApiResult<Option<PartialPage>> {
        let query = HubQuery::Version1 {
            search: self.clone(),
            confirmed_length,
        };
        let query = serde_json::to_vec(&query).map_err(ApiError::internal)?;
        let Some(answer) = node.query_hub(query.into(), ANSWER_TIMEOUT).await? else {
            return match node.ping_hub(PING_TIMEOUT).await? {
                Some(_) => Err(ApiError::new(
                    StatusCode::SERVICE_UNAVAILABLE,
                    "hub_busy",
                    "this node has pruned that history, and its hub is too busy or too far behind to search it; retry later",
                )),
                None => Ok(None),
            };
        };
        run_scan(move |_| decode_answer(&answer)).await
    }
}

fn decode_answer(answer: &[u8]) -> ApiResult<Option<PartialPage>> {
    let json = zstd::bulk::decompress(answer, MAX_ANSWER_BYTES).map_err(ApiError::internal)?;
    serde_json::from_slice(&json).map_err(ApiError::internal)
}

/// Has the hub `node` answer `input` as a query, and decodes a search's answer. Also continues `input` as the JSON
/// of a hub's stock card page. Returns whether it was either.
#[cfg(feature = "fuzzing")]
pub async fn check_hub_query(node: &Node, input: &[u8]) -> bool {
    if let Ok(mut page) = serde_json::from_slice::<PartialPage>(input) {
        let search = CardSearch {
            site: "north".into(),
            item: "rice".into(),
            skipped_count: 0,
            limit: 10,
        };
        let reader = node.read_view(ViewKind::Latest).expect("the node is ready");
        let _ = search.check_hub_page(&page, &reader.to_confirmed());
        return search
            .search_tail(&reader, &mut page, &CancellationToken::new())
            .is_ok();
    }
    let answer = answer_query(node, Bytes::copy_from_slice(input)).await;
    if let (Some(answer), Ok(_)) = (&answer, serde_json::from_slice::<HubQuery>(input)) {
        assert!(matches!(decode_answer(answer), Ok(Some(_))));
    }
    answer.is_some()
}

/// While `node` is a hub, indexes its history and answers the searches of devices. Returns when it stops.
pub async fn serve_searches(node: Node) {
    tokio::select! {
        () = node.serve_hub_queries(|query| answer_query(&node, query)) => {}
        () = maintain_index(&node) => {}
    }
}

async fn answer_query(node: &Node, query: Bytes) -> Option<Bytes> {
    if query == rules::RELEASES_QUERY {
        return rules::answer_releases_query(node).await;
    }
    let HubQuery::Version1 {
        search,
        confirmed_length,
    } = serde_json::from_slice(&query).ok()?;
    let has_prefix = |reader: &ViewReader| reader.confirmed_length() >= confirmed_length;
    let reader = node
        .wait_for_view(ViewKind::Confirmed, VIEW_TIMEOUT, has_prefix)
        .await
        .ok()
        .filter(has_prefix)?;
    let page = search
        .search_confirmed(node, &reader, confirmed_length)
        .await
        .ok()?
        .ok()?;
    let compress_page = move |_: &CancellationToken| {
        let json = serde_json::to_vec(&page).map_err(ApiError::internal)?;
        zstd::bulk::compress(&json, zstd::DEFAULT_COMPRESSION_LEVEL).map_err(ApiError::internal)
    };
    run_scan(compress_page).await.ok().map(Bytes::from)
}

/// Builds each missing segment. A search reads history in place of one that fails.
async fn maintain_index(node: &Node) {
    let mut indexed_count = 0;
    loop {
        tokio::time::sleep(INDEXING_INTERVAL).await;
        let Ok(reader) = node.read_view(ViewKind::Confirmed) else {
            continue;
        };
        let segment_count = reader.confirmed_length() / SEGMENT_LENGTH;
        if segment_count == indexed_count
            || reader
                .chain()
                .confirmers()
                .find_index(&node.public_key())
                .is_none()
        {
            continue;
        }
        let index = open_index(node);
        indexed_count = segment_count;
        for segment in (0..segment_count).filter(|&segment| !index.has_segment(segment)) {
            let (index, reader) = (open_index(node), reader.clone());
            let build = run_scan(move |_| {
                index
                    .build_segment(&reader, segment)
                    .map_err(ApiError::internal)
            });
            if let Err(error) = build.await {
                tracing::debug!(
                    segment,
                    ?error,
                    "a segment of the card index is not built yet"
                );
                indexed_count = segment;
                break;
            }
        }
    }
}

fn open_index(node: &Node) -> CardIndex {
    CardIndex {
        directory: node.data_path().join("card-index"),
    }
}
