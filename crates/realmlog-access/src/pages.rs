//! The HTML pages of sign-in and consent. They have no script.

use axum::http::header::{CONTENT_SECURITY_POLICY, REFERRER_POLICY};
use axum::response::{Html, IntoResponse, Response};

use crate::error::AccessError;

/// It has no `form-action`, which browsers also apply to the redirect that follows a form.
const POLICY: &str =
    "default-src 'none'; style-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

/// Makes `text` literal in an element or a quoted attribute, and keeps it from reordering other text.
pub fn escape_html(text: &str) -> String {
    let escape = |character| match character {
        '&' | '<' | '>' | '"' | '\'' => format!("&#{};", u32::from(character)),
        '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => '\u{fffd}'.to_string(),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// `title` and `content` are HTML.
pub fn render_page(title: &str, content: &str) -> Response {
    let html = format!(
        r#"<!doctype html><html lang="en"><meta charset="utf-8"><title>realmlog</title>
<meta name="viewport" content="width=device-width, initial-scale=1">
<link rel="icon" href="data:,"><link rel="stylesheet" href="/console/style.css">
<header><h1>realmlog</h1></header><section class="page"><h2>{title}</h2>{content}</section>"#
    );
    // With `no-referrer`, a form would send `Origin: null`.
    ([(CONTENT_SECURITY_POLICY, POLICY), (REFERRER_POLICY, "same-origin")], Html(html))
        .into_response()
}

/// A failure that a person reads in a browser.
pub struct PageError(AccessError);

impl From<AccessError> for PageError {
    fn from(error: AccessError) -> Self {
        Self(error)
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let content = format!(
            r#"<p class="failure" role="alert">{}</p><p><a href="/console/">Open the console</a></p>"#,
            escape_html(&self.0.message)
        );
        (self.0.status, render_page("The request failed", &content)).into_response()
    }
}
