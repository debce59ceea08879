//! The settings in the nodes' files, and the operator's changes to those of the cluster.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ClusterSettings, ControlReply, SettingValues, SettingsProposal,
};

use crate::handle::WorldHandle;
use crate::operator::{administer, wait_until};
use crate::scenario::choose;
use crate::{Scenario, Violation};

/// The values of `retention.max_age` that a scenario and its operator choose from.
pub const MAX_AGES: [Option<Duration>; 5] = [
    None,
    None,
    None,
    Some(Duration::from_secs(2)),
    Some(Duration::from_secs(15)),
];

/// Returns what a node with the scenario's job file, but with `max_age` and `job_build`, asks the settings to be.
pub fn build_proposal(
    scenario: &Scenario,
    max_age: Option<Duration>,
    job_build: Option<String>,
) -> Arc<SettingsProposal> {
    let interval = scenario.job.epochs.interval_ms.to_string();
    let values = SettingValues::from([
        (ClusterSettings::EPOCH_INTERVAL.to_owned(), interval),
        (ClusterSettings::MAX_AGE.to_owned(), format_max_age(max_age)),
    ]);
    Arc::new(SettingsProposal {
        stored_values: values.clone(),
        option_values: values,
        is_upgrade: job_build.is_some(),
        job_build,
        ..SettingsProposal::default()
    })
}

/// Sets or unsets the cluster's `max_age`. Every node's files and options keep the former value.
pub async fn change_max_age(handle: &WorldHandle) -> Result<(), Violation> {
    let max_age = choose(&mut handle.random(), &MAX_AGES);
    let former_max_age = handle.world().checker.times.max_age;
    handle.world().checker.times.max_age = max_age.into_iter().chain(former_max_age).min();
    change_setting(handle, ClusterSettings::MAX_AGE, format_max_age(max_age)).await?;
    handle.world().checker.times.max_age = max_age;
    Ok(())
}

/// Sets the cluster's time between seals, rounded down to milliseconds.
#[cfg(test)]
pub async fn change_epoch_interval(
    handle: &WorldHandle,
    interval: Duration,
) -> Result<(), Violation> {
    let value = interval.as_millis().to_string();
    change_setting(handle, ClusterSettings::EPOCH_INTERVAL, value).await
}

async fn change_setting(handle: &WorldHandle, key: &str, value: String) -> Result<(), Violation> {
    let view = wait_until(handle, &format!("a change of {key}"), async || {
        let view = handle.world().checker.view.clone().unwrap_or_default();
        let command = AdminCommand::ChangeSetting {
            key: key.to_owned(),
            value: value.clone(),
            settings_version: view
                .settings
                .as_ref()
                .map_or(0, |settings| settings.version),
        };
        Ok(match administer(handle, command).await {
            Ok(ControlReply::Applied { view, .. }) => Some(view),
            _ => None,
        })
    })
    .await?;
    let world = &mut *handle.world();
    world.checker.observe_view(world.scheduler.now(), &view)
}

fn format_max_age(max_age: Option<Duration>) -> String {
    max_age.map_or_else(String::new, |max_age| format!("{}s", max_age.as_secs()))
}
