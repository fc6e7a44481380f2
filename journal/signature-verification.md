# Signature verification

An event costs up to 2.25 Ed25519 verifications. Live nodes see batches of 1 to 64, replay sees thousands, and 0.2% of
client signatures in the main workload are invalid. Library batch verification decompresses each `R` by itself, at about
5 µs, so the crate has its own eight-lane AVX-512 IFMA kernel beside a `curve25519-dalek` backend.

`cargo run --release -p realmlog-crypto --example measure_signatures`, in CPU µs per signature on a shared Zen 5 virtual
machine at a load average near 100. IFMA cells are the range of three runs; the portable rows are one run.

| Batch size | 1 | 2 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|---|
| IFMA, 300 keys | 21-27 | 11-15 | 4.3-6.0 | 2.4-4.0 | 1.4-2.1 | 0.87-1.24 |
| IFMA, distinct keys | 21-26 | 12-15 | 4.5-6.4 | 2.5-3.8 | 1.8-2.2 | 2.4-3.6 |
| IFMA, distinct, 0.2% invalid | 21-27 | 12-15 | 5.1-6.5 | 3.1-5.1 | 4.6-6.8 | 5.1-8.3 |
| IFMA, distinct, all invalid | 21-29 | 33-38 | 11-12 | 12-13 | 12-13 | 12-13 |
| Portable, 300 keys | 43 | 33 | 23 | 16 | 11 | 7.3 |
| Portable, distinct keys | 40 | 35 | 29 | 31 | 21 | 17 |

The example uses glibc's allocator, unlike the product. With heap trimming off, 4,096 distinct keys took 1.71 µs each (one run).

## Choices

- **One window per lane.** A vector addition advances eight digit positions of one term, so small batches fill the lanes.
  They use Straus tables, selected with one permute per limb; large ones use Pippenger buckets. The first threshold was too
  low: 78 signatures took 2.24 µs each with tables and 82 took 2.54 with buckets. It is now 120 signatures, extrapolated.
- **The final doublings use one coordinate per lane:** 38 ns each, against 71 to 100 ns for eight separate points. They
  and one decompression are most of the fixed cost of a batch, about 19 µs.
- **One signature per lane** costs about 6 µs per signature with all lanes used (the difference between the invalid and
  valid rows at size 8). That loses to the combined check at every size, so it is only the fallback.
- **Two fixed retry levels instead of bisection,** which was not built. A failed batch is rechecked in groups of 32, and a
  failed group lane by lane. This bounds the cost, but invalid signatures still slow the valid ones in their batch; only
  the caller can keep senders apart.
- **126-bit coefficients** recode into exactly 32 signed 4-bit digits. 128 bits would need a fifth vector addition.
- **Limb bounds are types.** Only `combine` turns products into multiplication operands, and it checks its operand counts
  at compile time.

## Kernel variants

| Variant | ns per 8 lanes | Result |
|---|---|---|
| Addition; multiplication by rows, 18 accumulators | 137-207 | Spills registers |
| Addition; by columns, two accumulators each | 156-167 | No gain |
| Addition; by columns, one accumulator each | 99-135 | Kept, although a lone multiplication takes 19 ns instead of 15. The IFMA count alone allows 72. |
| Serial squaring with one accumulator per column | 13.1, against 10.6 | Rejected |
| Squaring with 4, 3 or 2 interleaved chains | 7.8-11.2, 7.3-9.2, 7.4-9.0 | 3 kept; not visible end to end |

Not tried: half-size scalars by lattice reduction, which help only batches of one, and caching 2^128 times each key, which
halves the doublings but would about triple the cost of parsing a key.

The first version reduced each challenge modulo the group order, and scalar reduction was 14% of a large batch. Products
now accumulate unreduced and are reduced per key.

The IFMA and portable backends matched `ed25519-zebra` on 10,000 random batches of 1 to 1,023 signatures with torsion and corruption.

## CPUs without AVX-512

On such a CPU the main job verifies about 7 signatures per event, at 12 to 17 µs each with `curve25519-dalek`. Two designs for AVX2
were counted on paper. Ten limbs with `vpmuludq` need about 245 vector operations per four products. Five limbs, multiplied exactly as doubles
with two FMA instructions each, need about 175, and keep the radix, so every formula and bound above the multiplication is shared with IFMA. The second was built.

The fastest of 120 passes, distinct keys, µs per signature:

| Batch size | 1 | 8 | 32 | 64 | 100 | 200 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|
| Portable | 34.7 | 17.2 | 14.4 | 14.1 | 13.7 | 12.2 | 11.0 | 9.7 |
| AVX2, first version | 39.1 | 11.1 | 8.8 | 8.4 | 8.4 | 7.6 | 5.4 | 4.4 |
| With the multiplication out of line and its sums pinned | 37.1 | 9.8 | 7.4 | 6.9 | 6.9 | 5.3 | 4.2 | 3.8 |
| With windows of 5, 5 and 6 bits per half (kept) | 38.5 | | 7.4 | 6.4 | 5.8 | 5.1 | 4.5 | 4.0 |
| IFMA, the same code | 19.0 | | 2.4 | 2.2 | 1.9 | 1.7 | 1.5 | 1.3 |

- The compiler ignores `inline(never)` on a function with target features. It inlined seven multiplications into one addition, postponed their sums and
  spilled every limb product. A wrapper without target features and an empty `asm!` block prevent both.
- Six-bit windows left 8 of 72 lanes empty and summed 192 buckets per lane. Widths of 5, 5 and 6 fill all lanes with 128 buckets. Tables now lose from 55 signatures on.
- A single signature is slightly slower than with the library, because its 256 doublings are serial.

| Attempt | Result |
|---|---|
| Transposing buckets with unpack instead of two-source permute instructions | 3 to 5% with IFMA; kept |
| Completing one limb at a time in the AVX2 product, to spill less | No gain: it runs about three vector operations per cycle already |
| IFMA squaring with one accumulator per column and interleaved chains | No gain |
| Locating one invalid signature with a second, index-weighted sum | Not built: estimated at 0.3% of the main job |
| Precomputed multiples of station keys for single signatures | Not built: estimated at 24 instead of 38 µs, and 10 KiB per key |
