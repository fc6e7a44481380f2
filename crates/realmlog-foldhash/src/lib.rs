//! The part of `foldhash` that the workspace uses, which imports this crate under that name.
//!
//! `foldhash` derives its seeds from stack, heap and code addresses. These seeds come from the
//! operating system's entropy, so a simulation's seed fixes the iteration order of every map, also
//! after a rebuild.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::SharedSeed;

pub type HashMap<K, V> = std::collections::HashMap<K, V, fast::RandomState>;
pub type HashSet<T> = std::collections::HashSet<T, fast::RandomState>;

fn draw_entropy() -> u64 {
    std::hash::RandomState::new().hash_one(())
}

/// Returns a new per-hasher seed, and the seed that all hashers share.
#[inline]
fn draw_seeds() -> (u64, &'static SharedSeed) {
    static SHARED_SEED: LazyLock<SharedSeed> =
        LazyLock::new(|| SharedSeed::from_u64(draw_entropy()));
    thread_local!(static COUNTER: Cell<u64> = Cell::new(draw_entropy()));
    let counter = COUNTER.with(|counter| counter.replace(counter.get().wrapping_add(1)));
    (foldhash::quality::FixedState::default().hash_one(counter), &SHARED_SEED)
}

macro_rules! define_variant {
    ($variant:ident) => {
        pub mod $variant {
            pub use foldhash::$variant::FixedState;
            use foldhash::$variant::{FoldHasher, SeedableRandomState};

            #[derive(Clone, Debug)]
            pub struct RandomState(SeedableRandomState);

            impl Default for RandomState {
                #[inline]
                fn default() -> Self {
                    let (per_hasher_seed, shared_seed) = super::draw_seeds();
                    Self(SeedableRandomState::with_seed(per_hasher_seed, shared_seed))
                }
            }

            impl std::hash::BuildHasher for RandomState {
                type Hasher = FoldHasher<'static>;

                #[inline(always)]
                fn build_hasher(&self) -> Self::Hasher {
                    self.0.build_hasher()
                }
            }
        }
    };
}
define_variant!(fast);
define_variant!(quality);

macro_rules! define_constructors {
    ($extension:ident, $collection:ident<$($parameter:ident),+>) => {
        /// The constructors that the standard library has only for its own hasher.
        pub trait $extension {
            fn new() -> Self;
            fn with_capacity(capacity: usize) -> Self;
        }

        impl<$($parameter),+> $extension for $collection<$($parameter),+> {
            #[inline]
            fn new() -> Self {
                Self::default()
            }

            #[inline]
            fn with_capacity(capacity: usize) -> Self {
                Self::with_capacity_and_hasher(capacity, Default::default())
            }
        }
    };
}
define_constructors!(HashMapExt, HashMap<K, V>);
define_constructors!(HashSetExt, HashSet<T>);
