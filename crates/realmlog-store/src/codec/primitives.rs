//! Variable-length integers and fixed-size values.

/// Why bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    /// The input ended inside a value.
    #[error("the input is truncated")]
    Truncated,
    /// A dictionary reference names no earlier value.
    #[error("dictionary reference {0} names no earlier value")]
    UnknownReference(u64),
    /// A field holds a value that its type does not allow.
    #[error("{field} has the invalid value {value}")]
    InvalidValue { field: &'static str, value: u64 },
    /// An embedded Borsh value is malformed.
    #[error("an embedded value is malformed: {0}")]
    Malformed(String),
}

/// Appends `value` in LEB128.
#[inline]
pub fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Reads an LEB128 integer.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Result<u64, CodecError> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let [byte] = read_array(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 && (shift < 63 || byte <= 1) {
            return Ok(value);
        }
    }
    Err(CodecError::Malformed("a varint exceeds 64 bits".to_owned()))
}

/// Reads an LEB128 integer for `field` that must not exceed `max_value`.
pub fn read_bounded_varint(
    input: &mut &[u8],
    field: &'static str,
    max_value: u64,
) -> Result<u64, CodecError> {
    let value = read_varint(input)?;
    if value > max_value {
        return Err(CodecError::InvalidValue { field, value });
    }
    Ok(value)
}

/// Reads an LEB128 integer for `field` that must fit in 32 bits.
pub fn read_varint_u32(input: &mut &[u8], field: &'static str) -> Result<u32, CodecError> {
    Ok(read_bounded_varint(input, field, u32::MAX.into())? as u32)
}

/// Appends `value` as its zigzag-coded, wrapping difference from `base`.
#[inline]
pub fn write_delta(value: u64, base: u64, output: &mut Vec<u8>) {
    let delta = value.wrapping_sub(base) as i64;
    write_varint(((delta << 1) ^ (delta >> 63)) as u64, output);
}

/// Reads a value written by [`write_delta`] with the same `base`.
pub fn read_delta(input: &mut &[u8], base: u64) -> Result<u64, CodecError> {
    let zigzag = read_varint(input)?;
    Ok(base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()))
}

/// Reads `N` bytes.
pub fn read_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], CodecError> {
    let (bytes, rest) = input.split_first_chunk().ok_or(CodecError::Truncated)?;
    *input = rest;
    Ok(*bytes)
}

/// Appends the Borsh encoding of `value`.
pub fn write_borsh(value: &impl borsh::BorshSerialize, output: &mut Vec<u8>) {
    value.serialize(output).expect("writing to a vector cannot fail");
}

/// Reads one Borsh value.
pub fn read_borsh<T: borsh::BorshDeserialize>(input: &mut &[u8]) -> Result<T, CodecError> {
    T::deserialize(input).map_err(|error| CodecError::Malformed(error.to_string()))
}
