//! An application with only the required methods.

use kumo_node::log::Hash;
use kumo_node::view::{Application, Context, KeyList, Outcome, Reason, Slot, Transaction};

pub const ROW_KEY: &[u8] = b"hash";

/// Hashes each operation into one row, which therefore depends on the whole order.
pub struct HashChain;

pub fn extend_hash(previous: &[u8], operation: &[u8]) -> Vec<u8> {
    Hash::compute("hash-chain", &[previous, operation])
        .0
        .to_vec()
}

impl Application for HashChain {
    fn name(&self) -> &'static str {
        "hash-chain"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[]
    }

    fn declare_keys(&self, _: &[u8], keys: &mut KeyList) {
        keys.push(ROW_KEY);
    }

    fn apply(&self, operation: &[u8], _: &Context<'_>, rows: &mut dyn Transaction) -> Outcome {
        let hash = extend_hash(rows.get(Slot::declared(0)).unwrap_or_default(), operation);
        rows.put(Slot::declared(0), &hash);
        Outcome::Applied
    }
}
