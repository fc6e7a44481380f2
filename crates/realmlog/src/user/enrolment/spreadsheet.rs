//! Reads people from the CSV files that spreadsheets save, and writes their codes to one.

use std::collections::BTreeMap;

use anyhow::Result;
use csv::{ReaderBuilder, StringRecord, Trim, Writer};
use encoding_rs::Encoding;
use realmlog_client::MAX_NAME_BYTES;
use realmlog_protocol::{reject, require};
use serde::Serialize;

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Rows at the top of a file that can be the header. Title rows come before it.
const MAX_HEADER_ROW: usize = 20;
/// Header spellings, in the form of [`normalize_header`].
const EMAIL_HEADERS: &[&str] = &["email", "emailaddress", "mail", "workemail"];
const NAME_HEADERS: &[&str] = &["name", "fullname", "displayname"];
const FIRST_NAME_HEADERS: &[&str] = &["firstname", "givenname"];
const LAST_NAME_HEADERS: &[&str] = &["lastname", "surname", "familyname"];
/// Headers of columns that hold a word for the account's state.
const STATUS_HEADERS: &[&str] = &["status", "accountstatus", "userstatus", "employmentstatus"];
/// Headers of columns in which `false` marks an inactive account.
const ENABLED_HEADERS: &[&str] = &["enabled", "accountenabled", "active", "isactive"];
/// Headers of columns in which `true` marks an inactive account, besides [`INACTIVE_STATES`].
const DISABLED_HEADERS: &[&str] = &["accountdisabled", "blockcredential", "signinblocked"];
const INACTIVE_STATES: &[&str] = &[
    "suspended",
    "disabled",
    "inactive",
    "deactivated",
    "deprovisioned",
    "archived",
    "deleted",
    "terminated",
    "blocked",
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Person {
    /// In lower case. It identifies the person across imports and is the name in their grant.
    pub email: String,
    pub name: String,
    /// Whether the file marks the account as suspended or disabled.
    #[serde(skip)]
    pub is_inactive: bool,
}

/// How a column says that an account is inactive.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StateColumn {
    Status,
    Enabled,
    Disabled,
}

impl StateColumn {
    fn from_header(cell: &str) -> Option<Self> {
        let header = normalize_header(cell);
        let spellings = [
            (STATUS_HEADERS, Self::Status),
            (ENABLED_HEADERS, Self::Enabled),
            (DISABLED_HEADERS, Self::Disabled),
            (INACTIVE_STATES, Self::Disabled),
        ];
        spellings.iter().find(|(list, _)| list.contains(&header.as_str())).map(|(_, kind)| *kind)
    }

    /// Returns whether `cell` marks the account as inactive, or `None` if it is no truth value
    /// where one is expected.
    fn parse_cell(self, cell: &str) -> Option<bool> {
        let value = normalize_header(cell);
        match (self, value.as_str()) {
            (_, state) if INACTIVE_STATES.iter().any(|it| state.starts_with(it)) => Some(true),
            (Self::Status, _) | (_, "" | "active" | "enabled") => Some(false),
            (_, "true" | "yes" | "y" | "1") => Some(self == Self::Disabled),
            (_, "false" | "no" | "n" | "0") => Some(self == Self::Enabled),
            _ => None,
        }
    }
}

struct Columns {
    email: usize,
    name_parts: Vec<usize>,
    states: Vec<(usize, StateColumn)>,
    count: usize,
    delimiter: u8,
}

impl Columns {
    /// Returns whether `line` has several cells, with an address in the email column.
    fn is_person_row(&self, line: &str) -> bool {
        let cells = Vec::from_iter(line.split(char::from(self.delimiter)));
        cells.len() > 1 && cells.get(self.email).is_some_and(|cell| cell.contains('@'))
    }
}

/// Selects the zero-width characters that text copied from mail programs and web pages holds.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Returns each person once, in file order. A byte order mark overrides `encoding`, and
/// `email_header` replaces the known spellings of that header.
pub fn parse_people(
    bytes: &[u8],
    encoding: &'static Encoding,
    email_header: Option<&str>,
) -> Result<Vec<Person>> {
    let (text, encoding, has_errors) = encoding.decode(bytes);
    require!(
        !has_errors && !text.contains('\0'),
        InvalidRequest,
        "the file is not {} text; save it as CSV UTF-8, or pass --encoding, such as windows-1252",
        encoding.name()
    );
    for delimiter in DELIMITERS {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let rows =
            builder.from_reader(text.as_bytes()).into_records().collect::<Result<Vec<_>, _>>()?;
        let mut candidates = rows.iter().take(MAX_HEADER_ROW).enumerate();
        if let Some((index, columns)) = candidates
            .find_map(|(index, row)| Some((index, find_columns(row, delimiter, email_header)?)))
        {
            return parse_rows(&text, &rows[index + 1..], &columns?);
        }
    }
    Err(reject!(
        InvalidRequest,
        "the first {MAX_HEADER_ROW} rows have no header with the column {:?}; pass the header of the address column as --email-column",
        email_header.unwrap_or("email")
    )
    .into())
}

/// Returns `cell` in lower case, without punctuation and without a suffix such as `[Required]`.
fn normalize_header(cell: &str) -> String {
    let cell = cell.to_lowercase();
    let cell = cell.trim_end_matches("[required]").trim_end_matches("[read only]");
    cell.replace(|character: char| !character.is_alphanumeric(), "")
}

/// Returns `None` if `row` is not a header.
fn find_columns(
    row: &StringRecord,
    delimiter: u8,
    email_header: Option<&str>,
) -> Option<Result<Columns>> {
    let find_matches = |is_match: &dyn Fn(&str) -> bool| {
        Vec::from_iter((0..row.len()).filter(|index| is_match(&row[*index])))
    };
    let find_all = |spellings: &[&str]| {
        find_matches(&|cell| spellings.contains(&normalize_header(cell).as_str()))
    };
    let mut name_parts = find_all(NAME_HEADERS);
    name_parts.truncate(1);
    if name_parts.is_empty() {
        name_parts = [find_all(FIRST_NAME_HEADERS), find_all(LAST_NAME_HEADERS)].concat();
    }
    let email_indexes = match email_header {
        Some(header) => find_matches(&|cell| cell.to_lowercase() == header.trim().to_lowercase()),
        None => find_all(EMAIL_HEADERS),
    };
    let states = row.iter().map(StateColumn::from_header).enumerate();
    let states = states.filter_map(|(index, kind)| Some((index, kind?))).collect();
    match email_indexes[..] {
        [] => None,
        [email] => Some(Ok(Columns { email, name_parts, states, count: row.len(), delimiter })),
        _ => Some(Err(reject!(
            InvalidRequest,
            "the header has several email columns; keep one, or select one with --email-column"
        )
        .into())),
    }
}

/// Returns the offset at which each line of `text` starts. LF, CR and CRLF each end a line.
fn list_line_offsets(text: &str) -> Vec<usize> {
    let ends = text.match_indices(['\r', '\n']).map(|(offset, _)| offset);
    let ends = ends.filter(|offset| !text[*offset..].starts_with("\r\n"));
    std::iter::once(0).chain(ends.map(|offset| offset + 1)).collect()
}

fn parse_rows(text: &str, rows: &[StringRecord], columns: &Columns) -> Result<Vec<Person>> {
    let (mut people, mut first_rows) = (Vec::<Person>::new(), BTreeMap::new());
    let line_offsets = list_line_offsets(text);
    for row in rows.iter().filter(|row| row.iter().any(|cell| !cell.is_empty())) {
        // A record's position precedes the line ends and empty lines before it.
        let remainder = &text[row.position().map_or(0, |position| position.byte() as usize)..];
        let offset = text.len() - remainder.trim_start_matches(['\r', '\n']).len();
        let line = line_offsets.partition_point(|line_offset| *line_offset <= offset);
        let person = parse_person(row, columns)
            .map_err(|reason| reject!(InvalidRequest, "line {line}: {reason}"))?;
        let (first_line, index) = *first_rows.entry(person.email.clone()).or_insert_with(|| {
            people.push(person.clone());
            (line, people.len() - 1)
        });
        people[index].is_inactive |= person.is_inactive;
        let first_name = &people[index].name;
        require!(
            *first_name == person.name,
            InvalidRequest,
            "lines {first_line} and {line} give {:?} to both {first_name:?} and {:?}",
            person.email,
            person.name
        );
    }
    Ok(people)
}

fn parse_person(row: &StringRecord, columns: &Columns) -> Result<Person, String> {
    if let Some(cell) = row.iter().skip(columns.count).find(|cell| !cell.is_empty()) {
        return Err(format!(
            "{cell:?} is beyond the header's {} columns; quote values that hold the delimiter",
            columns.count
        ));
    }
    // An unclosed quotation mark takes the following rows into its cell.
    let has_row =
        |cell: &str| cell.split(['\r', '\n']).skip(1).any(|line| columns.is_person_row(line));
    if let Some(index) = row.iter().position(has_row) {
        return Err(format!(
            "column {} holds further rows; close or remove its quotation mark",
            index + 1
        ));
    }
    let email = row.get(columns.email).unwrap_or_default().replace(is_invisible, "").to_lowercase();
    let email = email.trim().trim_start_matches("mailto:").to_owned();
    let is_forbidden = |character: char| {
        character.is_whitespace() || character.is_control() || "@<>,;:\"".contains(character)
    };
    let is_valid_part = |part: &str| !part.is_empty() && !part.contains(is_forbidden);
    if email.len() > MAX_NAME_BYTES
        || !email
            .split_once('@')
            .is_some_and(|(user, domain)| is_valid_part(user) && is_valid_part(domain))
    {
        return Err(format!(
            "{email:?} in column {} is not an email address; correct or delete the row",
            columns.email + 1
        ));
    }
    let words = columns
        .name_parts
        .iter()
        .filter_map(|index| row.get(*index))
        .flat_map(str::split_whitespace);
    let mut is_inactive = false;
    for &(index, kind) in &columns.states {
        let cell = row.get(index).unwrap_or_default();
        is_inactive |= kind.parse_cell(cell).ok_or_else(|| {
            format!("{cell:?} in column {} does not say whether the account is active; write true or false, or delete the column", index + 1)
        })?;
    }
    Ok(Person { email, name: Vec::from_iter(words).join(" "), is_inactive })
}

/// Writes UTF-8 with a byte order mark, which Excel needs. No cell can run as a formula.
pub fn format_csv<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<Vec<u8>> {
    let mut writer = Writer::from_writer(Vec::from("\u{feff}"));
    writer.write_record(header)?;
    for row in rows {
        let escape = |cell: String| {
            if cell.starts_with(['=', '+', '-', '@']) { format!("'{cell}") } else { cell }
        };
        writer.write_record(row.map(escape))?;
    }
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests {
    use encoding_rs::{UTF_8, WINDOWS_1252};

    use super::*;

    #[test]
    fn spreadsheet_forms_give_the_same_person() {
        let utf16 = "\u{feff}name\temail\r\nZoë Ito\tzoe@example.org\r\n"
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        let files: [(Vec<u8>, _); 7] = [
("name,email\nZoë Ito,\u{202a}mailto:zoe@example.org\u{200b}".into(), UTF_8),
            ("name,email\nZoë Ito,zoe@example.org\nZoë Ito,ZOE@example.org".into(), UTF_8),
            ("\u{feff}Staff list;\r\n;\r\nE-Mail;Full Name\r\n Zoe@Example.org ;Zoë  Ito\r\n;\r\n".into(), UTF_8),
            ("Last name,First name,Team,Email address\rIto,Zoë,\"a,\nb\",zoe@example.org,,\r".into(), UTF_8),
            ("sep=;\nname;email\nZoë Ito;zoe@example.org\n".into(), UTF_8),
            (b"name,email\nZo\xeb Ito,zoe@example.org\n".into(), WINDOWS_1252),
            (utf16, UTF_8),
        ];
        let expected = [Person {
            email: "zoe@example.org".into(),
            name: "Zoë Ito".into(),
            is_inactive: false,
        }];
        for (bytes, encoding) in files {
            assert_eq!(parse_people(&bytes, encoding, None).unwrap(), expected);
        }
    }

    #[test]
    fn ambiguous_files_fail_with_the_cause() {
        for (bytes, expected) in [
            (&b"name,email\nZo\xeb,zoe@example.org\n"[..], "--encoding"),
            (b"Zoe,zoe@example.org\n", "no header"),
            (b"email,name\na@example.org,\"Zoe\nb@example.org,Max\n", "line 2: column 2 holds"),
            (b"email,mail\n", "several email columns"),
            (b"name,email\nZoe,zoe\n", "line 2: \"zoe\""),
            (b"email,name\nzoe@example.org,Ito, Zoe\n", "line 2: \"Zoe\" is beyond"),
            (b"name,email\nZoe,a@example.org\nMax,a@example.org\n", "lines 2 and 3"),
        ] {
            let message = parse_people(bytes, UTF_8, None).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn errors_name_the_line_that_an_editor_shows() {
        for line_end in ["\n", "\r\n", "\r"] {
            let lines = [
                "\u{feff}Staff",
                "",
                "name,email",
                "\"Zoë",
                "Ito\",zoe@example.org",
                "",
                "",
                "Sync,",
            ];
            let error = parse_people(lines.join(line_end).as_bytes(), UTF_8, None).unwrap_err();
            assert!(error.to_string().contains("line 8:"), "{line_end:?}: {error}");
        }
    }

    #[test]
    fn state_columns_mark_inactive_accounts() {
        for (header, active, inactive) in [
            ("Status [READ ONLY]", "Active", "Suspended (by admin)"),
            ("Status", "PASSWORD_EXPIRED", "DEPROVISIONED"),
            ("accountEnabled", "True", "False"),
            ("Block credential", "", "TRUE"),
            ("Suspended", "no", "yes"),
        ] {
            let text =
                format!("email,{header}\na@example.org,{active}\nb@example.org,{inactive}\n");
            let people = parse_people(text.as_bytes(), UTF_8, None).unwrap();
            assert_eq!([people[0].is_inactive, people[1].is_inactive], [false, true], "{header}");
        }
        let error =
            parse_people(b"email,enabled\na@example.org,FALSCH\n", UTF_8, None).unwrap_err();
        assert!(error.to_string().contains("line 2: \"FALSCH\" in column 2"), "{error}");
    }

    #[test]
    fn email_column_is_selected_by_its_header() {
        let expected = [Person {
            email: "zoe@example.org".into(),
            name: "Zoe Ito".into(),
            is_inactive: false,
        }];
        for (header, email_header) in [
            ("Name;Privat;E-Mail-Adresse", Some("e-mail-adresse")),
            ("Name;Email;Work email", Some("Work email")),
            ("Full Name [Required];Recovery Email;Email Address [Required]", None),
        ] {
            let text = format!("{header}\nZoe Ito;home@example.org;zoe@example.org\n");
            assert_eq!(parse_people(text.as_bytes(), UTF_8, email_header).unwrap(), expected);
        }
        let error = parse_people(b"email\nzoe@example.org\n", UTF_8, Some("login")).unwrap_err();
        assert!(error.to_string().contains("column \"login\""), "{error}");
    }

    #[test]
    fn formulas_are_written_as_text() {
        let bytes = format_csv(["name"], [["=1+1".to_owned()]]).unwrap();
        assert_eq!(String::from_utf8(bytes).unwrap(), "\u{feff}name\n'=1+1\n");
    }
}
