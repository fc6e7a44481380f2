//! Exposes this crate's private decoders to the targets in `fuzz/`.

use crate::transport::MessageDecoder;

/// Asserts that the messages in `bytes` do not depend on the boundaries of its chunks.
pub fn decode_event_stream(bytes: &[u8]) {
    let [bytewise, whole] = [1, usize::MAX].map(|chunk_length| {
        let (mut decoder, mut messages) = (MessageDecoder::default(), Vec::new());
        for chunk in bytes.chunks(chunk_length) {
            decoder.push_chunk(chunk);
            messages.extend(std::iter::from_fn(|| decoder.pop_message()));
        }
        messages
    });
    assert_eq!(bytewise, whole);
}
