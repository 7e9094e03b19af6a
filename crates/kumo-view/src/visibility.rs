//! Delays each published view, and its events, until the data behind it is durable.
//!
//! The worker and local writes use a view as soon as it is published, so applying overlaps the sync.

use std::{collections::VecDeque, sync::Arc};

use crate::{Event, EventPage, events::EventLog};

/// The view that clients read, and the newer ones that wait for a sync. Syncs are numbered from 1.
pub(crate) struct Visibility<V> {
    visible: Option<Arc<V>>,
    /// The sequence number after the last event of `visible`.
    visible_event_end: u64,
    /// At most one view per sync, by ascending sync number.
    pending: VecDeque<PendingView<V>>,
    finished_sync_number: u64,
    events: EventLog,
}

struct PendingView<V> {
    view: Arc<V>,
    sync_number: u64,
    event_end: u64,
}

impl<V> Visibility<V> {
    pub fn new() -> Self {
        Self {
            visible: None,
            visible_event_end: 0,
            pending: VecDeque::new(),
            finished_sync_number: 0,
            events: EventLog::default(),
        }
    }

    pub fn get_visible(&self) -> Option<Arc<V>> {
        self.visible.clone()
    }

    /// Adds `view`, which becomes visible after every earlier view, once sync `sync_number` has finished.
    /// Returns the replaced views, which the caller frees outside its lock.
    pub fn push_view(
        &mut self,
        view: Arc<V>,
        sync_number: u64,
        events: impl IntoIterator<Item = Event>,
    ) -> Vec<Arc<V>> {
        events.into_iter().for_each(|event| self.events.push(event));
        let superseded = (self.pending).pop_back_if(|last| last.sync_number >= sync_number);
        self.pending.push_back(PendingView {
            view,
            sync_number: (superseded.as_ref()).map_or(sync_number, |last| last.sync_number),
            event_end: self.events.next_sequence(),
        });
        let mut replaced = self.finish_sync(self.finished_sync_number);
        replaced.extend(superseded.map(|pending| pending.view));
        replaced
    }

    /// Adds an `event` that belongs to no new view. It becomes visible with the newest one.
    pub fn push_event(&mut self, event: Event) {
        self.events.push(event);
        let end = (self.pending.back_mut())
            .map_or(&mut self.visible_event_end, |last| &mut last.event_end);
        *end = self.events.next_sequence();
    }

    /// Shows the newest view that the syncs up to `sync_number` cover. Returns the replaced views.
    pub fn finish_sync(&mut self, sync_number: u64) -> Vec<Arc<V>> {
        assert!(sync_number >= self.finished_sync_number);
        self.finished_sync_number = sync_number;
        let mut replaced = Vec::new();
        while let Some(next) = (self.pending).pop_front_if(|next| next.sync_number <= sync_number) {
            replaced.extend(self.visible.replace(next.view));
            self.visible_event_end = next.event_end;
        }
        replaced
    }

    /// Whether a view waits for a sync.
    pub fn has_pending_view(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn next_event_sequence(&self) -> u64 {
        self.visible_event_end
    }

    /// Up to `limit` events of visible views, from `sequence` on.
    pub fn read_events(&self, sequence: u64, limit: usize) -> EventPage {
        let end = self.visible_event_end;
        let mut page = self.events.read_page(sequence.min(end), limit);
        let visible_count = end.saturating_sub(page.first_sequence);
        page.events.truncate(visible_count as usize);
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_length(visibility: &mut Visibility<u64>, length: u64, sync_number: u64) {
        let (start, end) = (length - 1, length);
        visibility.push_view(length.into(), sync_number, [Event::Appended { start, end }]);
    }

    fn assert_visible(visibility: &Visibility<u64>, expected: u64) {
        assert_eq!(visibility.get_visible().as_deref(), Some(&expected));
        assert_eq!(visibility.next_event_sequence(), expected);
        assert_eq!(visibility.read_events(0, 100).events.len() as u64, expected);
    }

    #[test]
    fn a_view_and_its_events_wait_for_their_sync_and_for_earlier_views() {
        let mut visibility = Visibility::new();
        for (length, sync_number) in [(1, 0), (2, 1), (3, 1), (4, 2), (5, 0)] {
            push_length(&mut visibility, length, sync_number);
            assert_visible(&visibility, 1);
        }
        assert_eq!(visibility.pending.len(), 2);
        visibility.finish_sync(1);
        assert_visible(&visibility, 3);
        visibility.finish_sync(2);
        assert_visible(&visibility, 5);
        push_length(&mut visibility, 6, 2);
        assert_visible(&visibility, 6);
    }
}
