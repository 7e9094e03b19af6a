// One Autobase peer per process. driver.mjs calls the functions in `commands` over IPC.
import { createHash } from "node:crypto";
import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import Autobase from "autobase";
import Corestore from "corestore";
import Hyperbee from "hyperbee";

const OPERATION = { receive: 0, issue: 1, move: 2, addWriter: 3, addIndexer: 4 };
const OPERATION_BYTES = 32;
const STOCK_KEY_COUNT = 10_000;
const SUMMARY_KEY = "summary";
const EMPTY_SUMMARY = { applied: 0, rejected: 0, orderHash: 0 };
const POLL_INTERVAL_MS = 10;

const counters = { applyCalls: 0, appliedEntries: 0, truncations: 0, fastForwards: 0 };
/** @type {net.Socket[]} */
const sockets = [];
/** @type {any} */
let store;
/** @type {any} */
let base;

/** @param {string} seed */
function createRandom(seed) {
  let state = createHash("sha256").update(seed).digest().readUInt32LE(0) || 1;
  return () => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return (state >>> 0) / 2 ** 32;
  };
}

// Zipf distribution with exponent 1 over STOCK_KEY_COUNT keys.
/** @param {() => number} random */
function createZipfSampler(random) {
  const cumulative = new Float64Array(STOCK_KEY_COUNT);
  let total = 0;
  for (let rank = 0; rank < STOCK_KEY_COUNT; rank++) cumulative[rank] = total += 1 / (rank + 1);
  return () => {
    const target = random() * total;
    let low = 0;
    let high = STOCK_KEY_COUNT - 1;
    while (low < high) {
      const middle = (low + high) >> 1;
      if (cumulative[middle] < target) low = middle + 1;
      else high = middle;
    }
    return low;
  };
}

// Layout: kind u8, source u16, destination u16, quantity u16, id u32, zero padding.
// Mix: 30% receive, 30% issue, 40% move.
/** @param {string} seed */
function createOperationGenerator(seed) {
  const random = createRandom(seed);
  const sampleKey = createZipfSampler(random);
  return () => {
    const sample = random();
    const value = Buffer.alloc(OPERATION_BYTES);
    value[0] = sample < 0.3 ? OPERATION.receive : sample < 0.6 ? OPERATION.issue : OPERATION.move;
    value.writeUInt16LE(sampleKey(), 1);
    value.writeUInt16LE(sampleKey(), 3);
    value.writeUInt16LE(1 + Math.floor(random() * 20), 5);
    value.writeUInt32LE(Math.floor(random() * 2 ** 32), 7);
    return value;
  };
}

/** @param {number} index */
const formatStockKey = (index) => `s${String(index).padStart(5, "0")}`;

/** @param {{get(name: string): unknown}} viewStore */
function openView(viewStore) {
  const options = { keyEncoding: "utf-8", valueEncoding: "json", extension: false };
  return new Hyperbee(viewStore.get("ledger"), options);
}

// Each call uses one Hyperbee batch and reads and writes each stock key at most once.
/** @param {{value: Buffer}[]} nodes @param {any} view @param {any} host */
async function applyEntries(nodes, view, host) {
  counters.applyCalls++;
  const batch = view.batch();
  const summary = { ...((await batch.get(SUMMARY_KEY))?.value ?? EMPTY_SUMMARY) };
  const balances = new Map();
  const changedKeys = new Set();

  async function adjustBalance(index, delta) {
    if (!balances.has(index)) balances.set(index, (await batch.get(formatStockKey(index)))?.value ?? 0);
    const balance = balances.get(index) + delta;
    if (balance < 0) return false;
    balances.set(index, balance);
    changedKeys.add(index);
    return true;
  }

  for (const { value } of nodes) {
    const kind = value[0];
    if (kind === OPERATION.addWriter || kind === OPERATION.addIndexer) {
      await host.addWriter(value.subarray(1), { indexer: kind === OPERATION.addIndexer });
      continue;
    }
    const quantity = value.readUInt16LE(5);
    counters.appliedEntries++;
    summary.applied++;
    summary.orderHash = (Math.imul(summary.orderHash, 16777619) ^ value.readUInt32LE(7)) >>> 0;
    if (kind !== OPERATION.receive && !(await adjustBalance(value.readUInt16LE(1), -quantity))) {
      summary.rejected++;
    } else if (kind !== OPERATION.issue) {
      await adjustBalance(value.readUInt16LE(3), quantity);
    }
  }

  for (const index of changedKeys) await batch.put(formatStockKey(index), balances.get(index));
  await batch.put(SUMMARY_KEY, summary);
  await batch.flush();
}

/** @param {number} viewLength */
async function readSummary(viewLength) {
  if (viewLength < 2) return EMPTY_SUMMARY;
  const checkout = base.view.checkout(viewLength);
  try {
    return (await checkout.get(SUMMARY_KEY, { timeout: 2000 }))?.value ?? EMPTY_SUMMARY;
  } catch {
    return null; // A concurrent reorder truncated the checkout, or the block request timed out.
  } finally {
    await checkout.close();
  }
}

/** @param {boolean} confirmed */
const getViewLength = (confirmed) => (confirmed ? base.view.core.signedLength : base.view.core.length);

/** @param {net.Socket} socket @param {boolean} isInitiator */
function replicateOverSocket(socket, isInitiator) {
  sockets.push(socket);
  socket.setNoDelay(true);
  const stream = base.replicate(isInitiator);
  socket.on("error", () => {}).on("close", () => stream.destroy());
  stream.on("error", () => {}).on("close", () => socket.destroy());
  socket.pipe(stream).pipe(socket);
}

/** @param {string | undefined} hex */
const decodeKey = (hex) => (hex ? Buffer.from(hex, "hex") : null);

/** @type {Record<string, (parameters: any) => unknown>} */
const commands = {
  async openBase({ directory, seed, baseKey, ackInterval, fastForward, bigBatches }) {
    const primaryKey = createHash("sha256").update(seed).digest();
    store = new Corestore(directory, { primaryKey, unsafe: true });
    base = new Autobase(store, decodeKey(baseKey), {
      open: openView,
      apply: applyEntries,
      ackInterval,
      bigBatches,
      fastForward,
    });
    base.on("fast-forward", () => counters.fastForwards++);
    await base.ready();
    await base.view.ready();
    base.view.core.on("truncate", () => counters.truncations++);
    const server = net.createServer((socket) => replicateOverSocket(socket, false));
    await once(server.listen(0, "127.0.0.1"), "listening");
    return { key: base.local.key.toString("hex"), port: /** @type {net.AddressInfo} */ (server.address()).port };
  },

  async connectToPeer({ port }) {
    const socket = net.connect(port, "127.0.0.1");
    await once(socket, "connect");
    replicateOverSocket(socket, true);
  },

  disconnectAll() {
    for (const socket of sockets) socket.destroy();
  },

  pauseApply() {
    base.pause();
  },

  async addMembers({ keys, asIndexer }) {
    const prefix = Buffer.of(asIndexer ? OPERATION.addIndexer : OPERATION.addWriter);
    await base.append(keys.map((key) => Buffer.concat([prefix, decodeKey(key)])));
  },

  async appendOperations({ count, batchSize, seed }) {
    const generateOperation = createOperationGenerator(seed);
    for (let offset = 0; offset < count; offset += batchSize) {
      const values = Array.from({ length: Math.min(batchSize, count - offset) }, generateOperation);
      await base.append(values);
    }
  },

  async waitForMembership({ indexerCount, writable }) {
    while (base.linearizer.indexers.length !== indexerCount || (writable && !base.writable)) {
      await sleep(POLL_INTERVAL_MS);
    }
  },

  async waitForEntries({ count, confirmed }) {
    let checkedVersion = null;
    while (true) {
      const viewLength = getViewLength(confirmed);
      const version = `${viewLength}/${counters.truncations}`;
      if (version !== checkedVersion) {
        const summary = await readSummary(viewLength);
        if (summary?.applied >= count) return summary;
        if (summary) checkedVersion = version;
      }
      await sleep(POLL_INTERVAL_MS);
    }
  },

  async getProgress() {
    const [visible, confirmed] = await Promise.all([false, true].map((flag) => readSummary(getViewLength(flag))));
    return { visible_entries: visible?.applied ?? null, confirmed_entries: confirmed?.applied ?? null };
  },

  getCounters() {
    const usage = process.resourceUsage();
    return {
      cpu_ms: Math.round((usage.userCPUTime + usage.systemCPUTime) / 1000),
      peak_rss_mib: Math.round(usage.maxRSS / 1024),
      received_bytes: sockets.reduce((sum, socket) => sum + socket.bytesRead, 0),
      sent_bytes: sockets.reduce((sum, socket) => sum + socket.bytesWritten, 0),
      local_appends: base.local.length,
      apply_calls: counters.applyCalls,
      applied_entries: counters.appliedEntries,
      truncations: counters.truncations,
      fast_forwards: counters.fastForwards,
    };
  },
};

process.on("message", async (/** @type {any} */ { id, command, parameters }) => {
  try {
    process.send({ id, result: await commands[command](parameters) });
  } catch (error) {
    process.send({ id, error: `${command} failed: ${error.stack}` });
  }
});
process.on("disconnect", () => process.kill(process.pid, "SIGKILL"));
process.send({ id: 0 });
