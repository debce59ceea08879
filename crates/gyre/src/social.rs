//! The social job as a base job, and its input and results as streams for additional results.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;

use gyre_collections::Data;
use gyre_dataflow::{Dataflow, DecodeError, Epoch, InputBatch, Job, Stream};
use gyre_job::{BaseJob, BaseOperators, JobBuilder, upsert};
use gyre_model::text_format::AccountId;
use gyre_model::{EventBatch, EventFormat};
use gyre_social::{Account, ResultStreams, SocialJob};

pub(crate) fn define_social_job() -> gyre_job::Application {
    gyre_job::Application::from_base("social", EventFormat::Social, |settings| {
        Arc::new(SocialBase(SocialJob::new(settings.clone())))
    })
}

struct SocialBase(SocialJob);

impl BaseJob for SocialBase {
    fn as_job(&self) -> &dyn Job {
        &self.0
    }

    fn build_operators(&self, dataflow: &Dataflow) -> BaseOperators {
        let operators = self.0.build_operators(dataflow);
        BaseOperators {
            summaries: operators.summaries,
            handler: operators.handler,
            streams: Box::new(operators.results),
        }
    }

    fn resume(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Arc<dyn BaseJob>, DecodeError> {
        Ok(Arc::new(Self(self.0.resume(
            epoch,
            stored_output,
            stored_identity,
            first_exact_epoch,
        )?)))
    }
}

/// The input and the results of the social job on one worker. A stream costs nothing unless it is
/// requested.
pub struct Social {
    input: Stream<InputBatch>,
    /// Unless it is set, a replay drops expired messages. So no stream of `results` may depend on messages.
    has_event_reader: Rc<Cell<bool>>,
    /// `None` while the application's own operators are built in order to identify them.
    results: Option<ResultStreams>,
    follows: OnceCell<Stream<((AccountId, AccountId), i64)>>,
    seeds: OnceCell<Stream<(AccountId, i64)>>,
}

impl Social {
    pub(crate) fn new(job: &mut JobBuilder) -> Self {
        let (input, has_event_reader) = job.create_base_input();
        Self {
            input,
            has_event_reader,
            results: job.take_base_streams(),
            follows: OnceCell::new(),
            seeds: OnceCell::new(),
        }
    }

    /// Returns each `(source, target)` edge with +1 when it appears and -1 when it disappears.
    ///
    /// It is the set that the built-in results use: the last event of an edge decides, a repeated
    /// follow or a self-follow changes nothing, and an account's deletion removes its edges.
    pub fn follows(&self) -> Stream<((AccountId, AccountId), i64)> {
        let build = || self.read_set(ResultStreams::list_edge_changes);
        self.follows.get_or_init(build).clone()
    }

    /// Returns each account with +1 when it becomes a seed and -1 when it ceases to be one.
    pub fn seeds(&self) -> Stream<(AccountId, i64)> {
        let build = || self.read_set(ResultStreams::list_seed_changes);
        self.seeds.get_or_init(build).clone()
    }

    /// Returns the author and the topics of each message.
    pub fn messages(&self) -> Stream<(AccountId, Vec<String>)> {
        self.has_event_reader.set(true);
        self.input.flat_map(|input| {
            let messages = open_batch(&input).messages();
            let copy_topic = |topic| String::from_utf8_lossy(topic).into_owned();
            Vec::from_iter(messages.map(|message| {
                (
                    AccountId(message.source),
                    message.topics.map(copy_topic).collect(),
                )
            }))
        })
    }

    /// Returns the updates of the `(id, value)` pairs of the accounts for which `select` gives a value.
    ///
    /// `select` sees each account with an edge or a rank, again whenever a degree or the rank changes.
    /// Ranks change far more often than edges, so test them in `select` and keep them out of the value
    /// unless you need them. The stream has no state of its own.
    ///
    /// ```
    /// use gyre::testing::TestJob;
    /// use gyre::{AccountId, Application};
    /// use serde_json::json;
    ///
    /// let mut job = TestJob::new(Application::extend_social("unranked", |social, job| {
    ///     let unranked = social.select_accounts(|it| (it.rank_units == 0).then_some(it.out_degree));
    ///     job.publish("unranked", unranked);
    /// }));
    /// let follow = |source: u64| json!({"type": "follow", "source": source, "target": 2});
    /// let epoch = job.push_epoch([json!({"type": "add_seed", "source": 1}), follow(1), follow(3)]);
    /// assert_eq!(job.get_rows("unranked", epoch), [(AccountId(3), 1)]);
    /// ```
    pub fn select_accounts<V: Data>(
        &self,
        select: impl Fn(Account) -> Option<V> + 'static,
    ) -> Stream<((AccountId, V), i64)> {
        self.read_results(|results| results.select_accounts(select))
    }

    /// Returns each account with +1 in the epoch in which it gains its first edge, and again if it had
    /// lost all of them. Epoch 0 has none. A window of this stream holds the recent accounts.
    pub fn new_accounts(&self) -> Stream<(AccountId, i64)> {
        (self.read_results(ResultStreams::list_new_accounts)).map(|account| (account, 1))
    }

    /// Returns the updates of the `(account, community)` pairs of the accounts with edges.
    ///
    /// When a community's name changes, all its members have updates in that epoch.
    pub fn communities(&self) -> Stream<((AccountId, AccountId), i64)> {
        self.read_results(ResultStreams::list_memberships)
    }

    /// Like [`JobBuilder::enable_snapshots`]. It declares that the results of `job` depend only on the
    /// current edges, seeds and built-in results, and on the events of the last `window_epochs` epochs.
    pub fn enable_snapshots(&self, job: &mut JobBuilder, window_epochs: Epoch) {
        job.enable_base_snapshots(window_epochs);
    }

    fn read_results<T: Clone + 'static>(
        &self,
        read: impl FnOnce(&ResultStreams) -> Stream<T>,
    ) -> Stream<T> {
        // The identity of a job must not depend on the built-in operators, which change with releases.
        let create_placeholder = || self.input.flat_map(|_| None);
        self.results.as_ref().map_or_else(create_placeholder, read)
    }

    /// Like [`Self::read_results`], for the changes of a set.
    fn read_set<T: Data>(
        &self,
        read: impl FnOnce(&ResultStreams) -> Stream<(T, i64)>,
    ) -> Stream<(T, i64)> {
        // The stored identities of jobs include these operators, with which 0.3.0 computed the set.
        let create_placeholder = || {
            let assignments = self.input.flat_map(|_| None::<(T, Option<()>)>);
            upsert(&assignments).map(|((member, ()), count)| (member, count))
        };
        self.results.as_ref().map_or_else(create_placeholder, read)
    }
}

fn open_batch(input: &InputBatch) -> EventBatch<'_> {
    EventBatch::new(&input.payload)
        .unwrap_or_else(|error| panic!("the batch at offset {} is invalid: {error}", input.offset))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_keeps_the_messages_of_an_extension_that_can_read_them() {
        let has_filters = |build: fn(&Social, &mut JobBuilder)| {
            let application = define_social_job().extend_base("test", move |job| {
                let social = Social::new(job);
                social.enable_snapshots(job, 1);
                build(&social, job);
            });
            let job = application.configure(Default::default()).unwrap();
            job.get_replay_filters().is_some()
        };
        assert!(has_filters(|social, _| _ = social.follows()));
        assert!(!has_filters(|social, _| _ = social.messages()));
        assert!(!has_filters(|_, job| _ = job.dataflow().input()));
    }
}
