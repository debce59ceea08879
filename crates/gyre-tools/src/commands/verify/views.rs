//! The cluster's views, in a form that is compared with the reference.

use std::collections::BTreeMap;

use anyhow::Result;
use gyre_client::Client;
use gyre_model::api::{ErrorCode, GroupRow, TopicAuthors};
use gyre_model::{AccountId, Epoch, mix};
use gyre_reference::ViewResult;
use serde_json::{Value, json};

/// The topics of this many of a view's largest groups are checked. Each costs a query of all workers.
const CHECKED_TOPIC_GROUP_COUNT: usize = 16;

/// Downloads all views of `epoch`, with the topics of their largest groups.
pub(super) async fn download_views(client: &Client, epoch: Epoch) -> Result<Vec<ViewResult>> {
    let (epoch, mut views) = (epoch.into(), Vec::new());
    for state in client.list_views(epoch).await?.value.views {
        let name = state.definition.name.clone();
        let mut view = ViewResult {
            definition: state.definition.into(),
            overflow: state.overflow,
            groups: Vec::new(),
            memberships: Default::default(),
            trending: Default::default(),
        };
        let mut after = Some(None);
        while let Some(cursor) = after {
            let page = client.list_groups(epoch, &name, cursor).await?.value;
            view.groups.extend(page.groups);
            after = page.next_after.map(Some);
        }
        after = Some(None);
        while let Some(cursor) = after {
            let page = client.list_view_accounts(epoch, &name, cursor).await?.value;
            (view.memberships).extend(page.accounts.iter().map(|row| (row.account, row.group)));
            after = page.next_after.map(Some);
        }
        for row in view.groups.iter().take(CHECKED_TOPIC_GROUP_COUNT) {
            match client.get_group(epoch, &name, row.group).await {
                Ok(reply) => _ = view.trending.insert(row.group, reply.value.trending),
                // The group's topics exceed the limits of a query.
                Err(error) if error.code() == Some(ErrorCode::InvalidRequest) => {}
                Err(error) => return Err(error.into()),
            }
        }
        views.push(view);
    }
    Ok(views)
}

/// Returns descriptions of the `cluster`'s view and the `reference`'s, which differ if the views do.
pub(super) fn describe_views(cluster: &ViewResult, reference: &ViewResult) -> [Value; 2] {
    let row_pairs = cluster.groups.iter().zip(&reference.groups);
    let equal_row_count = row_pairs.take_while(|(left, right)| left == right).count();
    [cluster, reference].map(|view| {
        let first_different_group: Option<&GroupRow> = view.groups.get(equal_row_count);
        let hash_member = |(&account, &group): (&AccountId, &AccountId)| mix(mix(account) ^ group);
        let digest = view
            .memberships
            .iter()
            .map(hash_member)
            .fold(0, u64::wrapping_add);
        let list_topics = |group: &AccountId| -> (String, &[TopicAuthors]) {
            (
                group.to_string(),
                view.trending.get(group).map_or(&[], Vec::as_slice),
            )
        };
        json!({
            "overflow": view.overflow,
            "group_count": view.groups.len(),
            "first_different_group": first_different_group,
            "member_digest": format!("{digest:016x}"),
            "trending": BTreeMap::from_iter(cluster.trending.keys().map(list_topics)),
        })
    })
}
