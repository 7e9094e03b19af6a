# Run with `promtool test rules deploy/prometheus-rules.test.yml`. A check without `exp_alerts` expects no alert.
rule_files: [prometheus-rules.yml]
evaluation_interval: 1m
tests:
  - name: one of three hubs is cut off after 5 minutes, and is still scraped
    interval: 1m
    input_series:
      - {series: 'kumo_hubs{job="kumo", instance="hub-0"}', values: '3x10'}
      - {series: 'kumo_quorum{job="kumo", instance="hub-0"}', values: '1x10'}
      - {series: 'kumo_voting_hubs{job="kumo", instance="hub-0"}', values: '3x4 2x5'}
      - {series: 'kumo_quorum_margin{job="kumo", instance="hub-0"}', values: '1x4 0x5'}
      - {series: 'kumo_hub_voting{job="kumo", instance="hub-0", hub="hub-0"}', values: '1x10'}
      - {series: 'kumo_hub_voting{job="kumo", instance="hub-0", hub="hub-2"}', values: '1x4 0x5'}
      - {series: 'kumo_hubs{job="kumo", instance="hub-2"}', values: '3x10'}
      - {series: 'kumo_quorum{job="kumo", instance="hub-2"}', values: '1x4 0x5'}
      - {series: 'kumo_voting_hubs{job="kumo", instance="hub-2"}', values: '3x4 1x5'}
      - {series: 'kumo_quorum_margin{job="kumo", instance="hub-2"}', values: '1x4 -1x5'}
      - {series: 'kumo_hub_voting{job="kumo", instance="hub-2", hub="hub-0"}', values: '1x4 0x5'}
    alert_rule_test:
      - {alertname: KumoHubDown, eval_time: 6m}
      - alertname: KumoHubDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning, hub: hub-2}
            exp_annotations: {summary: "The hub hub-2 is unreachable or does not vote."}
      - {alertname: KumoNoQuorumMargin, eval_time: 6m}
      - alertname: KumoNoQuorumMargin
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: kumo, severity: critical}
            exp_annotations: {summary: "Confirmation cannot survive the loss of another hub."}
      - {alertname: KumoNoQuorum, eval_time: 9m}
  - name: an only hub loses its quorum, and then its metrics
    interval: 1m
    input_series:
      - {series: 'kumo_hubs{job="kumo", instance="hub-0"}', values: '1x9'}
      - {series: 'kumo_voting_hubs{job="kumo", instance="hub-0"}', values: '1x9'}
      - {series: 'kumo_quorum{job="kumo", instance="hub-0"}', values: '1x4 0x4'}
      - {series: 'kumo_quorum_margin{job="kumo", instance="hub-0"}', values: '0x9 stale'}
    alert_rule_test:
      - {alertname: KumoNoQuorumMargin, eval_time: 4m}
      - {alertname: KumoNoQuorum, eval_time: 5m}
      - alertname: KumoNoQuorum
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: kumo, severity: critical}
            exp_annotations: {summary: "Nothing is being confirmed. Run `kumo status` on a hub."}
      - {alertname: KumoNoMetrics, eval_time: 11m}
      - alertname: KumoNoMetrics
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No hub can be scraped, so no other alert works."}
  - name: a hub has a problem and lags, and the backlog stalls after 20 minutes
    interval: 1m
    input_series:
      - {series: 'kumo_hub_problems{job="kumo", instance="hub-0", hub="hub-1"}', values: '0x4 1x10'}
      - {series: 'kumo_hub_lag_seconds{job="kumo", instance="hub-0", hub="hub-1"}', values: '0+60x20'}
      - {series: 'kumo_fleet_backlog_entries{job="kumo", instance="hub-0"}', values: '500x40'}
      - {series: 'kumo_confirmed_length{job="kumo", instance="hub-0"}', values: '0+10x20 200x20'}
    alert_rule_test:
      - {alertname: KumoHubProblems, eval_time: 9m}
      - alertname: KumoHubProblems
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning, hub: hub-1}
            exp_annotations: {summary: "The hub hub-1 reports a problem. Run `kumo status` there."}
      - {alertname: KumoHubLagging, eval_time: 10m}
      - alertname: KumoHubLagging
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning, hub: hub-1}
            exp_annotations: {summary: "The hub hub-1 has lacked confirmed entries for 11m 0s."}
      - {alertname: KumoBacklogStalled, eval_time: 30m}
      - alertname: KumoBacklogStalled
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "Camps have announced entries, and none has been confirmed for 10 minutes."}
  - name: only one hub knows of the last backup, which gets old
    interval: 1m
    input_series:
      - {series: 'kumo_backup_age_seconds{job="kumo", instance="hub-0"}', values: '172200+60x30'}
      - {series: 'kumo_backup_age_seconds{job="kumo", instance="hub-1"}', values: '999999x30'}
    alert_rule_test:
      - {alertname: KumoBackupOld, eval_time: 20m}
      - alertname: KumoBackupOld
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "There is no backup of the last two days. Run `kumo bundle export` on a hub."}
  - name: sites and devices fall silent, lag and run an old release
    interval: 1m
    input_series:
      - {series: 'kumo_quorum{job="kumo", instance="hub-0"}', values: '1x70'}
      - {series: 'kumo_site_silence_seconds{job="kumo", instance="hub-0", site="north"}', values: '345300+60x10'}
      - {series: 'kumo_sites{job="kumo", instance="hub-0"}', values: '10x70'}
      - {series: 'kumo_silent_sites{job="kumo", instance="hub-0"}', values: '2x9 3x60'}
      - {series: 'kumo_devices{job="kumo", instance="hub-0"}', values: '40x70'}
      - {series: 'kumo_silent_devices{job="kumo", instance="hub-0"}', values: '19x4 20x65'}
      - {series: 'kumo_lagging_sites{job="kumo", instance="hub-0"}', values: '0x4 2x65'}
      - {series: 'kumo_members_needing_upgrade{job="kumo", instance="hub-0"}', values: '0x4 1x65'}
    alert_rule_test:
      - {alertname: KumoSiteSilent, eval_time: 5m}
      - alertname: KumoSiteSilent
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning, site: north}
            exp_annotations: {summary: "The site north has been out of contact for 4d 0h 1m 0s."}
      - {alertname: KumoManySitesSilent, eval_time: 19m}
      - alertname: KumoManySitesSilent
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "30% of the sites are out of contact."}
      - {alertname: KumoManyDevicesSilent, eval_time: 64m}
      - alertname: KumoManyDevicesSilent
        eval_time: 65m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "50% of the devices are out of contact."}
      - {alertname: KumoSitesLagging, eval_time: 24m}
      - alertname: KumoSitesLagging
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "Sites that lack confirmed entries: 2. `kumo health` names them."}
      - {alertname: KumoUpgradeNeeded, eval_time: 14m}
      - alertname: KumoUpgradeNeeded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: kumo, severity: warning}
            exp_annotations: {summary: "Members whose release cannot connect: 1."}
  - name: work stays open for days, from the second day on
    interval: 5m
    input_series:
      - {series: 'kumo_open_conflicts{job="kumo", instance="hub-0"}', values: '0x287 4x600'}
      - {series: 'kumo_recount_rows{job="kumo", instance="hub-0"}', values: '0x287 7x1200'}
      - {series: 'kumo_version_members{job="kumo", instance="hub-0", version="0.4.0"}', values: '30x2400'}
      - {series: 'kumo_version_members{job="kumo", instance="hub-1", version="0.4.0"}', values: '30x2400'}
      - {series: 'kumo_version_members{job="kumo", instance="hub-0", version="0.5.0"}', values: '_x288 1x2100'}
    alert_rule_test:
      - {alertname: KumoOpenConflicts, eval_time: 47h}
      - alertname: KumoOpenConflicts
        eval_time: 49h
        exp_alerts:
          - exp_labels: {job: kumo, severity: info}
            exp_annotations: {summary: "Conflicts have been open for a day. There are 4 now."}
      - {alertname: KumoOpenRecounts, eval_time: 95h}
      - alertname: KumoOpenRecounts
        eval_time: 97h
        exp_alerts:
          - exp_labels: {job: kumo, severity: info}
            exp_annotations: {summary: "Rows have needed a recount for three days. There are 7 now."}
      - {alertname: KumoMixedVersions, eval_time: 191h}
      - alertname: KumoMixedVersions
        eval_time: 193h
        exp_alerts:
          - exp_labels: {job: kumo, severity: info}
            exp_annotations: {summary: "Several releases have been in use for a week."}
