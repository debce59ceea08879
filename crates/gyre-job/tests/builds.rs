//! Two builds of one job in one cluster.

use gyre_dataflow::{Job, Stream};
use gyre_job::{Application, EventEffect};
use gyre_model::JobSettings;

fn create_application(default_minimum: u64) -> Application {
    Application::new("large-numbers", move |numbers: Stream<u64>, job| {
        let minimum: u64 = job.get_parameter("minimum", default_minimum);
        let large_numbers = numbers.filter(move |&number| number >= minimum);
        job.publish("large", large_numbers.map(|number| ((number, true), 1)));
    })
}

#[test]
fn build_with_another_default_rejects_a_deployed_version() {
    let configure_job = |default_minimum, job_file| {
        let settings = JobSettings::from_toml(job_file).unwrap();
        create_application(default_minimum)
            .configure(settings)
            .unwrap()
    };
    let identity = configure_job(10, "").identity();
    let error = configure_job(20, "").reconfigure(&identity, "").err();
    let error = error.expect("the builds run with different parameters");
    assert!(error.contains("parameters.minimum is 10"), "{error}");
    assert!(configure_job(10, "").reconfigure(&identity, "").is_ok());

    let job_file = "[parameters]\nminimum = 5\n";
    let identity = configure_job(10, job_file).identity();
    assert!(
        configure_job(20, "")
            .reconfigure(&identity, job_file)
            .is_ok()
    );
}

/// Infinities of either sign and `None` are all null in a job's identity.
#[test]
fn parameter_that_overflows_its_type_is_rejected() {
    let check_job = |job_file| {
        let application = Application::new("limits", |numbers: Stream<u64>, job| {
            job.get_parameter("limit", None::<f32>);
            job.get_parameter("limits", Vec::<f32>::new());
            job.get_parameter("wide_limit", 0_f64);
            job.publish("numbers", numbers.map(|number| ((number, true), 1)));
        });
        // A stored job file with such a number must still open.
        let job = application.configure(JobSettings::from_toml(job_file).unwrap());
        job.unwrap().check_parameter_ranges()
    };
    assert!(check_job("parameters = { limit = 1e38, wide_limit = 1e39 }").is_ok());
    for job_file in [
        "parameters.limit = 1e39",
        "parameters.limits = [1.0, -1e39]",
    ] {
        let error = check_job(job_file).expect_err(job_file);
        assert!(error.contains("limit"), "{error}");
    }
}

#[test]
fn second_snapshot_declaration_must_cover_the_first() {
    let check_job = |second_window, has_other_function| {
        let application = Application::new("numbers", move |numbers: Stream<u64>, job| {
            let mut classify_event: fn(u64) -> _ = EventEffect::Assign;
            job.enable_snapshots(&numbers, 5, classify_event);
            if has_other_function {
                classify_event = |_| EventEffect::Transient;
            }
            job.enable_snapshots(&numbers, second_window, classify_event);
        });
        let job = application.configure(JobSettings::default()).unwrap();
        job.check_snapshot_declaration()
    };
    assert_eq!(check_job(6, false), Ok(()));
    assert!(check_job(4, false).unwrap_err().contains("call it once"));
    assert!(check_job(5, true).unwrap_err().contains("call it once"));
}

#[test]
fn equivalent_parameters_have_no_unidentified_difference() {
    #[derive(Default, serde::Serialize, serde::Deserialize)]
    #[serde(default)]
    struct Filter {
        #[serde(alias = "min")]
        minimum: u64,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        tags: Vec<String>,
    }
    let application = Application::new("filtered", |_: Stream<u64>, job| {
        job.get_parameter("filter", Filter::default());
    });
    let [first_job, second_job] = ["{ min = 1 }", "{ minimum = 1, tags = [] }"].map(|value| {
        let settings = JobSettings::from_toml(&format!("parameters.filter = {value}")).unwrap();
        application.configure(settings).unwrap()
    });
    assert_eq!(first_job.find_unidentified_difference(&second_job), None);
}

#[test]
fn reordered_set_has_no_unidentified_difference() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
    struct Rule {
        name: String,
        limit: Option<u64>,
    }
    let application = Application::new("rules", |_: Stream<u64>, job| {
        job.get_parameter("rules", std::collections::BTreeSet::<Rule>::new());
    });
    let (first, second) = ("{ name = 'b', limit = 1 }", "{ name = 'c', limit = 2 }");
    let [first_job, second_job] = [[first, second], [second, first]].map(|rules| {
        let job_file = format!("parameters.rules = [{}, {{ name = 'a' }}]", rules.join(","));
        application
            .configure(JobSettings::from_toml(&job_file).unwrap())
            .unwrap()
    });
    assert_eq!(first_job.find_unidentified_difference(&second_job), None);
}
