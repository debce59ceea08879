//! The parts of the API description that do not belong to one handler.

use gyre_model::api::{ErrorReply, RebuildProgress};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, Response};

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Gyre",
        description = "Sends events to a Gyre cluster and reads its results. Every node serves the whole API."
    ),
    components(schemas(ErrorReply, RebuildProgress))
)]
pub(crate) struct BaseDescription;

/// Adds the bearer token, the error reply of every operation and the 202 reply of queries to `description`.
pub(crate) fn add_common_parts(description: &mut OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    description.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);

    let error_response = Response::builder()
        .description("An error. Its code determines the status.")
        .content(
            "application/json",
            Content::new(Some(Ref::from_schema_name("ErrorReply"))),
        )
        .build();
    let rebuild_response = Response::builder()
        .description("The epoch is being rebuilt. Repeat the request after `Retry-After`.")
        .content(
            "application/json",
            Content::new(Some(Ref::from_schema_name("RebuildProgress"))),
        )
        .build();
    for (path, item) in &mut description.paths.paths {
        let operations = [
            &mut item.get,
            &mut item.post,
            &mut item.put,
            &mut item.delete,
        ];
        for operation in operations.into_iter().flatten() {
            let responses = &mut operation.responses.responses;
            responses.insert("default".to_owned(), error_response.clone().into());
            if path.starts_with("/v1/epochs/{epoch}/") {
                responses.insert("202".to_owned(), rebuild_response.clone().into());
            }
        }
    }
}
