// The health of the fleet, at the top of a hub's fleet page.

import { getJson } from "./api.js";
import { addDetail, createElement, createName, createTable, createWarning, setKey } from "./dom.js";
import { formatList, formatMessage, formatNumber } from "./i18n.js";
import { describeAge, isolateName } from "./text.js";
import { createTiles } from "./tiles.js";

const MAX_SITE_COUNT = 10;

/** @param {number} margin */
function describeMargin(margin) {
  if (margin < 0) return formatMessage("health:missingHubs", { hubCount: -margin });
  return margin === 0 ? formatMessage("health:noMargin") : formatMessage("health:margin", { hubCount: margin });
}

/** @param {any} health */
function createTotals(health) {
  const hasFinding = (/** @type {string[]} */ ...codes) =>
    health.findings.some((/** @type {any} */ { code }) => codes.includes(code));
  const describeShare = (/** @type {number} */ part, /** @type {number} */ total) =>
    formatMessage("health:share", { part, total });
  const describeCount = (/** @type {number | null} */ count) =>
    count === null ? formatMessage("common:unknown") : formatNumber(count);
  const backupSeconds = health.seconds_since_backup;
  const versions = health.versions.map((/** @type {any} */ { version, member_count: memberCount }) =>
    formatMessage("health:versionCount", { version: isolateName(version), memberCount }),
  );
  return createTiles([
    {
      label: formatMessage("health:votingHubs"),
      value: describeShare(health.voting_hub_count, health.hubs.length),
      detail: describeMargin(health.quorum_margin),
      isAlert: health.state === "problem",
    },
    {
      label: formatMessage("health:silentSites"),
      value: describeShare(health.silent_site_count, health.site_count),
      detail: formatMessage("health:laggingSites", { siteCount: health.lagging_site_count }),
      isAlert: hasFinding("silent_sites", "lagging_sites"),
    },
    {
      label: formatMessage("health:conflicts"),
      value: describeCount(health.open_conflict_count),
      detail: formatMessage("health:recounts", { rowCount: describeCount(health.recount_count) }),
      isAlert: hasFinding("open_conflicts", "recounts"),
    },
    {
      label: formatMessage("health:releases"),
      value: formatNumber(versions.length),
      detail: formatList(versions),
      isAlert: hasFinding("needs_upgrade", "mixed_versions"),
    },
    {
      label: formatMessage("health:lastBackup"),
      value: backupSeconds === null ? formatMessage("health:none") : describeAge(backupSeconds),
      isAlert: hasFinding("no_backup", "old_backup"),
    },
  ]);
}

/** @param {any} hub */
function createHub({ name, state, leader, problem_count: problemCount, lag_seconds: lagSeconds }) {
  const remarks = [
    formatMessage(`health:state.${state}`),
    leader && formatMessage("health:leader"),
    problemCount > 0 && formatMessage("health:hubProblems", { problemCount }),
    lagSeconds > 0 && formatMessage("health:lag", { age: describeAge(lagSeconds) }),
  ];
  const className = state !== "voting" || problemCount > 0 ? "alert" : "";
  const detail = createElement("small", {}, formatList(remarks.filter(Boolean)));
  return setKey(createElement("li", { className }, createName(name), detail), name);
}

/** @param {any} site */
function describeSite(site) {
  const markIf = (/** @type {boolean} */ isMarked, /** @type {string} */ text) =>
    isMarked ? createWarning(text) : text;
  const lag = site.lag_seconds > 0 ? markIf(site.lagging, describeAge(site.lag_seconds)) : "";
  return {
    key: site.site,
    cells: [
      createName(site.site),
      formatMessage("health:share", { part: site.connected_device_count, total: site.device_count }),
      markIf(site.silent, describeAge(site.seconds_since_contact)),
      addDetail(lag, site.has_budget ? formatMessage("health:hasBudget") : ""),
    ],
  };
}

export async function renderHealth() {
  const health = await getJson("/v1/health", { limit: MAX_SITE_COUNT });
  const findings = health.findings.map((/** @type {any} */ { code, severity, count }) =>
    createElement("li", { className: severity }, formatMessage(`health:finding.${code}`, { total: count })),
  );
  const sites = health.sites.filter((/** @type {any} */ site) => site.silent || site.lag_seconds > 0);
  const headings = [
    formatMessage("common:site"),
    formatMessage("health:connectedDevices"),
    formatMessage("common:lastContact"),
    formatMessage("health:lastUpToDate"),
  ];
  return createElement(
    "section",
    { id: "health" },
    createElement("h2", { className: health.state }, formatMessage(`health:title.${health.state}`)),
    setKey(createElement("ul", { className: "findings" }, ...findings), "findings"),
    createTotals(health),
    setKey(createElement("ul", { className: "hubs" }, ...health.hubs.map(createHub)), "hubs"),
    sites.length > 0 ? createTable(headings, sites.map(describeSite), "") : "",
  );
}
