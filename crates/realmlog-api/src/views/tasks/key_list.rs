//! The keys of consecutive puts, in a compact form that tells which of them have a prefix.

/// A key is cut this many bytes after the part that it shares with the previous one.
const MAX_SUFFIX_BYTES: u8 = 16;
/// The suffix length that stands for a put without a key.
const NO_KEY: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PrefixMatch {
    Yes,
    No,
    /// The key was cut within the prefix.
    Unknown,
}

/// Front-coded keys. Each is the length that it shares with the previous one, the length of its
/// suffix, and that suffix.
#[derive(Default)]
pub(super) struct KeyList {
    bytes: Vec<u8>,
    key_count: usize,
    /// As far as it is stored.
    last_key: Vec<u8>,
}

fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

impl KeyList {
    pub fn count_bytes(&self) -> usize {
        self.bytes.capacity() + self.last_key.capacity()
    }

    pub fn count_keys(&self) -> usize {
        self.key_count
    }

    pub fn append_keys<'a>(&mut self, keys: impl IntoIterator<Item = Option<&'a str>>) {
        for key in keys {
            self.key_count += 1;
            let Some(key) = key.map(str::as_bytes) else {
                self.bytes.extend([0, NO_KEY]);
                continue;
            };
            let shared_length = count_common_bytes(&self.last_key, key).min(u8::MAX.into());
            let suffix = key.iter().skip(shared_length).take(MAX_SUFFIX_BYTES.into());
            self.bytes.extend([shared_length as u8, suffix.len() as u8]);
            self.bytes.extend(suffix.clone());
            self.last_key.truncate(shared_length);
            self.last_key.extend(suffix);
        }
        self.bytes.shrink_to_fit();
    }

    /// Compares each key with `prefix`.
    pub fn match_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = PrefixMatch> + 'a {
        // `matched_length` is what the last key has in common with `prefix`.
        let (mut bytes, prefix, mut matched_length) = (self.bytes.as_slice(), prefix.as_bytes(), 0);
        std::iter::from_fn(move || {
            let (&[shared_length, suffix_length], rest) = bytes.split_first_chunk()?;
            if suffix_length == NO_KEY {
                bytes = rest;
                return Some(PrefixMatch::No);
            }
            let (shared_length, suffix) =
                (usize::from(shared_length), rest.get(..suffix_length.into())?);
            bytes = rest.get(suffix.len()..)?;
            if shared_length <= matched_length {
                matched_length =
                    shared_length + count_common_bytes(prefix.get(shared_length..)?, suffix);
            }
            let is_cut_in_prefix = matched_length == shared_length + usize::from(MAX_SUFFIX_BYTES);
            Some(match (matched_length == prefix.len(), is_cut_in_prefix) {
                (true, _) => PrefixMatch::Yes,
                (false, true) => PrefixMatch::Unknown,
                (false, false) => PrefixMatch::No,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn matches_agree_with_the_whole_keys() {
        let mut random = StdRng::seed_from_u64(1);
        let mut create_text = || {
            let run = "a".repeat([0, 1, 15, 16, 17, 254, 300][random.random_range(0..7)]);
            let tail =
                (0..random.random_range(0..4)).map(|_| ['a', 'é', 'è'][random.random_range(0..3)]);
            run + &String::from_iter(tail)
        };
        let keys = Vec::from_iter((0..500).map(|index| (index % 7 > 0).then(&mut create_text)));
        let mut list = KeyList::default();
        keys.chunks(9).for_each(|keys| list.append_keys(keys.iter().map(Option::as_deref)));
        for prefix in (0..200).map(|_| create_text()) {
            let matches = Vec::from_iter(list.match_prefix(&prefix));
            assert_eq!(matches.len(), keys.len());
            for (key, actual) in keys.iter().zip(matches) {
                match (key.as_ref().is_some_and(|key| key.starts_with(&prefix)), actual) {
                    (true, PrefixMatch::Yes) | (false, PrefixMatch::No) => {}
                    (_, PrefixMatch::Unknown) if prefix.len() > MAX_SUFFIX_BYTES.into() => {}
                    _ => panic!("{actual:?} for key {key:?} and prefix {prefix:?}"),
                }
            }
        }
    }
}
