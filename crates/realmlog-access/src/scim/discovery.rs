//! The documents by which a SCIM client learns what this server supports.

use axum::Router;
use axum::extract::Path;
use axum::routing::get;
use serde_json::{Value, json};

use super::user::{NAME_ATTRIBUTES, USER_SCHEMA};
use super::{MAX_PAGE_USERS, build_list, build_response, report_not_found};
use crate::server::Server;

pub fn build_router() -> Router<&'static Server> {
    let mut router = Router::new()
        .route("/ServiceProviderConfig", get(async || build_response(describe_features())));
    for (path, describe) in
        [("/ResourceTypes", describe_resource_type as fn() -> Value), ("/Schemas", describe_schema)]
    {
        let get_document = async move |Path(id): Path<String>| {
            Some(describe())
                .filter(|document| document["id"] == id)
                .map(build_response)
                .ok_or_else(report_not_found)
        };
        router = router
            .route(path, get(async move || build_list(vec![describe()], 1, 1)))
            .route(&format!("{path}/{{id}}"), get(get_document));
    }
    router
}

fn describe_features() -> Value {
    json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ServiceProviderConfig"],
        "patch": { "supported": true },
        "filter": { "supported": true, "maxResults": MAX_PAGE_USERS },
        "bulk": { "supported": false, "maxOperations": 0, "maxPayloadSize": 0 },
        "changePassword": { "supported": false },
        "sort": { "supported": false },
        "etag": { "supported": false },
        "authenticationSchemes": [{ "type": "oauthbearertoken", "name": "Bearer token", "description": "The content of scim.token_file" }],
    })
}

fn describe_resource_type() -> Value {
    json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ResourceType"],
        "id": "User",
        "name": "User",
        "endpoint": "/Users",
        "schema": USER_SCHEMA,
    })
}

fn describe_attribute(name: &str, kind: &str, sub_attributes: &[Value]) -> Value {
    let mut attribute = json!({
        "name": name,
        "type": kind,
        "multiValued": name == "emails",
        "required": name == "userName",
        "caseExact": false,
        "mutability": "readWrite",
        "returned": "default",
        "uniqueness": if name == "userName" { "server" } else { "none" },
    });
    if !sub_attributes.is_empty() {
        attribute["subAttributes"] = sub_attributes.into();
    }
    attribute
}

fn describe_schema() -> Value {
    let describe_text = |name| describe_attribute(name, "string", &[]);
    let email_attributes = [
        describe_text("value"),
        describe_text("type"),
        describe_attribute("primary", "boolean", &[]),
    ];
    json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:Schema"],
        "id": USER_SCHEMA,
        "name": "User",
        "attributes": [
            describe_text("userName"),
            describe_text("displayName"),
            describe_attribute("active", "boolean", &[]),
            describe_attribute("name", "complex", &NAME_ATTRIBUTES.map(describe_text)),
            describe_attribute("emails", "complex", &email_attributes),
        ],
    })
}
