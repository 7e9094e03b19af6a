# Encrypted bundles

A courier's file had the whole ledger in clear. Models wrote and ran all tests here.

## Who gets the key

| Option | Result |
| --- | --- |
| One secret for the database, such as a hash of its genesis record | A removed member reads every later bundle, and so does the finder of one old bundle. A wiped tablet lacks it. |
| A replicated secret that changes at each removal | It needs a new automatic entry, and puts the secret into history and into every bundle. A wiped tablet lacks it. Not built. |
| A passphrase, or a recovery key that `init` prints | That is the step which is forgotten until the restore. |
| **Each member's own key** | Chosen. `identity.json` survives a wipe, a removal takes effect at the next export, and nothing must be distributed. |

age deprecates X25519 in favour of a post-quantum key, but members have only Ed25519 keys.

**A member that the exporter did not know** was the first version's fault: two existing tests failed, in which an offline device's bundle went to a later one. "Import on any connected node" had become false.
Such a node now sends its peer that peer's part of the key table, and gets the key if it is a current member. It could download all data anyway. The request has 2,048 bytes, which is why a group has 12 recipients.
A later member without any link still needs `--recipient` or `--key-file`.

## A backup without hubs

Every device is a recipient, so any survivor restores a backup. Two cases needed more:

- **An old series.** The survivor may have joined after its first files. One key for the series would let a removed member read its later files. Each file therefore has the key of the previous one.
- **Only hubs.** Their keys die with them, and before this change a new node could still read their backup. Refusing the export would silently end a nightly job at the upgrade. Such a bundle stays
  unencrypted, and the export says so. `--recipient` encrypts it.

A database before rules 7 may have sites on release 0.4.0 that use only bundles, so the default changes with that raise.

## One age file for each record

One age stream for the whole bundle was the obvious form. Its header would have 12,000 stanzas, which age parses again after each line. A truncated stream also loses its last 64 KiB, and checking
a series for damage would need each file's key. With one age file per record, the framing, the valid prefix and the check stay as they were.

## What it costs

One hub of an unoptimized build exported 80 MB of random hex values three times each way, alternately, on three cores beside other builds.

| Members | Bundle | Encrypted, s | Unencrypted, s | Added bytes |
| --- | --- | --- | --- | --- |
| 2 | 42 MB | 0.76 to 0.93 | 0.24 to 0.29 | 18 kB |
| 12,002 | 43 MB | 2.41 to 2.64 | 0.21 to 0.23 | 1.5 MB |

So a recipient costs about 0.13 ms and 125 bytes. An importer decrypts one group: `kumo bundle key` took 0.07 s with 12,002 members, and the whole import 1.4 s (one run each).

## The promise check

Its courier carried bundles to offline devices whose keys had just been replaced or removed, and "an intact bundle is accepted" failed. That is the limit above, and no rule of the importer can lift it:
to an offline exporter, a later member looks like any stranger. The courier now names its destination as a recipient, but only after a refusal, and only if the exporter does not list that key.
