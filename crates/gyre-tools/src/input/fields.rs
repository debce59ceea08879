//! Rows, fields and account ids in delimited text.

use std::collections::BTreeSet;

use gyre_model::AccountId;

/// Error values of spreadsheets, without their `#`. They stand for an id, not for a comment.
const SPREADSHEET_ERRORS: [&[u8]; 8] = [
    b"N/A", b"REF!", b"VALUE!", b"DIV/0!", b"NAME?", b"NUM!", b"NULL!", b"SPILL!",
];

/// The significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: u32 = 15;

/// What separates the fields of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Separator {
    /// Each occurrence of the byte; a field may be empty.
    Byte(u8),
    /// Each run of spaces and tabs.
    Whitespace,
}

impl Separator {
    /// In the order of trial: a comma may also be a decimal mark, and a space part of a name.
    pub const ALL: [Self; 4] = [
        Self::Byte(b'\t'),
        Self::Byte(b';'),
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
                Some(remainder?.trim_ascii_start()).filter(|text| !text.is_empty())?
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
    matches!(byte, b' ' | b'\t' | b',' | b';')
}

/// One row of a block. It spans several lines if a quoted field holds a line break.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub text: &'a [u8],
    /// The position of the row in its block.
    pub offset: usize,
    pub has_line_break: bool,
    /// Whether a field starts with a quote that the text does not close, but further text could.
    pub has_open_quote: bool,
}

/// An error and the position in its block of the row that caused it.
pub(super) struct RowError {
    pub offset: usize,
    pub reason: String,
}

impl<'a> Row<'a> {
    pub fn reject(self, reason: impl Into<String>) -> RowError {
        RowError {
            offset: self.offset,
            reason: reason.into(),
        }
    }

    /// Returns the separators that occur in the row, in the order of trial.
    pub fn list_separators(self) -> impl Iterator<Item = Separator> {
        let occurs =
            move |separator: &Separator| self.text.iter().any(|&byte| separator.matches(byte));
        Separator::ALL.into_iter().filter(occurs)
    }

    /// Returns whether the row is neither a comment nor blank.
    pub fn has_content(self) -> bool {
        self.get_comment().is_none() && !self.is_blank()
    }

    /// Returns the text after the marker if the row is a comment, which a spreadsheet may quote.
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

/// Splits `text` into rows at LF, CRLF and CR, except inside quotes if `has_quoted_newlines`.
pub(super) fn split_rows(text: &[u8], has_quoted_newlines: bool) -> impl Iterator<Item = Row<'_>> {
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
            // A quote is literal unless it encloses a whole field outside a comment.
            let is_field_start = end == 0 || is_any_separator(remainder[end - 1]);
            let is_field_end = |length: &usize| {
                remainder
                    .get(end + length)
                    .is_none_or(|&byte| is_any_separator(byte) || byte.is_ascii_whitespace())
            };
            has_quote = true;
            let quoted_length =
                (has_quoted_newlines && is_field_start && !matches!(remainder[0], b'#' | b'%'))
                    .then(|| measure_quoted_field(&remainder[end..]));
            has_open_quote |= quoted_length == Some(None);
            end += quoted_length.flatten().filter(is_field_end).unwrap_or(1);
        }
        let row = Row {
            text: &remainder[..end],
            offset,
            has_open_quote,
            has_line_break: has_quote && memchr::memchr2(b'\n', b'\r', &remainder[..end]).is_some(),
        };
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
pub(super) fn parse_id(field: &[u8]) -> Option<AccountId> {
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

/// Returns whether `field` is a number in any notation, which a title or a column name is not.
pub(super) fn is_numeric(field: &[u8]) -> bool {
    field.iter().any(u8::is_ascii_digit)
        && String::from_utf8_lossy(field)
            .replace([',', '.', ' ', '\'', '\u{a0}', '\u{202f}'], "")
            .parse::<f64>()
            .is_ok()
}

/// Returns whether `text` is one number with grouped digits or a decimal comma and an exponent, such
/// as `1,234,567` or `1,23E+18`, which a separator would cut into smaller numbers.
pub(super) fn is_formatted_number(text: &[u8]) -> bool {
    let has_exponent = matches!(text, [b'1'..=b'9', b',', rest @ ..]
        if is_numeric(rest) && !rest.contains(&b',') && rest.iter().any(|byte| b"eE".contains(byte)));
    has_exponent || is_grouped_integer(&String::from_utf8_lossy(text))
}

/// Returns whether `text` is an integer such as `1,234,567`, `12,34,567` or `1 234,00`.
pub(super) fn is_grouped_integer(text: &str) -> bool {
    let is_grouped = |separator: char| {
        let is_decimal_mark = |mark| matches!(mark, '.' | ',') && mark != separator;
        let integer = text.trim_end_matches('0').strip_suffix(is_decimal_mark);
        let integer = integer.filter(|_| text.ends_with("00")).unwrap_or(text);
        let lengths = Vec::from_iter(integer.split(separator).map(str::len));
        integer
            .chars()
            .all(|it| it.is_ascii_digit() || it == separator)
            && matches!(&lengths[..], [first @ 1..=3, middle @ .., 3]
                if middle.iter().all(|&length| length == 3)
                    || separator == ',' && *first < 3 && middle.iter().all(|&length| length == 2))
    };
    [',', '.', ' ', '\'', '\u{a0}', '\u{202f}']
        .into_iter()
        .any(is_grouped)
}

/// Returns whether `text` starts with two ids around an unsupported separator, as `1|2` does. A date
/// has three numbers, or is followed by a word.
pub(super) fn starts_with_id_pair(text: &[u8]) -> bool {
    let text = Vec::from_iter(text.iter().copied().filter(|&byte| byte != b'"'));
    let classify = |byte: &u8| {
        (
            byte.is_ascii_digit(),
            byte.is_ascii_alphabetic() || !byte.is_ascii(),
        )
    };
    let runs = Vec::from_iter(
        (text.trim_ascii()).chunk_by(|left, right| classify(left) == classify(right)),
    );
    match runs[..] {
        [source, separator, target, ref rest @ ..] => {
            let is_date = matches!(separator, b"-" | b"/" | b".") && !rest.is_empty();
            parse_id(source).and(parse_id(target)).is_some()
                && classify(&separator[0]) == (false, false)
                && rest.first().is_none_or(|next| next.starts_with(separator))
                && !is_date
        }
        _ => false,
    }
}

/// Returns one of `ids` if all that exceed a spreadsheet's precision end in zeros there, at least
/// `min_zero_count` in total. For random ids, that has a probability of 10^-`min_zero_count`.
pub(super) fn find_rounded_id(
    ids: impl Iterator<Item = AccountId>,
    min_zero_count: u32,
) -> Option<AccountId> {
    let count_excess_digits =
        |id: AccountId| (id.ilog10() + 1).saturating_sub(SPREADSHEET_DIGIT_COUNT);
    let is_rounded = |id: &AccountId| id.is_multiple_of(10_u64.pow(count_excess_digits(*id)));
    let long_ids: BTreeSet<_> = ids
        .filter(|&id| id >= 10_u64.pow(SPREADSHEET_DIGIT_COUNT))
        .map(|id| Some(id).filter(is_rounded))
        .collect::<Option<_>>()?;
    let zero_count: u32 = long_ids.iter().map(|&id| count_excess_digits(id)).sum();
    long_ids
        .first()
        .copied()
        .filter(|_| zero_count >= min_zero_count)
}

/// Returns the start of untrusted `text` in quotes, with control characters escaped.
pub(super) fn quote_excerpt(text: &[u8]) -> String {
    let excerpt: String = String::from_utf8_lossy(text).chars().take(40).collect();
    format!("{excerpt:?}")
}

/// Explains why `field` of the column `column_name` is not an id.
pub(super) fn describe_invalid_id(column_name: &str, field: &[u8]) -> String {
    let excerpt = quote_excerpt(field);
    let is_rounded = is_numeric(field) && (excerpt.contains(['e', 'E']) || field.ends_with(b".0"));
    let remedy = if is_rounded {
        "; a spreadsheet or a floating-point column has rounded this id, so export the original ids as text"
    } else if is_formatted_number(field) {
        "; export the ids without digit grouping, or select the column if these are several"
    } else if field.contains(&0) {
        "; the file is binary, or UTF-16 without a byte order mark"
    } else {
        ""
    };
    format!("{column_name} must be an unsigned 64-bit integer, got {excerpt}{remedy}")
}
