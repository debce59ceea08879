//! Nodes that return with empty disks.

use crate::support::{Deployment, Load, list_files, wait_until};

#[test]
fn next_disk_may_be_lost_as_soon_as_redundancy_is_full() {
    let mut deployment = Deployment::start(3, "--spares 2");
    let apis = deployment.list_apis(3);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    apis[0].wait_until_healthy(3);
    for index in [2, 0, 1, 2, 1, 0] {
        deployment.wipe_node(index);
        deployment.start_node(index);
        wait_until("full redundancy with the new process", || {
            let status = apis[(index + 1) % 3].get_with_retries("/v1/status");
            let status = status.expect_json();
            status["redundancy"] == "full"
                && status["nodes"][index]["pid"] == deployment.processes[&index].pid()
        });
        let paths = list_files(&deployment.get_path(&format!("node-{index}/log")));
        let mut files = paths.iter().flat_map(std::fs::read);
        assert!(
            files.any(|bytes| String::from_utf8_lossy(&bytes).contains("topic-")),
            "redundancy is full, but node {index} stores no event"
        );
    }
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}
