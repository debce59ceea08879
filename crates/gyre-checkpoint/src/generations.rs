//! The directories of the generations, and the checkpoints of those that do not run.
//!
//! A directory is named after its generation and the job's format versions. A build with other
//! versions therefore finds no checkpoint, and the controller has the state recomputed.

use std::io;
use std::path::{Path, PathBuf};

use gyre_dataflow::Epoch;
use gyre_fs::FileSystem;
use gyre_fs::owner_label::FileLabeler;
use gyre_protocol::control::StoredCheckpoints;
use gyre_protocol::{ClusterId, ServiceContext, is_format_key};

use super::catalog::Catalog;
use super::directory::{RunDirectory, list_names};
use super::run::RunOwner;

const ROOT_DIRECTORY: &str = "checkpoints";

/// The versions of release 0.1.0, which a directory's name omits.
const UNNAMED_FORMATS: [(&str, &str); 2] = [
    ("state_format_version", "5"),
    ("result_format_version", "1"),
];

/// Returns what follows the generation in the names of the running job's directories.
fn format_suffix(context: &ServiceContext) -> String {
    (context.cluster.job_identity.iter())
        .filter(|(key, value)| is_format_key(key) && !UNNAMED_FORMATS.contains(&(key, value)))
        .map(|(key, value)| format!(".{key}-{value}"))
        .collect()
}

/// Returns the directory of the running job's checkpoints in `generation`.
pub fn build_generation_path(context: &ServiceContext, generation: u64) -> PathBuf {
    Path::new(ROOT_DIRECTORY).join(format!("{generation}{}", format_suffix(context)))
}

/// Returns the workers that have a directory in the generation at `path`.
fn list_workers(file_system: &dyn FileSystem, path: &Path) -> io::Result<Vec<usize>> {
    let names = list_names(file_system, path)?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
}

/// Returns the workers that have a directory in `generation`.
pub fn open_generation(context: &ServiceContext, generation: u64) -> io::Result<Vec<usize>> {
    list_workers(
        &*context.file_system,
        &build_generation_path(context, generation),
    )
}

/// Returns the generation in the `name` of a directory, and what follows it.
fn parse_generation_name(name: &str) -> Option<(u64, &str)> {
    let (number, suffix) = name.split_at(name.find('.').unwrap_or(name.len()));
    Some((number.parse().ok()?, suffix))
}

/// Returns the directories of all workers of all generations on `file_system`.
pub fn list_run_directories(file_system: &dyn FileSystem) -> io::Result<Vec<PathBuf>> {
    let (root, mut paths) = (Path::new(ROOT_DIRECTORY), Vec::new());
    for name in list_names(file_system, root)? {
        if parse_generation_name(&name).is_some() {
            let path = root.join(name);
            let workers = list_workers(file_system, &path)?;
            paths.extend(workers.iter().map(|worker| path.join(worker.to_string())));
        }
    }
    Ok(paths)
}

/// Makes the runs of releases 0.1.0 and 0.2.0 name `cluster_id` and `history_id`, once `labeler` is flushed.
pub fn add_run_owners(
    file_system: &dyn FileSystem,
    labeler: &mut FileLabeler,
    cluster_id: ClusterId,
    history_id: u64,
) -> io::Result<()> {
    let root = Path::new(ROOT_DIRECTORY);
    for name in list_names(file_system, root)? {
        let Some((generation, _)) = parse_generation_name(&name) else {
            continue;
        };
        for worker in list_workers(file_system, &root.join(&name))? {
            let owner = RunOwner {
                cluster_id: cluster_id.0,
                generation,
                worker,
                history_id,
            };
            let path = root.join(&name).join(worker.to_string());
            for file_name in list_names(file_system, &path)? {
                owner.claim_ownerless_run(labeler, &path.join(file_name))?;
            }
        }
    }
    Ok(())
}

/// Returns whether all runs behind `checkpoints` name this cluster and history as their owner.
fn has_only_own_runs(context: &ServiceContext, checkpoints: &StoredCheckpoints) -> bool {
    let directory = RunDirectory::for_worker(context, checkpoints.generation, checkpoints.worker);
    (directory.recover_runs())
        .is_ok_and(|runs| runs.iter().all(|run| directory.open_run(run.id).is_ok()))
}

struct FormerGeneration {
    path: PathBuf,
    /// The epoch of its newest checkpoint.
    last_epoch: Option<Epoch>,
    /// Empty if the running job cannot read them.
    checkpoints: Vec<StoredCheckpoints>,
}

/// The checkpoints of other generations, which nothing writes. They are kept until the current
/// generation has replaced them, so that the cluster can return to them if a lost holder does.
#[derive(Default)]
pub struct FormerGenerations(Vec<FormerGeneration>);

impl FormerGenerations {
    /// Lists the checkpoints on the disk that are not of `running_generations`.
    pub fn open(context: &ServiceContext, running_generations: &[u64]) -> io::Result<Self> {
        let (root, suffix) = (Path::new(ROOT_DIRECTORY), format_suffix(context));
        let mut generations = Vec::new();
        for name in list_names(&*context.file_system, root)? {
            let Some((generation, name_suffix)) = parse_generation_name(&name) else {
                continue;
            };
            let is_readable = name_suffix == suffix;
            if is_readable && running_generations.contains(&generation) {
                continue;
            }
            let path = root.join(&name);
            let mut checkpoints = Vec::new();
            for worker in list_workers(&*context.file_system, &path)? {
                let worker_path = path.join(worker.to_string());
                let directory =
                    RunDirectory::new(context.file_system.clone(), &context.settings, worker_path);
                let catalog = Catalog::from_iter(directory.recover_runs()?);
                checkpoints.extend(catalog.build_report(worker, generation, None));
            }
            let last_epoch = checkpoints.iter().flat_map(|it| &it.epochs).max().copied();
            checkpoints.retain(|it| is_readable && has_only_own_runs(context, it));
            generations.push(FormerGeneration {
                path,
                last_epoch,
                checkpoints,
            });
        }
        Ok(Self(generations))
    }

    /// Returns the checkpoints that the running job could restore.
    pub fn iterate_checkpoints(&self) -> impl Iterator<Item = StoredCheckpoints> {
        self.0.iter().flat_map(|it| it.checkpoints.iter().cloned())
    }

    /// Removes the generations that have no checkpoint after `epoch`.
    pub fn remove_through(&mut self, context: &ServiceContext, epoch: Epoch) -> io::Result<()> {
        for generation in self.0.extract_if(.., |it| it.last_epoch <= Some(epoch)) {
            context.file_system.remove_directory(&generation.path)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::NodeId;
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;
    use crate::testing::{build_delta, save_delta};

    #[test]
    fn checkpoint_of_another_history_is_not_reported() {
        let (disk, cluster) = (
            SimulatedFileSystem::new(0),
            Arc::new(build_cluster(1, 0, 1)),
        );
        let contexts = [1, 2].map(|history_id| {
            let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
            context.history.adopt_id(history_id);
            context
        });
        let directory = RunDirectory::for_worker(&contexts[0], 0, 0);
        let mut runs = directory.recover_runs().unwrap();
        save_delta(&directory, &mut runs, &build_delta(0, []), 1024);
        let checkpoint_counts = contexts.map(|context| {
            let generations = FormerGenerations::open(&context, &[1]).unwrap();
            generations.iterate_checkpoints().count()
        });
        assert_eq!(checkpoint_counts, [1, 0]);
    }
}
