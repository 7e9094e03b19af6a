//! Downloads a site's postings from a hub, in pages that survive a restart.
//!
//! Page 0 has the device's own rows at the end of the download. Each later page is one answer of a hub.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use kumo_view::{LocalIndexOwner, LocalIndexStep, OrderedHistory, SearchContext, ViewError};
use serde::{Deserialize, Serialize};

use super::extract::{Coverage, Extract, has_current_revision};
use super::{SiteIndex, get_length};
use crate::postings::directory::{ReplacedRuns, iter_paths, open_runs};
use crate::postings::encode_key_range;
use crate::postings::run::{Run, convert_io_error};

/// The size of a page's postings before compression.
const PAGE_BYTES: usize = 256 << 10;

/// Asks a hub for one page of the postings of `site` at `positions`.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct ExtractQuery {
    site: String,
    positions: Range<u64>,
    coverage: Coverage,
}

impl ExtractQuery {
    /// Returns this query, followed by the page. The hub's view has the positions below `end`.
    pub fn build_answer(&self, end: u64, context: SearchContext<'_>) -> Result<Vec<u8>, ViewError> {
        let keys = encode_key_range(&[&self.site]);
        crate::audit::select_postings(context, keys.clone(), end).read_index(|index| {
            let (mut page, positions) = (Vec::new(), self.positions.start.min(end)..end);
            let mut extract = Extract::new(
                &index.runs,
                keys.clone(),
                positions,
                self.coverage.clone(),
                &mut page,
            )?;
            extract.copy_postings(PAGE_BYTES)?;
            extract.finish_run(None)?;
            Ok([kumo_log::codec::encode(self), page].concat())
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DownloadKind {
    /// It supplies what the index lacks, from a hub of any release.
    Gap,
    /// It replaces an outdated index, which grows meanwhile. A hub of release 0.3.0 fails its queries.
    Replacement,
}

impl DownloadKind {
    pub fn get_directory(self, index: &SiteIndex<'_>) -> PathBuf {
        index.directory.join(match self {
            Self::Gap => "download",
            Self::Replacement => "replacement",
        })
    }
}

pub(super) struct Download<'a> {
    index: &'a SiteIndex<'a>,
    kind: DownloadKind,
    directory: PathBuf,
    page_count: usize,
}

impl<'a> Download<'a> {
    /// Returns the unfinished download of `index`.
    pub fn open(index: &'a SiteIndex<'a>, kind: DownloadKind) -> Option<Self> {
        let directory = kind.get_directory(index);
        let page_count = iter_paths(&directory).count();
        (page_count > 0).then_some(Self {
            index,
            kind,
            directory,
            page_count,
        })
    }

    /// Whether no hub has answered yet, and the history after the download's end is pruned.
    pub fn is_obsolete(&self) -> bool {
        let is_pruned = |page: Run| {
            let (end, reader) = (page.positions().end, self.index.context.reader);
            end < reader.length() && (reader.visit_entries(end..end + 1, &mut |_| Ok(()))).is_err()
        };
        self.page_count == 1 && self.open_page(0).is_ok_and(is_pruned)
    }

    /// Replaces any download of `kind` by one from position `start` to the end of the view of `index`.
    pub fn start_download(
        index: &'a SiteIndex<'a>,
        kind: DownloadKind,
        start: u64,
        mut coverage: Coverage,
    ) -> Result<LocalIndexStep, ViewError> {
        let (directory, mut page) = (kind.get_directory(index), Vec::new());
        coverage.cursor = Some(Default::default());
        index.write_view_rows(start, &coverage, &mut page)?;
        let _ = fs::remove_dir_all(&directory);
        fs::create_dir(&directory).map_err(convert_io_error)?;
        Self {
            index,
            kind,
            directory,
            page_count: 0,
        }
        .append_page(&page)
    }

    /// Stores `answer` if it has the next page, or else asks for that page. A failure discards the download.
    pub fn continue_download(
        &self,
        owner: &LocalIndexOwner<'_>,
        answer: Option<&[u8]>,
    ) -> Result<LocalIndexStep, ViewError> {
        self.run_step(owner, answer).inspect_err(|_| {
            if !self.index.context.is_cancelled() {
                let _ = fs::remove_dir_all(&self.directory);
            }
        })
    }

    fn run_step(
        &self,
        owner: &LocalIndexOwner<'_>,
        answer: Option<&[u8]>,
    ) -> Result<LocalIndexStep, ViewError> {
        let last_page = self.open_page(self.page_count - 1)?;
        let query = ExtractQuery {
            site: self.index.site.to_owned(),
            positions: last_page.positions(),
            coverage: Coverage::read_from(Some(&last_page))?
                .ok_or(kumo_log::DecodeError::Invalid("coverage"))?,
        };
        if query.coverage.cursor.is_none() {
            return self.install_pages(query);
        }
        if let Some(start_ms) =
            self.index
                .find_reduced_start(&self.directory, &query.coverage, owner)?
        {
            return Self::start_download(self.index, self.kind, 0, Coverage::new(start_ms));
        }
        match answer.map(|answer| kumo_log::codec::decode_prefix::<ExtractQuery>("page", answer)) {
            Some(Ok((answered_query, page))) if answered_query == query => self.append_page(page),
            _ => Ok(LocalIndexStep::Query {
                end: query.positions.end,
                query: crate::audit::encode_extract_query(
                    query,
                    self.kind == DownloadKind::Replacement,
                ),
            }),
        }
    }

    fn install_pages(&self, query: ExtractQuery) -> Result<LocalIndexStep, ViewError> {
        let mut runs = open_runs(&self.index.directory);
        runs.retain(|run| run.positions().end <= query.positions.start);
        // Otherwise a stored run was damaged meanwhile, or the pages were installed before a crash.
        if get_length(&runs) == query.positions.start {
            let view_index = runs.len();
            for page_index in 0..self.page_count {
                runs.push(self.open_page(page_index)?);
            }
            let mut is_current = view_index == 0 || !self.index.is_outdated();
            for page in &runs[view_index + 1..] {
                is_current &= has_current_revision(page)?;
            }
            if !is_current {
                self.index.mark_outdated()?;
            }
            let replaced_runs = match self.kind {
                DownloadKind::Gap => ReplacedRuns::Unused,
                DownloadKind::Replacement => ReplacedRuns::All,
            };
            (self.index).replace_runs(&runs, view_index, query.coverage, replaced_runs)?;
            drop(runs);
            if is_current {
                self.index.mark_current()?;
            }
        }
        fs::remove_dir_all(&self.directory).map_err(convert_io_error)?;
        Ok(LocalIndexStep::Progress)
    }

    fn append_page(&self, page: &[u8]) -> Result<LocalIndexStep, ViewError> {
        fs::write(self.get_page_path(self.page_count), page).map_err(convert_io_error)?;
        Ok(LocalIndexStep::Progress)
    }

    fn open_page(&self, index: usize) -> Result<Run, ViewError> {
        Run::open_file(self.get_page_path(index))
    }

    fn get_page_path(&self, index: usize) -> PathBuf {
        self.directory
            .join(format!("{index}{}", crate::postings::directory::EXTENSION))
    }
}
