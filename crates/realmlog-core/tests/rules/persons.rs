//! The revocation and restoration of a person as a whole.

use std::sync::Arc;

use realmlog_core::{RevocationStatus, testing::*};
use realmlog_protocol::{ErrorCode::*, GrantKind::*, *};

use crate::fixture::assert_code;

const ADDRESS: Hash = Hash([7; 32]);

#[derive(Clone)]
struct Fixture {
    organization: TestOrganization,
    administrator: TestSigner,
    person: TestSigner,
}

impl Fixture {
    fn new() -> Self {
        let mut organization = TestOrganization::new(1, &Arc::default());
        let administrator = organization.add_grant(None, Administrator, |_| {}).unwrap();
        let person = organization.add_grant(Some(&administrator), Person, |_| {}).unwrap();
        Self { organization, administrator, person }
    }

    /// Commits `action` as `signer` (`None`: the root) under the current rules.
    fn commit_action(
        &mut self,
        signer: Option<&TestSigner>,
        action: ControlAction,
    ) -> Result<u64, Rejection> {
        let event = self.organization.sign_control_event(signer, action);
        let event = self.organization.verify_control_event(event)?.include_agent(None);
        self.organization.commit_control_event(event.include_person(Some(ADDRESS)).separate_ids())
    }

    /// Appends `id` to the revocation log through a `RevokePerson`, as an earlier version replays it.
    fn append_foreign_id(&mut self, id: Hash) {
        let action = ControlAction::RevokePerson { person: PersonId(id), revocation_count: 0 };
        let event = self.organization.sign_control_event(Some(&self.administrator), action);
        let event = self.organization.verify_control_event(event).unwrap();
        self.organization.commit_control_event(event.include_person(None)).unwrap();
    }

    /// Returns a grant of the person with a new key, signed by the root.
    fn sign_renewal(&self, edit: impl FnOnce(&mut GrantTerms)) -> Signed<Grant> {
        let mut terms =
            GrantTerms::from_grant(&self.person.grant, SigningKey::generate().public_key());
        edit(&mut terms);
        Grant::new(self.organization.id, None, terms).sign(&self.organization.root_key)
    }

    fn renew_person(&mut self, edit: impl FnOnce(&mut GrantTerms)) -> Result<GrantId, Rejection> {
        let grant = self.sign_renewal(edit);
        let id = grant.compute_id();
        self.commit_action(None, ControlAction::Grant(Box::new(grant))).map(|_| id)
    }

    fn replace_grants(
        &mut self,
        revocation_count: u32,
        required_grant: Option<GrantId>,
    ) -> Result<GrantId, Rejection> {
        let grant = self.sign_renewal(|_| {});
        let id = grant.compute_id();
        let replacement = GrantReplacement { grant, revocation_count, required_grant };
        self.commit_action(None, ControlAction::ReplaceGrants(Box::new(replacement))).map(|_| id)
    }

    fn revoke_person(&mut self, revocation_count: u32) -> Result<u64, Rejection> {
        let person = self.person.grant.person;
        let action = ControlAction::RevokePerson { person, revocation_count };
        self.commit_action(Some(&self.administrator.clone()), action)
    }

    fn get_status(&self, subject: Hash) -> (u32, bool) {
        let RevocationStatus { count, is_revoked } =
            self.organization.control.read_revocation_status(subject).unwrap();
        (count, is_revoked)
    }

    fn is_live(&self, grant: GrantId) -> bool {
        self.organization.control.get_grant(&grant).is_some()
    }

    fn list_revocations(&self) -> Vec<RevocationEntry> {
        let get_entry = |object: &EvidenceObject| match object {
            EvidenceObject::Revocation(entry) => Some(*entry),
            _ => None,
        };
        self.organization.evidence.iter().filter_map(get_entry).collect()
    }
}

#[test]
fn a_revoked_person_loses_every_grant_and_gets_only_an_offboarding_key() {
    let mut fixture = Fixture::new();
    let person = fixture.person.clone();
    let agent = fixture.organization.add_agent(&person);
    let second_key = fixture.renew_person(|_| {}).unwrap();
    let action = ControlAction::RevokePerson { person: person.grant.person, revocation_count: 0 };
    assert_code(fixture.commit_action(Some(&person), action), RevocationNotPermitted);

    let commit_number = fixture.revoke_person(0).unwrap();

    assert_eq!(fixture.revoke_person(0), Ok(commit_number));
    assert!(![person.grant_id, second_key, agent.grant_id].iter().any(|id| fixture.is_live(*id)));
    let logged_ids = Vec::from_iter(fixture.list_revocations().iter().map(|entry| entry.grant));
    assert!(logged_ids.contains(&person.grant_id) && logged_ids.contains(&second_key));
    assert_eq!([person.grant.person.0, ADDRESS].map(|it| fixture.get_status(it)), [(1, true); 2]);
    let (time, hour) = (fixture.organization.time, 3_600_000);
    for (scope, expires_at, is_allowed) in [
        (Scope::ANY, Some(time + hour), false),
        (Scope::for_offboarding(), None, false),
        (Scope::for_offboarding(), Some(time + 25 * hour), false),
        (Scope::for_offboarding(), Some(time + hour), true),
    ] {
        let result = fixture.renew_person(|it| (it.scope, it.expires_at) = (scope, expires_at));
        assert_eq!(result.err().map(|it| it.code), (!is_allowed).then_some(GrantRevoked));
    }
}

#[test]
fn a_person_id_stands_for_no_grant_agent_or_other_person() {
    let mut fixture = Fixture::new();
    fixture.revoke_person(0).unwrap();
    let key = fixture.replace_grants(1, None).unwrap();
    let organization = &mut fixture.organization;
    let other_person = organization.add_grant(None, Person, |_| {}).unwrap();
    let agent = organization.add_agent(&other_person);
    let administrator = organization.add_grant(None, Administrator, |_| {}).unwrap();
    let next_revocation = derive_revocation_id(fixture.person.grant.person.0, 1);
    let revocation_count = fixture.list_revocations().len();

    for id in [administrator.grant_id.0, key.0, agent.grant.agent.0, next_revocation.0] {
        let action = ControlAction::RevokePerson { person: PersonId(id), revocation_count: 0 };
        let signer = fixture.administrator.clone();
        assert_code(fixture.commit_action(Some(&signer), action), RevocationNotPermitted);
    }

    assert_eq!(fixture.list_revocations().len(), revocation_count);
}

#[test]
fn a_revocation_is_no_repetition_while_its_subject_has_a_key() {
    let mut fixture = Fixture::new();
    let other_person = fixture.organization.add_grant(None, Person, |_| {}).unwrap();
    let agent = fixture.organization.add_agent(&other_person);
    fixture.append_foreign_id(agent.grant.agent.0);
    assert!(fixture.is_live(agent.grant_id));
    fixture.commit_action(Some(&other_person), ControlAction::Revoke(agent.grant_id)).unwrap();
    assert!(!fixture.is_live(agent.grant_id));
    let logged_ids = Vec::from_iter(fixture.list_revocations().iter().map(|entry| entry.grant));
    assert_eq!(logged_ids, [agent.grant.agent.to_revocation_id(), agent.grant_id]);

    fixture.revoke_person(0).unwrap();
    let key = fixture.replace_grants(1, None).unwrap();
    fixture.append_foreign_id(derive_revocation_id(fixture.person.grant.person.0, 1).0);
    assert_code(fixture.revoke_person(1), VersionConflict);
    fixture.revoke_person(2).unwrap();
    assert!(!fixture.is_live(key));
}

#[test]
fn revoking_the_last_key_revokes_the_person() {
    let mut fixture = Fixture::new();
    let (first_key, subject) = (fixture.person.grant_id, fixture.person.grant.person.0);
    let second_key = fixture.renew_person(|_| {}).unwrap();
    fixture.commit_action(None, ControlAction::Revoke(first_key)).unwrap();
    assert_eq!(fixture.get_status(subject), (0, false));

    let mut earlier_version = fixture.clone();
    earlier_version.organization.revoke_grant(None, second_key).unwrap();
    assert_eq!(earlier_version.get_status(subject), (0, false));

    fixture.commit_action(None, ControlAction::RevokeOnly(second_key)).unwrap();
    assert_eq!(fixture.get_status(subject), (1, true));
}

#[test]
fn a_replacement_restores_a_person_only_if_it_names_the_last_revocation() {
    let mut fixture = Fixture::new();
    let first_key = fixture.person.grant_id;
    let second_key = fixture.replace_grants(0, Some(first_key)).unwrap();
    assert!(!fixture.is_live(first_key) && fixture.is_live(second_key));
    assert_code(fixture.replace_grants(0, Some(first_key)), GrantRevoked);

    fixture.revoke_person(0).unwrap();
    assert_code(fixture.replace_grants(0, None), GrantRevoked);
    assert_code(fixture.replace_grants(1, Some(second_key)), GrantRevoked);
    fixture.replace_grants(1, None).unwrap();
    fixture.renew_person(|_| {}).unwrap();

    // A delayed copy of the first revocation must neither take effect nor pass for success.
    assert_code(fixture.revoke_person(0), VersionConflict);
    fixture.revoke_person(1).unwrap();
    assert_code(fixture.replace_grants(1, None), GrantRevoked);
    assert_eq!(fixture.get_status(fixture.person.grant.person.0), (2, true));
}

#[test]
fn a_recovered_revocation_ends_the_grants_that_were_issued_while_it_was_lost() {
    let mut fixture = Fixture::new();
    fixture.revoke_person(0).unwrap();
    fixture.replace_grants(1, None).unwrap();
    let (mut restored, archived_grant) = (fixture.clone(), fixture.sign_renewal(|_| {}));
    fixture.revoke_person(1).unwrap();
    let renewed_key = restored.renew_person(|_| {}).unwrap();

    let control = &mut restored.organization.control;
    control.commit_recovered_revocations(START_TIME, &fixture.list_revocations()).unwrap();

    assert_eq!(control.get_checkpoint(), fixture.organization.control.get_checkpoint());
    let commit = control.commit_recovered_grants(START_TIME, [(&archived_grant, None)]);
    assert!(commit.unwrap().is_none() && !restored.is_live(renewed_key));
}

#[test]
fn a_key_that_a_recovered_revocation_has_ended_is_refused_as_revoked() {
    let mut fixture = Fixture::new();
    let (mut restored, grant) = (fixture.organization.clone(), fixture.person.grant.clone());
    fixture.revoke_person(0).unwrap();
    let renew = |terms: &mut GrantTerms| *terms = GrantTerms::from_grant(&grant, terms.subject_key);
    let renewed = restored.add_grant(None, Person, renew).unwrap();
    let agent = restored.add_agent(&renewed);

    restored.control.commit_recovered_revocations(START_TIME, &fixture.list_revocations()).unwrap();

    for signer in [renewed, agent] {
        let bundle = restored.cache.get_bundle(&signer.evidence_id).unwrap();
        assert_code(restored.control.check_bundle(&bundle, restored.time), GrantRevoked);
    }
}

#[test]
fn a_recovered_person_needs_a_live_or_a_proven_issuer() {
    let mut fixture = Fixture::new();
    let TestSigner { key, grant: issuer, grant_id, .. } = fixture.administrator.clone();
    let terms = GrantTerms::new(Person, SigningKey::generate().public_key());
    let grant = Grant::new(fixture.organization.id, Some(&issuer), terms).sign(&key);
    fixture.organization.revoke_grant(None, grant_id).unwrap();

    for (proven_issuer, is_live) in
        [(None, false), (Some(fixture.person.grant.clone()), false), (Some(issuer), true)]
    {
        let grants = [(&grant, proven_issuer.as_ref())];
        fixture.organization.control.commit_recovered_grants(START_TIME, grants).unwrap();
        assert_eq!(fixture.is_live(grant.compute_id()), is_live);
    }
}
