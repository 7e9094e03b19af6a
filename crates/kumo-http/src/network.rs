//! The forecast of all sites.

use std::cell::RefCell;
use std::collections::HashMap;

use axum::extract::State;
use kumo_chain::Role;
use kumo_documents::collect_items;
use kumo_documents::forecast::{
    Forecast, ForecastList, ForecastRequest, SiteContact, build_forecast,
};
use kumo_ledger::audit::read_inventory;
use kumo_ledger::names::clean_name;
use kumo_ledger::query;
use kumo_node::FleetMember;
use kumo_view::ViewReader;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::error::{ApiError, ApiResult};
use crate::imports::convert_document_error;
use crate::lengths::Lengths;
use crate::read::WithLengths;
use crate::request::{Parameters, ReadQuery};
use crate::search::SearchWords;
use crate::site_reports::DEFAULT_REPORT_DURATION;
use crate::state::ApiState;

const DEFAULT_DAYS: u16 = 30;
const DEFAULT_LEAD_DAYS: u16 = 7;
const MAX_DAYS: u16 = 365;
const MAX_THREAD_COUNT: usize = 4;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NetworkQuery {
    /// The number of days to forecast, today included. The default is 30.
    #[param(minimum = 1, maximum = 365)]
    days: Option<u16>,
    /// The days from a dispatch to its arrival. A shipment that takes longer is overdue. The default is 7.
    #[param(maximum = 365)]
    lead_days: Option<u16>,
    /// Only the lines of this site.
    site: Option<String>,
    /// Only the lines of this item.
    item: Option<String>,
    /// Only the lines of the items whose code, name or barcode has all these words.
    search: Option<String>,
    /// Returns this whole list as a CSV file.
    #[param(inline)]
    csv: Option<ForecastList>,
}

fn check_days(name: &str, value: u16, minimum: u16) -> ApiResult<u16> {
    match (minimum..=MAX_DAYS).contains(&value) {
        true => Ok(value),
        false => Err(ApiError::bad_request(format!(
            "query parameter `{name}` is {value}; expected {minimum} to {MAX_DAYS}"
        ))),
    }
}

/// Forecasts what runs out and what expires unused at every site, and lists the overdue shipments.
///
/// It needs the whole history, so it is a 410 `pruned` on most devices.
#[utoipa::path(get, path = "/v1/network",
    params(NetworkQuery, ReadQuery,
        ("limit" = Option<usize>, Query, minimum = 1, maximum = 10_000,
            description = "The most lines in each list but `sites`. The default is 1,000.")),
    responses((status = 200, description = "The forecast",
        content((inline(WithLengths<Forecast>) = "application/json"), (String = "text/csv")))))]
pub async fn get_network(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<NetworkQuery>,
) -> ApiResult {
    if page.after.is_some() {
        return Err(ApiError::bad_request(
            "this route takes no `after`; pass `csv` to get a whole list",
        ));
    }
    let days = check_days("days", route.days.unwrap_or(DEFAULT_DAYS), 1)?;
    let lead_days = check_days("lead_days", route.lead_days.unwrap_or(DEFAULT_LEAD_DAYS), 0)?;
    let (csv, limit) = (route.csv, page.limit());
    let select_limit = move |list| match csv {
        None => limit,
        Some(selected) if selected == list => usize::MAX,
        Some(_) => 0,
    };
    let reader = read.open_view(&state).await?;
    let (now, permit) = (state.read_time(), state.acquire_forecast_permit().await);
    let (fleet, lengths) = (state.node.list_fleet().await?, Lengths::from(&reader));
    let response = state.node.scan_history(&reader, move |context| {
        let _permit = permit;
        let respond = || {
            let filter = ItemFilter::load(&route, context.reader)?;
            let is_selected = |item: &str| filter.selects_item(item);
            let request = ForecastRequest {
                elapsed: now.checked_sub(DEFAULT_REPORT_DURATION).unwrap_or(now)..now,
                days,
                lead_days,
                site: route
                    .site
                    .as_ref()
                    .map(|site| clean_name(site).into_owned()),
                item_filter: filter.is_active().then_some(&is_selected),
                stock_out_limit: select_limit(ForecastList::StockOuts),
                expiring_limit: select_limit(ForecastList::Expiring),
                overdue_limit: select_limit(ForecastList::Overdue),
            };
            let start_ms = request.elapsed.start.as_millisecond();
            let inventory = read_inventory(context, start_ms, &run_on_threads)?;
            let mut forecast = build_forecast(context.reader, inventory, &request)
                .map_err(convert_document_error)?;
            add_contacts(&mut forecast, &fleet, context.reader)?;
            respond_with_forecast(forecast, csv, lengths)
        };
        Ok(respond())
    });
    response.await?.map_err(|error| error.with_lengths(lengths))
}

struct ItemFilter {
    item: Option<String>,
    words: SearchWords,
    /// By item, whether it has the `words`. It starts with the catalogue.
    matches: RefCell<HashMap<String, bool>>,
}

impl ItemFilter {
    fn load(route: &NetworkQuery, reader: &ViewReader) -> ApiResult<Self> {
        let (words, mut matches) = (SearchWords::new(route.search.as_deref()), HashMap::new());
        if !words.is_empty() {
            for entry in collect_items(|request| query::list_items(reader, None, request))? {
                let is_match = words.match_item(&entry, &mut String::new());
                matches.insert(entry.item, is_match);
            }
        }
        Ok(Self {
            item: route.item.as_ref().map(|item| clean_name(item).into()),
            words,
            matches: matches.into(),
        })
    }

    fn is_active(&self) -> bool {
        self.item.is_some() || !self.words.is_empty()
    }

    fn selects_item(&self, item: &str) -> bool {
        if self.item.as_ref().is_some_and(|selected| selected != item) {
            return false;
        }
        let mut matches = self.matches.borrow_mut();
        matches.get(item).copied().unwrap_or_else(|| {
            let is_match = self.words.match_item(&item, &mut String::new());
            matches.insert(item.to_owned(), is_match);
            is_match
        })
    }
}

fn run_on_threads(job: &(dyn Fn() + Sync)) {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 1..core_count.min(MAX_THREAD_COUNT) {
            let builder = std::thread::Builder::new().name("kumo-forecast".to_owned());
            if let Err(error) = builder.spawn_scoped(scope, job) {
                tracing::warn!(%error, "computing a forecast with fewer threads");
            }
        }
        job();
    });
}

fn add_contacts(
    forecast: &mut Forecast,
    fleet: &[FleetMember],
    reader: &ViewReader,
) -> ApiResult<()> {
    let membership = reader.chain().membership();
    let rights = collect_items(|request| query::list_site_rights(reader, membership, request))?;
    let allowed_sites: HashMap<_, _> = rights.iter().map(|x| (&x.member, &x.sites)).collect();
    let mut contacts: HashMap<_, _> = (forecast.sites.iter_mut())
        .map(|site| (&site.site, &mut site.contact))
        .collect();
    for writer in (fleet.iter()).filter(|state| state.member.roles.contains(Role::Writer)) {
        let sites = (allowed_sites.get(&writer.member.name)).map_or(&[][..], |sites| sites);
        let own_site = (writer.profile.site.as_ref()).filter(|site| !sites.contains(site));
        for site in sites.iter().chain(own_site) {
            if let Some(contact) = contacts.get_mut(site) {
                add_writer(contact, writer);
            }
        }
    }
    Ok(())
}

fn add_writer(contact: &mut SiteContact, writer: &FleetMember) {
    let seconds = writer.contact_age_ms.map(|age_ms| age_ms / 1000);
    let previous_silence = contact
        .longest_silence_seconds
        .or((contact.writer_count == 0).then_some(0));
    contact.longest_silence_seconds = previous_silence.zip(seconds).map(|(x, y)| x.max(y));
    contact.seconds_since_contact = contact
        .seconds_since_contact
        .into_iter()
        .chain(seconds)
        .min();
    contact.writer_count += 1;
    contact.silent_writer_count += usize::from(!writer.is_connected);
    contact.missing_entry_count =
        (contact.missing_entry_count).saturating_add(writer.missing_count);
}

fn respond_with_forecast(
    forecast: Forecast,
    csv: Option<ForecastList>,
    lengths: Lengths,
) -> ApiResult {
    let Some(list) = csv else {
        return lengths.respond(forecast);
    };
    let columns = list.get_columns();
    match list {
        ForecastList::StockOuts => lengths.respond_with_csv(columns, &forecast.stock_outs),
        ForecastList::Expiring => lengths.respond_with_csv(columns, &forecast.expiring),
        ForecastList::Overdue => lengths.respond_with_csv(columns, &forecast.overdue),
        ForecastList::Sites => lengths.respond_with_csv(columns, &forecast.sites),
    }
}
