//! Fixed-length byte arrays that are raw bytes in Borsh and hexadecimal in text.

/// A string is not the hexadecimal form of a fixed-length value.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits: {reason}")]
pub struct ParseHexError {
    digit_count: usize,
    reason: hex::FromHexError,
}

/// The value of each hexadecimal digit, and `u8::MAX` for other bytes.
const DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut byte) = ([u8::MAX; 256], 0);
    while byte < values.len() {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            values[byte] = value as u8;
        }
        byte += 1;
    }
    values
};

/// The branches of `hex::decode_to_slice` are unpredictable for hashes, so it only explains a failure.
pub(crate) fn parse_hex<const LENGTH: usize>(text: &str) -> Result<[u8; LENGTH], ParseHexError> {
    let (mut bytes, mut combined_bits) = ([0; LENGTH], 0);
    for (byte, digits) in bytes.iter_mut().zip(text.as_bytes().as_chunks::<2>().0) {
        let [high, low] = digits.map(|digit| DIGIT_VALUES[usize::from(digit)]);
        (*byte, combined_bits) = (high << 4 | low, combined_bits | high | low);
    }
    if text.len() != 2 * LENGTH || combined_bits > 0xf {
        hex::decode_to_slice(text, &mut bytes)
            .map_err(|reason| ParseHexError { digit_count: 2 * LENGTH, reason })?;
    }
    Ok(bytes)
}

macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            /// The value whose bytes are all zero.
            pub const ZERO: Self = Self([0; $length]);

            /// Borrows the raw bytes.
            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::ZERO
            }
        }

        /// Hashers process integers inline, but a byte slice through a length-generic function.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                for chunk in self.0.as_chunks().0 {
                    hasher.write_u128(u128::from_le_bytes(*chunk));
                }
            }
        }

        /// The order of the bytes. The first word nearly always decides, without a call to `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let get_prefix = |value: &Self| u64::from_be_bytes(value.0.as_chunks().0[0]);
                get_prefix(self).cmp(&get_prefix(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).map_err(|_| std::fmt::Error)?;
                formatter.pad(str::from_utf8(&digits).map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::byte_array::parse_hex(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use define_byte_array;
