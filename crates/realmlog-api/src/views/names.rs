//! Adds names to ids: organizations from the directory, and this organization's own subjects.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_client::{Author, EffectiveScope, GrantView};
use realmlog_core::VerifiedBundle;
use realmlog_protocol::{
    ErrorCode, EvidenceId, Grant, GrantId, GrantKind, Identity, OrganizationId, Timestamp, reject,
};

use super::MAX_CACHE_ENTRIES;
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;

/// A change to the directory appears in responses within this time.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

pub(super) struct NameCache {
    created_at: Instant,
    organizations: HashMap<OrganizationId, String>,
    authors: HashMap<EvidenceId, Author>,
}

impl ApiState {
    /// Returns the bundle of a committed event. A mirror can release the bundles of dropped commits
    /// during a read, whose repetition fetches them again.
    pub(crate) fn resolve_signer(&self, evidence_id: &EvidenceId) -> Result<Arc<VerifiedBundle>> {
        Ok(self.station.resolve_bundle(evidence_id).map_err(|error| match error.code {
            ErrorCode::UnknownEvidence => reject!(
                StorageUnavailable,
                "this node has released bundle {evidence_id}, which a committed event names"
            ),
            _ => error,
        })?)
    }

    /// Returns the signer whose bundle is `evidence_id`.
    pub(crate) fn get_author(&self, evidence_id: &EvidenceId) -> Result<Author> {
        if let Some(author) =
            self.access_name_cache(|cache| cache.authors.get(evidence_id).cloned())
        {
            return Ok(author);
        }
        let grant = &self.resolve_signer(evidence_id)?.grant;
        let mut author = self.build_person_view(grant.get_identity())?;
        if grant.kind == GrantKind::Agent {
            (author.agent, author.agent_name) = (Some(grant.agent), self.find_subject_name(grant)?);
        }
        self.access_name_cache(|cache| cache.authors.insert(*evidence_id, author.clone()));
        Ok(author)
    }

    pub(crate) fn build_person_view(
        &self,
        Identity { organization, person }: Identity,
    ) -> Result<Author> {
        let is_own = organization == self.organization;
        let person_name =
            if is_own { self.read_annotation(AnnotationKey::PersonName(person))? } else { None };
        let organization_name =
            self.access_name_cache(|cache| cache.organizations.get(&organization).cloned());
        Ok(Author {
            organization,
            person,
            agent: None,
            organization_name,
            person_name,
            agent_name: None,
            display_name: None,
        })
    }

    pub(crate) fn build_grant_view(
        &self,
        id: GrantId,
        grant: Grant,
        expires_at: Option<Timestamp>,
        effective_scope: EffectiveScope,
    ) -> Result<GrantView> {
        let name = self.find_grant_name(id, &grant)?;
        Ok(GrantView {
            id,
            is_renamed: grant.kind == GrantKind::Person
                && name != self.find_subject_name(&grant)?,
            name,
            grant,
            expires_at,
            effective_scope: Some(effective_scope),
            is_revoked: false,
        })
    }

    /// Returns the chain from the grant that the root issued to the grant of `bundle`.
    pub(crate) fn build_chain_view(&self, bundle: &VerifiedBundle) -> Result<Vec<GrantView>> {
        let links = Vec::from_iter(bundle.list_links()).into_iter().rev();
        links.map(|link| self.build_link_view(link)).collect()
    }

    pub(crate) fn build_link_view(&self, link: &VerifiedBundle) -> Result<GrantView> {
        let expiry = Grant::find_chain_expiry(link.list_links().map(|link| &link.grant));
        let scope = EffectiveScope::from_chain(link.list_links().map(|link| &link.grant.scope));
        let view = self.build_grant_view(link.grant_id, link.grant.clone(), expiry, scope)?;
        Ok(GrantView { is_revoked: self.station.is_known_revoked(link)?, ..view })
    }

    /// Returns the last name to which the grant `id` was renamed, or else the one that it was issued with.
    pub(crate) fn find_grant_name(&self, id: GrantId, grant: &Grant) -> Result<Option<String>> {
        if grant.kind == GrantKind::Person
            && let (_, Some(name)) =
                self.read_last_annotation(|index| AnnotationKey::GrantRename(id, index))?
        {
            return Ok(Some(name));
        }
        self.find_subject_name(grant)
    }

    fn find_subject_name(&self, grant: &Grant) -> Result<Option<String>> {
        // Another organization can copy a `name_hash` of ours into its own grant.
        if grant.organization != self.organization {
            return Ok(None);
        }
        self.read_annotation(AnnotationKey::Name(grant.name_hash))
    }

    fn access_name_cache<T>(&self, access: impl FnOnce(&mut NameCache) -> T) -> T {
        let mut cache = self.views.names.lock();
        cache.take_if(|cache| {
            cache.authors.len() >= MAX_CACHE_ENTRIES || cache.created_at.elapsed() > CACHE_LIFETIME
        });
        access(cache.get_or_insert_with(|| NameCache {
            created_at: Instant::now(),
            organizations: self.node.list_organizations().into_iter().collect(),
            authors: HashMap::default(),
        }))
    }
}
