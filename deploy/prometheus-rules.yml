# Prometheus alert rules for the hubs of one kumo database. docs/monitoring.md explains them.
# Each hub exports the health of the whole fleet, so most rules merge the hubs of one `job` into one alert.
groups:
  - name: kumo-hubs
    rules:
      - alert: KumoNoMetrics
        expr: absent(kumo_quorum_margin)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No hub can be scraped, so no other alert works.
      - alert: KumoNoQuorum
        expr: max by (job) (kumo_quorum and kumo_hubs) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nothing is being confirmed. Run `kumo status` on a hub.
      - alert: KumoNoQuorumMargin
        expr: max by (job) (kumo_quorum_margin) <= 0 and max by (job) (kumo_voting_hubs) < max by (job) (kumo_hubs)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Confirmation cannot survive the loss of another hub.
      - alert: KumoHubDown
        # A hub that is cut off sees all others as down, so only the hubs with a quorum are asked.
        expr: min by (job, hub) (kumo_hub_voting and on (job, instance) kumo_quorum == 1) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The hub {{ $labels.hub }} is unreachable or does not vote."
      - alert: KumoHubProblems
        expr: max by (job, hub) (kumo_hub_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The hub {{ $labels.hub }} reports a problem. Run `kumo status` there."
      - alert: KumoHubLagging
        expr: max by (job, hub) (kumo_hub_lag_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "The hub {{ $labels.hub }} has lacked confirmed entries for {{ $value | humanizeDuration }}."
      - alert: KumoBacklogStalled
        expr: >-
          max by (job) (min_over_time(kumo_fleet_backlog_entries[10m])) > 0
          and max by (job) (changes(kumo_confirmed_length[10m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Camps have announced entries, and none has been confirmed for 10 minutes.
      - alert: KumoBackupOld
        expr: min by (job) (kumo_backup_age_seconds) > 2 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: There is no backup of the last two days. Run `kumo bundle export` on a hub.
  - name: kumo-sites
    rules:
      - alert: KumoSiteSilent
        # Crews work offline for up to four days.
        expr: min by (job, site) (kumo_site_silence_seconds and on (job, instance) kumo_quorum == 1) > 4 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The site {{ $labels.site }} has been out of contact for {{ $value | humanizeDuration }}."
      - alert: KumoManySitesSilent
        expr: min by (job) (kumo_silent_sites / kumo_sites) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sites are out of contact."
      - alert: KumoManyDevicesSilent
        expr: min by (job) (kumo_silent_devices / kumo_devices) >= 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the devices are out of contact."
      - alert: KumoSitesLagging
        expr: max by (job) (kumo_lagging_sites) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Sites that lack confirmed entries: {{ $value }}. `kumo health` names them."
      - alert: KumoUpgradeNeeded
        expr: max by (job) (kumo_members_needing_upgrade) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Members whose release cannot connect: {{ $value }}."
      - alert: KumoMixedVersions
        expr: count by (job) (max by (job, version) (kumo_version_members)) > 1
        for: 7d
        labels: {severity: info}
        annotations:
          summary: Several releases have been in use for a week.
      - alert: KumoOpenConflicts
        expr: max by (job) (kumo_open_conflicts) > 0
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "Conflicts have been open for a day. There are {{ $value }} now."
      - alert: KumoOpenRecounts
        expr: max by (job) (kumo_recount_rows) > 0
        for: 3d
        labels: {severity: info}
        annotations:
          summary: "Rows have needed a recount for three days. There are {{ $value }} now."
