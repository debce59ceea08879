//! Sorted maps of integer rows, which take a few bytes per row and never move a large allocation.

mod block;
mod directory;
mod row_map;
mod stored_map;
mod undo_log;

pub(super) use self::row_map::{PREFETCH_COUNT, RowMap};
pub(super) use self::stored_map::StoredMap;
pub(super) use self::undo_log::UndoLog;
