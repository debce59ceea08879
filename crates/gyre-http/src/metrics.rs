//! The server's own metrics, and the Prometheus text of all of a node's metrics.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use gyre_model::ViewSummary;
use gyre_protocol::control::{ClusterStatus, EncodedSummary, NodeState, Redundancy};
use prometheus::core::Collector;
use prometheus::{
    Gauge, GaugeVec, Histogram, HistogramOpts, HistogramVec, IntCounterVec, Opts, Registry,
    TextEncoder,
};

const LATENCY_BUCKETS: [f64; 14] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1.0, 2.5, 5.0, 15.0,
];

const VALID_DEFINITION: &str = "metric names and labels must be valid and unique";

/// The metrics that the HTTP server records.
pub(crate) struct ServerMetrics {
    requests: IntCounterVec,
    request_duration: HistogramVec,
    completion_lag: Histogram,
}

impl Default for ServerMetrics {
    fn default() -> Self {
        let create_latency_options =
            |name, help| HistogramOpts::new(name, help).buckets(LATENCY_BUCKETS.into());
        let create = || {
            prometheus::Result::Ok(Self {
                requests: IntCounterVec::new(
                    Opts::new("http_requests_total", "HTTP requests answered."),
                    &["route", "status"],
                )?,
                request_duration: HistogramVec::new(
                    create_latency_options(
                        "http_request_duration_seconds",
                        "Time from a request's header to its reply's header.",
                    ),
                    &["route"],
                )?,
                completion_lag: Histogram::with_opts(create_latency_options(
                    "completion_lag_seconds",
                    "Time from the seal of an epoch to its announcement on this node, by wall clocks.",
                ))?,
            })
        };
        create().expect(VALID_DEFINITION)
    }
}

impl ServerMetrics {
    /// Records that `summary` has just been announced.
    pub fn record_announcement(&self, summary: &EncodedSummary) {
        self.completion_lag.observe(get_age_seconds(summary));
    }
}

fn get_age_seconds(summary: &EncodedSummary) -> f64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_secs_f64() - summary.sealed_at as f64 / 1e3).max(0.0)
}

/// Middleware that counts and times requests. Labels hold route patterns, never a client's text.
pub(crate) async fn record_request(
    State(metrics): State<Arc<ServerMetrics>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let route = format!("{} {}", request.method(), path.as_str());
    let start = Instant::now();
    let response = next.run(request).await;
    let status = response.status();
    if status != axum::http::StatusCode::METHOD_NOT_ALLOWED {
        metrics
            .requests
            .with_label_values(&[&route, status.as_str()])
            .inc();
        metrics
            .request_duration
            .with_label_values(&[&route])
            .observe(start.elapsed().as_secs_f64());
    }
    response
}

/// The reply to one request for `/metrics`.
pub(crate) struct Exposition(Registry);

impl Exposition {
    /// Starts with the server's own `metrics`.
    pub fn new(metrics: &ServerMetrics) -> Self {
        let exposition =
            Self(Registry::new_custom(Some("gyre".to_owned()), None).expect(VALID_DEFINITION));
        exposition.register(Ok(metrics.requests.clone()));
        exposition.register(Ok(metrics.request_duration.clone()));
        exposition.register(Ok(metrics.completion_lag.clone()));

        let options = Opts::new("build_info", "The version of this node's binary.");
        let options = options.const_label("version", env!("CARGO_PKG_VERSION"));
        exposition.register(Gauge::with_opts(options)).set(1.0);
        exposition
    }

    /// Adds the gauges of the last announced epoch.
    pub fn add_last_announcement(&self, summary: &EncodedSummary) {
        self.add_gauge(
            "announced_epoch",
            "The last complete epoch announced to this node.",
            summary.epoch as f64,
        );
        let help = "Time since the seal of the last complete epoch. Older acknowledged input is reflected in the results.";
        self.add_gauge("freshness_seconds", help, get_age_seconds(summary));
    }

    /// Adds the gauges of the `views` of the last announced epoch.
    pub fn add_views(&self, views: &[ViewSummary]) {
        let [groups, accounts, overflows] = [
            ("view_groups", "Groups of the view."),
            ("view_accounts", "Accounts in the groups of the view."),
            ("view_overflow", "1 if the view exceeds its max_degree_sum."),
        ]
        .map(|(name, help)| self.register(GaugeVec::new(Opts::new(name, help), &["view"])));
        for view in views {
            let labels = [&view.name];
            (groups.with_label_values(&labels)).set(view.totals.group_count as f64);
            (accounts.with_label_values(&labels)).set(view.totals.account_count as f64);
            (overflows.with_label_values(&labels)).set(view.overflow.into());
        }
    }

    /// Adds the age of the committed checkpoint, whose epoch has `summary`.
    pub fn add_checkpoint_age(&self, summary: &EncodedSummary) {
        let help = "Time since the seal of the epoch of the committed checkpoint.";
        self.add_gauge("checkpoint_age_seconds", help, get_age_seconds(summary));
    }

    /// Adds whether the last snapshot of the pruned input `has_failed`.
    pub fn add_snapshot_failure(&self, has_failed: bool) {
        let help = "1 if the last snapshot has failed, so that the log keeps the pruned input.";
        self.add_gauge("snapshot_failed", help, has_failed);
    }

    /// Adds whether the erasure of deleted accounts `is_overdue`.
    pub fn add_erasure_issue(&self, is_overdue: bool) {
        let help = "1 if the erasure of deleted accounts is overdue. The status has the reason.";
        self.add_gauge("erasure_overdue", help, is_overdue);
    }

    /// Adds the gauges that describe the whole cluster.
    pub fn add_cluster_status(&self, status: &ClusterStatus) {
        let has_quorum = status.metadata_leader.is_some();
        self.add_gauge(
            "cluster_has_quorum",
            "1 if this node reaches the leader of the metadata group.",
            has_quorum,
        );
        let is_redundant = status.redundancy == Redundancy::Full;
        self.add_gauge(
            "cluster_redundancy_full",
            "1 if the loss of any one machine is survivable.",
            is_redundant,
        );
        let first_incomplete_epoch = status.complete_epoch.map_or(0, |epoch| epoch + 1);
        let pending_epoch_count = status
            .open_epoch
            .unwrap_or(0)
            .saturating_sub(first_incomplete_epoch);
        self.add_gauge(
            "cluster_pending_epochs",
            "Epochs that are sealed but not complete.",
            pending_epoch_count as f64,
        );

        let nodes = self.register(GaugeVec::new(
            Opts::new("cluster_nodes", "Members by state."),
            &["state"],
        ));
        for (state, label) in [
            (NodeState::Up, "up"),
            (NodeState::Slow, "slow"),
            (NodeState::Draining, "draining"),
            (NodeState::Down, "down"),
        ] {
            let node_count = status
                .nodes
                .iter()
                .filter(|node| node.state == state)
                .count();
            nodes.with_label_values(&[label]).set(node_count as f64);
        }
    }

    /// Returns the Prometheus text format, including the `service_metrics` of the node.
    pub fn render(self, service_metrics: &gyre_protocol::metrics::Registry) -> String {
        let mut families = [self.0.gather(), service_metrics.gather()].concat();
        families.sort_by(|left, right| left.name().cmp(right.name()));
        TextEncoder::new()
            .encode_to_string(&families)
            .expect(VALID_DEFINITION)
    }

    fn add_gauge(&self, name: &str, help: &str, value: impl Into<f64>) {
        self.register(Gauge::new(name, help)).set(value.into());
    }

    fn register<C: Collector + Clone + 'static>(&self, collector: prometheus::Result<C>) -> C {
        let collector = collector.expect(VALID_DEFINITION);
        self.0
            .register(Box::new(collector.clone()))
            .expect(VALID_DEFINITION);
        collector
    }
}
