//! An application with its job file, as the job that a cluster runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{
    DEFAULT_BYTES_PER_EVENT, Dataflow, DecodeError, Epoch, Grid, Job, LayoutRequest, QueryHandler,
    SnapshotRule, Worker, WorkerLayout, catch_panic,
};
use gyre_model::JobSettings;
use gyre_model::api::ResultTotals;

use crate::results::{self, ResultHandler};
use crate::{Application, BaseJob, ConfigurationError, JobBuilder, ResultReader};

/// The version of the checkpoint tables and exchanged records of this crate and of
/// `gyre-collections`, and of the summary payload.
const RESULT_FORMAT_VERSION: u32 = 1;

/// Returns the names of the results in a job's `identity`, or `None` if the job is built in.
pub fn list_result_names(identity: &[(String, String)]) -> Option<Vec<&str>> {
    let (_, names) = identity.iter().find(|(key, _)| key == "results")?;
    Some(names.split_terminator(',').collect())
}

/// An [`Application`] with its settings.
pub struct ConfiguredJob {
    application: Application,
    settings: JobSettings,
    identity: Vec<(String, String)>,
    results: Vec<ResultReader>,
    snapshot_rule: Option<SnapshotRule>,
    has_classifier: bool,
    has_event_reader: bool,
    declared_window_epochs: Option<Epoch>,
    has_conflicting_snapshots: bool,
    overflowed_parameter: Option<String>,
    omitted_values: BTreeMap<String, serde_json::Value>,
    base: Option<Arc<dyn BaseJob>>,
}

impl Application {
    /// Checks `settings` and the application's declarations, by building its graph.
    ///
    /// # Errors
    ///
    /// Returns the first invalid parameter, result or link.
    pub fn configure(
        &self,
        settings: JobSettings,
    ) -> Result<Arc<ConfiguredJob>, ConfigurationError> {
        let dataflow = Dataflow::new_detached();
        let mut builder = JobBuilder::new(&dataflow, &settings.parameters);
        builder.is_identifying = true;
        if let Some(build) = self.get_build_function() {
            build(&mut builder);
        }
        if let Some(error) = builder.error {
            return Err(error);
        }
        let mut given_keys = settings.parameters.keys();
        if let Some(key) = given_keys.find(|&key| !builder.parameters.contains_key(key)) {
            return Err(ConfigurationError::UnknownParameter {
                key: key.clone(),
                known_keys: builder.parameters.into_keys().collect(),
            });
        }

        let base = self.create_base.map(|create_base| create_base(&settings));
        let mut identity = match &base {
            Some(base) => base.as_job().identity(),
            None if settings.has_social_settings() => {
                return Err(ConfigurationError::UnusedSocialSettings);
            }
            None => Vec::new(),
        };
        let results: Vec<_> = (builder.results.into_iter())
            .map(|result| result.reader)
            .collect();
        if !self.is_built_in() {
            let names: Vec<_> = results.iter().map(ResultReader::name).collect();
            let declarations = [
                ("name", self.name.clone()),
                ("version", self.version.to_string()),
                ("results", names.join(",")),
                ("result_format_version", RESULT_FORMAT_VERSION.to_string()),
            ];
            identity.retain(|(key, _)| key != "name");
            identity.splice(
                ..0,
                declarations.map(|(key, value)| (key.to_owned(), value)),
            );
            for (key, value) in builder.parameters {
                identity.push((format!("parameters.{key}"), value.to_string()));
            }
            // It comes last, because every other difference makes a clearer error.
            let graph_hash = format!("{:016x}", dataflow.hash_graph());
            identity.push(("operator_graph".to_owned(), graph_hash));
        }
        let base_rule = (base.as_ref()).and_then(|base| base.as_job().get_snapshot_rule());
        let snapshot_rule = match base_rule {
            Some(rule) if self.is_built_in() => Some(rule),
            Some(rule) => builder.window_epochs.map(|window_epochs| SnapshotRule {
                window_epochs: window_epochs.max(rule.window_epochs),
                filters: None,
                ..rule
            }),
            None => (builder.window_epochs.zip(builder.folding)).map(|(window_epochs, folding)| {
                SnapshotRule {
                    window_epochs,
                    folding,
                    filters: None,
                }
            }),
        };
        let job = ConfiguredJob {
            snapshot_rule,
            overflowed_parameter: builder.overflowed_parameter,
            omitted_values: builder.omitted_values,
            has_conflicting_snapshots: builder.has_conflicting_snapshots,
            has_classifier: builder.classifier_id.is_some(),
            has_event_reader: builder.has_event_reader.get(),
            declared_window_epochs: builder.window_epochs,
            base,
            application: self.clone(),
            settings,
            identity,
            results,
        };
        if !self.is_built_in() {
            Worker::check_layout(&job, &Grid::for_worker_count(1).into())?;
        }
        Ok(Arc::new(job))
    }
}

impl ConfiguredJob {
    /// Checks that no parameter has overflowed, since the identity cannot tell infinities from `None`.
    ///
    /// # Errors
    ///
    /// Returns a message that names the key.
    pub fn check_parameter_ranges(&self) -> Result<(), String> {
        match &self.overflowed_parameter {
            Some(key) => Err(format!(
                "parameters.{key} is invalid: a number exceeds the range of f32"
            )),
            None => Ok(()),
        }
    }

    /// Checks that snapshots keep all events that the job has declared to matter.
    ///
    /// # Errors
    ///
    /// Returns a message that names the remedy.
    pub fn check_snapshot_declaration(&self) -> Result<(), String> {
        if self.has_conflicting_snapshots {
            return Err(
                "a call of enable_snapshots replaces a longer window or another function; \
                call it once, for all results"
                    .to_owned(),
            );
        }
        if self.base.is_some() && self.has_classifier {
            return Err("an extension's snapshots hold only edges and seeds, whatever the function of \
                job.enable_snapshots returns; remove that call, or use social.enable_snapshots if those suffice"
                .to_owned());
        }
        Ok(())
    }

    /// Returns the key of a parameter for which `other` gives another value that the identity omits.
    /// A value that only one job gives may be a default, or have an alias.
    pub fn find_unidentified_difference(&self, other: &Self) -> Option<&String> {
        fn has_conflict(first: &serde_json::Value, second: &serde_json::Value) -> bool {
            match first.as_object().zip(second.as_object()) {
                Some((fields, others)) => (fields.iter())
                    .any(|(key, it)| others.get(key).is_some_and(|other| has_conflict(it, other))),
                None => first != second,
            }
        }
        self.omitted_values.iter().find_map(|(key, value)| {
            has_conflict(value, other.omitted_values.get(key)?).then_some(key)
        })
    }

    /// Returns the job's definition.
    pub fn application(&self) -> &Application {
        &self.application
    }

    /// Returns the content of the job file.
    pub fn settings(&self) -> &JobSettings {
        &self.settings
    }

    /// Returns the executable's job, or its base job if `is_built_in`, with the settings in `job_file`.
    ///
    /// # Errors
    ///
    /// Returns a message that names the invalid key, or that of a panic in the job's code.
    pub fn configure_version(
        &self,
        is_built_in: bool,
        job_file: &str,
    ) -> Result<Arc<Self>, String> {
        let settings =
            JobSettings::from_stored_toml(job_file).map_err(|error| error.to_string())?;
        let application = self.application.select_extent(is_built_in);
        catch_panic(|| application.configure(settings))
            .map_err(|message| format!("the job panicked while it built its graph: {message}"))?
            .map_err(|error| error.to_string())
    }

    /// Returns how a snapshot can replace old input, unless the job needs it from epoch 0.
    pub fn snapshot_rule(&self) -> Option<&SnapshotRule> {
        self.snapshot_rule.as_ref()
    }

    /// Returns the named results, in the order they were published.
    pub fn results(&self) -> &[ResultReader] {
        &self.results
    }

    /// Returns the result that is called `name`.
    pub fn find_result(&self, name: &str) -> Option<&ResultReader> {
        self.results.iter().find(|result| result.name() == name)
    }

    /// Decodes the event count and the named results' summaries from an epoch's `output`.
    ///
    /// # Errors
    ///
    /// Fails if `output` is not from this job, or the job [is built in](Application::is_built_in).
    pub fn decode_totals(&self, output: &[u8]) -> Result<ResultTotals, DecodeError> {
        results::decode_totals(
            output,
            &Vec::from_iter(self.results.iter().map(ResultReader::name)),
        )
    }

    /// Returns the base job if the application adds nothing to it.
    fn get_unextended_job(&self) -> Option<&dyn Job> {
        let base = self.base.as_ref()?;
        self.application.is_built_in().then(|| base.as_job())
    }
}

impl Job for ConfiguredJob {
    fn identity(&self) -> Vec<(String, String)> {
        self.identity.clone()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        if let Some(job) = self.get_unextended_job() {
            return Box::new(ResultHandler::new(Vec::new(), Some(job.build(dataflow))));
        }
        dataflow.declare_lossless_crate(env!("CARGO_CRATE_NAME"));
        dataflow.declare_lossless_crate("gyre_model");
        let mut builder = JobBuilder::new(dataflow, &self.settings.parameters);
        let (mut base_summaries, mut base_handler) = (None, None);
        if let Some(base) = &self.base {
            let operators = base.build_operators(dataflow);
            (base_summaries, base_handler) = (Some(operators.summaries), Some(operators.handler));
            builder.base_streams = Some(operators.streams);
        }
        if let Some(build) = self.application.get_build_function() {
            build(&mut builder);
        }
        results::build_summary(dataflow, &builder.results, base_summaries.as_ref());
        Box::new(ResultHandler::new(builder.results, base_handler))
    }

    fn list_layouts(&self, request: &LayoutRequest) -> Vec<WorkerLayout> {
        (self.base.as_ref()).map_or_else(Vec::new, |base| base.as_job().list_layouts(request))
    }

    fn estimate_base_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        (self.base.as_ref()).map_or(DEFAULT_BYTES_PER_EVENT, |base| {
            base.as_job().estimate_base_bytes_per_event(layout)
        })
    }

    fn estimate_disk_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        (self.base.as_ref()).map_or(2 * DEFAULT_BYTES_PER_EVENT, |base| {
            base.as_job().estimate_disk_bytes_per_event(layout)
        })
    }

    fn get_load_limits(&self, layout: &WorkerLayout) -> Option<gyre_dataflow::LoadLimits> {
        self.base.as_ref()?.as_job().get_load_limits(layout)
    }

    fn get_snapshot_rule(&self) -> Option<SnapshotRule> {
        self.snapshot_rule.clone()
    }

    fn get_replay_filters(&self) -> Option<gyre_dataflow::EventFilters> {
        // No stream of the base job's results depends on an expiring event.
        let base = self.base.as_ref().filter(|_| !self.has_event_reader)?;
        base.as_job().get_replay_filters()
    }

    fn resume_from_snapshot(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Arc<dyn Job>, DecodeError> {
        if self.snapshot_rule.is_none() {
            return Err(DecodeError::new(
                "this build of the job does not enable snapshots",
            ));
        }
        let mut job =
            (self.application.configure(self.settings.clone())).map_err(DecodeError::new)?;
        if let Some(base) = &self.base {
            // The changes of the window's first epoch depend on the results of the epoch before.
            let window_epochs = self.declared_window_epochs.unwrap_or(0);
            let first_base_epoch = first_exact_epoch.saturating_sub(window_epochs);
            Arc::get_mut(&mut job).expect("job is new").base =
                Some(base.resume(epoch, stored_output, stored_identity, first_base_epoch)?);
        }
        Ok(job)
    }

    fn reconfigure(
        &self,
        identity: &[(String, String)],
        job_file: &str,
    ) -> Result<Arc<dyn Job>, String> {
        let job = self.configure_version(list_result_names(identity).is_none(), job_file)?;
        // The node that stored `identity` may run another accepted build, with other defaults.
        for (key, expected) in identity {
            if let Some(name) = key.strip_prefix("parameters.")
                && !job.settings.parameters.contains_key(name)
                && let Some((_, actual)) = job.identity.iter().find(|it| it.0 == *key)
                && actual != expected
            {
                return Err(format!(
                    "{key} is {expected} in the cluster, but this build's default is {actual}; \
                     set it in the job file"
                ));
            }
        }
        Ok(job)
    }

    fn configure_base(&self, job_file: Option<&str>) -> Result<Arc<dyn Job>, String> {
        let settings =
            job_file.map_or_else(|| Ok(self.settings.clone()), JobSettings::from_stored_toml);
        let mut settings = settings.map_err(|error| error.to_string())?;
        settings.parameters.clear();
        let job = self.application.select_extent(true).configure(settings);
        Ok(job.map_err(|error| error.to_string())?)
    }

    fn estimate_min_rebuild_bytes(&self, output: &[u8]) -> u64 {
        (self.base.as_ref()).map_or(0, |base| base.as_job().estimate_min_rebuild_bytes(output))
    }

    fn is_from_same_input(&self, stored_output: &[u8], output: &[u8]) -> bool {
        match &self.base {
            Some(base) => base.as_job().is_from_same_input(stored_output, output),
            None => {
                let counts = [stored_output, output].map(results::decode_event_count);
                matches!(counts, [Ok(expected), Ok(actual)] if expected == actual)
            }
        }
    }

    fn is_output_expected(&self, stored_output: &[u8], output: &[u8]) -> bool {
        let has_same_totals = self.application.is_built_in()
            || results::find_encoded_totals(stored_output) == results::find_encoded_totals(output);
        // An earlier release has stored the base job's summary in another format.
        stored_output == output
            || has_same_totals
                && (self.base.as_ref())
                    .is_some_and(|base| base.as_job().is_output_expected(stored_output, output))
    }
}
