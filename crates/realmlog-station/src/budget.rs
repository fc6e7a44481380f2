//! A fair memory bound that several tasks share.

use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_engine::sequencer::{self, Party};

pub(crate) struct Budget<Owner>(Mutex<sequencer::Budget<Owner>>);

/// A share of a [`Budget`], returned on drop.
pub(crate) struct Reservation<Owner: Party> {
    budget: Arc<Budget<Owner>>,
    share: Option<sequencer::Reservation<Owner>>,
}

impl<Owner: Party> Budget<Owner> {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(sequencer::Budget::new(capacity_bytes))))
    }

    pub fn try_reserve(
        self: &Arc<Self>,
        owner: Owner,
        byte_count: usize,
    ) -> Option<Reservation<Owner>> {
        let share = self.0.lock().try_reserve(owner, byte_count)?;
        Some(Reservation { budget: self.clone(), share: Some(share) })
    }
}

impl<Owner: Party> Drop for Reservation<Owner> {
    fn drop(&mut self) {
        if let Some(share) = self.share.take() {
            self.budget.0.lock().release(share);
        }
    }
}
