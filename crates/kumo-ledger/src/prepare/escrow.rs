//! Refuses to take protected stock from a member that may still spend it offline.

use kumo_view::ViewError;

use super::Preparer;
use crate::reason::NOT_OWNER;
use crate::rows::{EscrowRow, Reservation, SiteRow, Table, decode_record, format_share_name};
use crate::rules::quote_name;

impl Preparer<'_> {
    /// An admin's membership may be stale. Once the `site.set` is confirmed, an owner that regains the writer role
    /// also sees its successor.
    pub(super) fn check_transfer(
        &mut self,
        site: &[u8],
        from: &[u8],
        to: &[u8],
    ) -> Result<(), ViewError> {
        if from == self.executor.writer() || site == EscrowRow::DEFAULT_SITE {
            return Ok(());
        }
        let value = self.view.confirmed.get(&Table::Site.encode_key(&[site]))?;
        let row: Option<SiteRow<'_>> = value.as_deref().map(decode_record).transpose()?;
        if row.and_then(|row| row.escrow_owner) != Some(to) {
            self.executor.reject(NOT_OWNER, || {
                format!("the `escrow_owner` {} is not confirmed", quote_name(to))
            });
        }
        Ok(())
    }

    /// Refuses a client's release of the reservation `name`, if that is another member's share.
    pub(super) fn check_share_release(&mut self, name: &[u8]) {
        let (slot, writer) = (
            self.executor.resolve_row(Table::Reservation, &[name]),
            self.executor.writer(),
        );
        if let Some(Ok(share)) = self.executor.transaction.get(slot).map(Reservation::decode)
            && share.holder != writer
            && name == format_share_name(share.holder, share.stock).as_bytes()
        {
            let holder = quote_name(share.holder);
            self.executor.reject(NOT_OWNER, || format!(
                "{holder} may still spend this share offline; release it on that device, or remove that member"));
        }
    }
}
