//! The fleet's health as Prometheus metrics. Their number does not depend on the number of devices or sites.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::{Health, HubState, SiteHealth};

/// Only this many sites out of contact have a series, and as many lagging ones.
const MAX_SITE_SERIES_COUNT: usize = 20;

impl Health {
    /// `self` must have all its sites.
    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        let (hubs, sites) = (&self.hubs, &self.sites);
        #[rustfmt::skip]
        let counts = [
            ("hubs", "Hubs of the database", hubs.hubs.len()),
            ("voting_hubs", "Hubs that vote, and that this one reaches", hubs.voting_hub_count),
            ("devices", "Members that are no hubs", sites.device_count),
            ("connected_devices", "Devices in contact with a hub", sites.connected_device_count),
            ("silent_devices", "Devices out of contact for 10 minutes", sites.silent_device_count),
            ("sites", "Sites that have had a contact", sites.site_count),
            ("silent_sites", "Sites out of contact for 10 minutes", sites.silent_site_count),
            ("lagging_sites", "Sites that lag by 10 minutes, or a day with a budget", sites.lagging_site_count),
            ("members_needing_upgrade", "Members whose release cannot connect", self.needs_upgrade_count),
        ];
        for (name, help, count) in counts {
            registry.register(name, help, ConstGauge::new(count as u64));
        }
        let help = "Further hubs that may fail before confirmation stops";
        registry.register("quorum_margin", help, ConstGauge::new(hubs.quorum_margin));
        #[rustfmt::skip]
        let open_work = [
            ("open_conflicts", "Conflicts that await a decision", self.open_conflict_count),
            ("recount_rows", "Stock rows that need a recount", self.recount_count),
        ];
        for (name, help, count) in open_work {
            if let Some(count) = count {
                registry.register(name, help, ConstGauge::new(count));
            }
        }
        // An absent series would trigger no alert.
        let age = (self.seconds_since_backup).map_or(f64::INFINITY, |seconds| seconds as f64);
        let help = "Time since the last backup of any hub, or infinity without one";
        registry.register("backup_age_seconds", help, ConstGauge::new(age));
        self.register_labeled_metrics(registry);
    }

    fn register_labeled_metrics(&self, registry: &mut Registry) {
        let mut register_family = |name, help, label, series: Vec<(&String, u64)>| {
            let family = Family::<[(&str, String); 1], Gauge>::default();
            for (text, value) in series {
                (family.get_or_create(&[(label, text.clone())])).set(value as i64);
            }
            registry.register(name, help, family);
        };
        let hubs = || self.hubs.hubs.iter();
        register_family(
            "hub_voting",
            "1 if the hub votes, and this one reaches it",
            "hub",
            Vec::from_iter(hubs().map(|hub| (&hub.name, (hub.state == HubState::Voting).into()))),
        );
        register_family(
            "hub_problems",
            "Problems that the hub reports",
            "hub",
            Vec::from_iter(hubs().filter_map(|hub| Some((&hub.name, hub.problem_count?.into())))),
        );
        register_family(
            "hub_lag_seconds",
            "Time for which the hub has lacked a checkpoint",
            "hub",
            Vec::from_iter(hubs().map(|hub| (&hub.name, hub.lag_seconds))),
        );
        let select_sites = |get_seconds: fn(&SiteHealth) -> Option<u64>| {
            let series = (self.sites.sites.iter()).filter_map(|x| Some((&x.site, get_seconds(x)?)));
            Vec::from_iter(series.take(MAX_SITE_SERIES_COUNT))
        };
        register_family(
            "site_silence_seconds",
            "Time since the last contact, for the 20 worst sites out of contact",
            "site",
            select_sites(|site| {
                Some(site.seconds_since_contact).filter(|_| site.connected_device_count == 0)
            }),
        );
        register_family(
            "site_lag_seconds",
            "Time for which a site has lacked a checkpoint, for the 20 worst sites",
            "site",
            select_sites(|site| Some(site.lag_seconds).filter(|&seconds| seconds > 0)),
        );
        register_family(
            "version_members",
            "Members that run a release, for the 10 most used ones",
            "version",
            Vec::from_iter((self.versions.iter()).map(|x| (&x.version, x.member_count as u64))),
        );
    }
}
