//! Verification from the generator and bench's receipts, without the cluster.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use gyre_client::EpochSelector;
use gyre_model::{BatchWriter, Epoch, Event, Summary};
use gyre_reference::EventChunk;
use gyre_workload::Workload;
use rayon::prelude::*;

use super::checker::EpochVerifier;
use super::{ExtensionFactory, VerifyArgs};
use crate::job_versions::JobVersions;
use crate::parallel::split_range;
use crate::receipts::Receipts;

const CHUNK_SIZE: u64 = EventChunk::PREFERRED_EVENT_COUNT;
/// The number of chunks that are generated at once.
const GROUP_SIZE: usize = 512;

/// Returns the event with an index.
type EventGenerator = Arc<dyn Fn(u64) -> Event + Send + Sync>;

impl VerifyArgs {
    pub(super) fn verify_receipts(self, start_extension: Option<&ExtensionFactory>) -> Result<()> {
        let mut files = self
            .receipts
            .iter()
            .map(|path| Receipts::read(path))
            .collect::<Result<Vec<_>>>()?;
        // The earliest run describes the initial graph, and a later run's events follow its own.
        files.sort_by_key(|file| {
            file.streams
                .iter()
                .filter_map(|stream| stream.last_epoch())
                .max()
                .unwrap_or(Epoch::MAX)
        });
        check_coverage(&files)?;
        let mut summaries = self.select_summaries(&files)?;
        // Each version of the job's settings needs its own pass over the input.
        for (first_epoch, settings) in list_job_versions(&files).iter().rev() {
            let version_summaries = summaries.split_off(first_epoch);
            if version_summaries.is_empty() {
                continue;
            }
            let mut checker =
                EpochVerifier::new(settings, version_summaries, start_extension, self.json)?;
            for file in &files {
                let summaries = file.summaries.iter();
                checker.add_event_counts(summaries.map(|it| (it.epoch, it.content.event_count)))?;
                checker.add_event_counts(file.announced_event_counts.clone())?;
            }
            apply_initial_graph(&mut checker, &files[0])?;
            apply_streams(&mut checker, &files)?;
            checker.finish()?;
        }
        ensure!(
            summaries.is_empty(),
            "the receipts' job_versions must start at epoch 0"
        );
        Ok(())
    }

    fn select_summaries(&self, files: &[Receipts]) -> Result<BTreeMap<Epoch, Summary>> {
        let mut all_summaries: Vec<_> = files
            .iter()
            .flat_map(|file| file.summaries.clone())
            .collect();
        if let Some(path) = &self.summaries {
            let describe_failure = || format!("cannot read --summaries {}", path.display());
            let text = std::fs::read(path).with_context(describe_failure)?;
            for summary in serde_json::Deserializer::from_slice(&text).into_iter() {
                all_summaries.push(summary.with_context(describe_failure)?);
            }
        }
        let mut summaries = BTreeMap::<Epoch, Summary>::new();
        for summary in all_summaries {
            let first_summary = summaries
                .entry(summary.epoch)
                .or_insert_with(|| summary.clone());
            ensure!(
                (&first_summary.content, &first_summary.results)
                    == (&summary.content, &summary.results),
                "epoch {} has two different summaries",
                summary.epoch
            );
        }
        let latest_epoch = *summaries
            .keys()
            .next_back()
            .context("the receipts hold no summary; pass --summaries")?;
        if self.all {
            return Ok(summaries);
        }
        let select_summary = |selector: &EpochSelector| {
            let epoch = match *selector {
                EpochSelector::Number(epoch) => epoch,
                EpochSelector::Latest => latest_epoch,
                EpochSelector::Time(time) => {
                    bail!("with --receipts, --epoch must be a number or latest, got {time}")
                }
            };
            match summaries.get(&epoch) {
                Some(summary) => Ok((epoch, summary.clone())),
                None => bail!(
                    "epoch {epoch} has no saved summary; receipts hold those of every hundredth epoch and of the last one, {latest_epoch}"
                ),
            }
        };
        self.epochs.iter().map(select_summary).collect()
    }
}

/// Returns the job versions of the file that knows the most. Deployments only append to them.
fn list_job_versions(files: &[Receipts]) -> JobVersions {
    (files.iter().map(|file| &file.job_versions))
        .filter(|versions| !versions.is_empty())
        .max_by_key(|versions| versions.len())
        .map_or_else(|| vec![(0, files[0].settings.clone())], Clone::clone)
}

fn apply_initial_graph(checker: &mut EpochVerifier, file: &Receipts) -> Result<()> {
    let workload = Workload::new(file.workload.clone())?;
    let (edge_count, seeds) = (
        workload.initial_edge_count(),
        Vec::from_iter(workload.seeds()),
    );
    let seed_count = seeds.len() as u64;
    let follows: EventGenerator = Arc::new(move |index| {
        let (source, target) = workload.get_initial_edge(index);
        Event::Follow { source, target }
    });
    let seeds: EventGenerator = Arc::new(move |index| Event::AddSeed {
        source: seeds[index as usize],
    });
    let edge_parts = split_range(0..edge_count, CHUNK_SIZE).map(|indexes| (0, &follows, indexes));
    apply_parts(checker, edge_parts.chain([(0, &seeds, 0..seed_count)]))
}

/// Applies the events that `files` record, up to the last epoch of `checker`.
fn apply_streams(checker: &mut EpochVerifier, files: &[Receipts]) -> Result<()> {
    let last_epoch = checker.last_epoch();
    let mut streams: Vec<EventGenerator> = Vec::new();
    let mut parts = Vec::new();
    for file in files {
        let workload = Workload::new(file.workload.clone())?;
        for receipts in &file.streams {
            let (stream_index, known_epoch) =
                (receipts.stream_index, receipts.last_epoch().unwrap_or(1));
            ensure!(
                stream_index < workload.stream_count(),
                "stream_index {stream_index} is not in the workload"
            );
            ensure!(
                !receipts.has_unknown_outcome || last_epoch < known_epoch,
                "stream {stream_index} has a batch with an unknown outcome, so only epochs before {known_epoch} can be checked offline",
            );
            // Only an extension can depend on the order of different streams within an epoch.
            let ranges = match checker.has_extension() {
                true => receipts.list_adjacent_ranges(),
                false => Vec::from_iter(receipts.iter_epochs().map(|it| (it.0, None, it.1))),
            };
            for (epoch, position, indexes) in ranges.into_iter().take_while(|it| it.0 <= last_epoch)
            {
                let chunks = split_range(indexes, CHUNK_SIZE);
                parts.extend(chunks.map(|chunk| (epoch, position, streams.len(), chunk)));
            }
            let stream = workload.build_stream(stream_index);
            streams.push(Arc::new(move |index| stream.get_event(index).into()));
        }
    }
    parts.sort_by_key(|&(epoch, position, ..)| (epoch, position));
    let parts = (parts.into_iter())
        .map(|(epoch, _, stream_index, indexes)| (epoch, &streams[stream_index], indexes));
    apply_parts(checker, parts)
}

/// Generates the events of `parts` on all cores, and applies them in order. A part is an epoch, a
/// generator and the indexes of its events.
fn apply_parts<'a>(
    checker: &mut EpochVerifier,
    parts: impl Iterator<Item = (Epoch, &'a EventGenerator, Range<u64>)>,
) -> Result<()> {
    let has_extension = checker.has_extension();
    let generate_chunk = |(epoch, generator, indexes): &(Epoch, &EventGenerator, Range<u64>)| {
        let mut writer = BatchWriter::new();
        if has_extension {
            (indexes.clone()).try_for_each(|index| writer.push_event(&generator(index)))?;
        }
        let generator = Arc::clone(generator);
        let chunk = EventChunk::from_generator(indexes.clone(), move |index| generator(index));
        anyhow::Ok((*epoch, chunk, writer))
    };
    for group in Vec::from_iter(parts).chunks(GROUP_SIZE) {
        let chunks: Vec<_> = group
            .par_iter()
            .with_max_len(1)
            .map(&generate_chunk)
            .collect::<Result<_>>()?;
        for (epoch, chunk, writer) in chunks {
            checker.apply_chunk(epoch, chunk)?;
            checker.apply_payload(writer.event_count(), writer.finish());
        }
    }
    Ok(())
}

/// Checks that `files`, in run order, hold each stream's events from its start, once each.
fn check_coverage(files: &[Receipts]) -> Result<()> {
    let get_graph_identity = |file: &Receipts| {
        (
            file.workload.shape,
            file.workload.random_seed,
            file.workload.edge_count,
            file.workload.seed_count,
        )
    };
    for file in files {
        ensure!(
            get_graph_identity(file) == get_graph_identity(&files[0]),
            "the receipts describe different graphs"
        );
        let producer_count = file.workload.producer_count;
        let siblings = files.iter().filter(|other| {
            other.workload.producer_count == producer_count
                && other.workload.mix == file.workload.mix
        });
        let mut end_indexes = BTreeMap::new();
        for stream in siblings
            .flat_map(|other| &other.streams)
            .filter(|stream| stream.stream_index < producer_count)
        {
            let end_index = end_indexes.entry(stream.stream_index).or_insert(0);
            ensure!(
                stream.first_index == *end_index,
                "stream {} continues at event {}, expected {end_index}; pass the receipts of every run exactly once",
                stream.stream_index,
                stream.first_index,
            );
            *end_index += stream.event_counts.iter().sum::<u64>();
        }
        if let Some(stream_index) =
            (0..producer_count).find(|index| !end_indexes.contains_key(index))
        {
            bail!(
                "no receipts file has stream {stream_index} of {producer_count}; pass the files of all shards"
            );
        }
    }
    Ok(())
}
