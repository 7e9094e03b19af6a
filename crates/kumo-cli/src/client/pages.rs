//! Reads all pages of a list from one view.

use anyhow::{Result, ensure};
use kumo_http::limits::{MAX_PAGE_LIMIT, PINNED_VIEW_IDLE_TIMEOUT};
use kumo_http::pinned_views::PinnedView;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Client, ResponseError};

/// The part of a list to read, and its view. The default is the whole list in the latest view.
#[derive(Default)]
pub struct ListRange {
    pub view: ViewSelection,
    pub after: Option<String>,
    pub limit: Option<u64>,
}

/// The query parameters that select a view.
#[derive(Default, Serialize)]
pub struct ViewSelection {
    pub view: Option<String>,
    pub min_confirmed_length: Option<u64>,
    pub timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
struct Page<T> {
    items: Vec<T>,
    #[serde(flatten)]
    end: PageEnd,
}

/// The members of a page that follow its items.
#[derive(Deserialize, Serialize)]
pub struct PageEnd {
    pub next: Option<String>,
    pub confirmed_length: u64,
    pub length: u64,
}

impl Client {
    /// Calls `visit` with each item of the list at `path`.
    pub async fn visit_items<T: DeserializeOwned>(
        &self,
        path: &str,
        filters: &[(&str, &str)],
        mut visit: impl FnMut(T),
    ) -> Result<()> {
        let visit_page = |items: Vec<T>| {
            items.into_iter().for_each(&mut visit);
            Ok(())
        };
        self.visit_pages(path, &filters, ListRange::default(), visit_page)
            .await?;
        Ok(())
    }

    /// Calls `visit` with each page of the list at `path`, and returns the end of the last one.
    pub async fn visit_pages<T: DeserializeOwned>(
        &self,
        path: &str,
        filter: &impl Serialize,
        range: ListRange,
        mut visit: impl FnMut(Vec<T>) -> Result<()>,
    ) -> Result<PageEnd> {
        let (mut cursor, mut remaining_count) = (range.after, range.limit.unwrap_or(u64::MAX));
        let build_request = |view_id: Option<u64>, cursor: &Option<String>, limit: u64| {
            let request = (self.build_request(Method::GET, path).query(filter))
                .query(&[("after", cursor)])
                .query(&[("limit", limit.min(MAX_PAGE_LIMIT as u64))]);
            match view_id {
                Some(view_id) => request.query(&[("view_id", view_id)]),
                None => request.query(&range.view),
            }
        };
        // Most lists have one page, and need no pinned view.
        let page: Page<T> = self
            .fetch_json(build_request(None, &cursor, remaining_count))
            .await?;
        if page.end.next.is_none() || page.items.len() as u64 >= remaining_count {
            return visit(page.items).map(|()| page.end);
        }
        drop(page);
        let request = self
            .build_request(Method::POST, "/v1/views")
            .query(&range.view);
        let view_id = self.pin_view(request).await?;
        let _renewal = view_id
            .map(|view_id| self.start_view_renewal(view_id, PINNED_VIEW_IDLE_TIMEOUT / 10))
            .transpose()?;
        let read_pages = async {
            let mut first_lengths = None;
            loop {
                let Page { items, end } = self
                    .fetch_json(build_request(view_id, &cursor, remaining_count))
                    .await?;
                let lengths = (end.confirmed_length, end.length);
                ensure!(
                    *first_lengths.get_or_insert(lengths) == lengths,
                    "the view changed between two pages of the list; repeat the command, or upgrade the node"
                );
                remaining_count = remaining_count.saturating_sub(items.len() as u64);
                // The connection returns to the pool first, so that it expires there if `visit` blocks for long.
                tokio::task::yield_now().await;
                visit(items)?;
                if end.next.is_none() || remaining_count == 0 {
                    return Ok(end);
                }
                cursor = end.next;
            }
        };
        let result = read_pages.await;
        if let Some(view_id) = view_id {
            // The view also expires by itself.
            let _ = self
                .send_request(self.build_request(Method::DELETE, &format!("/v1/views/{view_id}")))
                .await;
        }
        result
    }

    /// Returns the view's id, or `None` if the node's release cannot pin views.
    async fn pin_view(&self, request: RequestBuilder) -> Result<Option<u64>> {
        let error = match self.fetch_json::<PinnedView>(request).await {
            Ok(view) => return Ok(Some(view.view_id)),
            Err(error) => error.downcast::<ResponseError>()?,
        };
        match error.code.as_str() {
            "not_found" => Ok(None),
            _ => Err(ResponseError::new(&error.code, error.message).into()),
        }
    }
}
