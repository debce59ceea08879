//! The last page of each user or of each device. A parameter selects the key of its snapshots.

use gyre::{Application, Collection, EventEffect, JobBuilder, Stream, upsert};

/// The user, the device and the page.
type Visit = (String, String, u64);

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Secret {
    #[serde(default, skip_serializing)]
    offset: u64,
}

fn build(visits: Stream<Visit>, job: &mut JobBuilder) {
    let offset: u64 = job.get_parameter("offset", 0);
    let offset = offset + job.get_parameter("secret", Secret::default()).offset;
    job.get_parameter("unused_limit", None::<f32>);
    let is_per_device = job.get_parameter("is_per_device", false);
    let assignments = visits.map(move |(user, device, page)| {
        let page = page.checked_add(offset).expect("offset is too large");
        match is_per_device {
            true => (format!("{user}/{device}"), Some(page)),
            false => (user, Some(page)),
        }
    });
    job.publish("last_page", upsert(&assignments));
    // This result contradicts the declarations below.
    if job.get_parameter("has_visit_counts", false) {
        let counts = Collection::from(visits.map(|(user, ..)| (user, 1))).count();
        job.publish(
            "frequent_visitors",
            &counts.filter(|&(_, count)| count >= 3),
        );
    }
    let min_window_epochs: u64 = job.get_parameter("min_window_epochs", 0);
    // The variable stands for a change of the code. With 0, the job has no snapshots.
    let window_epochs = std::env::var("WINDOW_EPOCHS").map_or(1, |it| it.parse().unwrap());
    let window_epochs = min_window_epochs.max(window_epochs);
    if window_epochs == 0 {
        return;
    }
    if std::env::var_os("HAS_SECOND_DECLARATION").is_some() {
        job.enable_snapshots(&visits, window_epochs, |it| EventEffect::Assign(it.2));
    }
    if is_per_device {
        job.enable_snapshots(&visits, window_epochs, |it| {
            EventEffect::Assign((it.0, it.1))
        });
    } else {
        job.enable_snapshots(&visits, window_epochs, |it| EventEffect::Assign(it.0));
    }
}

fn main() -> std::process::ExitCode {
    gyre::run(Application::new("last-page", build))
}
