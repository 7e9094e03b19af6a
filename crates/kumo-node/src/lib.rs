//! The embeddable node.

mod directory;
mod error;
mod identity;
mod marker;
mod settings;

pub use directory::DataDirectory;
pub use error::SetupError;
pub use identity::{Identity, create_genesis, generate_keypair, generate_random_bytes};
pub use settings::{DEFAULT_API_ADDRESS, DEFAULT_LISTEN_ADDRESS, Settings};
