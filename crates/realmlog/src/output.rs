//! Prints results as JSON or as text that is safe for a terminal.

use std::fmt::Display;

use anyhow::Result;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::SignedDuration;
use realmlog_client::{Author, BodyStatus, Committed, Content, get_current_time};
use realmlog_protocol::Timestamp;
pub use realmlog_tools::results::{describe_commit, format_name, shorten_id};
use serde::Serialize;
use serde_json::Value;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.json {
            escape_json(&serde_json::to_string(value)?)
        } else {
            escape_lines(&text.to_string())
        };
        crate::standard_output::write_bytes((line + "\n").into_bytes())
    }

    /// Like [`Self::print`], on standard error.
    pub fn print_notice(self, value: &Value, text: impl Display) {
        match self.json {
            true => eprintln!("{}", escape_json(&value.to_string())),
            false => eprintln!("{}", escape_lines(&text.to_string())),
        }
    }

    pub fn print_commit(self, committed: &Committed) -> Result<()> {
        self.print_result(&describe_commit(committed))
    }

    /// `result` has the fields of [`describe_commit`].
    pub fn print_result(self, result: &Value) -> Result<()> {
        let [id, cursor] =
            ["event_id", "cursor"].map(|name| result[name].as_str().unwrap_or_default());
        let prefix = if result["is_repeated"] == true { "already " } else { "" };
        self.print(result, format!("{prefix}committed event {id} at {cursor}"))
    }
}

/// Returns whether `character` can move the cursor, change colours or reorder text.
fn is_unsafe(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn replace_unsafe(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe(character) {
            output.push_str(&escape(character))
        } else {
            output.push(character)
        }
    }
    output
}

/// Makes a user's text one line that a terminal displays literally.
pub fn escape_text(text: &str) -> String {
    replace_unsafe(text, |character| character.escape_default().collect())
}

/// Like [`escape_text`], but keeps line breaks.
pub fn escape_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(escape_text)).join("\n")
}

/// Escapes what `serde_json` leaves in strings. The decoded value is unchanged.
pub fn escape_json(json: &str) -> String {
    replace_unsafe(json, |character| format!("\\u{:04x}", u32::from(character)))
}

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| escape_text(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Formats one `label: value` line per field, with the values aligned.
pub fn format_fields<L: Display>(fields: impl IntoIterator<Item = (L, String)>) -> String {
    let fields =
        Vec::from_iter(fields.into_iter().map(|(label, value)| (format!("{label}:"), value)));
    let width = fields.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
    Vec::from_iter(
        fields.iter().map(|(label, value)| format!("{label:width$} {}", escape_text(value))),
    )
    .join("\n")
}

/// Formats `PERSON@ORGANIZATION`, followed by `/AGENT` for an agent. A person without a name or
/// label is followed by their quoted display name.
pub fn format_author(author: &Author) -> String {
    let agent = author.agent.map(|agent| format!("/{}", format_name(&author.agent_name, agent)));
    let person = format_name(&author.person_name, author.person);
    let organization = format_name(&author.organization_name, author.organization);
    let declared = author.display_name.as_deref().filter(|_| author.person_name.is_none());
    let declared = declared.map(|name| format!(" {}", serde_json::Value::from(name)));
    format!("{person}@{organization}{}{}", agent.unwrap_or_default(), declared.unwrap_or_default())
}

pub fn format_content(content: &Option<Content>, status: BodyStatus) -> String {
    match (content, status) {
        (Some(content), _) => {
            content.as_text().map_or_else(|| format!("[{} bytes]", content.len()), str::to_owned)
        }
        (None, BodyStatus::None) => String::new(),
        (None, status) => format!("[{status:?}]").to_lowercase(),
    }
}

pub fn format_time(time: Timestamp) -> String {
    let timestamp =
        i64::try_from(time).ok().and_then(|time| jiff::Timestamp::from_millisecond(time).ok());
    timestamp.map_or_else(|| time.to_string(), |timestamp| format!("{timestamp:.0}"))
}

pub fn format_expiry(expires_at: Option<Timestamp>) -> String {
    match expires_at.map(|time| time.checked_sub(get_current_time())) {
        None => "never".to_owned(),
        Some(None) => "expired".to_owned(),
        Some(Some(remaining)) => {
            format!("in {:#}", SignedDuration::from_secs((remaining / 1000) as i64))
        }
    }
}

/// Creates a bar on standard error. It shows only in a terminal and disappears when dropped.
pub fn create_progress_bar(item_count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} {eta}")
        .expect("the template is valid");
    ProgressBar::new(item_count as u64).with_style(style).with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn terminal_controls_are_escaped_in_text_and_json() {
        let text = "é\x1b[2J\r\n\u{9b}\u{202e}";
        assert_eq!(escape_text(text), r"é\u{1b}[2J\r\n\u{9b}\u{202e}");
        let json = escape_json(&json!(text).to_string());
        assert!(!json.contains(is_unsafe));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
