//! Stores without conditional writes or bulk deletions, and stores that answer 403 for a missing object.

use std::path::Path;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conditions {
    Honored,
    Ignored,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Denials {
    None,
    MissingObjects,
    MissingObjectsAndListings,
}

fn serve_limited_bucket(directory: &Path, conditions: Conditions, denials: Denials) -> Bucket {
    let root = directory.to_owned();
    let limit_request = move |request: Request, next: Next| {
        let key = request.uri().path().strip_prefix("/logs/");
        let is_stored = key.map(|key| root.join(key).exists());
        let is_conditional = request.headers().contains_key("if-none-match");
        let is_read = request.method().is_safe();
        let status = match (is_stored, conditions) {
            (_, Conditions::Refused) if is_conditional => Some(StatusCode::NOT_IMPLEMENTED),
            (Some(true), Conditions::Honored) if is_conditional => {
                Some(StatusCode::PRECONDITION_FAILED)
            }
            (Some(false), _) if is_read && denials != Denials::None => Some(StatusCode::FORBIDDEN),
            (None, _) if denials == Denials::MissingObjectsAndListings => {
                Some(StatusCode::FORBIDDEN)
            }
            _ => None,
        };
        async move {
            match status {
                Some(status) => status.into_response(),
                None => next.run(request).await,
            }
        }
    };
    Bucket::serve_through(directory.to_owned(), |router| {
        router.layer(from_fn(limit_request))
    })
}

#[test]
fn backup_needs_conditional_writes_or_proof_of_a_missing_file() {
    let cluster = Cluster::start_with_files(1, &[], "");
    cluster.get_api(0).complete_epoch();
    for (conditions, denials, variable) in [
        (Conditions::Refused, Denials::None, ""),
        (
            Conditions::Refused,
            Denials::MissingObjects,
            "AWS_CONDITIONAL_PUT=disabled",
        ),
        (Conditions::Honored, Denials::MissingObjectsAndListings, ""),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let bucket = serve_limited_bucket(directory.path(), conditions, denials);
        run_backup(&cluster, &bucket, variable).unwrap();
        let error = run_backup(&cluster, &bucket, variable).unwrap_err();
        assert!(error.contains("already holds a backup"), "{error}");
    }
    for conditions in [Conditions::Refused, Conditions::Ignored] {
        let directory = tempfile::tempdir().unwrap();
        let bucket = serve_limited_bucket(
            directory.path(),
            conditions,
            Denials::MissingObjectsAndListings,
        );
        let error = run_backup(&cluster, &bucket, "").unwrap_err();
        assert!(error.contains("needs the permission to list"), "{error}");
    }
}

fn run_backup(cluster: &Cluster, bucket: &Bucket, variable: &str) -> Result<String, String> {
    let (url, variables) = (cluster.get_api(0).url, &bucket.variables);
    let command = format!("backup s3://logs/backup --url {url} {variables} {variable}");
    run_gyre(cluster.path(), &command)
}

#[test]
fn archive_works_on_a_store_that_denies_missing_objects() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = serve_limited_bucket(
        directory.path(),
        Conditions::Refused,
        Denials::MissingObjects,
    );
    let options = "--set archive_object_bytes=65536 --set checkpoint_interval=1s";
    let cluster = start_cluster_with_node_count(1, &format!("{} {options}", bucket.up_options));
    let api = cluster.get_api(0);
    wait_until("a read from the archive", || {
        let epoch = complete_epochs(&api, 1);
        assert_eq!(count_saved_events(&api, 0), epoch * EVENTS_PER_EPOCH);
        cluster.sum_metric(1, "gyre_archive_read_pages_total") > 0
    });
}

#[test]
fn pruning_works_on_a_store_without_bulk_deletion() {
    let directory = tempfile::tempdir().unwrap();
    let refuse_posts = async |request: Request, next: Next| match *request.method() {
        Method::POST => StatusCode::NOT_IMPLEMENTED.into_response(),
        _ => next.run(request).await,
    };
    let bucket = Bucket::serve_through(directory.path().to_owned(), |router| {
        router.layer(from_fn(refuse_posts))
    });
    let options = "--set archive_object_bytes=65536 --set checkpoint_interval=1ms";
    let cluster = start_cluster_with_node_count(1, &format!("{} {options}", bucket.up_options));
    let api = cluster.get_api(0);
    complete_epochs(&api, 1);
    wait_until("an object", || {
        api.complete_epoch();
        cluster.sum_metric(1, "gyre_archive_uploaded_bytes_total") > 0
    });
    let epoch = api.complete_epochs(5);
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    wait_until("the deletion of the object", || {
        api.complete_epoch();
        cluster.sum_metric(1, "gyre_archive_deleted_objects_total") > 0
    });
}
