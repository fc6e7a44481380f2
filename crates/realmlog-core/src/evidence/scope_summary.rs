//! The intersection of a chain's scopes, which lets rule V8 pass without reading the links.

use realmlog_protocol::{Permission, RealmId, Scope, Selection};
use smallvec::SmallVec;

/// A subset of what every link of a chain allows in all circles.
#[derive(Clone, Debug)]
pub(crate) struct ScopeSummary {
    /// One bit per [`Permission`]. All are clear if a link lists circles.
    permissions: u32,
    /// `None` means every realm.
    realms: Option<SmallVec<[RealmId; 1]>>,
}

impl ScopeSummary {
    /// Summarizes a link with `scope` below the links of `parent`.
    pub fn new(scope: &Scope, parent: Option<&Self>) -> Self {
        let mut summary = parent.cloned().unwrap_or(Self { permissions: u32::MAX, realms: None });
        if let Selection::Only(actions) = &scope.actions {
            summary.permissions &= actions.iter().fold(0, |bits, action| bits | get_bit(*action));
        }
        if let Selection::Only(realms) = &scope.realms {
            summary.realms =
                Some(realms.iter().copied().filter(|realm| summary.has_realm(realm)).collect());
            summary.permissions &= !get_bit(Permission::RealmCreate);
        }
        if scope.circles != Selection::Any {
            summary.permissions = 0;
        }
        summary
    }

    pub fn count_heap_bytes(&self) -> usize {
        let spilled = self.realms.as_ref().filter(|realms| realms.spilled());
        spilled.map_or(0, |realms| realms.capacity() * size_of::<RealmId>())
    }

    /// A result of `false` is not a verdict.
    #[inline]
    pub fn allows_action(&self, realm: &RealmId, permission: Permission) -> bool {
        self.permissions & get_bit(permission) != 0 && self.has_realm(realm)
    }

    #[inline]
    fn has_realm(&self, realm: &RealmId) -> bool {
        self.realms.as_ref().is_none_or(|realms| realms.contains(realm))
    }
}

fn get_bit(permission: Permission) -> u32 {
    1 << permission as u32
}
