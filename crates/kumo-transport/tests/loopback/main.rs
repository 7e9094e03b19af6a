//! Tests of real transports on loopback.

mod admission;
mod links;
mod measurements;
mod routes;
mod support;
