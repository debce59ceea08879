//! Summaries that only a cluster of release 0.1.0 can be configured for.

use serde_json::json;

use crate::support::*;

/// The summary of 500 communities with 500 topics of 256 bytes exceeds 60 MiB.
#[test]
fn cluster_with_a_large_top_k_completes_its_largest_summary() {
    // Release 0.1.0 accepted this `top_k`, which `gyre init` rejects.
    let deployment = spawn_with_edited_bundle(1, "", |config| {
        config["job_file"] = json!(format!("{MANUAL_SEAL_JOB}[trending]\ntop_k = 500\n"));
        let identity = config["cluster"]["job_identity"].as_array_mut().unwrap();
        identity.retain(|pair| pair[0] != "rank.scale");
        let entry = identity.iter_mut().find(|it| it[0] == "trending.top_k");
        entry.unwrap()[1] = json!("500");
    });
    let api = deployment.get_api(0);
    api.wait_until_ready();
    let topics = Vec::from_iter((0..500).map(|index| format!("{index:0256}")));
    for sources in Vec::from_iter(0..500).chunks(50) {
        let events = sources.iter().flat_map(|source| {
            (topics.chunks(50))
                .map(move |topics| json!({"type": "message", "source": source, "topics": topics}))
                .chain([json!({"type": "follow", "source": source, "target": source + 500})])
        });
        api.send_events("/v1/events", events);
    }
    api.seal_epoch(1);
    wait_until("epoch 1 to complete", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("the summary of epoch 1 has"),
            "the large summary has stopped the job: {causes}"
        );
        status["complete_epoch"] == 1
    });
}
