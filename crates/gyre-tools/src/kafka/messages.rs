//! The bridge's messages on standard error.

use std::fmt::Display;

use rdkafka::ClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;

use crate::output::print_diagnostic;

/// Writes a line with the time to standard error. Unlike `eprintln!`, it survives a closed pipe.
pub(super) fn print_message(message: impl Display) {
    print_diagnostic(format_args!("{:.0} {message}", jiff::Timestamp::now()));
}

pub(super) fn print_warning(message: impl Display) {
    print_message(format_args!("warning: {message}"));
}

pub(super) struct WarningPrinter;

impl ClientContext for WarningPrinter {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        // Failed connections are reported as errors too.
        if facility != "FAIL" {
            print_warning(format_args!("Kafka: {message}"));
        }
    }

    fn error(&self, _: KafkaError, reason: &str) {
        print_warning(format_args!("Kafka: {reason}"));
    }
}
