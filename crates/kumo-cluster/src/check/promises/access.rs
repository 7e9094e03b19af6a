//! A removed member shows nothing that was confirmed after its removal.

use super::failures::parse_change;
use super::{Index, Promise, Report};
use crate::check::fault::Interval;
use crate::check::record::{Failure, Request};

/// A period in which a node was no member.
pub(super) struct Removal {
    /// The confirmed length of the checkpoint that removed it.
    pub confirmed_length: u64,
    /// From the first request that may have removed it to the request that added it again.
    pub interval: Interval,
    /// The position of the entry that added it again.
    pub readmission_position: Option<u64>,
}

pub(super) fn check_removed_members(index: &Index<'_>, report: &mut Report) {
    for (node, events) in index.events_by_node.iter().enumerate() {
        for removal in &index.removals_by_node[node] {
            report.add_count("removals_of_running_nodes", 1);
            let earlier = events
                .iter()
                .take_while(|event| event.interval.end < removal.interval.end);
            for event in earlier {
                if (event.get_lengths())
                    .is_some_and(|shown| shown.confirmed_length > removal.confirmed_length)
                {
                    let problem = "a removed member has checkpoints that follow its removal";
                    index.report_event(report, Promise::Access, problem, event);
                }
            }
        }
    }
}

pub(super) fn list_removals(index: &Index<'_>, node: usize) -> Vec<Removal> {
    let (record, mut removals) = (index.record, Vec::<Removal>::new());
    for (position, changes) in &index.applied_changes {
        let Some(change) = changes
            .iter()
            .find(|change| parse_change(change).0 == record.nodes[node])
        else {
            continue;
        };
        let find_request_time = |earliest: f64| {
            let mut requests = index.membership_events.iter().filter(|event| {
                matches!(&event.request, Request::Membership { changes: sent } if sent.last() == changes.last())
                    && !event.response.as_ref().is_err_and(Failure::is_refusal)
            });
            let request = requests.find(|event| event.interval.start >= earliest);
            request.map_or(earliest, |event| event.interval.start)
        };
        let last_end = removals.last().map_or(0.0, |removal| removal.interval.end);
        match (change["type"] == "member.remove", removals.last_mut()) {
            (false, Some(last)) if last_end.is_infinite() => {
                last.interval.end = find_request_time(0.0);
                last.readmission_position = Some(*position);
            }
            (true, _) if last_end.is_finite() => {
                let mut lengths = record.checkpoints.iter().map(|item| item.confirmed_length);
                let (start, end) = (find_request_time(last_end), f64::INFINITY);
                removals.push(Removal {
                    confirmed_length: lengths.find(|length| length > position).unwrap_or(u64::MAX),
                    interval: Interval { start, end },
                    readmission_position: None,
                });
            }
            _ => {}
        }
    }
    removals
}
