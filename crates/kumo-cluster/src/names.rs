//! Names of the nodes and sites of a cluster.

/// Returns `hub-00`, `hub-01` and so on. A hub's site has the same name.
pub fn format_hub_name(index: usize) -> String {
    format!("hub-{index:02}")
}

/// Returns `device-0000`, `device-0001` and so on.
pub fn format_device_name(index: usize) -> String {
    format!("device-{index:04}")
}

/// Returns `member-00000`, `member-00001` and so on, for members that have no process.
pub fn format_emulated_member_name(index: usize) -> String {
    format!("member-{index:05}")
}

/// Returns `camp-00`, `camp-01` and so on.
pub fn format_camp_name(index: usize) -> String {
    format!("camp-{index:02}")
}

/// Inverts [`format_camp_name`].
pub fn parse_camp_index(name: &str) -> Option<usize> {
    name.strip_prefix("camp-")?.parse().ok()
}

/// Inverts [`format_device_name`].
pub fn parse_device_index(name: &str) -> Option<usize> {
    let index = name.strip_prefix("device-")?.parse().ok()?;
    (format_device_name(index) == name).then_some(index)
}

/// Returns `truck-0`, `truck-1` and so on.
pub fn format_truck_name(index: usize) -> String {
    format!("truck-{index}")
}

/// The kind of a site, which its name determines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteKind {
    /// One confirmer. The name starts with `hub`.
    Hub,
    /// Devices behind the uplink of a truck. The name starts with `truck`.
    Truck,
    /// Devices behind any other uplink.
    Camp,
}

impl SiteKind {
    /// Returns the kind of the site named `site`.
    pub fn classify(site: &str) -> SiteKind {
        match site {
            _ if site.starts_with("hub") => SiteKind::Hub,
            _ if site.starts_with("truck") => SiteKind::Truck,
            _ => SiteKind::Camp,
        }
    }
}
