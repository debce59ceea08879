//! The limits that Linux puts on a process: those of its control groups, and its resource limits.

use std::fs;
use std::path::{Path, PathBuf};

use procfs::process::Process;
use rlimit::Resource;

use super::MemoryReading;

/// The part of a resource limit that is kept for threads whose allocations cannot wait. Such a limit
/// aborts the process at once, whereas a control group first reclaims the page cache.
const RESOURCE_RESERVE_DIVISOR: u64 = 16;

/// A resource limit counts mapped bytes, which include the unused capacity of arrays and arenas.
const MAPPED_BYTES_PER_RESIDENT_BYTE: u64 = 2;

/// The names in one version of the memory controller.
struct Interface {
    limit_files: &'static [&'static str],
    /// The keys in `memory.stat` of what the group and its descendants hold and cannot reclaim.
    usage_keys: &'static [&'static str],
}

const VERSION_1: Interface = Interface {
    limit_files: &["memory.limit_in_bytes"],
    usage_keys: &["total_rss", "total_shmem"],
};

const VERSION_2: Interface = Interface {
    // Above `memory.high` the kernel throttles the process until it seems to have failed.
    limit_files: &["memory.max", "memory.high"],
    usage_keys: &[
        "anon",
        "shmem",
        "sock",
        "kernel_stack",
        "pagetables",
        "slab_unreclaimable",
    ],
};

/// Lowers `reading` to what the limits of this process allow.
pub(super) fn apply_process_limits(reading: MemoryReading) -> MemoryReading {
    let Ok(process) = Process::myself() else {
        return reading;
    };
    let group_bytes =
        find_control_group(&process).and_then(|group| group.measure_available_bytes());
    MemoryReading {
        available_bytes: reading.available_bytes.min(group_bytes.unwrap_or(u64::MAX)),
        mappable_bytes: measure_mappable_bytes(&process).unwrap_or(u64::MAX),
        ..reading
    }
}

fn measure_mappable_bytes(process: &Process) -> Option<u64> {
    let pages = process.statm().ok()?;
    let get_remainder = |(resource, page_count): (Resource, u64)| {
        let limit = resource.get_soft().ok()?;
        let usable_bytes = limit - limit / RESOURCE_RESERVE_DIVISOR;
        Some(
            usable_bytes.saturating_sub(page_count * procfs::page_size())
                / MAPPED_BYTES_PER_RESIDENT_BYTE,
        )
    };
    let usages = [(Resource::DATA, pages.data), (Resource::AS, pages.size)];
    usages.into_iter().filter_map(get_remainder).min()
}

struct ControlGroup {
    interface: Interface,
    mount_point: PathBuf,
    /// The group's directory, relative to `mount_point`.
    path: PathBuf,
}

fn find_control_group(process: &Process) -> Option<ControlGroup> {
    let groups = process.cgroups().ok()?.0;
    let version_1_group =
        (groups.iter()).find(|group| group.controllers.iter().any(|name| name == "memory"));
    let group = version_1_group.or_else(|| groups.iter().find(|group| group.hierarchy == 0))?;
    process.mountinfo().ok()?.into_iter().find_map(|mount| {
        let interface = match (mount.fs_type.as_str(), version_1_group) {
            ("cgroup", Some(_)) if mount.super_options.contains_key("memory") => VERSION_1,
            ("cgroup2", None) => VERSION_2,
            _ => return None,
        };
        Some(ControlGroup {
            interface,
            path: Path::new(&group.pathname)
                .strip_prefix(&mount.root)
                .ok()?
                .to_owned(),
            mount_point: mount.mount_point,
        })
    })
}

impl ControlGroup {
    /// Returns the least that the group or any ancestor has left. An ancestor's usage includes that
    /// of the group's siblings.
    fn measure_available_bytes(&self) -> Option<u64> {
        let measure_level = |path: &Path| {
            let read_file = |name| fs::read_to_string(self.mount_point.join(path).join(name)).ok();
            let limit_bytes = (self.interface.limit_files.iter())
                .filter_map(|&name| read_file(name)?.trim().parse::<u64>().ok())
                .min()?;
            let usage_bytes = (read_file("memory.stat")?.lines())
                .filter_map(|line| line.split_once(' '))
                .filter(|(key, _)| self.interface.usage_keys.contains(key))
                .filter_map(|(_, value)| value.parse::<u64>().ok())
                .sum();
            Some(limit_bytes.saturating_sub(usage_bytes))
        };
        self.path.ancestors().filter_map(measure_level).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns what is available to the group `parent/node` in a hierarchy of `files`.
    fn measure_hierarchy(interface: Interface, files: &[(&str, &str)]) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        let group = ControlGroup {
            interface,
            mount_point: directory.path().to_owned(),
            path: "parent/node".into(),
        };
        fs::create_dir_all(directory.path().join(&group.path)).unwrap();
        for (name, content) in files {
            fs::write(directory.path().join(name), content).unwrap();
        }
        group.measure_available_bytes()
    }

    #[test]
    fn usage_of_siblings_counts_against_the_limit_of_a_parent_and_page_cache_does_not() {
        let files = [
            ("parent/memory.limit_in_bytes", "1000\n"),
            (
                "parent/memory.stat",
                "rss 0\ntotal_cache 250\ntotal_rss 700\ntotal_shmem 50\n",
            ),
            ("parent/node/memory.limit_in_bytes", "9223372036854771712\n"),
            ("parent/node/memory.stat", "rss 100\ntotal_rss 100\n"),
        ];
        assert_eq!(measure_hierarchy(VERSION_1, &files), Some(250));

        for (node_limit, expected_bytes) in [("max\n", 250), ("300\n", 200), ("90\n", 0)] {
            let files = [
                ("parent/memory.max", "1000\n"),
                ("parent/memory.stat", "anon 700\nfile 250\nshmem 50\n"),
                ("parent/node/memory.high", node_limit),
                ("parent/node/memory.stat", "anon 100\n"),
            ];
            assert_eq!(measure_hierarchy(VERSION_2, &files), Some(expected_bytes));
        }
        assert_eq!(measure_hierarchy(VERSION_2, &[]), None);
    }
}
