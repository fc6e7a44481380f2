//! Prints a listing page by page, as one table or as one line of JSON.

use anyhow::{Context, Result};
use serde::Serialize;

use crate::output::{Output, escape_json, escape_text, format_table};
use crate::standard_output::write_bytes;

pub struct ListingPrinter<const N: usize> {
    output: Output,
    /// The JSON field of the items.
    field_name: &'static str,
    /// Each title is padded to the widest cell so far, so that a later page has no narrower column.
    header: [String; N],
    has_started: bool,
}

impl<const N: usize> ListingPrinter<N> {
    pub fn new(output: Output, field_name: &'static str, header: [&str; N]) -> Self {
        Self { output, field_name, header: header.map(str::to_owned), has_started: false }
    }

    pub fn print_items<T: Serialize>(
        &mut self,
        items: &[T],
        format_row: impl Fn(&T) -> [String; N],
    ) -> Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        let text = if self.output.json {
            let array = serde_json::to_string(items)?;
            let prefix = if self.has_started { ",".to_owned() } else { self.format_json_start() };
            prefix + &escape_json(&array[1..array.len() - 1])
        } else {
            self.format_rows(items.iter().map(format_row).collect())
        };
        self.has_started = true;
        write_bytes(text.into_bytes())
    }

    /// JSON gets the other fields of `summary`, and a table gets `hint` as its last line.
    pub fn finish_listing(mut self, summary: &impl Serialize, hint: Option<String>) -> Result<()> {
        let text = if self.output.json {
            let mut value = serde_json::to_value(summary)?;
            value.as_object_mut().context("`summary` is not an object")?.remove(self.field_name);
            let prefix = if self.has_started { String::new() } else { self.format_json_start() };
            format!("{prefix}],{}\n", escape_json(&value.to_string()[1..]))
        } else {
            self.format_rows(Vec::new()) + &hint.map(|hint| hint + "\n").unwrap_or_default()
        };
        write_bytes(text.into_bytes())
    }

    fn format_json_start(&self) -> String {
        format!("{{\"{}\":[", self.field_name)
    }

    /// Includes the header only in the first output.
    fn format_rows(&mut self, mut rows: Vec<[String; N]>) -> String {
        for (index, title) in self.header[..N - 1].iter_mut().enumerate() {
            let widths = rows.iter().map(|row| escape_text(&row[index]).chars().count());
            title.push_str(&" ".repeat(widths.max().unwrap_or(0).saturating_sub(title.len())));
        }
        // The table would pad each row to the longest content, so it gets a one-byte placeholder.
        let last_cells = Vec::from_iter(
            rows.iter_mut().map(|row| std::mem::replace(&mut row[N - 1], "-".into())),
        );
        let table = format_table(self.header.each_ref().map(String::as_str), rows);
        let mut lines = table.lines();
        let header = lines.next().filter(|_| !self.has_started).map(str::to_owned);
        let rows = lines
            .zip(last_cells)
            .map(|(line, cell)| line[..line.len() - 1].to_owned() + &escape_text(&cell));
        header.into_iter().chain(rows).map(|line| line.trim_end().to_owned() + "\n").collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_pages_have_no_header_and_keep_the_column_widths() {
        let mut printer = ListingPrinter::new(Output { json: false }, "items", ["A", "B"]);
        let create_rows = |cell: &str| vec![[cell.to_owned(), "x".to_owned()]];
        assert_eq!(printer.format_rows(create_rows("wide")), "A     B\nwide  x\n");
        printer.has_started = true;
        assert_eq!(printer.format_rows(create_rows("a")), "a     x\n");
        assert_eq!(printer.format_rows(Vec::new()), "");
    }
}
