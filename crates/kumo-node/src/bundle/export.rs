//! Writes a node's bundle, and selects who can read it.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Role};
use kumo_replica::{Reply, Request};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::encryption::KeyTable;
use super::framing::write_record;
use super::{
    BundleError, BundleHeader, BundleKey, BundleKeys, BundleRecipient, encode_length_record,
};
use crate::Node;

/// What a bundle has, and who can read it.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// The default is all checkpoints that the node has.
    pub first_checkpoint: Option<u64>,
    /// Whether the node's stored snapshot replaces the history before it.
    pub starts_at_view: bool,
    /// By default, a bundle is encrypted if it can be decrypted after the loss of every hub: it has `recipients`, or the
    /// database has a member that is no hub.
    pub encrypts: Option<bool>,
    /// Before this version of the application's rules, a member may run a program that cannot decrypt. Only `encrypts` or
    /// `recipients` then encrypt the bundle.
    pub min_rules_version: u32,
    /// Those who can decrypt it besides the current members and the exporter.
    pub recipients: Vec<BundleRecipient>,
    /// The key of the previous encrypted bundle of a series, which the recipients get too.
    pub previous_key: Option<BundleKey>,
}

impl ExportOptions {
    fn should_encrypt(&self, chain: &ChainState) -> bool {
        let has_device =
            || (chain.membership().members()).any(|member| !member.roles.contains(Role::Confirmer));
        self.encrypts.unwrap_or_else(|| {
            !self.recipients.is_empty()
                || (chain.rules_version() >= self.min_rules_version && has_device())
        })
    }
}

impl Node {
    /// Writes the node's unconfirmed entries, and its checkpoints from `first_checkpoint` on (by
    /// default, all that it has). A device that has pruned its history then adds its view. Returns the
    /// number of records. The output is encrypted to the members, unless all of them are hubs.
    pub async fn export_bundle(
        &self,
        first_checkpoint: Option<u64>,
        output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        let options = ExportOptions {
            first_checkpoint,
            ..ExportOptions::default()
        };
        self.export_bundle_with(options, output).await
    }

    /// Like [`export_bundle`](Self::export_bundle), but the node's stored snapshot replaces the history before it. Such
    /// a bundle starts any device, and is no backup.
    pub async fn export_view_bundle(
        &self,
        output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        let options = ExportOptions {
            starts_at_view: true,
            ..ExportOptions::default()
        };
        self.export_bundle_with(options, output).await
    }

    /// Like [`export_bundle`](Self::export_bundle), with all options.
    pub async fn export_bundle_with(
        &self,
        options: ExportOptions,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        let (mut record_count, mut cursor, mut key) = (0, None, None);
        let checkpoint_count = self.get_status().await?.checkpoint_count;
        loop {
            let is_first_page = cursor.is_none();
            let request = Request::ExportRecords {
                cursor: cursor.take(),
                first_checkpoint: options.first_checkpoint,
                starts_at_view: options.starts_at_view,
            };
            let reply = self.send_request(request).await?;
            let Reply::Records {
                mut records,
                next,
                chain,
            } = reply
            else {
                unreachable!("the reply to ExportRecords has records");
            };
            // A refused export writes nothing.
            if is_first_page {
                let mut header = BundleHeader::new_unencrypted(self.database());
                if options.should_encrypt(&chain) {
                    let key = key.insert(BundleKey::generate()).clone();
                    header.key_table = Some(self.build_key_table(key, &options, chain).await?);
                }
                output.write_all(&header.encode()).await?;
                // An empty node of an earlier release accepts only the genesis record first.
                records.insert(1, encode_length_record(checkpoint_count));
            }
            for record in records.iter().filter(|record| !record.is_empty()) {
                let age_file = key.as_ref().map(|key| key.encrypt_record(record));
                write_record(
                    &mut output,
                    record_count,
                    age_file.as_deref().unwrap_or(record),
                )
                .await?;
                record_count += 1;
            }
            cursor = next;
            if cursor.is_none() {
                write_record(&mut output, record_count, &[]).await?;
                output.flush().await?;
                return Ok(record_count);
            }
        }
    }

    async fn build_key_table(
        &self,
        key: BundleKey,
        options: &ExportOptions,
        chain: Box<ChainState>,
    ) -> std::io::Result<KeyTable> {
        let previous_key = options.previous_key.clone();
        let (own_key, mut recipients) = (
            self.public_key(),
            BTreeSet::from_iter(options.recipients.clone()),
        );
        let table = tokio::task::spawn_blocking(move || {
            let keys = chain
                .membership()
                .members()
                .map(|member| &member.key)
                .chain([&own_key]);
            recipients.extend(keys.filter_map(BundleRecipient::from_member_key));
            KeyTable::new(&BundleKeys { key, previous_key }, recipients)
        });
        Ok(table.await?)
    }
}
