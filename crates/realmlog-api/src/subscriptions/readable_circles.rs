//! Which circles one stream may read. It keeps a few verdicts, so neither its memory nor a change of
//! membership grows with the realm's circles.

use std::cell::{Cell, RefCell};

use foldhash::{HashMap, HashSet};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_protocol::CircleId;

use crate::access;
use crate::error::{ApiError, Result};
use crate::reader::RealmSource;

/// They fill a table of 4 KiB.
const MAX_VERDICTS: usize = 112;

#[derive(Default)]
pub(super) struct ReadableCircles {
    only_circle: Option<CircleId>,
    /// The realm's last change of membership that the other fields reflect.
    authority_change: Option<u64>,
    /// A readable circle. Without any, the stream ends.
    witness: Option<CircleId>,
    verdicts: HashMap<CircleId, bool>,
}

impl ReadableCircles {
    pub fn new(only_circle: Option<CircleId>) -> Self {
        Self { only_circle, ..Self::default() }
    }

    pub fn get_authority_change(&self) -> Option<u64> {
        self.authority_change
    }

    /// Moves to the memberships of `state`, and fails if the stream may read no circle there.
    pub fn update_access(&mut self, state: &RealmState, bundle: &VerifiedBundle) -> Result<()> {
        let authority_change = Some(state.get_last_authority_change());
        if self.authority_change == authority_change {
            return Ok(());
        }
        access::check_realm(state, bundle)?;
        let witness = self.witness.or(self.only_circle);
        let witness = witness.unwrap_or_else(|| state.get_realm().get_root_circle());
        self.witness = match state.check_read(bundle, &witness) {
            Ok(()) => Some(witness),
            Err(_) => {
                access::select_readable_circles(state, bundle, self.only_circle)?.into_iter().next()
            }
        };
        (self.authority_change, self.verdicts) = (authority_change, HashMap::default());
        Ok(())
    }

    /// Returns `None` if the memberships have changed since [`Self::update_access`].
    fn read_membership<T>(
        &self,
        source: &RealmSource<'_>,
        read: impl FnOnce(&RealmState) -> T,
    ) -> Result<Option<T>> {
        let result = source.ledger.read_membership(&source.realm, |state| {
            (self.authority_change == Some(state.get_last_authority_change())).then(|| read(state))
        });
        result.ok_or_else(|| ApiError::from_lost_realm(&source.realm))
    }

    /// Returns `None` if the memberships have changed since [`Self::update_access`].
    pub fn list_circles(
        &self,
        source: &RealmSource<'_>,
        bundle: &VerifiedBundle,
    ) -> Result<Option<HashSet<CircleId>>> {
        let list =
            |state: &RealmState| access::select_readable_circles(state, bundle, self.only_circle);
        Ok(self.read_membership(source, list)?.transpose()?)
    }

    /// Runs `read` with a test of whether a circle is selected. Discards its result and returns `None`
    /// if a test has failed because the memberships have changed since [`Self::update_access`].
    pub fn select_with<T>(
        &mut self,
        source: &RealmSource<'_>,
        bundle: &VerifiedBundle,
        read: impl FnOnce(&dyn Fn(&CircleId) -> bool) -> Result<T>,
    ) -> Result<Option<T>> {
        if let Some(only_circle) = self.only_circle {
            return read(&|circle| *circle == only_circle).map(Some);
        }
        let (verdicts, failure) =
            (RefCell::new(std::mem::take(&mut self.verdicts)), Cell::new(None));
        let result = read(&|circle| {
            let mut verdicts = verdicts.borrow_mut();
            if let Some(verdict) = verdicts.get(circle) {
                return *verdict;
            }
            // The first test spares most hidden circles the message of a rejection.
            let is_readable = |state: &RealmState| {
                state.get_membership(circle, &bundle.get_identity()).is_some()
                    && state.check_read(bundle, circle).is_ok()
            };
            match self.read_membership(source, is_readable) {
                Ok(Some(verdict)) => {
                    if verdicts.len() == MAX_VERDICTS {
                        verdicts.clear();
                    }
                    verdicts.insert(*circle, verdict);
                    verdict
                }
                result => {
                    failure.set(Some(result));
                    false
                }
            }
        });
        self.verdicts = verdicts.into_inner();
        match failure.take() {
            Some(failure) => failure.map(|_| None),
            None => result.map(Some),
        }
    }
}
