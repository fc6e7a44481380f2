//! Loop unrolling for the vector kernels.

/// Builds an array from `$body` for each index below the length. Unlike a closure or a loop, the
/// body is always inlined and unrolled, so that arrays of vectors stay in registers.
#[rustfmt::skip]
macro_rules! unroll {
    (2, $($rest:tt)*) => { unroll!([0 1], $($rest)*) };
    (3, $($rest:tt)*) => { unroll!([0 1 2], $($rest)*) };
    (4, $($rest:tt)*) => { unroll!([0 1 2 3], $($rest)*) };
    (5, $($rest:tt)*) => { unroll!([0 1 2 3 4], $($rest)*) };
    (8, $($rest:tt)*) => { unroll!([0 1 2 3 4 5 6 7], $($rest)*) };
    (10, $($rest:tt)*) => { unroll!([0 1 2 3 4 5 6 7 8 9], $($rest)*) };
    (16, $($rest:tt)*) => { unroll!([0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15], $($rest)*) };
    ([$($value:literal)*], |$index:ident| $body:expr) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

pub(crate) use unroll;
