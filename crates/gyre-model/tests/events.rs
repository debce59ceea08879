//! The JSON Lines parser and the batch encoding.

use gyre_model::{BatchError, BatchWriter, Event, EventBatch, GraphEvent, parse_json_lines};
use proptest::collection::vec;
use proptest::prelude::*;

fn generate_id() -> impl Strategy<Value = u64> {
    prop_oneof![
        0..3u64,
        (any::<u64>(), 0..64u32).prop_map(|(id, shift)| id >> shift)
    ]
}

fn generate_event() -> impl Strategy<Value = Event> {
    let topics = vec(prop_oneof!["[ab]", "(?s).{1,64}"], 0..6);
    (0..6, generate_id(), generate_id(), topics).prop_map(|(kind, source, target, topics)| {
        match kind {
            0 => Event::Follow { source, target },
            1 => Event::Unfollow { source, target },
            2 => Event::AddSeed { source },
            3 => Event::RemoveSeed { source },
            4 => Event::DeleteAccount { source },
            _ => Event::Message { source, topics },
        }
    })
}

fn remove_repeated_topics(mut event: Event) -> Event {
    if let Event::Message { topics, .. } = &mut event {
        let mut seen = std::collections::HashSet::new();
        topics.retain(|topic| seen.insert(topic.clone()));
    }
    event
}

fn encode_events(events: &[Event]) -> Vec<u8> {
    let mut writer = BatchWriter::new();
    events
        .iter()
        .for_each(|event| writer.push_event(event).unwrap());
    let byte_count = writer.byte_count();
    let payload = writer.finish();
    assert_eq!(payload.len(), byte_count);
    payload
}

fn parse_events(body: &str) -> Vec<Event> {
    let payload = parse_json_lines(body.as_bytes()).unwrap().finish();
    EventBatch::validate(&payload).unwrap().events().collect()
}

fn format_message(topics: &[String]) -> String {
    serde_json::json!({"type": "message", "source": 1, "topics": topics}).to_string()
}

proptest! {
    #[test]
    fn json_and_binary_encodings_preserve_events_and_order(events in vec(generate_event(), 0..40)) {
        let body: String = events.iter().map(|event| serde_json::to_string(event).unwrap() + "\n").collect();
        let payload = parse_json_lines(body.as_bytes()).unwrap().finish();
        prop_assert_eq!(&payload, &encode_events(&events));
        let decoded: Vec<_> = EventBatch::validate(&payload).unwrap().events().collect();
        let expected: Vec<_> = events.into_iter().map(remove_repeated_topics).collect();
        prop_assert_eq!(decoded, expected);
    }

    #[test]
    fn corrupted_payload_is_rejected_or_fully_readable(
        events in vec(generate_event(), 0..10),
        corruptions in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut payload = encode_events(&events);
        for (index, byte) in corruptions {
            *index.get_mut(&mut payload) = byte;
        }
        if let Ok(batch) = EventBatch::validate(&payload) {
            let decoded: Vec<_> = batch.events().collect();
            prop_assert_eq!(decoded.len(), batch.event_count());
            let normalized: Vec<_> = decoded.iter().cloned().map(remove_repeated_topics).collect();
            prop_assert_eq!(decoded, normalized);
        }
    }

    #[test]
    fn truncated_payload_is_rejected(events in vec(generate_event(), 0..10)) {
        let payload = encode_events(&events);
        for length in 0..payload.len() {
            prop_assert!(EventBatch::validate(&payload[..length]).is_err());
        }
    }

    #[test]
    fn corrupted_line_is_rejected_or_encodes_a_valid_batch(
        event in generate_event(),
        corruptions in vec(any::<(prop::sample::Index, u8)>(), 1..3),
    ) {
        let mut line = serde_json::to_vec(&event).unwrap();
        for (index, byte) in corruptions {
            *index.get_mut(&mut line) = byte;
        }
        if let Ok(writer) = parse_json_lines(&line) {
            prop_assert!(EventBatch::validate(&writer.finish()).is_ok());
        }
    }
}

#[test]
fn version_1_layout_is_stable() {
    let events = parse_events(concat!(
        r#"{"type":"follow","source":258,"target":3}"#,
        "\n",
        r#"{"type":"message","source":1,"topics":["ab"]}"#,
        "\n",
        r#"{"type":"add_seed","source":258}"#,
    ));
    let mut payload = encode_events(&events);
    let expected: [&[u8]; 4] = [
        &[1, 2, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 0],
        &[0b010],
        &[2 << 2, 2, 1, 3, 2],
        &[1, 0, 0, 0, 0, 0, 0, 0, 3, 0, 1, b'a', b'b'],
    ];
    assert_eq!(payload, expected.concat());

    payload[0] = 3;
    assert_eq!(
        EventBatch::new(&payload).unwrap_err(),
        BatchError::UnsupportedVersion(3)
    );
}

#[test]
fn sorted_edge_list_takes_nine_bytes_per_edge() {
    let mut writer = BatchWriter::new();
    for index in 0..1000 {
        writer.push_graph_event(GraphEvent::Follow {
            source: u64::MAX,
            target: u64::MAX - index,
        });
    }
    assert_eq!(writer.byte_count(), 13 + 8 + 9 * 1000);
}

#[test]
fn formatting_and_unknown_fields_are_ignored() {
    let body = "\u{feff}{ \"target\" : \"18446744073709551615\", \"source\":0, \"type\":\"follow\", \
                \"topics\":7, \"extra\":{\"source\":[]} }\r\n\r\n \t\n\
                {\"type\":\"message\",\"source\":\"5\",\"target\":null,\"topics\":[\"caf\\u00e9\",\"café\"]}";
    let expected = [
        Event::Follow {
            source: 0,
            target: u64::MAX,
        },
        Event::Message {
            source: 5,
            topics: vec!["café".to_owned()],
        },
    ];
    assert_eq!(parse_events(body), expected);
    assert_eq!(parse_events(""), []);
}

#[test]
fn topics_at_the_limits_are_accepted() {
    let topics: Vec<_> = (0..64).map(|index| format!("{index:0256}")).collect();
    let events = parse_events(&format_message(&topics));
    assert_eq!(events, [Event::Message { source: 1, topics }]);
}

#[test]
fn errors_name_the_line_and_the_field() {
    let too_many_topics = format_message(&vec!["a".to_owned(); 65]);
    let long_topic = format_message(&["a".to_owned(), "é".repeat(129)]);
    let deep_nesting = format!(
        r#"{{"type":"add_seed","source":{}}}"#,
        "[".repeat(1_000_000)
    );
    let cases = [
        (r#"{"source":1}"#, r#""type" is missing"#),
        (
            r#"{"type":"like","source":1}"#,
            r#""type" must be follow, "#,
        ),
        (r#"{"type":"follow","source":1}"#, r#""target" is missing"#),
        (
            r#"{"type":"add_seed","source":-4}"#,
            r#""source" must be an unsigned 64-bit integer, got -4"#,
        ),
        (r#"{"type":"add_seed","source":1.0}"#, r#""source" must be"#),
        (
            r#"{"type":"add_seed","source":"+1"}"#,
            r#""source" must be"#,
        ),
        (
            r#"{"type":"add_seed","source":"1.23E+18"}"#,
            r#""source" must be"#,
        ),
        (
            r#"{"type":"add_seed","source":18446744073709551616}"#,
            r#""source" must be"#,
        ),
        (
            r#"{"type":"add_seed","source":1,"source":2}"#,
            "duplicate field `source`",
        ),
        (r#"{"type":"message","source":1}"#, r#""topics" is missing"#),
        (
            r#"{"type":"message","source":1,"topics":"a"}"#,
            r#""topics" must be an array"#,
        ),
        (
            r#"{"type":"message","source":1,"topics":[1]}"#,
            r#""topics" must be an array"#,
        ),
        (
            r#"{"type":"message","source":1,"topics":["\ud800"]}"#,
            "Unicode strings",
        ),
        (
            r#"{"type":"message","source":1,"topics":[""]}"#,
            r#""topics"[0] must have 1 to 256 bytes, got 0"#,
        ),
        (
            &long_topic,
            r#""topics"[1] must have 1 to 256 bytes, got 258"#,
        ),
        (&too_many_topics, "at most 64"),
        (&deep_nesting, "invalid JSON"),
        (
            r#"{"type":"add_seed","source":1} {}"#,
            "trailing characters at column 32",
        ),
        (
            r#"["add_seed",1,null,null]"#,
            "expected one JSON object per line",
        ),
        ("\u{1b}[2J", r"got \u{1b}[2J"),
    ];
    for (line, expected_reason) in cases {
        let body = format!("{{\"type\":\"add_seed\",\"source\":1}}\n\n{line}\n");
        let error = parse_json_lines(body.as_bytes()).unwrap_err();
        assert_eq!(error.line_number, 3);
        assert!(
            error.reason.contains(expected_reason),
            "{expected_reason}: {error}"
        );
    }
    let error = parse_json_lines(b"\n{\"type\":\"\xff\"}").unwrap_err();
    assert_eq!(error.to_string(), "line 2: invalid UTF-8 at column 10");
}

#[test]
fn seed_event_or_deletion_may_have_only_the_fields_of_a_download() {
    for event_type in ["add_seed", "remove_seed", "delete_account"] {
        let parse_event = |fields: &str| {
            let line = format!(r#"{{"type":"{event_type}","source":7{fields}}}"#);
            parse_json_lines(line.as_bytes()).map(BatchWriter::finish)
        };
        assert_eq!(
            parse_event(r#","epoch":3,"partition":0,"offset":9"#).unwrap(),
            parse_event("").unwrap()
        );
        for (name, value) in [
            ("set", r#""known_bad""#),
            ("target", "8"),
            ("weight", "null"),
        ] {
            let error = parse_event(&format!(r#","{name}":{value}"#)).unwrap_err();
            assert!(
                error.reason.contains(&format!("unknown field `{name}`")),
                "{error}"
            );
        }
    }
}

#[test]
fn deletion_is_decoded_only_under_its_version_flag() {
    let encode_event = |event| {
        let mut writer = BatchWriter::new();
        writer.push_event(&event).unwrap();
        writer.finish()
    };
    let decode_events = |payload| Vec::from_iter(EventBatch::validate(payload).unwrap().events());
    let (deletion, removal) = (
        Event::DeleteAccount { source: 7 },
        Event::RemoveSeed { source: 7 },
    );
    let payload = encode_event(deletion.clone());
    assert_eq!((payload[0], encode_event(removal.clone())[0]), (129, 1));
    assert_eq!(decode_events(&payload), [deletion]);
    // A client's encoder may have set the unused bits of a saved seed event.
    let unflagged_payload = [&[1], &payload[1..]].concat();
    assert_eq!(decode_events(&unflagged_payload), [removal]);
}
