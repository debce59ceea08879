//! Pruned clusters that have lost checkpoints.

use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;

use crate::support::*;

const JOB: &str =
    "[epochs]\ninterval_ms = 0\n[rank]\niterations = 4\n[trending]\nwindow_epochs = 4\n";
const OLDEST_EPOCH: u64 = 8;

/// Seeds 2 and 3 keep the `units_per_seed` of one seed, which a fresh start would halve. Seed 4
/// changes it. Every epoch has a topic of its own.
fn generate_events(epoch: u64) -> Vec<Event> {
    let mut events = vec![
        Event::Follow {
            source: epoch % 3,
            target: epoch,
        },
        Event::Follow {
            source: epoch,
            target: epoch + 1,
        },
        Event::Unfollow {
            source: epoch / 2,
            target: epoch / 2 + 1,
        },
        Event::Message {
            source: epoch % 5,
            topics: vec![format!("topic-{epoch}")],
        },
    ];
    if matches!(epoch, 1..=3 | 13) {
        events.push(Event::AddSeed {
            source: epoch.min(4),
        });
    }
    events
}

#[test]
fn pruned_cluster_recomputes_its_state_after_the_loss_of_all_checkpoints() {
    let mut cluster = Cluster::start(JOB);
    let api = cluster.get_api(0);
    let mut reference = Reference::new(&JobSettings::from_toml(JOB).unwrap());
    reference.apply_epoch(&[]);
    let mut complete_epoch = || {
        let latest = api.get_with_retries("/v1/epochs/latest").expect_json();
        let events = generate_events(latest["epoch"].as_u64().unwrap() + 1);
        let epoch = api.send_epoch(&events);
        reference.apply_epoch(&events);
        assert_summary_equals(&api, &reference.compute_summary());
        epoch
    };
    while complete_epoch() < OLDEST_EPOCH + 1 {}
    cluster.run_client(0, &format!("prune --before-epoch {OLDEST_EPOCH}"));
    wait_until("a snapshot", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] != 0
    });
    let export_rows = || {
        let reply = api.get_after_rebuild(&format!("/v1/epochs/{OLDEST_EPOCH}/export"));
        std::collections::BTreeSet::from_iter(reply.expect_text().lines().map(str::to_owned))
    };
    let expected_rows = export_rows();

    // The second restart restores a checkpoint of the recomputed state.
    for is_lost in [true, false, true] {
        api.wait_until_healthy(3);
        let page_path = format!("/v1/epochs/{OLDEST_EPOCH}/accounts/2/following?limit=1");
        let page = api.get_with_retries(&page_path).expect_json();
        cluster.stop();
        for path in list_checkpoint_directories(cluster.path())
            .iter()
            .filter(|_| is_lost)
        {
            std::fs::remove_dir_all(path).unwrap();
        }
        cluster.restart();
        for _ in 0..3 {
            complete_epoch();
        }
        assert_eq!(export_rows(), expected_rows);
        // Recomputed workers list neighbors in another order.
        let after = page["next_after"].as_str().unwrap();
        let reply = api.get_with_retries(&format!("{page_path}&after={after}"));
        assert_eq!(reply.status, if is_lost { 409 } else { 200 });
    }
}

#[test]
fn checkpoint_of_another_worker_is_replaced_by_the_second_copy() {
    let mut cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.send_epoch((0..200).map(generate_event));
    api.wait_until_healthy(3);
    wait_until("a checkpoint with the first events", || {
        api.complete_epochs(1);
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].as_u64() > Some(0)
    });
    cluster.stop();

    let checkpoints = cluster.path().join("data/node-0/checkpoints");
    let generation = std::fs::read_dir(checkpoints).unwrap().next().unwrap();
    let generation = generation.unwrap().path();
    let workers = ["0", "1"].map(|worker| generation.join(worker));
    let temporary_path = cluster.path().join("swapped");
    std::fs::rename(&workers[0], &temporary_path).unwrap();
    std::fs::rename(&workers[1], &workers[0]).unwrap();
    std::fs::rename(&temporary_path, &workers[1]).unwrap();

    cluster.restart();
    let epoch = api.send_epoch((200..400).map(generate_event));
    api.wait_for_summary(epoch);
    cluster.run_client(0, &format!("verify --epoch {epoch}"));
}
