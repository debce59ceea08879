//! Verifies stored runs in the background, so that corruption is repaired before a restore.

use std::time::Duration;

use gyre_protocol::Instant;
use gyre_protocol::checkpoint::RunId;

use super::SLICE_LENGTH;
use super::catalog::Catalog;
use super::directory::RunDirectory;
use super::run::{RunError, RunVerifier};

/// The pause after each slice of a periodic pass, which limits it to about 8 MB/s.
const SLICE_INTERVAL: Duration = Duration::from_millis(16);

/// Reads all runs of a worker at startup and then periodically.
pub struct Scrubber {
    pass_interval: Duration,
    /// The runs that remain in this pass, next one last.
    queue: Vec<RunId>,
    verifier: Option<RunVerifier>,
    /// Whether the pass runs without pauses, because a run is suspected to be corrupt.
    is_urgent: bool,
    deadline: Instant,
}

impl Scrubber {
    /// Creates a scrubber that pauses for `pass_interval` between passes.
    pub fn new(pass_interval: Duration) -> Self {
        Self {
            pass_interval,
            queue: Vec::new(),
            verifier: None,
            is_urgent: false,
            deadline: Instant::ZERO,
        }
    }

    /// Returns when the next slice is due.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Verifies `run` next and without pauses.
    pub fn prioritize_run(&mut self, now: Instant, run: RunId) {
        if self.queue.last() != Some(&run) {
            self.queue.push(run);
            self.verifier = None;
        }
        self.is_urgent = true;
        self.deadline = now;
    }

    /// Verifies a slice if one is due.
    pub fn verify_slice(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        directory: &RunDirectory,
    ) -> Result<(), RunError> {
        if now < self.deadline {
            return Ok(());
        }
        if self.queue.is_empty() {
            self.queue.extend(catalog.iterate_runs().map(|run| run.id));
        }
        let result = match self.queue.last() {
            Some(&run) if catalog.contains(run) => self.verify_run_slice(run, directory),
            _ => Ok(true),
        };
        if !matches!(result, Ok(false)) {
            self.queue.pop();
            self.verifier = None;
            self.is_urgent = false;
        }
        self.deadline = match (self.queue.is_empty(), self.is_urgent) {
            (true, _) => now + self.pass_interval,
            (false, true) => now,
            (false, false) => now + SLICE_INTERVAL,
        };
        result.map(drop)
    }

    fn verify_run_slice(&mut self, run: RunId, directory: &RunDirectory) -> Result<bool, RunError> {
        let verifier = match &mut self.verifier {
            Some(verifier) => verifier,
            None => self
                .verifier
                .insert(RunVerifier::new(directory.open_run(run)?)),
        };
        verifier.verify_slice(SLICE_LENGTH)
    }
}
