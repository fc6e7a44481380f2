//! The lines that the demo posts.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use realmlog_protocol::limits::MAX_BODY_BYTES;

const SAMPLE_LINE_COUNT: usize = 1000;
const MAX_BATCH_LINE_COUNT: usize = 500;
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Returns the non-empty lines of `path`, or sample lines. Only `\n` ends a line, and every other
/// byte is kept.
pub fn read_lines(path: Option<&Path>) -> Result<Vec<Bytes>> {
    let Some(path) = path else {
        let create_line = |number| format!("shipment {number} has left the warehouse").into();
        return Ok((1..=SAMPLE_LINE_COUNT).map(create_line).collect());
    };
    let content =
        Bytes::from(fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
    let mut lines = Vec::new();
    for (line, line_number) in content.split(|&byte| byte == b'\n').zip(1u64..) {
        ensure!(
            line.len() <= MAX_BODY_BYTES,
            "body_too_large: line {line_number} of {} has {} bytes; the limit is {MAX_BODY_BYTES}",
            path.display(),
            line.len()
        );
        if !line.is_empty() {
            lines.push(content.slice_ref(line));
        }
    }
    Ok(lines)
}

/// Splits `lines` into batches that each fit one request.
pub fn split_batches(mut lines: &[Bytes]) -> impl Iterator<Item = &[Bytes]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fitting_lines = lines.iter().take(MAX_BATCH_LINE_COUNT).take_while(|line| {
            byte_count += line.len();
            byte_count <= MAX_BATCH_BYTES
        });
        lines.split_off(..fitting_lines.count().max(1))
    })
}
