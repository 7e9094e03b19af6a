//! The clients that change the membership throughout a run.
//!
//! Every `POST` also adds a member with a new name, which identifies the request in the history.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kumo_log::{Hash, Keypair};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::record::{Body, ReceiptStatus, Request};
use super::recorder::Recorder;
use crate::client::repeat_until;

/// With fewer hubs, a demotion would leave a set that tolerates no loss of a disk.
const MIN_HUB_COUNT_FOR_DEMOTION: usize = 5;
const CHANGE_INTERVAL: Duration = Duration::from_millis(700);

/// The two admins, which are the first and the last hub, and the members that they maintain.
#[derive(Clone)]
pub struct Admins {
    recorder: Arc<Recorder>,
    /// The item of `GET /v1/members` that each node has when nothing is changed.
    members: Arc<Vec<Value>>,
    /// The admins that were last seen running release 0.1.0.
    old_admins: Arc<Mutex<BTreeSet<usize>>>,
    /// The members whose removal was requested. Only a request that names one has `readmit=true`.
    removed_names: Arc<Mutex<BTreeSet<String>>>,
}

impl Admins {
    /// Reads the members, and makes the last hub an admin.
    pub async fn prepare(recorder: &Arc<Recorder>) -> anyhow::Result<Admins> {
        let list_members = || recorder.clients[0].list_items::<Value>("/v1/members");
        let listed = repeat_until(list_members, |_| true).await?;
        let mut members = Vec::new();
        for client in &recorder.clients {
            let name = client.get_name();
            let member = listed.iter().find(|member| member["name"] == name);
            ensure!(member.is_some(), "{name} is not a member");
            members.extend(member.cloned());
        }
        members[recorder.hub_count - 1]["roles"] = json!(["admin", "confirmer", "writer"]);
        let keys = members
            .iter()
            .map(|member| serde_json::from_value(member["public_key"].clone()));
        recorder.record.lock().keys = keys.collect::<Result<_, _>>()?;
        let mut old_admins = BTreeSet::new();
        for admin in [0, recorder.hub_count - 1] {
            let status = recorder.clients[admin]
                .wait_for_status(|status| status.state == "ready")
                .await?;
            let version = status.rules_version;
            recorder
                .record
                .lock()
                .first_rules_version
                .get_or_insert(version.unwrap_or(1));
            old_admins.extend(version.is_none().then_some(admin));
        }
        let admins = Admins {
            old_admins: Arc::new(Mutex::new(old_admins)),
            removed_names: Arc::default(),
            recorder: recorder.clone(),
            members: Arc::new(members),
        };
        while !admins.restore_members().await {
            sleep(CHANGE_INTERVAL).await;
        }
        Ok(admins)
    }

    /// Starts the clients. They end after [`Recorder::stop_clients`].
    pub fn spawn_clients(&self, seed: u64, tasks: &mut JoinSet<()>) {
        tasks.spawn(self.clone().change_roles(ChaCha8Rng::seed_from_u64(seed)));
        tasks.spawn(self.clone().add_offline_confirmers());
        tasks.spawn(self.clone().add_and_remove(0));
        tasks.spawn(self.clone().add_and_remove(self.recorder.hub_count - 1));
    }

    /// Asks for the original roles of every node that lacks them. Returns whether none did.
    pub async fn restore_members(&self) -> bool {
        let listed = self.recorder.clients[0].list_items::<Value>("/v1/members");
        let Ok(listed) = listed.await else {
            return false;
        };
        let changed = self.members.iter().filter(|item| !listed.contains(item));
        let changed: Vec<Value> = changed.cloned().collect();
        if changed.is_empty() {
            return true;
        }
        self.put_members(0, changed).await;
        false
    }

    /// Demotes a hub, or demotes or removes a device, and undoes that before the next change.
    async fn change_roles(self, mut random: ChaCha8Rng) {
        let (hub_count, node_count) = (self.recorder.hub_count, self.members.len());
        let mut changed_node = None;
        while !self.recorder.is_stopping() {
            sleep(CHANGE_INTERVAL * random.random_range(1..8)).await;
            if let Some(node) = changed_node {
                let member: &Value = &self.members[node];
                if self.put_members(0, vec![member.clone()]).await.is_some() {
                    changed_node = None;
                }
                continue;
            }
            let (node, role) = match random.random_range(0..2) {
                0 if hub_count >= MIN_HUB_COUNT_FOR_DEMOTION => {
                    (random.random_range(1..hub_count - 1), "writer")
                }
                _ if hub_count < node_count => {
                    (random.random_range(hub_count..node_count), "reader")
                }
                _ => continue,
            };
            if !self.restore_members().await {
                continue;
            }
            changed_node = Some(node);
            let mut member = self.members[node].clone();
            if role == "reader" && random.random_bool(0.5) {
                let name = self.recorder.clients[node].get_name();
                self.remove_member(0, name).await;
            } else {
                member["roles"] = json!([role]);
                self.put_members(0, vec![member]).await;
            }
        }
    }

    /// Adds members that never run, and removes them.
    async fn add_and_remove(self, admin: usize) {
        while !self.recorder.is_stopping() {
            sleep(CHANGE_INTERVAL).await;
            if let Some(name) = self.put_members(admin, Vec::new()).await {
                sleep(CHANGE_INTERVAL).await;
                self.remove_member(admin, &name).await;
            }
        }
    }

    /// Asks for confirmers that never run, which must be refused with no effect. Release 0.1.0 is known to
    /// enrol them as readers, so the requests start once the admin is upgraded.
    ///
    /// Each one would replace the admin as a confirmer, since an additional one is refused earlier, as
    /// `plan_exceeded`.
    async fn add_offline_confirmers(self) {
        let admin = self.recorder.hub_count - 1;
        let mut demoted_member = self.members[admin].clone();
        demoted_member["roles"] = json!(["admin", "writer"]);
        while !self.recorder.is_stopping() {
            sleep(CHANGE_INTERVAL).await;
            if self.is_old_admin(admin).await {
                continue;
            }
            let (_, probe) = self.create_probe("confirmer");
            self.put_members(admin, vec![probe, demoted_member.clone()])
                .await;
        }
    }

    /// Whether `admin` still runs release 0.1.0, as far as its status shows.
    async fn is_old_admin(&self, admin: usize) -> bool {
        let was_old = self.old_admins.lock().contains(&admin);
        if was_old
            && let Ok(status) = self.recorder.clients[admin].get_status().await
            && status.rules_version.is_some()
        {
            self.old_admins.lock().remove(&admin);
            return false;
        }
        was_old
    }

    /// Returns a new name, and a member with that name and `role`.
    fn create_probe(&self, role: &str) -> (String, Value) {
        let name = format!("probe-{}", self.recorder.allocate_key());
        let seed = Hash::compute("kumo check member 1", &[name.as_bytes()]);
        let public_key = Keypair::from_seed(seed.0).public_key();
        let member = json!({"name": name, "public_key": public_key, "roles": [role]});
        (name, member)
    }

    /// Returns the name of the identifying member, if the change is confirmed.
    async fn put_members(&self, admin: usize, mut members: Vec<Value>) -> Option<String> {
        let (name, probe) = self.create_probe("reader");
        members.push(probe);
        let is_readmission = (members.iter().filter_map(|member| member["name"].as_str()))
            .any(|name| self.removed_names.lock().contains(name));
        let path = match (self.is_old_admin(admin).await, is_readmission) {
            (true, _) => "/v1/members",
            (false, true) => "/v1/members?demote=true&readmit=true",
            (false, false) => "/v1/members?demote=true",
        };
        let http_request = self.recorder.clients[admin]
            .build_request(Method::POST, path)
            .json(&members);
        for member in &mut members {
            member["type"] = json!("member.put");
        }
        let is_confirmed = self.send_changes(admin, members, http_request).await;
        is_confirmed.then_some(name)
    }

    async fn remove_member(&self, admin: usize, name: &str) {
        self.removed_names.lock().insert(name.to_owned());
        let http_request = self.recorder.clients[admin]
            .build_request(Method::DELETE, format_args!("/v1/members/{name}"));
        let changes = vec![json!({"type": "member.remove", "name": name})];
        self.send_changes(admin, changes, http_request).await;
    }

    /// Returns whether the change is confirmed.
    async fn send_changes(
        &self,
        admin: usize,
        changes: Vec<Value>,
        http_request: reqwest::RequestBuilder,
    ) -> bool {
        let request = Request::Membership { changes };
        let response = (self.recorder).send_request(admin, request, false, http_request);
        matches!(response.await, Ok((_, Body::Entries(receipts)))
            if receipts.iter().any(|receipt| receipt.status == Some(ReceiptStatus::Confirmed)))
    }
}
