//! Names of the nodes and sites of a cluster.

/// Returns `hub-00`, `hub-01` and so on. A hub's site has the same name.
pub fn format_hub_name(index: usize) -> String {
    format!("hub-{index:02}")
}

/// Returns `device-0000`, `device-0001` and so on.
pub fn format_device_name(index: usize) -> String {
    format!("device-{index:04}")
}

/// Returns `camp-00`, `camp-01` and so on.
pub fn format_camp_name(index: usize) -> String {
    format!("camp-{index:02}")
}

/// Inverts [`format_device_name`].
pub fn parse_device_index(name: &str) -> Option<usize> {
    let index = name.strip_prefix("device-")?.parse().ok()?;
    (format_device_name(index) == name).then_some(index)
}
