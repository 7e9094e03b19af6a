//! Runs the connections of further subflows, and routes their packets.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use kumo_log::{DecodeError, PublicKey, codec};
use kumo_sync::topology::LinkId;
use tokio::sync::mpsc;

use super::{Engine, Input};
use crate::{
    carrier::Established,
    connection::{Channel, Command, Connection, Report},
    connector::DialOptions,
    multipath::{
        MAX_FURTHER_SUBFLOWS, SubflowId,
        message::{Join, UplinkMessage},
        planner::Carrier,
    },
    task::TaskGuard,
};

/// Whose packets a subflow's connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Owner {
    /// One of this node's links.
    Link(LinkId, SubflowId),
    /// The uplink of the relay at the other end of a link.
    Relay(LinkId, SubflowId),
}

enum State {
    Dialing {
        hub: PublicKey,
        join: Join,
        _task: TaskGuard,
    },
    Open(mpsc::UnboundedSender<Command>),
}

pub(super) struct SubflowConnection {
    /// `None` until an inbound connection has sent its [`Join`].
    owner: Option<Owner>,
    /// The key that dialed an inbound connection.
    dialer: Option<PublicKey>,
    state: State,
}

/// The connections of subflows. Their ids are those of no link.
pub(super) type SubflowConnections = BTreeMap<LinkId, SubflowConnection>;

impl Engine {
    pub(super) fn dial_subflow(&mut self, owner: Owner, hub: PublicKey, join: Join) {
        let address = self.topology.find_hub_address(&hub);
        let Some(address) = address.filter(|_| !self.is_suspended).cloned() else {
            return self.report_subflow_end(owner);
        };
        let options = DialOptions {
            is_urgent: true,
            tries_quic: matches!(owner, Owner::Relay(..)) && self.may_use_quic(&address),
            starts_quic_early: true,
            is_uplink_down: false,
            is_thin: false,
            deferral: None,
        };
        let (connection, inputs) = (self.allocate_link_id(), self.inputs.clone());
        let connector = self.connector.create_subflow_connector();
        let task = tokio::spawn(async move {
            let result = connector.dial(&address, options).await;
            inputs.send(Input::SubflowDialed(connection, result)).ok();
        });
        let state = State::Dialing {
            hub,
            join,
            _task: TaskGuard(task.abort_handle()),
        };
        let (owner, dialer) = (Some(owner), None);
        (self.subflows).insert(
            connection,
            SubflowConnection {
                owner,
                dialer,
                state,
            },
        );
    }

    pub(super) fn handle_subflow_dialed(
        &mut self,
        connection: LinkId,
        result: io::Result<Established>,
    ) {
        let Some(&SubflowConnection {
            owner: Some(owner),
            state: State::Dialing { hub, join, .. },
            ..
        }) = self.subflows.get(&connection)
        else {
            return;
        };
        let result = result.inspect_err(|error| tracing::debug!(%error, "subflow dial failed"));
        let Some(session) = result.ok().filter(|session| session.peer == hub) else {
            return self.fail_subflow(connection);
        };
        self.start_subflow_connection(connection, session, Some(owner));
        self.send_on_subflow(owner, true, codec::encode(&join).into());
        match owner {
            Owner::Link(_, id) => self.handle_subflow_opened(id),
            Owner::Relay(link, id) => self.send_uplink_message(link, &UplinkMessage::Opened { id }),
        }
    }

    /// Keeps one inbound connection of each member.
    pub(super) fn accept_subflow(&mut self, session: Established) {
        let is_member = self.topology.members().members.contains(&session.peer);
        if self.is_suspended || !is_member || !self.is_confirmer() {
            return;
        }
        let mut connections = self.subflows.iter();
        if let Some((&earlier, _)) =
            connections.find(|(_, other)| other.dialer == Some(session.peer))
        {
            self.fail_subflow(earlier);
        }
        let connection = self.allocate_link_id();
        self.start_subflow_connection(connection, session, None);
    }

    fn start_subflow_connection(
        &mut self,
        connection: LinkId,
        session: Established,
        owner: Option<Owner>,
    ) {
        let (commands, receiver) = mpsc::unbounded_channel();
        let mut settings = self.compute_settings(connection, session.peer, owner.is_some());
        // The topology knows no site of a subflow.
        settings.is_to_other_site = settings.is_to_hub;
        let (dialer, state) = (
            owner.is_none().then_some(session.peer),
            State::Open(commands),
        );
        let task = Connection::new(
            connection,
            session,
            settings,
            self.resources.clone(),
            Arc::default(),
        );
        tokio::spawn(task.run(receiver));
        (self.subflows).insert(
            connection,
            SubflowConnection {
                owner,
                dialer,
                state,
            },
        );
    }

    pub(super) fn handle_subflow_report(&mut self, connection: LinkId, report: Report) {
        match (report, self.subflows[&connection].owner) {
            (Report::Message { bytes, .. }, Some(Owner::Link(link, id))) => {
                self.send_command(link, Command::SubflowPacket(id, bytes));
            }
            (Report::Message { channel, bytes, .. }, Some(Owner::Relay(link, id))) => {
                let is_acknowledgment = channel == Channel::Control;
                self.send_uplink_message(
                    link,
                    &UplinkMessage::Forward {
                        id,
                        is_acknowledgment,
                        bytes,
                    },
                );
            }
            (Report::Message { bytes, .. }, None) => {
                if let Err(error) = self.join_subflow(connection, &bytes) {
                    tracing::debug!(%error, "refusing a subflow");
                    self.fail_subflow(connection);
                }
            }
            (Report::Closed { .. }, _) => self.fail_subflow(connection),
            _ => {}
        }
    }

    fn join_subflow(&mut self, connection: LinkId, bytes: &[u8]) -> Result<(), DecodeError> {
        let join: Join = codec::decode("subflow join", bytes)?;
        let dialer = self.subflows[&connection].dialer.unwrap_or_default();
        let link = self.links.iter().find_map(|(link, state)| {
            let key = state
                .subflow_key
                .as_ref()
                .filter(|_| state.peer == join.relay)?;
            (key.is_valid_token(&dialer, &join.token) && self.topology.is_mutual(*link))
                .then_some(*link)
        });
        let has_room = |link: &LinkId| {
            let is_sibling = |other: &&SubflowConnection| matches!(other.owner, Some(Owner::Link(other, _)) if other == *link);
            self.subflows.values().filter(is_sibling).count() < 2 * MAX_FURTHER_SUBFLOWS
        };
        let link = link
            .filter(has_room)
            .ok_or(DecodeError::Invalid("subflow join"))?;
        let id = SubflowId(connection.0 + 1);
        (self.subflows.entry(connection))
            .and_modify(|subflow| subflow.owner = Some(Owner::Link(link, id)));
        self.send_command(link, Command::AddSubflow(id));
        Ok(())
    }

    /// Sends a packet that this node's end of `link` has assigned to subflow `id`.
    pub(super) fn route_packet(
        &mut self,
        link: LinkId,
        id: SubflowId,
        is_acknowledgment: bool,
        bytes: Bytes,
    ) {
        match self.uplinks.get_carrier(link, id) {
            Some(Carrier::Device(key)) => {
                self.send_to_device(
                    &key,
                    &UplinkMessage::Forward {
                        id,
                        is_acknowledgment,
                        bytes,
                    },
                );
            }
            _ => self.send_on_subflow(Owner::Link(link, id), is_acknowledgment, bytes),
        }
    }

    pub(super) fn send_on_subflow(&self, owner: Owner, is_control: bool, bytes: Bytes) {
        let mut connections = self.subflows.values();
        let connection = connections.find(|connection| connection.owner == Some(owner));
        if let Some(State::Open(commands)) = connection.map(|connection| &connection.state) {
            let channel = if is_control {
                Channel::Control
            } else {
                Channel::Bulk
            };
            commands.send(Command::Send(channel, bytes)).ok();
        }
    }

    /// Ends the connections whose owner `is_selected`, and does not tell the owner.
    pub(super) fn close_subflows(&mut self, is_selected: impl Fn(Owner) -> bool) {
        (self.subflows).retain(|_, connection| !connection.owner.is_some_and(&is_selected));
    }

    fn fail_subflow(&mut self, connection: LinkId) {
        if let Some(owner) = self
            .subflows
            .remove(&connection)
            .and_then(|subflow| subflow.owner)
        {
            self.report_subflow_end(owner);
        }
    }

    pub(super) fn report_subflow_end(&mut self, owner: Owner) {
        match owner {
            Owner::Link(link, id) => {
                self.send_command(link, Command::RemoveSubflow(id));
                if self.uplinks.get_carrier(link, id).is_some() {
                    self.uplinks.planner.handle_failed(self.get_time(), id);
                }
            }
            Owner::Relay(link, id) => self.send_uplink_message(link, &UplinkMessage::Close { id }),
        }
    }
}
