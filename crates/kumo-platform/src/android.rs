//! Replaces the functions of musl whose system calls Android refuses to apps.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{mem, ptr};

use libc::{c_char, c_int, c_uint, ifaddrs, ifconf, ifreq, sockaddr, socklen_t};

const MAX_ADDRESS_COUNT: usize = 64;

/// One element of the list of [`getifaddrs`], with the values that its header points to.
#[repr(C)]
struct InterfaceEntry {
    header: ifaddrs,
    name: [c_char; libc::IFNAMSIZ],
    address: sockaddr,
    mask: sockaddr,
}

fn open_query_socket() -> Option<OwnedFd> {
    // SAFETY: nothing else owns a new descriptor.
    unsafe {
        let descriptor = libc::socket(libc::AF_INET, libc::SOCK_DGRAM | libc::SOCK_CLOEXEC, 0);
        (descriptor >= 0).then(|| OwnedFd::from_raw_fd(descriptor))
    }
}

fn query_interface(socket: &OwnedFd, command: libc::c_ulong, mut request: ifreq) -> Option<ifreq> {
    // SAFETY: the commands of this module write only within `request`.
    (unsafe { libc::ioctl(socket.as_raw_fd(), command as _, &raw mut request) } == 0)
        .then_some(request)
}

/// musl's version sends `RTM_GETLINK`. This one lists only IPv4 addresses.
#[unsafe(no_mangle)]
unsafe extern "C" fn getifaddrs(list: *mut *mut ifaddrs) -> c_int {
    let Some(socket) = open_query_socket() else {
        return -1;
    };
    // SAFETY: zero is valid for these C structures, the kernel writes at most `ifc_len` bytes, and `list` is writable.
    unsafe {
        let mut requests: [ifreq; MAX_ADDRESS_COUNT] = mem::zeroed();
        let mut table: ifconf = mem::zeroed();
        table.ifc_len = size_of_val(&requests) as c_int;
        table.ifc_ifcu.ifcu_req = requests.as_mut_ptr();
        if libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFCONF as _, &raw mut table) < 0 {
            return -1;
        }
        *list = ptr::null_mut();
        for request in requests[..table.ifc_len as usize / size_of::<ifreq>()]
            .iter()
            .rev()
        {
            let query = |command| query_interface(&socket, command, *request);
            let (Some(flags), Some(mask)) =
                (query(libc::SIOCGIFFLAGS), query(libc::SIOCGIFNETMASK))
            else {
                continue;
            };
            let entry = Box::into_raw(Box::new(InterfaceEntry {
                header: mem::zeroed(),
                name: request.ifr_name,
                address: request.ifr_ifru.ifru_addr,
                mask: mask.ifr_ifru.ifru_netmask,
            }));
            (*entry).header.ifa_next = *list;
            (*entry).header.ifa_name = (&raw mut (*entry).name).cast();
            (*entry).header.ifa_flags = (flags.ifr_ifru.ifru_flags as u16).into();
            (*entry).header.ifa_addr = &raw mut (*entry).address;
            (*entry).header.ifa_netmask = &raw mut (*entry).mask;
            *list = entry.cast();
        }
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn freeifaddrs(mut list: *mut ifaddrs) {
    while !list.is_null() {
        // SAFETY: `getifaddrs` allocated each element as a box.
        list = unsafe { Box::from_raw(list.cast::<InterfaceEntry>()) }
            .header
            .ifa_next;
    }
}

/// musl's version queries a Unix socket, on which apps may not use `SIOCGIFINDEX`.
#[unsafe(no_mangle)]
unsafe extern "C" fn if_nametoindex(name: *const c_char) -> c_uint {
    // SAFETY: zero is valid for `ifreq`, `name` is a C string, and the copy leaves the last byte zero.
    unsafe {
        let mut request: ifreq = mem::zeroed();
        libc::strncpy(request.ifr_name.as_mut_ptr(), name, libc::IFNAMSIZ - 1);
        open_query_socket()
            .and_then(|socket| query_interface(&socket, libc::SIOCGIFINDEX, request))
            .map_or(0, |reply| reply.ifr_ifru.ifru_ifindex as c_uint)
    }
}

/// musl's version retries with `accept` after `EINVAL`, for which Android's seccomp filter kills the process.
#[unsafe(no_mangle)]
unsafe extern "C" fn accept4(
    socket: c_int,
    address: *mut sockaddr,
    length: *mut socklen_t,
    flags: c_int,
) -> c_int {
    // SAFETY: the arguments are those of the system call.
    unsafe { libc::syscall(libc::SYS_accept4, socket, address, length, flags) as c_int }
}
