//! Values just above a limit get an error.

use reqwest::Method;

use crate::support::*;

#[test]
fn overflowing_max_age_is_rejected() {
    let cluster = Cluster::start_with_files(1, &[], "");
    let api = cluster.get_api(0);
    let path = "/v1/settings/retention.max_age?value=";
    (api.send_with_retries(Method::PUT, &format!("{path}1h"))).expect_json();
    let request = api.create_request(Method::PUT, &format!("{path}{}s%201000ms", u64::MAX));
    let status = Reply::try_receive(request).map(|reply| reply.status);
    assert_eq!(status, Some(400), "the duration is not rejected with 400");
}

#[test]
fn every_header_above_the_limit_is_rejected() {
    let cluster = Cluster::start_with_files(1, &[], "");
    let address = cluster.ports.get_address(0);
    // The boundaries of the node's reads vary, so a single length can be rejected by chance.
    for byte_count in (64 << 10..100 << 10).step_by(128) {
        let padding = "x".repeat(byte_count);
        let header =
            format!("GET /v1/job HTTP/1.1\r\nHost: {address}\r\nPadding: {padding}\r\n\r\n");
        let status = read_status(open_connection(&address, header.as_bytes()));
        assert_ne!(
            status,
            Some(200),
            "the oversized header is accepted: {byte_count} bytes"
        );
    }
}

#[test]
fn job_file_with_an_overflowing_max_age_is_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let job_file = format!("[retention]\nmax_age = \"{}s 1000ms\"\n", u64::MAX);
    std::fs::write(directory.path().join("job.toml"), job_file).unwrap();
    let error = run_gyre(directory.path(), "up --job job.toml").unwrap_err();
    assert!(error.contains("is not a duration"), "{error}");
}
