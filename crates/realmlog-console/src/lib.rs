//! Serves the web console's static files. Its data comes from the authenticated API.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY};
use axum::response::Redirect;
use axum::routing::get;

/// Allows only the console's own files, and makes the browser refuse to parse a string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The name, content type and content of each file.
const FILES: &[(&str, &str, &str)] = &[
    ("", "text/html; charset=utf-8", include_str!("../files/index.html")),
    ("style.css", "text/css; charset=utf-8", include_str!("../files/style.css")),
    ("api.js", JAVASCRIPT, include_str!("../files/api.js")),
    ("content.js", JAVASCRIPT, include_str!("../files/content.js")),
    ("dom.js", JAVASCRIPT, include_str!("../files/dom.js")),
    ("drafts.js", JAVASCRIPT, include_str!("../files/drafts.js")),
    ("format.js", JAVASCRIPT, include_str!("../files/format.js")),
    ("grants.js", JAVASCRIPT, include_str!("../files/grants.js")),
    ("main.js", JAVASCRIPT, include_str!("../files/main.js")),
    ("messages.js", JAVASCRIPT, include_str!("../files/messages.js")),
    ("realms.js", JAVASCRIPT, include_str!("../files/realms.js")),
    ("records.js", JAVASCRIPT, include_str!("../files/records.js")),
    ("selection.js", JAVASCRIPT, include_str!("../files/selection.js")),
    ("sdk.js", JAVASCRIPT, include_str!("../files/sdk.js")),
    ("session.js", JAVASCRIPT, include_str!("../files/session.js")),
    ("forms.js", JAVASCRIPT, include_str!("../files/forms.js")),
    ("write-form.js", JAVASCRIPT, include_str!("../files/write-form.js")),
    ("writes.js", JAVASCRIPT, include_str!("../files/writes.js")),
    ("station.js", JAVASCRIPT, include_str!("../files/station.js")),
    ("tab-state.js", JAVASCRIPT, include_str!("../files/tab-state.js")),
    ("timeline.js", JAVASCRIPT, include_str!("../files/timeline.js")),
];

/// With `has_sign_in`, the page gets a key from the access server on its origin, and writes.
pub fn build_router(has_sign_in: bool) -> Router {
    let redirect = get(Redirect::temporary("/console/"));
    let mut router = Router::new().route("/", redirect.clone()).route("/console", redirect);
    let settings = match has_sign_in {
        true => "export const HAS_SIGN_IN = true;",
        false => "export const HAS_SIGN_IN = false;",
    };
    for &(name, content_type, content) in
        FILES.iter().chain([&("settings.js", JAVASCRIPT, settings)])
    {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (REFERRER_POLICY, "no-referrer"),
        ];
        router = router.route(&format!("/console/{name}"), get((headers, content)));
    }
    router
}
