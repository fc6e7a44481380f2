//! Resolves what a user has typed to a person.

use std::collections::BTreeSet;

use realmlog_protocol::{ErrorCode, GrantKind, Identity, OrganizationId, PersonId};

use crate::{AddressStatus, Client, ClientError, GrantQuery, GrantView, Result, select_by_name};

impl Client {
    /// Resolves `PERSON@ORGANIZATION`, or `PERSON` in this client's organization. A person of
    /// another organization needs their whole id or this person's label, because names never leave an organization.
    ///
    /// A name can be an email address. A reference that fits both forms is an error.
    pub async fn resolve_person(&self, reference: &str) -> Result<Identity> {
        let own_organization = self.credential().organization_id();
        let (person, organization) = match reference.rsplit_once('@') {
            Some((person, suffix)) => match self.resolve_organization(suffix).await {
                Err(ClientError::NotFound(_)) => (reference, own_organization),
                organization => (person, organization?),
            },
            None => (reference, own_organization),
        };
        if let Ok(person) = person.parse() {
            return Ok(Identity { organization, person });
        }
        let views = self.list_person_grants(None).await?;
        let by_prefix = match organization == own_organization {
            true => select_person(person, &views),
            false => self.resolve_label(reference, person, organization).await,
        };
        if person == reference {
            return self.refuse_former_name(reference, by_prefix?, &views).await;
        }
        // A revoked person is not listed, and their address must not then select someone else.
        let suffix = reference[person.len()..].to_lowercase();
        let has_suffix = |name: &String| name.to_lowercase().ends_with(&suffix);
        let may_be_address = organization == own_organization
            && !person.contains('@')
            && (views.iter().any(|view| view.name.as_ref().is_some_and(has_suffix))
                || self.find_address_status(reference).await?.person.is_some());
        let identity = match (by_prefix, select_person(reference, &views)) {
            (Ok(identity), Err(ClientError::NotFound(_))) if may_be_address => {
                Err(ClientError::InvalidInput(format!(
                    "person {reference:?} is ambiguous, because it can be an email address; for the person {person:?}, use {identity}"
                )))
            }
            (result, Err(ClientError::NotFound(_))) | (Err(ClientError::NotFound(_)), result) => {
                result
            }
            (Ok(first), Ok(second)) if first != second => Err(ClientError::InvalidInput(format!(
                "person {reference:?} is ambiguous; use one of these ids: {first}, {second}"
            ))),
            (first, second) => first.and(second),
        };
        self.refuse_former_name(reference, identity?, &views).await
    }

    /// Returns an empty status unless this client is an administrator's, and the station keeps one.
    async fn find_address_status(&self, address: &str) -> Result<AddressStatus> {
        if self.credential().grant().kind != GrantKind::Administrator {
            return Ok(AddressStatus::default());
        }
        match self.list_address_statuses(&[address.to_owned()]).await {
            Err(error)
                if matches!(error.code(), ErrorCode::UpgradeRequired | ErrorCode::NotFound) =>
            {
                Ok(AddressStatus::default())
            }
            result => Ok(result?.pop().unwrap_or_default()),
        }
    }

    /// Returns `identity`, unless `reference` is one of several names of theirs and a person of that
    /// name has been revoked. It can then be an address that they have handed on.
    async fn refuse_former_name(
        &self,
        reference: &str,
        identity: Identity,
        views: &[GrantView],
    ) -> Result<Identity> {
        let views =
            views.iter().filter(|it| it.grant.get_identity() == identity && it.name.is_some());
        let matches = BTreeSet::from_iter(views.map(|view| has_name(view, reference)));
        if matches.len() > 1 && self.find_address_status(reference).await?.is_revoked {
            return Err(ClientError::InvalidInput(format!(
                "person {reference:?} is ambiguous, because a person of that name has been revoked; for the person who also has another name, use {identity}"
            )));
        }
        Ok(identity)
    }

    /// Like [`Self::resolve_person`], for a person who is to get a role. An id without
    /// `@ORGANIZATION` must have a live grant here, since it may be another organization's or mistyped.
    pub async fn resolve_new_member(&self, reference: &str) -> Result<Identity> {
        if let Ok(person) = reference.parse()
            && self.list_person_grants(Some(person)).await?.is_empty()
        {
            return Err(ClientError::NotFound(format!(
                "person {person} has no live grant in your organization; use PERSON_ID@ORGANIZATION"
            )));
        }
        self.resolve_person(reference).await
    }

    /// Returns the live grants of the own keys of `person`, or of all persons of this organization.
    pub async fn list_person_grants(&self, person: Option<PersonId>) -> Result<Vec<GrantView>> {
        self.list_grants(GrantQuery {
            kind: Some(GrantKind::Person),
            person,
            ..GrantQuery::default()
        })
        .await
    }

    async fn resolve_label(
        &self,
        reference: &str,
        label: &str,
        organization: OrganizationId,
    ) -> Result<Identity> {
        let is_person = self.credential().grant().kind == GrantKind::Person;
        let mut views = if is_person { self.list_labels().await? } else { Vec::new() };
        views.retain(|view| view.organization == organization);
        let result = select_by_name("person", label, views, |view| {
            (view.person, view.person_name.as_deref())
        });
        result.map(|view| view.get_identity()).map_err(|error| match error {
            ClientError::NotFound(_) => ClientError::NotFound(format!(
                "{reference:?} is in another organization, whose names are private; use the \
                 identity that `realmlog whoami` prints for that person, or your label for them. After \
                 a recovery of your organization, confirm your labels with `realmlog person restored`"
            )),
            other => other,
        })
    }
}

/// An email address matches in any letter case.
fn has_name(view: &GrantView, reference: &str) -> bool {
    view.name.as_deref().is_some_and(|name| match reference.contains('@') {
        true => name.to_lowercase() == reference.to_lowercase(),
        false => name == reference,
    })
}

fn select_person(reference: &str, views: &[GrantView]) -> Result<Identity> {
    let items = views.iter().map(|view| (view, has_name(view, reference).then_some(reference)));
    select_by_name("person", reference, items, |(view, name)| (view.grant.person, *name))
        .map(|(view, _)| view.grant.get_identity())
}
