//! The usage and the console events of this process.

use std::io;
use std::time::Duration;

use windows_sys::Win32::Foundation::FILETIME;
use windows_sys::Win32::System::ProcessStatus::{K32GetProcessMemoryInfo, PROCESS_MEMORY_COUNTERS};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, GetProcessTimes};

use crate::ProcessUsage;

/// Does nothing: Windows has no low limit on open handles.
pub fn raise_file_limit() -> io::Result<()> {
    Ok(())
}

/// The limit on this process's open files, if there is one.
pub fn get_file_limit() -> Option<u64> {
    None
}

/// Installs the handlers of a server. The future completes at a request to stop: Ctrl+C, Ctrl+Break,
/// the closing of the console or a shutdown.
#[cfg(feature = "tokio")]
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};

    let (mut interrupt, mut terminate) = (ctrl_c()?, ctrl_break()?);
    let (mut close, mut shutdown) = (ctrl_close()?, ctrl_shutdown()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = close.recv() => {}
            _ = shutdown.recv() => {}
        }
    })
}

/// Returns the CPU time and the memory of this process.
pub fn measure_process_usage() -> ProcessUsage {
    let [mut creation, mut exit, mut kernel, mut user] = [FILETIME::default(); 4];
    let mut memory = PROCESS_MEMORY_COUNTERS::default();
    let length = size_of_val(&memory) as u32;
    // SAFETY: each output has the type and size that its call expects. A failure leaves it zero.
    unsafe {
        GetProcessTimes(
            GetCurrentProcess(),
            &mut creation,
            &mut exit,
            &mut kernel,
            &mut user,
        );
        K32GetProcessMemoryInfo(GetCurrentProcess(), &mut memory, length);
    }
    let convert_time = |time: FILETIME| {
        Duration::from_nanos(u64::from(time.dwHighDateTime) << 32 | u64::from(time.dwLowDateTime))
            * 100
    };
    ProcessUsage {
        cpu_time: convert_time(kernel) + convert_time(user),
        rss_bytes: memory.WorkingSetSize as u64,
        peak_rss_bytes: memory.PeakWorkingSetSize as u64,
    }
}

/// Does nothing: Windows schedules by strict priority, so a busy process would starve a lowered thread.
pub fn lower_thread_priority(_niceness: i32) {}
