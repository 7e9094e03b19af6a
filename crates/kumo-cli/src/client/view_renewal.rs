//! Keeps a pinned view from expiring while the command's thread blocks on its standard output.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Client;

impl Client {
    /// Reads the view with `view_id` once per `interval`, until the returned guard is dropped.
    pub(super) fn start_view_renewal(&self, view_id: u64, interval: Duration) -> Result<DropGuard> {
        // The connections of `self` run on the blocked thread.
        let client = Self::new(&self.api_url, self.token.clone())?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let renew_view = async move {
            loop {
                tokio::time::sleep(interval).await;
                let request = client
                    .build_request(Method::GET, "/v1/sites")
                    .query(&[("view_id", view_id), ("limit", 1)]);
                // The request for the next page reports a lasting failure.
                let _ = client.send_request(request).await;
            }
        };
        let cancellation = CancellationToken::new();
        let task = cancellation.clone().run_until_cancelled_owned(renew_view);
        std::thread::Builder::new().spawn(move || runtime.block_on(task))?;
        Ok(cancellation.drop_guard())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_view_is_renewed_while_the_runtime_is_blocked_and_after_a_failure() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(
            &listener.local_addr().unwrap().to_string(),
            "token".to_owned(),
        )
        .unwrap();
        let _renewal = client
            .start_view_renewal(7, Duration::from_millis(1))
            .unwrap();
        let lines = listener
            .incoming()
            .filter_map(|stream| BufReader::new(stream.ok()?).lines().next()?.ok());
        let renewals = lines.take(20).filter(|line| line.contains("view_id=7"));
        assert_eq!(renewals.take(3).count(), 3);
    }
}
