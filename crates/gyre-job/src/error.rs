//! The error of building a job from an application and its job file.

use gyre_dataflow::GraphError;

/// An application or its job file is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ConfigurationError {
    /// A result's name cannot be part of a URL.
    #[error("a result name must be 1 to 64 ASCII letters, digits, `_` or `-`, got {0:?}")]
    InvalidResultName(String),
    /// Two results have the same name.
    #[error("result {0} is published twice")]
    DuplicateResult(String),
    /// A result is published outside the base group, which answers the queries.
    #[error(
        "result {name} is published in region {region}; call link_to(&job.dataflow().root(), route) first"
    )]
    ResultInRegion {
        /// The result's name.
        name: String,
        /// The region of its stream.
        region: String,
    },
    /// The dataflow could deadlock.
    #[error(transparent)]
    InvalidGraph(#[from] GraphError),
    /// A parameter has the wrong type.
    #[error("parameters.{key} is invalid: {cause}")]
    InvalidParameter {
        /// The key in `[parameters]`.
        key: String,
        /// What is wrong with its value.
        cause: serde_json::Error,
    },
    /// The job file has a parameter that the job does not read.
    #[error("parameters.{key} is unknown; the job's parameters are {known_keys:?}")]
    UnknownParameter {
        /// The key in `[parameters]`.
        key: String,
        /// The keys that the job reads.
        known_keys: Vec<String>,
    },
    /// The job file configures the social job, which the application does not include.
    #[error("[rank] and [trending] apply only to the social job; remove them")]
    UnusedSocialSettings,
}
