//! Decides which peers a node dials and which links it keeps.

mod link;

pub use link::{Address, Lane, LinkId, LinkKind, MemberSet};
