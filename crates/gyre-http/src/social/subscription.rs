//! The data of a subscriber's events.

use std::sync::Arc;

use axum::extract::Query;
use axum::http::Uri;
use futures::future::{try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use gyre_model::api::{CompleteEvent, ProvisionalEvent, ProvisionalReply};
use gyre_model::text_format::parse_account_id;
use gyre_model::{AccountId, Epoch};
use gyre_protocol::control::EncodedSummary;

use super::provisional::remove_complete_epochs;
use super::{SocialApi, decode_summary};
use crate::connection::Reservation;
use crate::history::SequentialReader;
use crate::job::sample_rows;
use crate::{ApiError, ReplyBudget};

const MAX_ACCOUNTS: usize = 1000;
const MAX_COMMUNITIES: usize = 100;

/// The accounts and communities whose rows are added to each event.
pub(crate) struct SocialSubscription {
    social: Arc<SocialApi>,
    accounts: Vec<AccountId>,
    communities: Vec<AccountId>,
}

impl SocialSubscription {
    /// Reads the comma-separated, repeatable parameters `accounts` and `communities` of `uri`.
    pub fn parse(social: Arc<SocialApi>, uri: &Uri) -> Result<Self, ApiError> {
        let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(uri)?;
        Ok(Self {
            social,
            accounts: parse_id_list(&parameters, "accounts", MAX_ACCOUNTS)?,
            communities: parse_id_list(&parameters, "communities", MAX_COMMUNITIES)?,
        })
    }

    pub async fn create_complete_event(
        &self,
        summary: &EncodedSummary,
        sequential_reader: &SequentialReader,
        reservation: &Reservation,
    ) -> Result<CompleteEvent, ApiError> {
        let mut event = CompleteEvent {
            summary: decode_summary(summary)?,
            accounts: Vec::new(),
            communities: Vec::new(),
            changes: None,
        };
        if !self.accounts.is_empty() || !self.communities.is_empty() {
            let epoch = summary.epoch;
            let reader = &gyre_social::Reader::new(sequential_reader.select_source(epoch).await?);
            let total_rank_units = event.summary.content.total_rank_units;
            let get_community = |&member| async move {
                let community = reader.get_community(epoch, member).await?;
                reservation
                    .charge_bytes(community.trending.iter().map(|it| it.topic.len()).sum())?;
                Ok::<_, ApiError>(community)
            };
            (event.accounts, event.communities) = try_join(
                reader
                    .get_accounts(epoch, &self.accounts, total_rank_units)
                    .err_into(),
                try_join_all(self.communities.iter().map(get_community)),
            )
            .await?;
        }
        Ok(event)
    }
}

fn parse_id_list(
    parameters: &[(String, String)],
    name: &str,
    max_count: usize,
) -> Result<Vec<AccountId>, ApiError> {
    let values = parameters.iter().filter(|(key, _)| key == name);
    let ids: Vec<_> = values
        .flat_map(|(_, value)| value.split_terminator(','))
        .map(|text| {
            parse_account_id(text.trim()).ok_or_else(|| {
                ApiError::invalid_request(format!(
                    "{name} must be comma-separated account ids, got {text:?}"
                ))
            })
        })
        .collect::<Result<_, _>>()?;
    if ids.len() > max_count {
        return Err(ApiError::invalid_request(format!(
            "{name} must have at most {max_count} ids, got {}",
            ids.len()
        )));
    }
    Ok(ids)
}

impl SocialSubscription {
    pub fn count_rows(&self) -> usize {
        self.accounts.len() + self.communities.len() * self.social.get_top_k()
    }

    pub fn stream_provisional(&self, budget: ReplyBudget) -> BoxStream<'static, (Epoch, String)> {
        let mut samples = self.social.provisional_feed.subscribe();
        let (node, account_ids) = (self.social.context.node.clone(), self.accounts.clone());
        let complete_epoch = node.watch_complete();
        samples.mark_changed();
        async_stream::stream! {
            let mut previous_sample = ProvisionalReply::default();
            while samples.changed().await.is_ok() {
                let sample = samples.borrow_and_update().clone();
                let mut estimates = sample.results.clone();
                estimates.retain(|estimate| !previous_sample.results.contains(estimate));
                previous_sample = sample;
                if estimates.is_empty() {
                    continue;
                }
                let (node, account_ids) = (node.clone(), account_ids.clone());
                let accounts = sample_rows(budget.clone(), account_ids.len(), async move {
                    let reader = gyre_social::Reader::new(node.get_workers().await?);
                    let lookups = account_ids.iter().map(|&account| reader.get_provisional_account(account));
                    try_join_all(lookups).await
                });
                let mut accounts = accounts.await.and_then(Result::ok).unwrap_or_default();
                for account in &mut accounts {
                    remove_complete_epochs(&mut account.results, *complete_epoch.borrow());
                }
                for estimate in estimates {
                    let event = ProvisionalEvent { estimate, accounts: accounts.clone() };
                    yield (event.estimate.epoch, serde_json::to_string(&event).expect("an event is serializable"));
                }
            }
        }
        .boxed()
    }
}
