//! Keeps a tool's result within a size that fits a model's context.

use realmlog_client::Content;
use realmlog_protocol::{EventId, Rejection, require};
use serde::Serialize;
use serde_json::{Value, json};

/// The part of a result that is left for the fields around its items.
const ENVELOPE_BYTES: usize = 1_024;
/// The size of a truncated content without its text.
const MARKER_BYTES: usize = 192;

/// Bytes of JSON text in one result.
#[derive(Clone, Copy)]
pub struct Budget(pub usize);

/// A message or a record's value, and the event from which `get` reads the rest.
pub struct Body<'a> {
    /// The field of the item that holds the content.
    pub field: &'static str,
    pub content: Option<&'a Content>,
    pub event_id: Option<EventId>,
}

/// The items of a result.
#[derive(Clone)]
pub struct ItemList {
    pub items: Vec<Value>,
    budget: Budget,
    byte_count: usize,
}

impl Budget {
    /// Renders the only item of a result, with as much of its content from `offset` as fits.
    pub fn render_item(
        self,
        item: &impl Serialize,
        body: Body,
        offset: usize,
    ) -> Result<Value, Rejection> {
        let length = body.content.map_or(0, |content| content.len());
        require!(
            offset <= length,
            InvalidRequest,
            "offset {offset} exceeds the content's {length} bytes"
        );
        let is_boundary = body
            .content
            .and_then(Content::as_text)
            .is_none_or(|text| text.is_char_boundary(offset));
        require!(
            is_boundary,
            InvalidRequest,
            "offset {offset} is inside a character; use the offset in `truncated`"
        );
        Ok(self.render_fields(item, Some((body, offset)), self.0 - ENVELOPE_BYTES))
    }

    /// Shortens the strings of `value` that could fill a result, such as a key or a message.
    pub fn shorten_strings(self, value: &mut Value) {
        match value {
            Value::String(text) => {
                let length = measure_prefix(text, self.0 / 4);
                if length < text.len() {
                    *text = format!("{}… [{} more bytes]", &text[..length], text.len() - length);
                }
            }
            Value::Array(items) => items.iter_mut().for_each(|item| self.shorten_strings(item)),
            Value::Object(fields) => {
                fields.values_mut().for_each(|item| self.shorten_strings(item))
            }
            _ => {}
        }
    }

    pub fn start_list(self) -> ItemList {
        ItemList { items: Vec::new(), budget: self, byte_count: ENVELOPE_BYTES }
    }

    fn render_fields(
        self,
        item: &impl Serialize,
        body: Option<(Body, usize)>,
        max_bytes: usize,
    ) -> Value {
        let mut value = json!(item);
        self.shorten_strings(&mut value);
        if let Some((Body { field, content: Some(content), event_id }, offset)) = body {
            value[field] = Value::Null;
            let content_bytes = max_bytes.saturating_sub(value.to_string().len() + MARKER_BYTES);
            let (mut part, end) = render_part(content, offset, content_bytes);
            if end < content.len() {
                part["truncated"] =
                    json!({ "total_bytes": content.len(), "event_id": event_id, "offset": end });
            }
            value[field] = part;
        }
        value
    }
}

impl ItemList {
    /// Adds `item`, with at most a quarter of the budget. Returns `false` if it does not fit.
    pub fn push_item(&mut self, item: &impl Serialize, body: Option<Body>) -> bool {
        let value = self.budget.render_fields(item, body.zip(Some(0)), self.budget.0 / 4);
        self.byte_count += value.to_string().len() + 1;
        let is_included = self.byte_count <= self.budget.0 || self.items.is_empty();
        self.items.extend(is_included.then_some(value));
        is_included
    }
}

/// Returns the content from `offset` whose JSON string has at most `max_bytes`, and where it ends.
fn render_part(content: &Content, offset: usize, max_bytes: usize) -> (Value, usize) {
    let part = match content.as_text() {
        Some(_) => Content(content.0.slice(offset..)),
        // A part of binary content can be text.
        None => Content(content.0.slice(offset..content.len().min(offset + max_bytes / 4 * 3))),
    };
    let length = part.as_text().map_or(part.len(), |text| measure_prefix(text, max_bytes));
    (json!(Content(part.0.slice(..length))), offset + length)
}

/// Returns the length of the longest prefix of `text` that has at most `max_bytes` in JSON.
fn measure_prefix(text: &str, max_bytes: usize) -> usize {
    let mut byte_count = 0;
    let exceeds_limit = |character: char| {
        byte_count += match character {
            '"' | '\\' | '\n' | '\r' | '\t' => 2,
            ..' ' => 6,
            _ => character.len_utf8(),
        };
        byte_count > max_bytes
    };
    text.find(exceeds_limit).unwrap_or(text.len())
}
