// The present time by the node's clock. The browser's own clock only measures intervals, since it may be wrong.

const DAY_MS = 86_400_000;

/** How far the clocks of the node and of its hub are ahead of the browser's. */
let [nodeOffsetMs, hubOffsetMs] = [0, 0];

/** @param {import("./api.js").Status} status @param {number} requestedAt The browser's time before the request. */
export function recordClocks({ time_ms: time = Date.now(), hub_time_ms: hubTime = time }, requestedAt) {
  const [minOffsetMs, maxOffsetMs] = [time - Date.now(), time - requestedAt];
  // A slow response does not replace an offset that it agrees with.
  if (nodeOffsetMs < minOffsetMs || nodeOffsetMs > maxOffsetMs) nodeOffsetMs = minOffsetMs;
  hubOffsetMs = nodeOffsetMs + hubTime - time;
}

/** Returns the time that the node would stamp on an entry, in milliseconds since 1970. */
export function getNodeTime() {
  return Date.now() + nodeOffsetMs;
}

/** @typedef {{browserMs: number, nodeMs: number, monotonicMs: number}} ClockReading */

/** @returns {ClockReading} */
export function readClocks() {
  return { browserMs: Date.now(), nodeMs: getNodeTime(), monotonicMs: performance.now() };
}

/** Ignores a step of the browser's or the node's clock. The monotonic clock is only a lower bound, since it may stop during sleep. @param {ClockReading} start */
export function measureElapsedMs(start) {
  const end = readClocks();
  const wallClockMs = Math.min(end.browserMs - start.browserMs, end.nodeMs - start.nodeMs);
  return Math.max(wallClockMs, end.monotonicMs - start.monotonicMs);
}

/** Returns the later of the node's time and its hub's, which decides the precheck's expiry. */
export function getLatestTime() {
  return Date.now() + Math.max(nodeOffsetMs, hubOffsetMs);
}

/** @param {number} time */
function formatDay(time) {
  return new Date(time).toISOString().slice(0, 10);
}

/** Returns the day `dayOffset` days after the latest time. The ledger's expiry dates are in UTC. */
export function formatUtcDate(dayOffset = 0) {
  return formatDay(getLatestTime() + dayOffset * DAY_MS);
}

/** Returns the day that both clocks have reached. Only a lot with an earlier date has certainly expired. */
export function formatEarliestUtcDate() {
  return formatDay(Date.now() + Math.min(nodeOffsetMs, hubOffsetMs));
}
