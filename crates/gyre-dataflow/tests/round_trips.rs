//! Every way in which a record passes between workers checks that it arrives unchanged.

use gyre_dataflow::testing::{TestCluster, job_from_fn};
use gyre_dataflow::{
    Dataflow, Grid, InputBatch, RegionLayout, Route, Stream, WorkerLayout, catch_panic,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Report {
    score: f64,
    #[serde(skip)]
    shard: u8,
}

type Transfer = fn(&Dataflow, Stream<Report>) -> Stream<Report>;

const TRANSFERS: [Transfer; 6] = [
    |_, reports| reports.exchange(|_| 1),
    |_, reports| reports.send_to_combined(|_| 1, |_| {}),
    |_, reports| reports.broadcast(),
    |_, reports| reports.gather(|_, _| {}),
    |_, reports| reports.all_reduce(|_, _| {}),
    |dataflow, reports| reports.link_to(&dataflow.new_region("other"), Route::to(|_| 0)),
];

/// Sends `report` through `transfer`, and returns the message of a panic.
fn send_report(report: Report, transfer: Transfer) -> Result<(), String> {
    let build =
        move |dataflow: &Dataflow| _ = transfer(dataflow, dataflow.input().map(move |_| report));
    let dataflow = Dataflow::new_detached();
    build(&dataflow);
    let regions = (dataflow.list_region_names().into_iter()).map(|name| RegionLayout {
        name,
        group_count: 1,
        grid: Grid::for_worker_count(1),
    });
    let layout = WorkerLayout::new(Grid::for_worker_count(2), regions);
    catch_panic(|| {
        let mut cluster = TestCluster::new(job_from_fn(build), layout, 1);
        cluster.push_epoch(vec![vec![InputBatch::new(0, 1, vec![0])]; 2]);
        cluster.run_until_complete();
    })
}

#[test]
fn record_that_would_lose_a_skipped_field_stops_the_job() {
    for transfer in TRANSFERS {
        let error = send_report(
            Report {
                score: 1.0,
                shard: 7,
            },
            transfer,
        )
        .unwrap_err();
        assert!(
            error.contains("Report cannot pass between workers"),
            "{error}"
        );
    }
}

#[test]
fn unchanged_record_passes_even_with_a_nan() {
    for transfer in TRANSFERS {
        for score in [1.0, f64::NAN] {
            assert_eq!(send_report(Report { score, shard: 0 }, transfer), Ok(()));
        }
    }
}

#[test]
fn only_standard_types_and_declared_crates_are_exempt() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct String(u8);
    fn is_checked<T: gyre_dataflow::Message>(lossless_crate: &'static str) -> bool {
        let dataflow = Dataflow::new_detached();
        dataflow.declare_lossless_crate(lossless_crate);
        dataflow.input().flat_map(|_| None::<T>).broadcast();
        !dataflow.list_checked_types().is_empty()
    }

    assert!(!is_checked::<(
        (u64, Vec<Option<std::string::String>>),
        [i8; 4],
        ()
    )>("other"));
    assert!(is_checked::<(u64, Vec<Option<String>>)>("round"));
    assert!(!is_checked::<(u64, Vec<Option<String>>)>("round_trips"));
}
