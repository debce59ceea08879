//! A table that consists of several files, each with its own format and header.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};

use super::columns::normalize_name;
use super::directory::{Listing, PartPath};
use super::edge_type::describe_second_relation;
use super::source::{InputSource, can_read_twice, is_directory};
use super::{EdgeListArgs, Table};
use crate::output::print_diagnostic;

/// The longest text that is compared with the header of another part.
const MAX_HEADER_BYTES: usize = 64 << 10;

/// [`Table::open_edges`] or [`Table::open_seeds`].
pub(crate) type OpenTable<const N: usize> = fn(InputSource, &EdgeListArgs) -> Result<Table<N>>;

enum Content {
    /// A regular file with this length and modification time. It is open only while it is read.
    File(u64, SystemTime),
    /// A temporary copy of a pipe.
    Copy { name: String, file: File },
}

/// One file of a table, which can be read repeatedly.
pub(crate) struct Part<const N: usize> {
    location: PartPath,
    content: Content,
    open_table: OpenTable<N>,
    args: EdgeListArgs,
}

impl<const N: usize> Part<N> {
    fn new(location: PartPath, open_table: OpenTable<N>, args: &EdgeListArgs) -> Result<Self> {
        let content = if can_read_twice(&location.path) {
            let metadata = fs::metadata(&location.path)?;
            Content::File(metadata.len(), metadata.modified()?)
        } else {
            let source = InputSource::open(&location.path)?;
            Content::Copy {
                name: source.name.clone(),
                file: source.into_seekable_file()?,
            }
        };
        Ok(Self {
            location,
            content,
            open_table,
            args: args.clone(),
        })
    }

    /// Opens the file at its start. A table from an earlier call must no longer be read.
    pub fn open(&self) -> Result<Table<N>> {
        (self.open_table)(self.open_source()?, &self.args)
    }

    /// Fails if what has been read so far may differ from what an earlier pass has read.
    pub fn check_unchanged(&self) -> Result<()> {
        let path = &self.location.path;
        match self.content {
            Content::File(..) => self.check_metadata(
                &fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?,
            ),
            Content::Copy { .. } => Ok(()),
        }
    }

    fn check_metadata(&self, metadata: &fs::Metadata) -> Result<()> {
        ensure!(
            matches!(self.content, Content::File(length, time)
                if (length, time) == (metadata.len(), metadata.modified()?)),
            "{}: the file has changed since this command started",
            self.location.path.display()
        );
        Ok(())
    }

    fn open_source(&self) -> Result<InputSource> {
        match &self.content {
            Content::File(..) => {
                let mut source = InputSource::open(&self.location.path)?;
                self.check_metadata(&source.read_metadata()?)?;
                source
                    .partition_columns
                    .clone_from(&self.location.partition_columns);
                Ok(source)
            }
            Content::Copy { name, file } => {
                let mut file = file.try_clone()?;
                file.rewind()
                    .with_context(|| format!("cannot read {name}"))?;
                Ok(InputSource::new(name.clone(), file))
            }
        }
    }

    /// Returns the result of [`normalize_name`] for the file's text, if that is one line.
    fn read_only_line(&self) -> Option<String> {
        let mut text = String::new();
        let reader = self.open_source().and_then(InputSource::decode_text).ok()?;
        reader
            .take(MAX_HEADER_BYTES as u64)
            .read_to_string(&mut text)
            .ok()?;
        (text.len() < MAX_HEADER_BYTES && text.trim().lines().count() == 1)
            .then(|| normalize_name(text.as_bytes()))
            .filter(|line| line.contains(char::is_alphabetic))
    }
}

/// How a part is read.
#[derive(PartialEq)]
struct PartLayout<const N: usize> {
    names: Vec<String>,
    column_count: usize,
    indexes: [usize; N],
    has_known_header: bool,
    description: String,
    warning_count: usize,
}

impl<const N: usize> PartLayout<N> {
    /// Returns whether both may have the same columns but disagree on their roles, as do the
    /// output files of `split` if the first has the header `target,source`.
    fn contradicts(&self, other: &Self) -> bool {
        let is_swapped = |position: usize| {
            let name = self.names.get(self.indexes[position]);
            let other_names = other.indexes.map(|index| other.names.get(index));
            name != other_names[position] && other_names.contains(&name)
        };
        (0..N).any(is_swapped)
            || !(self.has_known_header && other.has_known_header)
                && self.column_count == other.column_count
                && self.indexes != other.indexes
    }
}

/// The parts with one layout.
struct PartGroup<const N: usize> {
    layout: PartLayout<N>,
    first_name: String,
    part_count: usize,
}

/// The files of an edge list or of seeds.
#[derive(Default)]
pub(crate) struct PartList<const N: usize> {
    pub parts: Vec<Part<N>>,
    groups: Vec<PartGroup<N>>,
    /// The relations of the first part that has any, which all others must share.
    relations: Vec<Vec<u8>>,
    pub(super) warnings: Vec<String>,
}

impl<const N: usize> PartList<N> {
    /// Finds the files and directories at `paths`, and checks the start of each file.
    pub fn open(paths: &[PathBuf], open_table: OpenTable<N>, args: &EdgeListArgs) -> Result<Self> {
        let listing = Listing::new(paths)?;
        let mut list = Self::default();
        // The parts with neither rows nor a header.
        let mut blank_names = Vec::new();
        let (mut unknown_lines, mut has_headers) = (Vec::new(), false);
        let mut inferred_columns = BTreeSet::new();
        for location in listing.parts {
            let part = Part::new(location, open_table, args)?;
            match part.open() {
                Ok(table) => {
                    has_headers |= table.has_header();
                    if table.get_selection().is_none() && !table.has_header() {
                        blank_names.push(table.name.clone());
                    }
                    list.add_layout(&table)?;
                    inferred_columns.extend(table.type_columns().inferred_columns.clone());
                    list.parts.push(part);
                }
                Err(error) => match part.read_only_line() {
                    Some(line) => unknown_lines.push((line, error)),
                    None => return Err(error),
                },
            }
        }
        if !inferred_columns.is_empty() && list.parts.len() > 1 {
            list.relations.clear();
            for part in &mut list.parts {
                (part.args.inferred_type_columns).clone_from(&inferred_columns);
                check_relations(&part.open()?, &mut list.relations)?;
            }
        }
        // A single line of unknown names is an empty part if another part has it as its header.
        for (line, error) in unknown_lines {
            if !list
                .groups
                .iter()
                .any(|group| group.layout.names.concat() == line)
            {
                return Err(error);
            }
        }
        if let Some(name) = blank_names.first().filter(|_| has_headers) {
            bail!(
                "{name}: the part has no rows, and unlike other parts no header, so it may be \
                 truncated; restore or delete it"
            );
        }
        if let ([], [part, ..]) = (&list.groups[..], &list.parts[..]) {
            list.warnings = part.open()?.list_warnings();
        } else if let Some(name) = blank_names.first() {
            let name = name_first_of(name, blank_names.len());
            list.warnings
                .push(format!("{name}: no row of ids was found"));
        }
        if let Some(path) = listing.skipped_paths.first() {
            let name = name_first_of(path.display(), listing.skipped_paths.len());
            list.warnings.push(format!(
                "{name}: skipped, as is every name that starts with _ or ."
            ));
        }
        Ok(list)
    }

    fn add_layout(&mut self, table: &Table<N>) -> Result<()> {
        let Some((schema, indexes)) = table.get_selection() else {
            return Ok(());
        };
        check_relations(table, &mut self.relations)?;
        let warnings = table.list_warnings();
        let layout = PartLayout {
            names: schema.names.clone(),
            column_count: schema.could_hold_ids.len(),
            indexes,
            has_known_header: schema.has_declared_columns
                || table.columns.are_named_in(&schema.names),
            description: table.describe_columns(),
            warning_count: warnings.len(),
        };
        for group in &mut self.groups {
            if group.layout == layout {
                group.part_count += 1;
                return Ok(());
            } else if group.layout.contradicts(&layout) {
                bail!(
                    "{}: {}, but in {}, {}; give each file a header with known names, or load them separately",
                    table.name,
                    layout.description,
                    group.first_name,
                    group.layout.description
                );
            }
        }
        self.warnings.extend(warnings);
        self.groups.push(PartGroup {
            layout,
            first_name: table.name.clone(),
            part_count: 1,
        });
        Ok(())
    }

    /// Prints the chosen columns and direction to standard error, once for each layout.
    pub fn print_columns(&self) {
        for PartGroup {
            layout,
            first_name,
            part_count,
        } in &self.groups
        {
            let name = name_first_of(first_name, *part_count);
            print_diagnostic(format_args!("{name}: {}", layout.description));
        }
    }

    /// Reports the skipped rows of the first part with each layout, and the files without loaded rows.
    pub fn print_warnings(&self) {
        print_warnings(&self.warnings);
    }
}

/// Fails unless `table` has the `relations` of the earlier parts, which it sets if they have none.
fn check_relations<const N: usize>(table: &Table<N>, relations: &mut Vec<Vec<u8>>) -> Result<()> {
    if relations.is_empty() {
        relations.clone_from(&table.relations);
    }
    for (found, expected) in table.relations.iter().zip(relations) {
        ensure!(
            found.eq_ignore_ascii_case(expected),
            "{}: {}",
            table.name,
            describe_second_relation(found, expected)
        );
    }
    Ok(())
}

fn name_first_of(first_name: impl Display, count: usize) -> String {
    match count - 1 {
        0 => first_name.to_string(),
        other_count => format!("{first_name} and {other_count} more"),
    }
}

fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        print_diagnostic(format_args!("warning: {warning}"));
    }
}

/// Calls `visit` with each file of the table at `paths`. If that is one pipe, its text is not copied.
pub(crate) fn visit_parts<const N: usize>(
    paths: &[PathBuf],
    open_table: OpenTable<N>,
    args: &EdgeListArgs,
    mut visit: impl FnMut(Table<N>) -> Result<()>,
) -> Result<()> {
    if let [path] = paths
        && !is_directory(path)
        && !can_read_twice(path)
    {
        let table = open_table(InputSource::open(path)?, args)?;
        print_warnings(&table.list_warnings());
        return visit(table);
    }
    let list = PartList::open(paths, open_table, args)?;
    list.print_warnings();
    (list.parts.iter()).try_for_each(|part| visit(part.open()?).and(part.check_unchanged()))
}
