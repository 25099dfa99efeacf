//! Settings of glibc's allocator.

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

/// Returns to the kernel what work on many files has freed. glibc has a heap for nearly every thread, and
/// by default each keeps up to twice the largest block that the process has ever freed.
///
/// From then on the heaps keep a little more than those of a server that only sends replies of 1 MiB. See
/// `journal/a-store-by-hash.md`.
#[cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "neither rustix nor nix wraps these"))]
pub fn give_back_freed_memory() {
    // SAFETY: they take integers, and release only pages that hold no allocation.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
        libc::malloc_trim(0);
    }
}

/// For a grantor, whose ledger has millions of small parts. By default a thread's heap grows by a
/// system call for each page, and freed parts pile up until some later call stalls to merge them all.
/// See `journal/old-grantors.md`.
#[cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "neither rustix nor nix wraps these"))]
pub fn expect_many_small_parts() {
    // SAFETY: they take integers, and affect only where later allocations are placed.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 8 << 20);
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        libc::mallopt(libc::M_MXFAST, 0);
    }
}
