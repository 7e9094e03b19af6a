# Other systems than x86-64 Linux

## Problem

Crews have Windows and macOS laptops, and ARM tablets. kumo did not compile for Windows, and four crates made Unix calls of their own.
Worse, the boot id came from `/proc` with an empty string as its default. On macOS, or in a Linux container without `/proc`, a boot marker on a
disk would have survived a reboot, and a hub could have trusted a disk that was restored together with it.

## Decisions

One crate, `kumo-platform`, has every such call. The standard library's sources show that `sync_data` and `sync_all` already are `F_FULLFSYNC` and
`FlushFileBuffers`, so there is no wrapper for them. The cluster tools need namespaces and `/proc`, and stay on Linux.

An unreadable or empty boot id is replaced by a random one per process. Refusing to start was the alternative, but a device needs no marker.

### The boot id on Windows

These options were compared by their documented behaviour. None could be tried on Windows itself.

| Option | Verdict |
| --- | --- |
| Wall clock minus uptime | Changes with the clock, and can repeat on a machine without a battery. |
| The kernel's counter of boots | Is stored on the disk, so a restored image repeats a value. That is the case that the marker exists for. |
| A named kernel object | Ends with its last handle, so every restart would count as a reboot. |
| A volatile key under `HKLM` | Needs an administrator, and survives a shutdown with Fast Startup. |
| A volatile key under `HKCU` | Chosen. A logoff counts as a reboot, which costs only time. |

The id was first the key's class, which the creating call sets atomically. Under wine each process then read another id, so it is a value now.
A race between two first processes only makes one node's next start count as a reboot.

Unix recognizes a restored marker by its change time, which no program can set. Windows lets programs set it, so the key also holds the marker's last
content. A process that is killed between the two writes leaves a marker that counts as absent.

### What the compiler did not report

- A Windows file lock blocks the process's own other handles, and cannot be taken on a directory. Both locks use a separate file there.
- `FlushFileBuffers` needs write access. The view store synced a table through a read-only handle.
- `SO_REUSEADDR` on Windows lets a second process listen on the API's port.
- The first run under wine failed with error 998: the empty marker of a new key passed a dangling pointer to `RegSetValueExW`.
- Under wine, a hub was `recovering` after a plain restart. The first guess was that wine's server had exited with its last process, which is a
  reboot. With a persistent server the check still failed: the cause was the key's class.
- Wine 8 has no `bcryptprimitives.dll`, which every Rust program imports. The script builds a substitute with one function.

## Left open

- `lsm-tree` syncs no directory on Windows.
- Nothing shows what a power loss leaves on NTFS or APFS, or that the access lists deny another user. Wine maps them to Unix modes.
- The macOS code has passed only the type checker.

## QUIC under the emulators

TCP wins the dial on loopback: of the emulated devices' 8 uplinks, 2 used QUIC under qemu and none under wine. The check
now ends with each device behind a relay that passes only UDP.

Under wine, the hubs then could not bind their UDP port (error 10048). The first guess, that wine refuses the port number
of a TCP listener, was wrong: a C program bound both. Wine 8 binds a UDP socket to 0.0.0.0 even when given a loopback
address, so it collided with the concurrent qemu run, which had the same ports on another address. Each run now has
its own ports, and the relay recognizes the hub by its port alone. QUIC then passed under both emulators.
