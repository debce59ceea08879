//! A client that defines views, and reads their groups at epochs from their receipts on.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::Epoch;
use gyre_model::api::{Complete, GroupDetails, GroupPage, ViewReceipt};
use rand::random_range;
use reqwest::Method;
use tokio::time::sleep;

use super::queries::run_query;
use super::{RETRY_DELAY, Recorder, parse_json, send_request};
use crate::history::{Answer, OWN_ACCOUNTS, Query, Reply, Rows, VIEW_CONDITIONS, create_view};

const QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// The queries after which the next view is defined.
const QUERIES_PER_DEFINITION: usize = 50;

/// Each name always has the same rule, so an attempt with an unknown outcome changes no expected result.
pub(super) async fn define_and_query_views(recorder: Arc<Recorder>) {
    let mut first_epochs = Vec::new();
    loop {
        if first_epochs.len() < VIEW_CONDITIONS.len() {
            first_epochs.push(define_view(&recorder, first_epochs.len()).await);
        }
        for _ in 0..QUERIES_PER_DEFINITION {
            let index = random_range(0..first_epochs.len());
            let max_age = [1, 10, 400][random_range(0..3)];
            let epoch = (recorder.complete_epoch.borrow()).saturating_sub(random_range(0..max_age));
            if epoch >= first_epochs[index] {
                let node = recorder.cluster.choose_node();
                _ = run_query(&recorder, node, Some(epoch), Query::View(index)).await;
            }
            sleep(QUERY_INTERVAL).await;
        }
    }
}

/// Repeats the definition of view `index` until it is saved, and returns its first epoch.
async fn define_view(recorder: &Recorder, index: usize) -> Epoch {
    let view = create_view(index);
    let path = format!("/v1/views/{}", view.name);
    loop {
        let (node, invoked_at) = (recorder.cluster.choose_node(), recorder.get_time());
        let request = recorder.cluster.build_request(Method::PUT, node, &path);
        let body = serde_json::to_string(&view.rule).expect("a rule is serializable");
        match (send_request(request.body(body)).await).and_then(|body| parse_json(&body)) {
            Ok(ViewReceipt { epoch }) => return epoch,
            Err(failure) if failure.status == Some(503) => {}
            Err(failure) => recorder.add_failure(node, invoked_at, &path, failure),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Reads the recorder's groups in view `index`, and the topics of the first.
pub(super) async fn read_view(
    recorder: &Recorder,
    node: usize,
    epoch: Epoch,
    index: usize,
) -> Reply<Answer> {
    let path = format!("/v1/epochs/{epoch}/views/{}", create_view(index).name);
    let reply: Complete<GroupPage> = recorder.get_json(node, &path).await?;
    let mut page = reply.value;
    while let Some(after) = page.next_after {
        let next_page: GroupPage = recorder
            .get_json(node, &format!("{path}?after={after}"))
            .await?;
        page.groups.extend(next_page.groups);
        page.next_after = next_page.next_after;
    }
    page.groups.retain(|row| OWN_ACCOUNTS.contains(&row.group));
    let mut first_group: Option<GroupDetails> = None;
    if let Some(row) = page.groups.first() {
        first_group = recorder
            .get_json(node, &format!("{path}/groups/{}", row.group))
            .await?;
    }
    let groups = page.groups;
    Ok(Answer {
        epoch: reply.epoch,
        rows: if page.overflow {
            Rows::Overflow
        } else {
            Rows::Groups {
                groups,
                first_group,
            }
        },
    })
}
