//! Finds storage errors in the logs of a launcher's nodes.

use anyhow::bail;

use super::Cluster;

impl Cluster {
    /// Fails if a local node has logged an error, or a warning about a failed action.
    pub fn check_logs(&self) -> anyhow::Result<()> {
        let local_nodes = self.nodes.iter().filter(|node| node.is_local());
        let mut errors = local_nodes.filter_map(|node| {
            let text = self.directory.read_log(&node.name);
            let line = text.lines().find(|line| is_error_line(line))?;
            Some(format!("{}: {line}", node.name))
        });
        match errors.next() {
            Some(first) => bail!("{} nodes logged an error; {first}", errors.count() + 1),
            None => Ok(()),
        }
    }
}

fn is_error_line(line: &str) -> bool {
    match line.split_whitespace().nth(1) {
        Some("ERROR") => true,
        Some("WARN") => ["cannot ", "failed", "os error"]
            .iter()
            .any(|text| line.contains(text)),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disk_is_an_error_and_a_lost_link_is_not() {
        let time = "2027-01-08T03:30:00.000000Z";
        assert!(is_error_line(&format!(
            "{time}  WARN kumo_replica: cannot store checkpoints: No space left on device"
        )));
        assert!(!is_error_line(&format!(
            "{time}  INFO kumo_transport: link failed (os error 104)"
        )));
    }
}
