//! An HTTP server that records what is posted to it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::{Json, Router};
use serde_json::Value;
use tokio::runtime::Runtime;

#[derive(Clone)]
pub struct PostedRequest {
    pub headers: HeaderMap,
    pub body: Value,
}

pub struct WebhookReceiver {
    pub url: String,
    /// While it is set, each request gets 503 and is not recorded.
    pub is_down: Arc<AtomicBool>,
    requests: Arc<Mutex<Vec<PostedRequest>>>,
    _runtime: Runtime,
}

impl WebhookReceiver {
    /// Starts a server on the loopback address that answers its first `refusal_count` requests with 500.
    pub fn start(refusal_count: usize) -> Self {
        Self::start_with_body_limit(refusal_count, 1 << 20)
    }

    /// Like [`Self::start`]. A body above `max_body_bytes` gets 413, and is not recorded.
    pub fn start_with_body_limit(refusal_count: usize, max_body_bytes: usize) -> Self {
        let (runtime, requests) = (Runtime::new().unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
        let url = format!("http://{}/alerts", listener.local_addr().unwrap());
        let is_down = Arc::<AtomicBool>::default();
        let (shared_requests, is_refusing) = (Arc::clone(&requests), Arc::clone(&is_down));
        let record_request = async move |headers, Json(body)| {
            if is_refusing.load(Ordering::SeqCst) {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            let mut requests = shared_requests.lock().unwrap();
            requests.push(PostedRequest { headers, body });
            match requests.len() > refusal_count {
                true => StatusCode::NO_CONTENT,
                false => StatusCode::INTERNAL_SERVER_ERROR,
            }
        };
        let router = Router::new().route("/alerts", post(record_request));
        let router = router.layer(DefaultBodyLimit::max(max_body_bytes));
        runtime.spawn(axum::serve(listener, router).into_future());
        Self {
            url,
            is_down,
            requests,
            _runtime: runtime,
        }
    }

    /// Returns all requests so far, also the refused ones.
    pub fn list_requests(&self) -> Vec<PostedRequest> {
        self.requests.lock().unwrap().clone()
    }
}
