//! The allocator and its options. See `journal/huge-pages.md`.

use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The environment variable `_RJEM_MALLOC_CONF` overrides each option.
///
/// - `narenas`: memory that one thread frees is available to all others.
/// - `cache_oblivious`: would pad each allocation of 16 KiB or more with 4 KiB of a resident huge page.
/// - `hpa`: packs allocations into huge pages, which saves most TLB misses. The default allocator
///   returns unused ranges of 4 KiB to the kernel, which splits nearly every huge page.
/// - `hpa_slab_max_alloc`: a larger allocation uses ordinary pages, and only those that are written.
/// - `hpa_purge_threshold`: a huge page is split and returned once this much of it is unused.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[expect(unsafe_code, reason = "jemalloc reads its options from this symbol before `main`")]
// SAFETY: jemalloc declares the symbol as a weak pointer to a string that ends with a zero byte.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"narenas:1,cache_oblivious:false,metadata_thp:always,hpa:true,\
    hpa_hugify_style:eager,hpa_slab_max_alloc:1048576,hpa_purge_threshold:1048576,\
    hpa_min_purge_delay_ms:10000\0"[0];

/// Starts jemalloc's thread that returns unused memory to the kernel.
/// Without it, only later allocations return memory, so an idle process keeps that of its last burst.
pub fn start_purge_thread() {
    let mut is_enabled = true;
    #[expect(unsafe_code, reason = "the option would start the thread in every command")]
    // SAFETY: `background_thread` takes a `bool`, and the null pointers request no previous value.
    let error_code = unsafe {
        let (name, value) = (c"background_thread".as_ptr(), (&raw mut is_enabled).cast());
        tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), value, size_of::<bool>())
    };
    if error_code != 0 {
        tracing::debug!(error_code, "cannot start the allocator's purge thread");
    }
}
