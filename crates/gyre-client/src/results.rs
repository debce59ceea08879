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
        let prefix = format!("/v1/epochs/{epoch}/results");
        self.get_page(&encode_key_path(&prefix, name, key, after))
            .await
    }

    /// Returns one page of the rows of the result `name`.
    pub async fn list_result_rows(
        &self,
        epoch: EpochSelector,
        name: &str,
        after: Option<String>,
    ) -> Result<Complete<ResultPage>, ClientError> {
        let prefix = format!("/v1/epochs/{epoch}/results");
        let parameter = after.map(|after| ("after", after));
        self.get_page(&encode_path(&prefix, &[name], parameter))
            .await
    }

    /// Returns the estimate for `key` in the result `name`.
    pub async fn get_provisional_values(
        &self,
        name: &str,
        key: &str,
    ) -> Result<ProvisionalValues, ClientError> {
        let path = encode_key_path("/v1/provisional/results", name, key, None);
        self.request(Method::GET, &path).await
    }

    async fn get_page<T: DeserializeOwned>(&self, path: &str) -> Result<Complete<T>, ClientError> {
        // Raw JSON cannot be read through the flattened field of `Complete`.
        let reply: Box<RawValue> = self.request(Method::GET, path).await?;
        let EpochLabel { epoch } = parse_json(reply.get().as_bytes())?;
        Ok(Complete::new(epoch, parse_json(reply.get().as_bytes())?))
    }
}

/// Returns the path of `key`. A key that cannot be a path segment becomes a query parameter.
fn encode_key_path(prefix: &str, name: &str, key: &str, after: Option<String>) -> String {
    let (segment, key_parameter) = match key {
        "" | "." | ".." => ("-", Some(("key_text", key.to_owned()))),
        _ => (key, None),
    };
    let parameters = key_parameter
        .into_iter()
        .chain(after.map(|after| ("after", after)));
    encode_path(prefix, &[name, segment], parameters)
}
