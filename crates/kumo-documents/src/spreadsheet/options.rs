//! What a file cannot say about itself.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::DateOrder;

/// How to read a file: the flags of a command, and the query parameters of a route.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FileOptions {
    /// The site of every row of stock, for a file without that column.
    #[arg(long)]
    pub site: Option<String>,
    /// For a stocktake, when the rows were counted, such as 2027-01-31T17:00:00+03:00.
    #[arg(long)]
    pub counted_at: Option<String>,
    /// The encoding of a CSV file with no byte-order mark, such as windows-1252. The default is UTF-8.
    #[arg(long)]
    pub encoding: Option<String>,
    /// The decimal separator of numbers that are text, needed for a quantity such as 1,200.
    #[arg(long)]
    pub decimal_separator: Option<char>,
    /// The order of a date's parts, needed if every date is as ambiguous as 01/02/2027.
    #[arg(long)]
    #[param(inline)]
    pub date_order: Option<DateOrder>,
    /// The worksheet to read, needed if several have the required columns.
    #[arg(long)]
    pub sheet: Option<String>,
}
