//! Connections, retries and failover.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{Either, select};
use gyre_model::api::{ErrorCode, FenceReply, RebuildProgress};
use reqwest::{Method, Request, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;
use crate::history_pin::HistoryPin;
use crate::http::{
    build_http_client, check_path, normalize_url, parse_retry_after, read_error, read_json,
};
use crate::liveness::{MIN_UPLOAD_BYTES_PER_SECOND, NodeMonitor};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// The attempt timeout doubles after each attempt that exceeds it, at most this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// How to reach a cluster.
#[derive(Clone)]
pub struct ClientConfig {
    /// The base URLs of nodes. Without a scheme, a URL uses HTTPS if `ca_certificate` is set.
    pub urls: Vec<String>,
    /// The bearer token.
    pub token: Option<String>,
    /// The PEM certificate of the cluster's authority. Without it, the system's roots are trusted.
    pub ca_certificate: Option<Vec<u8>>,
    /// How long to wait for the reply of a healthy node. A node that hangs or is cut off is left
    /// after half a second.
    pub attempt_timeout: Duration,
    /// How long to retry a request after transient errors.
    pub retry_timeout: Duration,
    /// Whether to retry although no node has accepted a connection yet.
    pub waits_for_startup: bool,
    /// Called with each reply that says that the requested epoch is being rebuilt.
    pub report_rebuild: fn(RebuildProgress),
}

impl ClientConfig {
    /// Returns a configuration without credentials that retries for a minute.
    pub fn new(urls: impl IntoIterator<Item: Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: None,
            ca_certificate: None,
            attempt_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(60),
            waits_for_startup: false,
            report_rebuild: drop,
        }
    }
}

/// A handle to a cluster. Clones share connections and the choice of node.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    /// The first nodes in the list of `monitor`.
    urls: Arc<[String]>,
    pub(crate) monitor: Arc<NodeMonitor>,
    node_index: Arc<AtomicUsize>,
    /// The replies with 503 `refused` since [`Self::with_first_node`].
    pub(crate) refusal_count: Arc<AtomicU64>,
    retries_unreachable: Arc<AtomicBool>,
    attempt_timeout: Duration,
    retry_timeout: Duration,
    report_rebuild: fn(RebuildProgress),
    history_pin: Option<HistoryPin>,
    allow_stale: bool,
    /// The route from which each attempt of a write gets its fence.
    fence_path: Option<&'static str>,
}

/// What [`Client::execute`] does with a 429 reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OverloadPolicy {
    Wait,
    /// Returns the error, unless an earlier attempt's outcome is unknown.
    Return,
}

impl Client {
    /// Creates a client. It connects on the first request.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError::InvalidConfig`] for an invalid URL, token or certificate.
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        let scheme = if config.ca_certificate.is_some() {
            "https"
        } else {
            "http"
        };
        let urls: Arc<[String]> = config
            .urls
            .iter()
            .map(|url| normalize_url(url, scheme))
            .collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(ClientError::InvalidConfig("urls must not be empty".into()));
        }
        let http = build_http_client(&config, &urls).map_err(ClientError::InvalidConfig)?;
        Ok(Self {
            monitor: NodeMonitor::new(http.clone(), &urls),
            http,
            urls,
            node_index: Arc::default(),
            refusal_count: Arc::default(),
            retries_unreachable: Arc::new(config.waits_for_startup.into()),
            attempt_timeout: config.attempt_timeout,
            retry_timeout: config.retry_timeout,
            report_rebuild: config.report_rebuild,
            history_pin: None,
            allow_stale: false,
            fence_path: None,
        })
    }

    /// Returns the base URLs of the nodes with which the client was created, in failover order.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// Returns a client for the nodes at `addresses` (`host:port`), with the same scheme.
    ///
    /// # Panics
    ///
    /// Panics if `addresses` is empty.
    pub fn with_addresses<'a>(&self, addresses: impl IntoIterator<Item = &'a str>) -> Self {
        self.with_urls(
            addresses
                .into_iter()
                .map(|it| self.format_url(it))
                .collect(),
        )
    }

    pub(crate) fn with_urls(&self, urls: Vec<String>) -> Self {
        assert!(!urls.is_empty(), "urls must not be empty");
        Self {
            monitor: NodeMonitor::new(self.http.clone(), &urls),
            urls: urls.into(),
            ..self.with_first_node(0)
        }
    }

    /// Returns the base URL of the node at `address` (`host:port`).
    pub(crate) fn format_url(&self, address: &str) -> String {
        let (scheme, _) = self.urls[0]
            .split_once("://")
            .expect("normalized URLs have a scheme");
        format!("{scheme}://{address}")
    }

    pub(crate) fn get_node_url(&self, node_index: usize) -> String {
        self.monitor.nodes.get_node(node_index).url.clone()
    }

    /// Returns a client that starts at `node_index`, modulo the node count, and fails over
    /// independently of this one.
    pub fn with_first_node(&self, node_index: usize) -> Self {
        Self {
            node_index: Arc::new((node_index % self.urls.len()).into()),
            refusal_count: Arc::default(),
            ..self.clone()
        }
    }

    /// Returns a client that starts at `address` (`host:port`) and fails over independently of this one,
    /// if that is one of its nodes.
    pub(crate) fn with_first_address(&self, address: &str) -> Option<Self> {
        let (nodes, address_url) = (&self.monitor.nodes, self.format_url(address));
        let node_index = nodes.find_index(|url| url == address_url)?;
        (nodes.find_active_index(node_index) == node_index).then(|| Self {
            node_index: Arc::new(node_index.into()),
            ..self.clone()
        })
    }

    /// Returns a client with other timeouts; see [`ClientConfig`].
    pub fn with_timeouts(&self, attempt_timeout: Duration, retry_timeout: Duration) -> Self {
        Self {
            attempt_timeout,
            retry_timeout,
            ..self.clone()
        }
    }

    /// Returns a client whose queries, estimates and exports pass `allow_stale`. If it is set, they
    /// need no metadata quorum, and `latest` may lag behind other nodes.
    pub fn with_stale_reads(&self, allow_stale: bool) -> Self {
        Self {
            allow_stale,
            ..self.clone()
        }
    }

    /// Returns a client for administrative requests, which reads a fence before each attempt. An
    /// attempt that the network delays can then not follow its retry, or a command that reverses it.
    ///
    /// Reading a fence needs a metadata quorum.
    pub fn with_command_fences(&self) -> Self {
        self.with_fences("/v1/command-fence")
    }

    /// Like [`Self::with_command_fences`], for a removal or a join, which may be what restores the quorum.
    pub fn with_membership_fences(&self) -> Self {
        self.with_fences("/v1/membership-fence")
    }

    /// Returns a client that adds the fence at `fence_path` to each attempt of a change.
    pub(crate) fn with_fences(&self, fence_path: &'static str) -> Self {
        Self {
            fence_path: Some(fence_path),
            ..self.clone()
        }
    }

    /// Adds the fence at `url` to `request`. The outer error is a transport error.
    async fn add_fence(
        &self,
        url: &str,
        request: &mut Request,
    ) -> reqwest::Result<Result<(), ClientError>> {
        let response = self.http.get(url).send().await?;
        self.retries_unreachable.store(true, Relaxed);
        if !response.status().is_success() {
            return read_error(response).await.map(Err);
        }
        Ok(read_json(response).await?.map(|FenceReply { fence }| {
            (request.url_mut().query_pairs_mut()).append_pair("fence", &fence);
        }))
    }

    /// Returns the suffix that adds `allow_stale` to `path`, or an empty string if it does not apply.
    fn get_staleness_suffix(&self, path: &str) -> &'static str {
        let is_result_read = path.starts_with("/v1/provisional")
            || (path.strip_prefix("/v1/epochs/")).is_some_and(|it| !it.starts_with("seal"));
        match (self.allow_stale && is_result_read, path.contains('?')) {
            (false, _) => "",
            (true, false) => "?allow_stale=true",
            (true, true) => "&allow_stale=true",
        }
    }

    /// Returns a client whose replies all come from one history: that of its first reply, or the one
    /// that this client is pinned to. After a restore, it fails with [`ClientError::HistoryChanged`].
    ///
    /// Use it for reads that span several requests, such as the pages of a listing, and for writes
    /// that rely on earlier replies. Another history does not execute them.
    pub fn pin_history(&self) -> Self {
        Self {
            history_pin: Some(self.history_pin.clone().unwrap_or_default()),
            ..self.clone()
        }
    }

    /// Returns the id of the history that this client is [pinned](Self::pin_history) to, after its first reply.
    pub fn get_history_id(&self) -> Option<&str> {
        self.history_pin.as_ref()?.get_id()
    }

    /// Returns a client that is [pinned](Self::pin_history) to the history of `other`, if that is pinned.
    pub(crate) fn with_history_pin_of(&self, other: &Self) -> Self {
        Self {
            history_pin: other.history_pin.clone(),
            ..self.clone()
        }
    }

    /// Returns a client that is pinned to the history of its own first reply.
    pub(crate) fn with_new_history_pin(&self) -> Self {
        Self {
            history_pin: Some(HistoryPin::default()),
            ..self.clone()
        }
    }

    /// Sends an idempotent request without a body to `path`, which may have a query string, and
    /// parses the JSON reply. An empty reply parses as `null`.
    ///
    /// # Errors
    ///
    /// Returns the first permanent error, or the last transient one after `retry_timeout`.
    pub async fn request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
    ) -> Result<T, ClientError> {
        self.request_json(method, path, |request| request).await
    }

    /// Like [`Self::request`], with the JSON of `body`.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::request`] does.
    pub async fn request_with_body<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &serde_json::Value,
    ) -> Result<T, ClientError> {
        let add_body = |request: RequestBuilder| request.body(body.to_string());
        self.request_json(method, path, add_body).await
    }

    /// Like [`Self::request`], but passes each attempt through `complete_request`.
    pub(crate) async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        let policy = OverloadPolicy::Wait;
        (self.execute(method, path, policy, complete_request, read_json)).await
    }

    /// Like [`Self::request`] with GET, for a reply that is not JSON.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`].
    pub async fn get_bytes(&self, path: &str) -> Result<Vec<u8>, ClientError> {
        let read_body = async |response: Response| Ok(Ok(response.bytes().await?.into()));
        (self.execute(Method::GET, path, OverloadPolicy::Wait, |it| it, read_body)).await
    }

    /// Sends a GET request and returns the response as soon as its headers have arrived.
    pub(crate) async fn open_stream(&self, path: &str) -> Result<Response, ClientError> {
        let accept_response = |response| std::future::ready(Ok(Ok(response)));
        self.execute(
            Method::GET,
            path,
            OverloadPolicy::Wait,
            |request| request,
            accept_response,
        )
        .await
    }

    /// Returns the index of the node that sent `response`.
    pub(crate) fn find_node_index(&self, response: &Response) -> usize {
        let is_sender =
            |url: &str| Url::parse(url).is_ok_and(|url| url.origin() == response.url().origin());
        self.monitor.nodes.find_index(is_sender).unwrap_or(0)
    }

    /// Moves on to the next node, unless a concurrent request has already left `node_index`.
    pub(crate) fn leave_node(&self, node_index: usize) {
        self.replace_node(node_index, node_index + 1);
    }

    /// Moves to `replacement_index`, unless a concurrent request has already left `node_index`.
    fn replace_node(&self, node_index: usize, replacement_index: usize) {
        let current_index = self.node_index.load(Relaxed);
        if self.monitor.nodes.find_active_index(current_index) == node_index {
            _ = (self.node_index).compare_exchange(
                current_index,
                replacement_index,
                Relaxed,
                Relaxed,
            );
        }
    }

    /// Returns the node for the next attempt. If one of `suspect_indexes` is known to have failed, that
    /// is its replacement, because the URLs after it may be in the same zone.
    fn select_node(&self, suspect_indexes: &mut BTreeSet<usize>) -> usize {
        let get_failure = |&index: &usize| Some((index, self.monitor.get_replacement(index)?));
        if let Some((failed_index, healthy_index)) = suspect_indexes.iter().find_map(get_failure) {
            // The node may have recovered.
            self.monitor.start_comparison(failed_index);
            self.node_index.store(healthy_index, Relaxed);
            suspect_indexes.clear();
        }
        self.get_node_index()
    }

    pub(crate) fn get_node_index(&self) -> usize {
        (self.monitor.nodes).find_active_index(self.node_index.load(Relaxed))
    }

    pub(crate) fn attempt_timeout(&self) -> Duration {
        self.attempt_timeout
    }

    /// Waits for the `reply` of `node_index` to a request with `body_bytes`, or returns why it gave up.
    /// If the node has failed, the client moves to a healthy one.
    pub(crate) async fn wait_for_reply<T>(
        &self,
        node_index: usize,
        body_bytes: usize,
        max_duration: Duration,
        reply: impl Future<Output = T>,
    ) -> Result<T, String> {
        let failure = self.monitor.wait_for_failure(node_index, body_bytes);
        match select(pin!(timeout(max_duration, reply)), Box::pin(failure)).await {
            Either::Left((result, _)) => {
                result.map_err(|_| format!("no reply within {max_duration:?}"))
            }
            Either::Right((replacement_index, _)) => {
                self.replace_node(node_index, replacement_index);
                Err("the node hangs or is cut off from the cluster".to_owned())
            }
        }
    }

    pub(crate) fn retry_timeout(&self) -> Duration {
        self.retry_timeout
    }

    /// Repeats a request until it succeeds. The outer error of `read_reply` is a transport error.
    pub(crate) async fn execute<T, Reply>(
        &self,
        method: Method,
        path: &str,
        overload_policy: OverloadPolicy,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
        read_reply: impl Fn(Response) -> Reply,
    ) -> Result<T, ClientError>
    where
        Reply: Future<Output = reqwest::Result<Result<T, ClientError>>>,
    {
        check_path(path)?;
        let suffix = self.get_staleness_suffix(path);
        let mut started_at = Instant::now();
        let (mut failure_count, mut timeout_count) = (0, 0);
        let mut is_outcome_unknown = false;
        // The last 503 to a read, and its node. In an outage it says more than a dead node's refusal.
        let mut unavailable_reply: Option<(usize, ClientError)> = None;
        let mut suspect_indexes = BTreeSet::from([self.get_node_index()]);
        loop {
            let node_index = self.select_node(&mut suspect_indexes);
            let url = &self.get_node_url(node_index);
            let request = complete_request(
                self.http
                    .request(method.clone(), format!("{url}{path}{suffix}")),
            );
            let request = request.build();
            let body = request.as_ref().ok().and_then(|it| it.body()?.as_bytes());
            let mut body_bytes = body.map_or(0, <[u8]>::len);
            // A large body delays the first failover by at most a second. In case a slow upload was
            // mistaken for a failure, later attempts get the time for all of it.
            if timeout_count == 0 {
                body_bytes = body_bytes.min(MIN_UPLOAD_BYTES_PER_SECOND);
            }
            let mut retry_after = None;
            let attempt = async {
                let mut request = request?;
                if let Some(fence_path) = self.fence_path
                    && method != Method::GET
                    && let Err(error) = self
                        .add_fence(&format!("{url}{fence_path}"), &mut request)
                        .await?
                {
                    return Ok(Err(error));
                }
                if let Some(history_pin) = &self.history_pin {
                    history_pin.add_header(&mut request);
                }
                let response = self.http.execute(request).await?;
                self.retries_unreachable.store(true, Relaxed);
                if let Some(history_pin) = &self.history_pin
                    && let Err(error) = history_pin.check_response(&response)
                {
                    return Ok(Err(error));
                }
                retry_after = parse_retry_after(&response);
                match response.status() {
                    // The epoch is being rebuilt.
                    StatusCode::ACCEPTED if retry_after.is_some() => {
                        if let Ok(progress) = read_json(response).await? {
                            (self.report_rebuild)(progress);
                        }
                        Ok(Ok(None))
                    }
                    status if status.is_success() => Ok(read_reply(response).await?.map(Some)),
                    _ => read_error(response).await.map(Err),
                }
            };
            let attempt_timeout = self.attempt_timeout * (1 << timeout_count);
            let attempt = self.wait_for_reply(node_index, body_bytes, attempt_timeout, attempt);
            let error = match attempt.await {
                Ok(Ok(Ok(Some(reply)))) => return Ok(reply),
                Ok(Ok(Ok(None))) => {
                    sleep(retry_after.unwrap_or_default().max(MIN_BACKOFF)).await;
                    // A long rebuild must not use up the time for retries.
                    started_at = Instant::now();
                    continue;
                }
                Ok(Ok(Err(error))) => error,
                Ok(Err(error)) => ClientError::from_transport(url, &error),
                Err(reason) => {
                    timeout_count = MAX_TIMEOUT_DOUBLINGS.min(timeout_count + 1);
                    ClientError::Interrupted {
                        url: url.clone(),
                        reason,
                    }
                }
            };

            failure_count += 1;
            unavailable_reply.take_if(|(index, _)| *index == node_index);
            is_outcome_unknown |= error.is_outcome_unknown();
            let is_overloaded = error.code() == Some(ErrorCode::Overloaded);
            if error.code() == Some(ErrorCode::Refused) {
                self.refusal_count.fetch_add(1, Relaxed);
            }
            // A 404, such as the end of a long poll, is the answer of a healthy node.
            if !is_overloaded && !matches!(error, ClientError::Api { status: 404, .. }) {
                self.leave_node(node_index);
            }
            if !error.is_transient()
                || started_at.elapsed() >= self.retry_timeout
                || is_overloaded && overload_policy == OverloadPolicy::Return && !is_outcome_unknown
                || failure_count >= self.urls.len() && !self.retries_unreachable.load(Relaxed)
            {
                if let (ClientError::Unreachable { .. }, Some((_, reply))) =
                    (&error, unavailable_reply)
                {
                    return Err(reply);
                }
                // A refusal promises that nothing was saved, which no longer holds.
                let is_refusal = error.is_transient() && !error.is_outcome_unknown();
                return Err(
                    if is_refusal && is_outcome_unknown && method != Method::GET {
                        let reason =
                            format!("an attempt may have taken effect, and retries got: {error}");
                        ClientError::Interrupted {
                            url: url.clone(),
                            reason,
                        }
                    } else {
                        error
                    },
                );
            }
            if method == Method::GET && error.code() == Some(ErrorCode::Unavailable) {
                unavailable_reply = Some((node_index, error));
            }
            let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << (failure_count - 1).min(8)));
            if is_overloaded {
                sleep(retry_after.unwrap_or(backoff).max(MIN_BACKOFF)).await;
            } else {
                suspect_indexes.insert(node_index);
                self.monitor.start_comparison(node_index);
                sleep(backoff).await;
            }
        }
    }
}
