//! What a node has shown must bound what it shows or writes later: its confirmed length (P2), the
//! position of its writes (P3), and its first answers after losing its disk.

use std::collections::BTreeMap;

use super::{Exemption, Index, Promise, Report};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Event, Request};

/// A value that a node showed at some time in `interval`.
#[derive(Clone, Copy)]
struct Sample<'a> {
    interval: Interval,
    value: u64,
    event: &'a Event,
}

pub(super) fn check_sessions(index: &Index<'_>, report: &mut Report) {
    for node in 0..index.record.nodes.len() {
        let mut session = Session {
            index,
            node,
            report,
        };
        session.check_confirmed_lengths();
        session.check_causality();
    }
}

struct Session<'a, 'b> {
    index: &'a Index<'a>,
    node: usize,
    report: &'b mut Report,
}

impl<'a> Session<'a, '_> {
    fn collect_samples(&self, get_value: impl Fn(&Event) -> Option<u64>) -> Vec<Sample<'a>> {
        let create_sample = |&event: &&'a Event| {
            Some(Sample {
                interval: event.interval,
                value: get_value(event)?,
                event,
            })
        };
        let events = self.index.events_by_node[self.node].iter();
        events.filter_map(create_sample).collect()
    }

    fn check_confirmed_lengths(&mut self) {
        let (index, node) = (self.index, self.node);
        let shown = self.collect_samples(|event| Some(event.get_lengths()?.confirmed_length));
        let mut reads = shown.clone();
        reads.retain(|sample| sample.event.is_read());
        let problem = "the confirmed length decreased";
        self.check_bounds(Promise::P2, problem, &shown, &reads, FaultKind::loses_disk);
        if !index.record.nodes[node].starts_with("hub") {
            return;
        }
        let (problem, resets) = ("answered before catching up", FaultKind::clears_boot_marker);
        self.check_bounds(Promise::CatchUp, problem, &shown, &reads, resets);
    }

    /// Compares final positions. An entry that is not in the final order bounds every position.
    fn check_causality(&mut self) {
        let index = self.index;
        let get_seen_length = |event: &Event| {
            let ends = event.get_entries().iter().map(|seen| {
                (index.find_entry(seen.id)).map_or(u64::MAX, |entry| entry.position + 1)
            });
            ends.chain([event.get_lengths()?.confirmed_length]).max()
        };
        let is_write = |event: &Event| matches!(event.request, Request::Write { .. });
        let mut writes = self.collect_samples(|event| {
            let first = event.get_entries().first().filter(|_| is_write(event))?;
            Some(index.find_entry(first.id)?.position)
        });
        // Any earlier attempt may have made the entry.
        for write in &mut writes {
            if let Request::Write { key } = write.event.request {
                write.interval.start = index.attempts[&key][0].interval.start;
            }
        }
        self.report.add_count("causality_checks", writes.len());
        let seen = self.collect_samples(get_seen_length);
        let problem = "a write precedes an entry that its node had shown";
        self.check_bounds(Promise::P3, problem, &seen, &writes, FaultKind::loses_disk);
    }

    /// Reports each of `samples` that is below one of `bounds` that ended before it began, unless a
    /// fault that satisfies `resets` is between them.
    fn check_bounds(
        &mut self,
        promise: Promise,
        problem: &str,
        bounds: &[Sample<'a>],
        samples: &[Sample<'a>],
        resets: fn(FaultKind) -> bool,
    ) {
        let (index, node) = (self.index, self.node);
        let faults: Vec<Interval> = (index.list_faults(node, resets))
            .map(|fault| fault.interval)
            .collect();
        let find_period = |sample: &Sample<'_>| {
            let is_clear = !faults.iter().any(|fault| fault.overlaps(sample.interval));
            let is_earlier = |fault: &&Interval| fault.end < sample.interval.start;
            is_clear.then(|| faults.iter().filter(is_earlier).count())
        };
        // Per period between faults, the bounds that raise the maximum, by end time.
        let mut maxima: BTreeMap<usize, Vec<Sample<'_>>> = BTreeMap::new();
        for (period, bound) in bounds.iter().filter_map(|b| Some((find_period(b)?, b))) {
            raise_maximum(maxima.entry(period).or_default(), *bound);
        }
        let mut run_maxima = Vec::new();
        for bound in bounds.iter().filter(|bound| bound.value != u64::MAX) {
            raise_maximum(&mut run_maxima, *bound);
        }
        for sample in samples {
            let maxima = find_period(sample).and_then(|period| maxima.get(&period));
            if let Some(bound) = maxima.and_then(|maxima| find_higher_bound(maxima, sample)) {
                let problem = format!(
                    "{problem} ({} < {}, from {})",
                    sample.value,
                    bound.value,
                    index.describe_event(bound.event)
                );
                index.report_event(self.report, promise, &problem, sample.event);
            } else if find_higher_bound(&run_maxima, sample).is_some() {
                self.report.add_exemption(match promise {
                    Promise::P2 => Exemption::LowerConfirmedLengthAfterDiskLoss,
                    Promise::P3 => Exemption::WritePrecedesEntryShownBeforeDiskLoss,
                    _ => Exemption::LowerConfirmedLengthAfterHubReboot,
                });
            }
        }
    }
}

fn raise_maximum<'a>(maxima: &mut Vec<Sample<'a>>, bound: Sample<'a>) {
    if maxima.last().is_none_or(|last| last.value < bound.value) {
        maxima.push(bound);
    }
}

/// Returns the last of `maxima` that ended before `sample` began, if its value is higher.
fn find_higher_bound<'a>(maxima: &[Sample<'a>], sample: &Sample<'_>) -> Option<Sample<'a>> {
    let count = maxima.partition_point(|bound| bound.interval.end < sample.interval.start);
    let bound = maxima[..count].last().copied();
    bound.filter(|bound| bound.value > sample.value)
}
