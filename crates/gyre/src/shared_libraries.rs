//! Finds the shared libraries that belong to the build of a job.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result};
use elf::ElfStream;
use elf::abi::{DT_NEEDED, DT_SONAME};
use elf::endian::AnyEndian;

/// The libraries of the language runtimes, which differ between hosts and with system updates.
const RUNTIME_PREFIXES: [&str; 11] = [
    "ld-",
    "libc.",
    "libdl.",
    "libgcc_s.",
    "libm.",
    "libpthread.",
    "libresolv.",
    "librt.",
    "libstdc++.",
    "libutil.",
    "libz.",
];

/// The mappings before `main`, which include whatever a preloaded library has opened.
static INITIAL_MAPPINGS: OnceLock<String> = OnceLock::new();

/// The libraries that `main` has opened before it ran the command line.
static OPENED_LIBRARIES: OnceLock<Vec<PathBuf>> = OnceLock::new();

#[cfg(target_os = "linux")]
#[used]
// SAFETY: The function needs nothing that `main` initializes, and does not unwind.
#[unsafe(link_section = ".init_array")]
static RECORD_INITIAL_MAPPINGS: extern "C" fn() = {
    extern "C" fn record_initial_mappings() {
        _ = read_mappings().map(|mappings| INITIAL_MAPPINGS.set(mappings));
    }
    record_initial_mappings
};

fn read_mappings() -> std::io::Result<String> {
    Ok(String::from_utf8_lossy(&std::fs::read("/proc/self/maps")?).into_owned())
}

fn list_loaded_paths(mappings: &str) -> BTreeSet<&Path> {
    let code_mappings = mappings.lines().filter(|line| line.contains(" r-xp "));
    (code_mappings.filter_map(|line| Some(line[line.find('/')?..].as_ref()))).collect()
}

/// Adds the libraries that `main` has opened so far to [`list_own_libraries`]. A later one cannot
/// count, because the commands that identify a build run different parts of the job.
pub fn record_opened_libraries() {
    OPENED_LIBRARIES.get_or_init(|| {
        let mappings = INITIAL_MAPPINGS.get().zip(read_mappings().ok());
        mappings.map_or_else(Vec::new, |(initial, current)| {
            list_opened_libraries(initial, &current)
        })
    });
}

/// Returns the files that only `mappings` has, in order of name, apart from the runtimes and from the
/// modules that the C library loads for name services and character sets.
fn list_opened_libraries(initial_mappings: &str, mappings: &str) -> Vec<PathBuf> {
    let is_system_library = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        (RUNTIME_PREFIXES.iter().chain(&["libnss_"])).any(|it| name.starts_with(it))
            || path.parent().is_some_and(|it| it.ends_with("gconv"))
    };
    let new_paths = &list_loaded_paths(mappings) - &list_loaded_paths(initial_mappings);
    // The file of a library that is in memory alone, or was unpacked and deleted, cannot be hashed.
    let mut paths = Vec::from_iter(
        new_paths
            .into_iter()
            .filter(|it| !is_system_library(it) && it.exists()),
    );
    paths.sort_by_key(|path| path.file_name());
    paths.into_iter().map(Path::to_owned).collect()
}

/// Returns the loaded libraries that this process's executable links to, in order of name, and then
/// those of [`record_opened_libraries`].
pub fn list_own_libraries() -> Result<Vec<PathBuf>> {
    if !cfg!(target_os = "linux") {
        return Ok(Vec::new());
    }
    let mut paths = list_linked_libraries("/proc/self/exe".as_ref(), &read_mappings()?)?;
    paths.extend(OPENED_LIBRARIES.get().into_iter().flatten().cloned());
    Ok(paths)
}

/// Returns the files in `mappings` that `executable` needs directly or indirectly, apart from the
/// runtimes. A preloaded library is none of them.
fn list_linked_libraries(executable: &Path, mappings: &str) -> Result<Vec<PathBuf>> {
    let loaded_paths = list_loaded_paths(mappings);
    let mut libraries = BTreeMap::new();
    let mut pending_names = read_dynamic_names(executable, DT_NEEDED)?;
    while let Some(name) = pending_names.pop() {
        if libraries.contains_key(&name) || RUNTIME_PREFIXES.iter().any(|it| name.starts_with(it)) {
            continue;
        }
        let has_name = |path: &&Path| {
            path.file_name() == Path::new(&name).file_name()
                || path
                    .with_file_name(&name)
                    .canonicalize()
                    .is_ok_and(|it| it == *path)
                || read_dynamic_names(path, DT_SONAME).is_ok_and(|it| it.contains(&name))
        };
        let path = (loaded_paths.iter().copied().find(has_name)).with_context(|| {
            format!("the file of the library {name} is missing or was replaced; start again")
        })?;
        pending_names.extend(read_dynamic_names(path, DT_NEEDED)?);
        libraries.insert(name, path.to_owned());
    }
    Ok(libraries.into_values().collect())
}

/// Returns the strings of the entries with `tag` in the dynamic section of the ELF file at `path`.
fn read_dynamic_names(path: &Path, tag: i64) -> Result<Vec<String>> {
    let mut file = ElfStream::<AnyEndian, _>::open_stream(File::open(path)?)?;
    let entries = file.dynamic()?.into_iter().flatten();
    let offsets = Vec::from_iter(entries.filter(|it| it.d_tag == tag).map(|it| it.d_val()));
    let Some((_, strings)) = file.dynamic_symbol_table()? else {
        return Ok(Vec::new());
    };
    (offsets.into_iter())
        .map(|offset| Ok(strings.get(offset.try_into()?)?.to_owned()))
        .collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn indirect_libraries_count_and_preloaded_ones_do_not() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("value.c"), "int value;").unwrap();
        let link_library = |name: &str, options: &[&str]| {
            let mut command = gyre_testing::create_command("cc");
            command.args(["-shared", "-Wl,--no-as-needed", "value.c", "-o", name]);
            assert!(
                command
                    .args(options)
                    .current_dir(&directory)
                    .status()
                    .unwrap()
                    .success()
            );
            directory.path().join(name)
        };
        let paths = [
            link_library("libinner.so.1.2", &["-Wl,-soname,libinner.so.1"]),
            link_library("libouter.so", &["libinner.so.1.2"]),
            link_library("libpreloaded.so", &[]),
        ];
        let executable = link_library("job", &["libouter.so", "-lm"]);
        let format_mapping = |path: &PathBuf| format!("0-1 r-xp 0 00:00 1  {}\n", path.display());
        let mappings = String::from_iter(paths.iter().map(format_mapping));
        assert_eq!(
            list_linked_libraries(&executable, &mappings).unwrap(),
            paths[..2]
        );
        assert!(list_linked_libraries(&executable, "").is_err());
    }

    #[test]
    fn library_that_main_has_opened_counts() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("value.c"), "int value;").unwrap();
        let paths = ["libplugin.so", "libnss_test.so"].map(|name| {
            let mut command = gyre_testing::create_command("cc");
            command
                .args(["-shared", "value.c", "-o", name])
                .current_dir(&directory);
            assert!(command.status().unwrap().success());
            let path = directory.path().join(name).canonicalize().unwrap();
            let text = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
            // SAFETY: `text` is terminated, and the library has no initializer.
            assert!(!unsafe { libc::dlopen(text.as_ptr(), libc::RTLD_NOW) }.is_null());
            path
        });
        let (initial, current) = (INITIAL_MAPPINGS.get().unwrap(), read_mappings().unwrap());
        assert_eq!(list_opened_libraries(initial, &current), paths[..1]);
    }

    /// A documented assumption: a library that an operator opens is loaded after the build is identified.
    #[test]
    #[should_panic(expected = "the opened library is not identified")]
    fn library_that_is_opened_at_run_time_counts() {
        let mappings = "0-1 r-xp 0 00:00 1  /opt/job/libplugin.so\n";
        let paths = list_linked_libraries("/proc/self/exe".as_ref(), mappings).unwrap();
        assert_eq!(paths.len(), 1, "the opened library is not identified");
    }

    #[test]
    fn gyre_links_only_to_runtimes() {
        assert_eq!(list_own_libraries().unwrap(), [] as [PathBuf; 0]);
    }
}
