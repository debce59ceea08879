//! Which executables can run which versions of the job.
//!
//! A **build** is the hash of an executable. A **binary** is a set of builds that the user has declared
//! equivalent, and every job version names one. The built-in job's binary is the empty set, because
//! every executable contains that job. A node of any build serves the log, the metadata and the API,
//! but runs only the workers of its own binary.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use super::{ClusterSettings, ClusterView, Deployments, NodeInfo, NodeState, SettingsProposal};
use crate::{Epoch, NodeId};

/// A user's declaration that the node's build is equivalent to the active binary. The function
/// returns whether the node's job has the identity of a view's active job.
#[derive(Clone)]
pub struct BuildDeclaration(pub Arc<dyn Fn(&ClusterView) -> bool + Send + Sync>);

impl BuildDeclaration {
    /// Returns the index of the active binary of `view`.
    ///
    /// # Errors
    ///
    /// Fails if the node's job differs from that binary's.
    pub fn find_equivalent_binary(&self, view: &ClusterView) -> Result<usize, &'static str> {
        if !(self.0)(view) {
            return Err(
                "--accept-build needs the name, version, results, parameters and operators of the \
                 active job, also with the job files of its retained epochs; pass --upgrade instead, \
                 and deploy this binary",
            );
        }
        Ok(view.get_active_binary_index())
    }
}

impl fmt::Debug for BuildDeclaration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BuildDeclaration")
    }
}

impl PartialEq for BuildDeclaration {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

fn is_build_included(build: Option<&str>, builds: &BTreeSet<&str>) -> bool {
    builds.is_empty() || build.is_some_and(|it| builds.contains(it))
}

impl NodeInfo {
    /// Returns whether the node can run the binary that consists of `builds`.
    fn has_any_build(&self, builds: &BTreeSet<&str>) -> bool {
        is_build_included(self.job_build.as_deref(), builds)
    }
}

impl Deployments {
    /// Returns the index of the binary that job `version` needs. The first job's is 0.
    pub fn get_binary_index(&self, version: usize) -> usize {
        (self.job_versions[..version].last()).map_or(0, |it| it.binary_index)
    }
}

/// Returns the index of the one of `binaries` that has `build`. `None` is the built-in job's executable.
pub fn find_binary(binaries: &[BTreeSet<String>], build: Option<&str>) -> Option<usize> {
    (binaries.iter()).position(|it| build.map_or(it.is_empty(), |build| it.contains(build)))
}

impl ClusterView {
    /// Returns the builds that can run job `version`. It is empty if all can.
    pub fn list_job_builds(&self, version: usize) -> BTreeSet<&str> {
        let index = self.deployments.get_binary_index(version);
        match self.deployments.binaries.get(index) {
            Some(builds) => builds.iter().map(String::as_str).collect(),
            None => (self.settings.iter())
                .flat_map(|it| it.list_elements(ClusterSettings::JOB_BUILDS))
                .collect(),
        }
    }

    /// Returns whether an executable with `build` can run job `version`.
    pub fn can_build_run_job(&self, build: Option<&str>, version: usize) -> bool {
        is_build_included(build, &self.list_job_builds(version))
    }

    /// Returns whether the last reported build of `node` can run job `version`.
    pub fn can_run_job(&self, node: NodeId, version: usize) -> bool {
        (self.nodes.get(&node)).is_some_and(|it| it.has_any_build(&self.list_job_builds(version)))
    }

    /// Returns whether `node` has the binary of the workers that this view describes.
    pub fn can_run_workers(&self, node: NodeId) -> bool {
        self.can_run_job(node, self.get_current_job_version())
    }

    /// Iterates over the members that can run job `version`, including those that are down.
    pub fn iterate_job_nodes(&self, version: usize) -> impl Iterator<Item = NodeId> {
        (self.nodes.iter())
            .filter(|(_, info)| info.state != NodeState::Removed)
            .map(|(&node, _)| node)
            .filter(move |&node| self.can_run_job(node, version))
    }

    /// Returns whether some member can run job `version`, now or when it returns.
    pub fn is_job_available(&self, version: usize) -> bool {
        self.list_job_builds(version).is_empty() || self.iterate_job_nodes(version).next().is_some()
    }

    /// Returns whether the epochs of job `version` are rebuilt without their named results: it extends
    /// the built-in job, which every executable contains, and no node that is up has its former binary.
    pub fn is_rebuilt_base_only(&self, version: usize) -> bool {
        // Only the built-in job's identity has this key, and either all versions contain that job or none.
        let has_base_job = (self.deployments.job_versions.first()).is_some_and(|job| {
            job.identity
                .iter()
                .any(|(key, _)| key == "state_format_version")
        });
        has_base_job
            && version < self.get_current_job_version()
            && self.deployments.get_binary_index(version) != self.get_active_binary_index()
            && !self.iterate_job_nodes(version).any(|node| self.is_up(node))
    }

    /// Iterates over the nodes that are up and can host a rebuild with job `version`.
    pub fn iterate_rebuild_hosts(&self, version: usize) -> impl Iterator<Item = NodeId> {
        let is_base_only = self.is_rebuilt_base_only(version);
        (self.nodes.keys().copied()).filter(move |&node| {
            self.is_up(node) && (is_base_only || self.can_run_job(node, version))
        })
    }

    /// Returns the first stored epoch from which all epochs are of the active job's binary.
    pub fn get_first_binary_epoch(&self) -> Epoch {
        let (deployments, version) = (&self.deployments, self.get_current_job_version());
        let is_active =
            |it| deployments.get_binary_index(it) == deployments.get_binary_index(version);
        let last_other_version = (0..version).rfind(|&it| !is_active(it));
        let first_epoch =
            last_other_version.map_or(0, |it| deployments.job_versions[it].first_epoch);
        first_epoch.max(self.get_first_stored_epoch())
    }

    /// Returns the members that can run the job of the executable with `build`.
    pub fn list_binary_nodes(&self, build: Option<&str>) -> Vec<NodeId> {
        let mut view = self.clone();
        let index = view.add_binary(build);
        let builds = view.deployments.binaries[index]
            .iter()
            .map(String::as_str)
            .collect();
        (self.nodes.iter())
            .filter(|(_, info)| info.state != NodeState::Removed && info.has_any_build(&builds))
            .map(|(&node, _)| node)
            .collect()
    }

    /// Returns the index of the binary with `build`, which is added if it is new.
    pub(super) fn add_binary(&mut self, build: Option<&str>) -> usize {
        let first_builds = self.list_job_builds(0).into_iter().map(str::to_owned);
        let first_builds = first_builds.collect();
        let binaries = &mut Arc::make_mut(&mut self.deployments).binaries;
        if binaries.is_empty() {
            binaries.push(first_builds);
        }
        find_binary(binaries, build).unwrap_or_else(|| {
            binaries.push(BTreeSet::from_iter(build.map(str::to_owned)));
            binaries.len() - 1
        })
    }

    /// Forgets the binaries that no job version needs.
    pub(super) fn remove_unused_binaries(&mut self) {
        let deployments = Arc::make_mut(&mut self.deployments);
        let indexes = deployments.job_versions.iter().map(|it| it.binary_index);
        let last_index = indexes.max().filter(|&it| it > 0);
        // The first binary stays, because it may have gained builds that the setting lacks.
        deployments.binaries.truncate(last_index.unwrap_or(0) + 1);
    }

    /// Returns the build of `proposal`, unless some job version has it.
    pub fn find_unknown_build<'a>(&self, proposal: &'a SettingsProposal) -> Option<&'a str> {
        proposal.job_build.as_deref().filter(|&build| {
            !self.list_job_builds(0).contains(build)
                && find_binary(&self.deployments.binaries, Some(build)).is_none()
        })
    }

    /// Returns the index of the binary that the workers of this view run.
    pub fn get_active_binary_index(&self) -> usize {
        (self.deployments).get_binary_index(self.get_current_job_version())
    }

    /// Adds the build of `proposal` to the active binary, if it is declared equivalent to that.
    pub fn add_equivalent_build(&mut self, proposal: &SettingsProposal) {
        let index = (proposal.equivalent_binary).filter(|&it| it == self.get_active_binary_index());
        let Some((index, build)) = index.zip(self.find_unknown_build(proposal)) else {
            return;
        };
        if self.deployments.binaries.is_empty() {
            let mut builds = self.list_job_builds(0);
            builds.insert(build);
            let value = Vec::from_iter(builds).join(",");
            if let Some(settings) = self.settings.as_mut().filter(|_| index == 0) {
                Arc::make_mut(settings).set_value(ClusterSettings::JOB_BUILDS, &value);
            }
        } else if let Some(builds) = Arc::make_mut(&mut self.deployments).binaries.get_mut(index)
            && !builds.is_empty()
        {
            builds.insert(build.to_owned());
        }
    }
}
