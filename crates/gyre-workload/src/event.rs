//! Generated events, which need no allocation.

use gyre_model::Event;

use crate::graph::Edge;
use crate::topics::Topics;

/// An event of the synthetic load. [`Event::from`] converts it to the job's input type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GeneratedEvent {
    /// Adds the edge.
    Follow(Edge),
    /// Removes the edge.
    Unfollow(Edge),
    /// The account posts a message with the topics.
    Message(u64, Topics),
    /// Adds the account to the seeds.
    AddSeed(u64),
    /// Removes the account from the seeds.
    RemoveSeed(u64),
}

impl GeneratedEvent {
    /// Appends the event to `output` as one line of JSON.
    pub fn write_json_line(&self, output: &mut Vec<u8>) {
        let (prefix, source) = match *self {
            Self::Follow((source, _)) => (r#"{"type":"follow","source":"#, source),
            Self::Unfollow((source, _)) => (r#"{"type":"unfollow","source":"#, source),
            Self::Message(source, _) => (r#"{"type":"message","source":"#, source),
            Self::AddSeed(source) => (r#"{"type":"add_seed","source":"#, source),
            Self::RemoveSeed(source) => (r#"{"type":"remove_seed","source":"#, source),
        };
        let mut digits = itoa::Buffer::new();
        output.extend_from_slice(prefix.as_bytes());
        output.extend_from_slice(digits.format(source).as_bytes());
        match self {
            Self::Follow((_, target)) | Self::Unfollow((_, target)) => {
                output.extend_from_slice(br#","target":"#);
                output.extend_from_slice(digits.format(*target).as_bytes());
            }
            Self::Message(_, topics) => {
                output.extend_from_slice(br#","topics":["#);
                for (index, topic) in topics.as_slice().iter().enumerate() {
                    output.extend_from_slice(if index == 0 { b"\"" } else { b",\"" });
                    topic.write_name(output);
                    output.push(b'"');
                }
                output.push(b']');
            }
            Self::AddSeed(_) | Self::RemoveSeed(_) => {}
        }
        output.extend_from_slice(b"}\n");
    }
}

impl From<GeneratedEvent> for Event {
    fn from(event: GeneratedEvent) -> Self {
        match event {
            GeneratedEvent::Follow((source, target)) => Self::Follow { source, target },
            GeneratedEvent::Unfollow((source, target)) => Self::Unfollow { source, target },
            GeneratedEvent::Message(source, topics) => Self::Message {
                source,
                topics: topics
                    .as_slice()
                    .iter()
                    .map(|topic| topic.to_name())
                    .collect(),
            },
            GeneratedEvent::AddSeed(source) => Self::AddSeed { source },
            GeneratedEvent::RemoveSeed(source) => Self::RemoveSeed { source },
        }
    }
}
