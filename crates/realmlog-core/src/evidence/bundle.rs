//! Verified delegation chains.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use realmlog_protocol::{
    Actor, EvidenceId, Grant, GrantId, GrantKind, Identity, OrganizationId, Rejection, Scope,
    Selection, Timestamp, VerifyingKey,
    limits::{MAX_CHAIN_LENGTH, MAX_SCOPE_ITEMS},
    reject, require,
};

use super::LogHandle;
use super::revocation_forest::{FilterBits, RevocationForest};
use super::scope_summary::ScopeSummary;

/// A grant whose whole chain has passed rule V2. It says nothing about revocation or expiry.
#[derive(Debug)]
#[non_exhaustive]
// The first two fields are all that the check of a valid entry reads.
#[repr(C)]
pub struct VerifiedBundle {
    pub(crate) chain: ChainSummary,
    /// `grant.subject_key`, parsed.
    pub key: VerifyingKey,
    pub evidence_id: EvidenceId,
    pub grant_id: GrantId,
    pub grant: Grant,
    pub parent: Option<Arc<VerifiedBundle>>,
}

/// Lets most entries pass rules V2, V5 and V8 without reading the grants.
#[derive(Debug)]
pub(crate) struct ChainSummary {
    pub identity: Identity,
    pub ends_in_administrator: bool,
    pub scope: ScopeSummary,
    /// The bits of each revocable link.
    filter_bits: [FilterBits; MAX_CHAIN_LENGTH],
    revocable_link_count: u8,
    /// No revocable link expires before this time.
    min_expires_at: Timestamp,
    /// A generation of the revocation archive that holds none of the revocable links.
    checked_archive_generation: AtomicU32,
}

impl VerifiedBundle {
    pub(super) fn new(
        evidence_id: EvidenceId,
        grant_id: GrantId,
        grant: Grant,
        key: VerifyingKey,
        parent: Option<Arc<Self>>,
    ) -> Self {
        let mut chain = ChainSummary {
            filter_bits: [FilterBits::new(&grant_id); MAX_CHAIN_LENGTH],
            min_expires_at: grant.expires_at.unwrap_or(Timestamp::MAX),
            revocable_link_count: 1,
            identity: grant.get_identity(),
            ends_in_administrator: grant.kind == GrantKind::Administrator,
            scope: ScopeSummary::new(
                &grant.scope,
                parent.as_ref().map(|parent| &parent.chain.scope),
            ),
            checked_archive_generation: AtomicU32::new(0),
        };
        for (link, bits) in list_revocable_ancestors(&parent).zip(&mut chain.filter_bits[1..]) {
            chain.revocable_link_count += 1;
            *bits = FilterBits::new(&link.grant_id);
            chain.min_expires_at = chain.min_expires_at.min(link.chain.min_expires_at);
        }
        Self { chain, key, evidence_id, grant_id, grant, parent }
    }

    /// Loads the summary into the CPU's cache, and the reference counts that precede it.
    #[inline]
    pub(crate) fn prefetch_summary(self: &Arc<Self>) {
        crate::table::prefetch_shared(self, size_of::<ChainSummary>());
    }

    #[inline]
    pub fn get_organization(&self) -> OrganizationId {
        self.chain.identity.organization
    }

    #[inline]
    pub fn get_identity(&self) -> Identity {
        self.chain.identity
    }

    pub fn get_actor(&self) -> Actor {
        self.grant.get_actor()
    }

    /// Returns this link and its ancestors, ending with the grant that the root issued.
    pub fn list_links(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |link| link.parent.as_deref())
    }

    /// Returns the memory that this link keeps alive, which includes its ancestors.
    pub(super) fn count_chain_bytes(&self) -> usize {
        fn count_list_bytes<T>(selection: &Selection<T>) -> usize {
            match selection {
                Selection::Any => 0,
                Selection::Only(items) => size_of_val(items.as_slice()),
            }
        }
        let count_link_bytes = |link: &Self| {
            let Scope { realms, circles, actions } = &link.grant.scope;
            let list_bytes =
                count_list_bytes(realms) + count_list_bytes(circles) + count_list_bytes(actions);
            size_of::<Self>() + link.chain.scope.count_heap_bytes() + list_bytes
        };
        self.list_links().map(count_link_bytes).sum()
    }

    /// Returns the links whose revocation or expiry ends this grant: all but the administrator
    /// above a person.
    pub fn list_revocable_links(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(list_revocable_ancestors(&self.parent))
    }

    /// Rule V5 against `log`.
    pub(super) fn check_against_log(
        &self,
        forest: &RevocationForest,
        log: LogHandle,
        time: Timestamp,
    ) -> Result<(), Rejection> {
        let filter_bits = &self.chain.filter_bits[..self.chain.revocable_link_count.into()];
        if time < self.chain.min_expires_at
            && !filter_bits.iter().any(|bits| forest.has_filter_bits(*bits))
            && self.is_absent_from_archive(forest)
        {
            return Ok(());
        }
        self.check_liveness(time, |grant| forest.contains_grant(log, grant))
    }

    /// Reads the archive once per bundle and generation, unless a link is in it.
    fn is_absent_from_archive(&self, forest: &RevocationForest) -> bool {
        let generation = forest.get_archive_generation();
        if self.chain.checked_archive_generation.load(Ordering::Relaxed) == generation {
            return true;
        }
        let is_archived =
            |link: &Self| forest.is_grant_archived(&link.grant.organization, &link.grant_id);
        let is_absent = !self.list_revocable_links().any(is_archived);
        if is_absent {
            self.chain.checked_archive_generation.store(generation, Ordering::Relaxed);
        }
        is_absent
    }

    /// Rule V5: no revocable link satisfies `is_revoked` or has expired at `time`.
    pub fn check_liveness(
        &self,
        time: Timestamp,
        is_revoked: impl Fn(&GrantId) -> bool,
    ) -> Result<(), Rejection> {
        if crate::is_bug_planted("skip_v5") {
            return Ok(());
        }
        for link in self.list_revocable_links() {
            require!(
                !is_revoked(&link.grant_id),
                GrantRevoked,
                "grant {} is revoked",
                link.grant_id
            );
        }
        for link in self.list_revocable_links() {
            require!(
                !link.grant.is_expired_at(time),
                GrantExpired,
                "grant {} expired at {}, and the time is {time}",
                link.grant_id,
                link.grant.expires_at.unwrap_or_default()
            );
        }
        Ok(())
    }
}

fn list_revocable_ancestors(
    parent: &Option<Arc<VerifiedBundle>>,
) -> impl Iterator<Item = &VerifiedBundle> {
    let ancestors = parent.iter().flat_map(|parent| parent.list_links());
    ancestors.filter(|link| !link.chain.ends_in_administrator)
}

/// Checks one link of a chain, without its signature. `parent` is `None` below the root.
pub(crate) fn check_grant_link(
    organization: &OrganizationId,
    parent: Option<(GrantId, &Grant)>,
    grant: &Grant,
) -> Result<(), Rejection> {
    use GrantKind::{Administrator, Agent, Person};
    let (parent_id, parent) = parent.unzip();
    require!(
        grant.organization == *organization,
        InvalidGrant,
        "grant has organization {}, expected {organization}",
        grant.organization
    );
    require!(
        grant.parent == parent_id,
        InvalidGrant,
        "grant has parent {:?}, but its issuer is {parent_id:?}",
        grant.parent
    );

    let parent_kind = parent.map(|parent| parent.kind);
    let is_enrolling_key_valid = match (parent_kind, grant.kind) {
        (None, Person) => true,
        (Some(Administrator), Person) => {
            grant.enrolling_key == parent.map(|parent| parent.subject_key)
        }
        (None, Administrator) | (Some(Person | Agent), Agent) => grant.enrolling_key.is_none(),
        _ => {
            let issuer = parent_kind.map_or("the root".to_owned(), |kind| format!("kind {kind:?}"));
            return Err(reject!(
                InvalidGrant,
                "{issuer} cannot issue a grant of kind {:?}",
                grant.kind
            ));
        }
    };
    require!(
        is_enrolling_key_valid,
        InvalidGrant,
        "enrolling_key {:?} does not match the issuer",
        grant.enrolling_key
    );
    require!(
        (grant.person, grant.agent) == grant.derive_ids(parent),
        InvalidGrant,
        "person {} or agent {} does not derive from the issuer and identity_nonce",
        grant.person,
        grant.agent
    );

    let issuer_depth = parent.map_or(MAX_CHAIN_LENGTH as u8, |parent| parent.delegation_depth);
    require!(
        grant.delegation_depth < issuer_depth,
        InvalidGrant,
        "delegation_depth {} is not below the issuer's {issuer_depth}",
        grant.delegation_depth
    );
    require!(
        grant.scope.is_within_limits(),
        InvalidGrant,
        "a scope list exceeds {MAX_SCOPE_ITEMS} items"
    );
    Ok(())
}
