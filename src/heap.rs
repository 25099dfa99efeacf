//! The program's allocator: the system's, but for the small allocations of a command that reads blocks.
//!
//! Such a command has [one heap](countdown_host::heap::keep_freed_memory) for all threads, so that any
//! of them can reuse a block. A read makes dozens of small allocations, and its threads would queue
//! for that heap's lock. See `journal/reads-that-go-on.md`.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libmimalloc_sys::{mi_any_heap_contains, mi_free, mi_malloc_aligned, mi_zalloc_aligned};

/// A file's bytes come in larger allocations, which a cache keeps for long.
const SMALL_BYTES: usize = 8 << 10;

static IS_SPLIT: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static HEAP: Heap = Heap;

struct Heap;

/// Has mimalloc make the small allocations from now on. Call it before any thread is started.
/// Servers do without it, as it takes some MiB more.
pub fn split() {
    IS_SPLIT.store(true, Relaxed);
}

fn is_small(bytes: usize) -> bool {
    bytes < SMALL_BYTES && IS_SPLIT.load(Relaxed)
}

// SAFETY: each allocation is made by one of two sound allocators, and goes back to the same. The
// system's are the large ones, and the small ones from before the split, which mimalloc knows are not its own.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { mi_malloc_aligned(layout.size(), layout.align()).cast() },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { mi_zalloc_aligned(layout.size(), layout.align()).cast() },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        match is_small(layout.size()) && unsafe { mi_any_heap_contains(old.cast()) } {
            true => unsafe { mi_free(old.cast()) },
            false => unsafe { System.dealloc(old, layout) },
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !is_small(layout.size().min(size)) {
            return unsafe { System.realloc(old, layout, size) };
        }
        unsafe {
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, layout.size().min(size));
                self.dealloc(old, layout);
            }
            new
        }
    }
}
