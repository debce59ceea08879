//! The recomputation of an extension's results, which only the extension's own binary can do.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use gyre_model::JobSettings;
use gyre_model::api::ResultSummary;

/// A run of this binary's job from epoch 0.
pub trait ExtensionReplay {
    /// Adds a batch in the binary encoding to the open epoch.
    fn push_batch(&mut self, event_count: u32, payload: Vec<u8>);

    /// Computes the named results of the open epoch, and opens the next.
    ///
    /// # Errors
    ///
    /// Fails if the job does.
    fn finish_epoch(&mut self) -> Result<BTreeMap<String, ResultSummary>>;
}

/// Starts this binary's job with the given settings. Fails unless it has exactly the named results.
pub type ExtensionFactory =
    Arc<dyn Fn(&JobSettings, &[&str]) -> Result<Box<dyn ExtensionReplay>> + Send + Sync>;
