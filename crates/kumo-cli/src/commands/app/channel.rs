//! The lines that `kumo app` exchanges with its parent. `docs/formats/app.md` specifies them.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use kumo_node::Secrets;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);

type Lookups = HashMap<String, mpsc::Sender<Vec<IpAddr>>>;

/// The parent's requests and answers.
#[derive(Default)]
pub struct Channel {
    /// Cancelled at the end of standard input, which includes the parent's death.
    pub input_end: CancellationToken,
    pub status_request: Notify,
    lookups: Mutex<Lookups>,
    next_lookup_id: AtomicU64,
}

/// Sends one line, with tabs for the line breaks in `text`.
pub fn send_event(name: &str, text: &str) {
    // If the parent has gone, the end of standard input stops this process.
    let _ = writeln!(io::stdout(), "{name} {}", text.replace(['\n', '\r'], "\t"));
}

pub fn read_line() -> Result<String> {
    Ok(io::stdin()
        .lines()
        .next()
        .context("standard input has ended")??)
}

pub fn read_secrets() -> Result<Secrets> {
    let line = read_line()?;
    let parse = || {
        let (seed, token) = line.split_once(' ')?;
        Secrets::new(hex::FromHex::from_hex(seed).ok()?, token)
    };
    parse().context(
        "expected a secret key of 64 hex digits, a space and an API token on standard input",
    )
}

impl Channel {
    /// Reads the rest of standard input on a new thread.
    pub fn start() -> io::Result<Arc<Self>> {
        let channel = Arc::new(Self::default());
        let reader = Arc::clone(&channel);
        std::thread::Builder::new()
            .name("kumo-app".to_owned())
            .spawn(move || {
                for line in io::stdin().lines().map_while(Result::ok) {
                    reader.handle_line(&line);
                }
                reader.input_end.cancel();
            })?;
        Ok(channel)
    }

    pub fn resolve_host(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let id = self
            .next_lookup_id
            .fetch_add(1, Ordering::Relaxed)
            .to_string();
        let (sender, receiver) = mpsc::channel();
        self.lock_lookups().insert(id.clone(), sender);
        send_event("resolve", &format!("{id} {host}"));
        let ips = receiver.recv_timeout(LOOKUP_TIMEOUT).ok();
        self.lock_lookups().remove(&id);
        ips.filter(|ips| !ips.is_empty())
            .ok_or_else(|| io::Error::other(format!("cannot resolve the host {host}")))
    }

    fn handle_line(&self, line: &str) {
        match Vec::from_iter(line.split_whitespace())[..] {
            ["status"] => self.status_request.notify_one(),
            ["addresses", id, ref ips @ ..] => {
                if let Some(sender) = self.lock_lookups().get(id) {
                    // An IPv6 address with a zone does not parse, and could not be dialed.
                    let _ = sender.send(ips.iter().filter_map(|ip| ip.parse().ok()).collect());
                }
            }
            _ => tracing::warn!(
                "ignoring a line of standard input; expected `status` or `addresses`"
            ),
        }
    }

    fn lock_lookups(&self) -> MutexGuard<'_, Lookups> {
        self.lookups.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
