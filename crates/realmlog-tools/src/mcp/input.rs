//! Rewrites requests, so that rmcp's parser neither changes nor drops any.
//!
//! That parser rounds numbers to `f64`, and ignores a line with an unpaired surrogate or deep nesting.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWriteExt, BufReader};

/// The only field of the object that replaces a tool's argument. It holds the argument's JSON text.
pub const JSON_TEXT_FIELD: &str = "json_text";
const PIPE_BYTES: usize = 64 << 10;

pub type RawObject = BTreeMap<String, Box<RawValue>>;

#[derive(Deserialize)]
struct Envelope {
    id: Value,
    #[serde(rename = "method")]
    _method: IgnoredAny,
}

/// Returns the rewritten lines of standard input.
pub fn open_input() -> impl AsyncRead + Send + Unpin + 'static {
    let (reader, mut writer) = tokio::io::duplex(PIPE_BYTES);
    tokio::spawn(async move {
        let mut lines = BufReader::new(tokio::io::stdin()).split(b'\n');
        while let Some(line) = lines.next_segment().await? {
            writer.write_all(&rewrite_request(&line)).await?;
            writer.write_all(b"\n").await?;
        }
        std::io::Result::Ok(())
    });
    reader
}

/// Returns the JSON-RPC message `line` in the form that the tools expect from every transport.
pub fn rewrite_request(line: &[u8]) -> Vec<u8> {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    let line = wrap_arguments(line).unwrap_or_else(|| line.to_vec());
    match (serde_json::from_slice::<Value>(&line), serde_json::from_slice(&line)) {
        // rmcp answers an unknown method with an error that names it.
        (Err(error), Ok(Envelope { id, .. })) => {
            let method = format!("cannot parse the request: {error}");
            json!({ "jsonrpc": "2.0", "id": id, "method": method }).to_string().into_bytes()
        }
        _ => line,
    }
}

/// Wraps each argument other than a valid string. Returns `None` unless `line` has arguments.
fn wrap_arguments(line: &[u8]) -> Option<Vec<u8>> {
    let mut request: RawObject = serde_json::from_slice(line).ok()?;
    let mut parameters: RawObject = serde_json::from_str(request.get("params")?.get()).ok()?;
    let mut arguments: RawObject = serde_json::from_str(parameters.get("arguments")?.get()).ok()?;
    for value in arguments.values_mut() {
        if serde_json::from_str::<Option<String>>(value.get()).is_err() {
            *value = to_raw_value(&json!({ JSON_TEXT_FIELD: remove_whitespace(value) })).ok()?;
        }
    }
    parameters.insert("arguments".to_owned(), to_raw_value(&arguments).ok()?);
    request.insert("params".to_owned(), to_raw_value(&parameters).ok()?);
    serde_json::to_vec(&request).ok()
}

/// Returns the text of `value` without the whitespace between its tokens.
pub fn remove_whitespace(value: &RawValue) -> String {
    let (mut text, mut is_in_string, mut is_escaped) = (value.get().to_owned(), false, false);
    text.retain(|character| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    });
    text
}
