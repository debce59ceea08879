//! One worker's accounts or edges in an [export copy](crate::export_copy).

use std::collections::BTreeMap;

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{Epoch, QueryError};
use gyre_model::AccountId;

use super::handler::{export_accounts, export_edges};
use super::{AccountHandler, Chunk, EdgeCursor, Request};
use crate::export_copy::CopyContent;
use crate::graph::{Vertex, VertexSpace};

const IDS_PER_PAGE: usize = 1 << 16;

/// The replies to the requests of one export.
#[derive(Debug)]
pub(crate) struct AccountCopy {
    content: CopyContent,
    /// The encoded replies by their start. A page of accounts starts at target 0.
    pages: BTreeMap<EdgeCursor, Box<[u8]>>,
    next_start: Option<EdgeCursor>,
    /// The id of each local index, because an index is reused after its account has left.
    id_pages: Vec<Box<[AccountId]>>,
    /// Set once `id_pages` is complete.
    space: Option<VertexSpace>,
}

fn start_at_index(index: u32) -> EdgeCursor {
    let target = Vertex(0);
    EdgeCursor { index, target }
}

impl AccountCopy {
    pub fn new(content: CopyContent) -> Self {
        Self {
            content,
            pages: BTreeMap::new(),
            next_start: Some(EdgeCursor::default()),
            id_pages: Vec::new(),
            space: None,
        }
    }

    /// Copies the next page of the readable `epoch`. Returns `false` if none was left.
    pub fn copy_page(&mut self, source: &AccountHandler, epoch: Epoch) -> bool {
        let graph = source.graph.borrow();
        let (page, next_start) = match (self.next_start, self.content) {
            (Some(start), CopyContent::Results) => {
                let ranks = source.ranks.borrow();
                let page = export_accounts(&graph, &ranks, &source.communities, epoch, start.index);
                (encode(&page), page.1.map(start_at_index))
            }
            (Some(start), CopyContent::Edges) => {
                let page = export_edges(&graph, epoch, start);
                (encode(&page), page.1)
            }
            (None, CopyContent::Edges) if self.space.is_none() => {
                let indexes =
                    (self.id_pages.len() * IDS_PER_PAGE..graph.index_count()).take(IDS_PER_PAGE);
                self.space = (indexes.len() < IDS_PER_PAGE).then(|| graph.space());
                (self.id_pages).push(indexes.map(|it| graph.account_id(it as u32)).collect());
                return true;
            }
            (None, _) => return false,
        };
        let start = std::mem::replace(&mut self.next_start, next_start);
        self.pages.extend(start.zip(Some(page[..].into())));
        true
    }

    /// Answers a request of the export. All pages must have been copied.
    pub fn answer_request(&self, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let reply = match decode(request)? {
            Request::ExportAccounts { start_index } => self.find_page(start_at_index(start_index)),
            Request::ExportEdges(start) => self.find_page(start),
            Request::ExportIds(vertices) => {
                let find_id = |vertex| {
                    let index = self.space?.index(vertex) as usize;
                    (self.id_pages.get(index / IDS_PER_PAGE)?).get(index % IDS_PER_PAGE)
                };
                let ids: Option<Vec<_>> = vertices.into_iter().map(find_id).collect();
                ids.map(|ids| encode(&ids))
            }
            _ => None,
        };
        reply.ok_or_else(|| QueryError::Invalid("the copy lacks the requested page".to_owned()))
    }

    fn find_page(&self, start: EdgeCursor) -> Option<Vec<u8>> {
        match self.pages.range(start..).next() {
            Some((&page_start, page)) => (page_start == start).then(|| page.to_vec()),
            // A reply from the graph can lead to indexes that were added after the copy.
            None => Some(encode(&Chunk::<(), ()>::default())),
        }
    }
}
