//! How evenly a run's work and memory were spread over the workers, from the nodes' metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use gyre_client::Client;
use serde::{Deserialize, Serialize};

const METRICS_TIMEOUT: Duration = Duration::from_secs(2);
const BUSY_METRIC: &str = "gyre_worker_busy_seconds_total";
const QUERY_METRIC: &str = "gyre_worker_query_seconds_total";
const SENT_METRIC: &str = "gyre_worker_data_bytes_total";
const MEMORY_METRIC: &str = "gyre_memory_resident_bytes";

/// One figure over all workers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Spread {
    mean: f64,
    max_over_mean: f64,
}

impl Spread {
    /// Returns `None` unless the mean of `values` is positive.
    fn from_values(values: &[f64]) -> Option<Self> {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        let max_over_mean = values.iter().copied().fold(0.0, f64::max) / mean;
        (mean > 0.0).then_some(Self {
            mean,
            max_over_mean,
        })
    }
}

/// The spread over the workers that stayed on one reachable node for a whole run, with its warmup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Balance {
    busy_seconds: Spread,
    /// The time spent answering queries, over the workers that answered any.
    query_seconds: Option<Spread>,
    /// Relayed records included. `None` with one worker.
    sent_bytes: Option<Spread>,
    /// A node's memory at the end of the run, divided by its number of workers.
    resident_bytes: Option<Spread>,
}

/// The value of each series of each node, in the order of the client's URLs. A node that did not
/// answer has none.
pub(super) struct MetricsSample(Vec<BTreeMap<String, f64>>);

impl MetricsSample {
    pub async fn fetch(client: &Client) -> Self {
        let fetch_node = async |url: &String| {
            let address = url.split_once("://").map_or(&url[..], |parts| parts.1);
            let client = client.with_addresses([address]);
            let client = client.with_timeouts(METRICS_TIMEOUT, Duration::ZERO);
            parse_metrics(&client.get_metrics().await.unwrap_or_default())
        };
        Self(join_all(client.urls().iter().map(fetch_node)).await)
    }

    /// Returns the balance of the time since `start`, if any worker was busy.
    pub fn compute_balance(&self, start: &Self) -> Option<Balance> {
        let (mut busy_seconds, mut sent_bytes, mut resident_bytes) = (vec![], vec![], vec![]);
        let mut query_seconds = Vec::new();
        for (values, start_values) in self.0.iter().zip(&start.0) {
            // A node keeps the series of a worker that has left it, and a restart resets them.
            let list_increases = |metric| {
                let series = values
                    .iter()
                    .filter(move |(name, _)| name.starts_with(metric));
                series
                    .filter_map(|(name, value)| Some(value - start_values.get(name)?))
                    .filter(|&increase| increase > 0.0)
            };
            busy_seconds.extend(list_increases(BUSY_METRIC));
            query_seconds.extend(list_increases(QUERY_METRIC));
            sent_bytes.extend(list_increases(SENT_METRIC));
            if let Some(bytes) = values.get(MEMORY_METRIC) {
                let worker_count = list_increases(BUSY_METRIC).count();
                resident_bytes.extend(vec![bytes / worker_count as f64; worker_count]);
            }
        }
        Some(Balance {
            busy_seconds: Spread::from_values(&busy_seconds)?,
            query_seconds: Spread::from_values(&query_seconds),
            sent_bytes: Spread::from_values(&sent_bytes),
            resident_bytes: Spread::from_values(&resident_bytes),
        })
    }
}

/// Returns the values in Prometheus `text`, by name and labels.
fn parse_metrics(text: &str) -> BTreeMap<String, f64> {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines
        .filter_map(|line| line.rsplit_once(' '))
        .filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?)))
        .collect()
}

impl fmt::Display for Balance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Spread {
            mean,
            max_over_mean,
        } = self.busy_seconds;
        write!(
            formatter,
            "per worker, mean and max/mean: busy {mean:.1} s, {max_over_mean:.2}"
        )?;
        if let Some(spread) = self.query_seconds {
            write!(
                formatter,
                "; queries {:.2} s, {:.2}",
                spread.mean, spread.max_over_mean
            )?;
        }
        for (name, spread) in [("sent", self.sent_bytes), ("resident", self.resident_bytes)] {
            if let Some(Spread {
                mean,
                max_over_mean,
            }) = spread
            {
                write!(
                    formatter,
                    "; {name} {:.0} MB, {max_over_mean:.2}",
                    mean / 1e6
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balance_uses_increases_and_omits_workers_that_moved() {
        let create_sample = |nodes: [&[(u32, u32)]; 3]| {
            let parse_node = |workers: &[(u32, u32)]| {
                let mut text = format!("# TYPE {MEMORY_METRIC} gauge\n{MEMORY_METRIC} 600e6\n");
                for (worker, seconds) in workers {
                    text += &format!("{BUSY_METRIC}{{worker=\"{worker}\"}} {seconds}\n");
                }
                parse_metrics(&text)
            };
            MetricsSample(nodes.map(parse_node).into())
        };
        let start = create_sample([&[(0, 10), (1, 50)], &[(2, 20)], &[(3, 30)]]);
        let end = create_sample([&[(0, 11), (1, 51)], &[(2, 24), (3, 9)], &[]]);
        assert_eq!(
            end.compute_balance(&start).unwrap().to_string(),
            "per worker, mean and max/mean: busy 2.0 s, 2.00; resident 400 MB, 1.50"
        );
        assert_eq!(start.compute_balance(&start), None);
    }
}
