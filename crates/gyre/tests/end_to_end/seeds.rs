//! Changes of the seeds that are expensive enough to be prepared.

use gyre_model::mix;
use serde_json::Value;

use crate::support::*;

#[test]
fn prepared_seed_takes_effect_in_the_epoch_of_its_receipt_and_its_hints_are_invisible() {
    // These are about the smallest values with which a seed is prepared.
    let job = "[rank]\niterations = 3\nunits_per_seed = 4194304\n";
    let edges = (0..4_300_000).map(|it| format!("{} {}\n", it % 50_000, mix(it) % 50_000));
    let edges = String::from_iter(edges);
    let files = [("job.toml", job), ("edges", &edges), ("seeds", "1\n")];
    let options = "--job job.toml --edges edges --seeds seeds --group base=2 --group rank=2x1";
    let cluster = Cluster::start_with_files(3, &files, options);
    let api = cluster.get_api(0);
    let get_field = |reply: &Value, name: &str| reply[name].as_u64().unwrap();
    let mut checked_epochs = Vec::new();
    for (sequence, event_type) in [(0, "add_seed"), (1, "remove_seed")] {
        let open_epoch = get_field(&api.get("/v1/log").expect_json(), "open_epoch");
        let path = format!("/v1/events?producer=seeds&sequence={sequence}");
        let body = format!(r#"{{"type":"{event_type}","source":7}}"#);
        let receipt = api.post(&path, &body).expect_json();
        let epoch = get_field(&receipt, "epoch");
        assert!(epoch >= open_epoch + 6, "{open_epoch}, {receipt}");
        assert_eq!(api.post(&path, &body).expect_json(), receipt);

        let [previous, current] = [epoch - 1, epoch].map(|it| api.wait_for_summary(it));
        assert_eq!([&previous["event_count"], &current["event_count"]], [0, 1]);
        assert_ne!(previous["total_rank_units"], current["total_rank_units"]);
        let events = api.get(&format!("/v1/events?from_epoch={open_epoch}"));
        assert_eq!(events.expect_json_lines().len(), 1);
        checked_epochs.extend([epoch - 1, epoch].map(|it| it.to_string()));
    }
    cluster.run_client(1, &format!("verify --epoch {}", checked_epochs.join(",")));
}
