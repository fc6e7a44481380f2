//! The plaintext keys of one circle's records, in order. The state holds only hashed keys.

use std::collections::BTreeSet;
use std::ops::Bound;

use realmlog_protocol::RecordKey;

/// What a key costs besides its bytes: its allocation's padding and its share of a tree node.
const KEY_OVERHEAD_BYTES: usize = 40;

/// A record's position in a listing. Records whose body gives no key come last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SortKey {
    Text(Box<str>),
    Unknown(RecordKey),
}

impl SortKey {
    pub fn new(text: Option<&str>, hashed_key: RecordKey) -> Self {
        text.map_or(Self::Unknown(hashed_key), |text| Self::Text(text.into()))
    }
}

/// Has the key of every record from `start` to `end`, and may have keys of deleted records.
pub(super) struct KeyIndex {
    start: Box<str>,
    /// The first key that did not fit in `max_bytes`.
    end: Option<Box<str>>,
    texts: BTreeSet<Box<str>>,
    unknown_keys: BTreeSet<RecordKey>,
    text_bytes: usize,
    max_bytes: usize,
}

/// The next step of a listing.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum NextKey {
    Key(SortKey),
    /// The listing continues with keys that the index does not cover.
    Uncovered,
    End,
}

impl KeyIndex {
    pub fn new(start: &str, max_bytes: usize) -> Self {
        let (texts, unknown_keys) = Default::default();
        Self { start: start.into(), end: None, texts, unknown_keys, text_bytes: 0, max_bytes }
    }

    pub fn count_bytes(&self) -> usize {
        2 * self.start.len()
            + self.text_bytes
            + self.unknown_keys.len() * 2 * size_of::<RecordKey>()
    }

    pub fn count_keys(&self) -> usize {
        self.texts.len() + self.unknown_keys.len()
    }

    pub fn insert_key(&mut self, key: &SortKey) {
        match key {
            SortKey::Unknown(key) => _ = self.unknown_keys.insert(*key),
            SortKey::Text(key)
                if *key >= self.start && self.end.as_ref().is_none_or(|end| key < end) =>
            {
                let byte_count = key.len() + KEY_OVERHEAD_BYTES;
                self.text_bytes += if self.texts.insert(key.clone()) { byte_count } else { 0 };
                self.shrink_to(self.max_bytes);
            }
            SortKey::Text(_) => {}
        }
    }

    /// Drops the last keys, now and from now on, while the keys exceed `max_bytes`.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        self.max_bytes = self.max_bytes.min(max_bytes);
        // A listing that starts at `start` passes one key and needs another to advance.
        while self.text_bytes > self.max_bytes && self.texts.len() > 2 {
            self.end = self.texts.pop_last();
            self.text_bytes -= self.end.as_ref().map_or(0, |key| key.len() + KEY_OVERHEAD_BYTES);
        }
    }

    pub fn remove_key(&mut self, key: &SortKey) {
        match key {
            SortKey::Unknown(key) => _ = self.unknown_keys.remove(key),
            SortKey::Text(key) if self.texts.remove(key) => {
                self.text_bytes -= key.len() + KEY_OVERHEAD_BYTES;
            }
            SortKey::Text(_) => {}
        }
    }

    /// Returns the last plaintext key before `before` that starts with `prefix`.
    pub fn find_previous_key(&self, prefix: &str, before: &SortKey) -> NextKey {
        let end = match before {
            SortKey::Text(key) if key.starts_with(prefix) => Some(key.to_string()),
            _ => find_prefix_end(prefix),
        };
        if self
            .end
            .as_ref()
            .is_some_and(|covered| end.as_deref().is_none_or(|end| **covered < *end))
        {
            return NextKey::Uncovered;
        }
        let end = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        match self.texts.range::<str, _>((Bound::Unbounded, end)).next_back() {
            Some(key) if key.starts_with(prefix) => NextKey::Key(SortKey::Text(key.clone())),
            None if *prefix < *self.start => NextKey::Uncovered,
            _ => NextKey::End,
        }
    }

    /// Returns the first key after `after` that starts with `prefix` or is unknown.
    pub fn find_next_key(&self, prefix: &str, after: Option<&SortKey>) -> NextKey {
        let mut unknown_start = Bound::Unbounded;
        if let Some(SortKey::Unknown(key)) = after {
            unknown_start = Bound::Excluded(key);
        } else {
            let first = select_first_text(prefix, after);
            if *first < *self.start {
                return NextKey::Uncovered;
            }
            let mut texts = self.texts.range::<str, _>((Bound::Included(first), Bound::Unbounded));
            let is_listed = |key| matches!(after, Some(SortKey::Text(last)) if last == key);
            match (texts.find(|key| !is_listed(*key)), &self.end) {
                (Some(key), _) if key.starts_with(prefix) => {
                    return NextKey::Key(SortKey::Text(key.clone()));
                }
                (None, Some(end)) if **end < *prefix || end.starts_with(prefix) => {
                    return NextKey::Uncovered;
                }
                _ => {}
            }
        }
        let key = self.unknown_keys.range((unknown_start, Bound::Unbounded)).next();
        key.map_or(NextKey::End, |key| NextKey::Key(SortKey::Unknown(*key)))
    }
}

/// Returns the least text that follows all texts with `prefix`.
fn find_prefix_end(prefix: &str) -> Option<String> {
    let mut end = prefix.trim_end_matches(char::MAX).to_owned();
    let last = end.pop()?;
    end.push((last..=char::MAX).nth(1)?);
    Some(end)
}

/// Returns the `start` of an index in which a listing of `prefix` can continue after `after`.
pub(super) fn select_first_text<'a>(prefix: &'a str, after: Option<&'a SortKey>) -> &'a str {
    match after {
        Some(SortKey::Text(key)) => prefix.max(key),
        _ => prefix,
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    /// Lists like a client, and fills a new index whenever the listing leaves the covered keys.
    fn list_keys(keys: &[SortKey], prefix: &str, max_bytes: usize) -> Vec<SortKey> {
        let build_index = |start: &str| {
            let mut index = KeyIndex::new(start, max_bytes);
            keys.iter().for_each(|key| index.insert_key(key));
            assert!(index.text_bytes <= max_bytes || index.texts.len() <= 2);
            index
        };
        let (mut index, mut listed) = (build_index("5"), Vec::new());
        loop {
            match index.find_next_key(prefix, listed.last()) {
                NextKey::Key(key) => listed.push(key),
                NextKey::Uncovered => index = build_index(select_first_text(prefix, listed.last())),
                NextKey::End => return listed,
            }
        }
    }

    #[test]
    fn previous_key_has_the_prefix_or_is_reported_as_uncovered() {
        let create_key = |text: &str| SortKey::Text(text.into());
        let keyless = SortKey::Unknown(RecordKey(Hash::ZERO));
        let mut index = KeyIndex::new("a", 3 * (KEY_OVERHEAD_BYTES + 2));
        ["b1", "b2", "c1", "d1"].into_iter().for_each(|text| index.insert_key(&create_key(text)));
        for (prefix, before, expected) in [
            ("", create_key("c1"), NextKey::Key(create_key("b2"))),
            ("b", keyless.clone(), NextKey::Key(create_key("b2"))),
            ("b", create_key("c1"), NextKey::Key(create_key("b2"))),
            ("c", create_key("c1"), NextKey::End),
            ("b", create_key("b1"), NextKey::End),
            ("", create_key("b1"), NextKey::Uncovered),
            ("d", keyless, NextKey::Uncovered),
        ] {
            assert_eq!(index.find_previous_key(prefix, &before), expected, "{prefix:?} {before:?}");
        }
    }

    #[test]
    fn listing_is_complete_and_ordered_under_any_memory_bound() {
        let texts = (0..300).map(|number| SortKey::Text((number * 7 % 300).to_string().into()));
        let mut keys = Vec::from_iter(texts);
        keys.extend([SortKey::Text("".into()), SortKey::Unknown(RecordKey(Hash::ZERO))]);
        for prefix in ["", "1", "29", "299", "7", "x"] {
            let mut expected = keys.clone();
            expected.retain(|key| !matches!(key, SortKey::Text(text) if !text.starts_with(prefix)));
            expected.sort();
            for max_bytes in [0, 500, 1 << 20] {
                assert_eq!(list_keys(&keys, prefix, max_bytes), expected, "{prefix:?} {max_bytes}");
            }
        }
    }
}
