//! Enrols the devices of camps from a spreadsheet, with a printed sheet of invitations.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kumo_chain::{Change, Member, Role};
use kumo_ledger::query;
use kumo_log::Keypair;
use kumo_view::{Rows, ViewReader};
use maud::html;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::names::normalize_name;
use crate::spreadsheet::{FileOptions, Row, Schema, read_rows};
use crate::waybill::page::{describe_site, render_document, render_qr_code};

/// The most devices on one sheet.
pub const MAX_DEVICE_COUNT: usize = 500;

const SCHEMA: Schema = Schema {
    required: &["device"],
    optional: &["site", "site_name", "role"],
};

/// A device that gets an invitation.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDevice {
    /// Its name as a member.
    pub name: String,
    /// `writer` or `reader`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The sites whose stock it may change. The first is that of its LAN.
    #[schema(min_items = 1)]
    pub sites: Vec<String>,
}

/// What a list of devices adds to the database.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct EnrolmentDraft {
    /// A `site.set` for each new or renamed site. Save them before the invitations are created.
    #[schema(value_type = Vec<Object>)]
    pub operations: Vec<Value>,
    /// The devices that are no members yet, in the order of the file.
    pub devices: Vec<NewDevice>,
    /// The names of the others.
    pub enrolled_devices: Vec<String>,
    /// What the file has and the draft lacks.
    pub warnings: Vec<String>,
}

/// One invitation on a sheet.
pub struct PrintedInvitation<'a> {
    /// The invited device.
    pub device: &'a NewDevice,
    /// The secret for `kumo join`.
    pub token: &'a str,
    /// The content of its QR code.
    pub link: &'a str,
    /// When it expires.
    pub expires_at: jiff::Timestamp,
}

/// The content of a file, with the number of the row that first names each site or device.
#[derive(Default)]
struct DeviceList {
    site_names: BTreeMap<String, (u64, Option<String>)>,
    devices: Vec<(u64, NewDevice)>,
}

impl DeviceList {
    fn add_row(&mut self, row: &Row) -> Result<()> {
        let (name, site) = (
            row.read_name("device")?,
            normalize_name(row.get_cell("site")),
        );
        ensure!(
            !site.is_empty(),
            "the device {name:?} has no site; fill in the column `site`, or pass --site"
        );
        let role = match &*normalize_name(row.get_cell("role")).to_lowercase() {
            "" | "writer" => Role::Writer,
            "reader" => Role::Reader,
            role => bail!("role is {role:?}; expected writer or reader"),
        };
        let site_name =
            Some(normalize_name(row.get_cell("site_name"))).filter(|name| !name.is_empty());
        let (_, stored_name) = self
            .site_names
            .entry(site.clone())
            .or_insert((row.number, None));
        if let Some(site_name) = site_name {
            let earlier_name = stored_name.get_or_insert_with(|| site_name.clone());
            ensure!(
                *earlier_name == site_name,
                "site_name is {site_name:?}, but an earlier row calls that site {earlier_name:?}"
            );
        }
        match self
            .devices
            .iter_mut()
            .find(|(_, device)| device.name == name)
        {
            Some((number, device)) => {
                ensure!(
                    device.role == role,
                    "the device {name:?} has another role in row {number}"
                );
                device
                    .sites
                    .extend((!device.sites.contains(&site)).then_some(site));
            }
            None => self.devices.push((
                row.number,
                NewDevice {
                    name,
                    role,
                    sites: vec![site],
                },
            )),
        }
        ensure!(
            self.devices.len() <= MAX_DEVICE_COUNT,
            "a sheet has at most {MAX_DEVICE_COUNT} devices; split the file"
        );
        Ok(())
    }
}

/// Returns the `site.set` of `site`, unless the view has it with that `name`. `known_sites` are those of the view and of earlier rows.
fn draft_site(
    rows: &dyn Rows,
    site: &str,
    name: Option<String>,
    known_sites: &BTreeSet<String>,
) -> Result<Option<Value>> {
    let stored = query::get_site(rows, site)?;
    if !known_sites.contains(site)
        && let Some(other) = known_sites
            .iter()
            .find(|other| other.to_lowercase() == site.to_lowercase())
    {
        bail!("site is {site:?}, which differs from the site {other:?} only in letter case");
    }
    if stored.is_some_and(|stored| name.is_none() || stored.name == name) {
        return Ok(None);
    }
    let mut operation = json!({"type": "site.set", "site": site});
    // The first name makes the precheck refuse every site without an entry.
    if let Some(name) = name.or(query::has_site_catalogue(rows)?.then(|| site.to_owned())) {
        operation["name"] = name.into();
    }
    kumo_ledger::parse_operation(operation.to_string().as_bytes())?;
    Ok(Some(operation))
}

/// Returns whether `device` is a member already. Fails if another device has its name, or if that is invalid.
fn check_device(reader: &ViewReader, device: &NewDevice) -> Result<bool> {
    let (chain, name) = (reader.chain(), &device.name);
    let Some(member) = chain.membership().find_member(name) else {
        ensure!(
            ![".", ".."].contains(&&**name),
            "the name {name:?} cannot be part of a URL; choose another"
        );
        let key = Keypair::from_seed(kumo_log::Hash::default().0).public_key();
        let change = Change::Put(Member {
            name: name.clone(),
            key,
            roles: [device.role].into(),
        });
        (chain.membership()).apply(&[change], chain.checkpoint_count() + 1)?;
        return Ok(false);
    };
    // No limit has the empty name.
    let mut is_same =
        member.roles == [device.role].into() && !query::is_site_allowed(reader, member, "")?;
    for site in &device.sites {
        is_same &= query::is_site_allowed(reader, member, site)?;
    }
    ensure!(
        is_same,
        "a member with other sites or roles has the name {name:?}; rename the device, or delete its rows"
    );
    Ok(true)
}

/// Checks the CSV file or workbook `bytes`, which has one row for each device and site.
pub fn draft_enrolment(
    reader: &ViewReader,
    bytes: &[u8],
    options: &FileOptions,
) -> Result<EnrolmentDraft> {
    let sheet = read_rows(bytes, &SCHEMA, options)?;
    let mut list = DeviceList::default();
    for row in &sheet.rows {
        list.add_row(row)
            .with_context(|| format!("row {}", row.number))?;
    }
    let mut draft = EnrolmentDraft {
        warnings: sheet.list_warnings(),
        ..EnrolmentDraft::default()
    };
    let stored_sites = crate::collect_items(|request| query::list_sites(reader, request))?;
    let membership = reader.chain().membership();
    let limits =
        crate::collect_items(|request| query::list_site_rights(reader, membership, request))?;
    let mut known_sites = BTreeSet::from_iter(stored_sites.into_iter().map(|entry| entry.site));
    known_sites.extend(limits.into_iter().flat_map(|limit| limit.sites));
    if !query::has_site_catalogue(reader)?
        && list.site_names.values().any(|(_, name)| name.is_some())
    {
        // The catalogue must not stop a site that is in use.
        for site in known_sites
            .iter()
            .filter(|site| !list.site_names.contains_key(*site))
        {
            draft
                .operations
                .push(json!({"type": "site.set", "site": site, "name": site}));
        }
        if !draft.operations.is_empty() {
            draft.warnings.push("site_name starts the catalogue of sites, so the sites that are in use are added too; an admin must add any later one".to_owned());
        }
    }
    for (site, (number, name)) in list.site_names {
        let operation = draft_site(reader, &site, name, &known_sites)
            .with_context(|| format!("row {number}"))?;
        draft.operations.extend(operation);
        known_sites.insert(site);
    }
    for (number, device) in list.devices {
        if device.sites.len() > 1 {
            draft.warnings.push(format!("row {number}: {:?} has several rows, so it is one device that works at the sites {:?}", device.name, device.sites));
        }
        match check_device(reader, &device).with_context(|| format!("row {number}"))? {
            true => draft.enrolled_devices.push(device.name),
            false => draft.devices.push(device),
        }
    }
    Ok(draft)
}

/// Returns a page for printing, with one slip for each of `invitations`.
pub fn render_invitation_sheet(
    rows: &dyn Rows,
    invitations: &[PrintedInvitation<'_>],
) -> Result<String> {
    let content = html! {
        h2 data-message="enrolment:sheet.title" { "Invitations" }
        p data-message="enrolment:sheet.advice" { "Scan each code with the camera of its tablet. Anyone who has a code can join once, so destroy this sheet afterwards." }
        @for PrintedInvitation { device, token, link, expires_at } in invitations {
            div.slip {
                figure { (render_qr_code(link)?) }
                h3 { bdi { (device.name) } }
                @for site in &device.sites { p { (describe_site(rows, site)?) } }
                p {
                    span data-message="enrolment:sheet.expiry" { "Valid until" } " "
                    time datetime=(format!("{expires_at:.0}")) { (format!("{expires_at:.0}").replace('T', " ").replace('Z', " UTC")) }
                }
                p data-message="enrolment:sheet.token" { "Token for “kumo join”, with the first site as its --site:" }
                code dir="ltr" { (token) }
            }
        }
    };
    Ok(render_document("Invitations", content))
}
