//! The authorization endpoint: shows a client's request to the person, and stores their decision.

use std::time::Duration;

use axum::Form;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{Client, get_time_after};
use realmlog_protocol::ExpectedVersion;
use realmlog_tools::results::{list_paths, shorten_id};
use reqwest::Url;
use serde::Deserialize;

use super::{
    AgentTerms, AuthorizationCode, Consent, LOGIN_CLIENT_ID, build_scope, parse_parameters,
};
use crate::error::{AccessError, Result};
use crate::http_client::is_loopback_url;
use crate::keys::generate_id;
use crate::pages::{PageError, escape_html, render_page};
use crate::server::{Server, State};
use crate::sessions::{LOGIN_COOKIE, SignedInPerson};
use crate::store::build_temporary_key;

const CODE_LIFETIME: Duration = Duration::from_secs(5 * 60);
/// Of the base64url of a SHA-256 hash.
const CHALLENGE_LENGTH: usize = 43;
const MAX_CONCURRENT_REALMS: usize = 16;

#[derive(Deserialize)]
struct AuthorizationRequest {
    response_type: String,
    client_id: String,
    redirect_uri: Option<String>,
    code_challenge: String,
    code_challenge_method: String,
    state: Option<String>,
    resource: Option<String>,
}

impl Server {
    /// Returns the client's name and redirect URL. An invalid request is never redirected, since
    /// anyone can register a client.
    async fn check_request(&self, request: &AuthorizationRequest) -> Result<(String, Url)> {
        if request.response_type != "code"
            || request.code_challenge_method != "S256"
            || request.code_challenge.len() != CHALLENGE_LENGTH
        {
            return Err(AccessError::invalid(
                "invalid_request",
                "the request must have response_type=code and an S256 code_challenge",
            ));
        }
        self.check_resource(request.resource.as_deref())?;
        let client = self.resolve_client(&request.client_id).await?;
        let uri = request.redirect_uri.as_deref().or(client.find_only_redirect_uri());
        let url = uri.and_then(|uri| client.match_redirect_uri(uri));
        let url = url.ok_or_else(|| {
            AccessError::invalid(
                "invalid_request",
                "redirect_uri is not registered for this client",
            )
        })?;
        Ok((client.format_name(), url))
    }

    async fn authenticate_consent(
        &self,
        headers: &HeaderMap,
        request: &AuthorizationRequest,
    ) -> Result<SignedInPerson> {
        if request.client_id != LOGIN_CLIENT_ID {
            return self.authenticate_person(headers).await;
        }
        self.check_request(request).await?;
        self.authenticate_login(headers).await
    }
}

pub async fn show_request(
    server: State,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, PageError> {
    let request: AuthorizationRequest =
        parse_parameters(uri.query().unwrap_or_default().as_bytes())?;
    let is_for_login = request.client_id == LOGIN_CLIENT_ID;
    let person = match server.authenticate_consent(&headers, &request).await {
        Err(error) if error.status == StatusCode::UNAUTHORIZED => {
            let target = uri.path_and_query().map_or("/", |target| target.as_str());
            return Ok(server.start_sign_in(&headers, target, is_for_login).await?);
        }
        result => result?,
    };
    let (client_name, url) = server.check_request(&request).await?;
    let destination = match url.scheme() {
        "http" | "https" if is_loopback_url(&url) => "a program on this computer".to_owned(),
        "https" => escape_html(url.host_str().unwrap_or_default()),
        // Such a scheme can pass the code to a host that the rest of the URL names.
        _ => format!("the application that opens {}", escape_html(url.as_str())),
    };
    let (title, fields) = match is_for_login {
        true => (
            "Sign in on the command line?".to_owned(),
            "<p>It will be able to do all that you can. Continue only if you have just run <code>realmlog login</code>.</p>".to_owned(),
        ),
        false => (format!("Connect <bdi>“{}”</bdi> as your agent?", escape_html(&client_name)), render_agent_fields(&person.host).await?),
    };
    let content = format!(
        r#"<p>You are <b>{}</b>. Access goes to <b>{destination}</b>.</p><form method="post">{fields}
<p><button class="primary" name="decision" value="allow">Allow</button> <button name="decision" value="deny">Deny</button></p></form>"#,
        escape_html(&person.account.name)
    );
    Ok(render_page(&title, &content))
}

async fn render_agent_fields(host: &Client) -> Result<String> {
    let list = host.get_realm_list().await?;
    let realms =
        Vec::from_iter(list.realms.iter().filter(|realm| !realm.is_pending).map(|realm| realm.id));
    let render_realm = |realm| async move {
        let Ok(list) = host.list_circles(realm).await else {
            return Ok::<_, AccessError>(vec![format!(
                r#"<p class="failure">Realm {} is unavailable.</p>"#,
                shorten_id(realm)
            )]);
        };
        let labels = list_paths(&list.circles).into_iter().map(|(path, view)| {
            let (id, path) = (view.id, escape_html(&path));
            format!(r#"<label><bdi>{path}</bdi> <span class="muted">{}</span><input type="checkbox" name="circle" value="{realm}/{id}"></label>"#, shorten_id(id))
        });
        Ok(labels.collect())
    };
    let mut labels: Vec<String> =
        stream::iter(realms).map(render_realm).buffered(MAX_CONCURRENT_REALMS).try_concat().await?;
    labels.sort();
    if list.is_incomplete {
        labels.push(
            r#"<p class="failure">This list may lack realms that the node cannot serve yet.</p>"#
                .to_owned(),
        );
    } else if labels.is_empty() {
        labels.push(r#"<p>You have no circle yet. Accept an invitation in the <a href="/console/">console</a>.</p>"#.to_owned());
    }
    Ok(format!(
        r#"<p>The client has chosen that name itself. You can revoke the agent in the console.</p>
<fieldset><legend>It may read these circles</legend>{}</fieldset>
<label><input type="checkbox" name="can_write" checked> It may also post, edit and redact messages, and write and delete records, including those of others where you may</label>
<label>For <select name="lifetime_days"><option>1<option>7<option selected>30<option>90</select> days</label>"#,
        labels.concat()
    ))
}

fn parse_agent_terms(fields: &[(String, String)]) -> Result<AgentTerms> {
    let list_values = |name: &'static str| {
        fields.iter().filter(move |field| field.0 == name).map(|field| &field.1)
    };
    let parse_circle = |text: &String| {
        let (realm, circle) = text.split_once('/')?;
        realm.parse().ok().zip(circle.parse().ok())
    };
    let circles: Option<Vec<_>> = list_values("circle").map(parse_circle).collect();
    let lifetime_days = list_values("lifetime_days").find_map(|text| text.parse().ok());
    let can_write = list_values("can_write").next().is_some();
    AgentTerms::new(
        build_scope(&circles.unwrap_or_default())?,
        can_write,
        lifetime_days.unwrap_or(0),
    )
}

pub async fn submit_decision(
    server: State,
    headers: HeaderMap,
    uri: Uri,
    Form(fields): Form<Vec<(String, String)>>,
) -> Result<Response, PageError> {
    server.check_origin(&headers)?;
    let request: AuthorizationRequest =
        parse_parameters(uri.query().unwrap_or_default().as_bytes())?;
    let session = server.authenticate_consent(&headers, &request).await?.session;
    let is_for_login = request.client_id == LOGIN_CLIENT_ID;
    let (client_name, mut url) = server.check_request(&request).await?;
    let result = if fields.iter().any(|(name, value)| name == "decision" && value == "allow") {
        let consent = Consent {
            agent: (!is_for_login).then(|| parse_agent_terms(&fields)).transpose()?,
            client_id: request.client_id,
            client_name,
            redirect_uri: request.redirect_uri.unwrap_or_else(|| url.to_string()),
            code_challenge: request.code_challenge,
            sign_in: session.sign_in,
            is_redeemed: false,
            is_replayed: false,
            grant: None,
        };
        // A login's code derives from its sign-in, so that the sign-in yields only one.
        let code = match is_for_login {
            true => AuthorizationCode { id: session.id, expires_at: session.expires_at },
            false => {
                AuthorizationCode { id: generate_id(), expires_at: get_time_after(CODE_LIFETIME) }
            }
        };
        let key = build_temporary_key(code.expires_at, &code.id);
        let write = server.directory.store.write_value(&key, ExpectedVersion::Absent, &consent);
        if write.await.map_err(AccessError::from)? {
            ("code", server.directory.secret.sign_token(&code))
        } else {
            ("error", "access_denied".to_owned())
        }
    } else {
        ("error", "access_denied".to_owned())
    };
    let state = request.state.map(|state| ("state", state));
    url.query_pairs_mut()
        .extend_pairs([result, ("iss", server.config.public_url.clone())])
        .extend_pairs(state);
    let cookie = is_for_login.then(|| [server.build_cookie(LOGIN_COOKIE, "", Duration::ZERO)]);
    Ok((cookie, Redirect::to(url.as_str())).into_response())
}
