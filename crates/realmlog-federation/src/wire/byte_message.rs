//! Builds and reads the messages and the response whose content is already encoded.

use bytes::Bytes;
use realmlog_engine::publisher::Urgency;

/// The variant index and the string's length.
const HEADER_BYTES: usize = 5;

/// The variants of [`super::Message`] and [`super::Response`] that hold one byte string, with their
/// Borsh indexes.
#[derive(Clone, Copy)]
pub(crate) enum ByteMessage {
    History = 0,
    CompactRuns = 4,
    CopiedRuns = 13,
}

impl ByteMessage {
    /// Returns the byte string if `payload` is this variant.
    pub fn extract_content(self, payload: &Bytes) -> Option<Bytes> {
        let (&[tag, length @ ..], content) = payload.split_first_chunk::<HEADER_BYTES>()?;
        (tag == self as u8 && u32::from_le_bytes(length) as usize == content.len())
            .then(|| payload.slice(HEADER_BYTES..))
    }
}

/// Appends the [`super::Message`] that pushes the Borsh-encoded `objects`.
pub(crate) fn write_evidence_message<'a>(
    urgency: Urgency,
    objects: impl ExactSizeIterator<Item = &'a [u8]>,
    output: &mut Vec<u8>,
) {
    output.push(match urgency {
        Urgency::Immediate => 5,
        Urgency::Pooled => 12,
    });
    output.extend_from_slice(&(objects.len() as u32).to_le_bytes());
    objects.for_each(|object| output.extend_from_slice(object));
}

/// A reusable buffer with room for a message's header.
pub(crate) struct MessageBuffer(Vec<u8>);

impl Default for MessageBuffer {
    fn default() -> Self {
        Self(vec![0; HEADER_BYTES])
    }
}

impl MessageBuffer {
    /// Returns the vector to which content is appended.
    pub fn get_output(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    pub fn get_content_length(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }

    pub fn finish_payload(&mut self, variant: ByteMessage) -> &[u8] {
        let length = self.get_content_length() as u32;
        self.0[0] = variant as u8;
        self.0[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        &self.0
    }

    /// Removes the content, and releases the memory of a much larger earlier message.
    pub fn clear(&mut self) {
        let length = self.0.len();
        self.0.truncate(HEADER_BYTES);
        self.0.shrink_to(8 * length + (16 << 10));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use realmlog_core::testing::TestOrganization;
    use realmlog_protocol::encode;

    use super::*;
    use crate::wire::{Message, Response};

    #[test]
    fn evidence_messages_equal_the_borsh_encoding() {
        let objects = TestOrganization::new(1, &Default::default()).evidence;
        let encoded = Vec::from_iter(objects.iter().map(encode));
        let objects = Vec::from_iter(objects.into_iter().map(Arc::new));
        for (urgency, message) in [
            (Urgency::Immediate, Message::Evidence(objects.clone())),
            (Urgency::Pooled, Message::PooledEvidence(objects)),
        ] {
            let mut payload = Vec::new();
            write_evidence_message(urgency, encoded.iter().map(Vec::as_slice), &mut payload);
            assert_eq!(payload, encode(&message));
        }
    }

    #[test]
    fn payloads_equal_the_borsh_encoding() {
        let content = vec![1, 2, 3];
        let cases = [
            (ByteMessage::History, encode(&Response::History(content.clone()))),
            (ByteMessage::CompactRuns, encode(&Message::CompactRuns(content.clone()))),
            (ByteMessage::CopiedRuns, encode(&Message::CopiedRuns(content.clone()))),
        ];
        for (variant, payload) in cases {
            let mut buffer = MessageBuffer::default();
            buffer.get_output().extend(&content);
            assert_eq!(buffer.finish_payload(variant), payload);
            assert_eq!(variant.extract_content(&payload.into()).unwrap(), content);
        }
    }
}
