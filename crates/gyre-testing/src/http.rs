//! A plain HTTP client without retries, so that tests see every reply as it is.

use std::io::{BufRead, BufReader};

use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use reqwest::header::HeaderMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{TIMEOUT, wait_for, wait_until};

/// The API of one node.
#[derive(Clone)]
pub struct Api {
    client: Client,
    /// The node's base URL.
    pub url: String,
    token: Option<String>,
}

/// A whole reply.
#[derive(Debug)]
pub struct Reply {
    /// The status code.
    pub status: u16,
    /// The headers.
    pub headers: HeaderMap,
    /// The body.
    pub text: String,
}

impl Reply {
    /// Sends `request`. Returns `None` if the connection fails.
    pub fn try_receive(request: RequestBuilder) -> Option<Self> {
        let response = request.send().ok()?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Some(Self {
            status,
            headers,
            text: response.text().ok()?,
        })
    }

    /// Sends `request`.
    #[track_caller]
    pub fn receive(request: RequestBuilder) -> Self {
        Self::try_receive(request).expect("the connection failed")
    }

    /// Asserts status 200, and returns the body.
    #[track_caller]
    pub fn expect_text(self) -> String {
        assert_eq!(self.status, 200, "{}", self.text);
        self.text
    }

    /// Asserts status 200, and parses the body.
    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_text()).unwrap()
    }

    /// Asserts status 200, and parses each line of the body.
    #[track_caller]
    pub fn expect_json_lines(self) -> Vec<Value> {
        self.expect_text()
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    /// Asserts the status and the error code, and returns the message.
    #[track_caller]
    pub fn expect_error(self, status: u16, code: &str) -> String {
        assert_eq!(self.status, status, "{}", self.text);
        let body: Value = serde_json::from_str(&self.text).unwrap();
        assert_eq!(body["error"]["code"], code, "{body}");
        body["error"]["message"].as_str().unwrap().to_owned()
    }
}

/// One server-sent event.
#[derive(Debug, Default)]
pub struct ServerEvent {
    /// The event type.
    pub name: String,
    /// The epoch in the `id` field.
    pub id: Option<u64>,
    /// The parsed `data` field.
    pub data: Value,
}

impl Api {
    /// Creates a client that trusts only the PEM `authority`, if any.
    pub fn new(url: String, authority: Option<&[u8]>) -> Self {
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let roots = (authority.into_iter())
            .flat_map(|pem| reqwest::Certificate::from_pem_bundle(pem).unwrap());
        let builder = Client::builder()
            .no_proxy()
            .timeout(TIMEOUT)
            .pool_max_idle_per_host(0);
        Self {
            client: builder.tls_certs_only(roots).build().unwrap(),
            url,
            token: None,
        }
    }

    /// Returns a client that sends the bearer `token`.
    pub fn with_token(&self, token: &str) -> Self {
        Self {
            token: Some(token.trim().to_owned()),
            ..self.clone()
        }
    }

    /// Starts a request for `path`.
    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.client.request(method, format!("{}{path}", self.url));
        self.token.iter().fold(request, RequestBuilder::bearer_auth)
    }

    /// Sends a GET request once.
    #[track_caller]
    pub fn get(&self, path: &str) -> Reply {
        Reply::receive(self.create_request(Method::GET, path))
    }

    /// Sends a POST request once.
    #[track_caller]
    pub fn post(&self, path: &str, body: &str) -> Reply {
        Reply::receive(
            self.create_request(Method::POST, path)
                .body(body.to_owned()),
        )
    }

    /// Repeats a GET request while the node is unreachable or replies 503.
    #[track_caller]
    pub fn get_with_retries(&self, path: &str) -> Reply {
        self.send_with_retries(Method::GET, path)
    }

    /// Repeats a request without a body while the node is unreachable or replies 503.
    #[track_caller]
    pub fn send_with_retries(&self, method: Method, path: &str) -> Reply {
        wait_for(path, || {
            Reply::try_receive(self.create_request(method.clone(), path))
                .filter(|reply| reply.status != 503)
        })
    }

    /// Like [`Self::get_with_retries`], but also waits for a rebuild.
    #[track_caller]
    pub fn get_after_rebuild(&self, path: &str) -> Reply {
        wait_for(path, || {
            Some(self.get_with_retries(path)).filter(|reply| reply.status != 202)
        })
    }

    /// Returns the labels and the value of each series of the integer metric `name`.
    pub fn get_metric(&self, name: &str) -> Vec<(String, u64)> {
        let parse_line = |line: &str| {
            let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
            (labels.is_empty() || labels.starts_with('{'))
                .then(|| (labels.to_owned(), value.parse().unwrap()))
        };
        let text = self.get("/metrics").expect_text();
        text.lines().filter_map(parse_line).collect()
    }

    /// Waits until `epoch` is complete, and returns its summary.
    #[track_caller]
    pub fn wait_for_summary(&self, epoch: u64) -> Value {
        self.get_with_retries(&format!("/v1/epochs/{epoch}?wait_ms=100000"))
            .expect_json()
    }

    /// Seals the open epoch, and returns its summary.
    #[track_caller]
    pub fn complete_epoch(&self) -> Value {
        self.wait_for_summary(
            self.post("/v1/epochs/seal", "").expect_json()["epoch"]
                .as_u64()
                .unwrap(),
        )
    }

    /// Sends `events` as one batch, seals its epoch and returns it. The epoch may be incomplete.
    ///
    /// The batch is saved exactly once, even while another node fails.
    #[track_caller]
    pub fn send_epoch(&self, events: impl IntoIterator<Item: Serialize>) -> u64 {
        let path = format!("/v1/events?producer={}&sequence=0", rand::random::<u64>());
        let epoch = self.send_events(&path, events)["epoch"].as_u64().unwrap();
        self.seal_epoch(epoch);
        epoch
    }

    /// Posts `events` to `path` until the node neither replies 429 nor 503, and returns the receipt.
    #[track_caller]
    pub fn send_events(&self, path: &str, events: impl IntoIterator<Item: Serialize>) -> Value {
        let format_line = |event| serde_json::to_string(&event).unwrap() + "\n";
        let body: String = events.into_iter().map(format_line).collect();
        let reply = wait_for(path, || {
            Some(self.post(path, &body)).filter(|reply| ![429, 503].contains(&reply.status))
        });
        reply.expect_json()
    }

    /// Seals `epoch`, which must be open or sealed.
    #[track_caller]
    pub fn seal_epoch(&self, epoch: u64) {
        self.send_with_retries(Method::POST, &format!("/v1/epochs/seal?epoch={epoch}"))
            .expect_json();
    }

    /// Completes `epoch_count` epochs, starting with the open one, and returns the last.
    #[track_caller]
    pub fn complete_epochs(&self, epoch_count: u64) -> u64 {
        let reply = self
            .send_with_retries(Method::POST, "/v1/epochs/seal")
            .expect_json();
        let first_epoch = reply["epoch"].as_u64().unwrap();
        let last_epoch = first_epoch + epoch_count - 1;
        (first_epoch + 1..=last_epoch).for_each(|epoch| self.seal_epoch(epoch));
        self.wait_for_summary(last_epoch);
        last_epoch
    }

    /// Waits until `epoch` is complete and can be read, and returns all rows of the result `name`.
    #[track_caller]
    pub fn get_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        name: &str,
        epoch: u64,
    ) -> Vec<(K, V)> {
        let first_path = format!("/v1/epochs/{epoch}/results/{name}?wait_ms=100000");
        let (mut rows, mut path) = (Vec::new(), first_path.clone());
        loop {
            let page = self.get_after_rebuild(&path).expect_json();
            for row in page["rows"].as_array().unwrap() {
                let key = K::deserialize(&row["key"]).unwrap();
                rows.push((key, V::deserialize(&row["value"]).unwrap()));
            }
            match page["next_after"].as_str() {
                Some(after) => path = format!("{first_path}&after={after}"),
                None => return rows,
            }
        }
    }

    /// Waits until `/readyz` succeeds.
    #[track_caller]
    pub fn wait_until_ready(&self) {
        self.get_with_retries("/readyz").expect_text();
    }

    /// Waits until exactly `node_count` members exist, all of them up, and a failure is survivable.
    #[track_caller]
    pub fn wait_until_healthy(&self, node_count: usize) {
        wait_until("full redundancy", || {
            let status = self.get_with_retries("/v1/status").expect_json();
            let nodes = status["nodes"].as_array().unwrap();
            // A loaded test machine can make a node look slow.
            let is_running = |node: &Value| {
                (node["state"] == "up" || node["state"] == "slow") && node["pid"].is_u64()
            };
            status["redundancy"] == "full"
                && nodes.len() == node_count
                && nodes.iter().all(is_running)
        });
    }

    /// Subscribes, and returns the events until the connection ends.
    #[track_caller]
    pub fn subscribe(
        &self,
        query: &str,
        last_event_id: Option<u64>,
    ) -> impl Iterator<Item = ServerEvent> + use<> {
        let mut request = self.create_request(Method::GET, &format!("/v1/subscribe?{query}"));
        if let Some(id) = last_event_id {
            request = request.header("Last-Event-ID", id);
        }
        let response = request.send().unwrap().error_for_status().unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let mut lines = BufReader::new(response).lines().map_while(Result::ok);
        std::iter::from_fn(move || {
            let deadline = std::time::Instant::now() + TIMEOUT;
            let mut event = ServerEvent::default();
            loop {
                assert!(
                    std::time::Instant::now() < deadline,
                    "timed out waiting for an event"
                );
                match lines.next()?.split_once(": ") {
                    Some(("event", name)) => event.name = name.to_owned(),
                    Some(("id", id)) => {
                        event.id = id.split('@').next().map(|epoch| epoch.parse().unwrap())
                    }
                    Some(("data", data)) => event.data = serde_json::from_str(data).unwrap(),
                    None if !event.name.is_empty() => return Some(event),
                    _ => {}
                }
            }
        })
    }
}
