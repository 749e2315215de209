//! Makes the sockets of a process that dies close before its memory is freed.
//!
//! Linux frees an address space first, which takes about 170 ms per GiB, and peers learn of the death only afterwards.
//! It skips that step while another process shares the address space. The *exit helper* is such a process: it holds
//! only a pipe from its parent, and exits when that closes. journal/failover-timeline.md has the measurements.

use std::ffi::{c_int, c_long, c_uint, c_void};
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

const STACK_SIZE_BYTES: usize = 64 << 10;

/// Starts the exit helper of this process, and returns its process id. Fails before Linux 5.9.
pub fn start_exit_helper() -> io::Result<u32> {
    // A helper that could not close its copies of the descriptors would keep the sockets open.
    // SAFETY: no descriptor has this number.
    if unsafe { close_range(c_uint::MAX, c_uint::MAX) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let (reader, writer) = io::pipe()?;
    let stack = Vec::leak(vec![0_u128; STACK_SIZE_BYTES / size_of::<u128>()]);
    let argument = ptr::without_provenance_mut(reader.as_raw_fd() as usize);
    // SAFETY: the stack is aligned, never freed, and used by nothing else. The helper inherits a mask that blocks every
    // signal, so no handler runs in it. Without an exit signal, the application's own `wait` calls do not see it.
    let result = unsafe {
        let (mut all_signals, mut previous_signals) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all_signals);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all_signals, &mut previous_signals);
        let process_id = libc::clone(wait_for_parent, stack.as_mut_ptr_range().end.cast(), libc::CLONE_VM, argument);
        let result = u32::try_from(process_id).map_err(|_| io::Error::last_os_error());
        libc::pthread_sigmask(libc::SIG_SETMASK, &previous_signals, ptr::null_mut());
        result
    };
    result.inspect(|_| mem::forget(writer))
}

/// It shares the thread-local storage of its parent's thread, so it makes only system calls that cannot set `errno`.
extern "C" fn wait_for_parent(argument: *mut c_void) -> c_int {
    let (reader, mut byte) = (argument.addr() as c_uint, 0_u8);
    // SAFETY: the descriptor table is the helper's own, and the pointers are valid for the calls.
    unsafe {
        if reader > 0 {
            close_range(0, reader - 1);
        }
        close_range(reader + 1, c_uint::MAX);
        libc::syscall(libc::SYS_prctl, c_long::from(libc::PR_SET_NAME), c"exit-helper".as_ptr());
        libc::syscall(libc::SYS_read, reader, &raw mut byte, 1_usize);
    }
    0
}

/// # Safety
/// Nothing in this process uses the descriptors from `first` to `last` afterwards.
unsafe fn close_range(first: c_uint, last: c_uint) -> c_long {
    // SAFETY: the caller's guarantee.
    unsafe { libc::syscall(libc::SYS_close_range, first, last, 0 as c_uint) }
}
