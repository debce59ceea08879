//! A listing of all of a partition's objects that survives timeouts and failed requests.
//!
//! It resumes at the store's page token, not after its last name, since names may come in any order.

use futures::FutureExt;
use futures::future::BoxFuture;
use gyre_log::partition::ObjectId;
use object_store::ObjectStore;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::memory::InMemory;
use object_store::path::Path;

use crate::object::parse_name;

/// The consecutive failures after which a listing starts over, because its token may have expired.
pub(crate) const MAX_FAILURE_COUNT: u32 = 10;

pub(crate) type PageRequest<'a> = BoxFuture<'a, object_store::Result<PaginatedListResult>>;

/// A store that lists a directory in pages.
pub(crate) trait PageSource: Send + Sync {
    fn list_page<'a>(&'a self, prefix: &'a Path, page_token: Option<String>) -> PageRequest<'a>;
}

impl PageSource for AmazonS3 {
    fn list_page<'a>(&'a self, prefix: &'a Path, page_token: Option<String>) -> PageRequest<'a> {
        let options = PaginatedListOptions {
            page_token,
            ..PaginatedListOptions::default()
        };
        let prefix = format!("{prefix}/");
        async move { self.list_paginated(Some(&prefix), options).await }.boxed()
    }
}

impl PageSource for InMemory {
    fn list_page<'a>(&'a self, prefix: &'a Path, _: Option<String>) -> PageRequest<'a> {
        Box::pin(async move {
            Ok(PaginatedListResult {
                result: self.list_with_delimiter(Some(prefix)).await?,
                page_token: None,
            })
        })
    }
}

/// The pages that have been read so far.
#[derive(Default)]
pub(crate) struct Listing {
    ids: Vec<ObjectId>,
    page_token: Option<String>,
    failure_count: u32,
}

impl Listing {
    /// Reads the remaining pages of `prefix`, and returns the objects of all pages.
    pub async fn read_to_end(
        &mut self,
        source: &dyn PageSource,
        prefix: &Path,
    ) -> object_store::Result<Vec<ObjectId>> {
        if self.failure_count >= MAX_FAILURE_COUNT {
            *self = Self::default();
        }
        loop {
            let result = source.list_page(prefix, self.page_token.clone()).await;
            let page = result.inspect_err(|_| self.failure_count += 1)?;
            let names =
                (page.result.objects.iter()).filter_map(|object| object.location.filename());
            self.ids.extend(names.filter_map(parse_name));
            self.page_token = page.page_token.filter(|token| !token.is_empty());
            self.failure_count = 0;
            if self.page_token.is_none() {
                return Ok(std::mem::take(&mut self.ids));
            }
        }
    }
}
