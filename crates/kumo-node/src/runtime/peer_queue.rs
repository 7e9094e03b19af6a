//! Shares the core thread's time equally among the links that have events waiting.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use kumo_transport::{Event, LinkId};

/// A start-time fair queue. Each link's events stay in order.
#[derive(Default)]
pub(super) struct PeerQueue {
    links: HashMap<Option<LinkId>, LinkEvents>,
    /// The `service_time` of the link that was served last. An idle link saves up no share.
    virtual_time: Duration,
    pushed_count: u64,
    popped_count: u64,
}

#[derive(Default)]
struct LinkEvents {
    /// Each with the number of earlier events of all links.
    events: VecDeque<(u64, Event)>,
    service_time: Duration,
}

impl PeerQueue {
    pub fn is_empty(&self) -> bool {
        self.pushed_count == self.popped_count
    }

    pub fn push_event(&mut self, event: Event) {
        if self.is_empty() {
            self.links.clear();
        }
        let link = self.links.entry(event.link()).or_default();
        link.service_time = link.service_time.max(self.virtual_time);
        link.events.push_back((self.pushed_count, event));
        self.pushed_count += 1;
    }

    /// Takes the next event of the link that has used the least time.
    pub fn pop_event(&mut self) -> Option<Event> {
        (self.links)
            .retain(|_, link| !link.events.is_empty() || link.service_time > self.virtual_time);
        let waiting = self
            .links
            .values_mut()
            .filter(|link| !link.events.is_empty());
        let link = waiting.min_by_key(|link| (link.service_time, link.events[0].0))?;
        self.virtual_time = link.service_time;
        self.popped_count += 1;
        link.events.pop_front().map(|(_, event)| event)
    }

    /// Records that handling an event of `link` took `duration`.
    pub fn charge_link(&mut self, link: Option<LinkId>, duration: Duration) {
        if let Some(link) = self.links.get_mut(&link) {
            link.service_time += duration;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_with_expensive_events_keeps_its_order_and_gets_only_an_equal_share_of_the_time() {
        let (mut queue, costs_ms) = (PeerQueue::default(), [50, 1]);
        for link in [LinkId(0), LinkId(1)] {
            (0..200)
                .for_each(|byte_count| queue.push_event(Event::BulkDrained { link, byte_count }));
        }
        let mut counts = [0, 0];
        while let Some(Event::BulkDrained { link, byte_count }) = queue.pop_event() {
            let index = link.0 as usize;
            assert_eq!(byte_count as u64, counts[index]);
            counts[index] += 1;
            queue.charge_link(Some(link), Duration::from_millis(costs_ms[index]));
            let is_fair = counts[0] * costs_ms[0] <= counts[1] * costs_ms[1] + costs_ms[0];
            assert!(is_fair || counts[1] == 200, "counts: {counts:?}");
        }
        assert_eq!(counts, [200, 200]);
        assert!(queue.is_empty());
    }
}
