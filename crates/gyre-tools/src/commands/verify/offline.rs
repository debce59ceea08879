//! Verification from the generator and bench's receipts, without the cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use gyre_client::EpochSelector;
use gyre_model::{BatchWriter, Epoch, Event, Summary};
use gyre_reference::EventChunk;
use gyre_workload::{ProducerStream, Workload};
use rayon::prelude::*;

use super::checker::EpochVerifier;
use super::{ExtensionFactory, VerifyArgs};
use crate::job_versions::JobVersions;
use crate::parallel::split_range;
use crate::receipts::Receipts;

const CHUNK_SIZE: u64 = EventChunk::PREFERRED_EVENT_COUNT;
/// The number of chunks that are generated at once.
const GROUP_SIZE: usize = 512;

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
    let parts: Vec<_> = split_range(0..workload.initial_edge_count(), CHUNK_SIZE).collect();
    apply_parts(checker, &parts, |indexes| {
        let edges = indexes
            .clone()
            .map(|index| workload.get_initial_edge(index));
        let follows = edges.map(|(source, target)| Event::Follow { source, target });
        (0, follows)
    })?;
    apply_parts(checker, &[()], |()| {
        (0, workload.seeds().map(|source| Event::AddSeed { source }))
    })
}

/// Applies the events that `files` record, up to the last epoch of `checker`.
fn apply_streams(checker: &mut EpochVerifier, files: &[Receipts]) -> Result<()> {
    let last_epoch = checker.last_epoch();
    let mut streams: Vec<ProducerStream> = Vec::new();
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
            streams.push(workload.build_stream(stream_index));
        }
    }
    parts.sort_by_key(|&(epoch, position, ..)| (epoch, position));
    apply_parts(checker, &parts, |(epoch, _, stream_index, indexes)| {
        let stream = &streams[*stream_index];
        let events = indexes.clone().map(|index| stream.get_event(index));
        (*epoch, events.map(Event::from))
    })
}

/// Generates the epoch and the events of each of `parts` on all cores, and applies them in order.
fn apply_parts<T: Sync, Events: Iterator<Item = Event>>(
    checker: &mut EpochVerifier,
    parts: &[T],
    generate_events: impl Fn(&T) -> (Epoch, Events) + Sync,
) -> Result<()> {
    let has_extension = checker.has_extension();
    let generate_chunk = |part| {
        let (epoch, events) = generate_events(part);
        let mut writer = BatchWriter::new();
        if has_extension {
            (generate_events(part).1).try_for_each(|event| writer.push_event(&event))?;
        }
        anyhow::Ok((epoch, events.collect::<EventChunk>(), writer))
    };
    for group in parts.chunks(GROUP_SIZE) {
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
