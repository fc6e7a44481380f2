//! Keeps the secrets among a command's arguments and variables out of its error message.

use std::path::PathBuf;

use clap::ArgMatches;
use clap::error::{ContextKind, ContextValue, ErrorKind};
use realmlog_client::secrets::{
    MIN_SECRET_LENGTH, REDACTION_MARKER, redact_path, redact_secrets, redact_setting,
};

use crate::offline_key::PASSPHRASE_VARIABLE;

/// Compiles the static patterns that [`ArgumentSecrets::from_matches`] uses for some arguments.
pub fn compile_patterns() {
    redact_setting("");
}

/// Pairs of a text that an error must not quote, and its replacement.
pub struct ArgumentSecrets(Vec<(String, String)>);

impl ArgumentSecrets {
    fn from_environment() -> Self {
        let passphrase = std::env::var(PASSPHRASE_VARIABLE).ok();
        let passphrase = passphrase.filter(|text| text.len() >= MIN_SECRET_LENGTH);
        Self(Vec::from_iter(passphrase.map(|text| (text, REDACTION_MARKER.to_owned()))))
    }

    /// Finds the paths that may be a file's content, and the values that have a secret's format.
    pub fn from_matches(matches: &ArgMatches) -> Self {
        let mut secrets = Self::from_environment();
        for matches in std::iter::successors(Some(matches), |parent| Some(parent.subcommand()?.1)) {
            for id in matches.ids().map(clap::Id::as_str) {
                for path in matches.try_get_many::<PathBuf>(id).into_iter().flatten().flatten() {
                    secrets.0.push((path.to_string_lossy().into_owned(), redact_path(path)));
                }
                // An error can quote a name in lower case, in which a token has no known format.
                for text in matches.try_get_many::<String>(id).into_iter().flatten().flatten() {
                    if redact_secrets(text) != *text {
                        secrets.0.push((text.to_lowercase(), REDACTION_MARKER.to_owned()));
                    }
                }
            }
        }
        secrets
    }

    /// The purpose of a value that does not parse is unknown, so its length alone decides.
    pub fn from_usage_error(error: &clap::Error) -> Self {
        let mut secrets = Self::from_environment();
        let kind = match error.kind() {
            ErrorKind::UnknownArgument => ContextKind::InvalidArg,
            ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
            _ => ContextKind::InvalidValue,
        };
        let is_option_name = |text: &str| {
            text.starts_with("--") && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'-'))
        };
        if let Some(ContextValue::String(value)) = error.get(kind)
            && value.len() >= MIN_SECRET_LENGTH
            && !is_option_name(value)
        {
            // The quotation mark keeps a suggestion that starts with `value` intact.
            secrets.0.push((format!("{value}'"), format!("{REDACTION_MARKER}'")));
            secrets.0.push((format!("{value:?}"), REDACTION_MARKER.to_owned()));
        }
        secrets
    }

    pub fn redact_message(&self, message: &str) -> String {
        let replace = |text: String, (secret, replacement): &(String, String)| {
            text.replace(secret, replacement)
        };
        redact_secrets(&self.0.iter().fold(message.to_owned(), replace)).into_owned()
    }
}
