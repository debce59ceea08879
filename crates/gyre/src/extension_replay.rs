//! Lets `gyre verify` run the job of this executable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Error, Result, ensure};
use gyre_job::{Application, LocalReplay};
use gyre_model::api::ResultSummary;
use gyre_tools::{ExtensionFactory, ExtensionReplay};

struct JobReplay(LocalReplay);

impl ExtensionReplay for JobReplay {
    fn push_batch(&mut self, event_count: u32, payload: Vec<u8>) {
        self.0.push_batch(event_count, payload);
    }

    fn finish_epoch(&mut self) -> Result<BTreeMap<String, ResultSummary>> {
        Ok(self.0.finish_epoch().map_err(Error::from_boxed)?.results)
    }
}

pub fn create_extension_factory(application: &Application) -> ExtensionFactory {
    let application = application.clone();
    Arc::new(move |settings, expected_names| {
        let job = application.configure(settings.clone())?;
        let names = BTreeSet::from_iter(job.results().iter().map(|result| result.name()));
        ensure!(
            names == BTreeSet::from_iter(expected_names.iter().copied()),
            "this binary's job {} has the named results {:?}",
            application.name(),
            Vec::from_iter(names)
        );
        Ok(Box::new(JobReplay(LocalReplay::new(job))))
    })
}
