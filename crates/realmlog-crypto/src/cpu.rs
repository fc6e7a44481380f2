//! The run-time choice of instruction sets.

use std::sync::LazyLock;

use crate::hash::{Avx512, ShaExtensions};
use crate::simd::{Avx2, Ifma};

/// The kernels that this process may use. Each value proves that the CPU supports its kernel.
pub(crate) struct Kernels {
    pub ifma: Option<Ifma>,
    pub avx2: Option<Avx2>,
    pub avx512: Option<Avx512>,
    pub sha_extensions: Option<ShaExtensions>,
}

/// `REALMLOG_PORTABLE_VERIFIER=1` restricts signatures and hashes to library code, and
/// `REALMLOG_DISABLE_AVX512=1` selects what a CPU without AVX-512 would use. Both are off by default
/// because the check then takes about five times and twice as long. Set one to measure that backend
/// or to rule out a fault in another. See `journal/signature-verification.md`.
pub(crate) static KERNELS: LazyLock<Kernels> = LazyLock::new(|| {
    let is_set = |name| std::env::var_os(name).is_some_and(|value| value == "1");
    let allows_kernels = !is_set("REALMLOG_PORTABLE_VERIFIER");
    let allows_avx512 = allows_kernels && !is_set("REALMLOG_DISABLE_AVX512");
    Kernels {
        ifma: Ifma::detect().filter(|_| allows_avx512),
        avx2: Avx2::detect().filter(|_| allows_kernels),
        avx512: Avx512::detect().filter(|_| allows_avx512),
        sha_extensions: ShaExtensions::detect().filter(|_| allows_kernels),
    }
});
