//! Keeping the control characters of untrusted text from a terminal, which would run them as commands.

use std::borrow::Cow;
use std::io::{self, IsTerminal, Write};

/// Replaces each control character but line feeds and tabs by its escape in a JSON string, so compact
/// JSON keeps its value. Every line that a command prints passes through it.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    let is_escaped = |character: char| character.is_control() && !matches!(character, '\n' | '\t');
    if !text.contains(is_escaped) {
        return text.into();
    }
    let mut escaped_text = String::new();
    for character in text.chars() {
        if is_escaped(character) {
            escaped_text += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped_text.push(character);
        }
    }
    escaped_text.into()
}

/// Writes data exactly to a file or a pipe, and through [`escape_controls`] to a terminal.
pub(crate) struct DataWriter<W> {
    output: W,
    pub is_terminal: bool,
    /// An incomplete line, which may end within a character.
    pending_text: Vec<u8>,
}

impl<W: Write + IsTerminal> DataWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            is_terminal: output.is_terminal(),
            output,
            pending_text: Vec::new(),
        }
    }
}

impl<W: Write> DataWriter<W> {
    fn write_pending_text(&mut self, length: usize) -> io::Result<()> {
        let text = Vec::from_iter(self.pending_text.drain(..length));
        self.output
            .write_all(escape_controls(&String::from_utf8_lossy(&text)).as_bytes())
    }
}

impl<W: Write> Write for DataWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_terminal {
            return self.output.write(bytes);
        }
        let start = self.pending_text.len();
        self.pending_text.extend_from_slice(bytes);
        if let Some(index) = memchr::memrchr(b'\n', bytes) {
            self.write_pending_text(start + index + 1)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.write_pending_text(self.pending_text.len())?;
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "é\t\x1b[2J\r\u{9b}\x7f\nend";

    #[test]
    fn only_a_terminal_gets_escapes_however_the_text_is_split() {
        for (is_terminal, expected_text) in [
            (false, TEXT),
            (true, "é\t\\u001b[2J\\u000d\\u009b\\u007f\nend"),
        ] {
            let mut writer = DataWriter {
                output: Vec::new(),
                is_terminal,
                pending_text: Vec::new(),
            };
            TEXT.bytes()
                .for_each(|byte| writer.write_all(&[byte]).unwrap());
            writer.flush().unwrap();
            assert_eq!(writer.output, expected_text.as_bytes());
        }
    }

    #[test]
    fn json_keeps_its_value() {
        let json = serde_json::to_string(TEXT).unwrap();
        let escaped_json = escape_controls(&json);
        assert!(!escaped_json.contains(char::is_control));
        assert_eq!(serde_json::from_str::<String>(&escaped_json).unwrap(), TEXT);
    }
}
