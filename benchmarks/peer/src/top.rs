//! Top-k for totally ordered time.
//!
//! The library's idiom is a hierarchy of `reduce` operators, each of which arranges its input and
//! output and replays a whole group per change. One ordered set per worker costs far less.

use std::collections::BTreeSet;
use std::hash::Hash;

use differential_dataflow::consolidation::consolidate;
use differential_dataflow::{AsCollection, ExchangeData};
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::Operator;

use crate::dataflow::{Collection, Time};

/// A key and a value. `None` occurs only as the lower bound of a key's range.
type Entry<K, V> = (K, Option<V>);

/// Keeps the `count` least values of each key.
///
/// `values` must be a set, and each retraction must be on the worker that had the insertion.
pub fn select_least<'scope, K, V>(
    values: Collection<'scope, (K, V)>,
    count: usize,
) -> Collection<'scope, (K, V)>
where
    K: ExchangeData + Hash + Copy,
    V: ExchangeData + Copy,
{
    let candidates = values
        .inner
        .unary_frontier(Pipeline, "SelectLeast", |capability, _| {
            let mut capability = Some(capability);
            let mut entries = BTreeSet::new();
            let mut pending: Vec<((Time, K, V), i64)> = Vec::new();
            move |(input, frontier), output| {
                input.for_each(|_, updates: &mut Vec<((K, V), Time, i64)>| {
                    pending.extend(
                        updates.drain(..).map(|((key, value), time, difference)| {
                            ((time, key, value), difference)
                        }),
                    );
                });
                let upper = frontier.frontier().first().copied();
                let Some(held) = capability
                    .as_mut()
                    .filter(|held| Some(*held.time()) != upper)
                else {
                    return;
                };
                let is_final =
                    |update: &mut ((Time, K, V), i64)| upper.is_none_or(|upper| update.0.0 < upper);
                let mut updates: Vec<_> = pending.extract_if(.., is_final).collect();
                consolidate(&mut updates);
                let (mut changes, mut session) = (Vec::new(), output.session(&*held));
                for run in
                    updates.chunk_by(|(left, _), (right, _)| (left.0, left.1) == (right.0, right.1))
                {
                    let ((time, key, _), _) = run[0];
                    changes.extend(list_least(&entries, key, count).map(|value| (value, -1)));
                    for &((_, _, value), difference) in run {
                        if difference > 0 {
                            entries.insert((key, Some(value)));
                        } else {
                            entries.remove(&(key, Some(value)));
                        }
                    }
                    changes.extend(list_least(&entries, key, count).map(|value| (value, 1)));
                    consolidate(&mut changes);
                    let changes = changes
                        .drain(..)
                        .map(|(value, difference)| ((key, value), time, difference));
                    session.give_iterator(changes);
                }
                drop(session);
                match upper {
                    Some(upper) => held.downgrade(&upper),
                    None => capability = None,
                }
            }
        });
    let candidates: Collection<'scope, (K, V)> = candidates.as_collection();
    candidates.reduce(move |_, input, output| {
        output.extend(input.iter().take(count).map(|&(&value, _)| (value, 1)));
    })
}

fn list_least<K: Ord + Copy, V: Ord + Copy>(
    entries: &BTreeSet<Entry<K, V>>,
    key: K,
    count: usize,
) -> impl Iterator<Item = V> {
    (entries.range((key, None)..).take(count))
        .map_while(move |&(other, value)| value.filter(|_| other == key))
}
