//! The members that may store a missing entry, and their answers.
//!
//! A writer stored every dependency of its entries, so it counts as a holder until it answers otherwise. So does
//! each confirmer, which may have received the entry or its announcement during a partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_log::{EntryId, LogId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    context::storage::ChainStorage,
    rpc::{Method, RpcRequest},
};

/// Asks who may store these entries. For each, the response has such a member if its signer knows one, itself included.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HolderRequest(pub Vec<EntryId>);

impl RpcRequest for HolderRequest {
    const METHOD: Method = Method::ENTRY_HOLDERS;
    type Response = Vec<Option<PublicKey>>;
}

/// Asks a confirmer for the logs with missing entries, and the names of the members that may store each.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MissingLogsRequest;

impl RpcRequest for MissingLogsRequest {
    const METHOD: Method = Method::MISSING_LOGS;
    type Response = BTreeMap<LogId, BTreeSet<String>>;
}

/// How long a confirmer's answer is valid. It is renewed with each scan.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(40);

/// For each writer, the writers whose staged entries wait for a staged entry of that one.
pub(super) struct DependentWriters(BTreeMap<PublicKey, BTreeSet<PublicKey>>);

impl DependentWriters {
    pub fn new(storage: &ChainStorage) -> Self {
        let (graph, mut dependents) = (storage.graph(), BTreeMap::<_, BTreeSet<_>>::new());
        for (log, header, _) in graph.iter_logs() {
            for (writer, _) in graph.iter_waiting_writers(&log) {
                dependents.entry(header.writer).or_default().insert(writer);
            }
        }
        Self(dependents)
    }

    /// The members other than confirmers that wrote `log`, or depend on its missing entries, also indirectly.
    pub fn list_devices(&self, storage: &ChainStorage, log: &LogId) -> BTreeSet<PublicKey> {
        let graph = storage.graph();
        let mut pending = Vec::from_iter(graph.iter_waiting_writers(log).map(|(writer, _)| writer));
        let mut keys = BTreeSet::new();
        while let Some(key) = pending.pop() {
            if keys.insert(key) {
                pending.extend(self.0.get(&key).into_iter().flatten());
            }
        }
        keys.extend(graph.tail().find_header(log).map(|header| header.writer));
        keys.retain(|key| !storage.get_roles(key).is_empty() && !storage.is_confirmer(key));
        keys
    }
}

/// A member's last answer about one entry.
#[derive(Clone, Copy, Debug)]
pub(super) struct HolderAnswer {
    pub holder: Option<PublicKey>,
    pub received_at: Duration,
}

/// By missing entry and answering member.
pub(super) type HolderAnswers = BTreeMap<(EntryId, PublicKey), HolderAnswer>;
