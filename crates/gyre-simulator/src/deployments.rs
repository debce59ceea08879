//! An operator who keeps replacing the layout and the job's settings.

use std::convert::Infallible;

use gyre_dataflow::Job;
use gyre_dataflow::testing::draw_layout;
use gyre_model::JobSettings;
use gyre_protocol::control::{
    AbortCause, AdminCommand, ClusterView, DeploymentRequest, NewJob, RequiredHistory, RolloutPhase,
};
use gyre_social::SocialJob;

use crate::Violation;
use crate::handle::WorldHandle;
use crate::operator::{administer, wait_for_health, wait_until};
use crate::rebuilds::get_view;
use crate::scenario::choose;

fn count_deployments(view: &ClusterView) -> u64 {
    view.deployments
        .rollout
        .as_ref()
        .map_or(0, |it| it.request.number)
}

/// Starts one deployment after another, and cancels some of them.
pub async fn run_deployer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    loop {
        let is_pending = check_deployment(handle)?;
        if is_pending && handle.draw_bool(0.01) {
            let number = count_deployments(&get_view(handle));
            _ = administer(handle, AdminCommand::CancelDeployment(number)).await;
        } else if !is_pending && handle.draw_bool(0.1) {
            _ = administer(
                handle,
                AdminCommand::Deploy(draw_request(handle), RequiredHistory::None),
            )
            .await;
        }
        handle.sleep_millis(0..500).await;
    }
}

/// Expects the pending deployment of a healthy cluster to end, and a further one to take over.
///
/// That repeats the last request if it was too slow, because only a fault may have been the cause.
pub async fn finish_deployments(handle: &WorldHandle) -> Result<(), Violation> {
    wait_for_outcome(handle).await?;
    match find_slow_request(&get_view(handle)) {
        Some(mut request) => {
            request.number += 1;
            send_request(handle, || request.clone()).await?;
        }
        None => start_deployment(handle).await?,
    }
    expect_takeover(handle).await?;
    wait_for_health(handle).await
}

/// Returns the request of the latest deployment, if it was aborted as too slow.
fn find_slow_request(view: &ClusterView) -> Option<DeploymentRequest> {
    let rollout = view.deployments.rollout.as_ref()?;
    matches!(&rollout.phase, RolloutPhase::Aborted(reason) if reason.cause == AbortCause::TooSlow)
        .then(|| rollout.request.clone())
}

async fn start_deployment(handle: &WorldHandle) -> Result<(), Violation> {
    send_request(handle, || draw_request(handle)).await
}

pub async fn send_request(
    handle: &WorldHandle,
    create_request: impl Fn() -> DeploymentRequest,
) -> Result<(), Violation> {
    let count = count_deployments(&get_view(handle));
    wait_until(handle, "the start of a deployment", async || {
        if count_deployments(&get_view(handle)) == count {
            _ = administer(
                handle,
                AdminCommand::Deploy(create_request(), RequiredHistory::None),
            )
            .await;
        }
        Ok((count_deployments(&get_view(handle)) > count).then_some(()))
    })
    .await
}

async fn wait_for_outcome(handle: &WorldHandle) -> Result<(), Violation> {
    let has_ended = async || Ok((!check_deployment(handle)?).then_some(()));
    wait_until(handle, "the end of a deployment", has_ended).await
}

pub async fn expect_takeover(handle: &WorldHandle) -> Result<(), Violation> {
    wait_for_outcome(handle).await?;
    match get_view(handle)
        .deployments
        .rollout
        .as_ref()
        .map(|it| &it.phase)
    {
        Some(RolloutPhase::Active { .. }) => Ok(()),
        phase => Err(Violation::Stall(format!("a deployment ended as {phase:?}"))),
    }
}

/// Returns whether a deployment is pending, and fails if its job has failed.
fn check_deployment(handle: &WorldHandle) -> Result<bool, Violation> {
    let view = get_view(handle);
    if let Some(RolloutPhase::Aborted(reason)) =
        view.deployments.rollout.as_ref().map(|it| &it.phase)
        && reason.cause == AbortCause::JobFailed
    {
        let message = format!("deployment {}: {reason}", count_deployments(&view));
        return Err(Violation::WrongResult(message));
    }
    Ok(view.get_pending_rollout().is_some())
}

pub fn describe_job(job: &JobSettings) -> NewJob {
    NewJob {
        job_file: job.to_toml(),
        identity: SocialJob::new(job.clone()).identity(),
        build: None,
        former_window_epochs: None,
        state_reset: None,
    }
}

fn draw_request(handle: &WorldHandle) -> DeploymentRequest {
    let (view, scenario) = (get_view(handle), handle.world().scenario.clone());
    let mut job = view.get_current_job().map_or(scenario.job, |it| {
        JobSettings::from_toml(&it.job_file).expect("job_file is valid")
    });
    let new_job = handle.draw_bool(0.4).then(|| {
        job.rank.iterations = handle.draw_number(1..7) as u32;
        job.trending.window_epochs = choose(&mut handle.random(), &[1, 4, 30]);
        describe_job(&job)
    });
    let base_worker_count = handle.draw_number(1..7) as usize;
    DeploymentRequest {
        number: count_deployments(&view) + 1,
        window_epochs: job.trending.window_epochs,
        can_coalesce: true,
        layout: draw_layout(
            &SocialJob::new(job),
            base_worker_count,
            handle.draw_number(0..u64::MAX),
        ),
        copy_count: handle.draw_number(1..3) as usize,
        node_count: handle.draw_number(2..8) as usize,
        job: new_job,
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use gyre_dataflow::{Grid, HISTORY_EPOCHS};
    use gyre_protocol::input::{LogRequest, LogResponse};
    use gyre_protocol::{Address, NodeId};

    use super::*;
    use crate::faults::record_fault;
    use crate::operator::{replace_node, wait_for_progress};
    use crate::readers::read_account;
    use crate::scale_test::run_with_clients;
    use crate::settings::change_epoch_interval;
    use crate::world::Shutdown;
    use crate::{Profile, Report, Scenario, run_alongside, run_world, writers};

    /// Starts or restarts the node on `machine` with `job_build`.
    fn install_build(handle: &WorldHandle, machine: usize, job_build: Option<&str>) {
        let mut world = handle.world();
        world.stop_process(machine, Shutdown::Crash);
        world.machines[machine].job_build = job_build.map(str::to_owned);
        world.start_process(machine);
    }

    /// Runs `script` on a healthy cluster of 3 workers and 3 spares under load.
    pub fn run_script(
        seed: u64,
        job_build: Option<&'static str>,
        script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
    ) -> Report {
        run_scenario_script(create_scenario(seed), job_build, script)
    }

    fn create_scenario(seed: u64) -> Scenario {
        Scenario {
            max_first_contact_delay: Duration::ZERO,
            ..Scenario::for_scale_test(seed, 6, 3)
        }
    }

    fn run_scenario_script(
        scenario: Scenario,
        job_build: Option<&'static str>,
        script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
    ) -> Report {
        let (seed, node_count) = (scenario.seed, scenario.node_count);
        let report = run_world(&scenario, async move |handle| {
            (0..node_count).for_each(|machine| install_build(&handle, machine, job_build));
            writers::load_initial_graph(&handle).await?;
            let script = async {
                wait_for_health(&handle).await?;
                script(&handle).await?;
                wait_for_progress(&handle).await
            };
            run_alongside(writers::run_producer(&handle, "first"), script).await
        });
        assert!(report.violation.is_none(), "seed {seed}: {report}");
        report
    }

    #[test]
    fn takeover_leaves_no_gap_in_completions() {
        let report = run_script(0, None, async |handle| {
            record_fault(handle, "Deployments".to_owned(), 0);
            for _ in 0..6 {
                start_deployment(handle).await?;
                expect_takeover(handle).await?;
            }
            Ok(())
        });
        let gap = report.faults[0].longest_gap;
        println!("the longest gap is {gap:?} of virtual time");
        assert!(gap < Duration::from_millis(500), "{gap:?}");
    }

    /// Each returns whether a deployment has reached a phase in which a test stops a machine.
    const PHASES: [fn(&ClusterView) -> bool; 4] = [
        |_| true,
        |view| view.project_other().is_some(),
        |view| {
            view.project_other()
                .is_some_and(|it| it.checkpoint_epoch().is_some())
        },
        |view| view.deployments.current.is_some(),
    ];

    #[test]
    fn deployment_takes_over_after_the_loss_of_any_machine_in_any_phase() {
        for seed in 0..24 {
            run_script(seed as u64, None, async move |handle| {
                start_deployment(handle).await?;
                while !PHASES[seed / 6](&get_view(handle)) {
                    check_deployment(handle)?;
                    handle.sleep_millis(1..5).await;
                }
                handle.world().stop_process(seed % 6, Shutdown::PowerLoss);
                expect_takeover(handle).await
            });
        }
    }

    #[test]
    fn candidate_coalesces_its_backlog_despite_the_loss_of_any_machine() {
        for seed in 0..6 {
            let mut scenario = create_scenario(seed as u64);
            scenario.job.epochs.interval_ms = 10;
            run_scenario_script(scenario, None, async move |handle| {
                handle.sleep(Duration::from_secs(6)).await;
                let request = std::iter::repeat_with(|| draw_request(handle))
                    .find(|it| it.job.is_some() == (seed % 2 == 0))
                    .unwrap();
                administer(handle, AdminCommand::Deploy(request, RequiredHistory::None))
                    .await
                    .unwrap();
                while get_view(handle).project_other().is_none() {
                    handle.sleep_millis(0..1).await;
                }
                let host = get_view(handle).project_other().unwrap().workers[0]
                    .primary
                    .0 as usize;
                // The first pass lasts until its checkpoint is written, which takes 300 epochs here.
                let disk = handle.world().machines[host].disk.clone();
                disk.set_capacity(disk.count_used_bytes() + 4096);
                handle.sleep(Duration::from_secs(3)).await;
                disk.set_capacity(u64::MAX);
                let get_pass = async || {
                    Ok(get_view(handle)
                        .deployments
                        .rollout
                        .as_ref()
                        .and_then(|it| it.pass_epoch_count))
                };
                wait_until(handle, "a second pass", get_pass).await?;
                handle.world().stop_process(seed, Shutdown::PowerLoss);
                expect_takeover(handle).await
            });
        }
    }

    #[test]
    fn candidate_that_is_slower_than_the_input_is_aborted() {
        let mut scenario = create_scenario(0);
        scenario.job.epochs.interval_ms = 10;
        scenario.network_delay = Duration::from_millis(2);
        scenario.settings.max_epochs_in_flight = 2;
        scenario.settings.catch_up_timeout = Duration::from_secs(5);
        let mut job = scenario.job.clone();
        // Each iteration is a hop of at least 2 ms, so an epoch with a follow takes over 400 ms.
        job.rank.iterations = 200;
        run_scenario_script(scenario, None, async move |handle| {
            let request = DeploymentRequest {
                number: 1,
                layout: Grid::new(&[3]).into(),
                copy_count: 1,
                node_count: 3,
                job: Some(describe_job(&job)),
                window_epochs: job.trending.window_epochs,
                can_coalesce: true,
            };
            (administer(handle, AdminCommand::Deploy(request, RequiredHistory::None)).await)
                .unwrap();
            wait_until(handle, "a candidate", async || {
                Ok(get_view(handle).project_other().map(drop))
            })
            .await?;
            wait_for_outcome(handle).await?;
            let view = get_view(handle);
            let rollout = &view.deployments.rollout;
            assert!(find_slow_request(&view).is_some(), "{rollout:?}");
            Ok(())
        });
    }

    #[test]
    fn layout_that_is_slower_than_the_epoch_rate_takes_over() {
        let mut scenario = create_scenario(0);
        scenario.layout = Grid::new(&[1]).into();
        scenario.job.epochs.interval_ms = 40;
        scenario.network_delay = Duration::from_millis(4);
        scenario.settings.max_epochs_in_flight = 2;
        scenario.settings.catch_up_timeout = Duration::from_secs(20);
        run_scenario_script(scenario, None, async |handle| {
            let request = draw_layout_request(handle, 6, 1);
            send_request(handle, || request.clone()).await?;
            expect_takeover(handle).await?;

            // The timer returns to the cluster's interval.
            change_epoch_interval(handle, Duration::from_millis(500)).await?;
            handle.sleep(Duration::from_secs(3)).await;
            let get_epoch = || handle.world().checker.announced_epoch.unwrap();
            let start_epoch = get_epoch();
            handle.sleep(Duration::from_secs(10)).await;
            let epoch_count = get_epoch() - start_epoch;
            assert!((19..=21).contains(&epoch_count), "{epoch_count} epochs");
            Ok(())
        });
    }

    /// Returns a request that keeps the job, and gives each copy of each worker a node of its own.
    fn draw_layout_request(
        handle: &WorldHandle,
        worker_count: usize,
        copy_count: usize,
    ) -> DeploymentRequest {
        DeploymentRequest {
            layout: Grid::new(&[worker_count]).into(),
            copy_count,
            node_count: worker_count * copy_count,
            job: None,
            window_epochs: 3000,
            ..draw_request(handle)
        }
    }

    /// Sends `request` once, and returns as soon as its candidate is placed.
    async fn start_candidate(handle: &WorldHandle, request: DeploymentRequest) {
        (administer(handle, AdminCommand::Deploy(request, RequiredHistory::None)).await).unwrap();
        while get_view(handle).project_other().is_none() {
            handle.sleep_millis(0..1).await;
        }
    }

    /// Deploys a candidate that starts 120 epochs behind, and whose rate depends on `network_delay`.
    /// The epochs are too long to be lengthened. `check_outcome` gets the last view and the duration.
    fn deploy_trailing_candidate(network_delay: Duration, check_outcome: fn(&ClusterView, u64)) {
        let mut scenario = create_scenario(0);
        scenario.layout = Grid::new(&[1]).into();
        scenario.job.epochs.interval_ms = 500;
        scenario.job.rank.iterations = 30;
        scenario.network_delay = network_delay;
        scenario.settings.max_epochs_in_flight = 2;
        scenario.settings.catch_up_timeout = Duration::from_secs(80);
        run_scenario_script(scenario, None, async move |handle| {
            handle.sleep(Duration::from_secs(60)).await;
            let request = DeploymentRequest {
                can_coalesce: false,
                ..draw_layout_request(handle, 6, 1)
            };
            send_request(handle, || request.clone()).await?;
            let mut seconds = 0;
            while check_deployment(handle)? {
                assert!(seconds < 600, "the deployment is pending after {seconds} s");
                handle.sleep(Duration::from_secs(1)).await;
                seconds += 1;
            }
            println!("the deployment has taken {seconds} s of virtual time");
            check_outcome(&get_view(handle), seconds);
            Ok(())
        });
    }

    #[test]
    fn candidate_that_gains_slowly_takes_over_after_several_timeouts() {
        deploy_trailing_candidate(Duration::from_micros(5500), |view, seconds| {
            let phase = &view.deployments.rollout.as_ref().unwrap().phase;
            assert!(matches!(phase, RolloutPhase::Active { .. }), "{phase:?}");
            assert!(seconds > 160, "the candidate is too fast for this test");
        });
    }

    #[test]
    fn candidate_that_barely_gains_is_aborted() {
        deploy_trailing_candidate(Duration::from_micros(6700), |view, _| {
            let rollout = &view.deployments.rollout;
            assert!(find_slow_request(view).is_some(), "{rollout:?}");
        });
    }

    /// The settings and the backlog are those of `--deploy --seed 120020164`. Its small `part_bytes`
    /// prevents coalescing and multiplies the rounds, and its requested seals cannot be throttled.
    #[test]
    fn candidate_catches_up_through_a_tiny_window() {
        let scenario = Scenario {
            layout: Grid::new(&[1]).into(),
            ..Scenario::generate(120020164, Some(Profile::Calm))
        };
        assert_eq!(scenario.settings.batch_window_bytes, 256);
        let node_count = scenario.node_count;
        let report = run_world(&scenario, async move |handle| {
            (0..node_count).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let script = run_with_clients(&handle, async {
                while handle.world().checker.announced_epoch < Some(685) {
                    handle.sleep(Duration::from_secs(1)).await;
                }
                let mut request = draw_layout_request(&handle, 6, 1);
                request.layout = request.layout.with_region("communities", 1, 1);
                request.node_count += 1;
                send_request(&handle, || request.clone()).await?;
                expect_takeover(&handle).await
            });
            run_alongside(writers::run_sealer(&handle), script).await
        });
        assert!(report.violation.is_none(), "{report}");
    }

    #[test]
    fn takeover_does_not_wait_for_a_slow_copy() {
        for (seed, can_coalesce) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
            let mut scenario = create_scenario(seed);
            if can_coalesce {
                scenario.job.epochs.interval_ms = 20;
            }
            run_scenario_script(scenario, None, async move |handle| {
                if can_coalesce {
                    // The last `HISTORY_EPOCHS` are never coalesced.
                    handle.sleep(Duration::from_secs(12)).await;
                }
                let request = DeploymentRequest {
                    can_coalesce,
                    ..draw_layout_request(handle, 1, 2)
                };
                start_candidate(handle, request).await;
                let rollout = get_view(handle).deployments.rollout.clone().unwrap();
                assert_eq!(rollout.is_coalescing, can_coalesce);
                let candidate = get_view(handle).project_other().unwrap();
                let (primary, copy) = (candidate.workers[0].primary, candidate.workers[0].copy);
                let set_paused = |node: NodeId, is_paused| {
                    (handle.world()).set_workers_paused(node.0 as usize, is_paused)
                };
                let address = Address::worker(copy.unwrap(), candidate.generation, 0);
                let get_retired_epoch =
                    || handle.world().checker.retired_epochs.get(&address).copied();
                let get_lag = || {
                    let announced_epoch = handle.world().checker.announced_epoch.unwrap();
                    announced_epoch.saturating_sub(get_retired_epoch().unwrap())
                };
                // A takeover waits for an instance that has not loaded epoch 0, which could not recover.
                // So there is none until the copy has loaded it and has fallen behind.
                set_paused(primary, true);
                while get_retired_epoch().is_none() {
                    handle.sleep(Duration::from_millis(1)).await;
                }
                set_paused(copy.unwrap(), true);
                while get_lag() < 10 {
                    handle
                        .world()
                        .send_watchdog_report(copy.unwrap().0 as usize);
                    handle.sleep(Duration::from_millis(100)).await;
                }
                assert!(
                    check_deployment(handle)?,
                    "the deployment has ended too early"
                );
                set_paused(primary, false);
                // An active deployment evicts the copy at once.
                while check_deployment(handle)? {
                    handle.sleep_millis(1..2).await;
                }
                expect_takeover(handle).await?;
                let instances = Vec::from_iter(get_view(handle).workers[0].instances());
                assert!(instances.contains(&copy.unwrap()), "{instances:?}");
                let lag = get_lag();
                assert!(lag > 4, "the copy's lag of {lag} would allow any takeover");
                set_paused(copy.unwrap(), false);
                Ok(())
            });
        }
    }

    #[test]
    fn leading_copy_can_fail_right_after_the_takeover() {
        let scenario = Scenario {
            node_count: 10,
            spare_count: 7,
            ..create_scenario(0)
        };
        let report = run_scenario_script(scenario, None, async |handle| {
            handle.sleep(Duration::from_secs(120)).await;
            let request = DeploymentRequest {
                can_coalesce: false,
                ..draw_layout_request(handle, 1, 2)
            };
            start_candidate(handle, request).await;
            let copy = get_view(handle).project_other().unwrap().workers[0].copy;
            // It stays near the start of the log, while its twin commits checkpoints alone.
            handle.world().machines[copy.unwrap().0 as usize].slowdown = 5000;
            while check_deployment(handle)? {
                handle.sleep_millis(1..5).await;
            }
            let machine = get_view(handle).workers[0].primary.0 as usize;
            record_fault(handle, "PowerLoss".to_owned(), machine);
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            // The former workers complete epochs until their retirement.
            handle.sleep(Duration::from_secs(10)).await;
            expect_takeover(handle).await
        });
        let gap = report.faults[0].longest_gap;
        println!("the longest gap is {gap:?} of virtual time");
        assert!(gap < Duration::from_secs(3), "{gap:?}");
    }

    /// Requests other settings with the build `new`.
    async fn start_upgrade(handle: &WorldHandle) -> Result<(), Violation> {
        let mut request = std::iter::repeat_with(|| draw_request(handle))
            .find(|it| it.job.is_some())
            .unwrap();
        request.job.as_mut().unwrap().build = Some("new".to_owned());
        send_request(handle, || request.clone()).await
    }

    #[test]
    fn upgrade_takes_over_after_the_loss_of_any_machine_in_any_phase() {
        for seed in 0..24 {
            run_script(seed as u64, Some("old"), async move |handle| {
                // One of these machines has workers of the old build.
                for machine in [2, 3, 4] {
                    install_build(handle, machine, Some("new"));
                    wait_for_health(handle).await?;
                }
                start_upgrade(handle).await?;
                while !PHASES[seed / 6](&get_view(handle)) {
                    check_deployment(handle)?;
                    handle.sleep_millis(1..5).await;
                }
                let lost_machine = seed % 6;
                handle
                    .world()
                    .stop_process(lost_machine, Shutdown::PowerLoss);
                expect_takeover(handle).await?;
                wait_for_progress(handle).await?;
                let view = get_view(handle);
                assert!(
                    view.workers
                        .iter()
                        .all(|it| view.can_run_workers(it.primary)),
                    "seed {seed}"
                );

                match (seed + seed / 6) % 2 == 0 {
                    true => handle.world().start_process(lost_machine),
                    false => replace_node(handle, lost_machine).await?,
                }
                for machine in [0, 1, 5] {
                    wait_for_health(handle).await?;
                    install_build(handle, machine, Some("new"));
                }
                wait_for_health(handle).await
            });
        }
    }

    #[test]
    fn latest_epoch_stays_readable_after_a_takeover_with_a_long_backlog() {
        run_script(0, None, async |handle| {
            let request = draw_layout_request(handle, 1, 1);
            start_candidate(handle, request).await;
            // The candidate computes the backlog while no metadata quorum can make it active.
            handle.sleep(Duration::from_millis(5)).await;
            let view = get_view(handle).project_other().unwrap();
            let mut nodes = view.metadata_replicas.clone();
            nodes.retain(|&node| node != view.workers[0].primary);
            for node in &nodes {
                handle
                    .world()
                    .stop_process(node.0 as usize, Shutdown::Crash);
            }
            let last_epoch = handle.world().checker.announced_epoch.unwrap() + 2 * HISTORY_EPOCHS;
            while !matches!(
                handle.request_log(0, LogRequest::Seal { epoch: None }).await,
                Ok(LogResponse::Sealed(epoch)) if epoch >= last_epoch
            ) {}
            handle.sleep(Duration::from_secs(5)).await;
            for node in &nodes {
                handle.world().machines[node.0 as usize].disk_slowdown = 30;
                handle.world().start_process(node.0 as usize);
            }
            while check_deployment(handle)? {
                handle.sleep_millis(1..2).await;
            }
            expect_takeover(handle).await?;
            wait_until(handle, "the end of the backlog", async || {
                let epoch = handle.world().checker.announced_epoch.unwrap();
                let reads = (0..6).map(|machine| read_account(handle, machine, epoch));
                futures::future::try_join_all(reads).await?;
                Ok((epoch >= last_epoch).then_some(()))
            })
            .await
        });
    }

    #[test]
    fn job_whose_binary_no_node_runs_resumes_or_is_replaced() {
        for seed in 0..6 {
            run_script(seed, Some("old"), async move |handle| {
                (0..6).for_each(|machine| install_build(handle, machine, Some("new")));
                handle.sleep_millis(3000..4000).await;
                let stalled_epoch = handle.world().checker.announced_epoch;
                handle.sleep_millis(3000..4000).await;
                assert_eq!(handle.world().checker.announced_epoch, stalled_epoch);
                if seed % 2 == 0 {
                    install_build(handle, seed as usize, Some("old"));
                    return Ok(());
                }
                start_upgrade(handle).await?;
                expect_takeover(handle).await
            });
        }
    }
}
