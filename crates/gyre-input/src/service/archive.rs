//! Connects the archive's reader and writer to the leaders of the partitions.

use gyre_log::partition::{ArchivedRange, PartitionRequest};
use gyre_protocol::input::REQUEST_TIMEOUT;
use gyre_protocol::{Instant, Outbox};

use super::{LogService, Owner};
use crate::archive::ReadOutcome;

impl LogService {
    /// Returns the number of changes of `archive_url` that this node has adopted.
    pub(super) fn get_archive_generation(&self) -> u64 {
        (self.view.settings.as_ref()).map_or(0, |settings| settings.get_archive_generation())
    }

    pub(super) fn start_archive_read(&mut self, now: Instant, owner: Owner, range: ArchivedRange) {
        let (owner, is_chain_confirmed) = match owner {
            Owner::RepeatedRead(owner, chain) => {
                (*owner, chain.replacement == range.chain.replacement)
            }
            owner => (owner, false),
        };
        (self.archive_reader).start_read(now, owner, range, is_chain_confirmed);
    }

    /// Advances the reads and the updates of the archive, and returns when the latter are due again.
    pub(super) fn poll_archive(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        let mut requests = Vec::new();
        for (owner, outcome) in (self.archive_reader).poll(now, self.view.get_first_log_epoch()) {
            match outcome {
                ReadOutcome::Finished(result) => self.handle_result(now, owner, result, outbox),
                ReadOutcome::ChainInDoubt(read) => requests.push((
                    Owner::RepeatedRead(Box::new(owner), read.chain),
                    (read.partition, PartitionRequest::Read(read.range)),
                )),
            }
        }
        let deadline = self.archive_writer.poll(
            now,
            &mut self.partitions,
            &self.view,
            &mut self.peers,
            outbox,
        );
        let generation = self.get_archive_generation();
        for partition in self.archive_writer.binder.take_unasked_partitions() {
            let owner = Owner::ArchiveBinder {
                partition,
                generation,
            };
            let request = PartitionRequest::GetArchiveChain { generation };
            requests.push((owner, (partition, request)));
        }
        for (owner, request) in requests {
            (self.router).submit(now, now + REQUEST_TIMEOUT, owner, request, &mut self.peers);
        }
        deadline
    }
}
