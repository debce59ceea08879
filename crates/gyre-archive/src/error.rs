//! Errors whose text is safe to log and to show to clients.

/// Why an operation on the archive failed. The text holds no credentials.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The URL or the environment is invalid.
    #[error("{0}")]
    InvalidConfig(String),
    /// The store is unreachable or has refused a request.
    #[error("{0}")]
    Store(String),
    /// The store has answered 403. S3 also does that for a missing object, if the caller may not list it.
    #[error("{0}")]
    Denied(String),
    /// The store lacks an object, because it was pruned, lost or stored elsewhere.
    #[error("the store lacks object {0}; restore it, or give all nodes the same archive_url")]
    Missing(String),
    /// The store lacks a partition's newest object, so it may lose further ones or be an incomplete copy.
    #[error(
        "the store lacks object {0}, the newest of its partition, so the input stays on the disks; restore it, or give all nodes the same archive_url; if it is lost for good, put any non-empty file under its name"
    )]
    MissingHead(String),
    /// An object differs from what was uploaded.
    #[error("object {0} is corrupt")]
    Corrupt(String),
    /// The store lacks the object with the cluster's archive id.
    #[error(
        "the store lacks object {0}, so it is not this cluster's archive; correct archive_url or this node's AWS_* variables, or copy the whole archive here"
    )]
    WrongLocation(String),
    /// Two copies of a data directory have stored markers under this prefix.
    #[error(
        "objects are not deleted, because a copy of a data directory has used this archive, or may have under release 0.1.0, or a member has changed its address; give a copied cluster its own archive_url, and once only one cluster uses this one, delete the objects under {0}/"
    )]
    Shared(String),
    /// An object with pruned records is not in this cluster's chain, so the cluster does not change it.
    #[error(
        "object {0} holds pruned epochs, but may belong to a copy of the cluster; delete it unless a copy needs it"
    )]
    Unowned(String),
    /// One of this cluster's objects has pruned records after an erasure.
    #[error("object {0} still holds pruned epochs; repeat the erasure")]
    Unerased(String),
    /// A task timed out or could not run, or an object has an unknown format version.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        let message = remove_response_body(&error.to_string());
        match error {
            // The client reports every 404 as a missing object.
            object_store::Error::NotFound { .. } if message.ends_with("NoSuchBucket") => {
                Self::Store("the S3 bucket does not exist".to_owned())
            }
            object_store::Error::NotFound { path, .. } => Self::Missing(path),
            object_store::Error::PermissionDenied { .. } => Self::Denied(message),
            _ => Self::Store(message),
        }
    }
}

/// Replaces an XML body in `message` with its error code. For a wrong signature, S3 repeats the
/// access key id and the session token in that body.
fn remove_response_body(message: &str) -> String {
    let start = message.split('<').next().unwrap_or_default();
    let after_tag = message.split_once("<Code>").map_or("", |(_, rest)| rest);
    let code = after_tag.split('<').next().unwrap_or_default();
    format!("{start}{code}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_bucket_is_not_a_missing_object() {
        let convert_code = |code| {
            let source = format!("404: <Error><Code>{code}</Code></Error>").into();
            let path = "path".to_owned();
            ArchiveError::from(object_store::Error::NotFound { path, source })
        };
        assert!(matches!(
            convert_code("NoSuchBucket"),
            ArchiveError::Store(_)
        ));
        assert!(matches!(
            convert_code("NoSuchKey"),
            ArchiveError::Missing(_)
        ));
    }

    #[test]
    fn only_the_code_of_a_response_body_is_kept() {
        let message = "403: <?xml version=\"1.0\"?>\n<Error><Code>SignatureDoesNotMatch</Code>\
            <AWSAccessKeyId>KEY</AWSAccessKeyId><CanonicalRequest>TOKEN</CanonicalRequest></Error>";
        assert_eq!(remove_response_body(message), "403: SignatureDoesNotMatch");
        assert_eq!(remove_response_body("timed out"), "timed out");
    }
}
