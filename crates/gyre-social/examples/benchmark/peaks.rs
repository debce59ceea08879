//! The cost of the worst epochs in each region, with one epoch in flight.

use gyre_dataflow::Job;
use gyre_workload::Workload;

use crate::lockstep::{HopCost, LockstepCluster};
use crate::{Arguments, input};

/// The milliseconds, idle milliseconds and sent kB of the busiest worker of each hop, summed.
type PathCost = [f64; 3];

fn add_hop(path_cost: &mut PathCost, costs: &[HopCost]) {
    let get_max = |get: fn(&HopCost) -> f64| costs.iter().map(get).fold(0.0, f64::max);
    path_cost[0] += get_max(|cost| cost.milliseconds);
    path_cost[1] += get_max(|cost| cost.idle_milliseconds);
    path_cost[2] += get_max(|cost| cost.sent_bytes) / 1e3;
}

/// Returns the median and the maximum of `values`.
fn format_distribution(values: impl Iterator<Item = f64>) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let (median, max) = (values[values.len() / 2], values[values.len() - 1]);
    format!("{median:6.0}/{max:<6.0}")
}

/// Runs the stream, prints one row per report interval, and returns the last summary.
pub fn measure_peaks(job: &dyn Job, workload: &Workload, arguments: &Arguments) -> Vec<u8> {
    let layout = arguments.create_layout();
    let names = Vec::from_iter(layout.regions().iter().map(|region| &region.name));
    println!("median/max per epoch: hops, then ms, idle ms and sent kB for each of {names:?}");
    std::thread::scope(|scope| {
        let mut cluster = LockstepCluster::load(scope, job, &layout, workload, 1);
        for epochs in arguments.list_report_epochs() {
            let mut row = format!("{:4}", epochs.start);
            let (mut hop_counts, mut path_costs) = (Vec::new(), Vec::new());
            let inputs = input::encode_epochs(workload, epochs.clone(), layout.base_worker_count());
            for (epoch, partitions) in epochs.zip(inputs) {
                let checkpoint = epoch % arguments.checkpoint_interval == 0;
                cluster.push_epoch(epoch, partitions, checkpoint);
                let (mut hop_count, mut costs) = (0.0, vec![PathCost::default(); names.len()]);
                while cluster.summaries.len() as u64 <= epoch {
                    let hop_costs = cluster.run_hop();
                    let mut hop_costs = &hop_costs[..];
                    for (region, cost) in layout.regions().iter().zip(&mut costs) {
                        let worker_count = region.group_count * region.grid.worker_count();
                        let region_costs = hop_costs.split_off(..worker_count);
                        add_hop(cost, region_costs.expect("each worker has a cost"));
                    }
                    hop_count += 1.0;
                }
                hop_counts.push(hop_count);
                path_costs.push(costs);
            }
            row += &format_distribution(hop_counts.into_iter());
            for region in 0..names.len() {
                row.push('|');
                for column in 0..3 {
                    row += &format_distribution(path_costs.iter().map(|it| it[region][column]));
                }
            }
            println!("{row}");
        }
        cluster.summaries.pop().unwrap_or_default()
    })
}
