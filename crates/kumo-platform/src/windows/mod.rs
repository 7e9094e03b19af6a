//! Windows 10 and later.

#![allow(unsafe_code, reason = "it calls the Windows API")]

pub mod boot;
mod ffi;
pub mod file;
pub mod permissions;
pub mod process;
