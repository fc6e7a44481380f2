//! Numbers the log's writes, and holds back the messages that depend on one until it is durable.

use crate::message::Body;
use crate::records::RaftId;
use crate::replica::Replica;

/// Further messages are dropped while the disk stalls. Their receivers repeat their requests.
const MAX_HELD_MESSAGES: usize = 4096;

/// What a message states about the sender's disk.
#[derive(Clone, Copy)]
pub(super) enum Dependency {
    Vote,
    /// The vote and every entry.
    WholeLog,
}

struct HeldMessage {
    write_number: u64,
    target: RaftId,
    request_id: u64,
    body: Body,
}

#[derive(Default)]
pub(super) struct PendingWrites {
    last_number: u64,
    durable_number: u64,
    /// The write of the current ballot.
    vote_number: u64,
    /// The first write after the last removal of entries from the log's end.
    truncation_number: u64,
    held_messages: Vec<HeldMessage>,
}

impl PendingWrites {
    /// Call it before the write that includes a new ballot.
    pub fn record_vote(&mut self) {
        self.vote_number = self.last_number + 1;
    }

    /// Call it before the write that includes a truncation.
    pub fn record_truncation(&mut self) {
        self.truncation_number = self.last_number + 1;
    }

    pub fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Returns whether a vote or a truncation has been recorded since the last write.
    pub fn needs_write(&self) -> bool {
        self.vote_number.max(self.truncation_number) > self.last_number
    }

    fn get_number(&self, dependency: Dependency) -> u64 {
        match dependency {
            Dependency::Vote => self.vote_number,
            Dependency::WholeLog => self.last_number + u64::from(self.needs_write()),
        }
    }

    pub fn is_durable(&self, dependency: Dependency) -> bool {
        self.get_number(dependency) <= self.durable_number
    }

    pub fn send_when_durable(
        &mut self,
        replica: &Replica,
        dependency: Dependency,
        (target, request_id): (RaftId, u64),
        body: Body,
    ) {
        if self.is_durable(dependency) {
            replica.send_message(target, request_id, body);
        } else if self.held_messages.len() < MAX_HELD_MESSAGES {
            let write_number = self.get_number(dependency);
            self.held_messages.push(HeldMessage { write_number, target, request_id, body });
        }
    }

    /// Sends what waited for the write `number`. Returns false if its entries may have been replaced.
    pub fn complete_write(&mut self, replica: &Replica, number: u64) -> bool {
        self.durable_number = number;
        for held in self.held_messages.extract_if(.., |held| held.write_number <= number) {
            replica.send_message(held.target, held.request_id, held.body);
        }
        number >= self.truncation_number
    }
}
