//! Removes secrets from the text of errors and logs.
//!
//! An error quotes the input that it refuses, and that input can be a secret in the wrong argument.
//! The Python and TypeScript SDKs apply the same patterns. See `journal/secrets-in-errors.md`.

use std::borrow::Cow;
use std::path::Path;
use std::sync::LazyLock;

use regex_lite::{Captures, Regex};

/// The text that replaces a secret.
pub const REDACTION_MARKER: &str = "[redacted]";
/// The length of the shortest secret, a passphrase.
pub const MIN_SECRET_LENGTH: usize = 12;

/// Groups 1 and 2 are prefixes that are kept. Group 3 is a secret only if it has both letter cases.
static SECRET_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let alternatives = [
        // A field of a key file or a link, also after it has been quoted.
        r#"((?:secret_key|encrypted_key|secret|token)(?:\\[nrt]|[\\"':=\s])+)[0-9a-f]{16,}"#,
        // The user and password of a URL.
        r#"(://)[^\s"']*@"#,
        r"-----begin [a-z ]*private key-----[^-]*",
        // An enrolment code. A UUID has fewer groups.
        r"\b[0-9a-f]{4}(?:-[0-9a-f]{4}){6,}",
        // A read token, a join token or a file in base64. An id has 64 digits.
        r"([a-z0-9_-]{65,})",
    ];
    compile_pattern(&format!("(?i){}", alternatives.join("|")))
});
static RANDOM_RUN_PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern("[A-Za-z0-9]{32,}"));
/// How `serde` quotes a value of at least [`MIN_SECRET_LENGTH`] characters.
static PARSED_VALUE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r#"(string |integer |floating point |variant )(?:"(?:[^"\\]|\\.){12,}"|`[^`]{12,}`)"#,
    )
});

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// Replaces each secret in `text` that its format distinguishes from an id or a name.
pub fn redact_secrets(text: &str) -> Cow<'_, str> {
    SECRET_PATTERN.replace_all(text, |captures: &Captures<'_>| {
        let has_one_case = |run: &str| {
            !run.contains(|character: char| character.is_ascii_uppercase())
                || !run.contains(|character: char| character.is_ascii_lowercase())
        };
        match captures.get(3).map(|run| run.as_str()) {
            Some(run) if has_one_case(run) => run.to_owned(),
            _ => {
                let prefix =
                    captures.get(1).or(captures.get(2)).map_or("", |prefix| prefix.as_str());
                format!("{prefix}{REDACTION_MARKER}")
            }
        }
    })
}

/// Returns how an error quotes a refused path, context name or endpoint. None of them is an id, so
/// a long run of letters and digits counts as a key or a token.
pub fn redact_setting(value: &str) -> String {
    match redact_secrets(value) {
        text if text != value => REDACTION_MARKER.to_owned(),
        _ => RANDOM_RUN_PATTERN.replace_all(value, REDACTION_MARKER).into_owned(),
    }
}

/// Like [`redact_setting`], but returns the path of an existing file unchanged.
pub fn redact_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    if path.exists() { text.into_owned() } else { redact_setting(&text) }
}

/// Returns a parser's `message` without the long values that it quotes from its input.
pub fn redact_parse_error(message: &str) -> String {
    let message = PARSED_VALUE_PATTERN.replace_all(message, format!("${{1}}{REDACTION_MARKER}"));
    redact_secrets(&message).into_owned()
}

/// Names the line and key of `error` in `document`. The error's own text prints that whole line.
pub fn describe_toml_error(document: &str, error: &toml::de::Error) -> String {
    let message = redact_parse_error(error.message());
    let Some(prefix) = error.span().and_then(|span| document.get(..span.start)) else {
        return message;
    };
    let line_index = prefix.matches('\n').count();
    let line = document.lines().nth(line_index).unwrap_or_default();
    let is_key = |key: &&str| key.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_');
    match line.split_once('=').map(|(key, _)| key.trim()).filter(is_key) {
        Some(key) => format!("line {}, key {key}: {message}", line_index + 1),
        None => format!("line {}: {message}", line_index + 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_redacted_and_ids_are_kept() {
        let (id, token) = ("0123456789abcdef".repeat(4), "aB3_-".repeat(20));
        let key_file = format!("{{\n  \"secret_key\": \"{id}\"\n}}");
        for (text, expected) in [
            (key_file.clone(), "{\n  \"secret_key\": \"[redacted]\"\n}"),
            (format!("{key_file:?}"), r#""{\n  \"secret_key\": \"[redacted]\"\n}""#),
            (format!("/#token={token}&secret={id}"), "/#token=[redacted]&secret=[redacted]"),
            (format!("realmlog-join-1.{token}"), "realmlog-join-1.[redacted]"),
            ("code 0123-4567-89AB-cdef-0123-4567-89ab-cdef.".to_owned(), "code [redacted]."),
            ("https://user:p@ss/word@host: refused".to_owned(), "https://[redacted]host: refused"),
            ("-----BEGIN PRIVATE KEY-----\nMC4C\n-----END".to_owned(), "[redacted]-----END"),
        ] {
            assert_eq!(redact_secrets(&text), expected);
        }
        for text in [
            format!("realm {id} of {id}@{id}"),
            format!("/v1/realms/{id}/circles/{id}/record"),
            format!("object {id}-0001"),
            "disk 123e4567-e89b-12d3-a456-426614174000 at https://host:7400".to_owned(),
        ] {
            assert_eq!(redact_secrets(&text), text);
        }
    }

    #[test]
    fn setting_of_the_length_of_an_id_is_redacted() {
        assert_eq!(redact_setting(&"ab".repeat(32)), REDACTION_MARKER);
        assert_eq!(redact_setting("/home/alice/worker-1.json"), "/home/alice/worker-1.json");
    }

    #[test]
    fn parse_errors_quote_no_long_value() {
        let error = serde_json::from_str::<u8>("\"a long \\\"passphrase\"").unwrap_err();
        assert!(redact_parse_error(&error.to_string()).contains("string [redacted], expected u8"));
        let document = "first = 1\nsecond = \"a long passphrase\"\n";
        let error = toml::from_str::<std::collections::BTreeMap<String, u8>>(document).unwrap_err();
        let expected = "line 2, key second: invalid type: string [redacted], expected u8";
        assert_eq!(describe_toml_error(document, &error), expected);
    }
}
