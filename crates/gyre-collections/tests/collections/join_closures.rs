//! The closures of a join and after it get only records that exist before or after a change.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use gyre_collections::testing::evaluate_program;
use gyre_collections::{Collection, Keyed, Time};
use gyre_dataflow::Dataflow;
use proptest::prelude::*;

use crate::fixture::{Pair, generate_epochs};

/// Returns `pairs`, which have one value per key, by joining them with themselves.
fn join_equal_values<L: Time>(pairs: &Collection<Pair, L>) -> Collection<Pair, L> {
    pairs.join_map(pairs, |&key, &left, &right| {
        assert_eq!(left, right, "the pair of key {key} never existed");
        (key, left)
    })
}

/// Propagates the least of `labels` along `edges`.
fn propagate_labels<L: Time>(
    labels: &Collection<Pair, L>,
    edges: &Collection<Pair, L>,
    checks_pairs: bool,
) -> Collection<Pair, L> {
    labels.iterate("labels", |scope, labels| {
        let proposals = labels.join_map(&edges.enter(scope), |_, &label, &target| (target, label));
        let labels = proposals.concat(labels).min().into_collection();
        match checks_pairs {
            true => join_equal_values(&labels),
            false => labels,
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn join_never_pairs_an_old_value_with_a_new_one(epochs in generate_epochs(6)) {
        let select_least = |pairs: Collection<Pair>| pairs.min().into_collection();
        let expected = evaluate_program(select_least, epochs.clone());
        let program = move |pairs| join_equal_values(&select_least(pairs));
        assert_eq!(evaluate_program(program, epochs), expected);
    }

    #[test]
    fn join_never_pairs_values_of_different_iterations(epochs in generate_epochs(9), is_nested: bool) {
        let evaluate_labels = |checks_pairs| {
            let program = move |edges: Collection<Pair>| match is_nested {
                false => propagate_labels(&edges, &edges, checks_pairs),
                true => edges.iterate_times("rounds", 3, |scope, labels| {
                    let labels = labels.map(|(vertex, label)| (vertex, (vertex + label) % 9));
                    propagate_labels(&labels, &edges.enter(scope), checks_pairs)
                }),
            };
            evaluate_program(program, epochs.clone())
        };
        assert_eq!(evaluate_labels(true), evaluate_labels(false));
    }

    #[test]
    fn antijoin_never_emits_an_excluded_pair(epochs in generate_epochs(6)) {
        let program = |pairs: Collection<Pair>| {
            let keys_with_zero = pairs.filter(|&(_, value)| value == 0).keys().distinct();
            pairs.antijoin(&keys_with_zero).map_values(|value| 60 / value)
        };
        let reference = |pairs: Collection<Pair>| {
            let quotients = pairs.reduce(|_, values, output| {
                output.extend(values.map_while(|(&value, count)| Some((60u8.checked_div(value)?, count))));
            });
            quotients.into_collection()
        };
        assert_eq!(evaluate_program(program, epochs.clone()), evaluate_program(reference, epochs));
    }
}

#[test]
fn cross_join_pairs_a_record_only_with_the_total_that_includes_it() {
    let program = |amounts: Collection<i64>| {
        let total = amounts.map(|amount| ((), amount)).sum();
        (amounts.cross_join(&total))
            .map(|(amount, ((), total))| u64::try_from(total - amount).unwrap())
    };
    let epochs = [vec![(1, 1)], vec![(9, 1)], vec![(9, -1)]];
    let expected = [vec![0], vec![1, 9], vec![0]];
    assert_eq!(evaluate_program(program, epochs), expected);
}

/// A cluster refuses a job whose graph differs from the stored one.
#[test]
fn antijoin_has_the_graph_of_earlier_releases() {
    type Antijoin = fn(&Collection<Pair>, &Collection<u8>) -> Collection<Pair>;
    let hash_graph = |antijoin: Antijoin| {
        let dataflow = Dataflow::new_detached();
        let pairs = Collection::new(&dataflow.input().map(|_| ((0, 0), 1)));
        antijoin(&pairs, &pairs.keys()).count();
        dataflow.hash_graph()
    };
    let expected = hash_graph(|pairs, keys| {
        let pairs = pairs.arrange();
        pairs.concat(&pairs.semijoin(keys).negate())
    });
    assert_eq!(hash_graph(Collection::antijoin), expected);
}

#[test]
fn delayed_matches_share_one_copy_of_a_value() {
    static CLONE_COUNT: AtomicUsize = AtomicUsize::new(0);

    #[derive(PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
    struct Members(Vec<u8>);

    impl Clone for Members {
        fn clone(&self) -> Self {
            CLONE_COUNT.fetch_add(1, Relaxed);
            Self(self.0.clone())
        }
    }

    // Post 0 creates the list, which exists from iteration 1 on.
    let program = |posts: Collection<u32>| {
        let scope = posts.new_loop("audience");
        let lists = posts.flat_map(|post| (post == 0).then(|| (0_u8, Members(vec![7]))));
        let lists = lists.enter_at(&scope, |_| 1);
        (posts.map(|post| (0_u8, post)).enter(&scope))
            .join_map(&lists, |_, &post, members| (post, members.0[0]))
            .leave(&scope)
    };
    let later_posts = Vec::from_iter((1..5000).map(|post| (post, 1)));
    let results = evaluate_program(program, [vec![(0, 1)], later_posts]);
    assert_eq!(results[1], Vec::from_iter((0..5000).map(|post| (post, 7))));
    let clone_count = CLONE_COUNT.load(Relaxed);
    assert!(
        clone_count < 100,
        "the value was cloned {clone_count} times"
    );
}
