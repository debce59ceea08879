//! The state containers against plain maps, through checkpoints and restores.

use std::collections::BTreeMap;

use gyre_dataflow::testing::MemoryCheckpoint;
use gyre_dataflow::{
    CheckpointReader, HISTORY_EPOCHS, History, Iteration, StateDelta, StateMap, TableDelta, TableId,
};
use proptest::prelude::*;

#[derive(Default)]
struct VersionedMap {
    current: StateMap<u8, u8>,
    history: History<u8, Option<u8>>,
}

fn build_table_id(table: u8) -> TableId {
    TableId {
        operator: "test".to_owned(),
        iteration: Iteration::ROOT,
        table,
    }
}

fn restore_map(checkpoint: &mut MemoryCheckpoint) -> VersionedMap {
    let mut map = VersionedMap::default();
    for table in checkpoint.list_tables() {
        let result = checkpoint.read_table(&table, &mut |key, value| {
            let result = match table.table {
                0 => map.current.restore(key, value),
                _ => map.history.restore(key, value),
            };
            result.map_err(std::io::Error::other)
        });
        result.unwrap();
    }
    map
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn recent_versions_survive_restores(
        epochs in prop::collection::vec(prop::collection::vec((0..8_u8, any::<Option<u8>>()), 0..3), 400..500),
    ) {
        let mut map = VersionedMap::default();
        let mut checkpoint = MemoryCheckpoint::default();
        let mut expected_versions = Vec::<BTreeMap<u8, u8>>::new();
        for (epoch, writes) in (0..).zip(epochs) {
            let mut expected = expected_versions.last().cloned().unwrap_or_default();
            for (key, value) in writes {
                let (previous, expected_previous) = match value {
                    Some(value) => (map.current.insert(key, value), expected.insert(key, value)),
                    None => (map.current.remove(&key), expected.remove(&key)),
                };
                prop_assert_eq!(previous, expected_previous);
                map.history.record(epoch, vec![(key, previous)]);
            }
            expected_versions.push(expected);
            if epoch % 7 == 0 {
                let mut tables = Vec::from([0, 1].map(build_table_id).map(TableDelta::new));
                map.current.checkpoint(&mut tables[0]);
                map.history.checkpoint(&mut tables[1]);
                checkpoint.apply(&StateDelta { epoch, previous_epoch: checkpoint.epoch(), tables });
            }
            if epoch % 21 == 0 {
                map = restore_map(&mut checkpoint);
            }
        }
        let retained = expected_versions.iter().enumerate().rev().take(HISTORY_EPOCHS as usize + 1);
        for (epoch, expected) in retained {
            for key in 0..8 {
                let value = map.history.get(epoch as u64, &key).map_or(map.current.get(&key), Option::as_ref);
                prop_assert_eq!(value, expected.get(&key));
            }
        }
    }
}
