//! The setting of glibc's allocator for a process that reads many blocks.

/// Reuses the memory of a freed block for the next. By default glibc returns it to the kernel, and
/// each new block then starts with up to 256 page faults. With another C library it does nothing.
///
/// It saves `cat` two fifths of its processor time, for up to 64 MiB of free memory.
/// Servers do without it, to stay small when idle. See `journal/scattered-reads.md`.
///
/// All threads share one heap. With one each, a block that is freed serves only the thread that made
/// it, and the process takes two or three times its cache. See `journal/one-allowance-for-a-device.md`.
#[cfg_attr(
    target_env = "gnu",
    expect(unsafe_code, reason = "neither rustix nor nix wraps mallopt")
)]
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (setting, bytes) in [
        (libc::M_MMAP_THRESHOLD, 8 << 20),
        (libc::M_TRIM_THRESHOLD, 64 << 20),
        (libc::M_ARENA_MAX, 1),
    ] {
        // SAFETY: it takes two integers, and affects only where later allocations are placed.
        unsafe { libc::mallopt(setting, bytes) };
    }
}
