//! Requests for the named results of a user's job.

use gyre_model::api::{
    Complete, EpochLabel, JobSummary, ProvisionalValues, ResultPage, ResultValues,
};
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::http::{encode_path, parse_json};
use crate::{Client, ClientError, EpochSelector};

/// A `key` is the text of a string, or else JSON. `after` is the `next_after` of the previous page.
impl Client {
    /// Returns the fields that the summary of every job has.
    pub async fn get_job_summary(&self, epoch: EpochSelector) -> Result<JobSummary, ClientError> {
        (self.request(Method::GET, &format!("/v1/epochs/{epoch}"))).await
    }

    /// Returns one page of the values of `key` in the result `name`.
    pub async fn get_result_values(
        &self,
        epoch: EpochSelector,
        name: &str,
        key: &str,
        after: Option<String>,
    ) -> Result<Complete<ResultValues>, ClientError> {
        self.get_page(epoch, &[name, key], after).await
    }

    /// Returns one page of the rows of the result `name`.
    pub async fn list_result_rows(
        &self,
        epoch: EpochSelector,
        name: &str,
        after: Option<String>,
    ) -> Result<Complete<ResultPage>, ClientError> {
        self.get_page(epoch, &[name], after).await
    }

    /// Returns the estimate for `key` in the result `name`.
    pub async fn get_provisional_values(
        &self,
        name: &str,
        key: &str,
    ) -> Result<ProvisionalValues, ClientError> {
        let path = encode_path("/v1/provisional/results", &[name, key], []);
        self.request(Method::GET, &path).await
    }

    async fn get_page<T: DeserializeOwned>(
        &self,
        epoch: EpochSelector,
        segments: &[&str],
        after: Option<String>,
    ) -> Result<Complete<T>, ClientError> {
        let parameters = after.map(|after| ("after", after));
        let path = encode_path(&format!("/v1/epochs/{epoch}/results"), segments, parameters);
        // Raw JSON cannot be read through the flattened field of `Complete`.
        let reply: Box<RawValue> = self.request(Method::GET, &path).await?;
        let EpochLabel { epoch } = parse_json(reply.get().as_bytes())?;
        Ok(Complete::new(epoch, parse_json(reply.get().as_bytes())?))
    }
}
