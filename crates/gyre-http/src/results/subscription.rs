//! The data of a subscriber's events: the summary, and the values of the keys that it names.

use std::sync::Arc;

use axum::extract::Query;
use axum::http::Uri;
use futures::StreamExt;
use futures::future::{OptionFuture, join_all, try_join_all};
use futures::stream::BoxStream;
use gyre_job::PageRequest;
use gyre_model::Epoch;
use gyre_protocol::control::EncodedSummary;
use tokio::time::Instant;

use super::queries::{KeyPath, measure_values};
use super::{JobApi, append_field, format_json};
use crate::connection::{BYTES_PER_ROW, Reservation};
use crate::history::SequentialReader;
use crate::job::{pause_after_sample, sample_rows};
use crate::page_limit::DEFAULT_LIMIT;
use crate::social::SocialSubscription;
use crate::{ApiError, ReplyBudget};

const MAX_KEYS: usize = 100;

/// Produces the data of one subscriber's events, each as JSON on one line.
pub(crate) struct SubscriptionEncoder {
    results: Arc<JobApi>,
    social: Option<SocialSubscription>,
    keys: Vec<KeyPath>,
    reader: SequentialReader,
}

impl SubscriptionEncoder {
    /// Reads the repeatable parameter `key=NAME/KEY` of `uri`, and those of the social job.
    pub fn parse(results: Arc<JobApi>, uri: &Uri) -> Result<Self, ApiError> {
        let social = (results.social.clone()).map(|social| SocialSubscription::parse(social, uri));
        let social = social.transpose()?;
        let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(uri)?;
        let mut keys = Vec::new();
        for (_, text) in parameters.iter().filter(|(name, _)| name == "key") {
            let (name, key) = text.split_once('/').ok_or_else(|| {
                ApiError::invalid_request(format!("key must be RESULT/KEY, got {text:?}"))
            })?;
            results.find_result(name, Epoch::MAX)?.validate_key(key)?;
            keys.push(KeyPath {
                name: name.to_owned(),
                key: key.to_owned(),
            });
        }
        if keys.len() > MAX_KEYS {
            return Err(ApiError::invalid_request(format!(
                "key can be given at most {MAX_KEYS} times, got {}",
                keys.len()
            )));
        }
        Ok(Self {
            reader: SequentialReader::new(Arc::clone(&results.context.history)),
            results,
            social,
            keys,
        })
    }

    /// Returns the data of the `complete` event for `summary`.
    pub async fn render_complete(
        &self,
        summary: &EncodedSummary,
        reservation: &Reservation,
    ) -> Result<String, ApiError> {
        let social = (self.social.as_ref())
            .map(|social| social.create_complete_event(summary, &self.reader, reservation));
        let social_event = OptionFuture::from(social).await.transpose()?;
        let json = self.results.extend_summary(summary, social_event)?;
        reservation.charge_json(json.len())?;
        if self.keys.is_empty() {
            return Ok(json);
        }
        let epoch = summary.epoch;
        let jobs = &self.results.context.jobs;
        let results = jobs.list_results(epoch)?;
        let find_result = |name: &str| results.iter().find(|result| result.name() == name);
        if self.keys.iter().any(|key| find_result(&key.name).is_some()) {
            jobs.check_available(epoch)?;
        }
        let source = &self.reader.select_source(epoch).await?;
        let page = PageRequest {
            after: None,
            limit: DEFAULT_LIMIT,
        };
        let mut lookups = Vec::new();
        for KeyPath { name, key } in &self.keys {
            // Another version of the job may lack the result.
            lookups.extend(find_result(name).map(|result| async move {
                let values = result.get_values(source, epoch, key, page).await?;
                reservation.charge_json(measure_values(&values.values))?;
                Ok::<_, ApiError>(values)
            }));
        }
        Ok(append_field(&json, "keys", &try_join_all(lookups).await?))
    }

    /// Returns the most rows that are added to one event.
    pub fn count_rows(&self) -> usize {
        let social_row_count = self.social.as_ref().map_or(0, |social| social.count_rows());
        social_row_count + self.keys.len() * DEFAULT_LIMIT
    }

    /// Returns the epoch and the data of each `provisional` event. It may skip iterations.
    pub fn stream_provisional(&self, budget: ReplyBudget) -> BoxStream<'static, (Epoch, String)> {
        let (results, keys) = (Arc::clone(&self.results), self.keys.clone());
        let node = results.context.node.clone();
        let social = (self.social.as_ref()).map(|social| social.stream_provisional(budget.clone()));
        let estimates = async_stream::stream! {
            let mut previous_events = vec![String::new(); keys.len()];
            let mut row_count = keys.len() * DEFAULT_LIMIT;
            while !keys.is_empty() {
                let started_at = Instant::now();
                let (results, keys) = (Arc::clone(&results), keys.clone());
                let lookups = sample_rows(budget.clone(), row_count, async move {
                    join_all(keys.iter().map(|key| results.get_provisional_values(key))).await
                });
                let Some(lookups) = lookups.await else {
                    continue;
                };
                let byte_counts = lookups.iter().flatten().map(|estimate| measure_values(&estimate.values));
                row_count = 4 * byte_counts.sum::<usize>() / BYTES_PER_ROW;
                for (lookup, previous_event) in lookups.into_iter().zip(&mut previous_events) {
                    // An estimate may be skipped, so a failed look-up sends nothing.
                    let Some(estimate) = lookup.ok().filter(|estimate| estimate.iteration.is_some()) else {
                        continue;
                    };
                    let event = format_json(&estimate);
                    if event != *previous_event {
                        previous_event.clone_from(&event);
                        yield (estimate.epoch, event);
                    }
                }
                pause_after_sample(started_at, &node).await;
            }
        };
        futures::stream::select_all(social.into_iter().chain([estimates.boxed()]))
            .chain(futures::stream::pending())
            .boxed()
    }
}
