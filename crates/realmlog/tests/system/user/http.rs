//! The HTTP API without the SDK: the OpenAPI document and invalid requests.

use std::time::Duration;

use realmlog_client::{
    Content, ControlSubmission, Credential, DisplayName, Draft, EnrolmentCode, EnrolmentOffer,
    MAX_REQUEST_BYTES, PersonLabel, RealmAcceptance, SubmitRequest, SubmittedBody, get_time_after,
};
use realmlog_protocol::{
    Action, ControlAction, ControlEvent, ExpectedVersion, Hash, Idempotency, Permission, Signable,
    Submission,
};
use reqwest::RequestBuilder;
use serde_json::{Value, json};

use super::{HOUR, Project, create_http_client};

pub fn build_submit_request(Submission { event, body }: Submission) -> SubmitRequest {
    let body = body.map(|body| SubmittedBody { salt: body.salt, content: Content(body.content) });
    SubmitRequest { event, body }
}

/// Returns the values of the path parameters, and the body of each JSON `POST` route.
async fn create_examples(project: &Project) -> (Vec<(&'static str, String)>, Value) {
    let Project { alice, realm, tasks, .. } = project;
    let (organization, credential) = (project.federation.organization(0), alice.credential());
    let committed =
        alice.put_record(*realm, *tasks, "key", &b"\xff"[..], ExpectedVersion::Any).await.unwrap();
    alice
        .add_member(*realm, *tasks, credential.identity(), realmlog_protocol::Role::Reader)
        .await
        .unwrap_err();
    let basis = committed.receipt.header.get_basis();
    let submission =
        credential.sign_event(*realm, *tasks, basis, Action::MessagePost, "text".into());
    let idempotency = Idempotency { key: Hash::ZERO, fingerprint: Hash::ZERO };
    let draft = Draft::new(*tasks, Action::MessagePost, "text");
    let operations = credential.sign_transaction(*realm, basis, [draft], Some(idempotency));
    let agent = project.create_agent(alice, "agent", &[Permission::Read]).await;
    let revocation = ControlEvent::from_root(
        organization.id(),
        ControlAction::Revoke(agent.credential().grant_id()),
    );

    let code = EnrolmentCode::generate();
    let offers = [EnrolmentOffer { id: code.derive_id(), expires_at: get_time_after(HOUR) }];
    organization.connect_administrator().await.unwrap().offer_enrolments(&offers).await.unwrap();
    let redemption = code.sign_redemption(credential.key().public_key());
    alice.connection().redeem_enrolment(&redemption).await.unwrap();

    let parameters = vec![
        ("{realm}", realm.to_string()),
        ("{circle}", tasks.to_string()),
        ("{event}", committed.event_id.to_string()),
        ("{key}", Hash::ZERO.to_string()),
        ("record-changes", format!("record-changes?after=0.0&through={}", committed.get_cursor())),
        ("{count}", "0".to_owned()),
        ("{number}", "0".to_owned()),
        ("{person}", credential.identity().person.to_string()),
        ("enrolments/{id}", format!("enrolments/{}", code.derive_id())),
        ("{id}", committed.receipt.certificate.station_certificate.to_string()),
    ];
    let bodies = json!({
        "/v1/events": build_submit_request(submission),
        "/v1/transactions": { "operations": Vec::from_iter(operations.into_iter().map(build_submit_request)) },
        "/v1/control/events": [ControlSubmission::from(revocation.sign(organization.root_key()))],
        "/v1/acceptances": RealmAcceptance::new(*realm, credential.key()),
        "/v1/subscription": { "realms": { realm.to_string(): { "after": "0.0" } } },
        "/v1/labels": PersonLabel::new(project.bob.credential().identity(), "Bob", credential.key()),
        "/v1/display-names": DisplayName::new(*realm, "Alice", credential.key()),
        "/v1/restored-state": realmlog_client::RecoveryConfirmation::new(Default::default(), credential.key()),
        "/v1/explain": { "realm": realm, "circle": realm, "action": { "type": "member.leave" } },
        "/v1/audit/pages": { "realm": realm, "first_commit": 0, "include_bodies": true },
        "/v1/audit/proofs": { "realm": realm, "event_id": committed.event_id, "include_body": true },
        "/v1/console/tokens": { "secret": realm },
        "/v1/console/latest-token": { "secret": realm },
        "/v1/grant-renames": realmlog_client::GrantRename::new(credential.grant_id(), "alice", 0, credential.key()),
        "/v1/roster": [],
        "/v1/roster/address-statuses": ["zoe@example.org"],
        "/v1/enrolments": offers,
        "/v1/enrolments/redemptions": redemption,
        "/v1/enrolments/approvals": [{ "id": code.derive_id(), "evidence_id": credential.evidence_id() }],
    });
    (parameters, bodies)
}

fn assert_matches_schema(document: &Value, schema: &Value, value: &Value) {
    let schema = json!({ "allOf": [schema], "components": document["components"] });
    if let Err(error) = jsonschema::validator_for(&schema).unwrap().validate(value) {
        panic!("{}: {error}", schema["allOf"]);
    }
}

#[tokio::test]
async fn every_operation_matches_the_openapi_document() {
    let project = Project::start(1).await;
    let administrator = project.federation.organization(0).connect_administrator().await.unwrap();
    let response =
        project.build_request(&project.alice, "GET", "/v1/openapi.json").send().await.unwrap();
    let document: Value = response.json().await.unwrap();
    let (parameters, bodies) = create_examples(&project).await;
    let key = realmlog_protocol::SigningKey::generate();
    let request = realmlog_client::GrantRequest::person("leaver", key.public_key());
    let request =
        request.with_scope(realmlog_protocol::Scope::for_offboarding()).with_lifetime(HOUR);
    let credential = administrator.issue_credential(key, request).await.unwrap();
    let offboarding = realmlog_client::Client::new(administrator.connection().clone(), credential);
    let station = project.alice.credential().organization_id();
    let successor = project.alice.begin_continuation(project.realm, station).await.unwrap();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 20);
    let operations = paths.iter().flat_map(|(template, methods)| {
        methods.as_object().unwrap().iter().map(move |item| (template, item))
    });
    for (template, (method, operation)) in operations {
        let path = parameters
            .iter()
            .fold(template.clone(), |path, (name, value)| path.replace(name, value));
        let path =
            if path.ends_with("/record") { format!("{path}?key=key&proof=true") } else { path };
        let path = match path.ends_with("/continuation") {
            true => format!("/v1/realms/{successor}/continuation?min_commit=0"),
            false => path,
        };
        let client = if ["enrolments", "roster", "last-grant", "grant-renames"]
            .iter()
            .any(|it| path.contains(it))
        {
            &administrator
        } else if path.ends_with("former-realm-holds") {
            &offboarding
        } else {
            &project.alice
        };
        let mut request = project.build_request(client, &method.to_uppercase(), &path);
        if let Some(body) = bodies.get(template).filter(|_| method == "post") {
            assert_matches_schema(
                &document,
                &operation["requestBody"]["content"]["application/json"]["schema"],
                body,
            );
            request = request.json(body);
        } else if method == "post" {
            request = request.body(vec![0; 4]);
        }
        assert_token_requirement(&document, operation, request.try_clone().unwrap()).await;

        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200, "{path}: {:?}", response.text().await);
        if let Some(content) = operation["responses"]["200"]["content"].get("application/json") {
            let value: Value = response.json().await.unwrap();
            assert_matches_schema(&document, &content["schema"], &value);
            assert!(value.get("status").is_none_or(|status| status == "committed"), "{value}");
        }
    }
}

async fn assert_token_requirement(document: &Value, operation: &Value, request: RequestBuilder) {
    let mut request = request.build().unwrap();
    request.headers_mut().remove("authorization");
    let response = create_http_client().execute(request).await.unwrap();
    let is_public = operation.get("security").is_some();
    assert_eq!(response.status(), if is_public { 200 } else { 401 }, "{}", response.url());
    if !is_public {
        let schema =
            &operation["responses"]["default"]["content"]["application/problem+json"]["schema"];
        assert_matches_schema(document, schema, &response.json().await.unwrap());
    }
}

async fn assert_problem(request: RequestBuilder, expected_status: u16, expected_code: &str) {
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), expected_status, "{}", response.url());
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    let problem: Value = response.json().await.unwrap();
    assert_eq!(
        (&problem["code"], &problem["status"]),
        (&json!(expected_code), &json!(expected_status))
    );
}

#[tokio::test]
async fn invalid_requests_get_problem_documents() {
    let project = Project::start(1).await;
    let (alice, realm_path) = (&project.alice, format!("/v1/realms/{}", project.realm));
    let head = alice.get_head(project.realm).await.unwrap();
    for (path, status, code) in [
        ("/v1/nothing".to_owned(), 404, "not_found"),
        ("/v1/events".to_owned(), 405, "invalid_request"),
        ("/v1/realms/xyz".to_owned(), 400, "invalid_request"),
        (format!("/v1/realms/{}", project.tasks), 404, "unknown_realm"),
        (format!("{realm_path}/events?limit=0"), 400, "invalid_request"),
        (format!("{realm_path}/events?limt=1"), 400, "invalid_request"),
        (format!("{realm_path}/events?after=7"), 400, "invalid_request"),
        (format!("{realm_path}/events?after={}.0", u64::MAX), 400, "invalid_cursor"),
        (format!("{realm_path}/head?min_commit={}", u64::MAX), 503, "replica_behind"),
    ] {
        assert_problem(project.build_request(alice, "GET", &path), status, code).await;
    }
    for (path, body, status, code) in [
        ("/v1/batch", vec![], 400, "malformed"),
        ("/v1/batch", vec![0xff; 100], 400, "malformed"),
        ("/v1/batch", vec![0; MAX_REQUEST_BYTES + 1], 413, "request_too_large"),
        ("/v1/events", br#"{"event": "AAAA"}"#.into(), 400, "invalid_request"),
        ("/v1/control/events", vec![b'['; 10_000], 400, "invalid_request"),
    ] {
        assert_problem(project.build_request(alice, "POST", path).body(body), status, code).await;
    }
    assert_eq!(alice.get_head(project.realm).await.unwrap(), head);
}

#[tokio::test]
async fn invalid_tokens_are_refused() {
    let project = Project::start(1).await;
    let credential = project.alice.credential();
    let url = format!("{}/v1/realms", project.list_endpoints(&project.alice)[0]);
    let expired_token = credential.create_read_token(Duration::ZERO);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let foreign_token = project.bob.credential().create_read_token(HOUR);
    for token in [
        expired_token,
        foreign_token,
        credential.create_read_token(25 * HOUR),
        splice_tokens(&credential),
        "x".to_owned(),
    ] {
        assert_problem(create_http_client().get(&url).bearer_auth(token), 401, "unauthenticated")
            .await;
    }
}

/// Returns the fields of one token with the signature of another.
fn splice_tokens(credential: &Credential) -> String {
    const FIELDS_LENGTH: usize = 72 * 4 / 3;
    let [first, second] = [HOUR, 2 * HOUR].map(|lifetime| credential.create_read_token(lifetime));
    format!("{}{}", &first[..FIELDS_LENGTH], &second[FIELDS_LENGTH..])
}
