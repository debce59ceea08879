//! The nodes of a client, which can change while requests run.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use tokio::sync::Mutex;
use tokio::time::Instant;

/// A node, and the result of its last comparison with the others, which concurrent requests share.
pub(crate) struct Node {
    pub url: String,
    /// Whether requests may select it.
    is_active: AtomicBool,
    /// The index of a healthy node if this one has failed, and otherwise its own.
    pub replacement_index: AtomicUsize,
    /// Locked during a comparison.
    pub compared_at: Mutex<Option<Instant>>,
}

/// Every node that a client has had. An index stays valid, and at least one node is active.
pub(crate) struct NodeList(RwLock<Vec<Arc<Node>>>);

impl NodeList {
    pub fn new(urls: &[String]) -> Self {
        let nodes = (urls.iter().enumerate()).map(|(index, url)| create_node(index, url));
        Self(RwLock::new(nodes.collect()))
    }

    fn read_nodes(&self) -> RwLockReadGuard<'_, Vec<Arc<Node>>> {
        self.0.read().expect("no holder of the lock panics")
    }

    pub fn get_node(&self, node_index: usize) -> Arc<Node> {
        Arc::clone(&self.read_nodes()[node_index])
    }

    /// Returns the index of the first node whose URL satisfies `predicate`.
    pub fn find_index(&self, predicate: impl Fn(&str) -> bool) -> Option<usize> {
        (self.read_nodes().iter()).position(|node| predicate(&node.url))
    }

    /// Returns the first active node from `first_index` on, in cyclic order.
    pub fn find_active_index(&self, first_index: usize) -> usize {
        let nodes = self.read_nodes();
        let mut indexes = iterate_active_indexes(&nodes, first_index);
        indexes.next().expect("at least one node is active")
    }

    /// Returns the active nodes other than `node_index`, in cyclic order after it.
    pub fn list_other_indexes(&self, node_index: usize) -> Vec<usize> {
        let nodes = self.read_nodes();
        let indexes = iterate_active_indexes(&nodes, node_index);
        indexes.filter(|&index| index != node_index).collect()
    }

    /// Makes exactly the nodes at `urls` active.
    ///
    /// # Panics
    ///
    /// Panics if `urls` is empty.
    pub fn set_active_urls(&self, urls: &[String]) {
        assert!(!urls.is_empty(), "urls must not be empty");
        let mut new_urls = std::collections::BTreeSet::from_iter(urls);
        let mut nodes = self.0.write().expect("no holder of the lock panics");
        for node in nodes.iter() {
            node.is_active.store(new_urls.remove(&node.url), Relaxed);
        }
        for url in new_urls {
            let node = create_node(nodes.len(), url);
            nodes.push(node);
        }
    }
}

fn create_node(node_index: usize, url: &str) -> Arc<Node> {
    Arc::new(Node {
        url: url.to_owned(),
        is_active: true.into(),
        replacement_index: node_index.into(),
        compared_at: Mutex::default(),
    })
}

fn iterate_active_indexes(nodes: &[Arc<Node>], first_index: usize) -> impl Iterator<Item = usize> {
    let indexes = (first_index..first_index + nodes.len()).map(|index| index % nodes.len());
    indexes.filter(|&index| nodes[index].is_active.load(Relaxed))
}
