//! Tests of real transports on loopback.

mod admission;
mod links;
mod measurements;
mod quic;
mod routes;
mod stalls;
mod support;
