//! Refuses query parameters and bodies that the API description does not declare.
//!
//! A misspelled `sequence` or an unsupported `dry_run` would otherwise change what a request does
//! without a sign. The description is the only list of parameters, so it cannot be incomplete.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{Method, Uri};
use axum::middleware::map_request_with_state;
use percent_encoding::percent_decode_str;
use tokio::time::timeout;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{RefOr, Schema};
use utoipa_axum::router::OpenApiRouter;

use crate::ApiError;

/// Limits on reading a body that must turn out to be empty.
const MAX_EMPTY_BODY_BYTES: usize = 16;
const EMPTY_BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// What each operation accepts, by path and method.
type Signatures = HashMap<String, HashMap<Method, Signature>>;

pub(crate) trait RejectUndeclaredInput {
    /// Makes the routes added so far reply 400 to input that their descriptions lack.
    fn reject_undeclared_input(self) -> Self;
}

impl RejectUndeclaredInput for OpenApiRouter {
    fn reject_undeclared_input(self) -> Self {
        let mut signatures = Signatures::new();
        for (path, item) in &self.get_openapi().paths.paths {
            let operations = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::PATCH, &item.patch),
                (Method::DELETE, &item.delete),
            ];
            let methods = operations.into_iter().filter_map(|(method, operation)| {
                Some((method, Signature::new(operation.as_ref()?)))
            });
            signatures.insert(path.clone(), methods.collect());
        }
        self.route_layer(map_request_with_state(Arc::new(signatures), check_request))
    }
}

struct QueryParameter {
    name: String,
    is_repeatable: bool,
}

struct Signature {
    parameters: Vec<QueryParameter>,
    has_body: bool,
}

impl Signature {
    fn new(operation: &Operation) -> Self {
        let parameters = (operation.parameters.iter().flatten())
            .filter_map(|parameter| match parameter {
                RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                    Some(parameter)
                }
                _ => None,
            })
            .map(|parameter| QueryParameter {
                name: parameter.name.clone(),
                is_repeatable: matches!(parameter.schema, Some(RefOr::T(Schema::Array(_)))),
            });
        Self {
            parameters: parameters.collect(),
            has_body: operation.request_body.is_some(),
        }
    }

    fn check_query(&self, uri: &Uri) -> Result<(), ApiError> {
        // `Query` replaces invalid bytes with U+FFFD, which would make distinct values equal.
        let mut encoded_pairs = uri.query().unwrap_or_default().split('&');
        if let Some(pair) =
            encoded_pairs.find(|pair| percent_decode_str(pair).decode_utf8().is_err())
        {
            return Err(ApiError::invalid_request(format!(
                "query parameter {pair:?} is not UTF-8 after percent-decoding"
            )));
        }
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(uri)?;
        let mut is_given = vec![false; self.parameters.len()];
        for (name, _) in pairs {
            let index = (self.parameters.iter())
                .position(|parameter| parameter.name == name)
                .ok_or_else(|| self.reject_parameter(&name))?;
            if std::mem::replace(&mut is_given[index], true)
                && !self.parameters[index].is_repeatable
            {
                return Err(ApiError::invalid_request(format!(
                    "query parameter {name:?} is repeated; give it once"
                )));
            }
        }
        Ok(())
    }

    fn reject_parameter(&self, name: &str) -> ApiError {
        let names = Vec::from_iter(self.parameters.iter().map(|parameter| &*parameter.name));
        let accepted_names = match names.is_empty() {
            true => "none".to_owned(),
            false => names.join(", "),
        };
        ApiError::invalid_request(format!(
            "query parameter {name:?} is unknown; this route accepts {accepted_names}"
        ))
    }
}

async fn check_request(
    State(signatures): State<Arc<Signatures>>,
    path: MatchedPath,
    mut request: Request,
) -> Result<Request, ApiError> {
    let methods = signatures.get(path.as_str());
    // The router replies 405 to any other method.
    if let Some(signature) = methods.and_then(|methods| methods.get(request.method())) {
        signature.check_query(request.uri())?;
        if !signature.has_body && !request.body().is_end_stream() {
            check_body_is_empty(std::mem::take(request.body_mut())).await?;
        }
    }
    Ok(request)
}

/// Accepts `{}` as well, which some HTTP libraries send in place of no body.
async fn check_body_is_empty(body: Body) -> Result<(), ApiError> {
    match timeout(EMPTY_BODY_TIMEOUT, to_bytes(body, MAX_EMPTY_BODY_BYTES)).await {
        Ok(Ok(bytes)) if matches!(bytes.trim_ascii(), b"" | b"{}") => Ok(()),
        _ => Err(ApiError::invalid_request(
            "this route accepts no request body; give its parameters in the query string",
        )),
    }
}
