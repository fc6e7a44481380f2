# Empty deflate blocks stalled a node

**Found by** a model that reviewed the unreleased [compression of invitations](wide-invitation-exceeds-nginx-limit.md).

**How it showed.** 64 requests of 125 KB to `/v1/batch?encoding=zlib`, without a credential, delayed another client's post by 13 s.

**Cause.** Only the output was bounded. An empty block takes 10 bits, and the decoder builds Huffman tables for each.

**Fix.** A body may have 4 blocks, and one more per 512 bytes. Past that it is `malformed`. The SDKs' encoders write blocks of several KiB.

**Tests.** `overload/empty_deflate_blocks_stall_node`, and the tests of `decompression.rs` in `realmlog-api`.

**Cost.** An encoder that flushes every few hundred bytes is refused.
