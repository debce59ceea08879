//! Typed requests for the read and sealing endpoints.

mod download;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use gyre_model::api::{
    AccountList, AccountRow, AccountsRequest, Complete, ErrorCode, JobSummary, LogEpochs,
    PathReply, PathRequest, ProvisionalAccountReply, ProvisionalReply, RankReply, RankRequest,
    SealReply, SeedList, Status,
};
use gyre_model::{AccountId, CommunityRow, Epoch, JobSettings, Summary};
use jiff::Timestamp;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use tokio::io::AsyncBufRead;
use tokio_util::io::StreamReader;

use self::download::check_export_end;
use crate::client::OverloadPolicy;
use crate::{Client, ClientError};

/// An export cannot resume on another node, so it outlasts a pause of this length.
const EXPORT_PROBE_DELAY: Duration = Duration::from_secs(5);

/// The epoch that a query refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochSelector {
    /// The latest complete epoch.
    Latest,
    /// The epoch with this number.
    Number(Epoch),
    /// The last complete epoch that was sealed by this time.
    Time(Timestamp),
}

impl From<Epoch> for EpochSelector {
    fn from(epoch: Epoch) -> Self {
        Self::Number(epoch)
    }
}

impl FromStr for EpochSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "latest" {
            return Ok(Self::Latest);
        }
        (text.parse().map(Self::Number))
            .or_else(|_| text.parse().map(Self::Time))
            .map_err(|_| format!("expected a number, latest or an RFC 3339 time, got {text:?}"))
    }
}

impl fmt::Display for EpochSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("latest"),
            Self::Number(epoch) => epoch.fmt(formatter),
            Self::Time(time) => time.fmt(formatter),
        }
    }
}

/// What an export contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportFormat {
    /// One [`ExportLine`](gyre_model::api::ExportLine) of JSON per line.
    Results,
    /// Like `Results`, with the degrees of each account.
    ResultsWithDegrees,
    /// The graph as an edge list.
    Edges,
}

/// Each request retries and fails as [`Client::request`] does, and waits while an old epoch is
/// being rebuilt.
impl Client {
    /// Returns the state of the cluster.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.request(Method::GET, "/v1/status").await
    }

    /// Returns the metrics of the node that answers, in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let read_text = async |response: reqwest::Response| response.text().await.map(Ok);
        let policy = OverloadPolicy::Wait;
        self.execute(
            Method::GET,
            "/metrics",
            policy,
            |request| request,
            read_text,
        )
        .await
    }

    /// Returns the job's settings.
    pub async fn get_job_settings(&self) -> Result<JobSettings, ClientError> {
        self.request(Method::GET, "/v1/job").await
    }

    /// Returns the open epoch and the number of sealed epochs. Unlike the status, it is never stale.
    pub async fn get_log_epochs(&self) -> Result<LogEpochs, ClientError> {
        self.request(Method::GET, "/v1/log").await
    }

    /// Seals `epoch`, which must be open or already sealed. Sealing epoch 0 ends the initial load.
    pub async fn seal_epoch(&self, epoch: Epoch) -> Result<SealReply, ClientError> {
        self.request(Method::POST, &format!("/v1/epochs/seal?epoch={epoch}"))
            .await
    }

    /// Returns the summary of a complete epoch.
    pub async fn get_summary(&self, epoch: EpochSelector) -> Result<Summary, ClientError> {
        self.request(Method::GET, &format!("/v1/epochs/{epoch}?wait_ms=0"))
            .await
    }

    /// Waits until `epoch` is complete, however long that takes, and returns its summary.
    pub async fn wait_for_summary(&self, epoch: EpochSelector) -> Result<Summary, ClientError> {
        self.wait_for_epoch(epoch).await
    }

    /// Like [`Self::wait_for_summary`], but returns the fields that the summary of every job has.
    pub async fn wait_for_job_summary(
        &self,
        epoch: EpochSelector,
    ) -> Result<JobSummary, ClientError> {
        self.wait_for_epoch(epoch).await
    }

    async fn wait_for_epoch<T: DeserializeOwned>(
        &self,
        epoch: EpochSelector,
    ) -> Result<T, ClientError> {
        let wait_ms = (self.attempt_timeout() / 2).as_millis().min(5000);
        loop {
            match self
                .request(
                    Method::GET,
                    &format!("/v1/epochs/{epoch}?wait_ms={wait_ms}"),
                )
                .await
            {
                Err(error) if error.code() == Some(ErrorCode::EpochNotComplete) => {}
                result => return result,
            }
        }
    }

    /// Returns the results of one account.
    pub async fn get_account(
        &self,
        epoch: EpochSelector,
        account: AccountId,
    ) -> Result<Complete<AccountRow>, ClientError> {
        self.request(
            Method::GET,
            &format!("/v1/epochs/{epoch}/accounts/{account}"),
        )
        .await
    }

    /// Returns the results of several accounts, all from one epoch.
    pub async fn get_accounts(
        &self,
        epoch: EpochSelector,
        accounts: Vec<AccountId>,
    ) -> Result<Complete<AccountList>, ClientError> {
        let (path, body) = (
            format!("/v1/epochs/{epoch}/accounts"),
            AccountsRequest { accounts },
        );
        let add_body = |request: RequestBuilder| request.json(&body);
        self.request_json(Method::POST, &path, add_body).await
    }

    /// Returns the accounts with the highest rank from the seeds of `request`.
    pub async fn compute_rank(
        &self,
        epoch: EpochSelector,
        request: &RankRequest,
    ) -> Result<Complete<RankReply>, ClientError> {
        let path = format!("/v1/epochs/{epoch}/rank");
        let add_body = |builder: RequestBuilder| builder.json(request);
        self.request_json(Method::POST, &path, add_body).await
    }

    /// Returns a shortest path between the accounts of `request`.
    pub async fn find_path(
        &self,
        epoch: EpochSelector,
        request: &PathRequest,
    ) -> Result<Complete<PathReply>, ClientError> {
        let path = format!("/v1/epochs/{epoch}/path");
        let add_query = |builder: RequestBuilder| builder.query(request);
        self.request_json(Method::GET, &path, add_query).await
    }

    /// Returns the community that `member` belongs to.
    pub async fn get_community(
        &self,
        epoch: EpochSelector,
        member: AccountId,
    ) -> Result<Complete<CommunityRow>, ClientError> {
        self.request(
            Method::GET,
            &format!("/v1/epochs/{epoch}/communities/{member}"),
        )
        .await
    }

    /// Returns the seeds.
    pub async fn get_seeds(&self, epoch: EpochSelector) -> Result<Complete<SeedList>, ClientError> {
        self.request(Method::GET, &format!("/v1/epochs/{epoch}/seeds"))
            .await
    }

    /// Returns the estimates of the epochs in flight.
    pub async fn get_provisional(&self) -> Result<ProvisionalReply, ClientError> {
        self.request(Method::GET, "/v1/provisional").await
    }

    /// Returns the estimates of one account in the epochs in flight.
    pub async fn get_provisional_account(
        &self,
        account: AccountId,
    ) -> Result<ProvisionalAccountReply, ClientError> {
        self.request(Method::GET, &format!("/v1/provisional/accounts/{account}"))
            .await
    }

    /// Starts an export. Reading fails if the node hangs or the reply is truncated.
    pub async fn export(
        &self,
        epoch: EpochSelector,
        format: ExportFormat,
    ) -> Result<impl AsyncBufRead + Send + Unpin + use<>, ClientError> {
        let query = match format {
            ExportFormat::Results => "",
            ExportFormat::ResultsWithDegrees => "?degrees=true",
            ExportFormat::Edges => "?format=edges&end_line=true",
        };
        let open = async |epoch: EpochSelector| {
            let path = format!("/v1/epochs/{epoch}/export{query}");
            self.open_stream(&path).await
        };
        // Retries after a 429 keep asking for `latest`, because an aging epoch would need a rebuild.
        let response = match open(epoch).await {
            // A large export waits for a rebuild, during which `latest` changes.
            Err(ClientError::Api { status: 307, .. }) => {
                open(self.get_summary(epoch).await?.epoch.into()).await
            }
            result => result,
        }?;
        let chunks = self.stream_body(response, EXPORT_PROBE_DELAY);
        Ok(StreamReader::new(check_export_end(chunks, format)))
    }
}
