//! The plaintext wire format inside TLS.
//!
//! Each priority is its own byte stream of frames: one byte (kind in the top 2 bits, channel number
//! in the low 6), a varint request id unless the frame is one-way, a varint length and the payload.
//! The streams are interleaved as chunks with a big-endian `u16` header (priority in the top 2
//! bits, length in the low 14), so a large frame never delays one of higher priority.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The largest payload of one frame.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
pub const CHANNEL_COUNT: usize = 64;

const PRIORITY_COUNT: usize = 3;
const PRIORITIES: [Priority; PRIORITY_COUNT] = [Priority::High, Priority::Normal, Priority::Low];
/// The most memory that a frame gets before its bytes have arrived. It covers a page of history,
/// which is then never copied, and the system commits only the part that has arrived.
const MAX_PREALLOCATED_BYTES: usize = 2 << 20;
const MAX_CHUNK_BYTES: usize = (1 << 14) - 1;
/// Chunk headers without content: a sign of life, and a request for one.
const KEEPALIVE_HEADER: u16 = 0xC000;
const PING_HEADER: u16 = 0xC001;
/// Marks the next chunk as passive: its sender waits for no keepalive. Only `realmlog/4` has it.
const PASSIVE_HEADER: u16 = 0xC002;
/// This many passive bytes need a keepalive too, because on a slow link they delay other chunks.
const MAX_PASSIVE_BYTES: usize = 8 << 10;
/// One byte and two varints.
const MAX_HEADER_BYTES: usize = 21;
/// A shorter payload is copied behind the previous one.
const MIN_SEGMENT_BYTES: usize = 32 << 10;
const MAX_TAIL_BYTES: usize = 96 << 10;

/// The order in which queued frames are written. Frames keep their order only within a priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    High,
    Normal,
    Low,
}

/// A numbered destination for frames, with the priority at which they are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Channel {
    pub number: u8,
    pub priority: Priority,
}

impl Channel {
    /// Declares a channel. `number` must be below 64; 0 belongs to the directory.
    pub const fn new(number: u8, priority: Priority) -> Self {
        assert!((number as usize) < CHANNEL_COUNT, "channel number must be below 64");
        Self { number, priority }
    }

    /// Returns the same channel at another priority.
    pub const fn with_priority(self, priority: Priority) -> Self {
        Self { number: self.number, priority }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    OneWay,
    Request(u64),
    Response(u64),
    /// The handler dropped the request.
    NoResponse(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signal {
    Keepalive,
    Ping,
}

/// Queues frames and emits them as chunks, highest priority first.
#[derive(Default)]
pub struct Encoder {
    queues: [Buffer; PRIORITY_COUNT],
    signal: Option<Signal>,
}

impl Encoder {
    pub fn push_frame(&mut self, channel: Channel, kind: FrameKind, payload: Cow<'_, [u8]>) {
        let (kind_bits, request_id) = match kind {
            FrameKind::OneWay => (0, None),
            FrameKind::Request(id) => (1, Some(id)),
            FrameKind::Response(id) => (2, Some(id)),
            FrameKind::NoResponse(id) => (3, Some(id)),
        };
        let mut header = [0; MAX_HEADER_BYTES];
        let mut unused = &mut header[..];
        unused.put_u8(kind_bits << 6 | channel.number & 0x3F);
        if let Some(request_id) = request_id {
            put_varint(&mut unused, request_id);
        }
        put_varint(&mut unused, payload.len() as u64);
        let header_length = MAX_HEADER_BYTES - unused.len();
        let queue = &mut self.queues[channel.priority as usize];
        queue.append(header[..header_length].into());
        queue.append(payload);
    }

    pub fn push_signal(&mut self, signal: Signal) {
        self.signal = self.signal.max(Some(signal));
    }

    pub fn queued_bytes_at(&self, priority: Priority) -> usize {
        self.queues[priority as usize].length
    }

    pub fn queued_bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.length).sum()
    }

    /// Appends chunks until they total at least `byte_limit` bytes or the queues are empty. Every
    /// priority that has data gets at least one chunk.
    pub fn drain_chunks(&mut self, output: &mut Vec<u8>, byte_limit: usize) {
        self.drain_prefixed_chunks(output, byte_limit, &[]);
    }

    /// Like [`Self::drain_chunks`], but the receiver need not answer the chunks with a keepalive.
    pub fn drain_passive_chunks(&mut self, output: &mut Vec<u8>, byte_limit: usize) {
        self.drain_prefixed_chunks(output, byte_limit, &PASSIVE_HEADER.to_be_bytes());
    }

    fn drain_prefixed_chunks(&mut self, output: &mut Vec<u8>, byte_limit: usize, prefix: &[u8]) {
        match self.signal.take() {
            Some(Signal::Keepalive) => output.put_u16(KEEPALIVE_HEADER),
            Some(Signal::Ping) => output.put_u16(PING_HEADER),
            None => {}
        }
        let mut total_length = 0;
        let queues = self.queues.iter_mut().enumerate();
        for (priority_index, queue) in queues.filter(|(_, queue)| queue.length > 0) {
            let mut drained_length = 0;
            for chunk in queue.list_chunks() {
                output.extend_from_slice(prefix);
                output.put_u16((priority_index << 14 | chunk.len()) as u16);
                output.extend_from_slice(chunk);
                drained_length += chunk.len();
                if total_length + drained_length >= byte_limit {
                    break;
                }
            }
            queue.consume_bytes(drained_length);
            total_length += drained_length;
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct DecodedFrame {
    pub channel: Channel,
    pub kind: FrameKind,
    pub payload: Bytes,
}

/// Reassembles frames from chunks, each in an allocation of its own.
#[derive(Default)]
pub struct Decoder {
    streams: [FrameAssembler; PRIORITY_COUNT],
    first_header_byte: Option<u8>,
    chunk_priority_index: usize,
    chunk_remaining_bytes: usize,
    is_next_chunk_passive: bool,
    /// The length of the consecutive passive chunks that no keepalive has been due for.
    passive_bytes: usize,
    is_chunk_passive: bool,
}

/// What some received bytes held, beyond keepalives and passive chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Received {
    pub has_data: bool,
    pub has_ping: bool,
}

impl Decoder {
    /// Sorts `input`, which may be cut anywhere, into the priority streams.
    pub fn push_bytes(&mut self, mut input: &[u8], received: &mut Received) -> io::Result<()> {
        while !input.is_empty() {
            if self.chunk_remaining_bytes > 0 {
                let length = self.chunk_remaining_bytes.min(input.len());
                let index = self.chunk_priority_index;
                self.streams[index].push_bytes(&input[..length], PRIORITIES[index])?;
                self.chunk_remaining_bytes -= length;
                input.advance(length);
                received.has_data |= !self.is_chunk_passive;
                continue;
            }
            let byte = input.get_u8();
            let Some(first_byte) = self.first_header_byte.take() else {
                self.first_header_byte = Some(byte);
                continue;
            };
            match u16::from_be_bytes([first_byte, byte]) {
                KEEPALIVE_HEADER => {}
                PING_HEADER => received.has_ping = true,
                PASSIVE_HEADER => self.is_next_chunk_passive = true,
                header @ ..KEEPALIVE_HEADER => {
                    self.chunk_priority_index = usize::from(header >> 14);
                    self.chunk_remaining_bytes = usize::from(header) & MAX_CHUNK_BYTES;
                    let passive_bytes = self.passive_bytes + self.chunk_remaining_bytes;
                    self.is_chunk_passive = std::mem::take(&mut self.is_next_chunk_passive)
                        && passive_bytes < MAX_PASSIVE_BYTES;
                    self.passive_bytes = if self.is_chunk_passive { passive_bytes } else { 0 };
                }
                header => {
                    return Err(io::Error::other(format!("unknown chunk header {header:#x}")));
                }
            }
        }
        Ok(())
    }

    /// Returns the next complete frame, highest priority first.
    pub fn pop_frame(&mut self) -> Option<DecodedFrame> {
        self.streams.iter_mut().find_map(|stream| stream.complete_frames.pop_front())
    }
}

/// Splits one priority's byte stream into frames.
#[derive(Default)]
struct FrameAssembler {
    header: Vec<u8>,
    partial_frame: Option<PartialFrame>,
    complete_frames: VecDeque<DecodedFrame>,
}

struct PartialFrame {
    channel: Channel,
    kind: FrameKind,
    length: usize,
    payload: Vec<u8>,
}

impl FrameAssembler {
    fn push_bytes(&mut self, mut input: &[u8], priority: Priority) -> io::Result<()> {
        while !input.is_empty() {
            if let Some(frame) = &mut self.partial_frame {
                let length = input.len().min(frame.length - frame.payload.len());
                frame.payload.extend_from_slice(&input[..length]);
                input.advance(length);
            } else {
                self.header.push(input.get_u8());
                self.partial_frame = parse_header(&self.header, priority)?;
            }
            if let Some(PartialFrame { channel, kind, payload, .. }) =
                self.partial_frame.take_if(|frame| frame.payload.len() == frame.length)
            {
                self.complete_frames.push_back(DecodedFrame {
                    channel,
                    kind,
                    payload: payload.into(),
                });
                self.header.clear();
            }
        }
        Ok(())
    }
}

/// Returns `None` if `header` is incomplete.
fn parse_header(header: &[u8], priority: Priority) -> io::Result<Option<PartialFrame>> {
    let Some((&first_byte, mut rest)) = header.split_first() else { return Ok(None) };
    let kind = match first_byte >> 6 {
        0 => Some(FrameKind::OneWay),
        1 => read_varint(&mut rest)?.map(FrameKind::Request),
        2 => read_varint(&mut rest)?.map(FrameKind::Response),
        _ => read_varint(&mut rest)?.map(FrameKind::NoResponse),
    };
    let Some(kind) = kind else { return Ok(None) };
    let Some(length) = read_varint(&mut rest)? else { return Ok(None) };
    if length > MAX_FRAME_BYTES as u64 {
        return Err(io::Error::other(format!("frame length {length} exceeds {MAX_FRAME_BYTES}")));
    }
    let (channel, length) = (Channel::new(first_byte & 0x3F, priority), length as usize);
    let payload = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
    Ok(Some(PartialFrame { channel, kind, length, payload }))
}

/// A byte queue that does not keep the memory of a past burst. A large input stays in an allocation
/// of its own, so that it is never copied to make room for another.
#[derive(Default)]
struct Buffer {
    segments: VecDeque<Bytes>,
    /// The bytes after `segments`.
    tail: BytesMut,
    length: usize,
}

impl Buffer {
    fn append(&mut self, input: Cow<'_, [u8]>) {
        self.length += input.len();
        let is_large = input.len() >= MIN_SEGMENT_BYTES;
        if !self.tail.is_empty() && (is_large || self.tail.len() >= MAX_TAIL_BYTES) {
            self.segments.push_back(self.tail.split().freeze());
        }
        match is_large {
            true => self.segments.push_back(input.into_owned().into()),
            false => self.tail.extend_from_slice(&input),
        }
    }

    fn list_chunks(&self) -> impl Iterator<Item = &[u8]> {
        let slices = self.segments.iter().map(|segment| &segment[..]).chain([&self.tail[..]]);
        slices.flat_map(|slice| slice.chunks(MAX_CHUNK_BYTES))
    }

    fn consume_bytes(&mut self, mut byte_count: usize) {
        self.length -= byte_count;
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.len() <= byte_count)
        {
            byte_count -= segment.len();
        }
        match self.segments.front_mut() {
            Some(segment) => segment.advance(byte_count),
            None => self.tail.advance(byte_count),
        }
    }
}

fn put_varint(output: &mut impl BufMut, mut value: u64) {
    while value >= 0x80 {
        output.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    output.put_u8(value as u8);
}

/// Reads a LEB128 integer below 2^63; `None` if `input` ends inside it.
fn read_varint(input: &mut &[u8]) -> io::Result<Option<u64>> {
    let mut value = 0;
    for shift in (0..63).step_by(7) {
        let Ok(byte) = input.try_get_u8() else { return Ok(None) };
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Ok(Some(value));
        }
    }
    Err(io::Error::other("varint is longer than 9 bytes"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn decode_frames(decoder: &mut Decoder, input: &[u8]) -> io::Result<Vec<DecodedFrame>> {
        decoder.push_bytes(input, &mut Received::default())?;
        Ok(std::iter::from_fn(|| decoder.pop_frame()).collect())
    }

    #[test]
    fn frames_keep_their_order_per_priority_under_any_segmentation() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut encoder, mut wire, mut expected) = (Encoder::default(), Vec::new(), Vec::new());
        for id in 0..400u64 {
            let priority =
                [Priority::High, Priority::Normal, Priority::Low][rng.random_range(0..3)];
            let channel = Channel::new(rng.random_range(0..64), priority);
            let kinds = [FrameKind::OneWay, FrameKind::Request(id << 40), FrameKind::Response(id)];
            let kind = kinds[rng.random_range(0..3)];
            let payload = Bytes::from(vec![id as u8; (1 << rng.random_range(0..17)) - 1]);
            encoder.push_frame(channel, kind, payload[..].into());
            expected.push(DecodedFrame { channel, kind, payload });
            encoder.push_signal(Signal::Ping);
            encoder.drain_chunks(&mut wire, 0);
        }
        encoder.drain_chunks(&mut wire, usize::MAX);

        let (mut decoder, mut actual, mut rest) = (Decoder::default(), Vec::new(), &wire[..]);
        while !rest.is_empty() {
            let length = rng.random_range(1..=rest.len().min(40));
            actual.extend(decode_frames(&mut decoder, &rest[..length]).unwrap());
            rest = &rest[length..];
        }
        expected.sort_by_key(|frame| frame.channel.priority as u8);
        actual.sort_by_key(|frame| frame.channel.priority as u8);
        assert_eq!(actual, expected);
    }

    #[test]
    fn high_priority_frame_overtakes_partly_sent_low_priority_frame() {
        let (mut encoder, mut wire) = (Encoder::default(), Vec::new());
        encoder.push_frame(
            Channel::new(1, Priority::Low),
            FrameKind::OneWay,
            vec![0; 1 << 20].into(),
        );
        encoder.drain_chunks(&mut wire, 0);
        encoder.push_frame(
            Channel::new(2, Priority::High),
            FrameKind::OneWay,
            b"revocation".into(),
        );
        encoder.drain_chunks(&mut wire, 0);
        let frames = decode_frames(&mut Decoder::default(), &wire).unwrap();
        assert_eq!(frames.len(), 1);
        assert_eq!(frames[0].payload, &b"revocation"[..]);
    }

    #[test]
    fn passive_chunks_need_one_keepalive_per_max_passive_bytes() {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        let mut needs_keepalive = |drain: fn(&mut Encoder, &mut Vec<u8>, usize)| {
            let (payload, mut wire) = (vec![7; MAX_PASSIVE_BYTES / 3], Vec::new());
            let channel = Channel::new(1, Priority::Normal);
            encoder.push_frame(channel, FrameKind::OneWay, payload[..].into());
            drain(&mut encoder, &mut wire, usize::MAX);
            let mut received = Received::default();
            wire.chunks(1).for_each(|byte| decoder.push_bytes(byte, &mut received).unwrap());
            assert_eq!(decoder.pop_frame().unwrap().payload, payload);
            received.has_data
        };
        let actual = [(); 7].map(|()| needs_keepalive(Encoder::drain_passive_chunks));
        assert_eq!(actual, [false, false, true, false, false, true, false]);
        assert!(needs_keepalive(Encoder::drain_chunks));
    }

    #[test]
    fn oversized_length_is_refused_before_the_payload_arrives() {
        let wire = [0, 5, 1, 0xFF, 0xFF, 0xFF, 0x7F];
        let error = decode_frames(&mut Decoder::default(), &wire).unwrap_err();
        assert!(error.to_string().contains("exceeds"), "{error}");
    }

    #[test]
    fn random_input_never_yields_more_bytes_than_it_holds() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..20_000 {
            let input: Vec<u8> = (0..rng.random_range(0..200)).map(|_| rng.random()).collect();
            let frames = decode_frames(&mut Decoder::default(), &input).unwrap_or_default();
            assert!(frames.iter().map(|frame| frame.payload.len()).sum::<usize>() <= input.len());
        }
    }
}
