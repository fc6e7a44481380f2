//! Decodes the server-sent events of a subscription.

use bytes::BytesMut;

/// One server-sent event.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Message {
    pub name: BytesMut,
    pub data: BytesMut,
}

/// An incremental decoder. The server sends one `data` line per event and ends lines with `\n`.
#[derive(Default)]
pub(crate) struct MessageDecoder {
    buffer: BytesMut,
    /// The length of the prefix of `buffer` that is known to have no line end.
    scanned_length: usize,
    partial: Message,
}

impl MessageDecoder {
    pub fn push_chunk(&mut self, chunk: &[u8]) {
        self.buffer.extend_from_slice(chunk);
    }

    pub fn pop_message(&mut self) -> Option<Message> {
        loop {
            let mut line = self.pop_line()?;
            if line.starts_with(b"event: ") {
                self.partial.name = line.split_off("event: ".len());
            } else if line.starts_with(b"data: ") {
                self.partial.data = line.split_off("data: ".len());
            } else if line.is_empty() && !self.partial.data.is_empty() {
                return Some(std::mem::take(&mut self.partial));
            }
        }
    }

    fn pop_line(&mut self) -> Option<BytesMut> {
        let start = std::mem::replace(&mut self.scanned_length, self.buffer.len());
        let length = start + memchr::memchr(b'\n', &self.buffer[start..])?;
        self.scanned_length = 0;
        let mut line = self.buffer.split_to(length + 1);
        line.truncate(length);
        Some(line)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_decoded_at_any_chunk_size() {
        let input =
            b": comment\n\nid: 1.0\nevent: event\ndata: {\"a\":1}\n\nevent: head\ndata: 2\n\n";
        let expected = [("event", "{\"a\":1}"), ("head", "2")]
            .map(|(name, data)| Message { name: name.into(), data: data.into() });
        for chunk_size in 1..=input.len() {
            let (mut decoder, mut messages) = (MessageDecoder::default(), Vec::new());
            for chunk in input.chunks(chunk_size) {
                decoder.push_chunk(chunk);
                messages.extend(std::iter::from_fn(|| decoder.pop_message()));
            }
            assert_eq!(messages, expected);
        }
    }
}
