//! The failed requests of a run, by cause.

use std::collections::BTreeMap;
use std::fmt;

use gyre_client::ClientError;
use serde::{Deserialize, Serialize};

/// The failures of each cause: an error code of the API, or what happened to the connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Failures(BTreeMap<String, Failure>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Failure {
    count: u64,
    first_message: String,
}

impl Failures {
    pub fn record_error(&mut self, error: &ClientError) {
        let cause = match error {
            ClientError::Api { code, .. } => serde_json::json!(code).to_string().replace('"', ""),
            ClientError::Unreachable { .. } => "unreachable".to_owned(),
            ClientError::Interrupted { .. } => "no_reply".to_owned(),
            ClientError::HistoryChanged { .. } => "history_changed".to_owned(),
            ClientError::InvalidConfig(_) | ClientError::InvalidReply(_) => "invalid".to_owned(),
        };
        let first_message = error.to_string();
        self.add_failure(
            cause,
            Failure {
                count: 1,
                first_message,
            },
        );
    }

    pub fn count_failures(&self) -> u64 {
        self.0.values().map(|failure| failure.count).sum()
    }

    pub fn merge(&mut self, other: Self) {
        for (cause, failure) in other.0 {
            self.add_failure(cause, failure);
        }
    }

    fn add_failure(&mut self, cause: String, failure: Failure) {
        (self.0.entry(cause))
            .and_modify(|total| total.count += failure.count)
            .or_insert(failure);
    }
}

/// Writes one line per cause.
impl fmt::Display for Failures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (
            cause,
            Failure {
                count,
                first_message,
            },
        ) in &self.0
        {
            writeln!(formatter, "  {count} {cause}, first: {first_message}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gyre_model::api::ErrorCode;

    use super::*;

    #[test]
    fn merged_failures_are_counted_by_error_code() {
        let create_failures = |message: &str| {
            let mut failures = Failures::default();
            failures.record_error(&ClientError::Api {
                status: 503,
                code: ErrorCode::Unavailable,
                message: message.to_owned(),
            });
            failures
        };
        let mut failures = create_failures("no leader");
        failures.merge(create_failures("restoring"));
        let expected = "  2 unavailable, first: no leader (HTTP 503)\n";
        assert_eq!(failures.to_string(), expected);
    }
}
