//! The parts of the API description that do not belong to one handler.

use gyre_model::api::ErrorReply;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, Response};

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Gyre",
        description = "Sends events to a Gyre cluster and reads its results. Every node serves the whole API."
    ),
    components(schemas(ErrorReply))
)]
pub(crate) struct BaseDescription;

/// Adds the bearer token, and the error reply that every operation has, to `description`.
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
    for item in description.paths.paths.values_mut() {
        let operations = [
            &mut item.get,
            &mut item.post,
            &mut item.put,
            &mut item.delete,
        ];
        for operation in operations.into_iter().flatten() {
            operation
                .responses
                .responses
                .insert("default".to_owned(), error_response.clone().into());
        }
    }
}
