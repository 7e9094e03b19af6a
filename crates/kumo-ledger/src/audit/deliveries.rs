//! The shipments from and to one site, also the closed ones, which the view has forgotten.
//!
//! A delivery sums the postings with one name and route. The site's own postings select a page, and then the other end's
//! postings complete it.

use std::collections::{BTreeMap, BTreeSet};

use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

use super::delivery_totals::{Delivery, DeliveryTotals};
use super::service::{Query, decode_answer, encode_message, select_postings};
use crate::postings::{
    Header, LOSS_TAG, Posting, PostingFlags, PostingIndex, SiteIndex, encode_key_range,
    get_item_key,
};
use crate::query::{Page, PageRequest, QueryError, convert_text};
use crate::rows::{decode_key, hash_instance};

/// A page has no more deliveries, because each takes a read of history.
const MAX_DELIVERY_COUNT: usize = 500;

/// A shipment's name, and the site at its other end.
type DeliveryKey = (String, String);
/// The position of a delivery's last posting at the site, and a hash of its key. A list descends by it.
type Rank = (u64, u64);

/// Lists the shipments and handoffs that have left or reached a site, from the last one that changed there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeliverySearch {
    site: String,
    /// If set, only deliveries with this name are listed.
    shipment: Option<String>,
    /// The exclusive end of the page's ranks.
    end_rank: Rank,
    limit: usize,
    /// The page's first deliveries, which have unconfirmed postings.
    tentative_keys: BTreeSet<DeliveryKey>,
    /// The sums of the unconfirmed postings.
    #[serde(skip)]
    tail: BTreeMap<DeliveryKey, DeliveryTotals>,
}

/// The confirmed part of a page.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PartialDeliveries {
    deliveries: Vec<(DeliveryKey, DeliveryTotals)>,
    /// The `end_rank` of the next page, if more confirmed deliveries follow.
    next_rank: Option<Rank>,
    has_both_ends: bool,
}

fn compute_rank(key: &DeliveryKey, position: u64) -> Rank {
    (position, hash_instance(key))
}

/// Returns the item keys with a posting, of `site` or of all sites.
fn list_item_keys(index: &PostingIndex<'_>, site: Option<&str>) -> Result<Vec<Vec<u8>>, ViewError> {
    let (mut items, mut keys) = (index.create_item_reader(), Vec::new());
    let mut range = encode_key_range(site.as_slice());
    while let Some(key) = items
        .find_item_key(&range.start)?
        .filter(|key| *key < range.end)
    {
        let [site, item, _]: [String; 3] = decode_key(&key)?;
        range.start = encode_key_range(&[&site, &item]).end;
        keys.push(key);
    }
    Ok(keys)
}

impl DeliverySearch {
    /// `site` and `shipment` are spelled as in the view.
    pub fn new(
        site: String,
        shipment: Option<String>,
        request: PageRequest<'_>,
    ) -> Result<Self, QueryError> {
        let parse_rank = |cursor: &str| {
            let rank = cursor.split_once('-');
            rank.and_then(|(position, hash)| position.parse().ok().zip(hash.parse().ok()))
                .ok_or_else(|| QueryError::InvalidCursor(cursor.into()))
        };
        Ok(Self {
            site,
            shipment,
            end_rank: request.after.map_or(Ok((u64::MAX, 0)), parse_rank)?,
            limit: request.limit.min(MAX_DELIVERY_COUNT),
            ..Self::default()
        })
    }

    /// Returns the key of the delivery of `posting`, which is at `site`, if that is from or to the search's site.
    fn find_key(&self, site: &str, posting: &Posting<'_>) -> Option<DeliveryKey> {
        let (name, other_site) = posting.shipment.zip(posting.other_site)?;
        let is_selected = (self.shipment.as_ref())
            .is_none_or(|shipment| shipment.as_bytes() == name)
            && (!posting.flags.contains(PostingFlags::NO_EFFECT) || posting.type_tag == LOSS_TAG);
        match site == self.site {
            _ if !is_selected => None,
            true => Some((convert_text(name), convert_text(other_site))),
            false => {
                (other_site == self.site.as_bytes()).then(|| (convert_text(name), site.to_owned()))
            }
        }
    }

    /// Adds the postings of `item_keys` to `deliveries`. It omits those of other deliveries, unless `adds_deliveries`.
    fn add_postings(
        &self,
        (index, reader): (&PostingIndex<'_>, &ViewReader),
        item_keys: impl IntoIterator<Item = Vec<u8>>,
        deliveries: &mut BTreeMap<DeliveryKey, DeliveryTotals>,
        adds_deliveries: bool,
    ) -> Result<(), ViewError> {
        let (mut items, mut sources) = (index.create_item_reader(), index.create_source_reader());
        for item_key in item_keys {
            let [site, item, _]: [String; 3] = decode_key(&item_key)?;
            items.visit_postings(&item_key, |header, posting| {
                if let Some(key) = self.find_key(&site, posting)
                    && (adds_deliveries || deliveries.contains_key(&key))
                {
                    let line = super::card_lines::build_line(
                        reader,
                        &sources.read_source(header)?,
                        header,
                        posting,
                    );
                    (deliveries.entry(key).or_default()).add_posting(
                        site == self.site,
                        &item,
                        posting,
                        line,
                    );
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Selects the page's deliveries, and sums their postings at the site.
    fn read_own_end(
        &self,
        index: &PostingIndex<'_>,
        reader: &ViewReader,
    ) -> Result<(BTreeMap<DeliveryKey, DeliveryTotals>, Option<Rank>), ViewError> {
        let (item_keys, mut items) = (
            list_item_keys(index, Some(&self.site))?,
            index.create_item_reader(),
        );
        let mut last_positions = foldhash::HashMap::<DeliveryKey, u64>::default();
        for item_key in &item_keys {
            items.visit_postings(item_key, |header: &Header, posting| {
                if let Some(key) = self.find_key(&self.site, posting) {
                    let position = last_positions.entry(key).or_default();
                    *position = header.position.max(*position);
                }
                Ok(())
            })?;
        }
        let mut ranks = Vec::from_iter(
            (last_positions.into_iter())
                .map(|(key, position)| (compute_rank(&key, position), key))
                .filter(|(rank, key)| *rank < self.end_rank && !self.tentative_keys.contains(key)),
        );
        ranks.sort_unstable_by(|first, second| second.cmp(first));
        let count = (self.limit.min(MAX_DELIVERY_COUNT)).saturating_sub(self.tentative_keys.len());
        let next_rank = ranks
            .get(count)
            .map(|&((position, hash), _)| (position, hash + 1));
        let keys = (ranks.into_iter().take(count).map(|(_, key)| key))
            .chain(self.tentative_keys.iter().cloned());
        let mut deliveries = BTreeMap::from_iter(keys.map(|key| (key, DeliveryTotals::default())));
        self.add_postings((index, reader), item_keys, &mut deliveries, false)?;
        Ok((deliveries, next_rank))
    }

    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<PartialDeliveries, ViewError> {
        select_postings(context, encode_key_range(&[]), end).read_index(|index| {
            let (mut deliveries, next_rank) = self.read_own_end(index, context.reader)?;
            // A line of which nothing has arrived has a posting only at the source.
            let other_sites = BTreeSet::from_iter(deliveries.keys().map(|(_, site)| site.clone()));
            for site in other_sites.iter().filter(|site| **site != self.site) {
                let sent_items = (deliveries.iter())
                    .filter(|((_, other_site), _)| other_site == site)
                    .map(|(_, totals)| totals.list_sent_items())
                    .collect::<Option<Vec<_>>>();
                let item_keys = match sent_items {
                    Some(items) => {
                        BTreeSet::from_iter(items.into_iter().flatten().map(|item| {
                            get_item_key(&encode_key_range(&[site, item]).start).to_vec()
                        }))
                    }
                    None => BTreeSet::from_iter(list_item_keys(index, Some(site))?),
                };
                self.add_postings((index, context.reader), item_keys, &mut deliveries, false)?;
            }
            for ((name, _), totals) in &mut deliveries {
                totals.load_waybill(name, context.reader)?;
            }
            Ok(PartialDeliveries {
                deliveries: Vec::from_iter(deliveries),
                next_rank,
                has_both_ends: true,
            })
        })
    }

    /// Like [`Self::search_confirmed`] without the other ends, if the device keeps an index of the site.
    pub(super) fn search_site_index(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Option<Result<PartialDeliveries, ViewError>> {
        let site_index = Some(SiteIndex::new(&self.site, context)).filter(SiteIndex::is_stored)?;
        Some(
            site_index.read_index(encode_key_range(&[&self.site]), end, |index, _| {
                let (deliveries, next_rank) = self.read_own_end(index, context.reader)?;
                Ok(PartialDeliveries {
                    deliveries: Vec::from_iter(deliveries),
                    next_rank,
                    has_both_ends: false,
                })
            }),
        )
    }

    /// Returns by descending rank the deliveries with an unconfirmed posting at the site, from the page's start on.
    fn rank_tail(&self) -> Vec<(Rank, &DeliveryKey)> {
        let ranks = (self.tail.iter())
            .filter_map(|(key, totals)| Some((compute_rank(key, totals.last_position?), key)));
        let mut ranks = Vec::from_iter(ranks.filter(|(rank, _)| *rank < self.end_rank));
        ranks.sort_unstable_by(|first, second| second.cmp(first));
        ranks
    }
}

impl HistorySearch for DeliverySearch {
    type Output = Page<Delivery>;

    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        let (reader, confirmed) = (context.reader, context.reader.to_confirmed());
        let request = select_postings(context, encode_key_range(&[]), reader.length());
        let (index, mut tail) = (
            request.replay_suffix(confirmed.length(), &confirmed, None)?,
            BTreeMap::new(),
        );
        self.add_postings(
            (&index, reader),
            list_item_keys(&index, None)?,
            &mut tail,
            true,
        )?;
        self.tail = tail;
        let ranks = self.rank_tail().into_iter().take(self.limit);
        self.tentative_keys = ranks.map(|(_, key)| key.clone()).collect();
        Ok(Some(encode_message(&Query::Deliveries(self.clone()))))
    }

    fn build_output(
        mut self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Page<Delivery>, ViewError> {
        let page = decode_answer::<PartialDeliveries>(answer)?;
        let next_tentative_rank =
            (self.rank_tail().get(self.limit)).map(|&((position, hash), _)| (position, hash + 1));
        let mut items = Vec::new();
        for (key, mut totals) in page.deliveries {
            if let Some(tail) = self.tail.remove(&key) {
                // An earlier page has listed it.
                if tail.last_position.is_some() && !self.tentative_keys.contains(&key) {
                    continue;
                }
                totals.add_totals(tail);
            }
            totals.load_waybill(&key.0, context.reader)?;
            let rank = compute_rank(&key, totals.last_position.unwrap_or(0));
            let delivery =
                totals.into_delivery(&self.site, key, page.has_both_ends, context.reader)?;
            items.extend(delivery.map(|delivery| (rank, delivery)));
        }
        items.sort_unstable_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        Ok(Page {
            items: items.into_iter().map(|(_, delivery)| delivery).collect(),
            next: (next_tentative_rank.or(page.next_rank))
                .map(|(position, hash)| format!("{position}-{hash}")),
        })
    }
}
