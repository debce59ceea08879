//! The operator that assigns handles to accounts, and reclaims them.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};
use gyre_model::AccountId;

use super::accounts::AccountDirectory;
use super::capacity::check_capacity;
use super::decode::{Endpoint, read_endpoints};
use super::deletion::Deletion;
use super::neighbors::NeighborWriter;
use super::packet::Packet;
use super::{Direction, Graph, SharedGraph};
use crate::state::{
    Decoder, LargeArray, Lookahead, PackedLists, RollingSnapshot, SnapshotRecord, write_varint,
};

/// The number of endpoints whose hash table slots stay in the cache until new accounts are inserted.
const CHUNK_LENGTH: usize = 2048;

const ACCOUNTS_TABLE: u8 = 0;
const BLOCK_LENGTH: usize = 1024;

/// An endpoint on the worker of its account, whose local index is `index`.
#[derive(Clone, Copy, Debug)]
pub(super) struct ResolvedEndpoint {
    pub index: u32,
    pub endpoint: Endpoint,
}

/// The streams from which each worker pairs its endpoints with their neighbors.
///
/// Two workers receive the events that they share in the same order, so a neighbor needs no key.
pub(super) struct ResolvedStreams {
    pub endpoints: Stream<ResolvedEndpoint>,
    /// One round later, from each peer, the [neighbor](super::neighbors) of each edge endpoint with
    /// that peer, in their order.
    pub neighbors: Stream<Packet>,
    /// The deletions of this worker's accounts.
    pub deletions: Stream<Deletion>,
}

/// Assigns a local index to each account in `packets`.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &SharedGraph,
    packets: &Stream<Packet>,
) -> ResolvedStreams {
    let mut builder = dataflow.root().new_operator("graph.resolve");
    let input = builder.new_input(packets);
    let (endpoint_output, endpoints) = builder.new_output();
    let (neighbor_output, neighbors) = builder.new_output();
    let (deletion_output, deletions) = builder.new_output();
    builder.run_eagerly();
    builder.run_periodically();
    builder.build(Resolve {
        input,
        endpoint_output,
        neighbor_output,
        deletion_output,
        worker: dataflow.worker_index(),
        neighbor_indexes: vec![NeighborWriter::default(); dataflow.worker_count()],
        graph: graph.clone(),
        snapshot: RollingSnapshot::new(2),
        restored_ids: LargeArray::new(),
    });
    ResolvedStreams {
        endpoints,
        neighbors: Packet::exchange(&neighbors),
        deletions,
    }
}

/// The only operator that modifies the account directory.
struct Resolve {
    input: Input<Packet>,
    endpoint_output: Output<ResolvedEndpoint>,
    neighbor_output: Output<Packet>,
    deletion_output: Output<Deletion>,
    worker: usize,
    /// By peer; empty between runs.
    neighbor_indexes: Vec<NeighborWriter>,
    graph: SharedGraph,
    snapshot: RollingSnapshot,
    restored_ids: LargeArray<Option<AccountId>>,
}

impl Resolve {
    fn release_idle_accounts(&mut self, graph: &mut Graph, epoch: Epoch) {
        while let Some(index) = graph.idle_accounts.pop_expired(epoch) {
            if graph.accounts.is_assigned(index) {
                graph.accounts.release_index(index);
                self.record_change(&graph.accounts, index);
            }
        }
    }

    fn assign_index(&mut self, graph: &mut Graph, account: AccountId) -> u32 {
        let index = graph.accounts.assign_index(account);
        let index_capacity = graph.space().count_assignable_indexes();
        assert!(
            u64::from(index) < index_capacity,
            "index {index} exceeds the {index_capacity} accounts that one worker can hold",
        );
        self.record_change(&graph.accounts, index);
        index
    }

    /// Sets the index of each of `endpoints` to that of its element of `accounts`.
    #[inline(never)]
    fn resolve_indexes(
        &mut self,
        graph: &mut Graph,
        accounts: &[AccountId],
        endpoints: &mut [ResolvedEndpoint],
    ) {
        let indexes = graph.accounts.list_probable_indexes(accounts);
        let mut lookahead = Lookahead::new(&indexes);
        for ((resolved, &account), index) in endpoints.iter_mut().zip(accounts).zip(&indexes) {
            lookahead.advance(|later| graph.accounts.prefetch_id(later.unwrap_or(0)));
            resolved.index = (index.filter(|&index| graph.accounts.has_id(index, account)))
                .or_else(|| graph.find_index(account))
                .unwrap_or_else(|| self.assign_index(graph, account));
            graph.idle_accounts.record_reference(resolved.index);
            if resolved.endpoint.is_deletion {
                self.deletion_output.send(Deletion {
                    vertex: graph.vertex(resolved.index),
                    position: resolved.endpoint.get_position(),
                });
            }
        }
    }

    /// Returns the packets that tell each peer the indexes of `endpoints`.
    fn encode_neighbors(&mut self, endpoints: &[ResolvedEndpoint]) -> Vec<Packet> {
        let buffers = &mut self.neighbor_indexes;
        let mut endpoints = (endpoints.iter())
            .filter_map(|resolved| Some((resolved, resolved.endpoint.direction?)));
        while let Some((resolved, direction)) = endpoints.next() {
            let peer = usize::from(resolved.endpoint.peer);
            // Both endpoints of an edge within this worker are here, and each needs the other.
            if peer == self.worker {
                let (target, _) = endpoints.next().expect("a target follows its source");
                buffers[peer].push(Direction::Out, target.index);
            }
            buffers[peer].push(direction.reverse(), resolved.index);
        }
        Packet::encode_all(self.worker, buffers, NeighborWriter::take_bytes)
    }

    fn record_change(&mut self, accounts: &AccountDirectory, index: u32) {
        self.snapshot
            .record_changes(1, accounts.index_count(), |log| {
                write_varint(log, index.into());
                encode_id(accounts, index, log);
            });
    }

    fn restore_id(&mut self, index: usize, decoder: &mut Decoder) -> Result<(), DecodeError> {
        self.restored_ids.grow_to(index + 1);
        let is_assigned = decoder.read_varint()? != 0;
        self.restored_ids[index] = is_assigned.then(|| decoder.read_varint()).transpose()?;
        Ok(())
    }
}

fn encode_id(accounts: &AccountDirectory, index: u32, buffer: &mut Vec<u8>) {
    let is_assigned = accounts.is_assigned(index);
    write_varint(buffer, is_assigned.into());
    if is_assigned {
        write_varint(buffer, accounts.ids()[index as usize]);
    }
}

impl Operator for Resolve {
    fn run(&mut self, context: &mut Context) {
        let shared_graph = self.graph.clone();
        let graph = &mut *shared_graph.borrow_mut();
        self.release_idle_accounts(graph, context.epoch());

        let (mut accounts, mut endpoints) = (Vec::new(), Vec::new());
        for packet in self.input.take(context) {
            read_endpoints(
                &packet,
                self.neighbor_indexes.len(),
                &mut accounts,
                &mut endpoints,
            )
            .expect("graph.decode writes valid packets");
        }
        let chunks = (accounts.chunks(CHUNK_LENGTH)).zip(endpoints.chunks_mut(CHUNK_LENGTH));
        for (accounts, endpoints) in chunks {
            self.resolve_indexes(graph, accounts, endpoints);
        }
        let packets = self.encode_neighbors(&endpoints);
        if context.is_complete() {
            graph.accounts.update_order();
            (self.neighbor_indexes.iter_mut()).for_each(NeighborWriter::shrink_buffers);
        }
        self.neighbor_output.send_all(packets);
        self.endpoint_output.send_all(endpoints);

        let neighbor_count = graph
            .lists
            .iter()
            .map(PackedLists::element_count)
            .fold(0, usize::max);
        if let Err(reason) = check_capacity(
            graph.space(),
            graph.accounts.account_count(),
            neighbor_count,
        ) {
            context.refuse_input(reason);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        let accounts = &self.graph.borrow().accounts;
        let block_count = accounts.index_count().div_ceil(BLOCK_LENGTH);
        self.snapshot.write(
            writer.table(ACCOUNTS_TABLE),
            block_count,
            |block, buffer| {
                for index in (block * BLOCK_LENGTH..accounts.index_count()).take(BLOCK_LENGTH) {
                    encode_id(accounts, index as u32, buffer);
                }
            },
        );
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let mut decoder = Decoder::new(value);
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(block) => {
                let mut index = block * BLOCK_LENGTH;
                while !decoder.is_empty() {
                    self.restore_id(index, &mut decoder)?;
                    index += 1;
                }
            }
            SnapshotRecord::Log(_) => {
                while !decoder.is_empty() {
                    self.restore_id(decoder.read_u32()? as usize, &mut decoder)?;
                }
            }
        }
        Ok(())
    }

    fn finish_restore(&mut self, _: Epoch) {
        let ids = std::mem::take(&mut self.restored_ids);
        self.graph.borrow_mut().accounts = AccountDirectory::from_ids(&ids);
    }
}
