//! Accepts the argument forms that language models produce, where their meaning is certain.

use std::borrow::Cow;

use realmlog_protocol::{Rejection, reject};
use schemars::{JsonSchema, Schema, SchemaGenerator, schema_for};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use super::input::{JSON_TEXT_FIELD, RawObject, remove_whitespace};

/// Has the schema of `T`. Deserializing never fails, so that bad arguments become a tool result
/// with an error code. An unknown argument stays an error: it may be a misspelt precondition.
pub struct Lenient<T>(pub Result<T, Rejection>);

impl<T: JsonSchema> JsonSchema for Lenient<T> {
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        T::json_schema(generator)
    }
}

impl<'de, T: JsonSchema + DeserializeOwned> Deserialize<'de> for Lenient<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let schema = schema_for!(T).to_value();
        let convert = |(name, value): (String, Value)| {
            let is_required = schema["required"]
                .as_array()
                .is_some_and(|names| names.contains(&name.as_str().into()));
            // The empty string is a valid record key.
            let is_absent = value.is_null() || (!is_required && value == "" && name != "key");
            let types = &schema["properties"][&name]["type"];
            if name == "operations" && !is_absent {
                let operations = convert_operations(&value, &schema["properties"][&name]["items"]);
                if let Some(operations) = operations {
                    return Some(Ok((name, operations)));
                }
            }
            (!is_absent)
                .then(|| Ok((name, convert_value(unwrap_value(value, types, is_required)?, types))))
        };
        let arguments = Map::deserialize(deserializer)?.into_iter().filter_map(convert);
        let arguments = arguments.collect::<serde_json::Result<Map<_, _>>>();
        let result = arguments.and_then(|arguments| serde_json::from_value(arguments.into()));
        Ok(Self(result.map_err(|error| reject!(InvalidRequest, "invalid arguments: {error}"))))
    }
}

/// Applies the same forms to the fields of each operation. Returns `None` unless `argument` is an
/// array of objects, or the JSON text of one.
fn convert_operations(argument: &Value, schema: &Value) -> Option<Value> {
    let text = argument[JSON_TEXT_FIELD].as_str().or(argument.as_str())?;
    let convert_operation = |fields: RawObject| {
        let action = fields.get("action").map(|action| action.get());
        let required_names: &[&str] = match action {
            Some(r#""message.post""#) => &["text"],
            Some(r#""record.put""#) => &["key", "value"],
            _ => &["key"],
        };
        let mut operation = Map::new();
        for (name, raw) in &fields {
            let value: Value = raw.get().parse().ok()?;
            if value.is_null() || (value == "" && !required_names.contains(&name.as_str())) {
                continue;
            }
            let is_binary = value["base64"].is_string() && value.as_object()?.len() == 1;
            let value = match name.as_str() {
                "value" | "text" if !value.is_string() && !is_binary => {
                    remove_whitespace(raw).into()
                }
                _ => convert_value(value, &schema["properties"][name]["type"]),
            };
            operation.insert(name.clone(), value);
        }
        Some(Value::from(operation))
    };
    serde_json::from_str::<Vec<RawObject>>(text).ok()?.into_iter().map(convert_operation).collect()
}

/// `types` is a schema's `type`: a name, or a list that starts with one.
fn get_type_name(types: &Value) -> Option<&str> {
    types.get(0).unwrap_or(types).as_str()
}

/// Undoes the wrapping of [`super::input`]. A required string gets the argument's exact JSON text.
fn unwrap_value(value: Value, types: &Value, is_required: bool) -> serde_json::Result<Value> {
    let Some(text) = value[JSON_TEXT_FIELD].as_str() else { return Ok(value) };
    if is_required && get_type_name(types) == Some("string") && !text.starts_with('"') {
        return Ok(text.into());
    }
    text.parse()
}

fn convert_value(value: Value, types: &Value) -> Value {
    match (get_type_name(types), value) {
        (Some("integer" | "boolean"), Value::String(text)) => {
            let parsed =
                text.trim().to_lowercase().parse::<Value>().ok().filter(|value| !value.is_string());
            parsed.map_or(text.into(), |value| convert_value(value, types))
        }
        (Some("integer"), Value::Number(number)) => match number.as_f64() {
            Some(float) if number.is_f64() && float as u64 as f64 == float => (float as u64).into(),
            _ => number.into(),
        },
        (Some("array" | "object"), Value::String(text)) => {
            text.parse().unwrap_or_else(|_| text.into())
        }
        // The optional strings are cursors, and the number 7.10 would become the cursor 7.1.
        (Some("string"), value) if value.is_u64() => value.to_string().into(),
        (_, value) => value,
    }
}
