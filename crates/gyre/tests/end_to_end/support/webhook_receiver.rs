//! An HTTP server that records what is posted to it.

use std::sync::{Arc, Mutex};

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
    requests: Arc<Mutex<Vec<PostedRequest>>>,
    _runtime: Runtime,
}

impl WebhookReceiver {
    /// Starts a server on the loopback address that answers its first `refusal_count` requests with 500.
    pub fn start(refusal_count: usize) -> Self {
        let (runtime, requests) = (Runtime::new().unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
        let url = format!("http://{}/alerts", listener.local_addr().unwrap());
        let shared_requests = Arc::clone(&requests);
        let record_request = async move |headers, Json(body)| {
            let mut requests = shared_requests.lock().unwrap();
            requests.push(PostedRequest { headers, body });
            match requests.len() > refusal_count {
                true => StatusCode::NO_CONTENT,
                false => StatusCode::INTERNAL_SERVER_ERROR,
            }
        };
        let router = Router::new().route("/alerts", post(record_request));
        runtime.spawn(axum::serve(listener, router).into_future());
        Self {
            url,
            requests,
            _runtime: runtime,
        }
    }

    /// Returns all requests so far, also the refused ones.
    pub fn list_requests(&self) -> Vec<PostedRequest> {
        self.requests.lock().unwrap().clone()
    }
}
