//! Runs the commands of `docs/bot-rings.md` against the demo.

use std::path::Path;

use crate::support::*;

const GUIDE: &str = include_str!("../../../../docs/bot-rings.md");

#[test]
fn guide_leads_from_the_view_to_the_deletion_of_the_ring() {
    let blocks = GUIDE.split("```sh\n").skip(1);
    let mut scripts = blocks.map(|block| block.split_once("```").unwrap().0);
    assert_eq!(scripts.next(), Some("gyre up --demo\n"));
    let (cluster, receiver) = (
        Cluster::start_with_files(3, &[], "--demo"),
        WebhookReceiver::start(0),
    );
    let directory = Path::new(env!("CARGO_BIN_EXE_gyre")).parent().unwrap();
    let variables = format!(
        "PATH={}:/usr/bin:/bin GYRE_URL={} ALERT_URL={}",
        directory.display(),
        cluster.ports.get_address(0),
        receiver.url
    );
    let mut script_count = 0;
    let mut spawn_script = |prefix: &str| {
        script_count += 1;
        let name = format!("step-{script_count}.sh");
        let script = format!("{prefix}{}", scripts.next().unwrap());
        std::fs::write(cluster.path().join(&name), script).unwrap();
        let arguments = format!("{variables} -e -o pipefail {name}");
        Process::spawn_program(Path::new("/bin/bash"), cluster.path(), &arguments)
    };
    let expect_output = |mut process: Process, texts: &[&str]| {
        let (status, output) = process.wait_for_exit();
        assert!(
            status.success() && texts.iter().all(|text| output.contains(text)),
            "{output}"
        );
        output
    };
    let list_rows = || {
        let requests = receiver.list_requests().into_iter();
        Vec::from_iter(
            requests.flat_map(|request| request.body["changes"].as_array().unwrap().clone()),
        )
    };
    let wait_for_size = |size: u64| {
        wait_until(&format!("an alert with size {size}"), || {
            let last_row = list_rows()
                .into_iter()
                .rfind(|row| row["group"] == "7000000");
            last_row.is_some_and(|row| row["size"] == size)
        });
    };

    expect_output(spawn_script(""), &["view rings is defined"]);
    let _sink = spawn_script("exec ");
    wait_for_size(200);
    expect_output(spawn_script(""), &["7000000"]);
    expect_output(spawn_script(""), &["free-followers"]);
    let output = expect_output(spawn_script(""), &["7000199"]);
    assert!(output.matches("7000").count() >= 10, "{output}");
    expect_output(spawn_script(""), &[]);
    wait_for_size(0);
    assert_eq!(scripts.next(), None);
    let account = cluster
        .get_api(0)
        .get_with_retries("/v1/epochs/latest/accounts/7000042");
    assert_eq!(account.expect_json()["in_degree"], 0);
    let deletions = std::fs::read_to_string(cluster.path().join("deletions.jsonl")).unwrap();
    assert_eq!(deletions.matches(r#""source":7000"#).count(), 200);
    assert_eq!(deletions.lines().count(), 200);
    for row in list_rows() {
        assert!(row["group"].as_str().unwrap().starts_with("700"), "{row}");
    }
}
