//! Typed requests between the servers of different nodes.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use gyre_dataflow::DecodeError;
use gyre_dataflow::codec::{decode, decode_next, encode};
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::{Lane, NodeId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ApiError;

/// The part of a server that answers a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Endpoint {
    History,
    AccountEvents,
    ExportLeases,
    Job,
    Changes,
    Settings,
    Erasure,
    SpareMemory,
}

/// A request to another node. Its reply is the encoding of a `Result` with an [`ApiError`].
pub(crate) trait Call: Serialize + DeserializeOwned {
    const ENDPOINT: Endpoint;

    fn get_lane(&self) -> Lane {
        Lane::Normal
    }
}

type Handler = Box<dyn Fn(&[u8]) -> Result<BoxFuture<'static, Vec<u8>>, DecodeError> + Send>;

/// Passes the calls that reach a node to the handlers of their endpoints.
#[derive(Clone)]
pub(crate) struct CallRouter(Arc<Mutex<HashMap<Endpoint, Handler>>>);

impl CallRouter {
    /// Spawns the task that answers the calls to `node`.
    pub fn start(node: NodeHandle) -> Self {
        let (router, mut calls) = (Self(Arc::default()), node.accept_calls());
        let server = router.clone();
        tokio::spawn(async move {
            while let Some(call) = calls.recv().await {
                let (node, reply) = (node.clone(), server.start_handler(&call.request));
                tokio::spawn(async move {
                    let reply = match reply {
                        Ok(reply) => reply.await,
                        Err(error) => encode(&Err::<(), _>(error)),
                    };
                    node.reply_to_call(&call, reply.into());
                });
            }
        });
        router
    }

    /// Makes `answer` return the encoded reply to each request of type `Request`.
    pub fn add_handler<Request: Call, Reply>(
        &self,
        answer: impl Fn(Request) -> Reply + Send + 'static,
    ) where
        Reply: Future<Output = Vec<u8>> + Send + 'static,
    {
        let handler = move |request: &[u8]| Ok(answer(decode(request)?).boxed());
        self.0.lock().insert(Request::ENDPOINT, Box::new(handler));
    }

    fn start_handler(&self, mut request: &[u8]) -> Result<BoxFuture<'static, Vec<u8>>, ApiError> {
        let endpoint: Endpoint = decode_next(&mut request)?;
        let handlers = self.0.lock();
        let handler = handlers.get(&endpoint).ok_or_else(|| {
            let message = format!("the node does not serve endpoint {endpoint:?} yet");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        Ok(handler(request)?)
    }
}

/// Sends `request` from `node` to `target`, and decodes the reply.
pub(crate) async fn call_node<Request: Call, Reply: DeserializeOwned>(
    node: &NodeHandle,
    target: NodeId,
    request: &Request,
) -> Result<Reply, ApiError> {
    let message = encode(&(Request::ENDPOINT, request));
    let reply = node.call(target, request.get_lane(), message.into()).await;
    let reply = reply.ok_or_else(|| {
        let message = format!(
            "node {target} did not answer endpoint {:?}",
            Request::ENDPOINT
        );
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    decode(&reply)?
}
