//! The demo's protected insulin: each offline camp can issue only the share that a hub has set aside for it.

use std::fmt;

use anyhow::{bail, ensure};
use serde::Serialize;
use serde_json::{Value, json};

use super::{Demo, Issue, SITES};
use crate::client::{ClientError, MAX_PAGE_SIZE, Page, Receipt, repeat_until};

const SHARE_QUANTITY: usize = 4;
/// A share that keeps half of its quantity is not refilled.
const ISSUED_QUANTITY: usize = SHARE_QUANTITY / 2;
const HOLDER_COUNT: usize = SITES.as_flattened().len();
/// The hub keeps one share.
const TOTAL_QUANTITY: usize = SHARE_QUANTITY * (HOLDER_COUNT + 1);

/// Each camp's issue from its share, after its node refused the issue of all insulin.
#[derive(Serialize)]
pub(super) struct ShareIssues(Vec<Issue>);

fn build_issue(quantity: usize) -> Value {
    json!({"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": quantity})
}

fn is_automatic(operation: &Value) -> bool {
    let has_prefix = |field: &str, prefix| {
        (operation[field].as_str()).is_some_and(|text| text.starts_with(prefix))
    };
    has_prefix("note", "automatic ") || has_prefix("type", "escrow.")
}

impl Demo {
    /// Protects the depot's insulin, and waits until every node has the confirmed shares. Returns the protection's position.
    pub(super) async fn protect_insulin(&self) -> anyhow::Result<u64> {
        let admin = self.cluster.get_client(0);
        let start = admin.get_digest().await?.confirmed_length;
        self.write(
            0,
            &json!({"type": "item.set", "item": "insulin", "protected": true}),
        )
        .await?;
        self.write(0, &json!({"type": "stock.receive", "site": "depot", "item": "insulin", "quantity": TOTAL_QUANTITY})).await?;
        let is_complete = |items: &Vec<Value>| {
            let iter_writers = |operation_type: &'static str| {
                (items.iter())
                    .filter(move |item| item["operation"]["type"] == operation_type)
                    .map(|item| &item["writer"])
            };
            let has_acknowledged = |node: usize| {
                iter_writers("escrow.acknowledge")
                    .any(|name| *name == self.cluster.get_nodes()[node].name)
            };
            // A division that precedes the protection's confirmation is followed by an empty one, which ends its wait.
            let ends_wait = |item: &Value| {
                item["operation"]["type"] == "escrow.divide"
                    && item["operation"]["observed_counter"].is_number()
            };
            items.iter().any(ends_wait) && self.cluster.list_nodes().skip(1).all(has_acknowledged)
        };
        repeat_until(|| self.list_automatic_entries(start), is_complete).await?;
        self.cluster
            .wait_for_confirmed_length(self.cluster.list_nodes(), admin.get_digest().await?.length)
            .await?;
        Ok(start)
    }

    async fn list_automatic_entries(&self, start: u64) -> Result<Vec<Value>, ClientError> {
        let path = format!("/v1/history?from={start}&limit={MAX_PAGE_SIZE}");
        let mut page: Page<Value> = self.cluster.get_client(0).get_json(path).await?;
        page.items.retain(|item| is_automatic(&item["operation"]));
        Ok(page.items)
    }

    /// No client has a receipt of the automatic entries from `start` on, and the verifier accepts only recorded operations.
    pub(super) async fn record_automatic_entries(&self, start: u64) -> anyhow::Result<()> {
        for item in self.list_automatic_entries(start).await? {
            self.saved.record(
                item["writer"].as_str().unwrap_or_default(),
                item["id"].as_str().unwrap_or_default(),
                &item["operation"].to_string(),
            )?;
        }
        Ok(())
    }

    /// Checks that the offline `node` cannot issue all insulin, and draws on its share.
    pub(super) async fn issue_share(&self, node: usize) -> anyhow::Result<Receipt> {
        let client = self.cluster.get_client(node);
        match client
            .fetch_body(client.build_write(&build_issue(TOTAL_QUANTITY).to_string(), ""))
            .await
        {
            Err(ClientError::Refused { code, .. }) if code == "not_owner" => {
                self.write(node, &build_issue(ISSUED_QUANTITY)).await
            }
            Err(error) => Err(error.into()),
            Ok(_) => bail!(
                "{} issued more than its share of the insulin",
                client.get_name()
            ),
        }
    }
}

impl TryFrom<Vec<Issue>> for ShareIssues {
    type Error = anyhow::Error;

    fn try_from(issues: Vec<Issue>) -> anyhow::Result<Self> {
        for issue in &issues {
            ensure!(
                issue.offline.guaranteed && issue.confirmed.outcome == "applied",
                "the issue of a share was not guaranteed and applied:\n{issue}"
            );
        }
        Ok(Self(issues))
    }
}

impl fmt::Display for ShareIssues {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "The protected insulin needed no reservation. Each camp was refused all {TOTAL_QUANTITY} boxes, and issued {ISSUED_QUANTITY} of its {SHARE_QUANTITY}:"
        )?;
        self.0
            .iter()
            .try_for_each(|issue| write!(formatter, "\n{issue}"))
    }
}
