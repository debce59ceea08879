//! The dashboard's static files. They contain no data, so they need no token and no allowed origin.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Permits only the node's own files and API, and makes every HTML-parsing DOM call throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

struct Asset {
    path: &'static str,
    content_type: &'static str,
    content: &'static str,
}

macro_rules! embed_assets {
    ($($content_type:literal: [$($name:literal $(at $path:literal)?),+]),+ $(,)?) => {
        &[$($(Asset {
            path: [$($path,)? concat!("/assets/", $name)][0],
            content_type: concat!($content_type, "; charset=utf-8"),
            content: include_str!(concat!("../dashboard/assets/", $name)),
        }),+),+]
    };
}

const ASSETS: &[Asset] = embed_assets! {
    "text/html": ["index.html" at "/"],
    "text/css": ["style.css"],
    "image/svg+xml": ["icon.svg"],
    "text/javascript": [
        "account.js", "api.js", "charts.js", "communities.js", "delays.js", "details.js", "dom.js",
        "feed.js", "format.js", "frontier.js", "groups.js", "health.js", "main.js", "nodes.js",
        "overview.js", "paging.js", "ranks.js", "results.js", "selection.js", "timeline.js",
        "token.js", "traversals.js", "view-form.js", "views.js"
    ],
};

pub(crate) fn is_asset_path(path: &str) -> bool {
    ASSETS.iter().any(|asset| asset.path == path)
}

/// Creates one route per file of the dashboard.
pub(crate) fn create_routes() -> Router {
    ASSETS.iter().fold(Router::new(), |router, asset| {
        let headers = [
            (header::CONTENT_TYPE, asset.content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
            // After an upgrade, a browser must not mix modules of two versions.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(asset.path, get((headers, asset.content)))
    })
}
