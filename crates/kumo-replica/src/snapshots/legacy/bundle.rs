//! Carrying a confirmer's choice of legacy rows in a bundle.

use bytes::Bytes;
use kumo_log::{Domain, codec};
use kumo_view::find_legacy_end;

use super::{LegacyAgreement, Record, reports::SignedPage};
use crate::{
    RequestError, environment::Environment, records::RecordKind,
    replication::bundle::to_invalid_record, storage::ChainStorage,
};

/// The directory of a batch without runs, after which earlier releases import nothing; then a tag and its version.
const BATCH_PREFIX: &[u8] = b"\x01\x00legacy\x01";

/// Whether the batch record `bytes` of a bundle has a page of legacy rows instead of entries.
pub fn is_legacy_page(bytes: &[u8]) -> bool {
    bytes.starts_with(BATCH_PREFIX)
}

impl LegacyAgreement {
    /// Refuses a confirmer's backup without the choice, since its restore could change confirmed outcomes.
    pub fn check_backup(
        &self,
        storage: &ChainStorage,
        env: &Environment,
    ) -> Result<(), RequestError> {
        let needs_choice = self.view.application().get_legacy_table().is_some()
            && find_legacy_end(storage.chain()).is_some()
            && !matches!(self.record, Record::Chosen(_));
        // A halted confirmer cannot choose, and `recover choose-chain` needs its bundle.
        match needs_choice
            && storage.is_confirmer(&env.key())
            && !RecordKind::Conflict.is_present(storage)
        {
            true => Err(RequestError::LegacyChoicePending),
            false => Ok(()),
        }
    }

    /// Encodes the choice as batch records. There are none if it has no key, or no confirmer's signature.
    pub fn export_pages(&self, storage: &ChainStorage, env: &Environment) -> Vec<Bytes> {
        let (Record::Chosen(choice), Some(end_index)) =
            (&self.record, find_legacy_end(storage.chain()))
        else {
            return Vec::new();
        };
        let encode_batch = |page: &SignedPage| {
            Bytes::from([BATCH_PREFIX, &codec::encode(&(end_index, page))].concat())
        };
        if choice.rows.is_empty() {
            Vec::new()
        } else if storage.is_confirmer(&env.key()) {
            let pages = choice.build_report().sign_pages(env);
            pages.iter().map(encode_batch).collect()
        } else {
            choice.signed_pages.iter().map(encode_batch).collect()
        }
    }

    /// Adds the batch record `bytes`, for which [`is_legacy_page`] holds, to the imported choice.
    pub fn import_page(&mut self, env: &Environment, bytes: &[u8]) -> Result<(), RequestError> {
        let (end_index, page): (u64, SignedPage) =
            codec::decode("legacy page", &bytes[BATCH_PREFIX.len()..])
                .map_err(to_invalid_record)?;
        if !(page.signer).verify(
            Domain::Outcomes,
            &env.database(),
            &page.bytes,
            &page.signature,
        ) {
            return Err(to_invalid_record(
                "the signature of the legacy rows is invalid",
            ));
        }
        self.imported_end_index = end_index;
        self.import.add_page(page);
        Ok(())
    }

    /// Adopts the imported choice once the chain has the exporter's raise of the rules, and its signer as a confirmer.
    /// A call after each record precedes the view's next target, so that the view needs no replay.
    pub fn adopt_imported_choice(&mut self, storage: &ChainStorage) {
        if (self.import.get_signer()).is_some_and(|signer| storage.is_confirmer(&signer))
            && find_legacy_end(storage.chain()) == Some(self.imported_end_index)
            && let Some(choice) = self.import.build_choice()
        {
            self.import = Default::default();
            self.handle_signed_choice(choice);
        }
    }
}
