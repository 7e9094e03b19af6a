//! The application trait and the view engine.
