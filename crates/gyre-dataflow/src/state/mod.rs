//! Checkpointed operator state: tables of key-value records, and containers that maintain them.

mod delta;
mod epoch_map;
mod history;
mod map;
mod policy;
mod sharded_map;

pub use delta::{CheckpointReader, RecordVisitor, StateDelta, StateWriter, TableDelta, TableId};
pub use epoch_map::EpochMap;
pub use history::{EXPIRY_INTERVAL, HISTORY_EPOCHS, History};
pub use map::StateMap;
pub use policy::{CheckpointMode, CheckpointPolicy};
