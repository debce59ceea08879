//! Building blocks for operator state that is indexed by dense local index.
//!
//! Such state has millions of small elements, so it is checkpointed in blocks rather than as one
//! record per element.

mod bitmap;
mod key_index;
mod packed_list;
mod packed_lists;
mod probe_table;
mod radix_sort;
mod rolling_snapshot;
mod scan;
mod sorted;

pub use bitmap::Bitmap;
pub use gyre_dataflow::LargeArray;
pub use gyre_dataflow::codec::{Decoder, write_ascending, write_varint};
pub use gyre_dataflow::prefetch::{Lookahead, PREFETCH_DISTANCE, prefetch};
pub use key_index::KeyIndex;
pub use packed_list::{append_list, write_list};
pub use packed_lists::{Assignment, ListEdit, PackedLists};
pub use probe_table::ProbeTable;
pub use radix_sort::{sort_by_radix, sort_with_buffer};
pub use rolling_snapshot::{RollingSnapshot, SnapshotRecord};
pub use scan::scan;
pub use sorted::{append_toggled, apply_toggles, insert_sorted, remove_sorted, seek_vertex};
