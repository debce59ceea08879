//! Each test breaks one promise in a valid history, and expects the rule for it to fail.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_checker::check::{Report, Rule, Timings, check_against_log, check_history};
use gyre_checker::history::*;
use gyre_checker::saved_log::SavedBatch;
use gyre_model::api::{PathRequest, RankRequest};
use gyre_model::{Digests, Epoch, Event, JobSettings, Summary};
use gyre_reference::Reference;

const ACCOUNT: u64 = MARKER_ACCOUNT + 1;

/// A history and its log. Record `n` is invoked at second `n`.
struct Run {
    history: History,
    log: Vec<SavedBatch>,
    indexes: BTreeMap<&'static str, usize>,
}

fn build_batch(index: u64, sequence: Option<u64>) -> SentBatch {
    let name = format!("0/{index}");
    let marker = Event::Message {
        source: MARKER_ACCOUNT,
        topics: vec![name.clone()],
    };
    let follow = Event::Follow {
        source: ACCOUNT,
        target: ACCOUNT + 1 + index,
    };
    let producer = sequence.map(|sequence| ("producer".to_owned(), sequence));
    SentBatch {
        name,
        producer,
        events: vec![marker, follow],
        is_invalid: false,
    }
}

fn build_failure(status: u16, code: &str) -> Failure {
    Failure {
        status: Some(status),
        code: code.into(),
    }
}

fn build_status() -> Operation {
    let build_member = |node| Member {
        node: Some(node),
        http_address: String::new(),
        pid: Some(100),
        state: "up".into(),
        workers: vec![node as u32],
        zone: Some(node.to_string()),
        role: "mixed".into(),
        is_metadata_replica: true,
        partitions: vec![0, 1],
    };
    let nodes = (0..3).map(build_member).collect();
    Operation::Status(Status {
        has_quorum: true,
        open_epoch: None,
        complete_epoch: None,
        redundancy: "full".into(),
        checkpoint_epoch: None,
        oldest_epoch: 0,
        partition_count: 2,
        nodes,
    })
}

impl Run {
    /// Builds a run whose epoch 1 holds two named and two anonymous batches.
    fn new() -> Self {
        let settings = JobSettings::default();
        let header = Header {
            format_version: FORMAT_VERSION,
            started_at_unix_ms: 0,
            settings: settings.clone(),
        };
        let history = History {
            header,
            records: Vec::new(),
            faults: Vec::new(),
        };
        let seed = SavedBatch {
            epoch: 0,
            partition: 1,
            offset: 0,
            events: vec![Event::AddSeed { source: ACCOUNT }],
        };
        let mut run = Self {
            history,
            log: vec![seed],
            indexes: BTreeMap::new(),
        };
        let mut reference = Reference::new(&settings);
        let mut announce = |run: &mut Self, name, epoch: Epoch| {
            reference.apply_epoch(
                run.log
                    .iter()
                    .filter(|batch| batch.epoch == epoch)
                    .flat_map(|batch| &batch.events),
            );
            let results = reference.compute_results();
            let sealed_at = Some(format!("1970-01-01T00:00:0{epoch}Z").parse().unwrap());
            let body = Some(Box::new(Summary {
                sealed_at,
                ..results.summary().clone()
            }));
            let summary = SeenSummary {
                epoch,
                fingerprint: epoch,
                body,
            };
            run.push(
                name,
                Operation::Announcement {
                    expected_epoch: epoch,
                    summary,
                },
            );
            results.get_account(ACCOUNT).rank_units
        };

        run.push("first status", build_status());
        run.push("first counters", Operation::RestoredBytes([(0, 0)].into()));
        announce(&mut run, "epoch 0", 0);
        for (name, index) in ["first", "second", "first anonymous", "second anonymous"]
            .into_iter()
            .zip(0..)
        {
            let batch = build_batch(index, (index < 2).then_some(index));
            run.log.push(SavedBatch {
                epoch: 1,
                partition: 0,
                offset: 2 * index,
                events: batch.events.clone(),
            });
            let reply = Ok(Receipt {
                epoch: 1,
                partition: 0,
                offset: 2 * index,
                event_count: 2,
            });
            run.push(name, Operation::Append { batch, reply });
        }
        let reply = Err(build_failure(503, "refused"));
        run.push(
            "refused",
            Operation::Append {
                batch: build_batch(4, None),
                reply,
            },
        );
        let rank_units = announce(&mut run, "epoch 1", 1);
        let retry = run.get_operation("second").clone();
        run.push("retry", retry);
        run.push(
            "position",
            Operation::ProducerPosition {
                acknowledged_count: 2,
                reply: Ok(ProducerPosition {
                    next_sequence: 2,
                    cursor: Some("1".into()),
                }),
            },
        );
        let reply = Ok(SeenSummary {
            epoch: 1,
            fingerprint: 1,
            body: None,
        });
        run.push("latest", Operation::Summary { epoch: None, reply });
        let reply = Err(build_failure(404, "epoch_not_complete"));
        run.push(
            "incomplete",
            Operation::Summary {
                epoch: Some(2),
                reply,
            },
        );
        let reply = Ok(AccountRow {
            status: "complete".into(),
            epoch: 1,
            account: ACCOUNT.to_string(),
            community: ACCOUNT.to_string(),
            community_size: 5,
            rank_units,
            in_degree: 0,
            out_degree: 4,
        });
        run.push(
            "account",
            Operation::Account {
                epoch: Some(1),
                account: ACCOUNT,
                reply,
            },
        );
        let label = Label {
            status: Some("provisional".into()),
            epoch: Some(2),
            iteration: Some(3),
        };
        run.push(
            "provisional",
            Operation::Provisional {
                first_incomplete_epoch: 2,
                label,
            },
        );
        announce(&mut run, "epoch 2", 2);
        run.push("status", build_status());
        run.push("counters", Operation::RestoredBytes([(0, 0)].into()));
        run.push("seal", Operation::Seal { reply: Ok(3) });
        let results = reference.compute_results();
        let view = reference.compute_view(&results, &create_view(0));
        let Digests {
            communities, rank, ..
        } = results.summary().content.digests;
        for (name, query, rows) in [
            (
                "community",
                Query::Community(MARKER_ACCOUNT),
                Rows::Community(results.get_community(MARKER_ACCOUNT)),
            ),
            (
                "members",
                Query::Members(ACCOUNT),
                Rows::Accounts((ACCOUNT..ACCOUNT + 5).collect()),
            ),
            (
                "view",
                Query::View(0),
                Rows::Groups {
                    first_group: view.find_group(ACCOUNT),
                    groups: view.groups,
                },
            ),
            (
                "rank",
                Query::Rank(ACCOUNT),
                Rows::Rank(results.compute_rank(&RankRequest::new(vec![ACCOUNT]), 85)),
            ),
            (
                "path",
                Query::Path(ACCOUNT, ACCOUNT + 2),
                Rows::Path(results.find_path(&PathRequest::new(ACCOUNT, ACCOUNT + 2))),
            ),
            ("export", Query::Export, Rows::Digests { communities, rank }),
        ] {
            let (epoch, reply) = (Some(2), Ok(Answer { epoch: 2, rows }));
            run.push(
                name,
                Operation::Query {
                    epoch,
                    query,
                    reply,
                },
            );
        }
        run
    }

    fn push(&mut self, name: &'static str, operation: Operation) {
        let index = self.history.records.len();
        self.indexes.insert(name, index);
        let invoked_at = index as Time * SECOND;
        self.history.records.push(Record {
            invoked_at,
            completed_at: invoked_at + 1,
            node: 0,
            operation,
        });
    }

    fn get_operation(&mut self, name: &str) -> &mut Operation {
        &mut self.history.records[self.indexes[name]].operation
    }

    fn get_body(&mut self, name: &str) -> &mut Summary {
        match self.get_operation(name) {
            Operation::Announcement { summary, .. } => summary.body.as_mut().unwrap(),
            operation => panic!("{name} is {operation:?}, expected an announcement"),
        }
    }

    fn check(&self) -> Report {
        let mut report = check_history(&self.history);
        check_against_log(
            &self.history,
            self.log.iter().cloned().map(Ok),
            3,
            &mut report,
        )
        .unwrap();
        report
    }
}

/// Defines a test that applies `$change` to a valid run, or to one of its named records.
macro_rules! define_test {
    ($test:ident, $rule:ident, $name:literal, $pattern:pat => $change:expr) => {
        define_test!($test, $rule, |run| {
            let $pattern = run.get_operation($name) else {
                panic!("{} has another kind", $name)
            };
            $change
        });
    };
    ($test:ident, $rule:ident, |$run:ident| $change:expr) => {
        #[test]
        fn $test() {
            let mut $run = Run::new();
            $change;
            let report = $run.check();
            assert!(report.violations.contains_key(&Rule::$rule), "{report}");
        }
    };
}

define_test!(detects_lost_batch, AcknowledgedIsSaved, |run| run.log.pop());
define_test!(detects_partial_batch, AcknowledgedIsSaved, |run| run.log[4]
    .events
    .pop());
define_test!(detects_wrong_position, AcknowledgedIsSaved, "first", Operation::Append { reply: Ok(receipt), .. } => receipt.partition = 1);
define_test!(detects_duplicate, SavedAtMostOnce, |run| run.log.push(
    SavedBatch {
        offset: 8,
        ..run.log[1].clone()
    }
));
define_test!(detects_unsent_batch, SavedAtMostOnce, |run| run.log[4]
    .events =
    build_batch(9, None).events);
define_test!(detects_saved_refusal, RefusedIsAbsent, |run| run.log[4]
    .events =
    build_batch(4, None).events);
define_test!(detects_accepted_invalid_batch, Validation, "first", Operation::Append { batch, .. } => batch.is_invalid = true);
define_test!(detects_rejected_retry, Validation, "retry", Operation::Append { reply, .. } => *reply = Err(build_failure(409, "sequence_expired")));
define_test!(detects_new_receipt, RetryRepeatsReceipt, "retry", Operation::Append { reply: Ok(receipt), .. } => receipt.offset = 8);
define_test!(detects_reordered_sequences, ProducerOrder, "first", Operation::Append { reply: Ok(receipt), .. } => receipt.offset = 4);
define_test!(detects_reordered_anonymous_batches, ProducerOrder, "second anonymous", Operation::Append { reply: Ok(receipt), .. } => receipt.offset = 0);
define_test!(detects_stale_position, ProducerPosition, "position", Operation::ProducerPosition { reply: Ok(position), .. } => position.next_sequence = 1);
define_test!(detects_stale_cursor, ProducerPosition, "position", Operation::ProducerPosition { reply: Ok(position), .. } => position.cursor = Some("0".into()));
define_test!(detects_seal_that_omits_a_batch, SealSeparatesBatches, "seal", Operation::Seal { reply } => *reply = Ok(0));
define_test!(
    detects_append_to_sealed_epoch,
    SealSeparatesBatches,
    |run| *run.get_operation("first counters") = Operation::Seal { reply: Ok(1) }
);
define_test!(detects_internal_error, FailureIsDocumented, "account", Operation::Account { reply, .. } => *reply = Err(build_failure(500, "internal")));
define_test!(detects_rebuild_of_recent_epoch, FailureIsDocumented, "account", Operation::Account { reply, .. } => *reply = Err(build_failure(202, "")));
define_test!(detects_wrong_topic_count, QueryIsExact, "community", Operation::Query { reply: Ok(Answer { rows: Rows::Community(row), .. }), .. } => row.trending[0].count = 2);
define_test!(detects_missing_member, QueryIsExact, "members", Operation::Query { reply: Ok(Answer { rows: Rows::Accounts(members), .. }), .. } => members.pop());
define_test!(detects_wrong_group, QueryIsExact, "view", Operation::Query { reply: Ok(Answer { rows: Rows::Groups { groups, .. }, .. }), .. } => groups[0].internal_edges += 1);
define_test!(detects_wrong_overflow, QueryIsExact, "view", Operation::Query { reply: Ok(Answer { rows, .. }), .. } => *rows = Rows::Overflow);
define_test!(detects_wrong_degree_in_rank, QueryIsExact, "rank", Operation::Query { reply: Ok(Answer { rows: Rows::Rank(reply), .. }), .. } => reply.accounts[1].degree += 1);
define_test!(detects_missing_path, QueryIsExact, "path", Operation::Query { reply: Ok(Answer { rows: Rows::Path(reply), .. }), .. } => reply.path = None);
define_test!(detects_wrong_export, QueryIsExact, "export", Operation::Query { reply: Ok(Answer { rows: Rows::Digests { rank, .. }, .. }), .. } => *rank ^= 1);
define_test!(detects_wrong_changes, QueryIsExact, "export", Operation::Query { query, reply: Ok(Answer { rows: Rows::Digests { communities, .. }, .. }), .. } => (*query, *communities) = (Query::Changes, 0));
define_test!(
    detects_result_of_a_former_job_version,
    SummaryIsExact,
    |run| {
        let mut settings = Box::<JobSettings>::default();
        settings.rank.damping_percent = 50;
        run.push(
            "job version",
            Operation::JobVersion {
                first_epoch: 1,
                settings,
            },
        )
    }
);
define_test!(detects_append_to_complete_epoch, CompleteEpochIsClosed, "first", Operation::Append { reply: Ok(receipt), .. } => receipt.epoch = 0);
define_test!(detects_permanent_stall, AcknowledgedCompletes, "second anonymous", Operation::Append { reply: Ok(receipt), .. } => receipt.epoch = 3);
define_test!(detects_offset_gap, LogIsContiguous, |run| run.log.remove(2));
define_test!(detects_skipped_epoch, AnnouncementOrder, "epoch 2", Operation::Announcement { expected_epoch, .. } => *expected_epoch = 1);
define_test!(detects_decreasing_seal_time, AnnouncementOrder, |run| run
    .get_body("epoch 2")
    .sealed_at =
    run.get_body("epoch 0").sealed_at);
define_test!(detects_changed_summary, SummaryIsStable, "latest", Operation::Summary { reply: Ok(summary), .. } => summary.fingerprint = 7);
define_test!(detects_unrequested_pruning, PruningIsRequested, "latest", Operation::Summary { reply, .. } => *reply = Err(build_failure(410, "epoch_pruned")));
define_test!(detects_clock_behind, SealTimeIsTrue, |run| run
    .get_body("epoch 1")
    .sealed_at =
    "1969-12-02T00:00:00Z".parse().ok());
define_test!(detects_clock_ahead, SealTimeIsTrue, |run| run
    .get_body("epoch 2")
    .sealed_at =
    "1970-01-31T00:00:00Z".parse().ok());
define_test!(
    detects_accepted_revoked_token,
    RevokedTokenIsRefused,
    |run| run.push("read", Operation::RevokedRead { reply: Ok(()) })
);
define_test!(detects_unreadable_summaries, SummaryIsStable, |run| run
    .push("end", Operation::RereadTimeout));
define_test!(detects_unfinished_drain, AcknowledgedCompletes, |run| run
    .push("end", Operation::CompletionTimeout));
define_test!(detects_stale_latest, LatestIsLinearizable, "latest", Operation::Summary { reply: Ok(summary), .. } => summary.epoch = 0);
define_test!(detects_withdrawn_epoch, LatestIsLinearizable, "incomplete", Operation::Summary { epoch, .. } => *epoch = Some(1));
define_test!(detects_reply_for_other_epoch, ReplyMatchesRequest, "account", Operation::Account { epoch, .. } => *epoch = Some(0));
define_test!(detects_malformed_reply, ReplyMatchesRequest, "account", Operation::Account { reply, .. } => *reply = Err(build_failure(200, "missing field")));
define_test!(detects_unreflected_event, EventCount, |run| run
    .get_body("epoch 1")
    .content
    .event_count -=
    1);
define_test!(detects_wrong_community, AccountIsExact, "account", Operation::Account { reply: Ok(row), .. } => row.community_size = 4);
define_test!(detects_wrong_rank, AccountIsExact, "account", Operation::Account { reply: Ok(row), .. } => row.rank_units += 1);
define_test!(detects_wrong_digest, SummaryIsExact, |run| run
    .get_body("epoch 2")
    .content
    .digests
    .trending ^=
    1);
define_test!(detects_missing_iteration, ProvisionalIsLabeled, "provisional", Operation::Provisional { label, .. } => label.iteration = None);
define_test!(detects_late_provisional_result, ProvisionalIsLabeled, "provisional", Operation::Provisional { label, .. } => label.epoch = Some(1));
define_test!(detects_restarted_node, HealthyNodeKeepsRunning, "status", Operation::Status(status) => status.nodes[1].pid = Some(101));
define_test!(detects_false_suspicion, HealthyNodeKeepsRunning, "status", Operation::Status(status) => status.nodes[1].state = "down".into());
define_test!(detects_replicas_in_one_zone, FullSurvivesZoneLoss, "status", Operation::Status(status) => {
    let partitions = status.nodes[2].partitions.split_off(1);
    status.nodes.push(Member { node: None, is_metadata_replica: false, partitions, ..status.nodes[0].clone() })
});
define_test!(detects_rollback, HealthyWorkerRestoresNothing, "counters", Operation::RestoredBytes(counters) => counters.insert(0, 1));

define_test!(
    detects_rollback_after_fault_elsewhere,
    HealthyWorkerRestoresNothing,
    |run| {
        run.history.faults.push(Fault {
            kind: "crash".into(),
            nodes: vec![1],
            unix_ms: 500,
        });
        run.push("rollback", Operation::RestoredBytes([(0, 1)].into()))
    }
);

/// Moves worker 0 to node 1, crashes that node, and restores the worker on node 0.
fn return_worker_after_crash(run: &mut Run) {
    let Operation::Status(status) = run.get_operation("status") else {
        panic!("expected a status")
    };
    status.nodes[0].workers.clear();
    status.nodes[1].workers.push(0);
    let unix_ms = run.history.records.len() as u64 * 1000;
    run.history.faults.push(Fault {
        kind: "crash".into(),
        nodes: vec![1],
        unix_ms,
    });
    run.push("returned", build_status());
    run.push("restoring", Operation::RestoredBytes([].into()));
    run.push("restored", Operation::RestoredBytes([(0, 1)].into()));
}

define_test!(
    detects_second_restore_of_a_moved_worker,
    HealthyWorkerRestoresNothing,
    |run| {
        return_worker_after_crash(&mut run);
        run.push("rollback", Operation::RestoredBytes([(0, 2)].into()))
    }
);

#[test]
fn worker_may_restore_on_a_node_that_hosted_it_earlier() {
    let mut run = Run::new();
    return_worker_after_crash(&mut run);
    let report = run.check();
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn valid_run_passes() {
    let report = Run::new().check();
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn batch_with_unknown_outcome_may_be_saved() {
    let mut run = Run::new();
    let Operation::Append { reply, .. } = run.get_operation("second anonymous") else {
        panic!("expected an append")
    };
    *reply = Err(build_failure(503, "outcome_unknown"));
    let report = run.check();
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn failed_node_may_restart_and_its_worker_may_restore_elsewhere() {
    let mut run = Run::new();
    run.history.faults.push(Fault {
        kind: "crash".into(),
        nodes: vec![1],
        unix_ms: 1500,
    });
    let Operation::Status(status) = run.get_operation("status") else {
        panic!("expected a status")
    };
    status.nodes[1].pid = Some(101);
    status.nodes[1].workers.clear();
    status.nodes[0].workers.push(1);
    *run.get_operation("counters") = Operation::RestoredBytes([(0, 0), (1, 7_000_000)].into());
    let report = run.check();
    assert!(report.violations.is_empty(), "{report}");

    // Epochs complete at seconds 2, 8 and 17, and the batches of epoch 1 are stale until second 8.
    let timings = Timings::measure(&run.history).to_string();
    let row: Vec<&str> = timings.lines().nth(1).unwrap().split_whitespace().collect();
    assert_eq!(
        row,
        [
            "1.5", "crash", "[1]", "true", "9.0", "6.5", "0.0", "7", "0", "0"
        ]
    );
}

#[test]
fn pruning_needs_a_request_or_the_age() {
    for (before_epoch, max_age_seconds, is_allowed) in [
        (0, None, false),
        (1, None, true),
        (0, Some(60), false),
        (0, Some(15), true),
    ] {
        let mut run = Run::new();
        run.history.header.settings.retention.max_age = max_age_seconds.map(Duration::from_secs);
        run.push("prune", Operation::Prune { before_epoch });
        run.push("pruned status", build_status());
        if let Operation::Status(status) = run.get_operation("pruned status") {
            status.oldest_epoch = 1;
        }
        let report = run.check();
        let expected_rules = Vec::from_iter((!is_allowed).then_some(&Rule::PruningIsRequested));
        assert_eq!(
            Vec::from_iter(report.violations.keys()),
            expected_rules,
            "{report}"
        );
    }
}
