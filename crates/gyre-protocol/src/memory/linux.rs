//! The limits that Linux puts on a process: those of its control groups, and its resource limits.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Once;

use procfs::process::Process;
use rlimit::Resource;

use super::MemoryPool;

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

/// The key in version 1's `memory.stat` of the least limit of a group and its ancestors. A container's
/// mount hides their own files.
const INHERITED_LIMIT_KEY: &str = "hierarchical_memory_limit";

/// Lowers `machine_pool` to what the control groups of this process allow.
pub(super) fn apply_group_limits(
    machine_pool: Option<MemoryPool>,
    resident_bytes: u64,
) -> Option<MemoryPool> {
    let machine_pool = machine_pool.or_else(|| estimate_machine_pool(resident_bytes));
    let group_pool = find_control_group().and_then(|group| group.measure_pool(resident_bytes));
    machine_pool
        .into_iter()
        .chain(group_pool)
        .reduce(intersect_pools)
}

fn intersect_pools(left: MemoryPool, right: MemoryPool) -> MemoryPool {
    MemoryPool {
        total_bytes: left.total_bytes.min(right.total_bytes),
        available_bytes: left.available_bytes.min(right.available_bytes),
    }
}

/// Replaces `/proc/meminfo`, which systemd's `ProcSubset=pid` hides. No system call tells the memory of
/// other processes from the page cache, so only `resident_bytes` count as used.
fn estimate_machine_pool(resident_bytes: u64) -> Option<MemoryPool> {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(
            "cannot read /proc/meminfo, so the memory limit ignores the machine's other processes"
        );
    });
    // SAFETY: `sysconf` takes no pointers.
    let page_count = u64::try_from(unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) }).ok()?;
    let total_bytes = page_count.checked_mul(procfs::page_size())?;
    Some(MemoryPool {
        total_bytes,
        available_bytes: total_bytes.checked_sub(resident_bytes)?,
    })
}

/// Returns the further resident bytes that fit in the resource limits of this process.
pub(super) fn measure_mappable_bytes() -> Option<u64> {
    let pages = Process::myself().ok()?.statm().ok()?;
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

fn find_control_group() -> Option<ControlGroup> {
    let process = Process::myself().ok()?;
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
        // Only `mountinfo` escapes these characters. The names of systemd's units can have backslashes.
        let root = mount.root.replace(r"\040", " ").replace(r"\134", r"\");
        Some(ControlGroup {
            interface,
            path: Path::new(&group.pathname)
                .strip_prefix(root)
                .ok()?
                .to_owned(),
            mount_point: mount.mount_point,
        })
    })
}

impl ControlGroup {
    /// Returns the least that the group or any ancestor allows, and has left. An ancestor's usage
    /// includes that of the group's siblings. Without `memory.stat`, as in some sandboxes, the usage is
    /// `resident_bytes`.
    fn measure_pool(&self, resident_bytes: u64) -> Option<MemoryPool> {
        let measure_level = |path: &Path| {
            let read_file = |name| fs::read_to_string(self.mount_point.join(path).join(name)).ok();
            let mut total_bytes = (self.interface.limit_files.iter())
                .filter_map(|&name| read_file(name)?.trim().parse::<u64>().ok())
                .min()?;
            let mut usage_bytes = resident_bytes;
            if let Some(statistics) = read_file("memory.stat") {
                total_bytes =
                    iterate_values(&statistics, &[INHERITED_LIMIT_KEY]).fold(total_bytes, u64::min);
                usage_bytes = iterate_values(&statistics, self.interface.usage_keys).sum();
            }
            Some(MemoryPool {
                total_bytes,
                available_bytes: total_bytes.saturating_sub(usage_bytes),
            })
        };
        self.path
            .ancestors()
            .filter_map(measure_level)
            .reduce(intersect_pools)
    }
}

/// Iterates over the values of `keys` in the `statistics` of a `memory.stat`.
fn iterate_values(statistics: &str, keys: &[&str]) -> impl Iterator<Item = u64> {
    (statistics.lines().filter_map(|line| line.split_once(' ')))
        .filter(|(key, _)| keys.contains(key))
        .filter_map(|(_, value)| value.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESIDENT_BYTES: u64 = 30;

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
        group
            .measure_pool(RESIDENT_BYTES)
            .map(|pool| pool.available_bytes)
    }

    #[test]
    fn limit_of_a_hidden_ancestor_applies() {
        let files = [
            ("memory.limit_in_bytes", "9223372036854771712\n"),
            (
                "memory.stat",
                "hierarchical_memory_limit 1000\ntotal_rss 100\n",
            ),
        ];
        assert_eq!(measure_hierarchy(VERSION_1, &files), Some(900));
    }

    #[test]
    fn limit_applies_without_statistics() {
        for (interface, name) in [
            (VERSION_1, "memory.limit_in_bytes"),
            (VERSION_2, "memory.max"),
        ] {
            let available_bytes = measure_hierarchy(interface, &[(name, "1000\n")]);
            assert_eq!(available_bytes, Some(1000 - RESIDENT_BYTES));
        }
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
