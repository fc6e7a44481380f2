//! Serves the web console's static files. Its data comes from the authenticated API.

use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY};
use axum::response::Redirect;
use axum::routing::get;
use axum::{Extension, Router};

use crate::request_limits::StaticBody;

/// Allows only the console's own files, and makes the browser refuse to parse a string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The name, content type and content of each file.
const FILES: &[(&str, &str, &str)] = &[
    ("", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("style.css", "text/css; charset=utf-8", include_str!("../../console/style.css")),
    ("api.js", JAVASCRIPT, include_str!("../../console/api.js")),
    ("content.js", JAVASCRIPT, include_str!("../../console/content.js")),
    ("dom.js", JAVASCRIPT, include_str!("../../console/dom.js")),
    ("format.js", JAVASCRIPT, include_str!("../../console/format.js")),
    ("grants.js", JAVASCRIPT, include_str!("../../console/grants.js")),
    ("main.js", JAVASCRIPT, include_str!("../../console/main.js")),
    ("messages.js", JAVASCRIPT, include_str!("../../console/messages.js")),
    ("realms.js", JAVASCRIPT, include_str!("../../console/realms.js")),
    ("records.js", JAVASCRIPT, include_str!("../../console/records.js")),
    ("selection.js", JAVASCRIPT, include_str!("../../console/selection.js")),
    ("station.js", JAVASCRIPT, include_str!("../../console/station.js")),
    ("timeline.js", JAVASCRIPT, include_str!("../../console/timeline.js")),
];

pub(super) fn build_router() -> Router {
    let redirect = get(Redirect::temporary("/console/"));
    let mut router = Router::new().route("/", redirect.clone()).route("/console", redirect);
    for &(name, content_type, content) in FILES {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (REFERRER_POLICY, "no-referrer"),
        ];
        router = router
            .route(&format!("/console/{name}"), get((headers, Extension(StaticBody), content)));
    }
    router
}
