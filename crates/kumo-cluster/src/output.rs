//! Results on standard output, and progress on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::time::Instant;

use serde::Serialize;

static FIRST_STEP: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Prints `value` as one line of JSON if `is_json` is set, and otherwise `text`.
pub fn print_result(
    is_json: bool,
    value: &impl Serialize,
    text: &dyn Display,
) -> anyhow::Result<()> {
    let line = if is_json {
        serde_json::to_string(value)?
    } else {
        text.to_string()
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// Reports the start of a step, with the time since the first one.
pub fn print_step(description: impl Display) {
    // Progress is optional, so a closed standard error is ignored.
    let _ = writeln!(
        io::stderr(),
        "[{:7.1} s] {description}",
        FIRST_STEP.elapsed().as_secs_f64()
    );
}
