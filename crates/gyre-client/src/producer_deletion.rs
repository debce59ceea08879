//! Deletion of producers, which takes effect at most once however often it is sent.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use gyre_model::api::{ErrorCode, FenceReply, ProducerList};
use reqwest::{Method, RequestBuilder};
use tokio::time::Instant;

use crate::client::OverloadPolicy;
use crate::http::{encode_path, read_json};
use crate::producer::PRODUCERS_PATH;
use crate::{Client, ClientError};

impl Client {
    /// Deletes the sequence, cursor and receipts of the producer `name`. Its events stay saved.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`]. The code is `conflict` if the outcome of an attempt is unknown and
    /// the producer exists, because it may have been created again.
    pub async fn delete_producer(&self, name: &str) -> Result<(), ClientError> {
        let path = encode_path(PRODUCERS_PATH, &[name], []);
        self.send_deletion(&path, name, Some(name)).await
    }

    /// Deletes every producer whose name starts with `prefix`, which must not be empty.
    ///
    /// # Errors
    ///
    /// As for [`Self::delete_producer`].
    pub async fn delete_producers(&self, prefix: &str) -> Result<(), ClientError> {
        let path = encode_path(PRODUCERS_PATH, &[], [("prefix", prefix.to_owned())]);
        self.send_deletion(&path, prefix, None).await
    }

    /// Sends DELETE to `path`, which selects the producers with `prefix`, or only `name` among them.
    async fn send_deletion(
        &self,
        path: &str,
        prefix: &str,
        name: Option<&str>,
    ) -> Result<(), ClientError> {
        let parameter = name.map(|name| ("name", name.to_owned()));
        let fence_path = encode_path("/v1/producer-fence", &[], parameter);
        let started_at = Instant::now();
        let conflict = loop {
            let FenceReply { fence } = self.request(Method::GET, &fence_path).await?;
            let attempt_count = AtomicUsize::new(0);
            let add_fence = |request: RequestBuilder| {
                attempt_count.fetch_add(1, Relaxed);
                request.query(&[("fence", &fence)])
            };
            let policy = OverloadPolicy::Wait;
            match (self.execute(Method::DELETE, path, policy, add_fence, read_json)).await {
                Err(error) if error.code() == Some(ErrorCode::Conflict) => {
                    // Only a single attempt has certainly had no effect.
                    if attempt_count.load(Relaxed) > 1
                        || started_at.elapsed() >= self.retry_timeout()
                    {
                        break error;
                    }
                }
                result => return result,
            }
        };
        let list_path = encode_path(PRODUCERS_PATH, &[], [("prefix", prefix.to_owned())]);
        let list: ProducerList = self.request(Method::GET, &list_path).await?;
        match list.producers.first() {
            Some(producer) if name.is_none_or(|name| name == producer.name) => Err(conflict),
            _ => Ok(()),
        }
    }
}
