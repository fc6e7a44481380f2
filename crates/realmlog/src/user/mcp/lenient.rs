//! Accepts the argument forms that language models produce, where their meaning is certain.

use std::borrow::Cow;

use realmlog_protocol::{Rejection, reject};
use schemars::{JsonSchema, Schema, SchemaGenerator, schema_for};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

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
            let is_absent = value.is_null() || (!is_required && value == "");
            let types = &schema["properties"][&name]["type"];
            (!is_absent).then(|| (name, convert_value(value, types, is_required)))
        };
        let arguments =
            Map::from_iter(Map::deserialize(deserializer)?.into_iter().filter_map(convert));
        let result = serde_json::from_value(arguments.into());
        Ok(Self(result.map_err(|error| reject!(InvalidRequest, "invalid arguments: {error}"))))
    }
}

/// `types` is a schema's `type`: a name, or a list that starts with one.
fn convert_value(value: Value, types: &Value, is_required: bool) -> Value {
    match (types.get(0).unwrap_or(types).as_str(), value) {
        (Some("integer" | "boolean"), Value::String(text)) => {
            let parsed =
                text.trim().to_lowercase().parse::<Value>().ok().filter(|value| !value.is_string());
            parsed.map_or(text.into(), |value| convert_value(value, types, is_required))
        }
        (Some("integer"), Value::Number(number)) => match number.as_f64() {
            Some(float) if number.is_f64() && float as u64 as f64 == float => (float as u64).into(),
            _ => number.into(),
        },
        // The optional strings are cursors, and the number 7.10 would become the cursor 7.1.
        (Some("string"), value) if !value.is_string() && (is_required || value.is_u64()) => {
            value.to_string().into()
        }
        (_, value) => value,
    }
}
