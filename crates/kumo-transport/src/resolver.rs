//! Resolves host names outside tokio's blocking pool.
//!
//! A lookup cannot be cancelled, and takes many seconds while DNS is silent. In the pool, a few of them
//! would hold up the application's own work.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, thread};

use kumo_sync::topology::Address;
use parking_lot::Mutex;
use tokio::sync::broadcast;

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// The lookups in progress. Each address has at most one thread.
static LOOKUPS: Mutex<BTreeMap<Address, broadcast::Sender<LookupResult>>> =
    Mutex::new(BTreeMap::new());

pub(crate) async fn resolve_address(address: &Address) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.as_str().parse() {
        return Ok(vec![literal]);
    }
    let result = subscribe_to_lookup(address)?.recv().await;
    result.map_err(io::Error::other)?.map_err(io::Error::other)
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
            if let Some(sender) = LOOKUPS.lock().remove(&name) {
                // Every dial may have been cancelled meanwhile.
                sender.send(result.map_err(Arc::new)).ok();
            }
        })?;
    let (sender, receiver) = broadcast::channel(1);
    lookups.insert(address.clone(), sender);
    Ok(receiver)
}
