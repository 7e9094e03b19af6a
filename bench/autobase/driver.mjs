// Runs the truck merge on Autobase over loopback TCP and prints one JSON line.
import { fork } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

const DEFAULT_FLAGS = {
  indexers: 3,
  writers: 30,
  entries: 100, // per writer
  batch: 1, // entries per append call
  connect: "all", // all (simultaneous) | sorted (ascending key, each after the hub applied the last)
  "ack-interval": 100, // milliseconds
  "fast-forward": 1,
  "big-batches": 1,
  seed: 1,
  timeout: 120, // seconds per measured phase
  "setup-timeout": 600, // seconds per setup phase
};
const { values } = parseArgs({
  options: Object.fromEntries(Object.keys(DEFAULT_FLAGS).map((name) => [name, { type: "string" }])),
});
/** @type {Record<string, any>} */
const flags = { ...DEFAULT_FLAGS };
for (const [name, value] of Object.entries(values)) {
  flags[name] = typeof DEFAULT_FLAGS[name] === "number" ? Number(value) : value;
}

const TIMED_OUT = Symbol("timed out");
const COUNTER_TIMEOUT_S = 20;
const dataDirectory = mkdtempSync(join(tmpdir(), "autobase-baseline-"));
/** @type {Peer[]} */
const allPeers = [];
/** @type {Record<string, any>} */
const report = { flags, node: process.version };

class Peer {
  #requests = new Map();
  #nextId = 1;
  key = "";
  port = 0;

  /** @param {string} name */
  constructor(name) {
    this.name = name;
    this.process = fork(new URL("peer.mjs", import.meta.url), { execArgv: ["--max-old-space-size=8192"] });
    this.started = new Promise((resolve, reject) => this.#requests.set(0, { resolve, reject }));
    this.exited = new Promise((resolve) => this.process.on("exit", resolve));
    this.process.on("message", (/** @type {any} */ { id, result, error }) => {
      const { resolve, reject } = this.#requests.get(id);
      this.#requests.delete(id);
      if (error) reject(new Error(`${name}: ${error}`));
      else resolve(result);
    });
    this.process.on("exit", (code, signal) => {
      if (this.stopping) return;
      const error = new Error(`peer ${name} exited with code=${code} signal=${signal}`);
      report.error ??= error.message;
      for (const { reject } of this.#requests.values()) reject(error);
    });
    allPeers.push(this);
  }

  /** @param {string} command @returns {Promise<any>} */
  callCommand(command, parameters = {}) {
    return new Promise((resolve, reject) => {
      const id = this.#nextId++;
      this.#requests.set(id, { resolve, reject });
      this.process.send({ id, command, parameters }, (error) => error && reject(error));
    });
  }

  /** @param {{baseKey?: string}} options */
  async openBase(options) {
    await this.started;
    const { key, port } = await this.callCommand("openBase", {
      directory: join(dataDirectory, this.name),
      seed: `${flags.seed}/${this.name}`,
      ackInterval: flags["ack-interval"],
      fastForward: Boolean(flags["fast-forward"]),
      bigBatches: Boolean(flags["big-batches"]),
      ...options,
    });
    return Object.assign(this, { key, port });
  }

  /** @param {Peer} peer */
  connectToPeer(peer) {
    return this.callCommand("connectToPeer", { port: peer.port });
  }

  /** @param {number} count @param {number} batchSize */
  appendOperations(count, batchSize) {
    return this.callCommand("appendOperations", { count, batchSize, seed: `${flags.seed}/${this.name}` });
  }

  /** @param {number} count @param {boolean} confirmed */
  waitForEntries(count, confirmed) {
    return this.callCommand("waitForEntries", { count, confirmed });
  }

  stopProcess() {
    this.stopping = true;
    this.process.kill("SIGKILL");
    return this.exited;
  }
}

/** @type {<T>(items: T[], callback: (item: T, index: number) => any) => Promise<any[]>} */
const mapAll = (items, callback) => Promise.all(items.map(callback));
/** @param {Promise<any>} promise @param {number} seconds */
const raceTimeout = (promise, seconds) => Promise.race([promise, sleep(seconds * 1000, TIMED_OUT, { ref: false })]);
/** @param {number} start */
const getElapsedMs = (start) => Math.round(performance.now() - start);
/** @param {number} dividend @param {number} divisor */
const divideRounded = (dividend, divisor) => Number((dividend / divisor).toFixed(2));

/** @param {string} name @param {Promise<any>} promise */
async function runSetupPhase(name, promise) {
  const start = performance.now();
  const result = await raceTimeout(promise, flags["setup-timeout"]);
  if (result === TIMED_OUT) throw new Error(`setup phase ${name} exceeded setup-timeout=${flags["setup-timeout"]} s`);
  report[`setup_${name}_ms`] = getElapsedMs(start);
  return result;
}

// Returns counter deltas since `baseline`. peak_rss_mib covers the process lifetime.
/** @param {Peer} peer @param {Record<string, number>} baseline */
async function getCounterDeltas(peer, baseline) {
  const counters = await raceTimeout(peer.callCommand("getCounters"), COUNTER_TIMEOUT_S);
  if (counters === TIMED_OUT) return { unresponsive: true };
  for (const name of Object.keys(counters)) if (name !== "peak_rss_mib") counters[name] -= baseline?.[name] ?? 0;
  const progress = await raceTimeout(peer.callCommand("getProgress"), COUNTER_TIMEOUT_S);
  return progress === TIMED_OUT ? counters : { ...counters, ...progress };
}

// Returns connected indexers and disconnected writers (in ascending key order) with confirmed membership.
/** @param {number} writerCount */
async function createCluster(writerCount) {
  const hub = await new Peer("indexer0").openBase({});
  const openPeers = (prefix, count) =>
    Promise.all(
      Array.from({ length: count }, (_, index) => new Peer(prefix + (index + 1)).openBase({ baseKey: hub.key })),
    );
  const indexers = [hub, ...(await openPeers("indexer", flags.indexers - 1))];
  const writers = (await openPeers("writer", writerCount)).sort((a, b) => (a.key < b.key ? -1 : 1));
  const waitForMembership = (peer) =>
    peer.callCommand("waitForMembership", { indexerCount: flags.indexers, writable: true });

  for (const [index, indexer] of indexers.entries()) {
    await mapAll(indexers.slice(0, index), (peer) => indexer.connectToPeer(peer));
  }
  if (writerCount > 0) await hub.callCommand("addMembers", { keys: writers.map(({ key }) => key), asIndexer: false });
  if (indexers.length > 1)
    await hub.callCommand("addMembers", { keys: indexers.slice(1).map(({ key }) => key), asIndexer: true });
  await mapAll(indexers, waitForMembership);
  // One confirmed operation proves that the final indexer set is signing.
  await hub.appendOperations(1, 1);
  await mapAll(indexers, (peer) => peer.waitForEntries(1, true));
  await mapAll(writers, async (writer) => {
    await writer.connectToPeer(hub);
    await waitForMembership(writer);
    await writer.waitForEntries(1, true);
  });
  await sleep(1000);
  await mapAll(writers, (writer) => writer.callCommand("disconnectAll"));
  return { hub, indexers, writers };
}

// Paused writers only serve their logs, so their own merges do not compete for the benchmark's cores.
/** @param {Peer} writer @param {number} count @param {number} batchSize */
async function writeOffline(writer, count, batchSize) {
  await writer.appendOperations(count, batchSize);
  await writer.callCommand("pauseApply");
}

async function runTruckScenario() {
  const { hub, indexers, writers } = await runSetupPhase("cluster", createCluster(flags.writers));
  const observer = await new Peer("observer").openBase({ baseKey: hub.key });
  await mapAll(indexers, (indexer) => observer.connectToPeer(indexer));
  await runSetupPhase("observer", observer.waitForEntries(1, true));
  await runSetupPhase(
    "writes",
    mapAll(writers, (writer) => writeOffline(writer, flags.entries, flags.batch)),
  );

  const entryCount = flags.writers * flags.entries;
  const peers = [observer, ...indexers, ...writers];
  const baselines = await mapAll(peers, (peer) => peer.callCommand("getCounters"));
  const timings = { hub_applied_ms: null, observer_applied_ms: null, observer_confirmed_ms: null };
  const start = performance.now();

  async function recordTiming(name, peer, confirmed) {
    await peer.waitForEntries(entryCount + 1, confirmed);
    timings[name] = getElapsedMs(start);
  }
  async function reconnectWriters() {
    for (const [index, writer] of writers.entries()) {
      await writer.connectToPeer(hub);
      if (flags.connect === "sorted") await hub.waitForEntries((index + 1) * flags.entries + 1, false);
    }
  }
  const merge = Promise.all([
    reconnectWriters(),
    recordTiming("hub_applied_ms", hub, false),
    recordTiming("observer_applied_ms", observer, false),
    recordTiming("observer_confirmed_ms", observer, true),
  ]);
  report.timed_out = (await raceTimeout(merge, flags.timeout)) === TIMED_OUT;
  Object.assign(report, timings);

  const deltas = await mapAll(peers, (peer, index) => getCounterDeltas(peer, baselines[index]));
  const sumCounter = (items, name) => items.reduce((sum, item) => sum + (item[name] ?? 0), 0);
  const indexerDeltas = deltas.slice(1, 1 + indexers.length);
  Object.assign(report, {
    entry_count: entryCount,
    observer_applies_per_entry: divideRounded(deltas[0].applied_entries, entryCount),
    hub_applies_per_entry: divideRounded(deltas[1].applied_entries, entryCount),
    observer_received_bytes_per_entry: divideRounded(deltas[0].received_bytes, entryCount),
    all_links_bytes_per_entry: divideRounded(sumCounter(deltas, "sent_bytes"), entryCount),
    ack_count: sumCounter(indexerDeltas, "local_appends"),
    observer: deltas[0],
    hub: deltas[1],
    indexer_cpu_ms: indexerDeltas.map(({ cpu_ms }) => cpu_ms),
    indexer_peak_rss_mib: indexerDeltas.map(({ peak_rss_mib }) => peak_rss_mib),
    mean_writer_cpu_ms: Math.round(sumCounter(deltas.slice(1 + indexers.length), "cpu_ms") / writers.length),
  });
  if (report.timed_out) return;
  const summaries = await raceTimeout(
    mapAll([observer, ...indexers], (peer) => peer.waitForEntries(entryCount + 1, true)),
    COUNTER_TIMEOUT_S,
  );
  report.views_equal =
    summaries === TIMED_OUT ? null : new Set(summaries.map((summary) => JSON.stringify(summary))).size === 1;
}

try {
  await runTruckScenario();
} catch (error) {
  report.error = error.message;
}
await mapAll(allPeers, (peer) => peer.stopProcess());
rmSync(dataDirectory, { recursive: true, force: true });
console.log(JSON.stringify(report));
process.exitCode = report.error ? 1 : 0;
