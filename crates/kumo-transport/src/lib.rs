//! TCP and mutual TLS links between members.
