//! Brings decisions, urgent rows and removals to a node ahead of the checkpoints that have them.
//!
//! Each node [subscribes](subscriber) at the confirmer that its route leads to. That one [publishes](publisher) facts of
//! its confirmed view on the control lane, and each receiver [stores](store) them and passes them on.

mod forwarding;
pub(crate) mod publisher;
pub(crate) mod recipients;
mod restrictions;
mod store;
mod subscriber;

use kumo_log::Head;
use kumo_sync::{
    bulletin::{BulletinMessage, MAX_SUBSCRIBED_RANGE_COUNT},
    replication::{LogRange, Subscriptions},
    topology::LinkId,
};
use kumo_view::{ViewHandle, ViewKind};

use self::{
    forwarding::Forwarder, publisher::Publisher, recipients::RecipientRequests,
    store::BulletinStore, subscriber::Subscriber,
};
use crate::{context::Context, snapshots::member_updates::MemberUpdates};

pub(crate) struct BulletinExchange {
    view: ViewHandle,
    pub publisher: Publisher,
    pub recipient_requests: RecipientRequests,
    subscriber: Subscriber,
    store: BulletinStore,
    forwarder: Forwarder,
}

impl BulletinExchange {
    pub fn new(view: ViewHandle) -> Self {
        Self {
            view,
            publisher: Publisher::default(),
            recipient_requests: RecipientRequests::default(),
            subscriber: Subscriber::default(),
            store: BulletinStore::default(),
            forwarder: Forwarder::default(),
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.publisher.remove_link(link);
        self.subscriber.remove_link(link);
        self.forwarder.remove_link(link);
    }

    /// Records that this node's log is durable up to `head`.
    pub fn record_own_entries(&mut self, head: Head) {
        self.subscriber.record_own_entries(head);
    }

    /// Asks for the decisions of `range`. Unless a client waits for them, the standing subscription may suffice.
    pub fn request_decisions(&mut self, context: &mut Context, range: LogRange, is_awaited: bool) {
        (self.subscriber).add_request(context, &self.store, range, is_awaited);
    }

    pub fn describe_problem(&self) -> Option<String> {
        self.store.has_void_bulletins.then(|| {
            "the hubs have lost checkpoints that they had reported to this node, so earlier decisions and recalls may be \
             void: read the receipts again, repeat missing recalls, and run `kumo storage acknowledge-loss`"
                .to_owned()
        })
    }

    pub fn acknowledge_loss(&mut self) {
        self.store.has_void_bulletins = false;
    }

    /// Handles the message of a member on this node's chain.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: BulletinMessage,
    ) {
        match message {
            BulletinMessage::Subscribe(subscription)
                if subscription.ranges.len() > MAX_SUBSCRIBED_RANGE_COUNT =>
            {
                let cause = "a subscription to bulletins exceeds the limit of its ranges";
                context.env.close_link(link, &cause)
            }
            BulletinMessage::Subscribe(subscription) => {
                if context.storage.is_confirmer(&context.env.key()) {
                    (self.publisher).handle_subscription(context, link, &subscription);
                }
                (self.subscriber).forward_subscription(&mut context.peers, link, subscription);
            }
            BulletinMessage::Resubscribe => self.subscriber.handle_resubscribe(link),
            BulletinMessage::Bulletin(signed) => {
                let is_requested = self.subscriber.is_source(link);
                (self.store).add_bulletin(context, *signed, link, is_requested)
            }
        }
    }

    /// A confirmer publishes only while it `is_readable`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        is_readable: bool,
        member_updates: &mut MemberUpdates,
        subscriptions: &Subscriptions,
    ) {
        let reader = self.view.read(ViewKind::Confirmed);
        let reader = reader.as_ref();
        let changes = self.store.advance(context, &self.view, reader);
        // No bulletin may reach a member whose removal precedes it.
        if let Some(removals) = changes.removals {
            member_updates.set_reported_removals(&mut context.env, removals);
        }
        if changes.has_new_restrictions {
            self.subscriber.require_report();
        }
        let source = self.subscriber.source();
        (self.forwarder).advance(context, &self.store, member_updates, source, changes.added);
        (self.subscriber).advance(context, &self.store, reader.is_some());
        if context.storage.is_confirmer(&context.env.key())
            && let Some(reader) = reader.filter(|_| is_readable)
        {
            self.publisher.advance(context, reader, subscriptions);
        }
        if let Some(scan) = self.publisher.get_restrictions() {
            self.recipient_requests.answer_calls(context, scan);
        }
    }
}
