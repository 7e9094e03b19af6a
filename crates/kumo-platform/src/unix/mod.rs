//! Linux and macOS.

pub mod boot;
pub mod file;
pub mod permissions;
pub mod process;
