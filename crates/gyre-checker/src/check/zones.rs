//! The rule for a status of `full` in a cluster with zones.

use std::collections::BTreeSet;

use super::{Report, Rule};
use crate::history::{History, Member};

pub(super) fn check_zone_spread(history: &History, report: &mut Report) {
    for (record, status) in history.list_statuses() {
        let list_zones = |is_selected: &dyn Fn(&Member) -> bool| {
            let members = status.nodes.iter().filter(|member| is_selected(member));
            Vec::from_iter(members.flat_map(|member| &member.zone))
        };
        let available_zones = BTreeSet::from_iter(list_zones(&Member::is_available));
        if status.redundancy != "full" || available_zones.len() < 3 {
            continue;
        }
        let mut require_spread = |item: String, has_item: &dyn Fn(&Member) -> bool| {
            let zones = list_zones(has_item);
            let is_spread = zones.len() == 3 && BTreeSet::from_iter(&zones).len() == 3;
            report.require(Rule::FullSurvivesZoneLoss, is_spread, || {
                format!(
                    "at {}, the replicas of {item} are in zones {zones:?}",
                    record.completed_at
                )
            });
        };
        require_spread("the metadata".to_owned(), &|member| {
            member.is_metadata_replica
        });
        for partition in 0..status.partition_count {
            require_spread(format!("partition {partition}"), &|member| {
                member.partitions.contains(&partition)
            });
        }
    }
}
