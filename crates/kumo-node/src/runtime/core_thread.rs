//! The thread that owns the [`Replica`], feeds it inputs and carries out its outputs.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use kumo_log::PublicKey;
use kumo_replica::{Input, Job, JobResult, MessageJob, Output, Replica, RequestId};
use kumo_store::SyncJob;
use kumo_sync::bulk_inbox::{BulkInbox, Delivery};
use kumo_transport::{Event, Lane, LinkId, MemberSet, Permit, Transport};

use super::Shared;
use super::compute_pool::ComputePools;
use super::inbox::{LocalWork, ReplySender, RequestFailure};

/// Peer events are handled in bursts of about this long, between calls of [`Replica::advance`].
const PEER_BURST_DURATION: Duration = Duration::from_millis(2);
/// A shorter wait saves less than it costs, and a longer one would delay confirmations.
const GATHERING_DURATIONS: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(15);

pub(super) struct Core {
    pub replica: Replica,
    pub shared: Arc<Shared>,
    pub transport: Transport,
    pub sync_sender: Sender<SyncJob>,
    pub job_sender: Sender<Job>,
    pub compute_pools: ComputePools,
    pub bulk_inbox: BulkInbox<Permit, JobResult>,
    /// This node's key, if another process on this machine runs with the same one.
    pub duplicate_key: Option<PublicKey>,
    pub peers: HashMap<LinkId, PublicKey>,
    pub reply_senders: HashMap<u64, ReplySender>,
    pub request_count: u64,
}

impl Core {
    /// Runs until the inbox is closed, and returns the replica.
    ///
    /// Local work goes first. Peers then get as much time as it took, so that neither starves.
    pub fn run(mut self) -> Replica {
        let mut local_work = Vec::new();
        loop {
            super::allocator::release_thread_memory();
            self.gather_peer_events();
            let timeout = self.compute_timeout();
            if !self.shared.inbox.take_local_work(timeout, &mut local_work) {
                self.compute_pools.join_threads();
                return self.replica;
            }
            let start = Instant::now();
            let has_local_work = !local_work.is_empty();
            if has_local_work {
                local_work
                    .drain(..)
                    .for_each(|work| self.handle_local_work(work));
                self.advance_replica();
            }
            if self.handle_peer_events(start.elapsed()) || !has_local_work {
                self.advance_replica();
            }
        }
    }

    fn compute_timeout(&self) -> Duration {
        (self.replica.next_deadline()).saturating_sub(self.shared.clock.read_monotonic())
    }

    /// Each [`Replica::advance`] visits every link, and each link adds events, so one call per event would cost the
    /// square of the link count. See `journal/merge/large-fleet.md`.
    fn gather_peer_events(&self) {
        let duration = Duration::from_micros((self.peers.len() as u64).pow(2));
        if duration >= GATHERING_DURATIONS.start && !self.compute_timeout().is_zero() {
            self.shared
                .inbox
                .gather_peer_events(duration.min(GATHERING_DURATIONS.end));
        }
    }

    /// Handles a burst of peer events, which yields to local work only after `reserved_duration`.
    /// Returns whether there was any.
    fn handle_peer_events(&mut self, reserved_duration: Duration) -> bool {
        let start = Instant::now();
        let mut last_advance = start;
        let mut yields_to_local_work = false;
        let mut has_handled_event = false;
        while let Some(event) = self.shared.inbox.pop_peer_event(yields_to_local_work) {
            let (link, event_start) = (event.link(), Instant::now());
            self.handle_peer_event(event);
            has_handled_event = true;
            let now = Instant::now();
            self.shared.inbox.charge_link(link, now - event_start);
            yields_to_local_work = now - start >= reserved_duration;
            if now - last_advance >= PEER_BURST_DURATION {
                if yields_to_local_work {
                    break;
                }
                self.advance_replica();
                last_advance = now;
            }
        }
        has_handled_event
    }

    /// Handles the bulk messages of `link`, and its end, up to the first that waits for a job.
    fn handle_queued_events(&mut self, link: LinkId) {
        while let Some((delivery, _permit)) = self.pop_delivery(link) {
            self.handle_input(match delivery {
                Delivery::Message(bytes) => Input::Message { link, bytes },
                Delivery::Prepared(result) => Input::JobFinished(result),
                Delivery::LinkDown => Input::LinkDown { link },
            });
        }
    }

    fn pop_delivery(&mut self, link: LinkId) -> Option<(Delivery<JobResult>, Option<Permit>)> {
        self.bulk_inbox
            .pop_delivery(link, |sequence, bytes, is_next| {
                let Some(job) = self.replica.prepare_message(link, bytes, is_next) else {
                    return false;
                };
                let pool = match job {
                    MessageJob::Urgent(_) => &mut self.compute_pools.urgent,
                    MessageJob::ForAdmission(_) => &mut self.compute_pools.bulk,
                    MessageJob::ForView(_) => &mut self.compute_pools.view,
                };
                pool.submit_work(move || LocalWork::PreparedMessage {
                    link,
                    sequence,
                    result: job.run(),
                });
                true
            })
    }

    fn handle_local_work(&mut self, work: LocalWork) {
        let input = match work {
            LocalWork::Input(input) => input,
            LocalWork::PreparedMessage {
                link,
                sequence,
                result,
            } => {
                self.bulk_inbox.record_result(link, sequence, result);
                let start = Instant::now();
                self.handle_queued_events(link);
                return self.shared.inbox.charge_link(Some(link), start.elapsed());
            }
            LocalWork::Request(request, reply_sender) => {
                self.request_count += 1;
                self.reply_senders.insert(self.request_count, reply_sender);
                Input::Request {
                    id: RequestId(self.request_count),
                    request,
                }
            }
        };
        self.handle_input(input);
    }

    fn handle_peer_event(&mut self, event: Event) {
        match event {
            Event::LinkUp { link, peer, kind } => {
                self.peers.insert(link, peer);
                self.handle_input(Input::LinkUp { link, peer, kind });
            }
            Event::LinkKindChanged { link, kind } => {
                if let Some(&peer) = self.peers.get(&link) {
                    self.handle_input(Input::LinkUp { link, peer, kind });
                }
            }
            Event::LinkDown { link } => {
                self.peers.remove(&link);
                self.bulk_inbox.push_link_down(link);
                self.handle_queued_events(link);
            }
            Event::Message {
                link,
                lane: Lane::Bulk,
                bytes,
                permit,
            } => {
                let byte_count = bytes.len();
                self.bulk_inbox.push_message(link, bytes, permit);
                self.handle_queued_events(link);
                if let queued_count @ 1.. = self.bulk_inbox.count_queued(link) {
                    self.handle_input(Input::BulkQueued {
                        link,
                        byte_count,
                        is_first: queued_count == 1,
                    });
                }
            }
            Event::Message {
                link,
                bytes,
                permit,
                ..
            } => {
                self.handle_input(Input::Message { link, bytes });
                drop(permit);
            }
            Event::LinkMeasured { link, round_trip } => {
                self.handle_input(Input::LinkMeasured { link, round_trip })
            }
            Event::RateMeasured { link, rate } => {
                self.handle_input(Input::RateMeasured { link, rate })
            }
            Event::LinkSilenceChanged { link, is_silent } => {
                self.handle_input(Input::LinkSilenceChanged { link, is_silent })
            }
            Event::BulkProgress { link } => self.handle_input(Input::BulkProgress { link }),
            Event::KeysObserved(keys) => self.handle_input(Input::KeysObserved(keys)),
            Event::BulkDrained { link, byte_count } => {
                self.handle_input(Input::BulkDrained { link, byte_count })
            }
        }
    }

    fn handle_input(&mut self, input: Input) {
        self.shared
            .core_calls
            .track_call(|| self.replica.handle(self.shared.clock.read_time(), input));
        self.dispatch_outputs();
    }

    fn advance_replica(&mut self) {
        (self.replica).set_uplink_usage(
            self.transport.uplink_bytes(),
            self.shared.demands.get_highest(),
        );
        self.shared
            .core_calls
            .track_call(|| self.replica.advance(self.shared.clock.read_time()));
        self.dispatch_outputs();
        let route = self.replica.get_hub_route();
        if route.is_metered != self.shared.hub_route.borrow().is_metered {
            self.transport.set_metered(route.is_metered);
        }
        self.shared
            .hub_route
            .send_if_modified(|old_route| std::mem::replace(old_route, route) != route);
        if self.replica.storage().is_stopped_by_damage() {
            self.shared.needs_restart.send_replace(true);
        }
    }

    /// A send to another thread fails only while the node stops, so such failures are ignored.
    pub fn dispatch_outputs(&mut self) {
        while let Some(output) = self.replica.poll_output() {
            match output {
                Output::Send { link, lane, bytes } => self.transport.send(link, lane, bytes),
                Output::Close { link } => self.transport.close_link(link),
                Output::LinkStallChanged { link, is_stalled } => {
                    self.transport.set_link_stalled(link, is_stalled)
                }
                Output::HubBehind { link, other_hubs } => {
                    self.transport.set_hub_behind(link, other_hubs)
                }
                Output::Sync(job) => drop(self.sync_sender.send(job)),
                Output::Job(job) => drop(self.job_sender.send(job)),
                Output::Compute(job) => {
                    let pool = match job.is_bulk() {
                        true => &mut self.compute_pools.bulk,
                        false => &mut self.compute_pools.urgent,
                    };
                    pool.submit_work(|| LocalWork::Input(Input::JobFinished(job.run())))
                }
                Output::Reply { id, reply } => {
                    if let Some(reply_sender) = self.reply_senders.remove(&id.0) {
                        let _ = reply_sender.send(reply.map_err(|error| RequestFailure {
                            error,
                            is_storage_stopped: self.replica.storage().stop_cause().is_some(),
                        }));
                    }
                }
                Output::MembershipChanged(members) => self.update_members(members),
                Output::Readable(is_readable) => {
                    self.shared.is_readable.store(is_readable, Ordering::SeqCst);
                    self.shared.changes.send_replace(());
                }
            }
        }
    }

    fn update_members(&self, members: MemberSet) {
        if self
            .duplicate_key
            .is_some_and(|key| members.confirmers.contains(&key))
        {
            self.transport.shutdown();
            self.shared.stop(Some(
                "another process runs this confirmer's identity; a confirmer must never run twice"
                    .to_owned(),
            ));
        }
        self.transport.set_members(members);
    }
}
