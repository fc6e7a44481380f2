//! Exposes this crate's private decoders to the targets in `fuzz/`.

use realmlog_protocol::decode;

use crate::{DirectoryEntry, gossip, handshake, reachability, root_gossip};
use realmlog_engine::connection::framing::{Decoder, Received};

/// Decodes `bytes` as a stream of chunks, and as each kind of message.
pub fn decode_messages(bytes: &[u8]) {
    let _ = decode::<handshake::Request>(bytes);
    let _ = decode::<handshake::Response>(bytes);
    let _ = decode::<gossip::Request>(bytes);
    let _ = decode::<Option<gossip::Versions>>(bytes);
    let _ = decode::<root_gossip::Statements>(bytes);
    let _ = decode::<reachability::Message>(bytes);
    let _ = decode::<DirectoryEntry>(bytes).map(|entry| entry.verify(None));
    let mut decoder = Decoder::default();
    let _ = bytes.chunks(7).try_for_each(|chunk| {
        decoder.push_bytes(chunk, &mut Received::default())?;
        while decoder.pop_frame().is_some() {}
        std::io::Result::Ok(())
    });
}
