//! Converts input from the encoding that `--encoding` names to UTF-8, as it arrives.

use std::io::{self, BufRead, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding};

pub fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected a name such as utf-8, utf-16le or windows-1252")
}

/// Yields UTF-8. Fails at the first malformed sequence, after the text that precedes it.
pub struct DecodingReader<R> {
    input: R,
    /// `None` after the end of the input or a malformed sequence.
    decoder: Option<Decoder>,
    output: io::Cursor<Vec<u8>>,
    error: Option<io::Error>,
}

impl<R: BufRead> DecodingReader<R> {
    /// A byte order mark overrides `encoding`.
    pub fn new(input: R, encoding: &'static Encoding) -> Self {
        let decoder = Some(encoding.new_decoder());
        Self { input, decoder, output: io::Cursor::default(), error: None }
    }
}

impl<R: BufRead> Read for DecodingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.fill_buf()?.is_empty() {
            let Some(decoder) = &mut self.decoder else {
                return self.error.take().map_or(Ok(0), Err);
            };
            let bytes = self.input.fill_buf()?;
            let capacity = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
            let mut text = String::with_capacity(capacity.ok_or(io::ErrorKind::OutOfMemory)?);
            let is_last = bytes.is_empty();
            let (result, byte_count) =
                decoder.decode_to_string_without_replacement(bytes, &mut text, is_last);
            if matches!(result, DecoderResult::Malformed(..)) {
                let message = format!("the input is not valid {}", decoder.encoding().name());
                self.error = Some(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.decoder.take_if(|_| is_last || self.error.is_some());
            self.input.consume(byte_count);
            self.output = io::Cursor::new(text.into_bytes());
        }
        self.output.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use encoding_rs::UTF_16LE;

    use super::*;

    #[test]
    fn text_is_decoded_across_reads_up_to_a_malformed_sequence() {
        let text = "\u{4e0a}\n\u{1f600}";
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for (suffix, is_valid) in [(&b""[..], true), (b"a", false), (b"\x00\xdca\x00", false)] {
            for capacity in 1..8 {
                let input = io::BufReader::with_capacity(capacity, bytes.chain(suffix));
                let mut output = Vec::new();
                let result = DecodingReader::new(input, UTF_16LE).read_to_end(&mut output);
                assert_eq!((result.is_ok(), &output[..]), (is_valid, text.as_bytes()));
            }
        }
    }
}
