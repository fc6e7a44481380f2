//! One authenticated connection between two nodes: frames to ciphertext, and back.
//!
//! Its buffers belong to the caller and are shared by all connections of a thread, so an idle
//! connection holds none. See `journal/peer-connection.md`.

pub mod framing;
mod release_probe;
mod tls;

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use bytes::{Buf, Bytes};
pub use release_probe::RELEASE_PROBE_CHANNEL;
pub use tls::{READ_HEADROOM_BYTES, TlsSession};

use self::framing::{DecodedFrame, Decoder, Received};
use self::release_probe::ReleaseProbe;

/// The plaintext encrypted for one socket write. A later frame of higher priority waits for it.
const SEGMENT_BYTES: usize = 128 << 10;
/// The ciphertext that an injected delay may hold, like a TCP window.
const MAX_UNSENT_BYTES: usize = 16 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Dispatch(DecodedFrame),
    /// The result of the release probe. The connection must end unless the peer is supported.
    RecordRelease {
        is_supported: bool,
    },
}

/// The buffers in which a segment is built.
#[derive(Default)]
pub struct WriteBuffers {
    plaintext: Vec<u8>,
    ciphertext: Vec<u8>,
}

/// Ciphertext that may be written from `release_at` on.
struct UnsentSegment {
    ciphertext: Bytes,
    release_at: Instant,
}

pub struct PeerConnection {
    tls: TlsSession,
    decoder: Decoder,
    release_probe: Option<Box<ReleaseProbe>>,
    /// The frames that the release probe has held. They precede those of `decoder`.
    released_frames: VecDeque<DecodedFrame>,
    unsent_segments: VecDeque<UnsentSegment>,
    unsent_bytes: usize,
}

impl PeerConnection {
    /// `tls` has finished its handshake. With `needs_release_probe`, no other frame is sent or
    /// dispatched before [`Action::RecordRelease`].
    pub fn new(tls: TlsSession, needs_release_probe: bool) -> Self {
        Self {
            tls,
            decoder: Decoder::default(),
            release_probe: needs_release_probe.then(|| Box::new(ReleaseProbe::start())),
            released_frames: VecDeque::new(),
            unsent_segments: VecDeque::new(),
            unsent_bytes: 0,
        }
    }

    /// Takes what was decrypted together with the peer's greeting.
    pub fn handle_plaintext(&mut self, plaintext: &[u8]) -> io::Result<Received> {
        let mut received = Received::default();
        self.decoder.push_bytes(plaintext, &mut received)?;
        self.release_probe.iter_mut().for_each(|probe| probe.record_receipt(received));
        Ok(received)
    }

    /// Takes one socket read, which follows the first [`READ_HEADROOM_BYTES`] of `buffer`.
    pub fn handle_ciphertext(&mut self, buffer: &mut [u8]) -> io::Result<Received> {
        let mut received = Received::default();
        self.tls
            .receive_ciphertext(buffer, |bytes| self.decoder.push_bytes(bytes, &mut received))?;
        self.release_probe.iter_mut().for_each(|probe| probe.record_receipt(received));
        Ok(received)
    }

    pub fn poll_action(&mut self) -> io::Result<Option<Action>> {
        while let Some(probe) = &mut self.release_probe {
            let Some(frame) = self.decoder.pop_frame() else { return Ok(None) };
            if let Some(is_supported) = probe.handle_frame(frame)? {
                if is_supported {
                    self.released_frames = std::mem::take(&mut probe.held_frames);
                    self.release_probe = None;
                }
                return Ok(Some(Action::RecordRelease { is_supported }));
            }
        }
        let frame = self.released_frames.pop_front().or_else(|| self.decoder.pop_frame());
        Ok(frame.map(Action::Dispatch))
    }

    /// Returns the next ciphertext, if there is any. `drain_chunks` appends about the given number of
    /// bytes from the session's queues. The caller writes the result only if no segment is unsent, and
    /// passes what it does not write to [`Self::hold_segment`].
    pub fn encrypt_segment<'a>(
        &mut self,
        WriteBuffers { plaintext, ciphertext }: &'a mut WriteBuffers,
        drain_chunks: impl FnOnce(&mut Vec<u8>, usize),
    ) -> io::Result<Option<&'a [u8]>> {
        plaintext.clear();
        match &mut self.release_probe {
            _ if self.unsent_bytes >= MAX_UNSENT_BYTES => {}
            Some(probe) => probe.encoder.drain_chunks(plaintext, SEGMENT_BYTES),
            None => drain_chunks(plaintext, SEGMENT_BYTES),
        }
        if plaintext.is_empty() {
            return Ok(None);
        }
        self.tls.encrypt_plaintext(plaintext, ciphertext).map(Some)
    }

    /// Keeps `ciphertext` until `release_at`, and until the earlier segments are written.
    pub fn hold_segment(&mut self, ciphertext: &[u8], release_at: Instant) {
        self.unsent_bytes += ciphertext.len();
        let ciphertext = Bytes::copy_from_slice(ciphertext);
        self.unsent_segments.push_back(UnsentSegment { ciphertext, release_at });
    }

    /// Returns the held ciphertext that must be written next, if it is due.
    pub fn poll_transmit(&self, now: Instant) -> Option<&[u8]> {
        let segment = self.unsent_segments.front().filter(|segment| segment.release_at <= now);
        segment.map(|segment| &segment.ciphertext[..])
    }

    /// Removes the first `byte_count` bytes of the result of [`Self::poll_transmit`].
    pub fn record_transmission(&mut self, byte_count: usize) {
        self.unsent_bytes -= byte_count;
        self.unsent_segments.pop_front_if(|segment| {
            segment.ciphertext.advance(byte_count);
            segment.ciphertext.is_empty()
        });
    }

    /// Returns when the first held segment is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.unsent_segments.front().map(|segment| segment.release_at)
    }
}
