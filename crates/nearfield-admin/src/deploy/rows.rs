//! Splits a hosts file, plain text or CSV, into rows of lowercase fields: host, zone, then roles.

use anyhow::{bail, ensure};

const HOST_HEADINGS: [&str; 5] = ["host", "hosts", "hostname", "address", "ip"];
const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];

/// A line number and its fields.
type Row = (usize, Vec<String>);

/// Each error starts with its line number.
pub(crate) fn split_rows(text: &str) -> anyhow::Result<Vec<Row>> {
    let text = text.to_lowercase();
    let lines = Vec::from_iter(text.lines().flat_map(|line| line.split('\r')));
    let mut rows = Vec::new();
    for (line_number, line) in (1..).zip(&lines) {
        // Excel states the delimiter on a first line, which the header also shows.
        if line_number == 1 && line.starts_with("sep=") {
            continue;
        }
        let content = line.split('#').next().unwrap_or_default();
        let fields = split_fields(content);
        if !is_header(&fields) {
            ensure!(
                content.matches('"').count() % 2 == 0,
                "{line_number}: a quoted field can span lines only below a header"
            );
            rows.extend((!fields.is_empty()).then_some((line_number, fields)));
        } else if !rows.is_empty() {
            bail!("{line_number}: the header must come first; start title lines with #");
        } else if let Some(delimiter) = content
            .chars()
            .find(|character| DELIMITERS.contains(character))
        {
            return split_csv(&lines[line_number - 1..].join("\n"), delimiter, line_number);
        } else {
            ensure!(
                fields[1] == "zone",
                "{line_number}: columns separated by spaces must be host, zone and roles, in that order"
            );
        }
    }
    Ok(rows)
}

/// No valid field contains a separator or a quote.
fn split_fields(text: &str) -> Vec<String> {
    let is_separator = |character: char| {
        character.is_whitespace() || DELIMITERS.contains(&character) || "\"'".contains(character)
    };
    text.split(is_separator)
        .filter(|field| !field.is_empty())
        .map(String::from)
        .collect()
}

fn is_header(fields: &[String]) -> bool {
    find_column(fields, &["zone"]).is_some() && find_column(fields, &HOST_HEADINGS).is_some()
}

fn find_column(headings: &[String], names: &[&str]) -> Option<usize> {
    names
        .iter()
        .find_map(|name| headings.iter().position(|heading| heading == name))
}

/// Selects columns by the header on the first line of `text`, and ignores the others.
fn split_csv(text: &str, delimiter: char, header_line_number: usize) -> anyhow::Result<Vec<Row>> {
    // This empty record is the last one, unless a quoted field is still open.
    let text = &format!("{text}\n{delimiter}");
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter as u8)
        .comment(Some(b'#'))
        .flexible(true)
        .from_reader(text.as_bytes());
    let headings = Vec::from_iter(
        reader
            .headers()?
            .iter()
            .map(|cell| split_fields(cell).concat()),
    );
    let [host, zone, roles] = [&HOST_HEADINGS[..], &["zone"], &["roles", "role"]]
        .map(|names| find_column(&headings, names));
    ensure!(
        roles.is_some()
            || headings
                .iter()
                .filter(|heading| !heading.is_empty())
                .count()
                == 2,
        "{header_line_number}: the header has no roles column; add one, which may be empty, or keep only host and zone"
    );
    for column in [host, zone, roles].into_iter().flatten() {
        let name = headings[column].trim_end_matches('s');
        let matches = (headings.iter()).filter(|heading| heading.trim_end_matches('s') == name);
        ensure!(
            matches.count() == 1,
            "{header_line_number}: the header has more than one {:?} column",
            headings[column]
        );
    }
    // The cells of an ignored column may start with #, as in a rack number.
    if ![host, zone, roles].contains(&Some(0)) {
        for (line_number, line) in (header_line_number..).zip(text.lines()) {
            let has_cells = Some(line.matches(delimiter).count()) >= host.max(zone);
            ensure!(
                !(has_cells && line.starts_with('#')) || line.starts_with("# "),
                "{line_number}: this may be a row or a comment; quote its first cell, or put a space after #"
            );
        }
    }
    let mut rows = Vec::new();
    let mut records = reader.records().peekable();
    while let Some(record) = records.next() {
        let record = record?;
        // A record's position precedes the empty lines and comments that the reader skipped.
        let position = record.position().expect("the reader sets positions");
        let skipped_lines = text[position.byte() as usize..]
            .lines()
            .take_while(|line| line.is_empty() || line.starts_with('#'));
        let line_number = header_line_number + position.line() as usize - 1 + skipped_lines.count();
        ensure!(
            records.peek().is_some() || record.as_slice().is_empty(),
            "{line_number}: a quoted field has no closing quote"
        );
        let split_cell = |column: Option<usize>| {
            split_fields(
                column
                    .and_then(|index| record.get(index)?.split('#').next())
                    .unwrap_or_default(),
            )
        };
        let mut fields = vec![split_cell(host).join(" "), split_cell(zone).join(" ")];
        // Cells past the header are roles that were separated by the delimiter.
        fields.extend(
            roles
                .into_iter()
                .chain(headings.len()..record.len())
                .flat_map(|index| split_cell(Some(index))),
        );
        if fields.iter().any(|field| !field.is_empty()) {
            rows.push((line_number, fields));
        }
    }
    Ok(rows)
}
