//! Resolves host names outside tokio's blocking pool, and keeps the last results for an outage of DNS.
//!
//! A lookup cannot be cancelled, and takes many seconds while DNS is silent. In the pool, a few of them
//! would hold up the application's own work.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use kumo_sync::topology::Address;
use parking_lot::Mutex;
use tokio::{sync::broadcast, time::timeout};

use crate::hint_file::HintFile;

/// How long a dial waits for a lookup if the name has an earlier result.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The most names whose results are kept.
const MAX_KEPT_NAMES: usize = 2_048;
const FILE_NAME: &str = "resolved-names";

type Results = BTreeMap<Address, Vec<SocketAddr>>;

/// The last result of each name, sorted. The handshake detects one that has become another node's.
static LAST_RESULTS: Mutex<Results> = Mutex::new(BTreeMap::new());
static CHANGE_COUNT: AtomicU64 = AtomicU64::new(0);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// The lookups in progress. Each address has at most one thread.
static LOOKUPS: Mutex<BTreeMap<Address, broadcast::Sender<LookupResult>>> =
    Mutex::new(BTreeMap::new());

pub(crate) async fn resolve_address(address: &Address) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.as_str().parse() {
        return Ok(vec![literal]);
    }
    let lookup = async {
        let result = subscribe_to_lookup(address)?.recv().await;
        result.map_err(io::Error::other)?.map_err(io::Error::other)
    };
    let Some(last_result) = LAST_RESULTS.lock().get(address).cloned() else {
        return lookup.await;
    };
    Ok((timeout(LOOKUP_TIMEOUT, lookup)
        .await
        .ok()
        .and_then(Result::ok))
    .unwrap_or(last_result))
}

/// Resolves a name that has no result yet, so that a failover to it needs no DNS.
pub(crate) fn prefetch_address(address: &Address) {
    if address.as_str().parse::<SocketAddr>().is_err() && !LAST_RESULTS.lock().contains_key(address)
    {
        subscribe_to_lookup(address).ok();
    }
}

fn keep_result(address: &Address, mut result: Vec<SocketAddr>) {
    result.sort();
    let mut results = LAST_RESULTS.lock();
    let has_changed = match results.get(address) {
        Some(last_result) => *last_result != result,
        None => results.len() < MAX_KEPT_NAMES,
    };
    if has_changed && !result.is_empty() {
        results.insert(address.clone(), result);
        CHANGE_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// The file that carries the last results over a restart. Its loss or damage is harmless.
pub(crate) struct SavedNames {
    file: Option<HintFile>,
    saved_change_count: u64,
}

impl SavedNames {
    /// Reads the file beside `address_file`.
    pub fn load(address_file: Option<&Path>) -> Self {
        let file = address_file.map(|path| HintFile::new(path.with_file_name(FILE_NAME)));
        let results: Option<Results> = file.as_ref().and_then(HintFile::read_value);
        for (address, result) in results.unwrap_or_default() {
            LAST_RESULTS.lock().entry(address).or_insert(result);
        }
        Self {
            file,
            saved_change_count: 0,
        }
    }

    /// Writes the file on another thread, if a result has changed.
    pub fn save_changes(&mut self) {
        let change_count = CHANGE_COUNT.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.saved_change_count, change_count) != change_count
            && let Some(file) = &self.file
        {
            file.write_value(&*LAST_RESULTS.lock());
        }
    }
}

fn subscribe_to_lookup(address: &Address) -> io::Result<broadcast::Receiver<LookupResult>> {
    let mut lookups = LOOKUPS.lock();
    if let Some(sender) = lookups.get(address) {
        return Ok(sender.subscribe());
    }
    let name = address.clone();
    thread::Builder::new()
        .name("kumo-dns".to_owned())
        .spawn(move || {
            let result = kumo_platform::resolve_address(name.as_str());
            if let Ok(result) = &result {
                keep_result(&name, result.clone());
            }
            if let Some(sender) = LOOKUPS.lock().remove(&name) {
                // Every dial may have been cancelled meanwhile.
                sender.send(result.map_err(Arc::new)).ok();
            }
        })?;
    let (sender, receiver) = broadcast::channel(1);
    lookups.insert(address.clone(), sender);
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::hint_file::encode_file;

    #[tokio::test]
    async fn a_failed_lookup_returns_the_result_of_an_earlier_process() {
        // Without a port, the lookup fails before any query is sent.
        let (address, expected) = (
            Address::new("hub.invalid"),
            vec![([127, 0, 0, 1], 9).into()],
        );
        let directory = tempfile::tempdir().unwrap();
        let mut bytes = encode_file(&Results::from([(address.clone(), expected.clone())]));
        for expected in [None, Some(expected)] {
            bytes[3] ^= 1;
            fs::write(directory.path().join(FILE_NAME), &bytes).unwrap();
            SavedNames::load(Some(&directory.path().join("addresses")));
            assert_eq!(resolve_address(&address).await.ok(), expected);
        }
    }
}
