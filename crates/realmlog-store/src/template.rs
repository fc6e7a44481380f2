//! Record templates: encoded records in a form that another store can append without decoding them.
//!
//! A record depends on its store through its dictionary references and the caller's *local fields*,
//! such as body locations. A template is the record's other bytes, and a list of operations that say
//! what goes between them. It names a dictionary value by its slot in the sender's table, and carries
//! the value only the first time, so a [`TemplateDecoder`] must see every template in order.

use realmlog_protocol::{EvidenceId, Hash};

use crate::codec::{CodecError, hash_value};
use crate::prefetch::load_words;
use crate::record::{RecordEncoder, SLOT_COUNT};

const MAX_PLAIN_BYTES: usize = (1 << 12) - 1;
const VALUE_BYTES: usize = 32;

type Value = [u8; VALUE_BYTES];

/// Copies some plain bytes, and then does what its kind says. From the highest bit down: the number
/// of plain bytes (12 bits), the kind (4 bits), and a slot index or field tag (16 bits).
#[derive(Clone, Copy)]
pub(crate) struct Operation(u32);

impl Operation {
    const PLAIN: u32 = 0;
    pub const END: u32 = 1;
    pub const LOCAL_FIELD: u32 = 2;
    /// A dictionary value. The next two are flags of this kind.
    pub const VALUE: u32 = 4;
    /// The value follows the plain bytes and replaces the one in its slot.
    pub const IS_NEW: u32 = 1;
    pub const IS_EVIDENCE_ID: u32 = 2;

    #[inline]
    fn decode(bytes: &[u8; 4]) -> Self {
        Self(u32::from_le_bytes(*bytes))
    }

    #[inline]
    fn get_plain_length(self) -> usize {
        (self.0 >> 20) as usize
    }

    #[inline]
    fn get_kind(self) -> u32 {
        self.0 >> 16 & 15
    }

    #[inline]
    fn get_argument(self) -> u16 {
        self.0 as u16
    }

    #[inline]
    fn is_value_with(self, flags: u32) -> bool {
        self.get_kind() & (Self::VALUE | flags) == Self::VALUE | flags
    }

    #[inline]
    fn count_bytes(self) -> usize {
        self.get_plain_length() + usize::from(self.is_value_with(Self::IS_NEW)) * VALUE_BYTES
    }
}

/// Receives the templates of appended records.
#[derive(Default)]
pub struct TemplateBuffer {
    /// The encoded operations.
    pub operations: Vec<u8>,
    /// The plain bytes and new values.
    pub bytes: Vec<u8>,
}

impl TemplateBuffer {
    #[inline]
    pub(crate) fn push_operation(&mut self, mut plain: &[u8], kind: u32, argument: u16) {
        let mut push = |plain: &[u8], kind: u32| {
            let operation = (plain.len() as u32) << 20 | kind << 16 | u32::from(argument);
            self.operations.extend_from_slice(&operation.to_le_bytes());
            if !plain.is_empty() {
                self.bytes.extend_from_slice(plain);
            }
        };
        while let Some(part) = plain.split_off(..MAX_PLAIN_BYTES) {
            push(part, Operation::PLAIN);
        }
        push(plain, kind);
    }
}

/// The well-formed templates of consecutive records.
#[derive(Clone, Copy)]
pub struct Templates<'a> {
    operations: &'a [[u8; 4]],
    bytes: &'a [u8],
}

impl<'a> Templates<'a> {
    /// Splits `record_count` templates off the two parts of a [`TemplateBuffer`].
    pub fn split_off(
        operations: &mut &'a [u8],
        bytes: &mut &'a [u8],
        mut record_count: usize,
    ) -> Result<Self, CodecError> {
        let all_operations = operations.as_chunks().0;
        let (mut operation_count, mut byte_count) = (0, 0);
        while record_count > 0 {
            let encoded = all_operations.get(operation_count).ok_or(CodecError::Truncated)?;
            let operation = Operation::decode(encoded);
            if usize::from(operation.get_argument()) >= SLOT_COUNT {
                let value = operation.0.into();
                return Err(CodecError::InvalidValue { field: "template operation", value });
            }
            operation_count += 1;
            byte_count += operation.count_bytes();
            record_count -= usize::from(operation.get_kind() == Operation::END);
        }
        *operations = &operations[4 * operation_count..];
        let bytes = bytes.split_off(..byte_count).ok_or(CodecError::Truncated)?;
        Ok(Self { operations: &all_operations[..operation_count], bytes })
    }

    /// Returns the number of operations that have not been removed.
    pub fn count_operations(&self) -> usize {
        self.operations.len()
    }

    /// Removes the next operation, and returns it with its plain bytes and its new value.
    #[inline]
    fn pop_operation(&mut self) -> Option<(Operation, &'a [u8], Option<&'a Value>)> {
        let operation = Operation::decode(self.operations.split_off_first()?);
        let bytes = self.bytes.split_off(..operation.count_bytes())?;
        let (plain, value) = bytes.split_at(operation.get_plain_length());
        Some((operation, plain, value.first_chunk()))
    }
}

#[derive(Clone, Copy, Default)]
struct LocalCopy {
    /// Zero if the receiving store has no copy of the value.
    location: u64,
    hash: u32,
}

/// The receiver's copy of the sender's dictionary.
pub struct TemplateDecoder {
    /// Apart from the values, which a reference does not read.
    local_copies: Vec<LocalCopy>,
    values: Vec<Value>,
}

impl Default for TemplateDecoder {
    fn default() -> Self {
        let empty = LocalCopy { location: 0, hash: hash_value(&[0; VALUE_BYTES]) };
        Self { local_copies: vec![empty; SLOT_COUNT], values: vec![[0; VALUE_BYTES]; SLOT_COUNT] }
    }
}

impl TemplateDecoder {
    /// Must be called before records go to another store than the earlier ones.
    pub fn forget_locations(&mut self) {
        self.local_copies.iter_mut().for_each(|copy| copy.location = 0);
    }

    /// Speeds up decoding `templates` soon. It changes nothing.
    pub fn prefetch_slots(&self, templates: Templates) {
        load_words(templates.operations.iter().map(Operation::decode).map(|operation| {
            let slot_index = usize::from(operation.get_argument());
            // Slot 0 stands for no value, which avoids an unpredictable branch.
            let value_index = slot_index * usize::from(operation.is_value_with(Operation::IS_NEW));
            self.local_copies[slot_index].location ^ u64::from(self.values[value_index][0])
        }));
    }

    /// Returns whether `is_stored` holds for every evidence id in `templates`, which come next. It
    /// is not called for an id in a record that this decoder has written.
    pub fn check_evidence(
        &self,
        mut templates: Templates,
        mut is_stored: impl FnMut(&EvidenceId) -> bool,
    ) -> bool {
        while let Some((operation, _, new_value)) = templates.pop_operation() {
            let slot_index = usize::from(operation.get_argument());
            if operation.is_value_with(Operation::IS_EVIDENCE_ID)
                && (new_value.is_some() || self.local_copies[slot_index].location == 0)
                && let id = EvidenceId(Hash(*new_value.unwrap_or(&self.values[slot_index])))
                && id != EvidenceId::ZERO
                && !is_stored(&id)
            {
                return false;
            }
        }
        true
    }

    /// Removes the first of `templates` and appends its record's payload to `output`.
    pub fn write_record(
        &mut self,
        templates: &mut Templates,
        encoder: &mut RecordEncoder,
        output: &mut Vec<u8>,
        write_local_field: impl Fn(u16, &mut RecordEncoder, &mut Vec<u8>),
    ) {
        while let Some((operation, plain, new_value)) = templates.pop_operation() {
            if !plain.is_empty() {
                output.extend_from_slice(plain);
            }
            if operation.is_value_with(0) {
                let slot_index = self.update_slot(operation, new_value);
                let LocalCopy { location, hash } = &mut self.local_copies[slot_index];
                let value = new_value.unwrap_or(&self.values[slot_index]);
                *location = encoder.write_value(value, *hash, *location, output);
            } else if operation.get_kind() == Operation::LOCAL_FIELD {
                write_local_field(operation.get_argument(), encoder, output);
            } else if operation.get_kind() == Operation::END {
                return;
            }
        }
    }

    /// Appends `templates`, which come next, to `output` in a form that any decoder can write: each
    /// slot carries its value where they first use it.
    pub fn write_independent_templates(
        &self,
        mut templates: Templates,
        output: &mut TemplateBuffer,
    ) {
        let mut is_defined = vec![false; SLOT_COUNT];
        while let Some((operation, plain, mut value)) = templates.pop_operation() {
            let (slot_index, mut kind) =
                (usize::from(operation.get_argument()), operation.get_kind());
            if operation.is_value_with(0) && !std::mem::replace(&mut is_defined[slot_index], true) {
                value = value.or(Some(&self.values[slot_index]));
                kind |= Operation::IS_NEW;
            }
            output.push_operation(plain, kind, operation.get_argument());
            output.bytes.extend(value.into_iter().flatten());
        }
    }

    /// Removes up to `record_count` of `templates` without appending their records.
    pub fn skip_records(&mut self, templates: &mut Templates, mut record_count: usize) {
        while record_count > 0
            && let Some((operation, _, new_value)) = templates.pop_operation()
        {
            self.update_slot(operation, new_value);
            record_count -= usize::from(operation.get_kind() == Operation::END);
        }
    }

    #[inline]
    fn update_slot(&mut self, operation: Operation, new_value: Option<&Value>) -> usize {
        let slot_index = usize::from(operation.get_argument());
        if let Some(value) = new_value {
            self.values[slot_index] = *value;
            self.local_copies[slot_index] = LocalCopy { location: 0, hash: hash_value(value) };
        }
        slot_index
    }
}
