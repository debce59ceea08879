//! The data of a subscriber's events: the summary, and the values of the keys that it names.

use std::sync::Arc;

use axum::extract::Query;
use axum::http::Uri;
use futures::future::{BoxFuture, OptionFuture, join_all, try_join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use gyre_job::PageRequest;
use gyre_model::Epoch;
use gyre_service::control::Summary;
use tokio::time::Instant;

use super::queries::{DEFAULT_LIMIT, KeyPath};
use super::{Results, append_field, format_json};
use crate::job::{pause_after_sample, sample_rows};
use crate::{ApiError, ReplyBudget, Subscription};

const MAX_KEYS: usize = 100;

pub(super) struct ResultSubscription {
    results: Arc<Results>,
    social: Option<Box<dyn Subscription>>,
    keys: Vec<KeyPath>,
}

impl ResultSubscription {
    /// Reads the repeatable parameter `key=NAME/KEY` of `uri`.
    pub fn parse(
        results: Arc<Results>,
        social: Option<Box<dyn Subscription>>,
        uri: &Uri,
    ) -> Result<Self, ApiError> {
        let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(uri)?;
        let mut keys = Vec::new();
        for (_, text) in parameters.iter().filter(|(name, _)| name == "key") {
            let (name, key) = text.split_once('/').ok_or_else(|| {
                ApiError::invalid_request(format!("key must be RESULT/KEY, got {text:?}"))
            })?;
            results.find_result(name)?.validate_key(key)?;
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
            results,
            social,
            keys,
        })
    }

    async fn render_event(&self, summary: &Summary) -> Result<String, ApiError> {
        let social = (self.social.as_ref()).map(|social| social.render_complete(summary));
        let social_json = OptionFuture::from(social).await.transpose()?;
        let json = self
            .results
            .render_summary(summary, social_json.as_deref())?;
        if self.keys.is_empty() {
            return Ok(json);
        }
        let (epoch, history) = (summary.epoch, &self.results.context.history);
        let source = history.select_sequential_source(epoch).await?;
        let page = PageRequest {
            after: None,
            limit: DEFAULT_LIMIT,
        };
        let mut lookups = Vec::new();
        for KeyPath { name, key } in &self.keys {
            lookups.push((self.results.find_result(name)?).get_values(&source, epoch, key, page));
        }
        Ok(append_field(&json, "keys", &try_join_all(lookups).await?))
    }
}

impl Subscription for ResultSubscription {
    fn count_rows(&self) -> usize {
        let social_row_count = self.social.as_ref().map_or(0, |social| social.count_rows());
        social_row_count + self.keys.len() * DEFAULT_LIMIT
    }

    fn render_complete<'a>(
        &'a self,
        summary: &'a Summary,
    ) -> BoxFuture<'a, Result<String, ApiError>> {
        self.render_event(summary).boxed()
    }

    fn stream_provisional(&self, budget: ReplyBudget) -> BoxStream<'static, (Epoch, String)> {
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
                row_count = lookups.iter().flatten().map(|estimate| estimate.values.len()).sum();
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
