//! Cache prefetch hints. They are in this crate because the intrinsic needs `unsafe`.

const CACHE_LINE_BYTES: usize = 64;

/// Asks the CPU to load the bytes of `value` into its cache. Does nothing except on x86-64.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    // The last aligned unit lies within one cache line, so its first byte is enough.
    let skipped_length = align_of_val(value).min(CACHE_LINE_BYTES) - 1;
    prefetch_bytes(
        std::ptr::from_ref(value).cast(),
        size_of_val(value).saturating_sub(skipped_length),
    );
}

/// Like [`prefetch_value`], for `length` bytes at any address.
#[inline(always)]
pub fn prefetch_bytes(start: *const u8, length: usize) {
    let Some(last_offset) = length.checked_sub(1) else { return };
    for offset in (0..last_offset).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(last_offset));
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no visible effect.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
