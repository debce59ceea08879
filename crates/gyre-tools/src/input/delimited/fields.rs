//! Rows, fields and account ids in delimited text.

use gyre_model::AccountId;

use crate::input::{EdgeListArgs, quote_excerpt};

/// Error values of spreadsheets, without their `#`. They stand for an id, not for a comment.
const SPREADSHEET_ERRORS: [&[u8]; 8] = [
    b"N/A", b"REF!", b"VALUE!", b"DIV/0!", b"NAME?", b"NUM!", b"NULL!", b"SPILL!",
];

/// What separates the fields of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Separator {
    /// Each occurrence of the byte; a field may be empty.
    Byte(u8),
    /// Each run of spaces and tabs. A field `#` starts a comment.
    Whitespace,
}

impl Separator {
    /// In the order of trial: a comma may also be a decimal mark, and a space part of a name.
    pub const ALL: [Self; 5] = [
        Self::Byte(b'\t'),
        Self::Byte(b';'),
        Self::Byte(b'|'),
        Self::Byte(b','),
        Self::Whitespace,
    ];

    pub fn matches(self, byte: u8) -> bool {
        match self {
            Self::Byte(separator) => byte == separator,
            Self::Whitespace => byte == b' ' || byte == b'\t',
        }
    }

    /// Returns the fields of `row`, without surrounding whitespace and quotes.
    pub fn split_fields(self, row: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut remainder = Some(row);
        std::iter::from_fn(move || {
            let text = if self == Self::Whitespace {
                Some(remainder?.trim_ascii_start())
                    .filter(|text| !matches!(text, [] | [b'#', b' ', ..]))?
            } else {
                remainder?
            };
            let padding = text.iter().take_while(|&&byte| byte == b' ').count();
            let quoted_length =
                measure_quoted_field(&text[padding..]).map_or(0, |length| padding + length);
            let end = text[quoted_length..]
                .iter()
                .position(|&byte| self.matches(byte));
            remainder = end.map(|end| &text[quoted_length + end + 1..]);
            let field = text[..end.map_or(text.len(), |end| quoted_length + end)].trim_ascii();
            Some(match field {
                [b'"', content @ .., b'"'] => content.trim_ascii(),
                _ => field,
            })
        })
    }
}

/// Returns the length of the quoted field at the start of `text`, if there is a complete one.
fn measure_quoted_field(text: &[u8]) -> Option<usize> {
    let mut length = 0;
    // An escaped quote reads as two adjacent quoted strings.
    while text.get(length) == Some(&b'"') {
        length += memchr::memchr(b'"', &text[length + 1..])? + 2;
    }
    (length > 0).then_some(length)
}

fn is_any_separator(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b',' | b';' | b'|')
}

/// How text divides into rows and comments. It does not depend on the file, so any block can be split alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::input) struct Syntax {
    /// The value of `--quoted-newlines`.
    quoted_newlines: Option<bool>,
    has_comments: bool,
}

impl Syntax {
    /// Each line is a row or a comment.
    pub const LINES: Self = Self {
        quoted_newlines: Some(false),
        has_comments: true,
    };

    pub fn new(args: &EdgeListArgs) -> Self {
        Self {
            quoted_newlines: args.quoted_newlines,
            has_comments: args.comments != Some(false),
        }
    }

    /// Returns whether a quoted field can span lines in a row that starts with `first_byte`.
    fn has_quoted_newlines(self, first_byte: u8) -> bool {
        (self.quoted_newlines).unwrap_or(!self.has_comments || !matches!(first_byte, b'#' | b'%'))
    }
}

/// One row of a block. It spans several lines if a quoted field holds a line break.
#[derive(Clone, Copy)]
pub(in crate::input) struct Row<'a> {
    pub text: &'a [u8],
    /// The position of the row in its block.
    pub offset: usize,
    pub has_line_break: bool,
    pub is_comment: bool,
    /// Whether a field starts with a quote that the text does not close, but further text could.
    pub has_open_quote: bool,
}

/// An error and the position in its block of the row that caused it.
pub(super) struct RowError {
    pub offset: usize,
    pub reason: String,
}

impl<'a> Row<'a> {
    pub(super) fn reject(self, reason: impl Into<String>) -> RowError {
        RowError {
            offset: self.offset,
            reason: reason.into(),
        }
    }

    /// Returns whether the row is neither a comment nor blank.
    pub fn has_content(self) -> bool {
        !self.is_comment && !self.is_blank()
    }

    /// Returns whether quotes show that the row has fields, whatever its first character: digits follow
    /// a quoted first field, or a later field spans lines.
    fn has_quoted_fields(self) -> bool {
        let text = self.text.trim_ascii_start();
        match measure_quoted_field(text) {
            Some(length) => text[length..].iter().any(u8::is_ascii_digit),
            None => self.has_line_break,
        }
    }

    /// Returns the text after the marker if the row starts as a comment, which a spreadsheet may quote.
    pub fn get_comment(self) -> Option<&'a [u8]> {
        match self.text.trim_ascii_start() {
            [b'#' | b'%', comment @ ..] | [b'"', b'#' | b'%', comment @ ..]
                if !SPREADSHEET_ERRORS
                    .iter()
                    .any(|error| comment.starts_with(error)) =>
            {
                Some(comment)
            }
            _ => None,
        }
    }

    /// Returns whether all fields are empty.
    pub fn is_blank(self) -> bool {
        // 0x1A is the end-of-file mark of old Windows programs.
        self.text
            .iter()
            .all(|&byte| is_any_separator(byte) || matches!(byte, b'"' | 0x1A))
    }
}

/// Splits `text` into rows at LF, CRLF and CR, except inside quotes where `syntax` allows line breaks.
pub(in crate::input) fn split_rows(text: &[u8], syntax: Syntax) -> impl Iterator<Item = Row<'_>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let remainder = text
            .get(offset..)
            .filter(|remainder| !remainder.is_empty())?;
        let (mut end, mut has_quote, mut has_open_quote) = (0, false, false);
        loop {
            end += memchr::memchr3(b'\n', b'\r', b'"', &remainder[end..])
                .unwrap_or(remainder.len() - end);
            if remainder.get(end) != Some(&b'"') {
                break;
            }
            // A quote is literal unless it encloses a whole field.
            let is_field_start = end == 0 || is_any_separator(remainder[end - 1]);
            let is_field_end = |length: &usize| {
                remainder
                    .get(end + length)
                    .is_none_or(|&byte| is_any_separator(byte) || byte.is_ascii_whitespace())
            };
            has_quote = true;
            let quoted_length = (is_field_start && syntax.has_quoted_newlines(remainder[0]))
                .then(|| measure_quoted_field(&remainder[end..]));
            has_open_quote |= quoted_length == Some(None);
            end += quoted_length.flatten().filter(is_field_end).unwrap_or(1);
        }
        let mut row = Row {
            is_comment: false,
            text: &remainder[..end],
            offset,
            has_open_quote,
            has_line_break: has_quote && memchr::memchr2(b'\n', b'\r', &remainder[..end]).is_some(),
        };
        row.is_comment =
            row.get_comment().is_some() && syntax.has_comments && !row.has_quoted_fields();
        offset += end
            + if remainder[end..].starts_with(b"\r\n") {
                2
            } else {
                1
            };
        Some(row)
    })
}

/// Parses an id. The suffix `.0`, which pandas adds, is accepted where a float is exact.
pub(in crate::input) fn parse_id(field: &[u8]) -> Option<AccountId> {
    let parse_digits = |digits: &[u8]| {
        let append_digit = |id: u64, byte: &u8| {
            id.checked_mul(10)?
                .checked_add(byte.is_ascii_digit().then(|| byte - b'0')?.into())
        };
        digits
            .iter()
            .try_fold(0, append_digit)
            .filter(|_| !digits.is_empty())
    };
    match field.strip_suffix(b".0") {
        Some(digits) => parse_digits(digits).filter(|&id| id < 1 << 53),
        None => parse_digits(field),
    }
}

/// Returns the values of `fields`, or none unless all are unsigned integers.
pub(super) fn parse_integers<'a>(fields: impl Iterator<Item = &'a [u8]>) -> Vec<u64> {
    fields
        .map(parse_id)
        .collect::<Option<_>>()
        .unwrap_or_default()
}

/// Parses a number, which may have a sign, a decimal point or comma, and an exponent.
pub(in crate::input) fn parse_number(field: &[u8]) -> Option<f64> {
    field.last().filter(|byte| byte.is_ascii_digit())?;
    str::from_utf8(field).ok()?.replace(',', ".").parse().ok()
}

/// Returns whether `field` is an integer such as `1,234,567`, `12,34,567` or `1 234,00`.
pub(super) fn has_grouped_digits(field: &[u8]) -> bool {
    let integer = (field.strip_suffix(b".00")).or(field.strip_suffix(b",00"));
    let text = String::from_utf8_lossy(integer.unwrap_or(field));
    let groups = Vec::from_iter(text.split([',', '.', ' ', '\'', '\u{a0}', '\u{202f}']));
    let is_group = |group: &&str| group.len() <= 3 && parse_id(group.as_bytes()).is_some();
    matches!(&groups[..], [_, middle @ .., last]
        if last.len() == 3 && middle.iter().all(|group| group.len() > 1))
        && groups.iter().all(is_group)
}

/// Returns whether `field` is a number in any notation, which a title or a column name is not.
pub(super) fn is_number(field: &[u8]) -> bool {
    parse_id(field).is_some() || parse_number(field).is_some() || has_grouped_digits(field)
}

/// Explains why `field` of the column `column_name` is not an id.
pub(in crate::input) fn describe_invalid_id(column_name: &str, field: &[u8]) -> String {
    let excerpt = quote_excerpt(field);
    let is_rounded = is_number(field) && (excerpt.contains(['e', 'E']) || field.ends_with(b".0"));
    let remedy = if is_rounded {
        "; a spreadsheet or a floating-point column has rounded this id, so export the original ids as text"
    } else if has_grouped_digits(field) {
        "; export the ids without digit grouping"
    } else if field.contains(&0) {
        "; the file is binary, or UTF-16 without a byte order mark"
    } else {
        ""
    };
    format!("{column_name} must be an unsigned 64-bit integer, got {excerpt}{remedy}")
}
