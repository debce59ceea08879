//! State whose records never pass between workers, and have serde attributes that an exchange lacks.

use gyre_collections::testing::{create_job, evaluate_program};
use gyre_collections::{Collection, Data, Keyed};
use serde::{Deserialize, Serialize};

use crate::fixture::{Multiset, Pair, run_with_failures};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged {
    Report { account: u8 },
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Number(u8),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Sparse {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    account: Option<u8>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Flattened {
    #[serde(flatten)]
    details: Sparse,
}

/// Returns the results of a window and a reduction that store `T`s, on workers that fail.
fn compute_results<T: Data>(wrap: fn(u8) -> T, unwrap: fn(T) -> u8) -> Vec<Vec<Multiset<Pair>>> {
    let job = create_job(move |pairs: Collection<Pair>| {
        let recent = pairs.map(move |(key, value)| (key, wrap(value))).window(3);
        let recent = recent.map(move |(key, value)| (key, unwrap(value)));
        let least = recent.reduce(move |_, mut values, output| {
            output.extend(values.next().map(|(&value, _)| (wrap(value), 1)))
        });
        least
            .into_collection()
            .map(move |(key, value)| (key, unwrap(value)))
    });
    let create_updates = |epoch: u8| (0..4).map(|key| ((key, (epoch + key) % 5), 1)).collect();
    let epochs = Vec::from_iter((0..12).map(create_updates));
    (1..=24_u64)
        .map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
        .map(|seed| run_with_failures(job.clone(), &epochs, seed))
        .collect()
}

#[test]
fn windows_and_reductions_restore_records_with_any_serde_attribute() {
    let expected = compute_results(|value| value, |value| value);
    let wrap_sparse = |value: u8| Sparse {
        account: (value > 0).then_some(value),
    };
    let results = [
        compute_results(
            |account| Tagged::Report { account },
            |Tagged::Report { account }| account,
        ),
        compute_results(Untagged::Number, |Untagged::Number(value)| value),
        compute_results(wrap_sparse, |it| it.account.unwrap_or(0)),
        compute_results(
            |value| Flattened {
                details: Sparse {
                    account: Some(value),
                },
            },
            |it| it.details.account.unwrap(),
        ),
    ];
    results.iter().for_each(|it| assert_eq!(*it, expected));
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Report {
    account: u8,
    #[serde(skip)]
    shard: u8,
}

/// Exchanges 30 reports, of which one in the middle has `shard`, and compares the output with the input.
fn exchange_reports(shard: u8) {
    let create_pair = |account| (account, if account == 17 { shard } else { 0 });
    let pairs = Vec::from_iter((0..30).map(create_pair));
    let results = evaluate_program(
        |pairs: Collection<Pair>| {
            let reports = pairs.map(|(account, shard)| Report { account, shard });
            reports.consolidate().map(|it| (it.account, it.shard))
        },
        [Vec::from_iter(pairs.iter().map(|&pair| (pair, 1)))],
    );
    assert_eq!(results, [pairs]);
}

#[test]
#[should_panic(expected = "serde(skip) must not take part in comparisons")]
fn exchange_rejects_a_single_record_that_would_lose_a_skipped_field() {
    exchange_reports(7);
}

#[test]
fn exchange_accepts_a_skipped_field_that_has_its_default() {
    exchange_reports(0);
}
