//! Converts between an account and a SCIM user, and applies `PUT` and `PATCH` to it.
//!
//! Providers send attributes and extensions that this server does not keep. Those are ignored.

use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::accounts::{Account, AccountState};
use crate::directory::check_name;
use crate::error::{AccessError, Result};

pub const USER_SCHEMA: &str = "urn:ietf:params:scim:schemas:core:2.0:User";
pub const NAME_ATTRIBUTES: [&str; 3] = ["formatted", "familyName", "givenName"];
const EMAIL_ATTRIBUTES: [&str; 3] = ["value", "type", "primary"];
const ATTRIBUTES: [&str; 6] = ["userName", "externalId", "active", "displayName", "name", "emails"];
const MAX_PROFILE_BYTES: usize = 8 << 10;

type Object = Map<String, Value>;

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Add,
    Replace,
    Remove,
}

/// The parameters `attributes` and `excludedAttributes`: lists, or text with commas.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Projection {
    attributes: Value,
    excluded_attributes: Value,
}

/// Attribute names are not case-sensitive.
fn find_name(names: &[&'static str], text: &str) -> Option<&'static str> {
    names.iter().copied().find(|name| name.eq_ignore_ascii_case(text))
}

fn get_field<'a>(value: &'a Value, name: &str) -> &'a Value {
    let mut fields = value.as_object().into_iter().flatten();
    fields.find(|(key, _)| key.eq_ignore_ascii_case(name)).map_or(&Value::Null, |field| field.1)
}

fn strip_schema(path: &str) -> &str {
    match path.split_at_checked(USER_SCHEMA.len()) {
        Some((schema, rest)) if schema.eq_ignore_ascii_case(USER_SCHEMA) => {
            rest.trim_start_matches(':')
        }
        _ => path,
    }
}

/// Parses `ATTRIBUTE eq VALUE`.
fn parse_equality(text: &str) -> Option<(&str, Value)> {
    let (attribute, rest) = text.trim().split_once(' ')?;
    let (operator, value) = rest.trim_start().split_once(' ')?;
    operator.eq_ignore_ascii_case("eq").then_some((strip_schema(attribute), value.parse().ok()?))
}

pub fn parse_filter(text: &str) -> Result<(&'static str, String)> {
    let filter = parse_equality(text).and_then(|(attribute, value)| {
        find_name(&["userName", "externalId", "id"], attribute)
            .zip(value.as_str().map(str::to_owned))
    });
    filter.ok_or_else(|| {
        AccessError::invalid(
            "invalidFilter",
            r#"the filter must be userName, externalId or id, followed by eq "TEXT""#,
        )
    })
}

/// Entra sends `"True"` and `"False"`.
pub fn parse_boolean(value: &Value) -> Option<bool> {
    value.as_bool().or_else(|| value.as_str()?.to_ascii_lowercase().parse().ok())
}

fn list_attributes(account: &Account) -> Object {
    let mut user = account.profile.clone();
    user.insert("userName".to_owned(), account.name.as_str().into());
    if user.remove("active").is_none() {
        user.insert("active".to_owned(), account.is_active().into());
    }
    user.extend(account.external_id.as_deref().map(|id| ("externalId".to_owned(), id.into())));
    user
}

pub fn format_user(account: &Account, location: String, projection: &Projection) -> Value {
    let list_paths = |value: &Value| {
        let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice).iter();
        let paths = items.filter_map(Value::as_str).flat_map(|text| text.split(','));
        Vec::from_iter(paths.map(|path| strip_schema(path.trim()).to_ascii_lowercase()))
    };
    let (included, excluded) =
        (list_paths(&projection.attributes), list_paths(&projection.excluded_attributes));
    let mut user = list_attributes(account);
    user.insert("meta".to_owned(), json!({ "resourceType": "User", "location": location }));
    user.retain(|name, _| {
        let name = name.to_ascii_lowercase();
        let is_included = included.iter().any(|path| path.split('.').next() == Some(&name));
        (included.is_empty() || is_included) && !excluded.contains(&name)
    });
    user.extend([
        ("schemas".to_owned(), json!([USER_SCHEMA])),
        ("id".to_owned(), json!(account.id)),
    ]);
    user.into()
}

pub fn replace_user(account: &mut Account, resource: &Value) -> Result<()> {
    let mut user = Object::new();
    apply_operation(&mut user, Operation::Replace, "", resource)?;
    store_attributes(account, user)
}

pub fn apply_patch(account: &mut Account, patch: &Value) -> Result<()> {
    let refuse = |message| AccessError::invalid("invalidSyntax", message);
    let mut user = list_attributes(account);
    for item in get_field(patch, "Operations")
        .as_array()
        .ok_or_else(|| refuse("Operations must be a list"))?
    {
        let operation = match get_field(item, "op")
            .as_str()
            .unwrap_or_default()
            .to_ascii_lowercase()
            .as_str()
        {
            "add" => Operation::Add,
            "replace" => Operation::Replace,
            "remove" => Operation::Remove,
            _ => return Err(refuse("op must be add, replace or remove")),
        };
        let path = get_field(item, "path").as_str().unwrap_or_default().trim();
        if path.is_empty() && operation == Operation::Remove {
            return Err(AccessError::invalid("noTarget", "remove needs a path"));
        }
        apply_operation(&mut user, operation, path, get_field(item, "value"))?;
    }
    if !user.contains_key("userName") {
        return Err(AccessError::invalid("mutability", "userName cannot be removed"));
    }
    let has_active = user.contains_key("active");
    user.entry("active").or_insert(false.into());
    store_attributes(account, user)?;
    // A removal of `active` deactivates the user, and is remembered so that the attribute stays absent.
    account.profile.extend((!has_active).then(|| ("active".to_owned(), Value::Null)));
    Ok(())
}

fn apply_operation(
    user: &mut Object,
    operation: Operation,
    path: &str,
    value: &Value,
) -> Result<()> {
    let path = strip_schema(path);
    let refuse = |expected| {
        AccessError::invalid("invalidValue", format!("the value of {path:?} must be {expected}"))
    };
    if path.is_empty() {
        let fields = value.as_object().ok_or_else(|| refuse("an object"))?;
        return fields
            .iter()
            .try_for_each(|(path, value)| apply_operation(user, operation, path, value));
    }
    let (name, rest) = path.split_at(path.find(['.', '[']).unwrap_or(path.len()));
    let Some(name) = find_name(&ATTRIBUTES, name) else { return Ok(()) };
    let value = Some(value).filter(|value| operation != Operation::Remove && !value.is_null());
    match (name, rest, value) {
        (_, "", None) => _ = user.remove(name),
        ("name", "", Some(value)) => {
            for (part, value) in value.as_object().ok_or_else(|| refuse("an object"))? {
                apply_operation(user, operation, &format!("name.{part}"), value)?;
            }
        }
        ("name", _, _) => {
            set_field(user.entry(name).or_insert(json!({})), &NAME_ATTRIBUTES, &rest[1..], value)
        }
        ("emails", _, _) => {
            let mut emails = user
                .remove(name)
                .and_then(|list| serde_json::from_value(list).ok())
                .unwrap_or_default();
            let previous_emails = Vec::clone(&emails);
            update_emails(&mut emails, operation, rest, value)?;
            clear_previous_primary(&mut emails, &previous_emails);
            user.insert(name.to_owned(), emails.into());
        }
        ("active", "", Some(value)) => {
            _ = user.insert(
                name.to_owned(),
                parse_boolean(value).ok_or_else(|| refuse("a boolean"))?.into(),
            )
        }
        (_, "", Some(value)) => {
            _ = user.insert(name.to_owned(), value.as_str().ok_or_else(|| refuse("text"))?.into())
        }
        _ => {
            return Err(AccessError::invalid(
                "invalidPath",
                format!("{name} has no sub-attribute"),
            ));
        }
    }
    Ok(())
}

/// Sets or removes the field `name` of `target`, if it is one of `names`.
fn set_field(target: &mut Value, names: &[&'static str], name: &str, value: Option<&Value>) {
    let (Some(fields), Some(name)) = (target.as_object_mut(), find_name(names, name)) else {
        return;
    };
    let convert = |value: &Value| {
        if name == "primary" {
            parse_boolean(value).map(Value::from)
        } else {
            value.as_str().map(Value::from)
        }
    };
    match value.and_then(convert) {
        Some(value) => fields.insert(name.to_owned(), value),
        None => fields.remove(name),
    };
}

/// `selector` is empty, `.FIELD`, `[FILTER]` or `[FILTER].FIELD`.
fn update_emails(
    emails: &mut Vec<Value>,
    operation: Operation,
    selector: &str,
    value: Option<&Value>,
) -> Result<()> {
    let merge_fields = |email: &mut Value, source: &Value| {
        let fields = source.as_object().into_iter().flatten();
        fields.for_each(|(name, value)| set_field(email, &EMAIL_ATTRIBUTES, name, Some(value)));
    };
    if let ("", Some(value)) = (selector, value) {
        emails.retain(|_| operation == Operation::Add);
        for source in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            let mut email = json!({});
            merge_fields(&mut email, source);
            emails.extend((!emails.contains(&email)).then_some(email));
        }
        return Ok(());
    }
    let (filter, field) = match selector.strip_prefix('[') {
        None => (None, selector),
        Some(rest) => {
            let parts = rest.rsplit_once(']').and_then(|(filter, field)| {
                Some((parse_equality(filter), field)).filter(|it| it.0.is_some())
            });
            parts.ok_or_else(|| {
                AccessError::invalid("invalidFilter", "the filter must be ATTRIBUTE eq VALUE")
            })?
        }
    };
    let is_selected = |email: &Value| {
        filter.as_ref().is_none_or(|(name, expected)| match get_field(email, name) {
            Value::Bool(value) => parse_boolean(expected) == Some(*value),
            Value::String(text) => {
                expected.as_str().is_some_and(|it| it.eq_ignore_ascii_case(text))
            }
            value => value == expected,
        })
    };
    if value.is_some() && !emails.iter().any(is_selected) {
        let mut email = json!({});
        filter.iter().for_each(|(name, expected)| {
            set_field(&mut email, &EMAIL_ATTRIBUTES, name, Some(expected))
        });
        emails.push(email);
    }
    emails.retain_mut(|email| {
        match (is_selected(email), field.strip_prefix('.'), value) {
            (false, ..) => {}
            (true, Some(name), _) => set_field(email, &EMAIL_ATTRIBUTES, name, value),
            (true, None, Some(value)) => merge_fields(email, value),
            (true, None, None) => return false,
        }
        true
    });
    Ok(())
}

/// A new primary address ends that status of the earlier one (RFC 7644, section 3.5.2).
fn clear_previous_primary(emails: &mut [Value], previous_emails: &[Value]) {
    let is_primary = |email: &Value| email["primary"] == true;
    if emails.iter().any(|email| is_primary(email) && !previous_emails.contains(email)) {
        for email in emails.iter_mut().filter(|it| is_primary(it) && previous_emails.contains(it)) {
            email["primary"] = false.into();
        }
    }
}

/// A user without `active` keeps their state, so that an omission reactivates nobody.
fn store_attributes(account: &mut Account, mut user: Object) -> Result<()> {
    let mut take_text = |name| {
        user.remove(name)
            .and_then(|value| value.as_str().map(str::to_owned))
            .filter(|text| !text.is_empty())
    };
    account.name = take_text("userName")
        .ok_or_else(|| AccessError::invalid("invalidValue", "userName is required"))?;
    account.external_id = take_text("externalId");
    check_name(&account.name)?;
    match user.remove("active").and_then(|value| value.as_bool()) {
        Some(false) => account.state = AccountState::Inactive,
        Some(true) if !account.is_active() => account.state = AccountState::Active,
        _ => {}
    }
    user.retain(|_, value| *value != json!({}) && *value != json!([]));
    if json!(user).to_string().len() > MAX_PROFILE_BYTES {
        return Err(AccessError::invalid(
            "invalidValue",
            format!("the attributes exceed {MAX_PROFILE_BYTES} bytes"),
        ));
    }
    account.profile = user;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patch_account(operation: &Value) -> Result<Account> {
        let mut account = Account::build_example();
        apply_patch(&mut account, &json!({ "Operations": [operation] })).map(|()| account)
    }

    #[test]
    fn each_form_of_deactivation_takes_effect_or_fails() {
        for operation in [
            json!({ "op": "replace", "value": { "active": false } }),
            json!({ "op": "Replace", "path": "active", "value": "False" }),
            json!({ "op": "remove", "path": "active" }),
            json!({ "op": "Add", "path": "Active", "value": false }),
            json!({ "op": "replace", "path": format!("{USER_SCHEMA}:active"), "value": false }),
            json!({ "op": "replace", "value": { USER_SCHEMA: { "active": "false" }, "title": "x" } }),
        ] {
            assert!(!patch_account(&operation).unwrap().is_active(), "{operation}");
        }
        for operation in [
            json!({ "op": "replace", "path": "active", "value": 0 }),
            json!({ "op": "replace", "value": false }),
            json!({ "op": "disable" }),
        ] {
            assert!(patch_account(&operation).is_err(), "{operation}");
        }
    }

    #[test]
    fn no_path_or_value_causes_a_panic() {
        let parts =
            ["", "name", "emails", "active", ".", "[", "]", "type eq \"é\"", "é", ":", USER_SCHEMA];
        let values =
            [json!(null), json!("é"), json!([1, {}]), json!({ "": { "name": 1 }, "é": [] })];
        for index in 0..parts.len().pow(4) {
            let path = String::from_iter(
                (0..4).map(|digit| parts[index / parts.len().pow(digit) % parts.len()]),
            );
            for (op, value) in
                ["add", "remove"].iter().flat_map(|op| values.iter().map(move |value| (op, value)))
            {
                let result = patch_account(&json!({ "op": op, "path": path, "value": value }));
                assert!(result.err().is_none_or(|error| error.status == 400), "{path}");
            }
        }
    }

    #[test]
    fn paths_select_sub_attributes() {
        let value = json!({ r#"emails[type eq "work"].value"#: "b@example.org", "name.givenName": "B", "addresses[type eq \"work\"].locality": "C" });
        let account = patch_account(&json!({ "op": "Replace", "value": value })).unwrap();
        let expected = json!({ "emails": [{ "type": "work", "value": "b@example.org" }], "name": { "givenName": "B" } });
        assert_eq!(Value::from(account.profile), expected);
    }
}
