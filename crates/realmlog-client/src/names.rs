//! Selects an object by its name, its id or a prefix of its id.

use std::fmt::Display;

use crate::{ClientError, MAX_NAME_BYTES, Result};

const MIN_ID_PREFIX_LENGTH: usize = 8;

/// Returns whether `reference` is the first 8 or more digits of `id`, in either case.
pub fn is_id_prefix(reference: &str, id: impl Display) -> bool {
    reference.len() >= MIN_ID_PREFIX_LENGTH
        && reference.bytes().all(|byte| byte.is_ascii_hexdigit())
        && id.to_string().starts_with(&reference.to_ascii_lowercase())
}

/// Returns whether `name` can name a person.
pub fn is_valid_person_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control)
}

/// Returns the only item that `reference` names. `describe` gives an item's id and name, and
/// `kind` is the noun for error messages.
///
/// A whole id always wins, so a name cannot capture another object's id. Any other reference that
/// matches two items is an error.
pub fn select_by_name<T, I: Display>(
    kind: &str,
    reference: &str,
    items: impl IntoIterator<Item = T>,
    describe: impl Fn(&T) -> (I, Option<&str>),
) -> Result<T> {
    let (mut ids, mut selected) = (Vec::new(), None);
    let is_whole_id = reference.parse::<realmlog_protocol::Hash>().is_ok();
    for item in items {
        let (id, name) = describe(&item);
        if is_whole_id && is_id_prefix(reference, &id) {
            return Ok(item);
        }
        let is_match = is_id_prefix(reference, &id) || (name == Some(reference) && !is_whole_id);
        let id = id.to_string();
        if is_match && !ids.contains(&id) {
            ids.push(id);
            selected = Some(item);
        }
    }
    if ids.len() > 1 {
        let message =
            format!("{kind} {reference:?} is ambiguous; use one of these ids: {}", ids.join(", "));
        return Err(ClientError::InvalidInput(message));
    }
    selected.ok_or_else(|| {
        ClientError::NotFound(format!(
            "found no {kind} {reference:?} that is visible to this credential"
        ))
    })
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{ErrorCode, Hash};

    use super::*;

    #[test]
    fn references_select_one_item_or_fail() {
        let (whole_id, absent_id) = (Hash([1; 32]).to_string(), Hash([9; 32]).to_string());
        let items = [(4, &*whole_id), (1, "alpha"), (2, "twin"), (3, "twin"), (5, &*absent_id)];
        let select = |reference: &str| {
            select_by_name("realm", reference, items, |(id, name)| (Hash([*id; 32]), Some(*name)))
                .map(|(id, _)| id)
                .map_err(|error| error.code())
        };
        assert_eq!(select("alpha"), Ok(1));
        assert_eq!(select(&whole_id), Ok(1));
        assert_eq!(select("03030303"), Ok(3));
        assert_eq!(select("0303"), Err(ErrorCode::NotFound));
        assert_eq!(select(&absent_id), Err(ErrorCode::NotFound));
        assert_eq!(select("twin"), Err(ErrorCode::InvalidRequest));
    }
}
