//! Rotation of certificates and of their authority.

use std::fs;

use reqwest::Method;

use crate::support::*;

/// Three initial members and a node that joins during the rotation.
const MEMBER_COUNT: usize = 4;

fn run_step(deployment: &Deployment, step: &str) -> Result<String, String> {
    deployment.run_client(&format!("certificate --bundle bundle {step}"))
}

#[track_caller]
fn assert_refused(deployment: &Deployment, step: &str, expected: &str) {
    let read_authorities = || fs::read(deployment.get_path("bundle/authority.json")).unwrap();
    let authorities = read_authorities();
    let message = run_step(deployment, step).unwrap_err();
    assert!(message.contains(expected), "{message}");
    assert_eq!(read_authorities(), authorities);
}

fn install_and_restart(deployment: &mut Deployment, index: usize) {
    run_step(deployment, &format!("install --data-dir node-{index}")).unwrap();
    deployment.kill_node(index);
    deployment.start_node(index);
    deployment.get_api(index).wait_until_ready();
    deployment.get_api(index).wait_until_healthy(MEMBER_COUNT);
}

#[test]
fn authority_is_replaced_one_node_at_a_time_under_load() {
    let mut deployment = Deployment::start(3, "");
    let old_authority = fs::read(deployment.get_path("bundle/client/ca.pem")).unwrap();
    let old_credentials = fs::read(deployment.get_path("bundle/nodes/0.json")).unwrap();
    assert_refused(&deployment, "switch-authority", "add-authority first");
    run_step(&deployment, "add-authority").unwrap();
    assert_refused(&deployment, "retire-authority", "switch-authority first");
    let load = Load::start(deployment.list_apis(3));
    deployment.start_node(3);
    deployment.get_api(0).wait_until_healthy(MEMBER_COUNT);

    for (node_count, next_step) in [
        (3, "switch-authority"),
        (4, "retire-authority"),
        (4, "status"),
    ] {
        for index in 0..node_count {
            if next_step != "status" {
                assert_refused(&deployment, next_step, &format!("node {index} at"));
            }
            install_and_restart(&mut deployment, index);
            load.wait_for_progress(&deployment.get_api(index));
        }
        assert!(
            run_step(&deployment, "status")
                .unwrap()
                .contains("All nodes run")
        );
        run_step(&deployment, next_step).unwrap();
    }
    assert!(
        run_step(&deployment, "renew")
            .unwrap()
            .contains("node 1 at")
    );
    install_and_restart(&mut deployment, 1);
    let output = run_step(&deployment, "status").unwrap();
    assert!(
        output.contains("node 0 at") && !output.contains("node 1 at"),
        "{output}"
    );
    load.stop_and_verify(&deployment.list_apis(MEMBER_COUNT));

    let new_authority = fs::read_to_string(deployment.get_path("bundle/client/ca.pem")).unwrap();
    assert_eq!(new_authority.matches("BEGIN").count(), 1);
    for index in 0..MEMBER_COUNT {
        let path = deployment.get_path(&format!("node-{index}/tls/authority.pem"));
        assert_eq!(fs::read_to_string(path).unwrap(), new_authority);
        let api = Api::new(deployment.get_api(index).url, Some(&old_authority));
        assert!(Reply::try_receive(api.create_request(Method::GET, "/healthz")).is_none());
    }
    fs::write(deployment.get_path("bundle/nodes/0.json"), old_credentials).unwrap();
    assert_refused(&deployment, "install --data-dir node-0", "do not follow");
}
