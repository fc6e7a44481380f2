//! Decompresses request bodies with bounded work and memory per received byte.

use bytes::Bytes;
use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::{DecompressorOxide, decompress, inflate_flags};
use realmlog_client::MAX_REQUEST_BYTES;
use realmlog_protocol::reject;

use crate::error::Result;

/// An invitation's ratio is below 3.
const MAX_COMPRESSION_RATIO: usize = 8;
/// Even an empty block of 10 bits builds Huffman tables. The SDKs' blocks are several KiB long.
const MIN_MEAN_BLOCK_BYTES: usize = 512;
/// The blocks that a body of any length may have in addition.
const BASE_BLOCK_COUNT: usize = 4;
const INFLATE_FLAGS: u32 = inflate_flags::TINFL_FLAG_PARSE_ZLIB_HEADER
    | inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF
    | inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;

pub(crate) fn decompress_body(mut body: &[u8]) -> Result<Bytes> {
    let max_bytes = MAX_REQUEST_BYTES.min(body.len() * MAX_COMPRESSION_RATIO);
    let max_block_count = BASE_BLOCK_COUNT + body.len() / MIN_MEAN_BLOCK_BYTES;
    let mut decompressor = Box::<DecompressorOxide>::default();
    let (mut output, mut output_length) = (vec![0; max_bytes], 0);
    for _ in 0..max_block_count {
        let (status, read_bytes, written_bytes) =
            decompress(&mut decompressor, body, &mut output, output_length, INFLATE_FLAGS);
        output_length += written_bytes;
        match (status, body.get(read_bytes..)) {
            (TINFLStatus::BlockBoundary, Some(remainder)) => body = remainder,
            (TINFLStatus::Done, _) => {
                output.truncate(output_length);
                return Ok(output.into_boxed_slice().into());
            }
            _ => break,
        }
    }
    Err(reject!(
        Malformed,
        "the body is not the zlib encoding of at most {max_bytes} bytes in at most {max_block_count} blocks"
    )
    .into())
}

#[cfg(test)]
mod tests {
    use miniz_oxide::deflate::compress_to_vec_zlib;

    use super::*;

    #[test]
    fn decompression_is_limited_by_ratio_and_size() {
        let decompress = |byte_count, level| {
            let body = decompress_body(&compress_to_vec_zlib(&vec![0; byte_count], level));
            body.ok().map(|body| body.len())
        };
        assert_eq!(decompress(4096, 0), Some(4096));
        assert_eq!(decompress(4096, 6), None);
        assert_eq!(decompress(MAX_REQUEST_BYTES + 1, 0), None);
    }

    #[test]
    fn decompression_is_limited_by_block_count() {
        let decompress = |repeat_count| {
            let empty_blocks = b"\x02\x08\x20\x80\x00".repeat(repeat_count);
            decompress_body(&[b"\x78\x9c", &empty_blocks[..], b"\x03\0\0\0\0\x01"].concat()).ok()
        };
        assert_eq!(decompress(0), Some(Bytes::new()));
        assert_eq!(decompress(1000), None);
    }

    #[test]
    fn body_of_many_blocks_is_restored() {
        let numbers = (0..60_000u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let body = Vec::from_iter(numbers.flat_map(|number| number.to_string().into_bytes()));
        for level in [0, 1, 6] {
            let output = decompress_body(&compress_to_vec_zlib(&body, level));
            assert!(output.is_ok_and(|output| output == body), "level {level}");
        }
    }
}
