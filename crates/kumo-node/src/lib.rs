//! A kumo node to embed in a program.
//!
//! A [`Node`] saves operations in its own signed log, exchanges logs with its peers, and folds all of
//! them, in the same order on every node, into the rows of a view. The rules of that fold are an
//! [`Application`](view::Application): the `kumo` binary uses `kumo_ledger::Ledger`, and
//! `examples/seat_booking.rs` defines its own.
//!
//! ```
//! use std::time::Duration;
//!
//! use kumo_ledger::{Ledger, parse_operation, query};
//! use kumo_node::view::ViewKind;
//! use kumo_node::{DataDirectory, Identity, Node, NodeOptions, Settings, WriteOptions};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let root = tempfile::tempdir()?;
//! # let path = root.path().join("node");
//! let directory = DataDirectory::new(path);
//! # let directory = directory.with_runtime_directory(root.path());
//! let settings = Settings {
//!     listen: Some("127.0.0.1:0".parse()?),
//!     discovery: Some(false),
//!     ..Settings::default()
//! };
//! directory.initialize(&Identity::generate_founder("hub", &Ledger)?, &settings)?;
//!
//! let timeout = Duration::from_secs(60);
//! let node = Node::start(&directory, Ledger, NodeOptions::default())?;
//! node.wait_for_view(ViewKind::Latest, timeout, |_| true).await?;
//!
//! let operation = parse_operation(br#"{"type": "kv.put", "key": "colour", "value": "red"}"#)?;
//! let saved = node.write_operations(vec![operation], WriteOptions::default()).await?;
//! assert!(node.wait_for_confirmation(saved.first, timeout).await?.is_confirmed);
//!
//! let rows = node.read_view(ViewKind::Confirmed)?;
//! assert_eq!(query::get_value(&rows, "colour")?.unwrap().value.get(), r#""red""#);
//! node.shutdown().await?;
//! # Ok(())
//! # }
//! ```

mod automatic_writes;
mod budget;
mod bundle;
mod damaged_inodes;
mod data_format;
mod decisions;
mod directory;
mod erasure;
mod error;
mod first_view;
mod hub_queries;
mod identity;
mod inspection;
mod invitation;
mod key_locks;
mod link_status;
mod lost_decisions;
mod marker;
mod node;
mod origin;
mod receipts;
mod recovery;
mod repeated_writes;
mod restrictions;
mod row_delivery;
mod rules_upgrade;
mod runtime;
mod searches;
mod settings;
mod shortages;
mod view_load;
mod waivers;

#[cfg(feature = "fuzzing")]
pub use {
    bundle::framing::{build_encryption_seeds, check_bundle_encryption, check_bundle_framing},
    invitation::check_invitation,
    recovery::decode_slices,
};

pub use budget::{DemandGuard, ParseBudgetError, UplinkBudget};
pub use bundle::{
    BundleError, BundleHeader, BundleKey, BundleKeys, BundleRecipient, ExportOptions,
    ParseKeyError, encode_bundle,
};
pub use decisions::is_decided;
pub use directory::{DataDirectory, is_valid_token};
pub use erasure::{Erasure, Inventory};
pub use error::{NodeError, SetupError};
pub use first_view::{download_first_view, download_first_view_with};
pub use hub_queries::MAX_ANSWER_BYTES;
pub use identity::{Identity, Secrets, create_genesis, generate_keypair, generate_random_bytes};
pub use inspection::LinkCounters;
pub use invitation::{Invitation, InvitationError, MAX_INVITATION_LIFETIME};
pub use kumo_replica::{
    BlockedWriter, ChainFault, ChangeOptions, ConfirmerState, FleetMember, HubCondition, HubHealth,
    HubStatus, Idempotency, KeyPrefix, MemberLag, MemberProfile, MergeProgress, PeerStatus,
    RequestError, SiteMerge, SiteReport, SnapshotProgress, Status, Transfer, TransferUnit,
    UplinkStatus, Waiver, compute_key_prefix, format_names, get_day,
};
pub use kumo_transport::{MAX_SITE_BYTES, is_hub_site};
pub use node::{Node, NodeOptions, SavedEntries, WriteOptions};
pub use receipts::{
    ReceiptError, check_attachment, is_confirmed, is_settled, read_own_receipt, read_own_receipts,
    read_receipt,
};
pub use recovery::{
    FollowSummary, MergeSummary, RecoveryError, Takeover, export_without_key, follow_chain,
};
pub use row_delivery::{Recipient, RowDelivery};
pub use runtime::allocator::release_thread_memory;
#[cfg(feature = "mimalloc")]
pub use runtime::allocator::{Allocator, configure_allocator};
pub use settings::{DEFAULT_API_ADDRESS, DEFAULT_LISTEN_ADDRESS, Settings, resolve_address};
pub use {kumo_chain as chain, kumo_clock as clock, kumo_log as log};

pub mod view {
    //! What an application implements, and what a program reads from a view.

    pub use kumo_view::{
        AdditiveHash, Application, ConfirmedHistory, ConfirmedOutcome, Conflict, Context, Digest,
        Displacement, Event, EventPage, FIRST_RESERVED_KEY_BYTE, HistoryItem, HistorySearch,
        HistoryService, HubClocks, KeyList, MAX_VALUE_BYTES, MAX_WRITTEN_BYTES, OrderedOperation,
        Outcome, OutcomeCode, Periods, Preparation, REQUEST_WINDOW_LENGTH, Raise, Reason, Receipt,
        Reconciler, Refusal, RequestPart, RowReader, RowVisitor, RowWriter, Rows, SearchContext,
        Slot, Transaction, ViewError, ViewKind, ViewReader, ViewStatus, Writer, WriterView,
        reference,
    };
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/library.md")]
struct LibraryManual;
