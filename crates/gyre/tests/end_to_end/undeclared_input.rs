//! Query parameters and bodies that a route does not declare.

use reqwest::Method;
use serde_json::Value;

use crate::support::{Cluster, Reply};

/// Replaces each parameter of the path `template` with `value`.
pub fn fill_path(template: &str, value: &str) -> String {
    let segments = template.split('/');
    Vec::from_iter(segments.map(|text| if text.starts_with('{') { value } else { text })).join("/")
}

#[test]
fn every_operation_rejects_unknown_and_repeated_input() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    let check_operation = |method: Method, path: &str, operation: &Value| {
        let assert_rejected = |query: &str, body: &'static str, expected_cause: &str| {
            println!("{method} {path}?{query} {body}");
            let request = api.create_request(method.clone(), &format!("{path}?{query}"));
            let message = Reply::receive(request.body(body)).expect_error(400, "invalid_request");
            assert!(message.contains(expected_cause), "{message}");
        };
        assert_rejected("dry_run=true", "", "\"dry_run\" is unknown");
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            if parameter["in"] == "query" && parameter["schema"]["type"] != "array" {
                let name = parameter["name"].as_str().unwrap();
                assert_rejected(&format!("{name}=1&{name}=1"), "", "is repeated");
            }
        }
        let body = &operation["requestBody"];
        if body.is_null() {
            assert_rejected("", r#"{"dry_run":true}"#, "no request body");
        } else if body["content"]["application/json"].is_object() {
            assert_rejected("", r#"{"dry_run":true}"#, "unknown field `dry_run`");
        }
    };
    let description = api.get("/openapi.json").expect_json();
    for (template, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let method = method.to_uppercase().parse().unwrap();
            check_operation(method, &fill_path(template, "0"), operation);
        }
    }
}

#[test]
fn rejected_request_has_no_effect() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    let follow = r#"{"type":"follow","source":8,"target":9}"#;
    let reply = api.post("/v1/events?producer_id=a&seq=0", follow);
    let message = reply.expect_error(400, "invalid_request");
    assert!(message.contains("accepts producer, sequence"), "{message}");
    assert_eq!(api.complete_epoch()["event_count"], 0);

    api.post("/v1/prune?before_epoch=1&dry_run=true", "")
        .expect_error(400, "invalid_request");
    assert_eq!(api.wait_for_summary(0)["edge_count"], 5);

    // The built-in job has no named result.
    let message = (api.get("/v1/subscribe?key=a/1")).expect_error(404, "not_found");
    assert!(message.contains(r#"there is no result "a""#), "{message}");
    let mut events = api.subscribe("accounts=1&accounts=2,3", None);
    let accounts = &events.next().unwrap().data["accounts"];
    assert_eq!(accounts.as_array().unwrap().len(), 3);
    Reply::receive(api.create_request(Method::GET, "/healthz?").body("{}")).expect_text();
}

#[test]
fn query_parameter_that_is_not_utf8_is_rejected() {
    let cluster = Cluster::start_with_files(1, &[], "");
    let api = cluster.get_api(0);
    for query in ["producer=m%FCller", "producer=a&cursor=%C3"] {
        let reply = api.post(&format!("/v1/events?sequence=0&{query}"), "");
        let message = reply.expect_error(400, "invalid_request");
        assert!(message.contains("is not UTF-8"), "{message}");
    }
    api.send_with_retries(Method::POST, "/v1/events?sequence=0&producer=m%C3%BCller")
        .expect_json();
}
