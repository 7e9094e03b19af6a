//! Tests of real transports on loopback.

mod admission;
mod interfaces;
mod links;
mod measurements;
mod quic;
mod routes;
mod stalls;
mod support;
