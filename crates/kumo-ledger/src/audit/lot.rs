//! The outflows of one lot at every site, for a recall.

use std::collections::BTreeSet;

use kumo_view::{HistorySearch, OrderedHistory, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::card_lines::build_line;
use super::card_page::format_time;
use super::service::{Query, decode_answer, encode_message, select_postings};
use super::{CardLine, LineOrigin};
use crate::names::fold_lot;
use crate::operation::Action;
use crate::postings::{
    PostingFlags, PostingIndex, SiteIndex, encode_key_range, read_batch_annotations,
};
use crate::query::{convert_text, decode_amended_operations};
use crate::tag;

const OUTFLOW_TAGS: [u8; 4] = [
    tag::STOCK_ISSUE,
    tag::STOCK_MOVE,
    tag::SHIPMENT_DISPATCH,
    tag::HANDOFF_OFFER,
];

/// Lists the issues, moves and dispatches of one lot, in any of its spellings, that are not reversed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LotSearch {
    /// The item, as the view spells it.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
}

/// Goods of a lot that have left `site`. The other fields are those of a stock card's line.
#[derive(Serialize, Deserialize, ToSchema)]
struct RecallOutflow {
    site: String,
    /// The spelling of the lot in this entry.
    // A hub of release 0.4.0 or earlier omits it, and searches for the exact name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lot: Option<String>,
    #[serde(flatten)]
    origin: LineOrigin,
    /// `confirmed`, `tentative`, or `rejected` for an open conflict.
    status: String,
    #[serde(rename = "type")]
    operation_type: String,
    other_site: Option<String>,
    change: i64,
    operator: Option<String>,
    note: Option<String>,
}

impl RecallOutflow {
    fn new(site: String, lot: String, change: i64, line: CardLine) -> Self {
        let CardLine {
            origin,
            status,
            operation_type,
            other_site,
            operator,
            note,
            ..
        } = line;
        Self {
            site,
            lot: Some(lot),
            origin,
            status,
            operation_type,
            other_site,
            change,
            operator,
            note,
        }
    }
}

/// The result of a [`LotSearch`].
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct LotOutflows {
    /// The issues, moves and dispatches of the lot that are not reversed, including those of open conflicts.
    outflows: Vec<RecallOutflow>,
    /// False if `outflows` may lack some: this device has pruned its history and no hub answered, or its view is known to lag.
    has_all_outflows: bool,
}

impl LotOutflows {
    /// Joins the results for several spellings of one lot. Those of a view that `is_lagging` are incomplete.
    pub fn join_results(results: Vec<Self>, is_lagging: bool) -> Self {
        let has_all_outflows = !is_lagging && results.iter().all(|result| result.has_all_outflows);
        let mut outflows = Vec::<RecallOutflow>::new();
        for result in results {
            let get_key =
                |outflow: &RecallOutflow| (outflow.origin.id.clone(), outflow.lot.clone());
            let earlier_keys = BTreeSet::from_iter(outflows.iter().map(get_key));
            let is_new = |outflow: &RecallOutflow| !earlier_keys.contains(&get_key(outflow));
            outflows.extend(result.outflows.into_iter().filter(is_new));
        }
        outflows.sort_by(|first, second| first.site.cmp(&second.site));
        Self {
            outflows,
            has_all_outflows,
        }
    }
}

impl HistorySearch for LotSearch {
    type Output = LotOutflows;

    fn build_query(&mut self, _: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(Some(encode_message(&Query::Lot(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<LotOutflows, ViewError> {
        let (mut result, reader) = (decode_answer::<LotOutflows>(answer)?, context.reader);
        for outflow in &mut result.outflows {
            outflow.lot.get_or_insert_with(|| self.lot.clone());
        }
        let (confirmed, request) = (
            reader.to_confirmed(),
            select_postings(context, encode_key_range(&[]), reader.length()),
        );
        let tail = request.replay_suffix(confirmed.length(), &confirmed, None)?;
        self.add_postings(&tail, reader, &mut result.outflows)?;
        result.outflows.retain(|outflow| outflow.change < 0);
        self.add_conflicts(reader, &mut result.outflows)?;
        result
            .outflows
            .sort_by(|first, second| first.site.cmp(&second.site));
        Ok(result)
    }
}

impl LotSearch {
    fn is_spelling(&self, lot: &[u8]) -> bool {
        lot == self.lot.as_bytes() || fold_lot(&String::from_utf8_lossy(lot)) == fold_lot(&self.lot)
    }

    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<LotOutflows, ViewError> {
        select_postings(context, encode_key_range(&[]), end).read_index(|index| {
            let mut outflows = Vec::new();
            self.add_postings(index, context.reader, &mut outflows)?;
            Ok(LotOutflows {
                outflows,
                has_all_outflows: true,
            })
        })
    }

    /// Reads the sites that the device keeps an index of.
    pub(super) fn search_site_indexes(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Option<Result<LotOutflows, ViewError>> {
        let mut sites = crate::query::list_stored_sites(context.reader).ok()?;
        sites.retain(|site| SiteIndex::new(site, context).is_stored());
        let read_site = |mut result: LotOutflows, site: &String| {
            SiteIndex::new(site, context).read_index(
                encode_key_range(&[site]),
                end,
                |index, _| {
                    // A damaged file repeats the call.
                    result.outflows.retain(|outflow| outflow.site != *site);
                    self.add_postings(index, context.reader, &mut result.outflows)
                },
            )?;
            Ok(result)
        };
        (!sites.is_empty()).then(|| sites.iter().try_fold(LotOutflows::default(), read_site))
    }

    fn add_postings(
        &self,
        index: &PostingIndex<'_>,
        reader: &ViewReader,
        outflows: &mut Vec<RecallOutflow>,
    ) -> Result<(), ViewError> {
        let (mut items, mut sources) = (index.create_item_reader(), index.create_source_reader());
        let (mut reversals, mut start) = (BTreeSet::new(), encode_key_range(&[]).start);
        while let Some(item_key) = items.find_item_key(&start)? {
            let [site, _, _]: [String; 3] = crate::rows::decode_key(&item_key)?;
            items.visit_postings(
                &encode_key_range(&[&site, &self.item]).start,
                |header, posting| {
                    if !self.is_spelling(posting.lot)
                        || posting.flags.contains(PostingFlags::NO_EFFECT)
                    {
                        return Ok(());
                    }
                    if let Some(reversal) = posting.decision.filter(|decision| decision.is_void()) {
                        reversals.insert(reversal.target_id.to_string());
                    } else if OUTFLOW_TAGS.contains(&posting.type_tag) && posting.is_outflow() {
                        if let Some(details) =
                            posting.decision.filter(|details| details.is_amendment())
                            && let id = details.target_id.to_string()
                            && let Some(outflow) = (outflows.iter_mut()).rfind(|outflow| {
                                outflow.origin.id == id
                                    && outflow.site == site
                                    && outflow
                                        .lot
                                        .as_ref()
                                        .is_some_and(|lot| lot.as_bytes() == posting.lot)
                            })
                        {
                            outflow.change = outflow.change.saturating_add(posting.nominal_delta);
                            return Ok(());
                        }
                        let line =
                            build_line(reader, &sources.read_source(header)?, header, posting);
                        outflows.push(RecallOutflow::new(
                            site.clone(),
                            convert_text(posting.lot),
                            posting.nominal_delta,
                            line,
                        ));
                    }
                    Ok(())
                },
            )?;
            start = encode_key_range(&[&site]).end;
        }
        outflows.retain(|outflow| !reversals.contains(&outflow.origin.id));
        Ok(())
    }

    /// The hold of a recall rejects what offline devices have issued meanwhile, but those goods have probably left.
    fn add_conflicts(
        &self,
        reader: &ViewReader,
        outflows: &mut Vec<RecallOutflow>,
    ) -> Result<(), ViewError> {
        let (mut ids, first_index) = (Vec::new(), outflows.len());
        let mut failure = None;
        kumo_view::Conflict::scan(reader, None, |conflict| {
            let operations = decode_amended_operations(reader, &conflict);
            for operation in operations
                .map_err(|error| failure = Some(error))
                .unwrap_or_default()
            {
                if let Action::Move(movement) = &operation.action
                    && let Some(site) = movement
                        .source
                        .filter(|_| OUTFLOW_TAGS.contains(&operation.type_tag))
                {
                    for line in movement.lines.iter().filter(|line| {
                        line.item == self.item.as_bytes()
                            && self.is_spelling(line.lot)
                            && line.quantity > 0
                    }) {
                        let [note, operator] = read_batch_annotations(conflict.operation);
                        outflows.push(RecallOutflow {
                            site: convert_text(site),
                            lot: Some(convert_text(line.lot)),
                            origin: LineOrigin {
                                id: conflict.id.to_string(),
                                time: String::new(),
                                writer: conflict.writer.to_owned(),
                            },
                            status: "rejected".into(),
                            operation_type: operation.type_name().into(),
                            other_site: movement
                                .shipment()
                                .map(|shipment| shipment.to)
                                .or(movement.destination)
                                .map(convert_text),
                            change: -(line.quantity as i64),
                            operator: operation.operator.or(operator).map(convert_text),
                            note: operation.note.or(note).map(convert_text),
                        });
                        ids.push(conflict.id);
                    }
                }
            }
            std::ops::ControlFlow::Continue(())
        })?;
        failure.map_or(Ok(()), Err)?;
        for (id, outflow) in ids.into_iter().zip(&mut outflows[first_index..]) {
            outflow.origin.time = match reader.find_timestamp_ms(id) {
                Err(ViewError::Pruned(_)) => String::new(),
                result => result?.map(format_time).unwrap_or_default(),
            };
        }
        Ok(())
    }
}
