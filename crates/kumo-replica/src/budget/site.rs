//! A device's copy of its site's account, and its requests to the hubs.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{PublicKey, codec};
use kumo_store::Storage;
use kumo_sync::{
    budget::{
        Allowance, AllowanceSender, BudgetMessage, Demand, Grant, PastTime, ReportSchedule,
        SiteAccount, SiteReport, SiteState, UplinkRequest, ViewDelay, compute_saving_time, get_day,
    },
    replication::{Access, Peers},
    topology::{LinkId, LinkKind},
};
use serde::{Deserialize, Serialize};

use super::{BudgetInbox, is_member, list_member_links, send_message};
use crate::context::{Context, environment::Environment, records::RecordKind};
use crate::rpc::{Call, Method, RpcRequest};

/// New bytes are told to the site's other devices, and stored, after this long. Those that reach the number go
/// after [`MIN_UPDATE_INTERVAL`]. A power cut of the whole site loses no more.
const SHARING_THRESHOLD: (Duration, u64) = (Duration::from_secs(10), 16 << 10);
const SAVING_THRESHOLD: (Duration, u64) = (Duration::from_secs(60), 64 << 10);
const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Writes that no client waits for are gathered for the time in which the budget allows this many bytes, up to
/// that limit. An upload and its decisions have about 2 kB of signatures and headers.
const UPLOAD_GATHERING: (u64, Duration) = (8_000, Duration::from_secs(100));
/// A hub that has not answered an allowance within this time does not know budgets.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// How long a [`ViewDemandRequest`] lasts. A write waits 5 s for another member.
const REMOTE_DEMAND_DURATION: Duration = Duration::from_secs(6);

/// Tells a member that a client of the sender waits for its reaction to a new entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ViewDemandRequest;

impl RpcRequest for ViewDemandRequest {
    const METHOD: Method = Method::VIEW_DEMAND;
    type Response = ();
}

/// The stored record.
#[derive(Serialize, Deserialize)]
struct SavedAccount {
    account: SiteAccount,
    wall_clock_ms: i64,
    view_age_ms: Option<u64>,
    granted_count: u64,
}

/// The state of the account at its last copy, on disk or on a link.
#[derive(Clone, Copy, Default)]
struct CopyState {
    change_count: u64,
    total_bytes: u64,
    budget: Option<(u64, PublicKey)>,
    time: Duration,
}

impl CopyState {
    fn new(account: &SiteAccount, time: Duration) -> Self {
        Self {
            change_count: account.change_count(),
            total_bytes: account.count_total_bytes(),
            budget: account.find_budget(),
            time,
        }
    }

    /// When this copy is to be replaced with one in the state `present`.
    fn get_update_time(&self, present: &Self, (interval, byte_count): (Duration, u64)) -> Duration {
        match present.total_bytes.abs_diff(self.total_bytes) {
            _ if present.change_count == self.change_count => Duration::MAX,
            _ if present.budget != self.budget || self.change_count == 0 => Duration::ZERO,
            growth if growth >= byte_count => self.time + MIN_UPDATE_INTERVAL,
            _ => self.time + interval,
        }
    }
}

/// A [`ViewDelay`] whose age is a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Delay {
    pub since: Option<PastTime>,
    pub required_bytes: Option<u64>,
    pub is_enforced: bool,
}

#[derive(Default)]
struct LinkState {
    request: UplinkRequest,
    /// When the first allowance was sent, until the hub has answered.
    unanswered_since: Option<Duration>,
    has_grant: bool,
    account: CopyState,
    sent_delay: Option<Delay>,
    received_delay: Option<Delay>,
    reports: ReportSchedule,
}

#[derive(Default)]
pub(crate) struct SiteBudget {
    pub(super) account: SiteAccount,
    /// Present while a budget limits this node's view.
    pub(super) delay: Option<Delay>,
    /// This node's setting, in bytes per day.
    own_budget: Option<u64>,
    /// How many times faster than the clock the budget accrues.
    pub speedup: Option<u32>,
    /// What this node's clients wait for.
    pub client_demand: Demand,
    /// The bytes of this process's uplinks, and those of them that the account has.
    pub uplink_bytes: u64,
    recorded_bytes: u64,
    /// Until when another member's client waits for this node.
    demanded_until: Duration,
    allowances: AllowanceSender,
    links: BTreeMap<LinkId, LinkState>,
    accrued_at: Duration,
    saved: CopyState,
}

impl SiteBudget {
    /// Reads the account of `site`. `own_budget` is this node's setting.
    pub fn open(
        storage: &Storage,
        env: &Environment,
        site: Option<String>,
        own_budget: Option<u64>,
    ) -> Self {
        let mut budget = Self {
            own_budget,
            accrued_at: env.now(),
            ..Self::default()
        };
        if let Some(saved) = RecordKind::SiteAccount.read::<SavedAccount>(storage, &[]) {
            let elapsed_ms = env
                .time()
                .wall_clock_ms
                .saturating_sub(saved.wall_clock_ms)
                .max(0) as u64;
            budget.account = saved.account;
            (budget.account).accrue_budget(Duration::from_millis(elapsed_ms), None);
            budget.allowances.granted_count = saved.granted_count;
            budget.allowances.outdated_since = (saved.view_age_ms)
                .map(|age_ms| PastTime::from_age(env.now(), age_ms.saturating_add(elapsed_ms)));
        }
        budget.account.set_site(site);
        let day = get_day(env.time().wall_clock_ms);
        (budget.account).record_own_usage((env.key(), day), own_budget, 0);
        budget
    }

    /// Whether the site has a budget, or reaches the hubs through one that has.
    pub fn is_metered(&self) -> bool {
        self.delay.is_some()
    }

    /// Only a hub that was sent an allowance grants anything.
    pub fn handle_grant(&mut self, now: Duration, link: LinkId, grant: Grant) {
        if let Some(state) =
            (self.links.get_mut(&link)).filter(|state| state.request.allowance.is_some())
        {
            (state.has_grant, state.unanswered_since) = (true, None);
            self.allowances.handle_grant(now, grant);
        }
    }

    pub fn answer_demand(&mut self, call: Call<ViewDemandRequest>, env: &mut Environment) {
        self.demanded_until = env.now() + REMOTE_DEMAND_DURATION;
        call.responder.send_response(env, &());
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Ends the limits that this node has set as a device.
    pub fn clear_limits(&mut self, peers: &mut Peers) {
        self.delay = None;
        peers.set_view_delayed(false, Duration::ZERO);
    }

    pub fn advance(&mut self, context: &mut Context, inbox: &mut BudgetInbox, own_demand: Demand) {
        self.update_account(context, inbox);
        let own_demand = match context.env.is_due(self.demanded_until) {
            true => own_demand,
            false => Demand::View,
        };
        let links = list_member_links(&context.peers);
        let is_hub = |link: &LinkId| {
            (context.peers.get(*link)).is_some_and(|peer| context.storage.is_confirmer(&peer.key))
        };
        let (hub_links, device_links): (Vec<_>, Vec<_>) =
            links.iter().map(|(link, _)| *link).partition(is_hub);
        let checkpoint_count = context.storage.checkpoint_count();
        let expires_at = (self.allowances).expire_grant(context.env.now(), checkpoint_count);
        if !hub_links.is_empty() {
            context.env.wake_at(expires_at);
        }
        let allowance = (self.allowances).update_allowance(&self.account, checkpoint_count);
        let allowance =
            (allowance.zip(self.get_rate())).map(|(allowance, bytes_per_day)| Allowance {
                bytes_per_day,
                ..allowance
            });
        self.update_delay(context, &hub_links);
        let demand = match inbox
            .get_demand(&context.peers)
            .max(self.client_demand)
            .max(own_demand)
        {
            // Without a budget, the site's own writes are uploaded and confirmed at once anyway.
            Demand::Upload | Demand::Confirmation if self.delay.is_none() => Demand::None,
            demand => demand,
        };
        let gathering = match self.get_rate().filter(|_| demand == Demand::None) {
            Some(budget)
                if self.delay.is_some_and(|delay| delay.is_enforced) && !hub_links.is_empty() =>
            {
                compute_saving_time(budget, UPLOAD_GATHERING.0).min(UPLOAD_GATHERING.1)
            }
            _ => Duration::ZERO,
        };
        let is_delayed = self.delay.is_some_and(|delay| delay.is_enforced);
        context.peers.set_view_delayed(is_delayed, gathering);
        for (link, _) in links {
            let allowance = allowance.filter(|_| hub_links.contains(&link));
            self.send_request(context, link, demand, allowance);
        }
        let present = CopyState::new(&self.account, context.env.now());
        for link in device_links {
            self.send_state(context, link, present);
        }
        if let Some(link) = hub_links
            .into_iter()
            .find(|link| context.peers.is_upward(*link))
        {
            self.send_report(context, link);
        }
        if (context.env).is_due(self.saved.get_update_time(&present, SAVING_THRESHOLD)) {
            self.save_account(context);
        }
    }

    /// The bytes that accrue in a day of the monotonic clock.
    fn get_rate(&self) -> Option<u64> {
        let (budget, _) = self.account.find_budget()?;
        Some(budget.saturating_mul(self.speedup.unwrap_or(1).into()))
    }

    fn update_account(&mut self, context: &mut Context, inbox: &mut BudgetInbox) {
        let (now, key) = (context.env.now(), context.env.key());
        let day = get_day(context.env.time().wall_clock_ms);
        let membership = Some(context.storage.chain().membership());
        // A device that has only the genesis record knows neither itself nor the others as members.
        let is_present =
            |other: &PublicKey| *other == key || Access::of(membership, other) == Access::Member;
        let required_bytes = self.delay.and_then(|delay| delay.required_bytes);
        let elapsed = now - std::mem::replace(&mut self.accrued_at, now);
        self.account
            .accrue_budget(elapsed * self.speedup.unwrap_or(1), required_bytes);
        let peers = &context.peers;
        for (link, (state, time)) in inbox
            .states
            .extract_if(.., |link, _| is_member(peers, *link))
        {
            let sender = peers.get(link).expect("a member is linked").key;
            let copy = &mut self.links.entry(link).or_default().account;
            let was_current = copy.change_count == self.account.change_count();
            (self.account).merge_account((sender, &state.account), day, is_present);
            if was_current {
                *copy = CopyState::new(&self.account, copy.time);
            }
            self.links.entry(link).or_default().received_delay = state.delay.map(|delay| Delay {
                since: delay.age_ms.map(|age_ms| PastTime::from_age(time, age_ms)),
                required_bytes: delay.required_bytes,
                is_enforced: delay.is_enforced,
            });
        }
        let byte_count = (self.uplink_bytes).saturating_sub(std::mem::replace(
            &mut self.recorded_bytes,
            self.uplink_bytes,
        ));
        (self.account).record_own_usage((key, day), self.own_budget, byte_count);
        self.account.remove_expired(day, is_present);
        self.account.accrue_budget(Duration::ZERO, required_bytes);
        if let (Some(budget), Some(bytes)) = (self.get_rate(), required_bytes)
            && let Ok(missing_bytes @ 1..) =
                u64::try_from(i128::from(bytes) - i128::from(self.account.get_balance()))
        {
            let delay = compute_saving_time(budget, missing_bytes).max(MIN_UPDATE_INTERVAL);
            context.env.wake_at(now + delay);
        }
    }

    /// A relay knows the delay from its hub, and any other device from its relay.
    fn update_delay(&mut self, Context { peers, env, .. }: &mut Context, hub_links: &[LinkId]) {
        let upward = (self.links.iter()).filter(|(link, _)| peers.is_upward(**link));
        let source = upward.max_by_key(|(link, _)| peers.route() == Some(**link));
        if let Some((_, state)) = source.filter(|(link, _)| !hub_links.contains(link)) {
            self.delay = state.received_delay;
            self.allowances.outdated_since = self.delay.and_then(|delay| delay.since);
            return;
        }
        if self.account.find_budget().is_none() {
            self.delay = None;
            return;
        }
        let state = source.map(|(_, state)| state);
        let is_ignored = (state.and_then(|state| state.unanswered_since))
            .is_some_and(|time| env.is_due(time + ANSWER_TIMEOUT));
        if is_ignored {
            self.allowances.outdated_since = None;
        } else if state.is_none() {
            self.allowances.record_no_hub(env.now());
        }
        self.delay = Some(Delay {
            since: self.allowances.outdated_since,
            required_bytes: self.allowances.required_bytes(),
            is_enforced: !is_ignored,
        });
    }

    /// The first allowance precedes the subscription, so that a new link carries nothing without a grant.
    fn send_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        demand: Demand,
        allowance: Option<Allowance>,
    ) {
        let (state, is_upward) = (
            self.links.entry(link).or_default(),
            context.peers.is_upward(link),
        );
        let request = UplinkRequest {
            demand: if is_upward { demand } else { Demand::None },
            allowance: match is_upward {
                true => allowance,
                false => allowance.map(|allowance| Allowance {
                    granted_count: 0,
                    expired_count: 0,
                    balance_bytes: None,
                    is_full: false,
                    ..allowance
                }),
            },
        };
        if request != state.request {
            if request.allowance.is_some() && !state.has_grant {
                state.unanswered_since.get_or_insert(context.env.now());
            }
            state.request = request.clone();
            send_message(&mut context.peers, link, BudgetMessage::Request(request));
        }
    }

    fn send_state(
        &mut self,
        Context { peers, env, .. }: &mut Context,
        link: LinkId,
        present: CopyState,
    ) {
        let state = self.links.entry(link).or_default();
        let delay = self.delay.filter(|_| !peers.is_upward(link));
        let is_needed = peers
            .get(link)
            .is_some_and(|peer| peer.kind != LinkKind::Lateral)
            || peers.is_upward(link)
            || delay != state.sent_delay;
        if is_needed
            && (delay != state.sent_delay
                || env.is_due(state.account.get_update_time(&present, SHARING_THRESHOLD)))
        {
            (state.account, state.sent_delay) = (present, delay);
            let state = SiteState {
                account: self.account.clone(),
                delay: delay.map(|delay| ViewDelay {
                    age_ms: delay.since.map(|time| time.get_age_ms(env.now())),
                    required_bytes: delay.required_bytes,
                    is_enforced: delay.is_enforced,
                }),
            };
            send_message(peers, link, BudgetMessage::Site(state));
        }
    }

    pub(super) fn build_report(&self, env: &Environment) -> SiteReport {
        let (day, days) = (
            get_day(env.time().wall_clock_ms),
            self.account.list_day_bytes(),
        );
        SiteReport {
            site: self.account.site().cloned(),
            day,
            day_bytes: [day, day.saturating_sub(1)].map(|day| days.get(&day).copied().unwrap_or(0)),
            budget: self.account.find_budget().map(|(budget, _)| budget),
            age_ms: 0,
        }
    }

    fn send_report(&mut self, Context { peers, env, .. }: &mut Context, link: LinkId) {
        let Some(peer) = peers.get(link).filter(|_| !self.account.is_empty()) else {
            return;
        };
        let report = self.build_report(env);
        let schedule = &mut self.links.entry(link).or_default().reports;
        if env.is_due(schedule.get_send_time(&report, peer.opened_at)) {
            schedule.record_sent(env.now(), report.clone());
            send_message(
                peers,
                link,
                BudgetMessage::Reports(vec![(env.key(), report)]),
            );
        }
    }

    /// Stores the account, unless it is empty.
    pub fn save_account(&mut self, Context { storage, env, .. }: &mut Context) {
        self.saved = CopyState::new(&self.account, env.now());
        if self.account.is_empty() {
            return;
        }
        let saved = SavedAccount {
            account: self.account.clone(),
            wall_clock_ms: env.time().wall_clock_ms,
            view_age_ms: (self.delay)
                .map(|delay| delay.since.map_or(0, |time| time.get_age_ms(env.now()))),
            granted_count: self.allowances.granted_count,
        };
        let key = RecordKind::SiteAccount.build_key(&[]);
        if let Err(error) = storage.put_record(&key, codec::encode(&saved)) {
            tracing::debug!("cannot store the bytes of the site's uplink: {error}");
        }
    }
}
