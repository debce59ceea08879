//! An iteration of a shadow that has not admitted all of its masses.

use std::ops::Range;
use std::sync::Arc;

use super::Step;
use crate::rank::changes::ChangeList;
use crate::rank::messages::ShareBatch;
use crate::rank::plan::{get_slice, iterate_indexes};
use crate::rank::share::Slack;
use crate::state::Lookahead;

impl Step<'_> {
    /// Runs the iteration for the slices that were admitted earlier, and then admits `slices`.
    /// Returns the changes of the admitted masses.
    pub fn run_admission(
        &mut self,
        seed_masses: &[(u32, u64)],
        batches: &[ShareBatch],
        slices: Range<u32>,
    ) -> Arc<ChangeList> {
        let mut admitted_changes = ChangeList::default();
        for change in self.run_sparse(seed_masses, batches).iter() {
            if get_slice(change.index) < slices.start {
                admitted_changes.push(change.index, change.difference);
            }
        }
        self.share_writer.encode_shares();

        self.admitted_slice_count = slices.end;
        let indexes = iterate_indexes(slices, self.masses.index_count());
        let mut lookahead = Lookahead::new(indexes.clone());
        for index in indexes {
            lookahead.advance(|later| {
                self.graph.sources.prefetch(later);
                self.masses.prefetch(later);
            });
            let mass = self.masses.get(index);
            if mass == 0 {
                // The slack was that of an account without a share.
                self.masses.set_slack(index, Slack::NONE);
                continue;
            }
            admitted_changes.push(index, mass as i64);
            let (id, fan_out) = self.graph.sources.get(index, self.epoch);
            let function = self.create_share_function(index, id, fan_out);
            self.update_share(index, mass, 0, function, fan_out);
        }
        Arc::new(admitted_changes)
    }
}
