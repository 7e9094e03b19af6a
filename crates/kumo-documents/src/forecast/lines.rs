//! The lists of a forecast. All dates are UTC days, as `YYYY-MM-DD`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One of the lists of a [`Forecast`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum ForecastList {
    /// What runs out.
    StockOuts,
    /// What expires unused.
    Expiring,
    /// The overdue shipments.
    Overdue,
    /// The totals of each site, and the age of its figures.
    Sites,
}

impl ForecastList {
    /// The columns of the list as a CSV file.
    #[rustfmt::skip]
    pub fn get_columns(self) -> &'static [&'static str] {
        match self {
            Self::StockOuts => &[
                "site", "item", "name", "unit", "runs_out_on", "days_left", "shortage", "daily_issues", "usable",
                "days_of_cover", "in_transit", "on_order", "overdue", "unfilled", "committed",
            ],
            Self::Expiring => &[
                "site", "item", "name", "unit", "lot", "expires_on", "source", "quantity", "unused", "recipient",
                "recipient_quantity",
            ],
            Self::Overdue => &[
                "shipment", "waybill", "from", "to", "dispatched_on", "days_overdue", "item_count",
            ],
            Self::Sites => &[
                "site", "name", "already_out_count", "stock_out_count", "expiring_count", "overdue_count",
                "last_movement_at", "writer_count", "silent_writer_count", "seconds_since_contact",
                "longest_silence_seconds", "missing_entry_count",
            ],
        }
    }
}

/// What runs out, expires unused or is overdue at all sites. The first three lists end at the limit.
#[derive(Default, Serialize, ToSchema)]
pub struct Forecast {
    /// The first day of the forecast.
    pub today: String,
    /// Its last day.
    pub last_day: String,
    /// The earliest first.
    pub stock_outs: Vec<StockOut>,
    /// The length of that list without a limit.
    pub stock_out_count: usize,
    /// The earliest first.
    pub expiring: Vec<ExpiringLot>,
    /// The length of that list without a limit.
    pub expiring_count: usize,
    /// The oldest first.
    pub overdue: Vec<OverdueShipment>,
    /// The length of that list without a limit.
    pub overdue_count: usize,
    /// Every selected site. Those with the most and the earliest stock-outs are first.
    pub sites: Vec<SiteForecast>,
}

/// An item that a site will lack.
#[derive(Serialize, ToSchema)]
pub struct StockOut {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// Its name in the catalogue.
    pub name: Option<String>,
    /// Its unit in the catalogue.
    pub unit: Option<String>,
    /// The first day with a shortage, although the goods `in_transit` and `on_order` arrive on time.
    pub runs_out_on: String,
    /// The days from today until then.
    pub days_left: u64,
    /// The demand that is not met until the end of the forecast.
    pub shortage: u64,
    /// The average of the last 30 days, including moves and dispatches.
    pub daily_issues: f64,
    /// The stock that is neither expired nor held.
    pub usable: u64,
    /// The whole days that `usable` alone lasts, as in the site's report.
    pub days_of_cover: u64,
    /// The usable goods of the shipments that are not overdue.
    pub in_transit: u64,
    /// What remains of the site's open orders, as far as their suppliers have it.
    pub on_order: u64,
    /// The goods of overdue shipments, which are not counted.
    pub overdue: u64,
    /// What is ordered and its supplier lacks, which is not counted.
    pub unfilled: u64,
    /// The part of `usable` that other sites have ordered, which counts at those sites.
    pub committed: u64,
}

/// Where goods are now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SupplySource {
    /// At the site.
    Stock,
    /// On their way to it.
    InTransit,
    /// At the supplier of its order.
    OnOrder,
}

/// Goods that a site will not have issued by their expiry date.
#[derive(Serialize, ToSchema)]
pub struct ExpiringLot {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// Its name in the catalogue.
    pub name: Option<String>,
    /// Its unit in the catalogue.
    pub unit: Option<String>,
    /// The lot.
    pub lot: String,
    /// The last day on which it may be used.
    pub expires_on: String,
    /// Where the goods are now.
    pub source: SupplySource,
    /// All of those goods.
    pub quantity: u64,
    /// What will be left on that day.
    pub unused: u64,
    /// The site that could use most of that in time, without leaving other goods to expire. Null if none can use any.
    pub recipient: Option<String>,
    /// What it could use, besides what earlier lines send to it.
    pub recipient_quantity: u64,
}

/// A shipment that has been in transit for longer than the lead time.
#[derive(Serialize, ToSchema)]
pub struct OverdueShipment {
    /// Its name.
    pub shipment: String,
    /// The number of its paper waybill.
    pub waybill: Option<String>,
    /// The site that it has left.
    pub from: String,
    /// Its destination.
    pub to: String,
    /// The day on which it left.
    pub dispatched_on: String,
    /// The days since it was expected.
    pub days_overdue: u64,
    /// The number of items that are still in transit.
    pub item_count: usize,
    #[serde(skip)]
    pub(super) items: Vec<String>,
}

/// The totals of one site.
#[derive(Default, Serialize, ToSchema)]
pub struct SiteForecast {
    /// The site.
    pub site: String,
    /// Its name in the catalogue.
    pub name: Option<String>,
    /// Its stock-outs until the end of the forecast.
    pub stock_out_count: usize,
    /// Those that have begun.
    pub already_out_count: usize,
    /// The others, for each seven days from today on.
    pub weekly_counts: Vec<usize>,
    /// Its lots that expire unused.
    pub expiring_count: usize,
    /// The overdue shipments to it.
    pub overdue_count: usize,
    /// The time of its last movement or count, in RFC 3339.
    pub last_movement_at: Option<String>,
    /// How old its figures are.
    #[serde(flatten)]
    pub contact: SiteContact,
}

/// The contact with the writers that are limited to a site, or have it as their `--site`. Only a hub knows all of it.
#[derive(Clone, Copy, Default, Serialize, ToSchema)]
pub struct SiteContact {
    /// The number of those writers.
    pub writer_count: usize,
    /// Those that are out of contact, and may have work that the figures lack.
    pub silent_writer_count: usize,
    /// The age of the newest contact with any of them, which is 0 while it lasts. Null if there was none.
    pub seconds_since_contact: Option<u64>,
    /// The age of the oldest last contact. The figures have all work from before that. Null if a writer has had no contact.
    pub longest_silence_seconds: Option<u64>,
    /// The entries that they have announced, and that this node lacks.
    pub missing_entry_count: u64,
}
