//! A scanner for lines as programs usually write them: the documented fields in the documented
//! order, without escapes. It is several times faster than the general parser.
//!
//! It never reports an error. Any other line, valid or not, is left to the general parser.

use super::TopicList;
use crate::{AccountId, BatchWriter, GraphEvent, MAX_TOPICS_PER_MESSAGE};

/// Appends the event on `line`, or returns `None` and leaves `writer` unchanged.
pub(super) fn append_event(line: &str, writer: &mut BatchWriter) -> Option<()> {
    let mut scanner = Scanner(line);
    scanner.skip("{\"type\":")?;
    let event_type = scanner.read_string()?;
    let source = scanner.read_id_field("\"source\":")?;
    let graph_event = match event_type {
        "message" => {
            let mut topics = TopicList::new();
            scanner.read_topics_field(&mut topics)?;
            scanner.finish()?;
            return writer.push_message(source, &topics).ok();
        }
        "follow" => GraphEvent::Follow {
            source,
            target: scanner.read_id_field("\"target\":")?,
        },
        "unfollow" => GraphEvent::Unfollow {
            source,
            target: scanner.read_id_field("\"target\":")?,
        },
        _ => return None,
    };
    scanner.finish()?;
    writer.push_graph_event(graph_event);
    Some(())
}

/// The unread rest of a line.
struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    /// Skips `token`, and one space after it if there is one.
    #[inline(always)]
    fn skip(&mut self, token: &str) -> Option<()> {
        let rest = self.0.strip_prefix(token)?;
        self.0 = rest.strip_prefix(" ").unwrap_or(rest);
        Some(())
    }

    #[inline(always)]
    fn read_string(&mut self) -> Option<&'a str> {
        let rest = self.0.strip_prefix("\"")?;
        let length = rest
            .bytes()
            .position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?;
        let (content, rest) = rest.split_at(length);
        self.0 = rest.strip_prefix("\"")?;
        Some(content)
    }

    #[inline(always)]
    fn read_id_field(&mut self, key: &str) -> Option<AccountId> {
        self.skip(",")?;
        self.skip(key)?;
        let Some(rest) = self.0.strip_prefix("\"") else {
            return self.read_integer();
        };
        self.0 = rest;
        let id = self.read_integer()?;
        self.skip("\"").map(|()| id)
    }

    #[inline(always)]
    fn read_integer(&mut self) -> Option<u64> {
        let (value, length) = atoi_simd::parse_prefix_pos::<u64, false>(self.0.as_bytes()).ok()?;
        // JSON forbids leading zeros.
        if length > 1 && self.0.starts_with("0") {
            return None;
        }
        self.0 = &self.0[length..];
        Some(value)
    }

    #[inline(always)]
    fn read_topics_field(&mut self, topics: &mut TopicList<&'a str>) -> Option<()> {
        self.skip(",")?;
        self.skip("\"topics\":")?;
        self.skip("[")?;
        while self.skip("]").is_none() {
            if !topics.is_empty() {
                self.skip(",")
                    .filter(|()| topics.len() < MAX_TOPICS_PER_MESSAGE)?;
            }
            topics.push(self.read_string()?);
        }
        Some(())
    }

    #[inline(always)]
    fn finish(self) -> Option<()> {
        matches!(self.0, "}" | "}\r" | "}\n" | "}\r\n").then_some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    const COMMON_LINES: [&str; 5] = [
        r#"{"type":"follow","source":0,"target":18446744073709551615}"#,
        r#"{"type": "unfollow", "source": "1152922158922825224", "target": "10"}"#,
        r#"{"type":"message","source":1844674407370955161,"topics":[]}"#,
        r#"{"type":"message","source":"7","topics":["a","café","a"]}"#,
        "{\"type\": \"message\", \"source\": 7, \"topics\": [\"a b\", \"c\"]}\r",
    ];

    #[test]
    fn common_lines_take_the_fast_path() {
        for line in COMMON_LINES {
            assert!(
                append_event(line, &mut BatchWriter::new()).is_some(),
                "{line}"
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn accepted_line_means_the_same_to_the_general_parser(
            line in select(&COMMON_LINES[..]),
            edits in vec((any::<Index>(), 0..2usize, "[-+\"\\\\,:{}\\[\\] \t\u{1}.0169eé]?"), 0..3),
        ) {
            let mut characters: Vec<_> = line.chars().collect();
            for (index, removed_count, inserted_text) in edits {
                let start = index.index(characters.len());
                characters.splice(start..start + removed_count, inserted_text.chars());
            }
            let line = String::from_iter(characters);
            let (mut fast_writer, mut general_writer) = (BatchWriter::new(), BatchWriter::new());
            if append_event(&line, &mut fast_writer).is_some() {
                prop_assert_eq!(super::super::append_event(&line, &mut general_writer), Ok(()));
            }
            prop_assert_eq!(fast_writer.finish(), general_writer.finish());
        }
    }
}
