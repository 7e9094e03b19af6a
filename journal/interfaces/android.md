# The Android app

Most of the fleet is tablets, and kumo ran on none. No Android device, emulator, SDK or NDK was available. So each choice below
moves logic to where it can be tested: into Rust first, then into Java classes that use no Android class.

## A child process

| Option | Result |
| --- | --- |
| A static musl executable under a foreground service | Chosen. It builds from Debian's and conda-forge's packages, and qemu runs the very file in the APK. |
| A JNI library | Needs the NDK, and `File::try_lock` is unsupported on Rust's Android target. It is the fallback if Android kills child processes too often. |
| A replica in the browser | A prototype ran, but a page cannot listen or use mDNS, and the browser may evict its storage. |

Bundled SQLite cross-built without a change. A cold build took 19 to 22 CPU minutes, in three runs. The APK has 13.9 MB.

## Erasure

The first idea was to erase once every own entry has a final receipt, which a removed device already gets from a hub. That is wrong in
three ways:

- The device may have the only copy of another device's write, or of checkpoints that restored hubs have lost.
- A reader gets no revocation, so it would never be erased.
- One hub signs those receipts, and they are stored. One stolen hub key, or a record from before a readmission, could erase a tablet.

Extending the revocation would have grown the replica. The enrolment protocol already gives a non-member one authenticated, fresh answer from
a named node, so the device asks a majority of the hubs through that, about the end of every branch that it stores.

An inventory of a running node would race with its writes. So the inventory is read only from the stopped and locked directory. If the hubs
refuse it, the node starts again, and repeats the same query until they accept; only then does it stop again. The decision is one rename, and every
later start completes the deletion.

Four conditions were disabled in turn: the removal, the chain's hash, the entries and the majority. Each failed exactly one test. No test
yet covers a hub with a gap in its history, or a device with a forked or retired log.

Overwriting the files was rejected: flash storage remaps writes.

## Secrets

The app generates the key and the token, wraps them, and passes them on standard input. Letting `kumo join` write them and wrapping them
afterwards would have left plain copies on the flash. Environment variables show in `/proc`.

The console kept its token in `localStorage`, which a WebView stores in plain text. It now asks the app for it.

The wrapping key is not bound to the user's authentication. Android deletes such a key when the screen lock is removed, which would strand saved
writes. For a like reason, a missing screen lock hides the screens but does not stop the node: it must still upload, and learn of its removal.

## A lost key

If the Keystore loses its key, the node cannot start, and its unsent writes were unreachable. They are signed already, so an export needs no key.
A second exporter on the bare storage would have repeated the node's recovery from damage. Instead, a node with a new key opens a copy of the data,
and uses the ordinary export. The copy matters because the failure may be temporary: a node with another key treats the tablet's logs as
foreign. The first version used `fs::copy`, and the end-to-end test refused its `copy_file_range`.

## Names and interfaces

musl finds no `resolv.conf` on Android. A resolver library with the system's name servers would bypass private DNS and need updates at each change
of network, so the node asks its parent instead.

`getifaddrs`, `if_nametoindex` and `accept4` are replaced at link time, because libraries call them. That Android refuses musl's `if_nametoindex`
is general knowledge of its SELinux policy, and was not observed.

The allow list was compiled from stored copies of bionic's lists, from before and after Android 10, and not from its release tags. A disassembly also shows
`set_robust_list`, which Android forbids. musl should call it only after the use of a process-shared mutex, and no trace has it.

## Wrong guesses

- The wake lock first depended on the status's merges, and on a lag of more than 16 checkpoints. The end-to-end test then caught up on 60,000
  entries without the expected lock. A few large checkpoints are no such lag, although applying them takes long. The lock now also follows the view's counters.
- mDNS failed in the end-to-end test, and the replaced functions were the suspects. The trace showed that qemu 7.2 lacks `IP_MULTICAST_IF`.
  That step now runs under qemu 10.
- rustc infers a linker's flavor from its file name, so it passed raw linker options to `link.sh`.
