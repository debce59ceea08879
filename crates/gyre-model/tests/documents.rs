//! The job file and the reply bodies.

use std::time::Duration;

use gyre_model::api::{ErrorCode, SavedBatchHeader};
use gyre_model::{JobSettings, RankScale, Summary, SummaryContent};
use serde_json::json;

#[test]
fn job_file_overrides_only_the_keys_that_it_has() {
    assert_eq!(JobSettings::from_toml("").unwrap(), JobSettings::default());

    let text = "\u{feff}[rank]\r\niterations = 5\r\n[retention]\r\nmax_age = \"7d\"\r\n";
    let settings = JobSettings::from_toml(text).unwrap();
    assert_eq!(
        (settings.rank.iterations, settings.rank.damping_percent),
        (5, 85)
    );
    assert_eq!(
        settings.retention.max_age,
        Some(Duration::from_secs(7 * 86_400))
    );
    for settings in [settings, JobSettings::default()] {
        assert_eq!(
            JobSettings::from_stored_toml(&settings.to_toml()).unwrap(),
            settings.with_default_scale(RankScale::Proportional)
        );
    }
}

#[test]
fn stored_job_file_without_a_scale_is_stepwise() {
    let settings = JobSettings::from_stored_toml("[rank]\niterations = 30").unwrap();
    assert_eq!(settings.rank.scale, Some(RankScale::Stepwise));
}

#[test]
fn job_file_errors_name_the_key() {
    let cases = [
        ("[rank]\niteration = 5", "unknown field `iteration`"),
        ("[ranks]", "unknown field `ranks`"),
        ("[trending]\ntop_k = -1", "top_k"),
        (
            "[rank]\ndamping_percent = 101",
            "rank.damping_percent must be between 0 and 100, got 101",
        ),
        ("[retention]\nmax_age = \"soon\"", "max_age"),
        ("parameters.limit = inf", "parameters.limit is invalid"),
        (
            "parameters.a = { b = [1.0, nan] }",
            "parameters.a is invalid",
        ),
    ];
    for (text, expected_message) in cases {
        let message = JobSettings::from_toml(text).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn summary_survives_json_and_binary_encoding() {
    let document = json!({
        "status": "complete", "epoch": 1, "sealed_at": "2027-01-07T12:00:00.250Z",
        "event_count": 4, "edge_count": 5, "account_count": 5, "community_count": 1,
        "units_per_seed": 4194304, "total_rank_units": 19009493,
        "digests": {"communities": "70fa18ce40874260", "rank": "c1b1e89380170b15", "trending": "0000000000000000"},
        "top_ranks": [{"account": "18446744073709551615", "rank_units": 6052919, "rank": 6052919.0 / 19009493.0}],
        "top_communities": [{"community": "1", "size": 5, "trending": [{"topic": "café", "count": 1}]}],
    });
    let summary: Summary = serde_json::from_value(document.clone()).unwrap();
    assert_eq!(serde_json::to_value(&summary).unwrap(), document);

    let payload = summary.content.encode();
    assert_eq!(SummaryContent::decode(&payload).unwrap(), summary.content);
    assert!(SummaryContent::decode(&payload[..payload.len() - 1]).is_err());
}

#[test]
fn saved_batch_header_survives_encoding() {
    let header = SavedBatchHeader {
        epoch: 1 << 40,
        partition: 7,
        offset: u64::MAX,
        byte_count: 13,
    };
    assert_eq!(SavedBatchHeader::decode(&header.encode()), header);
}

#[test]
fn error_code_of_a_newer_server_is_readable() {
    let code: ErrorCode = serde_json::from_value(json!("added_later")).unwrap();
    assert_eq!(code, ErrorCode::Unknown);
}
