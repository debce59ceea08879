//! What an application's `build` function declares.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use gyre_collections::Data;
use gyre_dataflow::{Dataflow, Epoch, InputFolding, Stream, WorkerLayout};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::ConfigurationError;
use crate::folding::ClassifierId;
use crate::results::PublishedResult;

const MAX_NAME_BYTES: usize = 64;

/// The round trips in which a parameter must keep its order. A hash set of two elements passes each
/// with a probability of about a half.
const ORDER_CHECK_COUNT: usize = 48;

/// Declares a job's parameters and results while one worker's dataflow is being built.
pub struct JobBuilder<'a> {
    dataflow: &'a Dataflow,
    given_parameters: &'a BTreeMap<String, Value>,
    /// The parameters that the job has read, with their effective values.
    pub(crate) parameters: BTreeMap<String, Value>,
    /// Whether `parameters` become the job's identity, and so must be equal in every process.
    pub(crate) is_identifying: bool,
    /// The key of a parameter with a number that is infinite as an `f32`.
    pub(crate) overflowed_parameter: Option<String>,
    /// For each key of `parameters`, the given values that its serialized form lacks, if any.
    pub(crate) omitted_values: BTreeMap<String, Value>,
    pub(crate) results: Vec<PublishedResult>,
    /// `None` unless the dataflow has a base job's operators.
    pub(crate) base_streams: Option<Box<dyn Any>>,
    /// Whether the application's own operators can see events, and not only the base job's results.
    pub(crate) has_event_reader: Rc<Cell<bool>>,
    /// The first invalid declaration.
    pub(crate) error: Option<ConfigurationError>,
    /// Set if the job enables snapshots.
    pub(crate) window_epochs: Option<Epoch>,
    pub(crate) folding: Option<Arc<dyn InputFolding>>,
    pub(crate) classifier_id: Option<ClassifierId>,
    /// Whether a call of `enable_snapshots` has replaced a longer window or another function.
    pub(crate) has_conflicting_snapshots: bool,
}

impl<'a> JobBuilder<'a> {
    pub(crate) fn new(dataflow: &'a Dataflow, parameters: &'a BTreeMap<String, Value>) -> Self {
        Self {
            dataflow,
            given_parameters: parameters,
            parameters: BTreeMap::new(),
            is_identifying: false,
            overflowed_parameter: None,
            omitted_values: BTreeMap::new(),
            results: Vec::new(),
            base_streams: None,
            has_event_reader: Rc::default(),
            error: None,
            window_epochs: None,
            folding: None,
            classifier_id: None,
            has_conflicting_snapshots: false,
        }
    }

    /// Serves the `(key, value)` rows of `updates` at `/v1/epochs/{epoch}/results/{name}/{key}`.
    ///
    /// `updates` is a collection, or a stream of rows with the change of their multiplicity. The
    /// result of an epoch has each row whose changes up to that epoch have a positive sum, so a key
    /// can have several values. Changes that leave a loop before it ends are served as provisional.
    ///
    /// Replies show keys and values as JSON. Workers exchange and store them in a binary encoding,
    /// which does not support serde's `tag`, `untagged`, `flatten` and `skip_serializing_if`.
    ///
    /// `name` must be unique, and consist of ASCII letters, digits, `_` and `-`; otherwise the job
    /// refuses to start.
    pub fn publish<K: Data, V: Data>(
        &mut self,
        name: &str,
        updates: impl Into<Stream<((K, V), i64)>>,
    ) {
        let updates = updates.into();
        let region = updates.scope().region_name().to_owned();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            self.report_error(ConfigurationError::InvalidResultName(name.to_owned()));
        } else if (self.results.iter()).any(|result| result.reader.name() == name) {
            self.report_error(ConfigurationError::DuplicateResult(name.to_owned()));
        } else if region != WorkerLayout::BASE_NAME {
            let name = name.to_owned();
            self.report_error(ConfigurationError::ResultInRegion { name, region });
        } else {
            let result = PublishedResult::build(self.results.len(), name, &updates);
            self.results.push(result);
        }
    }

    /// Returns the value of `key` in the job file's `[parameters]` table, or else `default`.
    ///
    /// Parameters determine results, so only `gyre deploy` changes them in a cluster. A value that is
    /// not a `T`, or a key that the job does not read, makes the job file invalid.
    ///
    /// ```
    /// use gyre_job::Application;
    /// use gyre_job::testing::{TestJob, TestOptions};
    ///
    /// let application = Application::new("large-numbers", |numbers, job| {
    ///     let minimum: u64 = job.get_parameter("minimum", 10);
    ///     let large = numbers.filter(move |&number: &u64| number >= minimum);
    ///     job.publish("large", large.map(|number| ((number, true), 1)));
    /// });
    ///
    /// let options = TestOptions { job_file: "parameters.minimum = 100", ..Default::default() };
    /// let mut job = TestJob::with_options(application, options);
    /// let epoch = job.push_epoch([50, 500]);
    /// assert_eq!(job.get_rows("large", epoch), [(500, true)]);
    /// ```
    pub fn get_parameter<T: Serialize + DeserializeOwned>(&mut self, key: &str, default: T) -> T {
        let create_error = |cause| ConfigurationError::InvalidParameter {
            key: key.to_owned(),
            cause,
        };
        let value = match self.given_parameters.get(key).map(T::deserialize) {
            Some(Ok(value)) => value,
            Some(Err(cause)) => {
                self.report_error(create_error(cause));
                default
            }
            None => default,
        };
        match serde_json::to_value(&value) {
            Ok(mut json) => {
                if (self.given_parameters.get(key)).is_some_and(|it| has_overflowed(it, &json)) {
                    self.overflowed_parameter = Some(key.to_owned());
                }
                if self.is_identifying && has_hash_order::<T>(&json) {
                    match self.given_parameters.get(key) {
                        Some(given_value) => json = given_value.clone(),
                        None => sort_arrays(&mut json),
                    }
                }
                if let Some(given_value) = self.given_parameters.get(key)
                    && let Some(values) = find_omitted_values(given_value, &json)
                {
                    self.omitted_values.insert(key.to_owned(), values);
                }
                self.parameters.insert(key.to_owned(), json);
            }
            Err(cause) => self.report_error(create_error(cause)),
        }
        value
    }

    /// Returns the worker's graph, for low-level operators, loops and regions.
    pub fn dataflow(&self) -> &'a Dataflow {
        self.has_event_reader.set(true);
        self.dataflow
    }

    /// Returns the input, and a flag that the caller must set before it passes on any event of it.
    #[doc(hidden)]
    pub fn create_base_input(
        &self,
    ) -> (
        gyre_dataflow::Stream<gyre_dataflow::InputBatch>,
        Rc<Cell<bool>>,
    ) {
        (self.dataflow.input(), Rc::clone(&self.has_event_reader))
    }

    /// Takes the [`streams`](crate::BaseOperators::streams) of the base job. There are none while the
    /// application's own operators are built in order to identify them.
    #[doc(hidden)]
    pub fn take_base_streams<T: 'static>(&mut self) -> Option<T> {
        Some(*self.base_streams.take()?.downcast().ok()?)
    }

    fn report_error(&mut self, error: ConfigurationError) {
        self.error.get_or_insert(error);
    }
}

/// Returns whether a number of `given` has become an infinite `f32`, which is null in `serialized`.
fn has_overflowed(given: &Value, serialized: &Value) -> bool {
    match given {
        Value::Array(elements) => (elements.iter())
            .zip(serialized.as_array().into_iter().flatten())
            .any(|(it, other)| has_overflowed(it, other)),
        Value::Object(fields) => (fields.iter()).any(|(key, it)| {
            serialized
                .get(key)
                .is_some_and(|other| has_overflowed(it, other))
        }),
        _ => serialized.is_null() && given.as_f64().is_some_and(|it| (it as f32).is_infinite()),
    }
}

/// Returns the parts of `given` that are absent or null in `serialized`, as after `skip_serializing`.
fn find_omitted_values(given: &Value, serialized: &Value) -> Option<Value> {
    if serialized.is_null() {
        return Some(given.clone());
    }
    // The elements of an array cannot be paired, because a set reorders them.
    let (fields, _) = given.as_object().zip(serialized.as_object())?;
    let find_part = |(key, value): (&String, &Value)| {
        Some((key.clone(), find_omitted_values(value, &serialized[key])?))
    };
    let parts = serde_json::Map::from_iter(fields.iter().filter_map(find_part));
    (!parts.is_empty()).then_some(Value::Object(parts))
}

/// Returns whether equal values of `T`, such as that of `json`, can serialize in different orders.
fn has_hash_order<T: Serialize + DeserializeOwned>(json: &Value) -> bool {
    let copy_value = |_| serde_json::to_value(T::deserialize(json).ok()?).ok();
    let mut copies = (0..ORDER_CHECK_COUNT).map_while(copy_value);
    (copies.next()).is_some_and(|first| copies.any(|copy| copy != first))
}

/// Sorts every array in `json` by the text of its elements.
fn sort_arrays(json: &mut Value) {
    match json {
        Value::Array(elements) => {
            elements.iter_mut().for_each(sort_arrays);
            elements.sort_by_cached_key(Value::to_string);
        }
        Value::Object(fields) => fields.values_mut().for_each(sort_arrays),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};

    use gyre_dataflow::Job;
    use gyre_model::JobSettings;

    use super::*;
    use crate::Application;

    /// Returns the values that the parameter `ids` has in the identity of 20 starts with `job_file`.
    fn list_identities<T>(create_default: fn() -> T, job_file: &str) -> Vec<String>
    where
        T: Serialize + DeserializeOwned + 'static,
    {
        let application = Application::new("test", move |_: Stream<u64>, job| {
            job.get_parameter("ids", create_default());
        });
        let get_value = |_| {
            let job = application.configure(JobSettings::from_toml(job_file).unwrap());
            let mut identity = job.unwrap().identity().into_iter();
            identity.find(|it| it.0 == "parameters.ids").unwrap().1
        };
        Vec::from_iter(BTreeSet::from_iter((0..20).map(get_value)))
    }

    #[test]
    fn identity_of_a_parameter_does_not_depend_on_hash_order() {
        let create_set = || HashSet::from([3_u64, 1, 2]);
        assert_eq!(list_identities(create_set, ""), ["[1,2,3]"]);
        assert_eq!(
            list_identities(create_set, "parameters.ids = [9, 4]"),
            ["[9,4]"]
        );
        let create_tuple = || (vec![0_u8], HashSet::<Vec<u8>>::new());
        let job_file = "parameters.ids = [[2, 1], [[4, 3], [3, 4]]]";
        assert_eq!(
            list_identities(create_tuple, job_file),
            ["[[2,1],[[4,3],[3,4]]]"]
        );
    }

    #[test]
    fn identity_of_an_ordered_parameter_is_its_serialized_value() {
        assert_eq!(list_identities(|| vec![3_u64, 1], ""), ["[3,1]"]);
        let identities = list_identities(BTreeSet::<u64>::new, "parameters.ids = [9, 4]");
        assert_eq!(identities, ["[4,9]"]);
    }
}
