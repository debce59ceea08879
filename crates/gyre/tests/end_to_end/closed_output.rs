//! Commands whose output nobody reads, as in `gyre init 2>&1 | head -0`.

use std::fs;

use crate::support::{Cluster, MANUAL_SEAL_JOB, create_command};

#[test]
fn commands_finish_their_work_and_keep_their_exit_code() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    for (name, text) in [
        ("hosts", "127.0.0.1\n"),
        ("edges", "A title, which causes a warning\n1 2\n"),
        ("events", r#"{"type":"follow","source":2,"target":3}"#),
    ] {
        fs::write(cluster.path().join(name), text).unwrap();
    }
    let get_exit_code = |arguments: &str| {
        let (_, writer) = std::io::pipe().unwrap();
        let status = create_command(env!("CARGO_BIN_EXE_gyre"))
            .args(arguments.split(' '))
            .env("GYRE_URL", cluster.ports.get_address(0))
            .current_dir(cluster.path())
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .status();
        status.unwrap().code()
    };
    assert_eq!(get_exit_code("load edges --finish"), Some(0));
    assert_eq!(cluster.get_api(0).wait_for_summary(0)["edge_count"], 1);
    for arguments in [
        "--help",
        "completions bash",
        "init --hosts hosts",
        "generate --edges 1k --epochs 1 -o generated",
        "reference --edges edges",
        "send events --wait",
        "status",
        "watch",
        "query",
        "export",
        "verify --epoch 0,1",
        "prune --before-epoch 1",
        "drain 2 --cancel",
    ] {
        assert_eq!(get_exit_code(arguments), Some(0), "{arguments}");
    }
    assert_eq!(get_exit_code("remove 9"), Some(1));
}
