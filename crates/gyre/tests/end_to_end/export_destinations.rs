//! What an export does to the file or the terminal that receives it.

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io::Read;
use std::os::fd::FromRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;
use std::ptr::{null, null_mut};
use std::sync::mpsc::channel;

use axum::body::Body;
use axum::routing::{MethodRouter, get};
use futures::{StreamExt, stream};
use tokio::runtime::Runtime;

use crate::support::*;

/// Returns the command that exports an epoch from a server on `runtime`, which answers with `handler`.
fn create_export_command(runtime: &Runtime, handler: MethodRouter) -> Command {
    let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
    let mut command = create_command(env!("CARGO_BIN_EXE_gyre"));
    command
        .args(["export", "--epoch=7", "--url"])
        .arg(listener.local_addr().unwrap().to_string());
    let router = axum::Router::new().route("/v1/epochs/7/export", handler);
    runtime.spawn(axum::serve(listener, router).into_future());
    command
}

#[test]
fn replaced_file_keeps_its_mode() {
    let (runtime, directory) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("private");
    (File::create(&path)
        .unwrap()
        .set_permissions(Permissions::from_mode(0o600)))
    .unwrap();
    let mut command = create_export_command(&runtime, get(async || "{\"end\":true}\n"));
    assert!(command.arg("-o").arg(&path).status().unwrap().success());
    let metadata = fs::metadata(&path).unwrap();
    assert_eq!((metadata.mode() & 0o777, metadata.len()), (0o600, 13));
}

#[test]
fn killed_export_leaves_no_file() {
    let (runtime, directory) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let (request_sender, request_receiver) = channel();
    let send_endless_body = move || {
        _ = request_sender.send(());
        let chunks = stream::iter([Ok::<_, Infallible>("{}\n")]).chain(stream::pending());
        std::future::ready(Body::from_stream(chunks))
    };
    let mut command = create_export_command(&runtime, get(send_endless_body));
    let mut process = command
        .arg("-o")
        .arg(directory.path().join("export"))
        .spawn()
        .unwrap();
    let request = request_receiver.recv_timeout(std::time::Duration::from_secs(60));
    process.kill().unwrap();
    process.wait().unwrap();
    request.unwrap();
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn terminal_receives_no_control_characters() {
    let runtime = Runtime::new().unwrap();
    let body = "{\"topic\":\"\u{9b}2J\"}\n{\"end\":true}\n";
    let (mut controller, mut terminal) = (0, 0);
    // SAFETY: The call fills both descriptors, which nothing else owns.
    let (mut controller, terminal) = unsafe {
        assert_eq!(
            libc::openpty(&mut controller, &mut terminal, null_mut(), null(), null()),
            0
        );
        (File::from_raw_fd(controller), File::from_raw_fd(terminal))
    };
    let mut command = create_export_command(&runtime, get(async move || body));
    assert!(command.stdout(terminal).status().unwrap().success());
    let expected_text = r#"{"topic":"\u009b2J"}"#;
    let mut text = vec![0; expected_text.len()];
    controller.read_exact(&mut text).unwrap();
    assert_eq!(String::from_utf8_lossy(&text), expected_text);
}

#[test]
fn errors_and_warnings_have_no_control_characters() {
    let directory = tempfile::tempdir().unwrap();
    // The first part causes a warning, and the second an error.
    for (name, content) in [("\x1b[2J", ""), ("\x1b[3J", "1,2\n3\n")] {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let error = run_gyre(directory.path(), "reference --edges .").unwrap_err();
    assert!(
        error.contains(r"\u001b[2J") && error.contains(r"\u001b[3J"),
        "{error:?}"
    );
}
