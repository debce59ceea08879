//! Checkpointed operator state: tables of key-value records, and containers that maintain them.

mod delta;
mod history;
mod map;

pub use delta::{CheckpointReader, RecordVisitor, StateDelta, StateWriter, TableDelta, TableId};
pub use history::{HISTORY_EPOCHS, History};
pub use map::StateMap;
