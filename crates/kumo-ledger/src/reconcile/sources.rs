//! The logs and the clocks of postings.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use kumo_clock::{ClockConverter, ClockMap, RootTime, WriterClock};
use kumo_log::{LogId, PublicKey};
use kumo_view::{HubClocks, ViewError};

use super::replay::{HubTime, Timeline};
use crate::postings::{Header, PostingIndex, RunSet, Source, SourceReader};

/// The entries whose clock evidence is read: two default periods. An older entry is unverified.
const EVIDENCE_ENTRY_COUNT: u64 = 1 << 25;

/// The clock evidence of one plan, which its threads share.
pub(super) struct Evidence {
    clocks: ClockMap,
    hub_time: HubTime,
    /// The sources of that evidence, by position.
    sources: HashMap<u64, Source>,
}

impl Evidence {
    /// `length` is that of the order.
    pub fn read(
        index: &PostingIndex<'_>,
        length: u64,
        hub_clocks: &HubClocks,
    ) -> Result<Self, ViewError> {
        let (mut clocks, mut sources) = (ClockMap::new(&hub_clocks.samples), HashMap::default());
        let start = length.saturating_sub(EVIDENCE_ENTRY_COUNT);
        for (position, source) in index.list_sources(start)?.into_iter().rev() {
            (source.evidence).inspect(|&evidence| clocks.insert_evidence(source.writer, evidence));
            sources.insert(position, source);
        }
        Ok(Self {
            clocks,
            hub_time: HubTime::new(hub_clocks),
            sources,
        })
    }
}

/// A [`Source`] with the conversion of its timestamps.
pub(super) struct SourceClock<'a> {
    /// Its index in its [`SourceTable`].
    pub index: u32,
    pub log: LogId,
    pub writer: PublicKey,
    pub clock: Option<WriterClock>,
    /// Whether its evidence has a sample of a hub's clock.
    pub has_sample: bool,
    converter: Option<ClockConverter<'a>>,
}

impl SourceClock<'_> {
    #[inline]
    pub fn convert_timestamp(&self, timestamp_ms: i64) -> Option<RootTime> {
        self.converter?.convert_timestamp(timestamp_ms)
    }
}

/// The sources of the postings that one thread has read.
pub(super) struct SourceTable<'a> {
    evidence: &'a Evidence,
    reader: SourceReader<'a>,
    sources: Vec<SourceClock<'a>>,
    /// By position.
    indexes: HashMap<u64, u32>,
}

impl<'a> SourceTable<'a> {
    pub fn new(evidence: &'a Evidence, runs: RunSet<'a>) -> Self {
        Self {
            evidence,
            reader: runs.create_source_reader(),
            sources: Vec::new(),
            indexes: HashMap::default(),
        }
    }

    pub fn create_timeline(&self) -> Timeline<'_> {
        Timeline::new(&self.evidence.clocks, self.evidence.hub_time, &self.sources)
    }

    /// Returns the source of the posting with `header`.
    #[inline]
    pub fn load_source(&mut self, header: &Header) -> Result<&SourceClock<'a>, ViewError> {
        let index = match self.indexes.entry(header.source) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let Source {
                    log,
                    writer,
                    evidence,
                } = match self.evidence.sources.get(&header.source) {
                    Some(&source) => source,
                    None => self.reader.read_source(header)?,
                };
                let clock = evidence.map(|evidence| WriterClock {
                    writer,
                    clock: evidence.clock,
                });
                let index = self.sources.len() as u32;
                self.sources.push(SourceClock {
                    index,
                    log,
                    writer,
                    clock,
                    has_sample: evidence.is_some_and(|evidence| evidence.sample.is_some()),
                    converter: clock.and_then(|clock| self.evidence.clocks.create_converter(clock)),
                });
                *entry.insert(index)
            }
        };
        Ok(&self.sources[index as usize])
    }
}
