//! The subcommands of `kumo`.

mod account;
mod app;
mod bundle;
mod cells;
#[cfg(all(feature = "cluster-tools", target_os = "linux"))]
mod cluster_tools;
mod confirmer;
mod conflicts;
mod drafts;
mod enrol;
mod export;
mod health;
pub mod import;
mod init;
mod invite;
mod list;
mod log;
mod member;
mod network;
mod order;
mod period;
mod recover;
mod reports;
mod reverse;
mod rules;
pub mod serve;
mod status;
mod stocktake;
mod storage;
mod sync;
mod waybill;
mod write;

use anyhow::Result;
use serde_json::json;

use self::list::{ListArguments, print_list};
use crate::client::{Client, ConnectionArguments};
use crate::output::{print_json, print_result};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a database, or an identity for an existing one.
    Init(init::InitArguments),
    /// Print an expiring, single-use token that enrols one new device. Run it on an admin's node.
    Invite(Connected<invite::InviteArguments>),
    /// Add a camp's sites from a CSV file, and print one sheet of invitations for its devices. Run it on an admin's node.
    Enrol(Connected<enrol::EnrolArguments>),
    /// Create an identity and enrol it with a token from `kumo invite`.
    Join(invite::JoinArguments),
    /// Run a node until SIGINT or SIGTERM.
    Serve(serve::ServeArguments),
    /// Run a device for the Android app, which passes its secrets on standard input.
    #[command(hide = true)]
    App(app::AppArguments),
    /// Show the node's state, and why confirmation is waiting.
    Status(Connected<status::StatusArguments>),
    /// Show the health of all hubs and sites, and fail if a hub has a fault. Run it on a hub.
    Health(Connected<health::HealthArguments>),
    /// Bring the view up to date now, whatever the site's uplink budget.
    Sync(Connected<sync::SyncArguments>),
    /// List each member's site, version, last contact and known unconfirmed entries. Run it on a hub.
    Fleet(Connected<ListArguments<list::FleetFilter>>),
    /// Print the link to the node's web console. It contains a token with the owner's rights.
    Console(ConnectionArguments),
    /// Save operations.
    Write(Connected<write::WriteArguments>),
    /// Show the current status and outcome of an entry.
    Receipt(Connected<write::ReceiptArguments>),
    /// List stock.
    Stock(Connected<ListArguments<list::StockRowFilter>>),
    /// List every change of one item at one site, with running balances.
    StockCard(Connected<ListArguments<list::CardFilter>>),
    /// List open tasks.
    Tasks(Connected<ListArguments<list::TaskFilter>>),
    /// List stock in transit.
    Handoffs(Connected<ListArguments<list::StockFilter>>),
    /// List shipments that were accepted before their offer arrived.
    EarlyReceipts(Connected<ListArguments<list::NoFilter>>),
    /// List open shipments with their lines.
    Shipments(Connected<ListArguments<list::SiteFilter>>),
    /// List a site's shipments with their dates, receivers and differences, also the closed ones.
    Deliveries(Connected<ListArguments<list::DeliveryFilter>>),
    /// List the parts of deliveries that two devices have recorded with the same goods, and that may be a repetition.
    EqualParts(Connected<ListArguments<list::SiteFilter>>),
    /// List the orders that a site has placed or is asked for, with their remainders.
    Orders(Connected<ListArguments<list::SiteFilter>>),
    /// Order goods, or approve, pick and ship an order.
    Order(Group<order::OrderCommand>),
    /// List what was lost in transit.
    Losses(Connected<ListArguments<list::StockFilter>>),
    /// List the catalogue.
    Items(Connected<ListArguments<list::CatalogueFilter>>),
    /// List the sites.
    Sites(Connected<ListArguments<list::NoFilter>>),
    /// List the lots that have an expiry date or a hold.
    Lots(Connected<ListArguments<list::LotFilter>>),
    /// List the holds on lots.
    Holds(Connected<ListArguments<list::ItemFilter>>),
    /// List the members that are limited to some sites.
    SiteRights(Connected<ListArguments<list::NoFilter>>),
    /// List the opening and closing stock of a period, and what changed it.
    Report(Connected<ListArguments<list::PeriodFilter>>),
    /// Undo the movements of an entry, or those of one writer.
    Reverse(Connected<reverse::ReverseArguments>),
    /// Replace a mistyped quantity of an entry.
    Amend(Connected<reverse::AmendArguments>),
    /// Send, print, receive and close shipments of many lines.
    Waybill(Group<waybill::WaybillCommand>),
    /// Count a whole site from one sheet.
    Stocktake(Group<stocktake::StocktakeCommand>),
    /// Show where a lot is and who got it, and hold or release it.
    Recall(Connected<reports::RecallArguments>),
    /// Show a site's totals for a period with days of cover, and the writers whose work may be missing.
    SiteReport(Connected<reports::SiteReportArguments>),
    /// Show what runs out and what expires unused at all sites, and the overdue shipments. Run it on a hub.
    Network(Connected<network::NetworkArguments>),
    /// Add, remove and list this node's read-only tokens and clerks.
    Account(Group<account::AccountCommand>),
    /// List open reservations.
    Reservations(Connected<ListArguments<list::StockFilter>>),
    /// List operations that their writer saw applied and that the ledger rejects, or correct them.
    Conflicts(Connected<conflicts::ConflictArguments>),
    /// List keys and values.
    Kv(Connected<ListArguments<list::KeyFilter>>),
    /// List the entries in their order.
    History(Connected<ListArguments<list::HistoryFilter>>),
    /// Add, remove and list members.
    Member(Group<member::MemberCommand>),
    /// Import members, items, sites or opening stock from CSV or .xlsx, all or nothing.
    Import(Group<import::ImportCommand>),
    /// Copy the confirmed movements and stock into a database for SQL and BI tools.
    Export(Group<export::ExportCommand>),
    /// Raise the version of the ledger's rules.
    Rules(Group<rules::RulesCommand>),
    /// Show or set the periods after which closed records expire.
    Period(Group<period::PeriodCommand>),
    /// Synchronize through a file.
    Bundle(Group<bundle::BundleCommand>),
    /// Recover from the loss of a log's entries.
    Log(Group<log::LogCommand>),
    /// Recover a confirmer.
    Confirmer(Group<confirmer::ConfirmerCommand>),
    /// Recover from two confirmed chains, or from the loss of most hubs or of the last admin.
    Recover(recover::RecoverArguments),
    /// Acknowledge that the disk lost data.
    Storage(Group<storage::StorageCommand>),
    /// Print the OpenAPI document of the HTTP API.
    Openapi,
    #[cfg(all(feature = "cluster-tools", target_os = "linux"))]
    #[command(flatten)]
    ClusterTool(cluster_tools::ClusterTool),
}

/// The arguments of a command that calls a running node.
#[derive(clap::Args)]
pub struct Connected<A: clap::Args> {
    #[command(flatten)]
    arguments: A,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Subcommands that call a running node.
#[derive(clap::Args)]
pub struct Group<C: clap::Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl<A: clap::Args> Connected<A> {
    fn call(
        self,
        is_json: bool,
        run: impl AsyncFnOnce(&Client, A, bool) -> Result<()>,
    ) -> Result<()> {
        block_on(run(
            &Client::from_arguments(&self.connection)?,
            self.arguments,
            is_json,
        ))
    }
}

impl<F: clap::Args + serde::Serialize> Connected<ListArguments<F>> {
    fn print(self, list: &list::List, is_json: bool) -> Result<()> {
        self.call(is_json, async |client, arguments, is_json| {
            print_list(client, list, arguments, is_json).await
        })
    }
}

impl<C: clap::Subcommand> Group<C> {
    fn call(
        self,
        is_json: bool,
        run: impl AsyncFnOnce(&Client, C, bool) -> Result<()>,
    ) -> Result<()> {
        block_on(run(
            &Client::from_arguments(&self.connection)?,
            self.command,
            is_json,
        ))
    }
}

fn block_on(future: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(future)
}

impl Command {
    pub fn run(self, is_json: bool) -> Result<()> {
        match self {
            #[cfg(all(feature = "cluster-tools", target_os = "linux"))]
            Self::ClusterTool(tool) => tool.run(is_json),
            Self::Init(arguments) => init::initialize_node(arguments, is_json),
            Self::Invite(command) => command.call(is_json, invite::print_invitation),
            Self::Enrol(command) => command.call(is_json, enrol::enrol_devices),
            Self::Join(arguments) => block_on(invite::join_database(arguments, is_json)),
            Self::Serve(arguments) => serve::serve_node(arguments, is_json),
            Self::App(arguments) => app::run_app(arguments),
            Self::Status(command) => block_on(status::print_status(
                &command.connection,
                command.arguments,
                is_json,
            )),
            Self::Console(connection) => block_on(print_console_link(
                &Client::from_arguments(&connection)?,
                is_json,
            )),
            Self::Health(command) => command.call(is_json, health::print_health),
            Self::Sync(command) => command.call(is_json, sync::run_sync),
            Self::Write(command) => command.call(is_json, write::write_operations),
            Self::Receipt(command) => command.call(is_json, write::print_receipt),
            Self::Fleet(command) => command.print(&list::FLEET, is_json),
            Self::Stock(command) => command.print(&list::STOCK, is_json),
            Self::StockCard(command) => command.print(&list::STOCK_CARD, is_json),
            Self::Tasks(command) => command.print(&list::TASKS, is_json),
            Self::Handoffs(command) => command.print(&list::HANDOFFS, is_json),
            Self::EarlyReceipts(command) => command.print(&list::EARLY_RECEIPTS, is_json),
            Self::Shipments(command) => command.print(&list::SHIPMENTS, is_json),
            Self::Deliveries(command) => command.print(&list::DELIVERIES, is_json),
            Self::EqualParts(command) => command.print(&list::EQUAL_PARTS, is_json),
            Self::Orders(command) => command.print(&list::ORDERS, is_json),
            Self::Order(group) => group.call(is_json, order::run_order_command),
            Self::Losses(command) => command.print(&list::LOSSES, is_json),
            Self::Items(command) => command.print(&list::ITEMS, is_json),
            Self::Sites(command) => command.print(&list::SITES, is_json),
            Self::Lots(command) => command.print(&list::LOTS, is_json),
            Self::Holds(command) => command.print(&list::HOLDS, is_json),
            Self::SiteRights(command) => command.print(&list::SITE_RIGHTS, is_json),
            Self::Report(command) => command.print(&list::PERIOD_REPORT, is_json),
            Self::Reverse(command) => command.call(is_json, reverse::reverse_entries),
            Self::Amend(command) => command.call(is_json, reverse::amend_entry),
            Self::Waybill(group) => group.call(is_json, waybill::run_waybill_command),
            Self::Stocktake(group) => group.call(is_json, stocktake::run_stocktake_command),
            Self::Recall(command) => command.call(is_json, reports::print_recall),
            Self::SiteReport(command) => command.call(is_json, reports::print_site_report),
            Self::Network(command) => command.call(is_json, network::print_network),
            Self::Account(group) => group.call(is_json, account::run_account_command),
            Self::Reservations(command) => command.print(&list::RESERVATIONS, is_json),
            Self::Conflicts(command) => command.call(is_json, conflicts::run_conflicts_command),
            Self::Kv(command) => command.print(&list::KEY_VALUES, is_json),
            Self::History(command) => command.print(&list::HISTORY, is_json),
            Self::Member(group) => group.call(is_json, member::run_member_command),
            Self::Import(group) => block_on(import::import_file(
                group.command,
                &group.connection,
                is_json,
            )),
            Self::Export(group) => group.call(is_json, export::export_view),
            Self::Rules(group) => group.call(is_json, rules::run_rules_command),
            Self::Period(group) => group.call(is_json, period::run_period_command),
            Self::Bundle(group) => group.call(is_json, bundle::run_bundle_command),
            Self::Log(group) => group.call(is_json, log::run_log_command),
            Self::Confirmer(group) => group.call(is_json, confirmer::run_confirmer_command),
            Self::Recover(arguments) => block_on(recover::run_recover_command(arguments, is_json)),
            Self::Storage(group) => group.call(is_json, storage::run_storage_command),
            Self::Openapi => Ok(print_json(&kumo_http::build_openapi_document())?),
        }
    }
}

async fn print_console_link(client: &Client, is_json: bool) -> Result<()> {
    let accounts: serde_json::Value = client.get_json("/v1/accounts").await?;
    let token = accounts["link_token"].as_str().unwrap_or(client.token());
    let url = format!(
        "{}/#token={}",
        client.api_url(),
        crate::client::encode_path_segment(token)
    );
    Ok(print_result(is_json, &json!({"url": url}), &url)?)
}
