//! Records what a policy replaces, so that a merge lets it replace nothing else.

use kumo_view::ViewError;

use super::Preparer;
use crate::operation::{Instance, Observed, Policy};
use crate::rows::{HoldRow, LotRow, Table};

impl Preparer<'_> {
    pub(super) fn observe_policy(
        &mut self,
        policy: &Policy<'_>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        let has_rules_6 = self.executor.has_rules_6();
        match *policy {
            Policy::SetMemberSites { sites, .. } => {
                for site in sites.unwrap_or_default().iter() {
                    self.check_name(Table::Site, site)?;
                }
            }
            Policy::SetLot { item, lot, .. }
                if has_rules_6 && self.executor.context.writer.is_admin =>
            {
                let row: LotRow =
                    (self.executor.find_record(Table::Lot, &[item, lot])).unwrap_or_default();
                observed.counter = Some(LotRow::encode_observed_date(row.expires_on));
            }
            Policy::ReleaseHold(name) if has_rules_6 => {
                let slot = self.executor.resolve_row(Table::Hold, &[name]);
                let instance =
                    (self.executor.transaction.get(slot)).map_or(0, HoldRow::compute_instance);
                observed.instance = Some(Instance::Stamp(instance));
            }
            _ => {}
        }
        Ok(())
    }
}
