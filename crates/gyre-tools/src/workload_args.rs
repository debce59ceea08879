//! The options that select a synthetic load.

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use gyre_workload::{Mix, Scenario, Shape, WorkloadConfig};

/// The options besides the edge count, which each command names for itself.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Workload")]
pub(crate) struct WorkloadArgs {
    /// Kind of graph
    #[arg(long, value_name = "NAME", default_value_t, value_parser = build_shape_parser())]
    shape: Shape,
    /// Seed of the generator
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of rank seeds
    #[arg(long, value_name = "COUNT", default_value = "100", value_parser = parse_count)]
    seed_count: u64,
    /// Named traffic pattern on top of the standard load
    #[arg(long, value_name = "NAME", value_parser = build_scenario_parser())]
    scenario: Option<Scenario>,
}

/// The options that affect only the stream, not the initial graph.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Workload")]
pub(crate) struct StreamArgs {
    /// Events per second, over all shards [default: 3,750 per 5 million edges; for the sparse shape, 1 per 5,200]
    #[arg(long, value_parser = parse_count)]
    rate: Option<u64>,
    /// Percentages of follows, unfollows and messages [default: 15/5/80; for the sparse shape, 50/50/0]
    #[arg(long)]
    mix: Option<Mix>,
    /// Number of producers, over all shards [default: one per shard, and in bench at least one per worker]
    #[arg(long, value_name = "COUNT")]
    producers: Option<u64>,
    /// Scale of the scenario's fixed sizes
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    scenario_size: u64,
}

impl WorkloadArgs {
    pub fn to_config(&self, edge_count: u64) -> WorkloadConfig {
        WorkloadConfig {
            random_seed: self.seed,
            seed_count: self.seed_count,
            scenario: self.scenario,
            ..WorkloadConfig::new(self.shape, edge_count)
        }
    }
}

impl StreamArgs {
    pub fn apply_to(&self, config: WorkloadConfig, default_producer_count: u64) -> WorkloadConfig {
        WorkloadConfig {
            events_per_second: self.rate.unwrap_or(config.events_per_second),
            mix: self.mix.unwrap_or(config.mix),
            producer_count: self.producers.unwrap_or(default_producer_count),
            scenario_size_percent: self.scenario_size,
            ..config
        }
    }
}

fn build_shape_parser() -> impl TypedValueParser<Value = Shape> {
    let values =
        (Shape::DESCRIPTIONS.iter()).map(|&(name, help)| PossibleValue::new(name).help(help));
    PossibleValuesParser::new(values).try_map(|name| name.parse::<Shape>())
}

fn build_scenario_parser() -> impl TypedValueParser<Value = Scenario> {
    let describe =
        |scenario: &Scenario| PossibleValue::new(scenario.name()).help(scenario.description());
    PossibleValuesParser::new(Scenario::ALL.iter().map(describe))
        .try_map(|name| name.parse::<Scenario>())
}

/// Parses a count such as `3750`, `40M`, `1.5m` or `2B`.
pub fn parse_count(text: &str) -> Result<u64, &'static str> {
    let text = text.replace('_', "").to_ascii_lowercase();
    let (number, exponent) = [('k', 3), ('m', 6), ('b', 9), ('g', 9)]
        .into_iter()
        .find_map(|(suffix, exponent)| Some((text.strip_suffix(suffix)?, exponent)))
        .unwrap_or((&text, 0));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    format!("{whole}{fraction:0<exponent$}")
        .parse()
        .ok()
        .filter(|_| fraction.len() <= exponent && !whole.is_empty())
        .ok_or("expected a whole number, optionally with the suffix K, M or B, such as 1.5M")
}

#[cfg(test)]
mod tests {
    use super::parse_count;

    #[test]
    fn counts_accept_decimal_suffixes() {
        let counts = ["3750", "40M", "1.5m", "2B", "5_000k"].map(|text| parse_count(text).unwrap());
        assert_eq!(
            counts,
            [3750, 40_000_000, 1_500_000, 2_000_000_000, 5_000_000]
        );
        for text in ["", "M", "1.5", "-1", "1,000", "1.0001k"] {
            assert!(parse_count(text).is_err(), "{text}");
        }
    }
}
