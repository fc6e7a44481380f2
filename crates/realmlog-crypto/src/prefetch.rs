//! A cache prefetch hint. It is in this crate because the intrinsic needs `unsafe`.

/// Asks the CPU to load the bytes of `value` into its cache. Does nothing except on x86-64.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        const CACHE_LINE_BYTES: usize = 64;
        let start = std::ptr::from_ref(value).cast::<i8>();
        let max_line_offset = CACHE_LINE_BYTES.saturating_sub(align_of_val(value));
        for offset in (0..size_of_val(value) + max_line_offset).step_by(CACHE_LINE_BYTES) {
            // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no visible effect.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) }
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
