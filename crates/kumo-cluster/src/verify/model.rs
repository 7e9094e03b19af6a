//! A plain replay of the order as the HTTP API lists it, with its own account of members, rules and periods.
//!
//! The order must have no waiver, fork proof or merged chain.

use std::collections::HashMap;

use kumo_chain::{Member, Role, Roles};
use kumo_ledger::Ledger;
use kumo_ledger::operation::{Action, Decision, DecisionKind, visit_operations};
use kumo_log::{EntryId, PublicKey, Request};
use kumo_view::reference::Replay;
use kumo_view::{Context, Outcome, Periods, Writer};
use serde_json::Value;

/// An operation of the order.
pub(crate) struct OperationEntry<'a> {
    pub id: EntryId,
    pub writer: &'a str,
    pub timestamp_ms: i64,
    pub checkpoint_count: u64,
    pub request: Option<Request>,
    pub bytes: &'a [u8],
    pub is_applied_by_writer: bool,
}

/// The state after a prefix of the order.
#[derive(Clone)]
pub(crate) struct Model {
    pub replay: Replay<'static>,
    pub rules_version: u32,
    pub periods: Periods,
    /// A removed member keeps its key, and has no role.
    members: HashMap<String, (PublicKey, Roles)>,
    period_length: u64,
    /// The checkpoint counts at which the periods of `rules_version` start.
    period_starts: Vec<u64>,
    /// The checkpoint count from which `rules_version` applies.
    last_raise_count: u64,
    checkpoint_count: u64,
    confirmed_length: u64,
}

impl Model {
    /// Takes the fields of the genesis record.
    pub fn new(
        members: impl IntoIterator<Item = Member>,
        rules_version: u32,
        period_length: u64,
    ) -> Self {
        Self {
            replay: Replay::new(&Ledger).with_rules_version(rules_version),
            rules_version,
            periods: Periods::from_starts([0]),
            members: members
                .into_iter()
                .map(|member| (member.name, (member.key, member.roles)))
                .collect(),
            period_length,
            period_starts: vec![0],
            last_raise_count: 0,
            checkpoint_count: 0,
            confirmed_length: 0,
        }
    }

    pub fn has_role(&self, name: &str, role: Role) -> bool {
        self.members
            .get(name)
            .is_some_and(|(_, roles)| roles.contains(role))
    }

    /// Applies `entry`. Its writer `is_revoked` if it is known to be removed by a later checkpoint.
    pub fn apply_operation(&mut self, entry: &OperationEntry<'_>, is_revoked: bool) -> Outcome {
        let mut writer = self.build_writer(entry.writer);
        writer.is_revoked |= is_revoked;
        let context = Context {
            timestamp_ms: entry.timestamp_ms,
            checkpoint_count: entry.checkpoint_count,
            ..Context::new(entry.id, &writer)
        };
        self.replay.apply_request(
            &context,
            entry.request,
            entry.bytes,
            entry.is_applied_by_writer,
        )
    }

    /// Ends the checkpoint with `confirmed_length`. `changes` are those of its applied membership entries.
    pub fn finish_checkpoint(
        &mut self,
        confirmed_length: u64,
        changes: impl IntoIterator<Item = Value>,
    ) {
        let previous_length = std::mem::replace(&mut self.confirmed_length, confirmed_length);
        let previous = self.build_writer("");
        self.checkpoint_count += 1;
        if previous_length / self.period_length < confirmed_length / self.period_length {
            self.period_starts.push(self.checkpoint_count);
        }
        changes
            .into_iter()
            .for_each(|change| self.apply_change(change));
        if self.rules_version != previous.rules_version
            && previous.rules_version < kumo_ledger::RULES_VERSION_6
        {
            self.last_raise_count = self.checkpoint_count;
        }
        self.periods = Periods::from_starts(self.period_starts.iter().copied())
            .with_last_raise(self.last_raise_count);
        self.replay.finish_checkpoint_between(
            [&previous, &self.build_writer("")],
            confirmed_length - previous_length,
        );
    }

    fn build_writer(&self, name: &str) -> Writer {
        let (key, roles) = self
            .members
            .get(name)
            .copied()
            .unwrap_or((PublicKey([0; 32]), Roles::default()));
        Writer {
            key,
            name: name.to_owned(),
            is_admin: roles.contains(Role::Admin),
            is_confirmer: roles.contains(Role::Confirmer),
            is_revoked: !roles.contains(Role::Writer),
            rules_version: self.rules_version,
            periods: self.periods.clone(),
        }
    }

    fn apply_change(&mut self, mut change: Value) {
        let name = change["name"].as_str().unwrap_or_default().to_owned();
        let key = serde_json::from_value(change["public_key"].take());
        let roles = serde_json::from_value::<Vec<Role>>(change["roles"].take()).unwrap_or_default();
        match (change["type"].as_str(), key) {
            (Some("rules.set"), _) if change["version"] != self.rules_version => {
                if self.rules_version < kumo_ledger::FIRST_PERIOD_RULES_VERSION {
                    self.period_starts = vec![self.checkpoint_count];
                }
                self.rules_version = change["version"].as_u64().unwrap_or(0) as u32;
            }
            (Some("period.set"), _) => {
                self.period_length = change["length"].as_u64().unwrap_or(0).max(1)
            }
            (_, Ok(key)) => {
                _ = self
                    .members
                    .insert(name, (key, roles.into_iter().collect()))
            }
            _ => {
                _ = self
                    .members
                    .entry(name)
                    .and_modify(|member| member.1 = Roles::default())
            }
        }
    }
}

/// An operation that a node writes without a client's request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AutomaticOperation {
    /// Only a hub writes it.
    Reconcile { line_count: usize },
    /// A hub closes the conflicts of counts that it has reconciled.
    CountCorrection,
    /// It has no effect.
    ClockEvidence,
}

impl AutomaticOperation {
    /// Recognizes the entry with `bytes` and `request`, if the node `writer` may have written it by itself.
    pub fn classify_entry(writer: &str, request: Option<Request>, bytes: &[u8]) -> Option<Self> {
        let mut kinds = Vec::new();
        visit_operations(bytes, |operation| {
            kinds.push(match &operation.action {
                Action::Reconcile { lines, .. } if writer.starts_with("hub") => {
                    Some(Self::Reconcile {
                        line_count: lines.len(),
                    })
                }
                Action::Decide(decision)
                    if writer.starts_with("hub") && corrects_counts(decision) =>
                {
                    Some(Self::CountCorrection)
                }
                Action::VerifyClock => Some(Self::ClockEvidence),
                _ => None,
            });
        })
        .ok()?;
        kinds.dedup_by(|kind, previous| [*kind, *previous] == [Some(Self::CountCorrection); 2]);
        match (request, &kinds[..]) {
            (None, &[kind]) => kind,
            _ => None,
        }
    }
}

fn corrects_counts(decision: &Decision<'_>) -> bool {
    matches!(decision.kind, DecisionKind::Correct)
        && decision.target.as_ref().is_some_and(|target| {
            target
                .operations
                .iter()
                .all(|operation| matches!(operation.action, Action::Count(_)))
        })
}
