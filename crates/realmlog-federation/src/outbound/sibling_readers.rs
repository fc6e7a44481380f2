//! Tells the gateway which followers have readers. Each copy wakes its receiver, so a paced gateway
//! lets the copies for the other followers wait for a Raft message.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_transport::{Channel, Link, Priority, create_frame_handler};

use crate::context::Context;

/// An empty frame from a follower that has readers.
const READER_CHANNEL: Channel = Channel::new(34, Priority::High);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
const MAX_COPY_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct SiblingReaders {
    received_at: Mutex<HashMap<Link, Instant>>,
    sent_at: Mutex<Option<Instant>>,
}

impl SiblingReaders {
    /// Returns how long a copy for `sibling` may wait for another frame.
    pub fn get_copy_delay(&self, sibling: Link) -> Duration {
        match self.received_at.lock().get(&sibling) {
            Some(time) if time.elapsed() < REPORT_LIFETIME => Duration::ZERO,
            _ => MAX_COPY_DELAY,
        }
    }
}

impl Context {
    pub fn register_reader_handler(self: &Arc<Self>) {
        let handler = create_frame_handler(self, |context, session, _| {
            context.siblings.readers.received_at.lock().insert(session.link(), Instant::now());
            session.start_flush();
        });
        self.transport.register_internal(READER_CHANNEL, handler);
    }

    /// Asks the gateway to send its copies without delay for the next seconds.
    pub fn report_reader(&self) {
        let Some(gateway) = self.transport.gateway().filter(|_| !self.is_gateway()) else { return };
        let mut sent_at = self.siblings.readers.sent_at.lock();
        if sent_at.is_none_or(|time| time.elapsed() >= REPORT_INTERVAL)
            && self.transport.send(Link::Sibling(gateway), READER_CHANNEL, &[]).is_ok()
        {
            *sent_at = Some(Instant::now());
        }
    }
}
