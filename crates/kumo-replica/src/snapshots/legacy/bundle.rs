//! Carrying the choice of legacy rows in a bundle, or else the exporter's own rows.

use bytes::Bytes;
use kumo_log::{Domain, codec};
use kumo_store::StoreError;
use kumo_view::{LegacyRows, ViewKind, find_legacy_end};

use super::{
    Assumption, LegacyAgreement, Record,
    reports::{ExportError, Provenance, Report, SignedPage, compute_hash},
};
use crate::{
    RequestError,
    context::{environment::Environment, records::RecordKind, storage::ChainStorage},
    replication::bundle::to_invalid_record,
};

/// The directory of a batch without runs, after which earlier releases import nothing; then a tag and its version.
const BATCH_PREFIX: &[u8] = b"\x01\x00legacy\x01";

/// Whether the batch record `bytes` of a bundle has a page of legacy rows instead of entries.
pub fn is_legacy_page(bytes: &[u8]) -> bool {
    bytes.starts_with(BATCH_PREFIX)
}

/// Returns the key and the value of the [`RecordKind::ImportedRows`] record with `rows`.
fn encode_import_record(rows: &LegacyRows) -> (Vec<u8>, Vec<u8>) {
    let value = codec::encode(rows);
    let hash = codec::encode(&compute_hash(&value));
    (RecordKind::ImportedRows.build_key(&hash), value)
}

impl LegacyAgreement {
    /// Refuses a confirmer's backup without the choice, since the other confirmers may have shown other rows.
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

    /// Encodes the choice as batch records. Without a confirmer's signature, they have the rows of a verified view.
    pub fn export_pages(&self, storage: &ChainStorage, env: &Environment) -> Vec<Bytes> {
        let table = self.view.application().get_legacy_table();
        let (Some(table), Some(end_index)) = (table, find_legacy_end(storage.chain())) else {
            return Vec::new();
        };
        let pages = match &self.record {
            // An empty choice is exported too, since a pruned node cannot derive it.
            Record::Chosen(choice) if storage.is_confirmer(&env.key()) => {
                choice.build_report().sign_pages(env)
            }
            Record::Chosen(choice) if !choice.signed_pages.is_empty() => {
                choice.signed_pages.clone()
            }
            // A hub that is restored from such a bundle waits for the rows.
            _ if !self.has_valid_rows() => Vec::new(),
            _ => {
                // A device may have pruned the history that has the keys, so the importer selects them.
                let rows = (self.view.read(ViewKind::Confirmed))
                    .filter(|reader| reader.chain().checkpoint_count() >= end_index)
                    .and_then(|reader| table.read_all_rows(&reader).ok());
                rows.map_or_else(Vec::new, |rows| {
                    let (provenance, rows) = (Provenance::Exported, rows.into());
                    Report { provenance, rows }.sign_pages(env)
                })
            }
        };
        let encode_batch = |page: &SignedPage| {
            Bytes::from([BATCH_PREFIX, &codec::encode(&(end_index, page))].concat())
        };
        pages.iter().map(encode_batch).collect()
    }

    /// Adds the batch record `bytes`, for which [`is_legacy_page`] holds, to the imported choice.
    pub fn import_page(
        &mut self,
        storage: &ChainStorage,
        env: &Environment,
        bytes: &[u8],
    ) -> Result<(), RequestError> {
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
        let has_conflict = self.assumption == Some(Assumption::Refused)
            && self.export_error == Some(ExportError::Conflicting);
        self.preferred_rows = (self.import.get_rows()).filter(|rows| {
            has_conflict && storage.get_record(&encode_import_record(rows).0).is_some()
        });
        Ok(())
    }

    /// Adopts the imported choice once the chain has the exporter's raise of the rules, and its signer as a confirmer.
    /// A call after each record precedes the view's next target, so that the view needs no replay.
    pub fn adopt_imported_choice(&mut self, storage: &mut ChainStorage) -> Result<(), StoreError> {
        let Some(signer) = (self.import.get_signer())
            .filter(|_| find_legacy_end(storage.chain()) == Some(self.imported_end_index))
        else {
            return Ok(());
        };
        if storage.is_confirmer(&signer)
            && let Some(choice) = self.import.build_choice()
        {
            self.import = Default::default();
            self.handle_signed_choice(choice);
        } else if matches!(self.record, Record::Replayed)
            && storage.chain().membership().get_member(&signer).is_some()
            && let Some(rows) = self.import.get_rows()
            && !self.imported_rows.contains(&rows)
        {
            let (key, value) = encode_import_record(&rows);
            if storage.get_record(&key).is_none() {
                storage.put_record(&key, value)?;
                self.imported_rows.insert(rows);
            }
        }
        Ok(())
    }
}
