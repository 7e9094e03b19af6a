//! The stock, task and key-value ledger.
