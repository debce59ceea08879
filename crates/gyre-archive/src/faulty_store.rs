//! A deterministic store in memory that corrupts or delays single requests, for tests.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

use crate::listing::{PageRequest, PageSource};
use crate::{Archive, PARTITION_PREFIX};

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// One bit of the reply to a read is flipped.
    CorruptRead,
    /// A write is stored with one flipped bit.
    CorruptWrite,
    /// A write times out, and is stored by [`FaultyStore::complete_late_requests`].
    LateWrite,
    /// Like [`Self::LateWrite`], with one flipped bit.
    LateCorruptWrite,
    /// A deletion times out, and takes effect in [`FaultyStore::complete_late_requests`].
    LateDeletion,
    /// One character of a listed name is changed.
    CorruptListing,
}

impl StoreFault {
    /// All variants.
    pub const ALL: [Self; 6] = [
        Self::CorruptRead,
        Self::CorruptWrite,
        Self::LateWrite,
        Self::LateCorruptWrite,
        Self::LateDeletion,
        Self::CorruptListing,
    ];
}

/// A fault that has not happened yet.
#[derive(Clone, Copy, Debug)]
pub struct PlannedFault {
    /// The fault.
    pub kind: StoreFault,
    /// The number of requests of that kind that succeed first.
    pub skipped_count: usize,
    /// Selects the changed name, and the changed byte from the end, modulo their number.
    pub position: usize,
}

/// The store of [`FaultyStore::open_archive`].
#[derive(Debug, Default)]
pub struct FaultyStore {
    objects: InMemory,
    state: Arc<Mutex<FaultState>>,
}

#[derive(Debug, Default)]
struct FaultState {
    planned_fault: Option<PlannedFault>,
    /// Writes with their contents, and deletions.
    late_requests: Vec<(Path, Option<PutPayload>)>,
}

impl FaultState {
    /// Counts a request to which `kinds` apply, and returns its fault.
    fn take_fault(&mut self, kinds: &[StoreFault]) -> Option<PlannedFault> {
        let fault = (self.planned_fault.as_mut()).filter(|fault| kinds.contains(&fault.kind))?;
        if fault.skipped_count == 0 {
            return self.planned_fault.take();
        }
        fault.skipped_count -= 1;
        None
    }

    /// Defers a request, and returns the error that its sender gets.
    fn defer_request(&mut self, path: Path, payload: Option<PutPayload>) -> object_store::Error {
        self.late_requests.push((path, payload));
        let (store, source) = ("FaultyStore", "the request has timed out".into());
        object_store::Error::Generic { store, source }
    }
}

fn flip_bit(bytes: Bytes, position: usize) -> Bytes {
    let mut bytes = Vec::from(bytes);
    let index = bytes.len() - 1 - position % bytes.len();
    bytes[index] ^= 1;
    bytes.into()
}

fn finish_request<T>(request: impl Future<Output = Result<T>>) -> T {
    let result = request.now_or_never();
    (result.expect("a store in memory never waits")).expect("a store in memory never fails")
}

impl FaultyStore {
    /// Returns an archive like [`Archive::create_in_memory`], in this store.
    pub fn open_archive(self: &Arc<Self>) -> Archive {
        Archive::wrap_store(Arc::clone(self))
    }

    /// Returns another store with the same objects.
    #[must_use]
    pub fn copy_objects(&self) -> Self {
        Self {
            objects: self.objects.fork(),
            state: Arc::default(),
        }
    }

    /// Replaces the planned fault, and returns the previous one if it has not happened.
    pub fn plan_fault(&self, fault: Option<PlannedFault>) -> Option<PlannedFault> {
        std::mem::replace(&mut self.state.lock().planned_fault, fault)
    }

    /// Performs the requests that have timed out.
    pub fn complete_late_requests(&self) {
        for (path, payload) in std::mem::take(&mut self.state.lock().late_requests) {
            match payload {
                Some(payload) => drop(finish_request(self.objects.put(&path, payload))),
                None => finish_request(self.objects.delete(&path)),
            }
        }
    }

    /// Returns the contents of every object that holds input.
    pub fn read_input_objects(&self) -> Vec<Bytes> {
        let objects: Vec<_> = finish_request(self.objects.list(None).try_collect());
        let paths = objects.iter().map(|object| &object.location);
        let paths = paths.filter(|path| path.as_ref().starts_with(PARTITION_PREFIX));
        let read_object = |path| finish_request(finish_request(self.objects.get(path)).bytes());
        paths.map(read_object).collect()
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

impl PageSource for FaultyStore {
    fn list_page<'a>(&'a self, prefix: &'a Path, page_token: Option<String>) -> PageRequest<'a> {
        Box::pin(async move {
            let mut page = self.objects.list_page(prefix, page_token).await?;
            let objects = &mut page.result.objects;
            if !objects.is_empty()
                && let Some(fault) = self.state.lock().take_fault(&[StoreFault::CorruptListing])
            {
                let object_count = objects.len();
                let path = &mut objects[fault.position % object_count].location;
                let name = flip_bit(path.to_string().into(), fault.position / object_count);
                *path = String::from_utf8_lossy(&name).as_ref().into();
            }
            Ok(page)
        })
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        mut payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        use StoreFault::{CorruptWrite, LateCorruptWrite, LateWrite};

        let fault = (self.state.lock()).take_fault(&[CorruptWrite, LateWrite, LateCorruptWrite]);
        if let Some(fault) = fault {
            if fault.kind != LateWrite {
                payload = flip_bit(payload.into(), fault.position).into();
            }
            if fault.kind != CorruptWrite {
                return Err(self.state.lock().defer_request(path.clone(), Some(payload)));
            }
        }
        self.objects.put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let mut result = self.objects.get_opts(path, options).await?;
        if let Some(fault) = self.state.lock().take_fault(&[StoreFault::CorruptRead])
            && let GetResultPayload::Stream(stream) = result.payload
        {
            let stream = stream.map_ok(move |bytes| flip_bit(bytes, fault.position));
            result.payload = GetResultPayload::Stream(stream.boxed());
        }
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let state = Arc::clone(&self.state);
        let apply_fault = move |path: Result<Path>| {
            let mut state = state.lock();
            match state.take_fault(&[StoreFault::LateDeletion]) {
                Some(_) => Err(state.defer_request(path?, None)),
                None => path,
            }
        };
        self.objects.delete_stream(paths.map(apply_fault).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
