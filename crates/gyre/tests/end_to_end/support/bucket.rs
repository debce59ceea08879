//! The part of S3 that archiving uses, served from a directory.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::list_files;

const OBJECT_HEADERS: [(&str, &str); 2] = [
    ("etag", "\"0\""),
    ("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT"),
];

/// A server with one bucket. It checks no credentials, and stops when it is dropped.
pub struct Bucket {
    /// The options of `gyre up` that archive to this bucket.
    pub up_options: String,
    /// The environment variables that lead `s3://logs` to this bucket.
    pub variables: String,
    _runtime: Runtime,
}

impl Bucket {
    /// Serves each file below `directory` as the object of its relative path.
    pub fn serve(directory: PathBuf) -> Self {
        Self::serve_through(directory, |router| router)
    }

    /// Like [`Self::serve`], behind the middleware that `add_layers` adds.
    pub fn serve_through(directory: PathBuf, add_layers: impl FnOnce(Router) -> Router) -> Self {
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let variables = format!(
            "AWS_ENDPOINT_URL=http://{} AWS_ALLOW_HTTP=true \
             AWS_ACCESS_KEY_ID=unused AWS_SECRET_ACCESS_KEY=unused",
            listener.local_addr().unwrap()
        );
        let router = Router::new()
            .route("/logs", get(list_objects).post(delete_objects))
            .route(
                "/logs/{*key}",
                get(get_object).put(put_object).delete(delete_object),
            )
            .with_state(directory);
        runtime.spawn(axum::serve(listener, add_layers(router)).into_future());
        Self {
            up_options: format!("--set archive_url=s3://logs {variables}"),
            variables,
            _runtime: runtime,
        }
    }
}

async fn list_objects(
    State(directory): State<PathBuf>,
    Query(parameters): Query<HashMap<String, String>>,
) -> String {
    let get_parameter = |name| parameters.get(name).map_or("", String::as_str);
    let mut paths = list_files(&directory);
    paths.sort();
    let describe_object = |path: &PathBuf| {
        let key = path.strip_prefix(&directory).ok()?.to_str()?;
        let length = path.metadata().ok()?.len();
        (key.starts_with(get_parameter("prefix")) && key > get_parameter("start-after")).then(
            || {
                format!(
                    "<Contents><Key>{key}</Key><Size>{length}</Size>\
                 <LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
                )
            },
        )
    };
    let contents: String = paths.iter().filter_map(describe_object).collect();
    format!("<ListBucketResult>{contents}</ListBucketResult>")
}

async fn delete_objects(State(directory): State<PathBuf>, body: String) -> String {
    let delete_object = |element: &str| {
        let (key, _) = element.split_once("</Key>")?;
        _ = fs::remove_file(directory.join(key));
        Some(format!("<Deleted><Key>{key}</Key></Deleted>"))
    };
    let results: String = body.split("<Key>").filter_map(delete_object).collect();
    format!("<DeleteResult>{results}</DeleteResult>")
}

async fn delete_object(State(directory): State<PathBuf>, Path(key): Path<String>) -> StatusCode {
    _ = fs::remove_file(directory.join(key));
    StatusCode::NO_CONTENT
}

async fn get_object(
    State(directory): State<PathBuf>,
    Path(key): Path<String>,
    headers: HeaderMap,
) -> Response {
    let Ok(bytes) = fs::read(directory.join(key)) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let Some((first, last)) = parse_range(&headers) else {
        return (OBJECT_HEADERS, bytes).into_response();
    };
    let last = last.min(bytes.len() - 1);
    let range = [(
        "content-range",
        format!("bytes {first}-{last}/{}", bytes.len()),
    )];
    let body = bytes[first..=last].to_vec();
    (StatusCode::PARTIAL_CONTENT, OBJECT_HEADERS, range, body).into_response()
}

fn parse_range(headers: &HeaderMap) -> Option<(usize, usize)> {
    let range = headers.get("range")?.to_str().ok()?;
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}

async fn put_object(
    State(directory): State<PathBuf>,
    Path(key): Path<String>,
    body: Bytes,
) -> impl IntoResponse {
    let path = directory.join(key);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, body).unwrap();
    OBJECT_HEADERS
}
