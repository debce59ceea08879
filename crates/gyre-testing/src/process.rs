//! Processes of a Gyre binary.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use crate::{wait_for, wait_until};

/// Returns a command whose process is killed when the thread that spawns it ends, so that an
/// aborted test leaves nothing running.
///
/// `setpriv` of util-linux sets that up, because `pre_exec` would replace `posix_spawn` with `fork`.
/// A fork write-protects the memory of all concurrent tests, and their page faults then wait for the
/// next fork, which stalls the servers that run inside the test process.
pub fn create_command(program: impl AsRef<OsStr>) -> Command {
    if !cfg!(target_os = "linux") {
        return Command::new(program);
    }
    // `Command` also forks if it must search a modified `PATH`.
    let mut command = Command::new("/usr/bin/setpriv");
    command.args(["--pdeathsig", "KILL", "--"]).arg(program);
    command
}

/// A running command. It is killed when it is dropped, or when the thread that started it ends.
pub struct Process {
    child: Child,
    output: Arc<Mutex<String>>,
    output_reader: Option<JoinHandle<()>>,
}

impl Process {
    /// Runs `gyre` in `directory` with the space-separated `arguments`.
    pub fn spawn(directory: &Path, arguments: &str) -> Self {
        Self::spawn_program(&find_gyre(), directory, arguments)
    }

    /// Runs `program` in `directory` with the space-separated `arguments`. Those of the form
    /// `UPPER_CASE=VALUE` are its whole environment instead.
    pub fn spawn_program(program: &Path, directory: &Path, arguments: &str) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        let words = arguments.split_whitespace();
        let child = create_command(program)
            .args(words.clone().filter(|word| parse_variable(word).is_none()))
            .current_dir(directory)
            .env_clear()
            .env("XDG_STATE_HOME", directory.join(".state"))
            .envs(words.filter_map(parse_variable))
            .stdin(Stdio::null())
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .spawn()
            .unwrap();
        let (output, pid) = (Arc::<Mutex<String>>::default(), child.id());
        println!("[{pid}] $ {} {arguments}", program.display());
        let shared_output = Arc::clone(&output);
        let output_reader = std::thread::spawn(move || {
            for line in BufReader::new(reader).lines().map_while(Result::ok) {
                println!("[{pid}] {line}");
                shared_output.lock().unwrap().push_str(&(line + "\n"));
            }
        });
        Self {
            child,
            output,
            output_reader: Some(output_reader),
        }
    }

    /// Returns the process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns what the process has printed so far.
    pub fn get_output(&self) -> String {
        self.output.lock().unwrap().clone()
    }

    /// Waits until the process has printed `text`.
    #[track_caller]
    pub fn wait_for_output(&mut self, text: &str) {
        wait_until(text, || {
            let has_ended = self
                .output_reader
                .as_ref()
                .is_none_or(JoinHandle::is_finished);
            let is_found = self.output.lock().unwrap().contains(text);
            assert!(
                is_found || !has_ended,
                "the process ended without printing {text:?}"
            );
            is_found
        });
    }

    /// Waits for the exit, and returns its status and both output streams.
    #[track_caller]
    pub fn wait_for_exit(&mut self) -> (ExitStatus, String) {
        let status = wait_for("the process to exit", || self.child.try_wait().unwrap());
        if let Some(reader) = self.output_reader.take() {
            reader.join().unwrap();
        }
        (status, self.get_output())
    }

    /// Sends `signal` and waits for the exit.
    #[track_caller]
    pub fn stop(&mut self, signal: i32) -> ExitStatus {
        send_signal(self.child.id(), signal);
        self.wait_for_exit().0
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn parse_variable(word: &str) -> Option<(&str, &str)> {
    let is_name = |name: &str| {
        name.bytes()
            .all(|byte| byte.is_ascii_uppercase() || byte == b'_')
    };
    word.split_once('=').filter(|(name, _)| is_name(name))
}

/// Returns the `gyre` binary, which Cargo names only to the integration tests of the `gyre` crate.
pub(crate) fn find_gyre() -> PathBuf {
    let path = std::env::var_os("CARGO_BIN_EXE_gyre");
    path.expect("CARGO_BIN_EXE_gyre must be the path of the gyre binary")
        .into()
}

/// Runs a command of `gyre` as [`run_program`] does.
#[track_caller]
pub fn run_gyre(directory: &Path, arguments: &str) -> Result<String, String> {
    run_program(&find_gyre(), directory, arguments)
}

/// Runs a command to its end. Returns its output, as an error if it failed.
#[track_caller]
pub fn run_program(program: &Path, directory: &Path, arguments: &str) -> Result<String, String> {
    let (status, output) = Process::spawn_program(program, directory, arguments).wait_for_exit();
    if status.success() {
        Ok(output)
    } else {
        Err(output)
    }
}

/// Sends `signal` to a process that the test started, directly or through `gyre up`.
pub fn send_signal(pid: u32, signal: i32) {
    // SAFETY: `kill` takes no pointers.
    let result = unsafe { libc::kill(pid as i32, signal) };
    assert_eq!(result, 0, "cannot signal process {pid}");
}

/// Stops the process `pid`, and waits until all of its threads have stopped.
///
/// `kill` returns before that, and a thread that is still running can answer a request.
pub fn pause_process(pid: u32) {
    send_signal(pid, libc::SIGSTOP);
    wait_until("all threads to stop", || {
        let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        threads.all(|thread| {
            let status = std::fs::read_to_string(thread.unwrap().path().join("status"));
            status.is_ok_and(|status| status.contains("State:\tT"))
        })
    });
}
